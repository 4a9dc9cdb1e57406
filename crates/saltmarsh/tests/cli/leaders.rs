//! What happens, and what `status` shows, when a leader stops or the network stalls.

use serde_json::Value;

use crate::support::{Network, wait_until};

/// A network of four validators whose current term ends only if its leader stops.
struct StableTerm {
    network: Network,
    term: u64,
    leader: usize,
    followers: [usize; 3],
}

impl StableTerm {
    fn start() -> Self {
        let mut network = Network::generate(4, |spec| {
            spec.parameters.term_duration_ms = 60_000;
            spec.parameters.view_timeout_ms = 5000;
        });
        network.start_validators();
        wait_until(|| {
            network.get_json("status --validator 0")["finalized_height"].as_u64() > Some(5)
        });
        let status = network.get_json("status --validator 0");
        let leader = status["leader"].as_u64().unwrap() as usize;
        Self {
            network,
            term: status["term"].as_u64().unwrap(),
            leader,
            followers: [1, 2, 3].map(|offset| (leader + offset) % 4),
        }
    }

    fn get_status(&self, validator: usize) -> Value {
        self.network
            .get_json(&format!("status --validator {validator}"))
    }

    fn has_failed(&self, validator: usize) -> bool {
        let status = self.get_status(validator);
        status["failed_terms"]
            .as_array()
            .unwrap()
            .iter()
            .any(|failed| failed["term"] == self.term)
    }

    #[track_caller]
    fn wait_for_text(&self, validator: usize, expected: &str) {
        let command = format!("status --validator {validator}");
        wait_until(|| self.network.run_command(&command).stdout.contains(expected));
    }
}

#[test]
fn leader_hands_over_its_term_on_sigterm() {
    let mut stable = StableTerm::start();
    let exit_statuses = stable.network.cluster.stop_validators(&[stable.leader]);
    assert!(exit_statuses[0].unwrap().success());
    let height = stable
        .network
        .get_json("transfer --from 1 --to 700 --amount 5")["height"]
        .as_u64();
    for follower in stable.followers {
        wait_until(|| stable.get_status(follower)["finalized_height"].as_u64() >= height);
        assert!(stable.get_status(follower)["term"].as_u64() > Some(stable.term));
        assert!(
            !stable.has_failed(follower),
            "{}",
            stable.get_status(follower)
        );
    }
}

#[test]
fn peers_and_the_killed_leader_itself_report_its_failed_term() {
    let mut stable = StableTerm::start();
    let (leader, term) = (stable.leader, stable.term);
    stable.network.cluster.kill_validator(leader);
    let expected = format!(
        "validator-{leader} lost term {term} because it was disconnected, silent or behind."
    );
    for follower in stable.followers {
        stable.wait_for_text(follower, &expected);
    }
    stable
        .network
        .get_json("transfer --from 1 --to 700 --amount 5");
    stable.network.cluster.start_validator(leader).unwrap();
    let expected = format!(
        "validator-{leader} (this validator) lost term {term} while this validator was stopped"
    );
    stable.wait_for_text(leader, &expected);
}

#[test]
fn stall_names_the_paused_validators_and_fails_no_term() {
    let mut stable = StableTerm::start();
    let [observer, mut paused @ ..] = stable.followers;
    paused.sort_unstable();
    for validator in paused {
        stable.network.cluster.pause_validator(validator);
    }
    let expected = format!("validator-{}, validator-{}", paused[0], paused[1]);
    stable.wait_for_text(observer, &expected);
    assert!(!stable.has_failed(observer));
}
