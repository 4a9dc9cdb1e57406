//! Range proofs: feeds, statements, past balances and expired batches.

use saltmarsh_types::testing::build_batch_id;
use saltmarsh_types::{
    AccountId, BatchKey, Cursor, Encode, Entry, Height, ParticipantId, RangePage, RangeProof,
    RangeSubject, Start,
};

use crate::history::{Closing, History, build_cursor};
use crate::manifest::ExpiryVector;
use crate::sample::{
    CREDITS_HEIGHT, HOLDS_HEIGHT, OPTIONS_HEIGHT, REJECTIONS_HEIGHT, RESOLUTIONS_HEIGHT, Sample,
    TIP_HEIGHT, UPGRADE_HEIGHT,
};
use crate::writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

const FEED: RangeSubject = RangeSubject::Feed(ParticipantId(0));
const ACCOUNT: RangeSubject = RangeSubject::Account(AccountId(0));
const FIRST_CURSOR: Cursor = Cursor {
    height: Height(UPGRADE_HEIGHT + 1),
    index: 0,
};
const RECORD: Closing = Closing::Record(AccountId(0));

const fn close_with_head(participant: u32) -> Closing {
    Closing::Head(Height(TIP_HEIGHT), ParticipantId(participant))
}

/// Returns a proof of the feed of participant 0 in a `history` whose genesis has version 5.
pub fn prove_whole_feed(history: &History) -> RangeProof {
    let head = Closing::Head(Height(history.blocks.len() as u64 - 1), ParticipantId(0));
    let page = history.build_page(
        (FEED, Cursor::default()),
        &history.list_entries(FEED),
        head,
        &[],
    );
    history.build_proof(&[page])
}

struct RangeWriter<'a> {
    writer: &'a mut Writer,
    history: &'a History,
}

pub fn write_vectors(writer: &mut Writer, sample: &Sample) {
    let mut ranges = RangeWriter {
        writer,
        history: &sample.history,
    };
    ranges.write_feeds();
    ranges.write_statements();
    ranges.write_foreign_claims();
    ranges.write_mutations();
    ranges.write_pages();
    ranges.write_holds();
    ranges.write_expiries();
}

impl RangeWriter<'_> {
    fn get_epoch(&self) -> u64 {
        self.history.fixture.ledger.get_validator_set().epoch().0
    }

    fn add_bytes(&mut self, name: &str, bytes: &[u8], error: &str) {
        self.writer
            .add_bytes(name, bytes, &get_epoch_anchor(self.get_epoch()), error);
    }

    fn add_pages(&mut self, name: &str, pages: &[RangePage], error: &str) {
        self.add_bytes(name, &self.history.build_proof(pages).to_bytes(), error);
    }

    fn add_page(
        &mut self,
        name: &str,
        start: (RangeSubject, Cursor),
        entries: &[(Cursor, u16)],
        closing: Closing,
        error: &str,
    ) {
        self.add_pages(
            name,
            &[self.history.build_page(start, entries, closing, &[])],
            error,
        );
    }

    /// Adds the whole range of `subject`, and each variant that omits or repeats a receipt.
    fn add_whole_range(&mut self, name: &str, subject: RangeSubject, closing: Closing) {
        let (start, entries) = ((subject, FIRST_CURSOR), self.history.list_entries(subject));
        self.add_page(name, start, &entries, closing, VALID);
        for (suffix, index) in [("first", 0), ("second", 1), ("last", entries.len() - 1)] {
            let mut remaining = entries.clone();
            remaining.remove(index);
            let name = format!("{name}-without-its-{suffix}-receipt");
            self.add_page(&name, start, &remaining, closing, "incomplete_range");
        }
        for (suffix, cursor) in [
            ("from-before-version-5", build_cursor(UPGRADE_HEIGHT, 0)),
            ("with-a-receipt-before-its-cursor", entries[0].0.next()),
        ] {
            let name = format!("{name}-{suffix}");
            self.add_page(
                &name,
                (subject, cursor),
                &entries,
                closing,
                "incomplete_range",
            );
        }
        let (next_cursor, side) = entries[3];
        for (suffix, closing) in [
            ("with-a-closing-entry", Closing::Entry(next_cursor, side)),
            ("without-a-closing-claim", Closing::None),
        ] {
            self.add_page(
                &format!("{name}-{suffix}"),
                start,
                &entries[..3],
                closing,
                VALID,
            );
        }
    }

    fn write_feeds(&mut self) {
        self.add_whole_range("feed", FEED, close_with_head(0));
        for (name, participant) in [
            ("feed-of-the-payee", 1),
            ("feed-without-a-receipt", 3),
            ("feed-of-the-authority", ParticipantId::AUTHORITY.0),
        ] {
            let subject = RangeSubject::Feed(ParticipantId(participant));
            let entries = self.history.list_entries(subject);
            self.add_page(
                name,
                (subject, FIRST_CURSOR),
                &entries,
                close_with_head(participant),
                VALID,
            );
        }
        let start = (FEED, build_cursor(CREDITS_HEIGHT + 1, 0));
        let head = Closing::Head(Height(TIP_HEIGHT - 1), ParticipantId(0));
        self.add_page("feed-with-the-head-of-an-ancestor", start, &[], head, VALID);
        let start = (FEED, build_cursor(TIP_HEIGHT + 1, 0));
        self.add_page(
            "feed-with-a-head-before-its-cursor",
            start,
            &[],
            head,
            "incomplete_range",
        );
    }

    fn write_statements(&mut self) {
        self.add_whole_range("statement", ACCOUNT, RECORD);
        let entry = Closing::Entry(build_cursor(CREDITS_HEIGHT, 0), 1);
        for (name, height, closing, error) in [
            ("past-balance-from-an-entry", OPTIONS_HEIGHT, entry, VALID),
            (
                "past-balance-before-its-entry-applies",
                OPTIONS_HEIGHT - 1,
                entry,
                "incomplete_range",
            ),
            (
                "past-balance-after-its-entry",
                CREDITS_HEIGHT,
                entry,
                "incomplete_range",
            ),
            ("past-balance-from-a-record", CREDITS_HEIGHT, RECORD, VALID),
            (
                "past-balance-before-its-record-applies",
                CREDITS_HEIGHT - 1,
                RECORD,
                "incomplete_range",
            ),
            (
                "past-balance-after-its-checkpoint",
                TIP_HEIGHT - 1,
                RECORD,
                "incomplete_range",
            ),
        ] {
            self.add_page(
                name,
                (ACCOUNT, build_cursor(height + 1, 0)),
                &[],
                closing,
                error,
            );
        }
    }

    /// Every claim is true, and its interval has the cursor, but it names another subject or none.
    fn write_foreign_claims(&mut self) {
        let (payment, rejection) = (
            build_cursor(OPTIONS_HEIGHT, 0),
            build_cursor(REJECTIONS_HEIGHT, 0),
        );
        let blank_feed = RangeSubject::Feed(Entry::BLANK.participant);
        let issuance = RangeSubject::Account(AccountId::ISSUANCE);
        for (name, subject, closing) in [
            (
                "feed-with-the-entry-of-the-payee",
                FEED,
                Closing::Entry(payment, 1),
            ),
            ("feed-with-the-head-of-another", FEED, close_with_head(3)),
            ("feed-with-a-record", FEED, Closing::Record(AccountId(9))),
            (
                "feed-of-the-blank-participant",
                blank_feed,
                Closing::Entry(rejection, 1),
            ),
            (
                "statement-with-the-entry-of-the-payee",
                ACCOUNT,
                Closing::Entry(payment, 1),
            ),
            (
                "statement-with-the-record-of-another",
                ACCOUNT,
                Closing::Record(AccountId(9)),
            ),
            (
                "statement-with-a-head",
                RangeSubject::Account(AccountId(3)),
                close_with_head(3),
            ),
            (
                "statement-of-the-issuance-account",
                issuance,
                Closing::Entry(rejection, 0),
            ),
        ] {
            self.add_page(
                name,
                (subject, FIRST_CURSOR),
                &[],
                closing,
                "malformed_range",
            );
        }
    }

    fn write_mutations(&mut self) {
        let entries = self.history.list_entries(FEED);
        let entries = &entries[entries.len() - 3..];
        let head = Closing::Head(Height(TIP_HEIGHT - 1), ParticipantId(0));
        let valid_page = self
            .history
            .build_page((FEED, entries[0].0), entries, head, &[]);
        let edits: [(_, _, fn(&mut RangePage)); _] = [
            ("entry-with-a-changed-balance", "entries_mismatch", |page| {
                page.entries[0].entries.items[0].item.account_value.balance += 1
            }),
            ("entry-with-a-changed-start", "entries_mismatch", |page| {
                page.entries[0].entries.items[1].item.feed_start = Start::default()
            }),
            ("entry-with-a-changed-salt", "entries_mismatch", |page| {
                page.entries[0].entries.items[0].salt[0] ^= 1
            }),
            ("entry-with-a-changed-index", "entries_mismatch", |page| {
                page.entries[0].entries.items[0].index ^= 1
            }),
            (
                "entry-with-a-changed-neighbor",
                "entries_mismatch",
                |page| page.entries[0].entries.neighbors[0].0[0] ^= 1,
            ),
            ("changed-encoding-hash", "entries_mismatch", |page| {
                page.entries[0].encoding_hash.0[0] ^= 1
            }),
            ("entries-of-an-unclaimed-block", "malformed_range", |page| {
                page.entries[0].height.0 += 1
            }),
            ("receipts-without-entries", "malformed_range", |page| {
                page.entries.clear()
            }),
            ("head-with-a-changed-start", "head_mismatch", |page| {
                page.head
                    .iter_mut()
                    .for_each(|claim| claim.head.items[0].item.feed_start = Start::default())
            }),
            ("head-with-a-changed-log-end", "head_mismatch", |page| {
                page.head
                    .iter_mut()
                    .for_each(|claim| claim.head.items[0].item.log_end.reference_count += 1)
            }),
            ("head-with-a-changed-count", "head_mismatch", |page| {
                page.head.iter_mut().for_each(|claim| claim.head_count += 8)
            }),
            (
                "head-moved-to-the-certified-block",
                "head_mismatch",
                |page| page.head.iter_mut().for_each(|claim| claim.height.0 += 1),
            ),
            ("head-without-a-full-header", "malformed_range", |page| {
                page.head
                    .iter_mut()
                    .for_each(|claim| claim.height.0 = CREDITS_HEIGHT)
            }),
        ];
        for (name, error, edit_page) in edits {
            let mut page = valid_page.clone();
            edit_page(&mut page);
            self.add_pages(name, &[page], error);
        }

        let start = (FEED, entries[0].0);
        let closing = Closing::Entry(entries[2].0, entries[2].1);
        let mut page = self
            .history
            .build_page(start, &entries[..2], closing, &[TIP_HEIGHT - 1]);
        page.head.clone_from(&valid_page.head);
        self.add_pages("two-closing-claims", &[page], "malformed_range");

        let mut proof = self.history.build_proof(&[valid_page]);
        let mut bytes = proof.to_bytes();
        self.add_bytes(
            "truncated-range",
            &bytes[..bytes.len() - 1],
            "malformed_file",
        );
        self.add_bytes(
            "range-with-a-trailing-byte",
            &[&bytes[..], &[0]].concat(),
            "malformed_file",
        );
        bytes[8] = 2;
        self.add_bytes("unknown-range-version", &bytes, "malformed_file");
        proof.finalization.header.timestamp_ms += 1;
        self.add_bytes(
            "range-under-a-changed-header",
            &proof.to_bytes(),
            "header_mismatch",
        );
    }

    fn write_pages(&mut self) {
        let history = self.history;
        let entries = history.list_entries(ACCOUNT);
        let first_page =
            history.build_page((ACCOUNT, FIRST_CURSOR), &entries[..2], Closing::None, &[]);
        // The first page ends with the receipt of `entries[1]`.
        let build_pages = |subject, index: usize| {
            let start = (subject, entries[index - 1].0.next());
            [
                first_page.clone(),
                history.build_page(start, &entries[index..=3], Closing::None, &[]),
            ]
        };
        self.add_pages("two-pages", &build_pages(ACCOUNT, 2), VALID);
        self.add_pages(
            "pages-with-a-gap",
            &build_pages(ACCOUNT, 3),
            "malformed_range",
        );
        self.add_pages(
            "overlapping-pages",
            &build_pages(ACCOUNT, 1),
            "malformed_range",
        );
        self.add_pages(
            "pages-of-two-subjects",
            &build_pages(FEED, 2),
            "malformed_range",
        );
        self.add_pages("range-without-a-page", &[], "malformed_range");
    }

    /// The third hold expires after the block of the resolutions.
    fn write_holds(&mut self) {
        let subject = RangeSubject::Feed(ParticipantId(2));
        let start = (subject, build_cursor(HOLDS_HEIGHT, 0));
        let mut entries = self.history.list_entries(subject);
        entries.retain(|entry| entry.0 >= start.1);
        let head = Closing::Head(Height(RESOLUTIONS_HEIGHT), ParticipantId(2));
        self.add_page("feed-with-an-open-hold", start, &entries, head, VALID);
        self.add_page(
            "feed-with-an-expired-hold",
            start,
            &entries,
            close_with_head(2),
            VALID,
        );
        entries.retain(|entry| entry.0 != build_cursor(RESOLUTIONS_HEIGHT, 0));
        self.add_page(
            "feed-without-an-acceptance",
            start,
            &entries,
            close_with_head(2),
            "incomplete_range",
        );
        let subject = RangeSubject::Account(AccountId(13));
        let (entries, record) = (
            self.history.list_entries(subject),
            Closing::Record(AccountId(13)),
        );
        self.add_page(
            "statement-with-an-accepted-hold",
            (subject, FIRST_CURSOR),
            &entries,
            record,
            VALID,
        );
    }

    fn write_expiries(&mut self) {
        let get_block = |height: u64| &self.history.blocks[height as usize];
        let get_time_ms = |height| get_block(height).header.timestamp_ms;
        let parameters = *self.history.fixture.network.genesis.parameters();
        let entries = self.history.list_entries(FEED);
        let page = self.history.build_page(
            (FEED, FIRST_CURSOR),
            &entries,
            close_with_head(0),
            &[UPGRADE_HEIGHT],
        );
        // The range has every receipt with a timestamp strictly between those of these two blocks.
        let first_ms = get_time_ms(UPGRADE_HEIGHT) + 1 + parameters.max_clock_skew_ms;
        let last_ms = get_time_ms(TIP_HEIGHT) - 1 - parameters.batch_ttl_ms;
        let build_key = |participant, time_ms| BatchKey {
            participant: ParticipantId(participant),
            id: build_batch_id(time_ms, 0),
        };
        let cases = [
            (build_key(0, first_ms), true),
            (build_key(0, first_ms - 1), false),
            (build_key(0, last_ms), true),
            (build_key(0, last_ms + 1), false),
            (build_key(1, first_ms), false),
            (get_block(CREDITS_HEIGHT).batches[2].key(), false),
        ];
        self.add_pages("feed-with-times", &[page], VALID);
        for (batch, is_expired) in cases {
            let vector = ExpiryVector {
                file: "valid/feed-with-times.range".to_owned(),
                validators: get_validators_path(self.get_epoch()),
                batch,
                is_expired,
            };
            assert_eq!(
                vector.compute_result(&self.writer.output_directory).ok(),
                Some(is_expired)
            );
            self.writer.manifest.expiries.push(vector);
        }
    }
}
