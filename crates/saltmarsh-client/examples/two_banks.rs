//! An instant payment between two banks, on the network that `saltmarsh devnet` runs in the current
//! directory. The payer's bank holds each amount. The payee's bank checks the message, and accepts or
//! rejects the hold. Each bank then proves the outcome from its own feed.

use std::collections::HashMap;
use std::time::Duration;

use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment};
use saltmarsh_client::{
    AccountId, FeedCursor, FeedOptions, HoldOutcome, Outcome, Participant, Reference,
    compute_message_digest, derive_message_salt, parse_reference,
};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
/// Messages travel between the banks outside the ledger, which sees only their digests.
type Messages = HashMap<Reference, &'static str>;

const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(250);
const TIMEOUT: Duration = Duration::from_secs(20);

async fn send_payments(
    bank: Participant,
    messages: &Messages,
) -> Result<HashMap<Reference, HoldOutcome>> {
    let outbox = Outbox::open(bank.clone(), OutboxOptions::default()).await?;
    let mut outcomes = HashMap::new();
    for (&reference, message) in messages {
        let deadline_ms = bank.client().compute_deadline_ms(TIMEOUT).await?;
        let mut payment = Payment::new(reference, PAYER, PAYEE, 1250).with_hold(deadline_ms);
        let salt = derive_message_salt(reference, message.as_bytes());
        payment.options.message_digest = Some(compute_message_digest(&salt, message.as_bytes()));
        // This returns once the hold is accepted or rejected, or has expired.
        let paid = outbox.send_payment(payment).await?;
        println!("payer's bank: {message}: {}", paid.receipt.outcome);
        outcomes.insert(
            reference,
            paid.hold_outcome.ok_or("the amount was not held")?,
        );
    }
    outbox.close().await?;
    Ok(outcomes)
}

async fn receive_payments(
    bank: Participant,
    cursor: FeedCursor,
    messages: &Messages,
) -> Result<HashMap<Reference, HoldOutcome>> {
    let mut feed = bank.client().open_feed(FeedOptions {
        cursor,
        participant: Some(bank.id()),
        include_holds: true,
        ..FeedOptions::default()
    });
    let mut outcomes = HashMap::new();
    while outcomes.len() < messages.len() {
        let hold = feed.next_entry().await?;
        let is_incoming = hold.outcome == Outcome::Held && hold.payee == PAYEE;
        let message = hold
            .reference
            .and_then(|reference| messages.get_key_value(&reference));
        let Some((&reference, message)) = message.filter(|_| is_incoming) else {
            continue;
        };
        let salt = derive_message_salt(reference, message.as_bytes());
        let digest = compute_message_digest(&salt, message.as_bytes());
        let outcome = if hold.message_digest != Some(digest) || hold.amount != 1250 {
            // ISO 20022: the message is invalid.
            bank.reject_hold(&hold, "FF01".parse()?).await?
        } else if !message.ends_with("to Alice") {
            // ISO 20022: the name does not match the account.
            bank.reject_hold(&hold, "BE01".parse()?).await?
        } else {
            bank.accept_hold(&hold).await?
        };
        // The customer is credited only now, and only after `settled`.
        println!("payee's bank: {message}: {}", outcome.to_outcome());
        outcomes.insert(reference, outcome);
    }
    Ok(outcomes)
}

#[tokio::main]
pub async fn main() -> Result<()> {
    let payer_bank = Participant::from_config_file("devnet/participants/0.toml")?;
    let payee_bank = Participant::from_config_file("devnet/participants/1.toml")?;
    let (_, cursor) = payee_bank.list_incoming_holds().await?;
    // The cursor makes the references of each run new ones.
    let messages = Messages::from(
        ["12.50 to Alice", "12.50 to Mallory"]
            .map(|message| (parse_reference(&format!("{cursor} {message}")), message)),
    );
    let (sent, received) = tokio::try_join!(
        send_payments(payer_bank, &messages),
        receive_payments(payee_bank, cursor, &messages)
    )?;
    println!("both banks have the same outcomes: {}", sent == received);
    Ok(())
}
