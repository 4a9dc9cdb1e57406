//! Opens participants' API sessions, and tries the uses of each that a server must refuse.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde_json::{Value, json};

use super::session::Session;
use crate::event::{ApiSessionProbe, Event, RangeTarget, Request};
use crate::http::{Endpoint, HttpResponse, Lane};

pub struct ApiSession {
    /// The server, with the session's token.
    pub endpoint: Endpoint,
    pub is_expired: AtomicBool,
}

/// The latest session of each server and participant.
#[derive(Default)]
pub struct ApiSessions(Mutex<HashMap<(u32, u32), Arc<ApiSession>>>);

impl ApiSessions {
    /// Returns a session for half of the requests that a participant may make itself.
    pub async fn select_session(
        &self,
        session: &Session,
        server: u32,
        request: Request,
    ) -> Option<Arc<ApiSession>> {
        let participant = match request {
            _ if rand::random() => return None,
            Request::Submit { key, .. }
            | Request::BatchStatus { key, .. }
            | Request::Range(RangeTarget::Expiry { key, .. }) => key.participant,
            Request::Range(RangeTarget::Feed { participant, .. }) => participant,
            _ => return None,
        };
        let latest = self.0.lock().get(&(server, participant)).cloned();
        if let Some(latest) = latest.filter(|latest| !latest.is_expired.load(Ordering::Relaxed)) {
            return Some(latest);
        }
        let opened = Arc::new(ApiSession {
            endpoint: open_session(session, server, participant).await?,
            is_expired: AtomicBool::new(false),
        });
        self.0.lock().insert((server, participant), opened.clone());
        Some(opened)
    }
}

fn read_field(response: &HttpResponse, name: &str) -> Option<String> {
    let json: Value = serde_json::from_slice(&response.body).ok()?;
    Some(json.get(name)?.as_str()?.to_owned())
}

async fn open_session(session: &Session, server: u32, participant: u32) -> Option<Endpoint> {
    let server_endpoint = &session.network.endpoints[server as usize];
    let sign_request = async |url: &str| {
        let path = "/v1/sessions/nonce";
        let response = server_endpoint.send_request(Lane::Interactive, path, None);
        let nonce = read_field(&response.await.ok()?, "nonce")?;
        let message = [
            b"SM5:SESS".as_slice(),
            &session.info.network_id,
            &participant.to_be_bytes(),
            &hex::decode(&nonce).ok()?,
            url.as_bytes(),
        ];
        let signature = hex::encode(
            session
                .traffic
                .sign_message(participant, &message.concat())?,
        );
        let body =
            json!({"participant": participant, "nonce": nonce, "url": url, "signature": signature});
        Some(body.to_string())
    };
    let post_request = async |body: String| {
        let response = server_endpoint.send_request(Lane::Json, "/v1/sessions", Some(body.into()));
        response.await.ok()
    };
    let is_success = |response: HttpResponse| response.is_success;

    let body = sign_request(&server_endpoint.url).await?;
    let endpoint = Endpoint {
        token: Some(read_field(&post_request(body.clone()).await?, "token")?),
        ..server_endpoint.clone()
    };
    let other_url_body = sign_request(&format!("{}/other", server_endpoint.url)).await?;
    let other_feed_path = format!("/v1/proofs/heads/{}", u32::from(participant == 0));
    let other_feed = endpoint.send_request(Lane::Interactive, &other_feed_path, None);
    let probe = ApiSessionProbe {
        server,
        participant,
        accepts_repeated_signature: post_request(body).await.map(is_success),
        accepts_other_url: post_request(other_url_body).await.map(is_success),
        reveals_other_feed: other_feed.await.ok().map(is_success),
    };
    session.record_event(Event::ApiSession(probe)).await;
    Some(endpoint)
}
