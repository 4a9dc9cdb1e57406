//! Turns one transaction into a row.

use anyhow::{Context, Result, anyhow, ensure};
use saltmarsh_payment_file::input::{
    AmountFormat, LedgerFacts, TimeRange, check_reference, parse_execution_date,
};
use saltmarsh_payment_file::is_derived_reference;
use saltmarsh_types::{Reference, Transfer, TransferOptions};

use super::layout::{CHAIN_CHILDREN, Layout, PAYMENT_ID_CHILDREN, check_children, is_ignored};
use super::parties::{Party, is_same_agent};
use super::xml::Element;
use crate::mapping::Mapping;

/// The columns of the results that identify a transaction, and its elements for each.
pub const ID_COLUMNS: [(&str, [&str; 2]); 3] = [
    ("instruction_id", ["PmtId/InstrId", "RtrId"]),
    ("end_to_end_id", ["PmtId/EndToEndId", "OrgnlEndToEndId"]),
    ("transaction_id", ["PmtId/TxId", "OrgnlTxId"]),
];

/// In lower case, without punctuation.
const DIRECT_DEBIT_NAMES: [&str; 6] = ["pacs003", "pacs010", "pain008", "mt104", "mt107", "mt204"];
const DIRECT_DEBIT_REASON: &str = "so this returns a direct debit and credits its sender; only returns of credit transfers are paid";

pub struct TransactionParser<'a> {
    pub layout: &'static Layout,
    pub format: AmountFormat<'a>,
    pub mapping: &'a Mapping,
    pub ledger: &'a LedgerFacts,
}

impl TransactionParser<'_> {
    /// `parent` is the `PmtInf` or `GrpHdr` that has the values which transactions share.
    pub fn parse_transaction(
        &self,
        transaction: &Element,
        parent: &Element,
    ) -> Result<(Transfer, TimeRange)> {
        let (layout, mapping) = (self.layout, self.mapping);
        check_children(transaction, layout.transaction_children, mapping)?;
        ensure!(
            transaction.find_element("Amt/EqvtAmt")?.is_none(),
            "Amt has EqvtAmt, but the network converts no currency"
        );
        if let Some(group) = transaction.find_element("OrgnlGrpInf")? {
            check_original_message(group)?;
        }
        if let Some(original) = transaction.find_element("OrgnlTxRef")? {
            check_original_transaction(original)?;
        }
        let amount = self.parse_amount(transaction.get_element(layout.amount_path)?)?;
        if let Some(ids) = transaction.find_element("PmtId")? {
            check_children(ids, PAYMENT_ID_CHILDREN, mapping)?;
        }
        let time_paths = ["SttlmTmIndctn/DbtDtTm", "SttlmTmIndctn/CdtDtTm"];
        check_dates(transaction, &time_paths, mapping, self.ledger)?;
        let [debtor, creditor] = self.find_parties(transaction, parent)?;
        let [payer, payee] =
            [debtor, creditor].map(|party| party.resolve_account(mapping, self.format.currency));
        let (payer, payee) = match (payer, payee) {
            (Err(first), Err(second)) => return Err(anyhow!("{first}; {second}")),
            (payer, payee) => (payer?, payee?),
        };
        let reference = parse_uetr(transaction, "PmtId/UETR")?;
        ensure!(
            !reference.is_some_and(is_derived_reference),
            "PmtId/UETR has the form that is reserved for the references of a run; use a UUID of version 4"
        );
        let transfer = Transfer {
            reference,
            ..Transfer::new(
                self.ledger.check_payer(payer)?,
                self.ledger.check_account("payee", payee)?,
                amount,
            )
        };
        let options = TransferOptions {
            original_reference: parse_uetr(transaction, "OrgnlUETR")?,
            ..TransferOptions::NONE
        };
        let mut execution_time = TimeRange::default();
        for element in [transaction, parent] {
            if let Some(date) = element.find_element(layout.date_name)? {
                execution_time = execution_time.max(parse_date(date, self.ledger)?);
            }
        }
        Ok((transfer.with_options(options), execution_time))
    }

    /// Returns the debtor and the creditor.
    fn find_parties<'e>(
        &self,
        transaction: &'e Element<'e>,
        parent: &'e Element<'e>,
    ) -> Result<[Party<'e>; 2]> {
        let (layout, mapping) = (self.layout, self.mapping);
        let (chain, original) = match layout.chain_name {
            Some(name) => (
                transaction.find_element(name)?,
                transaction.find_element("OrgnlTxRef")?,
            ),
            None => (Some(transaction), None),
        };
        if let (Some(chain), Some(_)) = (chain, layout.chain_name) {
            check_children(chain, CHAIN_CHILDREN, mapping)?;
        }
        let find_in_chain = |name: &str| match chain {
            Some(chain) => find_inherited(chain, parent, name),
            None => Ok(None),
        };
        let build_party = |name: &'static str, original_name, agent_name, intermediary| {
            // In a return, the party itself can be a bank.
            let bank = find_in_chain(&format!("{name}/Agt"))?;
            let [settling_agent, group_agent] =
                [transaction, parent].map(|element| element.find_element(agent_name));
            let (settling_agent, group_agent) = (settling_agent?, group_agent?);
            if let (Some(first), Some(second)) = (settling_agent, group_agent) {
                ensure!(
                    is_same_agent(first, second, mapping)?,
                    "{agent_name} differs from that of GrpHdr"
                );
            }
            let party = Party {
                name,
                account: find_in_chain(&format!("{name}Acct"))?,
                own_agent: find_in_chain(&format!("{name}Agt"))?.or(bank),
                settling_agent: settling_agent.or(group_agent),
                intermediary,
            };
            // A return moves the funds back between the accounts of the original payment.
            if let Some(original) = original.filter(|_| party.account.is_none() && bank.is_none())
                && let Some(account) = original.find_element(&format!("{original_name}Acct"))?
            {
                let agent = original.find_element(&format!("{original_name}Agt"))?;
                return Ok(Party {
                    account: Some(account),
                    own_agent: agent.or(party.own_agent),
                    intermediary: party.intermediary.or(party.own_agent),
                    ..party
                });
            }
            anyhow::Ok(party)
        };
        let find_prefixed = |prefix| {
            let children = chain.iter().flat_map(|chain| &chain.children);
            children
                .map(|child| &child.name)
                .find(|name| name.starts_with(prefix))
        };
        let debtor = build_party("Dbtr", "Cdtr", "InstgAgt", None)?;
        if let Some(name) = find_prefixed("PrvsInstgAgt") {
            ensure!(
                debtor.settling_agent.is_some(),
                "the payment has passed through {name}, but no InstgAgt names its payer"
            );
        }
        let intermediary = find_in_chain("IntrmyAgt1")?;
        if let Some(name) = find_prefixed("IntrmyAgt") {
            ensure!(
                intermediary.is_some(),
                "the payment has {name}, but no IntrmyAgt1"
            );
        }
        Ok([
            debtor,
            build_party("Cdtr", "Dbtr", "InstdAgt", intermediary)?,
        ])
    }

    /// Returns the minor units of an element with the attribute `Ccy`.
    pub fn parse_amount(&self, element: &Element) -> Result<u64> {
        let (name, currency) = (&element.name, self.format.currency);
        let code = (element.currency.as_deref()).with_context(|| format!("{name} lacks Ccy"))?;
        ensure!(
            code == currency,
            "{name} is in {code:?}, but the network's currency is {currency}"
        );
        self.parse_decimal(element)
    }

    /// Returns the minor units of an XML Schema decimal, which has no grouping and can omit the digits
    /// on one side of its point.
    pub fn parse_decimal(&self, element: &Element) -> Result<u64> {
        let (name, text) = (&element.name, element.get_text()?);
        let number = text.strip_prefix('+').unwrap_or(text);
        let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
        let mut digits = integer.bytes().chain(fraction.bytes()).peekable();
        ensure!(
            digits.peek().is_some() && digits.all(|byte| byte.is_ascii_digit()),
            "{name} {text:?} is not a non-negative decimal number such as 1234.50"
        );
        (self.format.parse_amount(&format!("0{integer}.{fraction}0")))
            .map_err(|reason| anyhow!("{name} {text:?} {reason}"))
    }
}

/// Fails if `group`, the `OrgnlGrpInf` of a return, names a message of direct debits.
pub fn check_original_message(group: &Element) -> Result<()> {
    let name = group.find_text("OrgnlMsgNmId")?.unwrap_or_default();
    let key =
        (name.to_ascii_lowercase()).replace(|character: char| !character.is_alphanumeric(), "");
    ensure!(
        !DIRECT_DEBIT_NAMES.iter().any(|other| key.contains(other)),
        "OrgnlMsgNmId is {name:?}, {DIRECT_DEBIT_REASON}"
    );
    Ok(())
}

/// Fails if `original`, the `OrgnlTxRef` of a return, describes a direct debit.
fn check_original_transaction(original: &Element) -> Result<()> {
    for path in [
        "ReqdColltnDt",
        "CdtrSchmeId",
        "PmtTpInf/SeqTp",
        "MndtRltdInf/MndtId",
        "MndtRltdInf/DrctDbtMndt",
    ] {
        ensure!(
            original.find_element(path)?.is_none(),
            "OrgnlTxRef has {path}, {DIRECT_DEBIT_REASON}"
        );
    }
    let instrument = original
        .find_text("PmtTpInf/LclInstrm/Cd")?
        .unwrap_or_default();
    ensure!(
        !["CORE", "COR1", "B2B"].contains(&instrument),
        "OrgnlTxRef/PmtTpInf/LclInstrm is {instrument}, {DIRECT_DEBIT_REASON}"
    );
    ensure!(
        original.find_text("PmtMtd")? != Some("DD"),
        "OrgnlTxRef/PmtMtd is DD, {DIRECT_DEBIT_REASON}"
    );
    Ok(())
}

fn parse_date(element: &Element, ledger: &LedgerFacts) -> Result<TimeRange> {
    let name = &element.name;
    let text = match element.children.as_slice() {
        [choice] if matches!(&*choice.name, "Dt" | "DtTm") => choice.get_text()?,
        _ => element.get_text()?,
    };
    let (date, rest) = (text.split_at_checked("2027-01-31".len()))
        .filter(|(date, _)| date.parse::<jiff::civil::Date>().is_ok())
        .with_context(|| format!("{name} {text:?} is not a date such as 2027-01-31"))?;
    // A date can have an offset, and then begins at that zone's midnight.
    let time = match rest.starts_with('T') {
        true => text.to_owned(),
        false => format!("{date}T00:00:00{rest}"),
    };
    parse_execution_date(&time, None, ledger.time)
        .map_err(|reason| anyhow!("{name} {text:?} {reason}"))
}

/// Fails if a time at one of `paths` has not begun, unless the mapping ignores it.
pub fn check_dates(
    element: &Element,
    paths: &[&str],
    mapping: &Mapping,
    ledger: &LedgerFacts,
) -> Result<()> {
    for path in paths {
        if let Some(date) = element.find_element(path)?
            && !is_ignored(&date.name, mapping)
        {
            parse_date(date, ledger)?;
        }
    }
    Ok(())
}

/// Returns the values of [`ID_COLUMNS`].
pub fn list_ids<'a>(transaction: &'a Element) -> [&'a str; ID_COLUMNS.len()] {
    ID_COLUMNS.map(|(_, paths)| {
        let mut values = paths.into_iter();
        (values.find_map(|path| transaction.find_text(path).ok()?)).unwrap_or("")
    })
}

fn find_inherited<'a>(
    element: &'a Element<'a>,
    parent: &'a Element<'a>,
    path: &str,
) -> Result<Option<&'a Element<'a>>> {
    Ok(element.find_element(path)?.or(parent.find_element(path)?))
}

fn parse_uetr(transaction: &Element, path: &str) -> Result<Option<Reference>> {
    let Some(text) = transaction.find_text(path)? else {
        return Ok(None);
    };
    let reference =
        (text.parse().ok()).with_context(|| format!("{path} {text:?} is not a UUID"))?;
    check_reference(reference).with_context(|| path.to_owned())?;
    Ok(Some(reference))
}
