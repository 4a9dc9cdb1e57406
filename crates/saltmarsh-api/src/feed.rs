//! The feed of finalized transfers, and account statements.

pub use saltmarsh_types::Cursor;
use saltmarsh_types::{
    AccountId, BatchId, Claims, Decode, DecodeError, Digest, Encode, Height, Outcome,
    ParticipantId, Reader, Receipt, Reference, RejectionReason, Transfer, TransferOptions, json,
};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;
use crate::{Amount, AsString, ClaimRequest, FeedCursor, TotalAmount};

/// The number of entries in a feed or statement page without `limit`.
pub const DEFAULT_PAGE_ENTRIES: u32 = 1000;
/// Largest `limit` of a feed or statement page.
pub const MAX_PAGE_ENTRIES: u32 = 10_000;

/// An entry must match all the given filters.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// The first position to return, inclusive: a `next_cursor`, or a height. By default the start of the ledger.
    pub cursor: Option<FeedCursor>,
    /// Matches transfers that this participant signed, and those whose payer or payee it owns if
    /// their outcome is `settled`, `held` or `hold_rejected`.
    pub participant: Option<ParticipantId>,
    /// Matches transfers with this payer or payee.
    pub account: Option<AccountId>,
    /// By default only settled transfers are returned. This adds every other outcome. Only its signer and
    /// operators get a rejected transfer.
    pub include_rejected: Option<bool>,
    /// Adds the outcomes `held` and `hold_rejected`, which move no funds.
    pub include_holds: Option<bool>,
    pub limit: Option<u32>,
    /// How long to wait for a matching entry after reaching the finalized height; by default 0,
    /// and 5,000 in a stream.
    pub wait_ms: Option<u64>,
    pub min_height: Option<Height>,
    /// Matches transfers with this reference. `participant` then defaults to that of the access token.
    pub reference: Option<Reference>,
    /// Matches the returns of the payment with this reference. `participant` has the same default.
    pub original_reference: Option<Reference>,
}

impl FeedQuery {
    /// Returns a reference that every match has, as its own or as its original one.
    pub fn get_indexed_reference(&self) -> Option<Reference> {
        self.reference.or(self.original_reference)
    }

    pub fn matches_outcome(&self, outcome: Outcome) -> bool {
        outcome.is_settled()
            || self.include_rejected == Some(true)
            || (self.include_holds == Some(true) && outcome.is_shared())
    }

    /// Whether `transfer` matches `reference` and `original_reference`.
    pub fn matches_references(&self, transfer: &Transfer) -> bool {
        (self.reference.is_none() || self.reference == transfer.reference)
            && (self.original_reference.is_none()
                || self.original_reference == transfer.options.original_reference)
    }
}

/// A finalized transfer or resolution. Only the outcome `settled` is a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedEntry {
    /// The position of this entry. It names no chain, so resume with `next_cursor`.
    pub cursor: Cursor,
    pub timestamp_ms: u64,
    /// The batch's signer. For a resolution, that is the payee's owner.
    pub participant: ParticipantId,
    pub batch_id: BatchId,
    /// The transfer's index in its batch.
    pub transfer_index: u16,
    pub payer: AccountId,
    pub payee: AccountId,
    #[serde(with = "json::amount")]
    pub amount: Amount,
    pub reference: Option<Reference>,
    /// The last block timestamp at which the transfer can execute. Since protocol version 5, as the
    /// fields below.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// `SHA-256("SM5:MESG" || salt || message)`, with a salt of 32 bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message_digest: Option<Digest>,
    /// The reference of the payment that this one returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_reference: Option<Reference>,
    /// Whether it settles only together with the batch's next transfer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_linked: bool,
    /// Whether it only reserves the amount, until the payee's owner resolves it or the deadline passes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hold: bool,
    /// Present only for a resolution, which repeats the transfer of the hold at this cursor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_cursor: Option<Cursor>,
    /// Present only for a resolution that rejects its hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rejection_reason: Option<RejectionReason>,
    pub outcome: Outcome,
}

impl FeedEntry {
    /// Returns `None` for the receipt of an operation.
    pub fn from_receipt(cursor: Cursor, timestamp_ms: u64, receipt: &Receipt) -> Option<Self> {
        let Transfer {
            payer,
            payee,
            amount,
            reference,
            options,
        } = receipt.transfer()?;
        let decision = receipt.decision();
        Some(Self {
            cursor,
            timestamp_ms,
            participant: receipt.batch_key.participant,
            batch_id: receipt.batch_key.id,
            transfer_index: receipt.index,
            payer,
            payee,
            amount,
            reference,
            deadline_ms: options.deadline_ms,
            message_digest: options.message_digest,
            original_reference: options.original_reference,
            is_linked: options.is_linked,
            is_hold: options.is_hold,
            hold_cursor: decision.map(|decision| decision.hold_cursor),
            rejection_reason: decision.and_then(|decision| decision.rejection_reason),
            outcome: receipt.outcome,
        })
    }

    /// Returns the amounts that this transfer took from and gave to `account`.
    pub fn get_debit_and_credit(&self, account: AccountId) -> [Amount; 2] {
        let changes = self
            .to_transfer()
            .list_balance_changes(self.outcome)
            .into_iter();
        changes
            .filter(|change| change.account == account)
            .fold([0, 0], |[debit, credit], change| {
                [debit + change.debit, credit + change.credit]
            })
    }

    pub fn to_transfer(&self) -> Transfer {
        let options = TransferOptions {
            deadline_ms: self.deadline_ms,
            message_digest: self.message_digest,
            original_reference: self.original_reference,
            is_linked: self.is_linked,
            is_hold: self.is_hold,
        };
        Transfer {
            options: options.into(),
            payer: self.payer,
            payee: self.payee,
            amount: self.amount,
            reference: self.reference,
        }
    }
}

impl From<&FeedEntry> for ClaimRequest {
    fn from(entry: &FeedEntry) -> Self {
        Self::Transfer {
            participant: entry.participant,
            batch_id: entry.batch_id,
            index: entry.transfer_index,
        }
    }
}

/// The binary form of a [`FeedPage`]. Its entries are the receipts of `claims`, whose certified
/// height is the finalized height.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvenFeedPage {
    pub next_cursor: Cursor,
    pub claims: Claims,
}

impl ProvenFeedPage {
    /// The start of the encoding.
    pub const TAG: &[u8; 8] = b"SM1:FEED";
}

impl Encode for ProvenFeedPage {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(Self::TAG);
        self.next_cursor.height.encode(output);
        self.next_cursor.index.encode(output);
        self.claims.encode(output);
    }
}

impl Decode for ProvenFeedPage {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.read_slice(Self::TAG.len())? != Self::TAG {
            return Err(DecodeError::invalid("tag", "it is not SM1:FEED"));
        }
        Ok(Self {
            next_cursor: Cursor {
                height: reader.read()?,
                index: reader.read()?,
            },
            claims: reader.read()?,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FeedPage {
    /// Every matching entry from the requested cursor to before `next_cursor`, in ledger order.
    pub entries: Vec<FeedEntry>,
    /// The first position that was not scanned. It advances on empty pages too, and its height is
    /// above `finalized_height` once the whole ledger is scanned.
    pub next_cursor: FeedCursor,
    pub finalized_height: Height,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum StatementFormat {
    Json,
    Csv,
}

/// Each end of the range is a height or a time. The default is the whole finalized ledger.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct StatementQuery {
    /// Inclusive.
    pub from_height: Option<Height>,
    /// Inclusive.
    pub to_height: Option<Height>,
    /// Includes the blocks whose timestamp is at least this Unix time.
    pub from_time_ms: Option<u64>,
    /// Includes the blocks whose timestamp is below this Unix time.
    pub to_time_ms: Option<u64>,
    /// A JSON page ends with the first block at which it has at least this many entries.
    pub limit: Option<u32>,
    /// By default `json`.
    pub format: Option<StatementFormat>,
    pub min_height: Option<Height>,
}

/// A settled transfer from or to the statement's account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StatementEntry {
    #[serde(flatten)]
    pub transfer: FeedEntry,
    /// The account's balance after this transfer.
    #[serde(with = "json::amount")]
    pub balance: Amount,
}

/// The statement of whole blocks. `opening_balance + total_credits - total_debits` equals
/// `closing_balance`; a transfer from an account to itself counts in both totals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StatementResponse {
    pub account: AccountId,
    pub from_height: Height,
    /// The last block that this page covers. It is below `from_height` if the range is empty.
    pub to_height: Height,
    /// The balance before block `from_height`; for height 0, the genesis balance.
    #[serde(with = "json::amount")]
    pub opening_balance: Amount,
    #[serde(with = "json::amount")]
    pub closing_balance: Amount,
    #[serde(with = "AsString")]
    pub total_credits: TotalAmount,
    #[serde(with = "AsString")]
    pub total_debits: TotalAmount,
    pub entries: Vec<StatementEntry>,
    /// The `from_height` of the next page, unless this page ends the requested range.
    pub next_height: Option<Height>,
    pub finalized_height: Height,
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

impl StatementResponse {
    /// Extends this statement with `page`, which starts at `next_height`.
    pub fn append_page(&mut self, mut page: Self) {
        self.entries.append(&mut page.entries);
        *self = Self {
            from_height: self.from_height,
            opening_balance: self.opening_balance,
            total_credits: self.total_credits + page.total_credits,
            total_debits: self.total_debits + page.total_debits,
            entries: std::mem::take(&mut self.entries),
            ..page
        };
    }

    /// Returns the CSV form: a header, the opening balance, one row per entry, and the closing
    /// balance with the totals. No field is free text, so none needs quoting.
    pub fn format_csv(&self) -> String {
        self.format_csv_opening() + &self.format_csv_entries() + &self.format_csv_closing()
    }

    /// Returns the header and the opening row of [`Self::format_csv`].
    pub fn format_csv_opening(&self) -> String {
        format!(
            "account,record,height,index,timestamp_ms,participant,batch_id,transfer_index,payer,payee,reference,debit,credit,balance,\
             hold_cursor,deadline_ms,message_digest,original_reference,is_linked\n\
             {},opening,{},,,,,,,,,,,{},,,,,\n",
            self.account, self.from_height, self.opening_balance
        )
    }

    /// Returns the transfer rows of [`Self::format_csv`].
    pub fn format_csv_entries(&self) -> String {
        let (account, mut csv) = (self.account, String::new());
        for StatementEntry { transfer, balance } in &self.entries {
            let FeedEntry {
                cursor: Cursor { height, index },
                timestamp_ms,
                participant,
                batch_id,
                transfer_index,
                payer,
                payee,
                ..
            } = transfer;
            let reference = format_optional(transfer.reference);
            let options = [
                format_optional(transfer.hold_cursor),
                format_optional(transfer.deadline_ms),
                format_optional(transfer.message_digest),
                format_optional(transfer.original_reference),
                transfer.is_linked.to_string(),
            ];
            let [debit, credit] = transfer.get_debit_and_credit(account);
            csv += &format!(
                "{account},transfer,{height},{index},{timestamp_ms},{participant},{batch_id},{transfer_index},\
                 {payer},{payee},{reference},{debit},{credit},{balance},{}\n",
                options.join(",")
            );
        }
        csv
    }

    /// Returns the closing row of [`Self::format_csv`].
    pub fn format_csv_closing(&self) -> String {
        format!(
            "{},closing,{},,,,,,,,,{},{},{},,,,,\n",
            self.account,
            self.to_height,
            self.total_debits,
            self.total_credits,
            self.closing_balance
        )
    }
}
