//! Round robin among the owners whose requests wake together, as they do after a block.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::yield_now;

use super::owner::Owner;

/// The responses that one owner gets per round of the runtime.
const RESPONSES_PER_TURN: usize = 64;
/// This many outcomes cost as much as another response.
const OUTCOMES_PER_RESPONSE: usize = 16;

/// Has one entry per authenticated owner.
#[derive(Default)]
pub struct ResponseTurns(Mutex<BTreeMap<Owner, Arc<Semaphore>>>);

impl ResponseTurns {
    /// Returns when `owner` may build a response with `outcome_count` outcomes.
    pub async fn wait_for_turn(&self, owner: Owner, outcome_count: usize) {
        let create_turn = || Arc::new(Semaphore::new(RESPONSES_PER_TURN));
        let turn = self
            .0
            .lock()
            .entry(owner)
            .or_insert_with(create_turn)
            .clone();
        let cost = RESPONSES_PER_TURN.min(1 + outcome_count / OUTCOMES_PER_RESPONSE);
        let _permit = turn.acquire_many(cost as u32).await;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use saltmarsh_types::ParticipantId;

    use super::*;

    #[tokio::test]
    async fn woken_requests_of_one_owner_do_not_precede_those_of_another() {
        for (outcome_count, max_position) in [(0, 2 * RESPONSES_PER_TURN), (4000, 2)] {
            let turns = Arc::new(ResponseTurns::default());
            let tasks: JoinSet<_> = std::iter::repeat_n(0, 5000)
                .chain([1])
                .map(|participant| {
                    let turns = turns.clone();
                    async move {
                        let owner = Owner::Participant(ParticipantId(participant));
                        turns.wait_for_turn(owner, outcome_count).await;
                        participant
                    }
                })
                .collect();
            let participants = tasks.join_all().await;
            let position = participants
                .iter()
                .position(|&participant| participant == 1)
                .unwrap();
            assert!(position <= max_position, "{position}");
        }
    }
}
