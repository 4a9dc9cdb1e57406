use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use saltmarsh_net::{Event, Lane, LaneHandle, PeerId, Transport};

use crate::support::*;

const PEER: PeerId = PeerId(1);

/// Removes node 0 from `network`, and returns its delegated consensus lane.
fn delegate_first_node(network: &mut Network) -> (LaneHandle, Transport) {
    let Node {
        transport,
        lanes: [lane, ..],
        ..
    } = network.take_node(0);
    let mut handle = LaneHandle::new(lane);
    handle.delegate_lane().unwrap();
    (handle, transport)
}

/// Returns the result of `call` after all earlier calls, without ending the delegation.
fn query_lane<T: Send + 'static>(
    handle: &mut LaneHandle,
    call: impl FnOnce(&mut Lane) -> T + Send + 'static,
) -> T {
    let (sender, receiver) = channel();
    handle.call_lane(move |lane| sender.send(call(lane)).unwrap());
    receiver.recv().unwrap()
}

#[test]
fn messages_keep_their_order_in_both_directions_while_the_lane_changes_threads() {
    let mut network = Network::new(2).start_mesh();
    let (mut handle, _transport) = delegate_first_node(&mut network);
    let messages = Vec::from_iter((0..1500_u32).map(|index| index.to_le_bytes().to_vec()));
    let mut events = Vec::new();
    for (index, message) in messages.iter().cloned().enumerate() {
        network.get_lane(1, CONSENSUS).send(PeerId(0), &message);
        handle.call_lane(move |lane| assert!(lane.send(PEER, &message)));
        match index % 7 {
            0 | 4 => handle.poll(Some(Duration::ZERO), &mut events),
            2 => assert!(handle.recall_lane().is_connected(PEER)),
            _ => handle.delegate_lane().unwrap(),
        }
    }
    network.wait_until(|network| {
        handle.poll(Some(Duration::ZERO), &mut events);
        events.len() >= messages.len()
            && network.get_messages(1, CONSENSUS, 0).len() >= messages.len()
    });
    assert_eq!(network.get_messages(1, CONSENSUS, 0), messages);
    let to_event = |message: Vec<u8>| Event::Message(PEER, message.into());
    assert_eq!(events, Vec::from_iter(messages.into_iter().map(to_event)));
}

#[test]
fn wakeup_ends_the_next_poll_whichever_thread_then_has_the_lane() {
    let mut network = Network::new(1);
    network.start_nodes();
    let (mut handle, _transport) = delegate_first_node(&mut network);
    let waker = handle.recall_lane().waker();
    for _ in 0..2 {
        waker.wake();
        match handle.is_delegated() {
            true => assert!(!handle.recall_lane().is_connected(PEER)),
            false => handle.delegate_lane().unwrap(),
        }
        handle.poll(None, &mut Vec::new());
        thread::scope(|scope| {
            scope.spawn(|| waker.wake());
            handle.poll(None, &mut Vec::new());
        });
    }
    assert!(!handle.is_delegated());
}

#[test]
fn new_connection_gets_no_message_that_precedes_its_event() {
    let mut network = Network::new(2);
    network.start_node(0);
    network.disable_dialing(1, 0);
    let (mut handle, _transport) = delegate_first_node(&mut network);
    network.start_node(1);
    network.wait_until(|_| query_lane(&mut handle, |lane| lane.is_connected(PEER)));
    assert!(!query_lane(&mut handle, |lane| lane.send(PEER, b"early")));
    let mut events = Vec::new();
    handle.poll(None, &mut events);
    assert_eq!(events, [Event::Connected(PEER)]);
    assert!(query_lane(&mut handle, |lane| lane.send(PEER, b"late")));
    network.wait_until(|network| !network.get_messages(1, CONSENSUS, 0).is_empty());
    assert_eq!(network.get_messages(1, CONSENSUS, 0), ["late"]);
}

#[test]
fn owner_that_takes_no_events_becomes_silent() {
    let mut network = Network::new(2)
        .configure(shorten_liveness_timers)
        .start_mesh();
    let (_handle, _transport) = delegate_first_node(&mut network);
    network.wait_until(|network| {
        network.get_lane(1, CONSENSUS).send(PeerId(0), b"vote");
        network.has_disconnected(1, CONSENSUS, 0)
    });
}

#[test]
fn dropping_the_handle_sends_the_queued_messages() {
    let mut network = Network::new(2).start_mesh();
    let (mut handle, _transport) = delegate_first_node(&mut network);
    let (sender, receiver) = channel::<()>();
    handle.call_lane(move |_| assert!(receiver.recv().is_err()));
    handle.call_lane(|lane| lane.broadcast(b"last"));
    drop((sender, handle));
    network.wait_until(|network| network.get_messages(1, CONSENSUS, 0) == ["last"]);
}

#[test]
fn panic_of_the_thread_reaches_the_owner() {
    let mut network = Network::new(1);
    network.start_nodes();
    let (mut handle, _transport) = delegate_first_node(&mut network);
    handle.call_lane(|_| panic!("injected"));
    let poll_lane = || handle.poll(None, &mut Vec::new());
    let payload = catch_unwind(AssertUnwindSafe(poll_lane)).unwrap_err();
    assert_eq!(
        payload.downcast_ref(),
        Some(&"the thread of a lane panicked")
    );
}
