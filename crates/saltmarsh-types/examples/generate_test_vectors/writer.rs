//! Writes vector files, and checks that each has the verdict that its author intended.

use std::path::PathBuf;

use saltmarsh_types::{Encode, FileKind, PinnedCheckpoint, Proof};
use serde::Serialize;

use crate::manifest::{Anchor, Manifest, Vector, Verdict};

/// The `error` argument of a valid vector.
pub const VALID: &str = "";

/// A vector's name, its error class and the edit that derives it from a valid proof.
pub type Mutation<'a> = (&'a str, &'a str, &'a dyn Fn(&mut Proof));

pub fn get_validators_path(epoch: u64) -> String {
    format!("anchors/validators-epoch-{epoch}.json")
}

pub fn get_epoch_anchor(epoch: u64) -> Anchor {
    Anchor::Validators {
        validators: get_validators_path(epoch),
    }
}

pub struct Writer {
    pub output_directory: PathBuf,
    pub manifest: Manifest,
}

impl Writer {
    /// Fails if `output_directory` exists.
    pub fn create(output_directory: PathBuf) -> std::io::Result<Self> {
        for subdirectory in ["", "anchors", "invalid", "links", "signed", "valid"] {
            std::fs::create_dir(output_directory.join(subdirectory))?;
        }
        Ok(Self {
            output_directory,
            manifest: Manifest::default(),
        })
    }

    /// Returns `path`.
    pub fn write_file(&self, path: &str, bytes: &[u8]) -> String {
        let full_path = self.output_directory.join(path);
        assert!(!full_path.exists(), "{path} is written twice");
        std::fs::write(full_path, bytes)
            .unwrap_or_else(|error| panic!("cannot write {path}: {error}"));
        path.to_owned()
    }

    pub fn write_json(&self, path: &str, value: &impl Serialize) -> String {
        let text = serde_json::to_string_pretty(value).expect("value is serializable") + "\n";
        self.write_file(path, text.as_bytes())
    }

    /// Adds `proof` under the validator set of its own epoch.
    pub fn add_proof(&mut self, name: &str, proof: &Proof, error: &str) {
        self.add_bytes(
            name,
            &proof.to_bytes(),
            &get_epoch_anchor(proof.finalization.header.epoch.0),
            error,
        );
    }

    pub fn add_mutations(&mut self, valid_proof: &Proof, mutations: &[Mutation]) {
        for (name, error, edit_proof) in mutations {
            let mut proof = valid_proof.clone();
            edit_proof(&mut proof);
            self.add_proof(name, &proof, error);
        }
    }

    pub fn add_bytes(&mut self, name: &str, bytes: &[u8], anchor: &Anchor, error: &str) {
        self.record_vector(self.write_vector(name, bytes, anchor, error));
    }

    pub fn add_pinned(
        &mut self,
        name: &str,
        proof: &Proof,
        anchor: &Anchor,
        pin: PinnedCheckpoint,
        link: Option<Proof>,
        error: &str,
    ) {
        let links =
            link.map(|link| self.write_file(&format!("links/{name}.proof"), &link.to_bytes()));
        self.record_vector(Vector {
            pin: Some(pin.to_string()),
            links: links.into_iter().collect(),
            ..self.write_vector(name, &proof.to_bytes(), anchor, error)
        });
    }

    pub fn write_vector(&self, name: &str, bytes: &[u8], anchor: &Anchor, error: &str) -> Vector {
        let subdirectory = if error == VALID { "valid" } else { "invalid" };
        let extension = match FileKind::detect(bytes) {
            Some(FileKind::Evidence) => "evidence",
            Some(FileKind::RangeProof) => "range",
            _ => "proof",
        };
        Vector {
            name: name.to_owned(),
            file: self.write_file(&format!("{subdirectory}/{name}.{extension}"), bytes),
            anchor: anchor.clone(),
            pin: None,
            restarts: None,
            links: Vec::new(),
            verdict: Verdict::Error(error.to_owned()),
        }
    }

    pub fn record_vector(&mut self, vector: Vector) {
        let verdict = vector.compute_verdict(&self.output_directory);
        let error = match &verdict {
            Verdict::Expected(_) => VALID,
            Verdict::Error(error) => error,
        };
        assert_eq!(
            Verdict::Error(error.to_owned()),
            vector.verdict,
            "{}",
            vector.name
        );
        self.manifest.vectors.push(Vector { verdict, ..vector });
    }
}
