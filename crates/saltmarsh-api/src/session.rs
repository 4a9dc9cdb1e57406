//! API sessions, in which a participant exchanges a signature of its registered key for a token.

use bytes::Bytes;
use http::Uri;
use saltmarsh_crypto::Digest;
use saltmarsh_types::{NetworkId, ParticipantId, json};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;

/// No other message that a participant signs starts with it.
const SESSION_TAG: &[u8; 8] = b"SM5:SESS";

/// How long a server accepts its nonce.
pub const SESSION_NONCE_LIFETIME_MS: u64 = 60_000;
/// How long a server accepts a session's token.
pub const SESSION_LIFETIME_MS: u64 = 3_600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SessionNonceResponse {
    /// It opens one session at this server, within 60 s.
    pub nonce: Digest,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SessionRequest {
    pub participant: ParticipantId,
    pub nonce: Digest,
    /// The base URL that the client has dialed: with scheme and host in lower case, and without a
    /// default port or a trailing slash. Never take it from the server.
    pub url: String,
    /// The signature of `"SM5:SESS" || network_id || participant || nonce || url` with the
    /// participant's registered key. `participant` has 4 bytes, in big-endian order.
    #[serde(with = "json::hex_bytes")]
    pub signature: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SessionResponse {
    /// The bearer token. It is valid only at this server, and ends with a restart or a key rotation.
    pub token: String,
    pub lifetime_ms: u64,
}

/// Returns the message with which `participant` opens a session at `url`.
pub fn build_session_message(
    network_id: &NetworkId,
    participant: ParticipantId,
    nonce: &Digest,
    url: &str,
) -> Vec<u8> {
    [
        SESSION_TAG.as_slice(),
        network_id.0.as_bytes(),
        &participant.0.to_be_bytes(),
        nonce.as_bytes(),
        url.as_bytes(),
    ]
    .concat()
}

/// Returns `url` in the form of [`SessionRequest::url`]. It keeps the path, because one host can
/// forward its paths to different servers.
pub fn normalize_base_url(url: &str) -> Result<String, String> {
    let uri: Uri = url
        .parse()
        .map_err(|error| format!("{error} in URL {url:?}"))?;
    let (Some(scheme @ ("http" | "https")), Some(host), None) =
        (uri.scheme_str(), uri.host(), uri.query())
    else {
        return Err(format!(
            "URL {url:?} is not of the form http[s]://HOST[:PORT][/PATH]"
        ));
    };
    let port = match (scheme, uri.port_u16()) {
        (_, None) | ("http", Some(80)) | ("https", Some(443)) => String::new(),
        (_, Some(port)) => format!(":{port}"),
    };
    let (host, path) = (host.to_ascii_lowercase(), uri.path().trim_end_matches('/'));
    Ok(format!("{scheme}://{host}{port}{path}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_spellings_of_one_base_url_are_equal() {
        for (url, expected) in [
            ("HTTPS://Bank.Example:443/", "https://bank.example"),
            ("https://bank.example:80/A/", "https://bank.example:80/A"),
            ("http://bank.example:80", "http://bank.example"),
            ("http://[::1]:7401", "http://[::1]:7401"),
        ] {
            assert_eq!(normalize_base_url(url).unwrap(), expected);
        }
        for url in ["", "bank.example", "ftp://bank.example", "http://a/?b"] {
            assert!(normalize_base_url(url).is_err(), "{url}");
        }
    }
}
