//! The user's table from the identifiers of messages to the accounts of the ledger.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_types::AccountId;
use serde::Deserialize;

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct MappingFile {
    duplicate_window_hours: Option<u32>,
    ignored_elements: Vec<String>,
    ibans: BTreeMap<String, AccountId>,
    other_accounts: BTreeMap<String, AccountId>,
    agents: BTreeMap<String, AccountId>,
}

#[derive(Debug, Default)]
pub struct Mapping {
    pub(crate) duplicate_window_hours: Option<u32>,
    /// The instructions that, by the user's declaration, do not affect a payment.
    pub(crate) ignored_elements: Vec<String>,
    /// By [`normalize_iban`].
    pub(crate) ibans: HashMap<String, AccountId>,
    /// By the agent's ID, a slash and the account's ID. Without an agent, only by the latter.
    /// Either can have qualifiers, as in `BBBBFRPP;branch=2/55;type=SVGS`.
    pub(crate) other_accounts: HashMap<String, AccountId>,
    /// The index of [`Self::find_other_keys`].
    other_keys_by_number: HashMap<String, Vec<(String, usize)>>,
    /// By [`normalize_agent_id`].
    pub(crate) agents: HashMap<String, AccountId>,
}

impl Mapping {
    /// Returns an empty mapping if there is no `path`.
    pub fn read(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else {
            return Ok(Self::default());
        };
        Self::new(saltmarsh_api::files::read_toml(path)?)
            .with_context(|| format!("{} is invalid", path.display()))
    }

    pub(crate) fn new(file: MappingFile) -> Result<Self> {
        let normalize_other_id =
            |key: &str| match key.find(['/', ';']).map(|offset| key.split_at(offset)) {
                Some((agent, rest)) if is_bic(agent) && rest.contains('/') => {
                    normalize_agent_id(agent) + rest
                }
                _ => key.to_owned(),
            };
        let other_accounts = normalize_keys(file.other_accounts, normalize_other_id)?;
        let mut other_keys_by_number = HashMap::<_, Vec<_>>::new();
        for key in other_accounts.keys() {
            // Both a bank's name and an account number can contain a slash.
            let offsets = key.match_indices('/').map(|(offset, _)| offset + 1);
            for offset in offsets.chain([0]) {
                let number = strip_qualifiers(&key[offset..]).to_owned();
                (other_keys_by_number.entry(number).or_default()).push((key.clone(), offset));
            }
        }
        Ok(Self {
            duplicate_window_hours: file.duplicate_window_hours,
            ignored_elements: file.ignored_elements,
            ibans: normalize_keys(file.ibans, normalize_iban)?,
            other_accounts,
            other_keys_by_number,
            agents: normalize_keys(file.agents, normalize_agent_id)?,
        })
    }

    /// Returns the keys of `other_accounts` that can have the account number `id`, each with its offset.
    pub(crate) fn find_other_keys(&self, id: &str) -> &[(String, usize)] {
        (self.other_keys_by_number.get(strip_qualifiers(id))).map_or(&[], Vec::as_slice)
    }

    /// Returns the IBAN of each account that has exactly one.
    pub(crate) fn list_unique_ibans(&self) -> HashMap<AccountId, Option<String>> {
        let mut ibans = HashMap::new();
        for (iban, &account) in &self.ibans {
            (ibans.entry(account))
                .and_modify(|entry| *entry = None)
                .or_insert_with(|| Some(iban.clone()).filter(|iban| is_iban(iban)));
        }
        ibans
    }
}

fn strip_qualifiers(text: &str) -> &str {
    text.split_once(';').map_or(text, |(number, _)| number)
}

fn normalize_keys(
    table: BTreeMap<String, AccountId>,
    normalize: impl Fn(&str) -> String,
) -> Result<HashMap<String, AccountId>> {
    let mut accounts = HashMap::new();
    for (key, account) in table {
        let previous = accounts.insert(normalize(&key), account);
        ensure!(
            previous.is_none_or(|previous| previous == account),
            "{key:?} has two entries with different accounts"
        );
    }
    Ok(accounts)
}

/// Removes the spaces and the lower case of an IBAN's printed form.
pub(crate) fn normalize_iban(text: &str) -> String {
    text.replace(char::is_whitespace, "").to_uppercase()
}

/// A BIC of 8 characters equals the one with the branch code `XXX`.
pub(crate) fn normalize_agent_id(text: &str) -> String {
    match is_bic(text) {
        true if text[8..].eq_ignore_ascii_case("XXX") => text[..8].to_ascii_uppercase(),
        true => text.to_ascii_uppercase(),
        false => text.to_owned(),
    }
}

fn is_bic(text: &str) -> bool {
    let bytes = text.as_bytes();
    matches!(bytes.len(), 8 | 11)
        && bytes.iter().all(u8::is_ascii_alphanumeric)
        && bytes[4..6].iter().all(u8::is_ascii_alphabetic)
}

fn is_iban(text: &str) -> bool {
    let bytes = text.as_bytes();
    (5..=34).contains(&bytes.len())
        && bytes.iter().all(u8::is_ascii_alphanumeric)
        && bytes[..2].iter().all(u8::is_ascii_alphabetic)
        && bytes[2..4].iter().all(u8::is_ascii_digit)
}
