//! Single HTTP/2 requests to one validator, each with a timeout and a bounded response body.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use reqwest::{Body, Certificate, Client, RequestBuilder, Response};
use tokio::time::timeout;

pub const MAX_BODY_BYTES: usize = 64 << 20;
const INTERACTIVE_HEAD_TIMEOUT: Duration = Duration::from_millis(1500);

pub fn build_client(ca_pem: Option<&[u8]>) -> Result<Client> {
    let roots = ca_pem.map(Certificate::from_pem_bundle).transpose()?;
    Ok(Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .retry(reqwest::retry::never())
        .tls_certs_only(roots.unwrap_or_default())
        .connect_timeout(Duration::from_secs(2))
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(4 << 20)
        .http2_initial_connection_window_size(16 << 20)
        // A machine that loses power does not close its connections.
        .http2_keep_alive_interval(Duration::from_secs(1))
        .http2_keep_alive_timeout(Duration::from_secs(3))
        .http2_keep_alive_while_idle(true)
        .build()?)
}

/// Downloads use their own connection, so that they do not delay acknowledgements.
#[derive(Clone, Copy)]
pub enum Lane {
    Interactive,
    Download,
    /// A download that asks for the binary form of a JSON response.
    BinaryDownload,
    /// An interactive request with a JSON body.
    Json,
}

#[derive(Clone)]
pub struct Endpoint {
    pub url: String,
    pub token: Option<String>,
    pub interactive_client: Client,
    pub download_client: Client,
}

pub struct HttpResponse {
    pub is_success: bool,
    pub head_height: Option<u64>,
    pub body: Vec<u8>,
}

impl Endpoint {
    fn build_request(&self, client: &Client, path: &str, body: Option<Body>) -> RequestBuilder {
        let url = format!("{}{path}", self.url.trim_end_matches('/'));
        let mut request = match body {
            Some(body) => client.post(url).body(body),
            None => client.get(url),
        };
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        request.timeout(Duration::from_secs(20))
    }

    /// Sends a POST request in a new certificate session, and returns when the response starts.
    pub async fn open_stream(&self, path: &str, body: Body) -> Result<Response> {
        let request = self
            .build_request(&self.interactive_client, path, Some(body))
            .header("content-type", "application/octet-stream")
            .header("saltmarsh-certificate-session", rand::random::<u64>());
        Ok(timeout(INTERACTIVE_HEAD_TIMEOUT, request.send()).await??)
    }

    /// Sends a POST request if `body` is present, and a GET request otherwise.
    pub async fn send_request(
        &self,
        lane: Lane,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<HttpResponse> {
        let (client, head_timeout) = match lane {
            Lane::Interactive | Lane::Json => (&self.interactive_client, INTERACTIVE_HEAD_TIMEOUT),
            Lane::Download | Lane::BinaryDownload => {
                (&self.download_client, Duration::from_secs(5))
            }
        };
        let has_body = body.is_some();
        let request = self.build_request(client, path, body.map(Body::from));
        let request = match lane {
            Lane::BinaryDownload => request.header("accept", "application/octet-stream"),
            Lane::Json => request.header("content-type", "application/json"),
            _ if has_body => request.header("content-type", "application/octet-stream"),
            _ => request,
        };
        let mut response = timeout(head_timeout, request.send()).await??;
        let head_height = response
            .headers()
            .get("saltmarsh-finalized-height")
            .and_then(|value| value.to_str().ok()?.parse().ok());
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            ensure!(
                body.len() + chunk.len() <= MAX_BODY_BYTES,
                "the response exceeds {MAX_BODY_BYTES} bytes"
            );
            body.extend_from_slice(&chunk);
        }
        Ok(HttpResponse {
            is_success: response.status().is_success(),
            head_height,
            body,
        })
    }

    /// Returns the body of a successful GET request.
    pub async fn download_body(&self, path: &str) -> Result<Vec<u8>> {
        let response = self
            .send_request(Lane::Download, path, None)
            .await
            .with_context(|| format!("{} did not answer {path}", self.url))?;
        ensure!(
            response.is_success,
            "{} answered {path} with {}",
            self.url,
            String::from_utf8_lossy(&response.body)
        );
        Ok(response.body)
    }
}
