//! Times one payment of new clients, and another after a minute of idleness. A busy client pays at
//! the same moments, so that both wait equally long for the next block. Argument: a `client.toml`.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use saltmarsh_client::{AccountId, Participant, Transfer};
use tokio::time::sleep;

const CLIENT_COUNT: u32 = 40;
/// No multiple of the block interval.
const START_INTERVAL: Duration = Duration::from_millis(310);
const IDLE_DURATION: Duration = Duration::from_secs(60);

async fn time_payment_ms(bank: &Participant) -> i128 {
    let transfer = Transfer {
        payer: AccountId(0),
        payee: AccountId(1),
        amount: 1,
        reference: None,
        options: Default::default(),
    };
    let started_at = Instant::now();
    let receipt = bank.send_transfer(transfer).await.unwrap();
    assert!(receipt.outcome.is_settled());
    started_at.elapsed().as_millis() as i128
}

#[tokio::main]
async fn main() {
    let config_file = std::env::args().nth(1).expect("expected CONFIG_FILE");
    let open_participant = || Participant::from_config_file(&config_file).unwrap();
    let busy = open_participant();
    time_payment_ms(&busy).await;
    let samples = join_all((0..CLIENT_COUNT).map(async |index| {
        let bank = open_participant();
        sleep(START_INTERVAL * (index + 1)).await;
        let first = tokio::join!(time_payment_ms(&bank), time_payment_ms(&busy));
        sleep(IDLE_DURATION).await;
        [
            first,
            tokio::join!(time_payment_ms(&bank), time_payment_ms(&busy)),
        ]
    }))
    .await;
    for (index, name) in ["new", "idle"].into_iter().enumerate() {
        let pairs = samples.iter().map(|sample| sample[index]);
        let mean_ms = pairs.clone().map(|pair| pair.0).sum::<i128>() / i128::from(CLIENT_COUNT);
        let busy_ms = pairs.map(|pair| pair.1).sum::<i128>() / i128::from(CLIENT_COUNT);
        println!("{name} client: mean {mean_ms} ms; busy client: mean {busy_ms} ms");
    }
}
