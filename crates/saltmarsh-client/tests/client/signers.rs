//! A signer that blocks.

use std::sync::{Mutex, mpsc};
use std::time::Duration;

use saltmarsh_client::keys::SignerError;
use saltmarsh_client::*;
use saltmarsh_types::Digest;
use saltmarsh_types::testing::{TestConfig, TestNetwork};

/// Blocks until the sender of its channel is dropped, or for 30 s of real time.
struct BlockingSigner(SecretKey, Mutex<mpsc::Receiver<()>>);

impl Signer for BlockingSigner {
    fn public_key(&self) -> &PublicKey {
        self.0.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        self.0.sign_message(message)
    }

    fn compute_keyed_digest(&self, input: &Digest) -> Result<Option<Digest>, SignerError> {
        let _ = self.1.lock().unwrap().recv_timeout(Duration::from_secs(30));
        self.0.compute_keyed_digest(input)
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_digest_fails_after_the_timeout_of_the_signer() {
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let client = Client::new(genesis, ClientOptions::default()).unwrap();
    let (_sender, receiver) = mpsc::channel();
    let signer = BlockingSigner(SecretKey::generate(Scheme::ml_dsa44()), receiver.into());
    let participant = Participant::new(client, ParticipantId(0), signer);
    let (result, ()) = tokio::join!(
        participant.compute_keyed_digest(&Digest([0; 32])),
        tokio::time::advance(Duration::from_secs(61))
    );
    let error = result.unwrap_err().to_string();
    assert!(error.contains("within the timeout"), "{error}");
}
