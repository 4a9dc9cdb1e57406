//! Resolves a transaction's debtor and creditor to accounts of the ledger.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use saltmarsh_types::AccountId;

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
        let own_ids = list_agent_ids(self.own_agent)?;
        let (table_name, table, keys) = self.list_account_keys(mapping, &own_ids)?;
        let agent = (self.settling_agent.or(self.intermediary)).or(self.own_agent);
        let agent_ids = list_agent_ids(agent)?;
        let is_own_agent = |ids: &[String]| ids.iter().any(|id| own_ids.contains(id));
        if let Some(account) = find_entry(table, &keys)? {
            // Another bank credits or debits that customer, so a direct transfer could repeat its entry.
            for other in [self.settling_agent, self.intermediary]
                .into_iter()
                .flatten()
            {
                ensure!(
                    is_own_agent(&list_agent_ids(Some(other))?),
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
    fn list_account_keys<'m>(
        &self,
        mapping: &'m Mapping,
        agent_ids: &[String],
    ) -> Result<(&'static str, &'m HashMap<String, AccountId>, Vec<String>)> {
        let find_id = |path| (self.account).map_or(Ok(None), |account| account.find_text(path));
        // Different banks use the same account numbers.
        let keys = match (find_id("Id/IBAN")?, find_id("Id/Othr/Id")?) {
            (Some(_), Some(_)) => bail!("{}Acct has both IBAN and Othr", self.name),
            (Some(iban), None) => return Ok(("ibans", &mapping.ibans, vec![normalize_iban(iban)])),
            (None, Some(id)) if agent_ids.is_empty() => vec![id.to_owned()],
            (None, Some(id)) => (agent_ids.iter().map(|agent| format!("{agent}/{id}"))).collect(),
            (None, None) => Vec::new(),
        };
        Ok(("other_accounts", &mapping.other_accounts, keys))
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

fn list_agent_ids(agent: Option<&Element>) -> Result<Vec<String>> {
    let Some(agent) = agent else {
        return Ok(Vec::new());
    };
    let institution = agent.get_element("FinInstnId")?;
    let mut ids = Vec::new();
    for path in ["BICFI", "BIC"] {
        ids.extend(institution.find_text(path)?.map(normalize_agent_id));
    }
    if let Some(member) = institution.find_element("ClrSysMmbId")? {
        let id = member.get_element("MmbId")?.get_text()?;
        let system = (member.find_text("ClrSysId/Cd")?).or(member.find_text("ClrSysId/Prtry")?);
        ids.push(system.map_or_else(|| normalize_agent_id(id), |system| format!("{system}:{id}")));
    }
    for path in ["LEI", "Othr/Id"] {
        ids.extend(institution.find_text(path)?.map(normalize_agent_id));
    }
    ids.retain(|id| !saltmarsh_client::is_placeholder_reference(id));
    Ok(ids)
}
