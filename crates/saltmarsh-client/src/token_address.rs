//! The published address to which a validator's token may be sent.
//!
//! The thief of an administration key can publish any `api_url`, but only together with a voting key
//! of their own, because that key signs the descriptor too. See `journal/bugs/moved-validator.md`.

use saltmarsh_crypto::PublicKey;
use saltmarsh_types::Validator;

pub(crate) struct TokenAddress {
    url: String,
    /// The key with which the validator became a member, until any epoch has another one.
    first_voting_key: Option<PublicKey>,
}

impl TokenAddress {
    pub fn new(member: &Validator) -> Self {
        Self {
            url: member.api_url.clone(),
            first_voting_key: Some(member.voting_key.clone()),
        }
    }

    /// Returns whether the token may be sent to `member.api_url`. It must get the entry of every epoch.
    pub fn accept_member(&mut self, member: &Validator) -> bool {
        self.first_voting_key
            .take_if(|key| *key != member.voting_key);
        if self.first_voting_key.is_some() {
            self.url.clone_from(&member.api_url);
        }
        self.url == member.api_url
    }
}
