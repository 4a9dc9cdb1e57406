//! Resolves a transaction's debtor and creditor to accounts of the ledger.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use saltmarsh_types::AccountId;

use super::layout::{ACCOUNT_CHILDREN, INSTITUTION_CHILDREN, check_children};
use super::xml::Element;
use crate::mapping::{Mapping, normalize_agent_id, normalize_iban};

/// The elements that can identify one side of a transaction.
pub struct Party<'a> {
    /// `Dbtr` or `Cdtr`.
    pub name: &'static str,
    pub account: Option<&'a Element<'a>>,
    /// The agent that keeps `account`.
    pub own_agent: Option<&'a Element<'a>>,
    /// The agent that sends or receives this settlement, if the message names it separately.
    pub settling_agent: Option<&'a Element<'a>>,
    /// An agent that the message places between the two sides.
    pub intermediary: Option<&'a Element<'a>>,
}

impl Party<'_> {
    /// Returns the entry of the customer's account, or else that of the settling agent.
    pub fn resolve_account(&self, mapping: &Mapping, currency: &str) -> Result<AccountId> {
        let own_ids = list_agent_ids(self.own_agent, mapping)?;
        let (table_name, table, keys) = self.list_account_keys(mapping, &own_ids)?;
        let agent = (self.settling_agent.or(self.intermediary)).or(self.own_agent);
        let agent_ids = list_agent_ids(agent, mapping)?;
        let is_own_agent = |ids: &[String]| ids.iter().any(|id| own_ids.contains(id));
        if let Some(account) = find_account(table_name, table, &keys)? {
            // Another bank credits or debits that customer, so a direct transfer could repeat its entry.
            for other in [self.settling_agent, self.intermediary]
                .into_iter()
                .flatten()
            {
                ensure!(
                    is_own_agent(&list_agent_ids(Some(other), mapping)?),
                    "{name}Acct is in the mapping, but the payment passes through {}, which differs from {name}Agt",
                    other.name,
                    name = self.name
                );
            }
            if let Some(element) = self.account
                && let Some(code) = element.find_text("Ccy")?
            {
                ensure!(
                    code == currency,
                    "{}/Ccy {code:?} is not the network's currency {currency}",
                    element.name
                );
            }
            return Ok(account);
        }
        if let Some(account) = find_entry(&mapping.agents, &agent_ids)? {
            return Ok(account);
        }
        let account_remedy = (self.account.zip(keys.first()))
            .map(|(element, key)| format!("{} {key:?} under [{table_name}]", element.name));
        let agent_remedy = (agent.zip(agent_ids.first()))
            .map(|(element, id)| format!("{} {id:?} under [agents]", element.name));
        let remedies = Vec::from_iter(account_remedy.into_iter().chain(agent_remedy));
        ensure!(
            !remedies.is_empty(),
            "neither {name}Acct nor an agent identifies {name}",
            name = self.name
        );
        bail!("--mapping needs {}", remedies.join(", or "))
    }

    /// Returns the name of the table for the customer's account, that table, and the account's keys.
    /// The first key has everything that distinguishes the account, and the others omit a part.
    fn list_account_keys<'m>(
        &self,
        mapping: &'m Mapping,
        agent_ids: &[String],
    ) -> Result<(&'static str, &'m HashMap<String, AccountId>, Vec<String>)> {
        if let Some(account) = self.account {
            check_children(account, ACCOUNT_CHILDREN, mapping)?;
            if let Some(id) = account.find_element("Id")? {
                check_children(id, &["IBAN", "Othr"], mapping)?;
            }
        }
        let find_id = |path| (self.account).map_or(Ok(None), |account| account.find_text(path));
        // Different banks use the same account numbers.
        let keys = match (find_id("Id/IBAN")?, find_id("Id/Othr/Id")?) {
            (Some(_), Some(_)) => bail!("{}Acct has both IBAN and Othr", self.name),
            (Some(iban), None) => return Ok(("ibans", &mapping.ibans, vec![normalize_iban(iban)])),
            (None, Some(id)) => self.list_other_keys(id, agent_ids, mapping)?,
            (None, None) => Vec::new(),
        };
        Ok(("other_accounts", &mapping.other_accounts, keys))
    }

    /// Returns the full key of the account with the number `id`, and then each key of `mapping`
    /// that states nothing but what the message states.
    fn list_other_keys(
        &self,
        id: &str,
        agent_ids: &[String],
        mapping: &Mapping,
    ) -> Result<Vec<String>> {
        let mut agents = agent_ids.to_vec();
        agents.extend(list_qualifiers(
            self.own_agent,
            "name=",
            &["FinInstnId/Nm"],
        )?);
        agents.push(String::new());
        let branch_paths = [
            "BrnchId/Id",
            "BrnchId/LEI",
            "BrnchId/Nm",
            "BrnchId/PstlAdr/TwnNm",
        ];
        let branches = list_qualifiers(self.own_agent, ";branch=", &branch_paths)?;
        let mut full_key = agents[0].clone();
        full_key.extend(branches.first().map(String::as_str));
        if !full_key.is_empty() {
            full_key.push('/');
        }
        full_key += id;
        let mut qualifiers = Vec::new();
        for (label, paths, default) in [
            (
                ";scheme=",
                &["Id/Othr/SchmeNm/Cd", "Id/Othr/SchmeNm/Prtry"][..],
                "BBAN",
            ),
            (";issuer=", &["Id/Othr/Issr"], ""),
            (";type=", &["Tp/Cd", "Tp/Prtry"], "CACC"),
        ] {
            let values = list_qualifiers(self.account, label, paths)?;
            if let Some(value) = values
                .first()
                .filter(|value| value[label.len()..] != *default)
            {
                full_key += value;
            }
            qualifiers.extend(values);
        }
        let is_matching_bank = |bank: &str| {
            (agents.iter().filter_map(|agent| bank.strip_prefix(agent)))
                .any(|rest| is_concatenation(rest, &branches))
        };
        let mut keys = vec![full_key];
        for (key, offset) in mapping.find_other_keys(id) {
            let (bank, account) = key.split_at(*offset);
            if is_matching_bank(bank.strip_suffix('/').unwrap_or_default())
                && (account.strip_prefix(id))
                    .is_some_and(|rest| is_concatenation(rest, &qualifiers))
            {
                keys.push(key.clone());
            }
        }
        Ok(keys)
    }
}

/// Returns the text at each of `paths` in `element`, prefixed with `label`.
fn list_qualifiers(element: Option<&Element>, label: &str, paths: &[&str]) -> Result<Vec<String>> {
    (paths.iter())
        .filter_map(|path| element?.find_text(path).transpose())
        .map(|text| Ok(format!("{label}{}", text?)))
        .collect()
}

/// Whether `text` consists of any of the nonempty `qualifiers`, in any order.
fn is_concatenation(text: &str, qualifiers: &[String]) -> bool {
    text.is_empty()
        || (qualifiers.iter())
            .filter_map(|qualifier| text.strip_prefix(qualifier))
            .any(|rest| is_concatenation(rest, qualifiers))
}

fn find_first_text<'a>(element: Option<&'a Element>, paths: &[&str]) -> Result<Option<&'a str>> {
    (paths.iter())
        .find_map(|path| element?.find_text(path).transpose())
        .transpose()
}

/// Returns the entry of the first of `keys`. Without it, the entry of another key can be that of this
/// account or of another customer's, so neither that entry nor the bank's may be paid.
fn find_account(
    table_name: &str,
    table: &HashMap<String, AccountId>,
    keys: &[String],
) -> Result<Option<AccountId>> {
    match keys.iter().position(|key| table.contains_key(key)) {
        None => Ok(None),
        Some(0) => Ok(Some(table[&keys[0]])),
        Some(index) => bail!(
            "the entry {:?} can be that of another account with this number; --mapping needs {:?} under [{table_name}], \
             or the other account under its full key",
            keys[index],
            keys[0]
        ),
    }
}

/// Fails if `keys`, which all name one party, have different accounts.
fn find_entry(table: &HashMap<String, AccountId>, keys: &[String]) -> Result<Option<AccountId>> {
    let mut accounts = keys.iter().filter_map(|key| table.get(key).copied());
    let first = accounts.next();
    ensure!(
        accounts.all(|account| Some(account) == first),
        "{keys:?} name one party, but have different accounts in the mapping"
    );
    Ok(first)
}

pub fn is_same_agent(first: &Element, second: &Element, mapping: &Mapping) -> Result<bool> {
    let [first_ids, second_ids] = [first, second].map(|agent| list_agent_ids(Some(agent), mapping));
    let (first_ids, second_ids) = (first_ids?, second_ids?);
    Ok(first_ids == second_ids || first_ids.iter().any(|id| second_ids.contains(id)))
}

/// The IDs are in order from the most specific: a sort code can name one branch of a BIC.
fn list_agent_ids(agent: Option<&Element>, mapping: &Mapping) -> Result<Vec<String>> {
    let Some(agent) = agent else {
        return Ok(Vec::new());
    };
    check_children(agent, &["FinInstnId", "BrnchId"], mapping)?;
    let institution = agent.get_element("FinInstnId")?;
    check_children(institution, INSTITUTION_CHILDREN, mapping)?;
    let mut ids = Vec::new();
    if let Some(member) = institution.find_element("ClrSysMmbId")? {
        let id = member.get_element("MmbId")?.get_text()?;
        let system = find_first_text(Some(member), &["ClrSysId/Cd", "ClrSysId/Prtry"])?;
        ids.push(system.map_or_else(|| normalize_agent_id(id), |system| format!("{system}:{id}")));
    }
    for path in ["Othr/Id", "BICFI", "BIC", "LEI"] {
        ids.extend(institution.find_text(path)?.map(normalize_agent_id));
    }
    ids.retain(|id| !saltmarsh_client::is_placeholder_reference(id));
    Ok(ids)
}
