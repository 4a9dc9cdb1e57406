//! Downloads the final ledger to a file, so that a check can be repeated without the network.
//!
//! The file is a sequence of Borsh values: the list of transitions, the finalization of the last
//! block, and then each block from height 0. It is untrusted; `replay` verifies it from genesis.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Duration, Instant, sleep};

use crate::event::Record;
use crate::format::block::Header;
use crate::format::codec::Reader;
use crate::network::Network;

const MAX_CONCURRENT_DOWNLOADS: usize = 256;

struct Downloader {
    network: Network,
    /// Honest validators, each with the time until which it is avoided after a failure.
    sources: Mutex<Vec<(u32, Instant)>>,
    timeout: Duration,
}

impl Downloader {
    /// Tries validators until one answers `path`; others may be down or still backfilling.
    async fn download_body(&self, path: &str) -> Result<Vec<u8>> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let (index, (validator, _)) = {
                let sources = self.sources.lock();
                let candidates = sources.iter().copied().enumerate();
                let preferred = candidates
                    .clone()
                    .filter(|(_, source)| source.1 <= Instant::now())
                    .choose(&mut rand::rng());
                preferred
                    .or_else(|| candidates.choose(&mut rand::rng()))
                    .context("every validator is Byzantine")?
            };
            match self.network.endpoints[validator as usize]
                .download_body(path)
                .await
            {
                Ok(body) => return Ok(body),
                Err(error) if Instant::now() >= deadline => {
                    return Err(error.context(format!(
                        "no honest validator served {path} within {:?}, so P2 is unconfirmed",
                        self.timeout
                    )));
                }
                Err(_) => self.sources.lock()[index].1 = Instant::now() + Duration::from_secs(30),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Writes a ledger that covers every height that an honest validator showed in `record`.
pub async fn download_ledger(
    network: Network,
    record: &Record,
    ledger_path: &Path,
    timeout: Duration,
) -> Result<()> {
    let is_honest = |validator: &u32| !record.info.byzantine_validators.contains(validator);
    let min_height = record
        .exchanges
        .iter()
        .filter(|exchange| is_honest(&exchange.validator))
        .filter_map(|exchange| exchange.finalized_height.max(exchange.head_height))
        .max()
        .unwrap_or(0);
    let sources: Vec<_> = (0..network.endpoints.len() as u32)
        .filter(is_honest)
        .map(|validator| (validator, Instant::now()))
        .collect();
    let concurrency = (sources.len() * 4).clamp(1, MAX_CONCURRENT_DOWNLOADS);
    let downloader = Arc::new(Downloader {
        network,
        sources: Mutex::new(sources),
        timeout,
    });

    let finalization = downloader
        .download_body(&format!("/v1/finalizations/latest?min_height={min_height}"))
        .await?;
    let tip = Header::decode(&mut Reader {
        remaining: &finalization,
    })?;
    let mut transitions = Vec::new();
    for epoch in 0..tip.epoch {
        transitions.push(
            downloader
                .download_body(&format!("/v1/transitions/{epoch}"))
                .await?,
        );
    }
    let temporary_path = ledger_path.with_extension("partial");
    let mut writer = BufWriter::new(
        File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)
            .with_context(|| format!("cannot create {}", temporary_path.display()))?,
    );
    (transitions, finalization).serialize(&mut writer)?;
    let mut blocks = stream::iter(0..=tip.height)
        .map(|height| {
            let downloader = Arc::clone(&downloader);
            tokio::spawn(async move {
                downloader
                    .download_body(&format!("/v1/blocks/{height}?format=binary"))
                    .await
            })
        })
        .buffered(concurrency);
    while let Some(block) = blocks.next().await {
        block??.serialize(&mut writer)?;
    }
    writer.flush()?;
    Ok(std::fs::rename(temporary_path, ledger_path)?)
}
