//! Payments after the local record is lost, damaged or behind the chain.

use super::*;
use crate::support::STATE_DIRECTORY;

#[tokio::test]
async fn the_command_pays_once_after_each_kind_of_damage() {
    let network = start_network(1, ProtocolVersion::V3);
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
async fn pays_once_if_another_participants_record_is_restored() {
    let network = start_network(1, ProtocolVersion::V3);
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
