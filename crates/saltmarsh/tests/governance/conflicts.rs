//! Concurrent submissions of changes that exclude each other.

use saltmarsh_types::Parameters;

use crate::network::{Network, select_validator};
use crate::workspace::Workspace;

/// Each loser's batch is pending if it was submitted within the winner's block interval.
#[test]
fn reports_a_proposal_that_a_concurrent_one_has_superseded() {
    let mut network = Network::run_ceremony(4, Parameters::default());
    network.start_validators();
    let commands = [0, 1, 2, 3].map(|index| {
        let mut files =
            network.approve_proposal(&format!("--parameter max_accounts=500000{index}"));
        files.insert(0, "proposal.json".into());
        let mut command = String::from("governance submit");
        for file in files {
            let (workspace, new_name) = (&network.workspace, format!("{index}-{file}"));
            std::fs::rename(workspace.get_path(&file), workspace.get_path(&new_name)).unwrap();
            command += &format!(" {new_name}");
        }
        command
    });
    assert_losers_are_superseded(&network.workspace, commands);
}

#[test]
fn reports_an_update_that_a_concurrent_one_has_superseded() {
    let mut network = Network::run_ceremony(4, Parameters::default());
    network.start_validators();
    let workspace = &network.workspace;
    let commands = [0, 1, 2, 3].map(|index| {
        workspace.run_command(&format!("key generate --output next-{index}.key"));
        workspace.run_command(&format!(
            "{} request update --administration-public-key next-{index}.key.pub",
            select_validator(0)
        ));
        workspace.run_command(&format!("validator sign request.json --administration-key next-{index}.key --previous-administration-key administration-0.key -o update-{index}.json"));
        format!("governance submit update-{index}.json")
    });
    assert_losers_are_superseded(workspace, commands);
}

/// Runs `commands` concurrently, of which one must succeed.
fn assert_losers_are_superseded(workspace: &Workspace, commands: [String; 4]) {
    let outputs = std::thread::scope(|scope| {
        let threads = commands
            .each_ref()
            .map(|command| scope.spawn(|| workspace.run_program(command)));
        threads.map(|thread| thread.join().unwrap())
    });
    let losers = Vec::from_iter(outputs.iter().filter(|output| !output.status.success()));
    assert_eq!(losers.len(), 3, "{outputs:?}");
    for output in losers {
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{message}");
        assert!(
            message.contains("does not apply to the validator set of epoch 1"),
            "{message}"
        );
    }
}
