//! The sync thread: it polls the sync lane.

use std::time::Duration;

use saltmarsh_net::Lane;

use crate::clock::read_clocks;
use crate::error::Result;
use crate::hooks::TickTimer;
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn run_sync_loop(node: &NodeState, mut lane: Lane) -> Result<()> {
    let mut tick_timer = TickTimer::new(&*node.hooks);
    let mut events = Vec::new();
    while !node.is_stopping() {
        let now = read_clocks();
        for event in events.drain(..) {
            node.hooks.observe_sync_event(&mut lane, &event);
        }
        if tick_timer.take_tick(now) {
            node.hooks.handle_sync_tick(now, &mut lane);
        }
        let timeout = tick_timer.get_timeout(now, now.monotonic + POLL_INTERVAL);
        lane.poll(Some(timeout), &mut events);
    }
    Ok(())
}
