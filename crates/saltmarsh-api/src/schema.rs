//! The OpenAPI schemas of the types that are strings or restricted numbers in JSON. `build.rs` maps
//! the real types to these.

use serde_json::{Value, json};
use utoipa::openapi::{RefOr, Schema};

macro_rules! define_schemas {
    ($($name:ident = $schema:expr;)*) => {
        $(
            pub enum $name {}

            impl utoipa::PartialSchema for $name {
                fn schema() -> RefOr<Schema> {
                    serde_json::from_value($schema).expect("the literal is a schema")
                }
            }

            impl utoipa::ToSchema for $name {
                fn name() -> std::borrow::Cow<'static, str> {
                    stringify!($name).trim_end_matches("Schema").into()
                }
            }
        )*

        /// Returns the name and schema of every type in this module.
        pub fn list_schemas() -> Vec<(String, Value)> {
            vec![$((<$name as utoipa::ToSchema>::name().into(), $schema)),*]
        }
    };
}

fn build_string(description: &str, pattern: &str, example: &str) -> Value {
    json!({"type": "string", "description": description, "pattern": pattern, "examples": [example]})
}

fn build_uuid(description: &str, example: &str) -> Value {
    json!({"type": "string", "format": "uuid", "description": description, "examples": [example]})
}

fn build_number(description: &str, example: u32) -> Value {
    json!({
        "type": "integer", "format": "int64", "minimum": 0, "maximum": u32::MAX,
        "description": description, "examples": [example],
    })
}

define_schemas! {
    AccountIdSchema = build_number(
        "An account number. 4294967295 is the payer of an issuance and the payee of a redemption.",
        700,
    );
    ParticipantIdSchema = build_number(
        "A participant number. 4294967295 is the authority, 4294967294 is governance, and \
         2147483648 + N is the offline key of participant N.",
        3,
    );
    AmountSchema = build_string(
        "Minor units, at most 18446744073709551615.",
        "^(0|[1-9][0-9]{0,19})$",
        "1250",
    );
    TotalAmountSchema = build_string("Minor units, below 2^128.", "^(0|[1-9][0-9]{0,38})$", "100000000");
    BatchIdSchema = build_uuid(
        "A UUIDv7. The batch is valid in blocks from `max_clock_skew_ms` before its time to \
         `batch_ttl_ms` after it, so take that time from the latest block.",
        "01a2f594-db58-7043-986b-b0ecab9eb6ba",
    );
    ReferenceSchema = build_uuid(
        "Any 16 bytes that the payee sees, such as a UETR.",
        "eb6305c9-1f7f-49de-aed0-16487c27b42d",
    );
    RejectionReasonSchema = build_string(
        "Why the payee's owner rejects a hold, such as an ISO 20022 code.",
        "^[A-Z0-9]{4}$",
        "AC04",
    );
    CursorSchema = build_string(
        "`HEIGHT:INDEX`, the position of a receipt in the ledger.",
        "^[0-9]+:[0-9]+$",
        "42:0",
    );
    DigestSchema = build_string("A SHA-256 digest.", "^[0-9a-fA-F]{64}$", &"5f".repeat(32));
    FeedCursorSchema = build_string(
        "`HEIGHT:INDEX`, followed by `@TAG` above the height of a restart. A request may give only `HEIGHT`.",
        "^[0-9]+(:[0-9]+(@[0-9a-f]{16})?)?$",
        "42:0",
    );
    HexBytesSchema = build_string("Two hexadecimal digits per byte.", "^[0-9a-fA-F]*$", "39a1");
    PublicKeySchema = build_string(
        "The scheme's name, a colon, and the key in hexadecimal.",
        "^[a-zA-Z0-9-]+:[0-9a-fA-F]+$",
        "falcon-512:09a1",
    );
    AuthoritySchema = json!({
        "type": "object",
        "description": "Distinct keys, of which `threshold` act as the authority.",
        "required": ["threshold", "keys"],
        "properties": {
            "threshold": {"type": "integer", "format": "int32", "minimum": 1},
            "keys": {"type": "array", "items": {"$ref": "#/components/schemas/PublicKey"}},
        },
    });
    AccountStatusSchema = json!({
        "type": "string",
        "description": "Which payments an account receives. Since protocol version 5.",
        "enum": saltmarsh_types::AccountStatus::ALL.as_slice(),
    });
    OutcomeSchema = json!({
        "type": "string",
        "description": "Only `settled` moves funds. `held` reserves them, and `hold_rejected` releases them. \
            Every other outcome is a final rejection.",
        "enum": saltmarsh_types::Outcome::ALL.as_slice(),
    });
}
