//! Tells `utoipa` the JSON types of the identifiers, so that `saltmarsh-types` does not link it.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    #[cfg(feature = "openapi")]
    [
        ("Epoch", "u64"),
        ("Height", "u64"),
        ("View", "u64"),
        ("AccountId", "AccountIdSchema"),
        ("AccountStatus", "AccountStatusSchema"),
        ("ParticipantId", "ParticipantIdSchema"),
        ("ValidatorId", "u32"),
        ("Authority", "AuthoritySchema"),
        ("BatchId", "BatchIdSchema"),
        ("Bytes", "HexBytesSchema"),
        ("Cursor", "CursorSchema"),
        ("Digest", "DigestSchema"),
        ("FeedCursor", "FeedCursorSchema"),
        ("NetworkId", "DigestSchema"),
        ("Outcome", "OutcomeSchema"),
        ("PublicKey", "PublicKeySchema"),
        ("Reference", "ReferenceSchema"),
        ("RejectionReason", "RejectionReasonSchema"),
        ("Amount", "AmountSchema"),
        ("TotalAmount", "TotalAmountSchema"),
    ]
    .into_iter()
    .fold(utoipa_config::Config::new(), |config, (name, json_type)| {
        config.alias_for(name, json_type)
    })
    .write_to_file();
}
