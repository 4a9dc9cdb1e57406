//! Coordinated restarts that reverse changes of members and keys.

use std::fs;

use saltmarsh_types::ValidatorSet;
use serde_json::Value;

use crate::network::{Network, select_validator, wait_until};

const SIGNER_INDEXES: [usize; 3] = [0, 1, 2];

/// Starts four validators, and writes a backup of epoch 0 for each signer.
fn start_backed_up_network() -> Network {
    let network = crate::start_network(16);
    for index in SIGNER_INDEXES {
        let arguments = format!("{} backup old-{index}", select_validator(0));
        network.workspace.run_command(&arguments);
    }
    network
}

fn wait_for_cached_epoch(network: &Network, epoch: u64) {
    wait_until("each signer has cached the last set", || {
        SIGNER_INDEXES.iter().all(|index| {
            let path = format!("validators/{index}/keys/peers.json");
            let cached_set = saltmarsh_node::read_json(&network.workspace.get_path(&path));
            cached_set.is_ok_and(|set: ValidatorSet| set.epoch().0 == epoch)
        })
    });
}

/// Stops all validators, and restores the signers' backups.
fn restore_backups(network: &mut Network) {
    network.cluster.stop_all();
    for index in SIGNER_INDEXES {
        let directory = network.cluster.layout().get_data_directory(index);
        fs::remove_dir_all(&directory).unwrap();
        let backup = network.workspace.get_path(&format!("old-{index}"));
        fs::rename(backup, directory).unwrap();
    }
}

/// Stops all validators, restores the signers' backups, and returns the arguments of `recover sign`.
fn plan_restart(network: &mut Network) -> String {
    restore_backups(network);
    let workspace = &network.workspace;
    for index in SIGNER_INDEXES {
        workspace.run_command(&format!("{} recover report", select_validator(index)));
    }
    let reports = "0.report 1.report 2.report";
    let plan = workspace.run_command(&format!("{} recover plan {reports}", select_validator(0)));
    let digest = plan.split_whitespace().last().unwrap();
    format!("recover sign {reports} --block {digest} --accept-data-loss")
}

fn finish_restart(network: &mut Network, sign_arguments: &str) {
    for arguments in [sign_arguments, "recover finish 0.vote 1.vote 2.vote"] {
        for index in SIGNER_INDEXES {
            let arguments = format!("{} {arguments}", select_validator(index));
            network.workspace.run_command(&arguments);
        }
    }
    for index in SIGNER_INDEXES {
        network.cluster.start_validator(index).unwrap();
    }
    for index in SIGNER_INDEXES {
        network.wait_until_voting(index, 0);
    }
}

/// Starts validator `index`, which can exit before it listens for clients.
fn wait_for_disputed_exit(network: &mut Network, index: usize) {
    let _ = network.cluster.start_validator(index);
    let path = format!("validators/{index}/keys/disputed-restart");
    wait_until(&format!("validator {index} exits for the restart"), || {
        network.workspace.get_path(&path).exists()
    });
}

#[test]
fn member_whose_rotation_is_reversed_stops_and_keeps_its_earlier_keys() {
    let mut network = start_backed_up_network();
    network.rotate_keys(3);
    network.add_validator("");
    // Removed validators alone stop nobody, so signer 2 stays a member, with other keys.
    network.change_membership("--remove 0 1");
    network.rotate_keys(2);
    network.wait_until_voting(3, 4);
    let validator = select_validator(3);
    (network.workspace).run_command(&format!("{validator} backup rotated"));
    let sign_arguments = plan_restart(&mut network);
    // The signers know no key of the reversed chain, as after a restore of `keys/`.
    for index in SIGNER_INDEXES {
        let path = format!("validators/{index}/keys/peers.json");
        fs::remove_file(network.workspace.get_path(&path)).unwrap();
    }
    finish_restart(&mut network, &sign_arguments);
    wait_for_disputed_exit(&mut network, 3);
    network.workspace.assert_failure(
        &format!("{validator} retire-keys --backup rotated"),
        "can make earlier keys current again",
    );
}

/// Backs up the signers, adds validator 4, and removes `removed_ids`.
fn start_network_with_replaced_members(removed_ids: &str) -> Network {
    let mut network = start_backed_up_network();
    network.add_validator("");
    crate::wait_until_auditable(&network, 4, 1);
    let removal = format!("--remove {removed_ids}");
    let approvals = network.approve_proposal(&removal).join(" ");
    // The client may lose every validator that it knows before it has the result.
    (network.workspace).run_program(&format!("governance submit proposal.json {approvals}"));
    crate::wait_until_auditable(&network, 4, 2);
    wait_for_cached_epoch(&network, 2);
    network
}

#[test]
fn reversed_quorum_needs_a_confirmation() {
    let mut network = start_network_with_replaced_members("0 1 2 3");
    let sign_arguments = plan_restart(&mut network);
    network.workspace.assert_failure(
        &format!("{} {sign_arguments}", select_validator(0)),
        "add --confirm-stopped 4",
    );
    finish_restart(
        &mut network,
        &format!("{sign_arguments} --confirm-stopped 4"),
    );
}

#[test]
fn member_whose_admission_is_reversed_learns_of_the_restart() {
    let mut network = start_network_with_replaced_members("0 1 3");
    let sign_arguments = plan_restart(&mut network);
    finish_restart(&mut network, &sign_arguments);
    // Signer 2 is a member with the same keys, so validator 4 can verify the records.
    let _ = network.cluster.start_validator(4);
    let reversed_directory = network.workspace.get_path("validators/4/data/reversed");
    wait_until("validator 4 discards the reversed chain", || {
        reversed_directory.exists()
    });
}

#[test]
fn restored_members_copy_the_history_although_their_cached_set_has_removed_them() {
    let mut network = start_backed_up_network();
    let read_tip_height = |network: &Network, directory: &str| {
        let arguments = format!("audit {directory} --genesis genesis.json --json");
        let output = network.workspace.run_program(&arguments);
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        report["tip_height"].as_u64()
    };
    let old_height = read_tip_height(&network, "old-1").unwrap();
    wait_until("validator 2 has stored later blocks", || {
        read_tip_height(&network, "validators/2/data") > Some(old_height + 20)
    });
    fs::remove_dir_all(network.workspace.get_path("old-2")).unwrap();
    (network.workspace).run_command(&format!("{} backup old-2", select_validator(2)));
    network.change_membership("--remove 0 1");
    wait_for_cached_epoch(&network, 1);
    restore_backups(&mut network);
    for index in SIGNER_INDEXES {
        network.cluster.start_validator(index).unwrap();
    }
    wait_until("validator 0 has blocks of the newest backup", || {
        read_tip_height(&network, "validators/0/data") > Some(old_height)
    });
}
