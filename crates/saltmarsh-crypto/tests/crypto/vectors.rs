//! Signature test vectors produced by other implementations.

use serde::Deserialize;

#[derive(Deserialize)]
pub struct Vector {
    pub case: String,
    pub valid: bool,
    #[serde(with = "hex")]
    pub public_key: Vec<u8>,
    #[serde(with = "hex")]
    pub message: Vec<u8>,
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

pub fn parse_vectors(json_lines: &str) -> Vec<Vector> {
    json_lines
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}
