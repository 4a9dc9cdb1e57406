//! Measures the CPU time of the API's threads per batch of one transfer, on one validator with TLS.
//!
//! Arguments: the number of clients, the batches per second, and optionally `api.worker_threads`.
//! Each client has one connection and one stream. Client `i` sends a share proportional to `i^-1.2`.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::stream::{
    Frame, FrameDecoder, MAX_RESPONSE_PAYLOAD_BYTES, RequestFrame, ResponseFrame,
};
use saltmarsh_api::{BINARY_CONTENT_TYPE, CERTIFICATE_SESSION_HEADER, paths};
use saltmarsh_devnet::{
    Endpoints, GeneratedNetwork, NetworkSpec, PortReservation, generate_network,
};
use saltmarsh_node::{NodeConfig, read_clocks, start_node};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{
    Batch, BatchContent, BatchId, BatchKey, ParticipantId, Profile, ProtocolVersion,
};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const DURATION_S: usize = 3;
const SIGNING_THREAD_COUNT: usize = 4;

static ACKNOWLEDGED_COUNT: AtomicUsize = AtomicUsize::new(0);
static FAILED_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns `count` frames, each with the index of its client.
fn sign_frames(network: &GeneratedNetwork, count: usize) -> Vec<(usize, Bytes)> {
    let weights = (1..=network.participant_keys.len()).map(|rank| (rank as f64).powf(-1.2));
    let clients = WeightedIndex::new(weights).expect("the weights are positive");
    let sign_frame = |index: usize| {
        let key = BatchKey {
            id: BatchId::new(read_clocks().unix_ms, rand::random()),
            participant: ParticipantId(index as u32),
        };
        let content = BatchContent::Transfers(vec![build_transfer(index as u32, 0, 1)]);
        let secret_key = &network.participant_keys[index];
        let batch = Batch::sign(network.genesis.network_id(), key, &content, secret_key);
        let mut frame = Vec::new();
        RequestFrame::Batch(batch.expect("the batch is valid").encoding().clone())
            .write_frame(&mut frame);
        (index, frame.into())
    };
    let sign_share = || {
        let indexes = clients.clone().sample_iter(rand::rng());
        Vec::from_iter(indexes.take(count / SIGNING_THREAD_COUNT).map(sign_frame))
    };
    thread::scope(|scope| {
        let threads = [(); SIGNING_THREAD_COUNT].map(|()| scope.spawn(sign_share));
        threads
            .map(|thread| thread.join().expect("signing does not panic"))
            .concat()
    })
}

async fn open_stream(
    network: &GeneratedNetwork,
    address: SocketAddr,
    index: usize,
) -> Result<Option<SendStream<Bytes>>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(
        network.layout.get_tls_ca_file(),
    )?)?;
    let config = rustls::ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let socket = connector.connect(address.ip().into(), socket).await?;
    let mut builder = h2::client::Builder::new();
    builder
        .initial_window_size(1 << 20)
        .initial_connection_window_size(1 << 20);
    let (mut connection, driver) = builder.handshake(socket).await?;
    tokio::spawn(driver);
    let client_file = network
        .layout
        .get_participant_config_file(ParticipantId(index as u32));
    let token_file = ClientFile::read(&client_file)?
        .endpoints
        .remove(0)
        .token_file;
    let token = fs::read_to_string(token_file.ok_or("the client has no token")?)?;
    let request = http::Request::post(format!("https://{address}{}", paths::BATCH_STREAM))
        .header("authorization", format!("Bearer {token}"))
        .header("content-type", BINARY_CONTENT_TYPE)
        .header(CERTIFICATE_SESSION_HEADER, index);
    let (response, sender) = connection.send_request(request.body(())?, false)?;
    let response = response.await?;
    let is_open = response.status().is_success();
    if is_open {
        tokio::spawn(count_answers(response.into_body()));
    }
    Ok(is_open.then_some(sender))
}

async fn count_answers(mut body: RecvStream) {
    let mut decoder = FrameDecoder::new(MAX_RESPONSE_PAYLOAD_BYTES);
    while let Some(Ok(chunk)) = body.data().await {
        let _ = body.flow_control().release_capacity(chunk.len());
        decoder.push(chunk);
        while let Some(frame) = decoder.next_frame().expect("the frame is valid") {
            let (counter, count) = match frame {
                ResponseFrame::Acknowledgement(frame) => (&ACKNOWLEDGED_COUNT, frame.batches.len()),
                ResponseFrame::Refusal(refusal) => (&FAILED_COUNT, refusal.batch_count as usize),
                ResponseFrame::Status { .. } => (&FAILED_COUNT, 1),
                _ => continue,
            };
            counter.fetch_add(count, Ordering::Relaxed);
        }
    }
}

/// Returns the CPU time of the threads that serve connections, and how often they were scheduled.
fn read_api_usage() -> Result<[u64; 2]> {
    let mut totals = [0; 2];
    for entry in fs::read_dir("/proc/self/task")? {
        let directory = entry?.path();
        if ["api\n", "api-io\n"].contains(&&*fs::read_to_string(directory.join("comm"))?) {
            let text = fs::read_to_string(directory.join("schedstat"))?;
            for (total, field) in totals.iter_mut().zip(text.split_whitespace().step_by(2)) {
                *total += field.parse::<u64>()?;
            }
        }
    }
    Ok(totals)
}

fn main() -> Result<()> {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse());
    let arguments: Vec<usize> = arguments.collect::<std::result::Result<_, _>>()?;
    let [client_count, batches_per_s, ..] = arguments[..] else {
        return Err("expected the arguments CLIENT_COUNT BATCHES_PER_S [THREAD_COUNT]".into());
    };
    let (directory, reservation) = (tempfile::tempdir()?, PortReservation::new(2)?);
    let endpoints = reservation.list_endpoints().remove(0);
    let address = endpoints.api_listen_address;
    let mut spec = NetworkSpec {
        participant_count: client_count as u32,
        account_count: client_count as u32,
        // An address other than loopback makes the generator set up TLS and tokens.
        endpoints: Some(vec![Endpoints {
            api_listen_address: (Ipv4Addr::UNSPECIFIED, address.port()).into(),
            ..endpoints
        }]),
        ..NetworkSpec::new(directory.path(), 1)
    };
    spec.parameters = spec
        .parameters
        .apply_profile(Some(Profile::HighThroughput), ProtocolVersion::LATEST);
    let network = generate_network(&spec)?;
    let frames = sign_frames(&network, batches_per_s * DURATION_S);
    let mut config = NodeConfig::load(&network.layout.get_node_config_file(0))?;
    (config.api.listen_address, config.api.worker_threads) =
        (address, arguments.get(2).copied().unwrap_or(1));
    let node = start_node(config)?;

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    let mut streams = Vec::new();
    while streams.len() < client_count {
        streams.extend(runtime.block_on(open_stream(&network, address, streams.len()))?);
    }
    let (initial_usage, started_at, batch_count) =
        (read_api_usage()?, Instant::now(), frames.len());
    let mut send_time = Duration::ZERO;
    for (index, frame) in frames {
        send_time +=
            Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / batches_per_s as f64);
        thread::sleep(send_time.saturating_sub(started_at.elapsed()));
        streams[index].send_data(frame, false)?;
    }
    let read_counts =
        || [&ACKNOWLEDGED_COUNT, &FAILED_COUNT].map(|count| count.load(Ordering::Relaxed));
    while read_counts().iter().sum::<usize>() < batch_count {
        thread::sleep(Duration::from_millis(10));
    }
    let usage = read_api_usage()?;
    let [cpu_ns, wake_count] =
        [0, 1].map(|index| (usage[index] - initial_usage[index]) as f64 / batch_count as f64);
    let [acknowledged_count, failed_count] = read_counts();
    println!(
        "{acknowledged_count} acknowledged and {failed_count} failed in {:.2?}; per batch {:.1} us and {wake_count:.2} wake-ups",
        started_at.elapsed(),
        cpu_ns / 1000.0
    );
    Ok(node.stop()?)
}
