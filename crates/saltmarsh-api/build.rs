//! Tells `utoipa` the JSON types of the identifiers, so that `saltmarsh-types` does not link it.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    #[cfg(feature = "openapi")]
    [
        ("Epoch", "u64"),
        ("Height", "u64"),
        ("View", "u64"),
        ("AccountId", "u64"),
        ("ParticipantId", "u64"),
        ("ValidatorId", "u32"),
        ("BatchId", "String"),
        ("Bytes", "String"),
        ("Cursor", "String"),
        ("Digest", "String"),
        ("NetworkId", "String"),
        ("Outcome", "String"),
        ("PublicKey", "String"),
        ("Reference", "String"),
        ("Amount", "String"),
        ("TotalAmount", "String"),
    ]
    .into_iter()
    .fold(utoipa_config::Config::new(), |config, (name, json_type)| {
        config.alias_for(name, json_type)
    })
    .write_to_file();
}
