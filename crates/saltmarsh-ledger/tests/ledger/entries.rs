//! Entries, heads and range proofs, on the blocks and snapshots of a real ledger.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_crypto::{Scheme, generate_salts};
use saltmarsh_ledger::InvalidBlock;
use saltmarsh_types::testing::{TestConfig, build_hold, build_transfer};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, Cursor, Decode, Digest, Encode, Entry, ExecutedBlock,
    HeadClaim, Height, HoldResult, Operation, Outcome, ParticipantId, ProofError, ProtocolVersion,
    RangeProof, RangeSubject, Resolution, TransferOptions, TrustAnchor, get_max_proof_bytes,
};

use crate::fixture::*;
use crate::history::{Closing, History, build_cursor};

const FEED_A: RangeSubject = RangeSubject::Feed(ParticipantId(0));
const FEED_B: RangeSubject = RangeSubject::Feed(ParticipantId(1));
const ACCOUNT_0: RangeSubject = RangeSubject::Account(AccountId(0));

fn build_history(configure: impl FnOnce(&mut TestConfig)) -> History {
    let mut config = build_version_5_config();
    config.initial_balance = 100_000_000;
    configure(&mut config);
    History::new(&config)
}

/// Participant 0 has the receipts 10:3, 10:7 and 900:0. Account 0 pays 1,250 at the first and the last.
fn build_sparse_history() -> History {
    let mut history = build_history(|_| {});
    let mut transfers = [(1, (11, 12, 1)); 8];
    (transfers[3], transfers[7]) = ((0, (0, 10, 1250)), (0, (0, 10, 100_000_001)));
    history.append_transfers(10, &transfers);
    history.append_transfers(900, &transfers[3..4]);
    history.append_transfers(950, &[]);
    history
}

#[test]
fn page_that_omits_any_receipt_is_rejected() {
    let history = build_sparse_history();
    let (start, entries) = ((FEED_A, Cursor::default()), history.list_entries(FEED_A));
    let expected = [(10, 3), (10, 7), (900, 0)].map(|(height, index)| build_cursor(height, index));
    let head = Closing::Head(Height(950), ParticipantId(0));
    let range = history
        .verify_pages(&[history.build_page(start, &entries, head, &[])])
        .unwrap();
    assert!(range.receipts().iter().map(|own| own.cursor).eq(expected));
    assert_eq!(range.cursors().end, build_cursor(951, 0));
    for index in 0..entries.len() {
        let mut remaining = entries.clone();
        remaining.remove(index);
        let result = history.verify_pages(&[history.build_page(start, &remaining, head, &[])]);
        assert!(
            matches!(result, Err(ProofError::IncompleteRange { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn one_entry_proves_a_past_balance_within_the_size_bound() {
    let history = build_sparse_history();
    let closing = Closing::Entry(build_cursor(900, 0), 0);
    let prove_balance = |height: u64| {
        [history.build_page((ACCOUNT_0, build_cursor(height + 1, 0)), &[], closing, &[])]
    };
    let range = history.verify_pages(&prove_balance(500)).unwrap();
    assert_eq!(range.balances().unwrap().opening_balance, 99_998_750);
    assert!(history.verify_pages(&prove_balance(10)).is_ok());
    assert!(history.verify_pages(&prove_balance(9)).is_err());
    assert!(history.verify_pages(&prove_balance(900)).is_err());

    // The largest proof has 151 Falcon-512 validators, 32,000 receipts and 2^40 blocks.
    let mut proof = history.build_proof(&prove_balance(500));
    let page = &mut proof.pages[0];
    page.claims.history_siblings.resize(40, Digest::ZERO);
    page.entries[0].entries.neighbors.resize(7, Digest::ZERO);
    page.entries[0].entries.siblings.resize(13, Digest::ZERO);
    let validators = history.fixture.ledger.get_validator_set();
    let fixed_bytes = proof.to_bytes().len() - 1 - 3 * validators.scheme().signature_size();
    let largest_bytes = fixed_bytes + 19 + 101 * 666 + 2 * (24 + 7 * 50);
    println!("largest_bytes is {largest_bytes}");
    assert!(largest_bytes <= 71_200);
    assert!(get_max_proof_bytes(151, Scheme::falcon512(), ProtocolVersion::V5) <= 70_076);
}

#[test]
fn rejection_is_only_in_the_feed_of_its_signer() {
    let history = build_sparse_history();
    let rejection = build_cursor(10, 7);
    assert_eq!(history.blocks[10].outcomes[7], Outcome::InsufficientFunds);
    for (subject, is_expected) in [(FEED_A, true), (FEED_B, false), (ACCOUNT_0, false)] {
        let has_rejection = history
            .list_entries(subject)
            .iter()
            .any(|entry| entry.0 == rejection);
        assert_eq!(has_rejection, is_expected, "{subject}");
    }
    // The zero starts of its entries must not link a range of the numbers that mark them as unused.
    for (subject, side) in [
        (RangeSubject::Feed(Entry::BLANK.participant), 1),
        (RangeSubject::Account(Entry::BLANK.account), 0),
    ] {
        let page = history.build_page(
            (subject, Cursor::default()),
            &[],
            Closing::Entry(rejection, side),
            &[],
        );
        assert_eq!(
            history.verify_pages(&[page]),
            Err(ProofError::ForeignClaim(subject))
        );
    }
}

#[test]
fn each_of_100_000_participants_has_a_head_within_25_blocks() {
    let mut history = build_history(|config| config.participant_count = 100_000);
    history.append_transfers(25, &[]);
    let heads = history.states[25].recent_heads();
    assert_eq!(heads.len(), 25);
    let samples = (0..100_000)
        .step_by(1024)
        .chain([4094, 4095, 99_999, AUTHORITY]);
    for participant in samples.map(ParticipantId) {
        let claims = Vec::from_iter(
            heads
                .iter()
                .filter_map(|heads| heads.build_claim(participant)),
        );
        let [HeadClaim { height, .. }] = claims[..] else {
            panic!("participant {participant} has {} heads", claims.len());
        };
        let start = (RangeSubject::Feed(participant), Cursor::default());
        let page = history.build_page(start, &[], Closing::Head(height, participant), &[]);
        assert_eq!(
            history.verify_pages(&[page]).unwrap().cursors().end.height,
            height.next()
        );
    }
    let head_counts = heads.iter().map(|heads| heads.head_count());
    assert_eq!(head_counts.sum::<usize>(), 100_001);
}

#[test]
fn digests_beside_a_claim_never_repeat() {
    let mut history = build_history(|config| config.participant_count = 20);
    let rejections = [(0, (0, 10, u64::MAX)); 12];
    for (height, transfers) in [(1, &[][..]), (2, &[]), (3, &rejections), (4, &rejections)] {
        history.append_transfers(height, transfers);
    }
    let (mut digests, mut salts) = (Vec::new(), Vec::new());
    for state in &history.states[1..] {
        let claim = state.recent_heads()[0]
            .build_claim(ParticipantId(0))
            .unwrap()
            .head;
        digests.extend(claim.neighbors.into_iter().chain(claim.siblings));
        salts.push(claim.items[0].salt);
    }
    for block in &history.blocks[3..] {
        let claims = block.build_entries_tree().unwrap().build_claims(&[0, 1, 2]);
        digests.extend(claims.neighbors.into_iter().chain(claims.siblings));
        salts.extend(claims.items.iter().map(|claim| claim.salt));
        salts.extend(generate_salts(block.batches[0].derive_salt_key(), 0).take(3));
    }
    let (digest_count, salt_count) = (digests.len(), salts.len());
    assert_eq!(
        std::collections::BTreeSet::from_iter(digests).len(),
        digest_count
    );
    assert_eq!(
        std::collections::BTreeSet::from_iter(salts).len(),
        salt_count
    );
}

#[test]
fn feed_proves_an_expiry_only_if_it_covers_the_whole_validity() {
    let mut history = build_history(|_| {});
    history.append_transfers(19, &[]);
    let [executed, expired] =
        [1, 2].map(|amount| history.fixture.sign_transfers(0, &[(0, 10, amount)]));
    history.append_block(std::slice::from_ref(&executed));
    history.append_transfers(100, &[]);
    let entries = history.list_entries(FEED_A);
    // Blocks are 1 s apart, so both batches are valid in the blocks 15 to 80.
    let check_expiry = |participant, batch: &Batch, first_height, last_height| {
        let subject = RangeSubject::Feed(ParticipantId(participant));
        let start = (subject, build_cursor(first_height, 0));
        let entries = entries.iter().map(|entry| (entry.0, participant as u16));
        let head = Closing::Head(Height(last_height), ParticipantId(participant));
        let page = history.build_page(start, &Vec::from_iter(entries), head, &[first_height - 1]);
        let range = history.verify_pages(&[page]).unwrap();
        range.is_batch_expired(&batch.key(), history.fixture.network.genesis.parameters())
    };
    assert!(check_expiry(0, &expired, 15, 81));
    assert!(!check_expiry(0, &expired, 16, 81));
    assert!(!check_expiry(0, &expired, 15, 80));
    assert!(!check_expiry(0, &executed, 15, 81));
    assert!(!check_expiry(1, &expired, 15, 81));
}

#[test]
fn both_feeds_prove_the_result_of_a_hold_only_beyond_its_deadline() {
    let mut history = build_history(|_| {});
    // Blocks are 1 s apart, so block 11 is the last one in which the holds are open.
    let hold = build_hold(0, 10, 5, history.fixture.now_ms + 10_000);
    let holds = BatchContent::Transfers(vec![hold.clone(); 3]);
    history.append_block(&[history.fixture.sign_content(0, &holds)]);
    let reason = "AC04".parse().unwrap();
    let resolve = |history: &History, signer, index, reason| {
        let resolution = Resolution::new(build_cursor(1, index), hold.clone(), reason);
        let content = BatchContent::Resolutions([resolution].into_iter().collect());
        history.fixture.sign_content(signer, &content)
    };
    history.append_transfers(10, &[]);
    history.append_block(&[
        resolve(&history, 1, 0, None),
        resolve(&history, 1, 1, Some(reason)),
        resolve(&history, 1, 1, None),
        resolve(&history, 0, 2, None),
    ]);
    history.append_block(&[]);
    history.append_block(&[resolve(&history, 1, 2, None)]);
    let [cursor, rejection_cursor] = [0, 1].map(|index| build_cursor(11, index));
    let accepted = HoldResult::Accepted { cursor };
    let rejected = HoldResult::Rejected {
        cursor: rejection_cursor,
        reason,
    };
    for participant in [0, 1].map(ParticipantId) {
        let subject = RangeSubject::Feed(participant);
        for (last_height, expected) in [
            (10, [HoldResult::Open; 3]),
            (11, [accepted, rejected, HoldResult::Open]),
            (12, [accepted, rejected, HoldResult::Expired]),
            (13, [accepted, rejected, HoldResult::Expired]),
        ] {
            let mut entries = history.list_entries(subject);
            entries.retain(|entry| entry.0.height.0 <= last_height);
            // A claimed header beyond the deadline proves nothing while the range does not reach it.
            let head = Closing::Head(Height(last_height), participant);
            let verify_entries = |entries: &[_]| {
                let page = history.build_page((subject, Cursor::default()), entries, head, &[13]);
                history.verify_pages(&[page])
            };
            let results = verify_entries(&entries).unwrap().list_hold_results();
            assert_eq!(Vec::from_iter(results.into_values()), expected);
            entries.retain(|entry| entry.0 != cursor);
            assert_eq!(verify_entries(&entries).is_ok(), last_height == 10);
        }
    }
    assert_eq!(history.list_entries(ACCOUNT_0), [(cursor, 0)]);
}

#[test]
fn starts_begin_with_the_first_block_of_version_5() {
    let mut history = History::new(&build_version_4_config());
    history.append_transfers(1, &[(0, (0, 10, 5))]);
    let validators = history.fixture.ledger.get_validator_set();
    let change =
        saltmarsh_types::testing::build_protocol_change(validators, ProtocolVersion::V5, |_| {});
    history.append_block(&[history.fixture.build_change_batch(&change)]);
    assert_eq!(history.states[2].get_first_entry_cursor(), None);
    history.append_transfers(4, &[(0, (0, 10, 7))]);
    for subject in [FEED_A, ACCOUNT_0] {
        let entries = history.list_entries(subject);
        let verify_from = |cursor| {
            history.verify_pages(&[history.build_page(
                (subject, cursor),
                &entries,
                Closing::None,
                &[],
            )])
        };
        assert!(verify_from(build_cursor(2, 1)).is_err());
        let balances = verify_from(build_cursor(3, 0)).unwrap().balances();
        assert_eq!(
            balances.map(|balances| balances.closing_balance),
            (subject == ACCOUNT_0).then_some(988)
        );
    }
}

#[test]
fn altered_entry_values_and_roots_are_rejected() {
    let mut history = build_history(|_| {});
    history.append_transfers(1, &[(0, (0, 10, 5)), (1, (10, 10, 1)), (1, (0, 1, 1))]);
    let block = &history.blocks[1];
    assert_eq!(block.verify_contents(), Ok(()));
    let encoding = block.to_bytes();
    let mut replica = build_history(|_| {}).fixture;
    for offset in encoding.len() - block.entry_values.as_bytes().len()..encoding.len() {
        let mut bytes = encoding.clone();
        bytes[offset] ^= 1;
        let altered = ExecutedBlock::from_bytes(bytes).unwrap();
        assert!(altered.verify_contents().is_err(), "offset {offset}");
        assert_eq!(
            replica.ledger.replay_block(&altered),
            Err(InvalidBlock::OutcomeMismatch(Height(1)))
        );
    }
    for field in ["entries_root", "heads_root"] {
        let mut proposal = history
            .fixture
            .build_child(&history.fixture.get_head(), &[]);
        match field {
            "entries_root" => proposal.header.entries_root.0[0] ^= 1,
            _ => proposal.header.heads_root.0[0] ^= 1,
        }
        let error = history
            .fixture
            .ledger
            .validate_block(&proposal)
            .unwrap_err();
        assert!(error.to_string().contains(field), "{error}");
    }
}

/// The 3 participants own accounts 0 to 5. Account 6 is opened later, and account 7 never.
fn generate_batch(fixture: &Fixture, rng: &mut impl Rng) -> Batch {
    let signer = *[0, 0, 1, 1, 2, 2, AUTHORITY].choose(rng).unwrap();
    if rng.random_bool(0.1) {
        let (owner, first_account) = (ParticipantId(1), AccountId(6));
        let opening = Operation::OpenAccounts {
            owner,
            first_account,
            account_count: 1,
        };
        return fixture.sign_operation(AUTHORITY, opening);
    }
    let transfer_count = rng.random_range(1..5);
    let transfers = (1..=transfer_count).map(|number| {
        let [mut payer, mut payee] = [(); 2].map(|()| rng.random_range(0..8));
        match (signer, rng.random()) {
            (AUTHORITY, true) => payer = ISSUANCE,
            (AUTHORITY, false) => payee = ISSUANCE,
            _ if rng.random_bool(0.9) => payer = 2 * signer + payer % 2,
            _ => {}
        }
        let options = TransferOptions {
            is_linked: number < transfer_count && rng.random_bool(0.3),
            ..TransferOptions::default()
        };
        saltmarsh_types::Transfer {
            options: options.into(),
            ..build_transfer(payer, payee, rng.random_range(0..70))
        }
    });
    fixture.sign_content(signer, &BatchContent::Transfers(transfers.collect()))
}

/// Returns a resolution if the previous block starts with an open hold, and otherwise a hold.
fn generate_hold_batch(history: &History, rng: &mut impl Rng) -> Batch {
    let (fixture, previous) = (&history.fixture, history.blocks.last().unwrap());
    if previous.outcomes.first() == Some(&Outcome::Held) {
        let hold = previous.batches[0].transfers()[0].clone();
        let (signer, cursor) = (
            hold.payee.0 / 2,
            Cursor::from_height(previous.header.height),
        );
        let reason = "AC04".parse().ok().filter(|_| rng.random());
        let resolutions = [Resolution::new(cursor, hold, reason)].into_iter();
        return fixture.sign_content(signer, &BatchContent::Resolutions(resolutions.collect()));
    }
    let [payer, payee] = [(); 2].map(|()| rng.random_range(0..6));
    let hold = build_hold(
        payer,
        payee,
        20,
        fixture.now_ms + rng.random_range(500..3000),
    );
    fixture.sign_content(payer / 2, &BatchContent::Transfers(vec![hold]))
}

/// Returns a random history, during which the ledger is restored from snapshots, replayed and audited.
fn generate_history(rng: &mut impl Rng) -> History {
    let configure = |config: &mut TestConfig| {
        (
            config.participant_count,
            config.account_count,
            config.initial_balance,
        ) = (3, 6, 100);
        config.parameters = build_checkpoint_config(5, 2).parameters;
    };
    let (mut history, mut replica) = (
        build_history(configure),
        build_history(configure).fixture.ledger,
    );
    history.fixture.now_ms += 10_000;
    for _ in 0..24 {
        let mut batches = Vec::from_iter(
            (0..rng.random_range(0..4)).map(|_| generate_batch(&history.fixture, rng)),
        );
        batches.insert(0, generate_hold_batch(&history, rng));
        let block = history.append_block(&batches);
        let parent = replica.get_reader().get_state();
        replica.replay_block(&block).unwrap();
        parent
            .verify_child(&block, &replica.get_reader().get_state(), true)
            .unwrap();
        if let Some(checkpoint) = history.checkpoints.get(&block.header.height) {
            replica = history.fixture.restore_checkpoint(checkpoint);
        }
    }
    history
}

/// A server picks any true claims. The verifier must accept the honest ones, and no incomplete ones.
#[test]
fn lying_server_never_proves_an_incomplete_range_or_a_wrong_balance() {
    let (mut accepted_count, mut rejected_count, mut record_count) = (0, 0, 0);
    for seed in 0..12 {
        println!("seed {seed}");
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let history = generate_history(rng);
        let tip = history.blocks.last().unwrap().header.clone();
        let feeds = [0, 1, 2, AUTHORITY].map(|id| RangeSubject::Feed(ParticipantId(id)));
        let subjects = Vec::from_iter(
            feeds
                .into_iter()
                .chain((0..6).map(|id| RangeSubject::Account(AccountId(id)))),
        );
        let all_entries = Vec::from_iter(
            subjects
                .iter()
                .map(|&subject| history.list_entries(subject)),
        );
        for _ in 0..150 {
            let (is_honest, subject_index) =
                (rng.random_bool(0.3), rng.random_range(0..subjects.len()));
            let (subject, cursor) = (
                subjects[subject_index],
                build_cursor(rng.random_range(0..=tip.height.0), rng.random_range(0..3)),
            );
            // A liar sometimes closes the page with a claim of another subject.
            let closing_index = if is_honest || rng.random_bool(0.8) {
                subject_index
            } else {
                rng.random_range(0..subjects.len())
            };
            let mut entries = all_entries[subject_index].clone();
            entries.retain(|entry| entry.0 >= cursor);
            let later = entries.split_off(rng.random_range(0..=entries.len()));
            let end = entries.last().map_or(cursor, |entry| entry.0.next());
            let mut closing = match (later.first(), subject) {
                (Some(&(cursor, side)), _) => Closing::Entry(cursor, side),
                (None, RangeSubject::Feed(participant)) => Closing::Head(tip.height, participant),
                (None, RangeSubject::Account(account)) if end.height <= tip.checkpoint_height => {
                    Closing::Record(account)
                }
                _ => Closing::None,
            };
            if !is_honest {
                entries.retain(|_| rng.random_bool(0.9));
                let other_entry = all_entries[closing_index].choose(rng).copied();
                if rng.random_bool(0.2) {
                    entries.extend(other_entry);
                    entries.sort();
                    entries.dedup();
                }
                closing = match (rng.random_range(0..3), subjects[closing_index], other_entry) {
                    (0, RangeSubject::Feed(id), _) => {
                        Closing::Head(Height(rng.random_range(1..=tip.height.0)), id)
                    }
                    (0, RangeSubject::Account(account), _) => Closing::Record(account),
                    (1, _, Some((cursor, side))) => Closing::Entry(cursor, side),
                    _ => closing,
                };
            }
            let page = history.build_page((subject, cursor), &entries, closing, &[]);
            let range = match history.verify_pages(&[page]) {
                Err(error) => {
                    assert!(!is_honest, "{subject} from {cursor}: {error}");
                    rejected_count += 1;
                    continue;
                }
                Ok(range) => range,
            };
            accepted_count += usize::from(!is_honest);
            record_count += usize::from(matches!(closing, Closing::Record(_)));
            let mut expected = history.list_expected_receipts(subject);
            expected.retain(|(cursor, _)| range.cursors().contains(cursor));
            let actual = range
                .receipts()
                .iter()
                .map(|own| (own.cursor, own.receipt.clone()));
            assert_eq!(Vec::from_iter(actual), expected, "{subject} from {cursor}");
            if let (RangeSubject::Account(account), Some(balances)) = (subject, range.balances()) {
                for height in (cursor.height.0..range.cursors().end.height.0).map(Height) {
                    let latest = range
                        .receipts()
                        .iter()
                        .rfind(|own| own.cursor.height <= height);
                    let balance = latest.map_or(Some(balances.opening_balance), |own| own.balance);
                    assert_eq!(balance, Some(history.get_balance(account, height)));
                }
            }
        }
    }
    println!("{accepted_count} accepted, {rejected_count} rejected, {record_count} with a record");
    assert!(accepted_count > 100 && rejected_count > 500 && record_count > 10);
}

#[test]
fn pages_verify_only_in_order_and_unaltered() {
    let history = build_sparse_history();
    let entries = history.list_entries(FEED_A);
    let head = Closing::Head(Height(949), ParticipantId(0));
    let first = history.build_page(
        (FEED_A, Cursor::default()),
        &entries[..1],
        Closing::None,
        &[],
    );
    let [second, late] = [(4, 1), (8, 2)].map(|(index, count)| {
        history.build_page(
            (FEED_A, build_cursor(10, index)),
            &entries[count..],
            head,
            &[],
        )
    });
    assert!(history.verify_pages(std::slice::from_ref(&late)).is_ok());
    assert!(history.verify_pages(&[first.clone(), late]).is_err());
    assert!(history.verify_pages(&[]).is_err());
    let (pages, rng) = ([first, second], &mut ChaCha8Rng::seed_from_u64(0));
    let expected = history.verify_pages(&pages).unwrap();
    assert_eq!(expected.receipts().len(), 3);
    let encoding = history.build_proof(&pages).to_bytes();
    let anchor = TrustAnchor::from_genesis(&history.fixture.network.genesis);
    for _ in 0..5000 {
        let Ok(proof) = RangeProof::from_bytes(mutate_bytes(&encoding, rng)) else {
            continue;
        };
        // Only the first cursor and the head count can change.
        if let Ok(range) = anchor.verify_range(&proof) {
            assert_eq!(
                (range.receipts(), range.head()),
                (expected.receipts(), expected.head())
            );
            assert_eq!(range.cursors().end, expected.cursors().end);
        }
    }
}
