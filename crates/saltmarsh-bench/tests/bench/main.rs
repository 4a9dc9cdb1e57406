mod checker;
mod emulator;
mod feed;
mod processes;
mod report;
mod synthetic_run;
mod traffic;
mod workload;

use std::path::{Path, PathBuf};

use saltmarsh_bench::workload::Workload;

fn get_workload_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../benchmarks/workloads")
}

fn get_workload_file(name: &str) -> PathBuf {
    get_workload_directory().join(format!("{name}.toml"))
}

fn load_workload(name: &str, overrides: &[&str]) -> anyhow::Result<Workload> {
    let overrides: Vec<_> = overrides.iter().map(ToString::to_string).collect();
    Workload::load(&get_workload_file(name), &overrides)
}
