//! A proxy before the validator, which can delay batches and hide old blocks.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use parking_lot::Mutex;
use saltmarsh_types::Height;
use tokio::sync::watch;

use crate::outbox::omission::{forward_request, serve_pruned_history, start_proxy};

/// A signed batch that the validator has not received.
#[derive(Clone)]
pub struct HeldBatch {
    request: Request<Bytes>,
    is_released: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    first_height: Height,
    has_short_pages: bool,
    /// How many further batches pass before the others are held. `None` holds none.
    passing_count: Option<usize>,
    /// Every batch so far, because a client repeats its request.
    batches: Vec<HeldBatch>,
    held_batches: Vec<HeldBatch>,
}

impl State {
    fn receive_batch(&mut self, request: Request<Bytes>) -> watch::Receiver<bool> {
        let mut batches = self.batches.iter();
        if let Some(batch) = batches.find(|batch| batch.request.body() == request.body()) {
            return batch.is_released.subscribe();
        }
        let (is_released, receiver) = watch::channel(self.passing_count != Some(0));
        let batch = HeldBatch {
            request,
            is_released,
        };
        match &mut self.passing_count {
            Some(0) => self.held_batches.push(batch.clone()),
            Some(count) => *count -= 1,
            None => {}
        }
        self.batches.push(batch);
        receiver
    }
}

pub struct Proxy {
    pub url: String,
    validator_url: String,
    state: Arc<Mutex<State>>,
}

impl Proxy {
    pub async fn start(validator_url: String) -> Self {
        let state = Arc::new(Mutex::new(State::default()));
        let context = (state.clone(), validator_url.clone());
        let url = start_proxy(move |mut request| {
            let (state, url) = context.clone();
            async move {
                // As with release 0.4.0, each batch then has its own request.
                if request.uri().path() == saltmarsh_api::paths::BATCH_STREAM {
                    return Ok(hyper::Response::builder()
                        .status(404)
                        .body(Full::default())?);
                }
                if request.uri().path() != "/v1/batches" {
                    if state.lock().has_short_pages {
                        let limit = format!("limit={}", saltmarsh_api::MAX_PAGE_ENTRIES);
                        let target = request.uri().to_string().replace(&limit, "limit=1");
                        *request.uri_mut() = target.parse()?;
                    }
                    let first_height = state.lock().first_height;
                    return match first_height {
                        Height(0) => forward_request(url, request, false).await,
                        _ => serve_pruned_history(url, request, first_height).await,
                    };
                }
                let (head, body) = request.into_parts();
                let request = Request::from_parts(head, body.collect().await?.to_bytes());
                let mut is_released = state.lock().receive_batch(request.clone());
                is_released.wait_for(|&is_released| is_released).await?;
                forward_request(url, request.map(Full::new), false).await
            }
        });
        Self {
            url: url.await,
            validator_url,
            state,
        }
    }

    /// Answers as if the blocks below `first_height` were pruned.
    pub fn hide_blocks(&self, first_height: Height) {
        self.state.lock().first_height = first_height;
    }

    /// Requests one entry per page, so that few transfers fill many pages.
    pub fn shorten_pages(&self) {
        self.state.lock().has_short_pages = true;
    }

    /// Lets `passing_count` new batches pass, and holds the following ones.
    pub fn hold_batches(&self, passing_count: usize) {
        self.state.lock().passing_count = Some(passing_count);
    }

    pub fn count_held_batches(&self) -> usize {
        self.state.lock().held_batches.len()
    }

    /// Lets new batches pass again. The returned ones stay held until they are released.
    pub fn take_held_batches(&self) -> Vec<HeldBatch> {
        let mut state = self.state.lock();
        state.passing_count = None;
        std::mem::take(&mut state.held_batches)
    }

    /// Returns when the validator has answered, whether or not the batch's sender still runs.
    pub async fn release_batch(&self, batch: HeldBatch) {
        batch.is_released.send_replace(true);
        let request = batch.request.map(Full::new);
        let response = forward_request(self.validator_url.clone(), request, false).await;
        println!("released a batch: {}", response.unwrap().status());
    }
}
