//! Pays 12.50 on the network that `saltmarsh devnet` runs in the current directory.

use saltmarsh_client::{AccountId, Participant, Transfer};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bank = Participant::from_config_file("devnet/client.toml")?;
    let (payer, payee) = (AccountId(0), AccountId(700));
    let transfer = Transfer::new(payer, payee, 1250);
    let receipt = bank.send_transfer(transfer).await?;
    println!("{} at height {}", receipt.outcome, receipt.cursor.height);
    println!(
        "balance {}",
        bank.client().get_account(payer).await?.balance
    );
    Ok(())
}
