//! The queue of future events. Events of equal time keep their insertion order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

use saltmarsh_engine::Task;

use super::NodeIndex;
use super::wan::{Flow, Segment};
use crate::{Lane, Payload};

/// An input of one process.
pub(super) enum Input {
    Connected(NodeIndex),
    Disconnected {
        peer: NodeIndex,
        connection_id: u64,
    },
    Message {
        sender: NodeIndex,
        connection_id: u64,
        payload: Rc<Payload>,
    },
    /// The lane has messages that wait for its read budget.
    Read(Lane),
    Timer(Task),
}

pub(super) enum Event {
    Connect(NodeIndex, NodeIndex),
    Transmit(Flow),
    Retransmit(Flow),
    Arrive(Flow, Segment),
    /// It is dropped unless `process_id` is still running on `node`.
    Input {
        node: NodeIndex,
        process_id: u64,
        input: Input,
    },
}

#[derive(Default)]
pub(super) struct EventQueue {
    /// The time in nanoseconds, the sequence number, and the index in `slots`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_indexes: Vec<usize>,
    next_sequence: u64,
}

impl EventQueue {
    pub fn push_event(&mut self, time: Duration, event: Event) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[index] = Some(event);
        self.next_sequence += 1;
        self.heap
            .push(Reverse((time.as_nanos() as u64, self.next_sequence, index)));
    }

    /// Removes the earliest event, unless it is after `deadline`.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<(Duration, Event)> {
        let &Reverse((time_ns, _, index)) = self.heap.peek()?;
        let time = Duration::from_nanos(time_ns);
        if time > deadline {
            return None;
        }
        self.heap.pop();
        self.free_indexes.push(index);
        Some((time, self.slots[index].take()?))
    }
}
