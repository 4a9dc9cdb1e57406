//! Payments after the local record is lost, damaged or behind the chain.

use saltmarsh_client::outbox::OutboxError;

use super::*;
use crate::support::STATE_DIRECTORY;

#[tokio::test]
async fn the_command_pays_once_after_each_kind_of_damage() {
    for version in [ProtocolVersion::V3, ProtocolVersion::V2] {
        let network = start_network(1, version);
        let directory = network.get_path(STATE_DIRECTORY);
        for (number, damage) in (0..).zip(Damage::ALL) {
            let backup = create_backup(&directory);
            let first = network.get_json(&format_transfer(number));
            damage.damage_directory(&directory, &backup);
            let second = network.get_json(&format_transfer(number));
            assert_eq!(
                [&first["already_paid"], &second["already_paid"]],
                [false, true],
                "{damage:?}"
            );
            assert_eq!(first["batch_id"], second["batch_id"]);
        }
        let by_text = network.get_json("transfer --from 0 --to 700 --amount 1 --reference INV-0");
        assert_eq!(by_text["already_paid"], true);
        assert_paid_once(&network, Damage::ALL.len() as u32).await;
        // Each payment took one batch, and so one round of consensus.
        assert_eq!(
            read_feed(&load_participant(&network, 0)).await.len(),
            Damage::ALL.len()
        );
    }
}

#[tokio::test]
async fn detects_every_outdated_page_of_the_record() {
    let network = start_network(1, ProtocolVersion::V3);
    let mut versions = Vec::new();
    for numbers in [0..600, 600..1000] {
        let outbox = open_outbox(&network, "host").await;
        pay_numbers(&outbox, numbers).await;
        outbox.close().await.unwrap();
        drop(outbox);
        let directory = network.get_path("host");
        let has_wal = || {
            list_files(&directory)
                .iter()
                .any(|path| path.to_string_lossy().ends_with("-wal"))
        };
        while has_wal() {
            tokio::task::yield_now().await;
        }
        versions.extend(
            create_backup(&directory)
                .into_iter()
                .find(|file| file.0.ends_with("participant-0.record.sqlite")),
        );
    }
    let [(path, old), (_, new)] = &versions[..] else {
        panic!("the record is missing")
    };
    for (index, page) in old.chunks(4096).enumerate() {
        let mut bytes = new.clone();
        bytes[index * 4096..][..4096].copy_from_slice(page);
        let host_name = format!("host-{index}");
        let path = network
            .get_path(&host_name)
            .join(path.strip_prefix(network.get_path("host")).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
        let receipts = pay_numbers(&open_outbox(&network, &host_name).await, 0..1000).await;
        assert!(receipts.iter().all(|paid| paid.is_repeated), "page {index}");
    }
    assert_paid_once(&network, 1000).await;
}

#[tokio::test]
async fn pays_once_if_the_record_is_replaced_while_the_outbox_runs() {
    let network = start_network(1, ProtocolVersion::V3);
    let directory = network.get_path(STATE_DIRECTORY);
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    for (number, damage) in (0..).zip([Damage::Delete, Damage::Restore, Damage::RestoreWithoutWal])
    {
        let backup = create_backup(&directory);
        network.get_json(&format_transfer(number));
        assert!(pay_numbers(&outbox, number..number + 1).await[0].is_repeated);
        damage.damage_directory(&directory, &backup);
        pay_numbers(&outbox, 0..number + 1).await;
    }
    assert_paid_once(&network, 3).await;
}

#[tokio::test]
async fn pays_once_without_guards_if_another_participants_record_is_restored() {
    let network = start_network(1, ProtocolVersion::V2);
    pay_numbers(&open_outbox(&network, "host").await, 0..1).await;
    network.get_json(
        "transfer --from 250 --to 0 --amount 1 --reference A --config participants/1.toml",
    );
    for path in list_files(&network.get_path(STATE_DIRECTORY)) {
        let restored_path = path
            .to_str()
            .unwrap()
            .replace("participant-1", "participant-0");
        fs::rename(&path, restored_path).unwrap();
    }
    assert_eq!(network.get_json(&format_transfer(0))["already_paid"], true);
}

#[tokio::test]
async fn refuses_to_pay_if_the_record_lacks_pruned_payments() {
    let networks = [ProtocolVersion::V3, ProtocolVersion::V2].map(|version| {
        let network = start_pruning_network(version);
        let height = network.get_json(&format_transfer(0))["height"].clone();
        (network, version, height)
    });
    for (network, version, height) in networks {
        wait_for_pruning(&network, &height);
        network.get_json(&format_transfer(1));
        fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        for _ in 0..2 {
            network
                .run_command(&format_transfer(0))
                .assert_result(1, "have pruned earlier payments");
            network.get_json(&format!("{} --accept-pruned-history", format_transfer(2)));
        }
        let outbox = open_outbox(&network, "host").await;
        assert_eq!(
            outbox.send_payment(build_payment(0)).await,
            Err(OutboxError::HistoryPruned)
        );
        assert_eq!(
            outbox.find_payments(&[build_payment(0).reference]).await,
            Err(OutboxError::HistoryPruned)
        );
        assert_eq!(
            network.get_balance(700),
            crate::support::INITIAL_BALANCE + 6
        );
        // The count shows that another participant has no payment in the pruned blocks.
        network
            .run_command(
                "transfer --from 250 --to 0 --amount 1 --reference A --config participants/1.toml",
            )
            .assert_result((version < ProtocolVersion::V3).into(), "");
    }
}

#[tokio::test]
async fn does_not_resume_a_payment_that_can_be_in_accepted_pruned_blocks() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    let directory = network.get_path("host");
    let outbox = open_outbox(&network, "host").await;
    outbox.enqueue_payments(&[build_payment(0)]).await.unwrap();
    outbox.close().await.unwrap();
    network.start_validators();
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    let options = OutboxOptions {
        accept_pruned_history: true,
        ..build_options(directory)
    };
    let outbox = Outbox::open(load_participant(&network, 0), options)
        .await
        .unwrap();
    let (_, result) = outbox.take_resumed_payments().remove(0);
    assert_eq!(result.await, Err(OutboxError::HistoryPruned));
    pay_numbers(&outbox, 1..2).await;
    crate::payment_files::assert_paid_amount(&network, 3);
}
