//! Writes the test vectors of protocol version 5 to a new directory:
//! `generate_version_5_vectors OUTPUT_DIRECTORY`.
//!
//! A real ledger executes every block, so each outcome, entry and balance follows from the rules.

mod claims;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/ledger/fixture.rs"]
mod fixture;
#[path = "../../tests/ledger/hash_scheme.rs"]
mod hash_scheme;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/ledger/history.rs"]
mod history;
#[path = "../../../saltmarsh-types/examples/generate_test_vectors/manifest.rs"]
mod manifest;
mod protocol;
mod ranges;
mod sample;
#[expect(dead_code, reason = "the generator of earlier versions uses the rest")]
#[path = "../../../saltmarsh-types/examples/generate_test_vectors/writer.rs"]
mod writer;

use sample::Sample;
use writer::Writer;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let output_directory = std::env::args_os().nth(1);
    let output_directory =
        output_directory.ok_or("usage: generate_version_5_vectors OUTPUT_DIRECTORY")?;
    let mut writer = Writer::create(output_directory.into())?;
    let sample = Sample::build();
    protocol::write_vectors(&mut writer, &sample);
    claims::write_vectors(&mut writer, &sample);
    ranges::write_vectors(&mut writer, &sample);
    writer.write_json("manifest.json", &writer.manifest);
    Ok(())
}
