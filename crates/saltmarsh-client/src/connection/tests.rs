//! Dialing, proxies and keepalives, against sockets on loopback.

use std::convert::Infallible;
use std::net::SocketAddr;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

async fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Sends a request to `url`, and returns the connection that arrives at `listener`.
async fn accept_request(client: &HttpClient, url: &str, listener: &TcpListener) -> TcpStream {
    let request = http::Request::get(url)
        .body(Either::Left(Full::default()))
        .unwrap();
    tokio::spawn(client(request));
    let accepted = timeout(TIMEOUT, listener.accept()).await;
    accepted.unwrap().unwrap().0
}

fn build_proxied_client(url: &str, proxy_address: SocketAddr) -> HttpClient {
    let proxy_url = format!("http://BANK\\user:password@{proxy_address} ");
    let settings = ConnectionSettings {
        roots: Arc::new(RootCertStore::empty()).into(),
        system_roots: Mutex::default(),
        ca_file: None,
        proxies: parse_proxies(|name| (name == "ALL_PROXY").then(|| proxy_url.clone())).unwrap(),
    };
    settings.build_client(
        &Address::parse(url).unwrap(),
        Reconnection::OnDemand,
        StreamLimit::default(),
    )
}

#[tokio::test]
async fn connects_to_the_second_address_if_the_first_drops_packets() {
    // A listener whose accept queue is full drops every SYN.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let full_listener = socket.listen(0).unwrap();
    let first_address = full_listener.local_addr().unwrap();
    let _queued_stream = TcpStream::connect(first_address).await.unwrap();
    let (listener, second_address) = bind_listener().await;
    let resolver = tower::service_fn(move |_| async move {
        Ok::<_, Infallible>([first_address, second_address].into_iter())
    });
    let client = build_http2_client(configure_tcp(HttpConnector::new_with_resolver(resolver)));
    accept_request(&client, "http://validator.invalid", &listener).await;
}

#[tokio::test]
async fn tunnels_https_but_not_http_through_a_proxy() {
    let (proxy, proxy_address) = bind_listener().await;
    let (validator, validator_address) = bind_listener().await;
    let url = format!("https://{validator_address}");
    let client = build_proxied_client(&url, proxy_address);
    let mut stream = BufReader::new(accept_request(&client, &url, &proxy).await);
    let mut head = String::new();
    while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    assert!(
        head.starts_with(&format!("CONNECT {validator_address} "))
            && head.contains("Basic QkFOS1x1c2VyOnBhc3N3b3Jk"),
        "{head}"
    );
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
    const TLS_HANDSHAKE_RECORD: u8 = 22;
    assert_eq!(stream.read_u8().await.unwrap(), TLS_HANDSHAKE_RECORD);

    let url = format!("http://{validator_address}");
    accept_request(&build_proxied_client(&url, proxy_address), &url, &validator).await;
}

#[tokio::test]
async fn closes_a_connection_whose_handshake_stalls() {
    let (listener, address) = bind_listener().await;
    let url = format!("https://{address}");
    let client = build_proxied_client(&url, address);
    let mut stream = accept_request(&client, &url, &listener).await;
    stream.read_u8().await.unwrap();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(11)).await;
    tokio::time::resume();
    let result = timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await;
    result.unwrap().unwrap();
}

#[test]
fn socks_proxy_is_refused_only_for_the_addresses_that_need_it() {
    let get_variable = |name: &str| match name {
        "ALL_PROXY" => Some("socks5h://proxy.invalid".to_owned()),
        "NO_PROXY" => Some("direct.invalid".to_owned()),
        _ => None,
    };
    let settings = ConnectionSettings {
        roots: None,
        system_roots: Mutex::default(),
        ca_file: None,
        proxies: parse_proxies(get_variable).unwrap(),
    };
    let check_url = |url| settings.check_proxy(&Address::parse(url).unwrap());
    assert_eq!(check_url("https://direct.invalid"), Ok(()));
    assert_eq!(check_url("http://validator.invalid"), Ok(()));
    let message = check_url("https://validator.invalid").unwrap_err();
    assert!(message.contains("SOCKS"), "{message}");
}

#[test]
fn proxy_variable_is_used_or_refused_but_never_ignored() {
    let target: Uri = "https://validator.invalid".parse().unwrap();
    // The other variables are set but empty.
    let parse_value = |value: &str| {
        parse_proxies(|name| Some(if name == "https_proxy" { value } else { "" }.to_owned()))
    };
    for value in ["proxy.invalid:3128", "\thttp://proxy.invalid:3128/\r\n"] {
        let proxy = parse_value(value).unwrap().intercept(&target).unwrap();
        assert_eq!(proxy.uri(), "http://proxy.invalid:3128/");
    }
    for value in [
        "http://first last:secret@proxy.invalid",
        "http://user:secret\u{e4}@proxy.invalid",
        "\"http://proxy.invalid\"",
        "htp://proxy.invalid",
        "http://",
    ] {
        let message = parse_value(value).expect_err(value).to_string();
        assert!(
            message.starts_with("https_proxy") && !message.contains("secret"),
            "{message}"
        );
    }
}

#[tokio::test]
async fn pings_a_silent_connection_within_30_seconds() {
    const PREFACE_BYTES: usize = 24;
    const PING_FRAME: u8 = 6;
    let (listener, address) = bind_listener().await;
    let url = format!("http://{address}");
    let settings = ConnectionSettings::new(None, None).unwrap();
    let client = settings.build_client(
        &Address::parse(&url).unwrap(),
        Reconnection::OnDemand,
        StreamLimit::default(),
    );
    let mut stream = accept_request(&client, &url, &listener).await;
    stream.read_exact(&mut [0; PREFACE_BYTES]).await.unwrap();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(29)).await;
    tokio::time::resume();
    let read_until_ping = async {
        let mut header = [0; 9];
        while header[3] != PING_FRAME {
            stream.read_exact(&mut header).await.unwrap();
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            let mut payload = vec![0; length as usize];
            stream.read_exact(&mut payload).await.unwrap();
        }
    };
    timeout(TIMEOUT, read_until_ping).await.unwrap();
}
