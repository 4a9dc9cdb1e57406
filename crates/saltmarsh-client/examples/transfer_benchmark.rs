//! Times `send_transfers`, the feed, and searches for references of random blocks.
//!
//! Arguments: a devnet's `client.toml`, and a transfer count.

use std::time::Instant;

use saltmarsh_client::{AccountId, FeedOptions, Height, Participant, Reference, Transfer};

const SEARCH_COUNT: usize = 100;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let get_argument = |index| {
        std::env::args()
            .nth(index)
            .ok_or("expected CONFIG_FILE TRANSFER_COUNT")
    };
    let bank = Participant::from_config_file(get_argument(1)?)?;
    let transfers: Vec<_> = (0..get_argument(2)?.parse()?)
        .map(|index: u32| Transfer {
            payer: AccountId(index % 250),
            payee: AccountId(index % 1000),
            amount: 1,
            reference: Some(Reference(uuid::Uuid::from_u128(rand::random()))),
            options: Default::default(),
        })
        .collect();

    let started_at = Instant::now();
    let receipts: Vec<_> = bank
        .send_transfers(&transfers)
        .await
        .into_iter()
        .collect::<Result<_, _>>()?;
    println!("send: {:.3} s", started_at.elapsed().as_secs_f64());
    assert!(receipts.iter().all(|receipt| receipt.outcome.is_settled()));

    let cursor = receipts
        .iter()
        .map(|receipt| receipt.cursor)
        .min()
        .unwrap_or_default();
    let mut feed = bank.client().open_feed(FeedOptions {
        cursor: cursor.height.into(),
        ..FeedOptions::default()
    });
    let started_at = Instant::now();
    for _ in &receipts {
        assert_eq!(feed.next_entry().await?.amount, 1);
    }
    println!("feed: {:.3} s", started_at.elapsed().as_secs_f64());

    let mut durations = Vec::new();
    for _ in 0..SEARCH_COUNT {
        let mut feed = bank.client().open_feed(FeedOptions {
            cursor: Height(rand::random_range(0..=cursor.height.0)).into(),
            ..FeedOptions::default()
        });
        if let Some(reference) = feed.next_entry().await?.reference {
            let started_at = Instant::now();
            assert!(
                bank.client()
                    .find_transfers(reference)
                    .await?
                    .has_settled_entry()
            );
            durations.push(started_at.elapsed());
        }
    }
    durations.sort();
    let (median, maximum) = (
        durations[durations.len() / 2],
        durations[durations.len() - 1],
    );
    println!("find: median {median:.1?}, maximum {maximum:.1?}");
    Ok(())
}
