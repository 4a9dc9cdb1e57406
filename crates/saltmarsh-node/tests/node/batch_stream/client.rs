//! A client of one batch stream, which verifies every acknowledgement.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use reqwest::RequestBuilder;
use saltmarsh_api::stream::{
    Frame, FrameDecoder, MAX_RESPONSE_PAYLOAD_BYTES, Progress, RequestFrame, ResponseFrame,
};
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, BatchStatus, CERTIFICATE_SESSION_HEADER, ErrorResponse, Execution, paths,
};
use saltmarsh_types::{Batch, Decode, Finalization, Height, ValidatorSet, VerifiedFinalization};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::*;

#[derive(Debug, Clone, PartialEq)]
pub enum Answer {
    Acknowledged(Execution),
    Status(BatchStatus),
    Refused(ErrorResponse),
}

/// What one stream has sent and received.
pub struct Transcript {
    /// By epoch.
    pub validator_sets: Vec<ValidatorSet>,
    decoder: FrameDecoder,
    /// By sequence number.
    batches: Vec<Option<Batch>>,
    pub certificates: BTreeMap<Height, VerifiedFinalization>,
    pub answers: BTreeMap<u64, Answer>,
    pub acknowledgement_count: usize,
    pub progress: Option<Progress>,
    pub end: Option<ErrorResponse>,
}

impl Transcript {
    pub fn new(cluster: &TestCluster) -> Self {
        Self {
            validator_sets: vec![cluster.network.genesis.validator_set().clone()],
            decoder: FrameDecoder::new(MAX_RESPONSE_PAYLOAD_BYTES),
            batches: Vec::new(),
            certificates: BTreeMap::new(),
            answers: BTreeMap::new(),
            acknowledgement_count: 0,
            progress: None,
            end: None,
        }
    }

    pub fn encode_frames(&mut self, frames: &[RequestFrame]) -> Vec<u8> {
        let mut output = Vec::new();
        for frame in frames {
            frame.write_frame(&mut output);
            if let RequestFrame::Batch(encoding) = frame {
                self.batches.push(Batch::from_bytes(encoding.clone()).ok());
            }
        }
        output
    }

    pub fn handle_chunk(&mut self, chunk: Bytes) {
        self.decoder.push(chunk);
        while let Some(frame) = self.decoder.next_frame().unwrap() {
            assert_eq!(self.end, None);
            self.handle_frame(frame);
        }
    }

    pub fn count_acknowledged(&self) -> usize {
        let answers = self.answers.values();
        answers
            .filter(|answer| matches!(answer, Answer::Acknowledged(_)))
            .count()
    }

    fn handle_frame(&mut self, frame: ResponseFrame) {
        match frame {
            ResponseFrame::Progress(progress) => self.progress = Some(progress),
            ResponseFrame::Refusal(refusal) => {
                for sequence in (refusal.first_sequence..).take(refusal.batch_count as usize) {
                    assert!(self.progress.unwrap().batch_count <= sequence);
                    self.insert_answer(sequence, Answer::Refused(refusal.error.clone()));
                }
            }
            ResponseFrame::Certificate {
                height,
                finalization,
            } => {
                let finalization = Finalization::from_bytes(finalization).unwrap();
                let validators = &self.validator_sets[finalization.header.epoch.0 as usize];
                let verified = VerifiedFinalization::new(&finalization, validators).unwrap();
                assert_eq!(self.certificates.insert(height, verified), None);
            }
            ResponseFrame::Acknowledgement(acknowledgement) => {
                self.acknowledgement_count += 1;
                let get_batch = |sequence| self.batches[sequence as usize].as_ref();
                let executions = match self.certificates.get(&acknowledgement.certified_height) {
                    Some(certificate) => acknowledgement.verify(certificate, get_batch),
                    None => acknowledgement.list_unverified_executions(get_batch),
                };
                for (sequence, execution) in executions.unwrap() {
                    self.insert_answer(sequence, Answer::Acknowledged(execution));
                }
            }
            ResponseFrame::Status { sequence, response } => {
                let has_executed = matches!(
                    response.status,
                    BatchStatus::Final(_) | BatchStatus::Conflict(_)
                );
                assert_eq!(has_executed, !response.claims.is_empty());
                self.insert_answer(sequence, Answer::Status(response.status));
            }
            ResponseFrame::End(error) => self.end = Some(error),
            ResponseFrame::Unknown(kind) => panic!("unknown frame kind {kind}"),
        }
    }

    fn insert_answer(&mut self, sequence: u64, answer: Answer) {
        assert!(sequence < self.batches.len() as u64);
        assert_eq!(self.answers.insert(sequence, answer), None);
    }
}

pub fn build_frames(batches: &[Batch]) -> Vec<RequestFrame> {
    let encodings = batches.iter().map(|batch| batch.encoding().clone());
    encodings.map(RequestFrame::Batch).collect()
}

pub fn build_stream_request(endpoint: &Endpoint, body: Vec<u8>) -> RequestBuilder {
    endpoint
        .build_post(paths::BATCH_STREAM)
        .header("content-type", BINARY_CONTENT_TYPE)
        .header(CERTIFICATE_SESSION_HEADER, rand::random::<u64>())
        .body(body)
}

/// Sends `frames` as a body with a length, and reads the whole response.
pub async fn post_frames(
    cluster: &TestCluster,
    endpoint: &Endpoint,
    frames: &[RequestFrame],
) -> Transcript {
    let mut transcript = Transcript::new(cluster);
    let request = build_stream_request(endpoint, transcript.encode_frames(frames));
    transcript.handle_chunk(fetch_bytes(request).await.into());
    transcript
}

/// A stream whose request body stays open.
pub struct DuplexStream {
    sender: SendStream<Bytes>,
    receiver: RecvStream,
    pub transcript: Transcript,
}

impl DuplexStream {
    pub async fn open(cluster: &TestCluster, query: &str) -> Self {
        Self::open_at(
            cluster,
            cluster.load_config(0).api.listen_address,
            query,
            rand::random(),
        )
        .await
    }

    pub async fn open_at(
        cluster: &TestCluster,
        address: SocketAddr,
        query: &str,
        session_id: u64,
    ) -> Self {
        let socket = TcpStream::connect(address).await.unwrap();
        let (mut connection, driver) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(driver);
        let request =
            http::Request::post(format!("http://{address}{}?{query}", paths::BATCH_STREAM))
                .header("authorization", &cluster.authorization)
                .header("content-type", BINARY_CONTENT_TYPE)
                .header(CERTIFICATE_SESSION_HEADER, session_id);
        let (response, sender) = connection
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        let response = timeout(TIMEOUT, response).await.unwrap().unwrap();
        assert_eq!(response.status(), 200);
        let mut stream = Self {
            sender,
            receiver: response.into_body(),
            transcript: Transcript::new(cluster),
        };
        stream
            .read_until(|transcript| transcript.progress.is_some())
            .await;
        stream
    }

    pub fn send_bytes(&mut self, bytes: Vec<u8>, is_last: bool) {
        self.sender.send_data(bytes.into(), is_last).unwrap();
    }

    pub fn send_frames(&mut self, frames: &[RequestFrame]) {
        let bytes = self.transcript.encode_frames(frames);
        self.send_bytes(bytes, false);
    }

    /// Returns once the validator has accepted or refused `batches`.
    pub async fn submit_batches(&mut self, batches: &[Batch]) {
        self.send_frames(&[build_frames(batches), vec![RequestFrame::Probe]].concat());
        let batch_count = self.transcript.batches.len() as u64;
        self.read_until(|transcript| transcript.progress.unwrap().batch_count == batch_count)
            .await;
    }

    pub async fn read_until(&mut self, condition: impl Fn(&Transcript) -> bool) {
        let read = async {
            while !condition(&self.transcript) {
                assert!(
                    self.read_chunk().await,
                    "the stream ended with {:?}",
                    self.transcript.end
                );
            }
        };
        timeout(TIMEOUT, read).await.unwrap();
    }

    pub async fn read_answer(&mut self, sequence: u64) -> Answer {
        self.read_until(|transcript| transcript.answers.contains_key(&sequence))
            .await;
        self.transcript.answers[&sequence].clone()
    }

    pub async fn read_to_end(mut self) -> Transcript {
        timeout(TIMEOUT, async { while self.read_chunk().await {} })
            .await
            .unwrap();
        self.transcript
    }

    async fn read_chunk(&mut self) -> bool {
        let Some(Ok(chunk)) = self.receiver.data().await else {
            return false;
        };
        self.receiver
            .flow_control()
            .release_capacity(chunk.len())
            .unwrap();
        self.transcript.handle_chunk(chunk);
        true
    }
}
