//! Pays invoice 1001 on the network that `saltmarsh devnet` runs in the current directory. Running it
//! again pays nothing.

use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment};
use saltmarsh_client::{AccountId, Participant, parse_reference};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bank = Participant::from_config_file("devnet/client.toml")?;
    let outbox = Outbox::open(bank, OutboxOptions::default()).await?;
    let reference = parse_reference("INV-1001");
    let payment = Payment::new(reference, AccountId(0), AccountId(700), 1250);
    let paid = outbox.send_payment(payment).await?;
    println!("{}, repeated: {}", paid.receipt.outcome, paid.is_repeated);
    Ok(outbox.close().await?)
}
