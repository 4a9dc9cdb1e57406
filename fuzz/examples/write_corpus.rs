//! Writes each target's seed inputs to `corpus/TARGET/`.

use std::fs;
use std::path::Path;

use saltmarsh_fuzz::{batch, consensus, forward, proof, stream, sync, wal};

fn main() -> std::io::Result<()> {
    for (target, seeds) in [
        ("batch", batch::build_seeds()),
        ("consensus", consensus::build_seeds()),
        ("forward", forward::build_seeds()),
        ("proof", proof::build_seeds()),
        ("stream", stream::build_seeds()),
        ("sync", sync::build_seeds()),
        ("wal", wal::build_seeds()),
    ] {
        let output_directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("corpus")
            .join(target);
        fs::create_dir_all(&output_directory)?;
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(output_directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
