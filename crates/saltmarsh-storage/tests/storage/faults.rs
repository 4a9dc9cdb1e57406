//! Runs a workload once per possible failure point.

use std::sync::Arc;

use saltmarsh_storage::{FileSystem, MemoryFileSystem, Result};

pub fn share_file_system(file_system: &MemoryFileSystem) -> Arc<dyn FileSystem> {
    Arc::new(file_system.clone())
}

pub fn list_files_in(file_system: &MemoryFileSystem, prefix: &str) -> Vec<(String, u64)> {
    file_system
        .list_files()
        .into_iter()
        .filter(|(path, _)| path.starts_with(prefix))
        .collect()
}

pub fn truncate_file(file_system: &MemoryFileSystem, path: &str, size_bytes: u64) {
    let contents = file_system.read_file(path).unwrap().unwrap();
    file_system
        .replace_file(path, &contents[..size_bytes as usize])
        .unwrap();
}

/// Runs `run_workload` on copies of `initial` with a crash at each operation, a failure of each
/// sync, and a full disk at many sizes. The workload records its acknowledged progress in `P`.
///
/// `check_recovery` then receives each outcome: after a process kill, after a power loss, and
/// after `open_store` was itself interrupted by a power loss.
pub fn inject_every_fault<P: Default>(
    initial: &MemoryFileSystem,
    run_workload: impl Fn(&MemoryFileSystem, &mut P) -> Result<()>,
    open_store: impl Fn(&MemoryFileSystem),
    check_recovery: impl Fn(&MemoryFileSystem, &P),
) {
    let reference = initial.deep_copy();
    run_workload(&reference, &mut P::default()).unwrap();
    let operation_count = reference.get_operation_count() - initial.get_operation_count();
    // A short workload gets more power loss seeds per fault.
    let variant_count = (2000 / operation_count).max(8);
    let mut seed = 0;
    let mut run_with_fault = |inject_fault: &dyn Fn(&MemoryFileSystem)| {
        let (failed, mut progress) = (initial.deep_copy(), P::default());
        inject_fault(&failed);
        let error = run_workload(&failed, &mut progress).expect_err("the fault is reported");
        for variant in 0..variant_count {
            let file_system = failed.deep_copy();
            seed += 1;
            println!("seed {seed} after: {error}");
            if variant % 4 > 0 {
                file_system.lose_power(seed);
            }
            if variant >= 4 {
                file_system.fail_after(seed % 29);
                open_store(&file_system);
                file_system.lose_power(!seed);
                file_system.clear_faults();
            }
            check_recovery(&file_system, &progress);
        }
        error
    };
    for count in 0..operation_count {
        run_with_fault(&|file_system| file_system.fail_after(count));
    }
    for count in 0..reference.get_sync_count() - initial.get_sync_count() {
        run_with_fault(&|file_system| file_system.fail_sync_after(count));
    }
    for capacity_bytes in (initial.get_total_size()..reference.get_total_size()).step_by(997) {
        assert!(
            run_with_fault(&|file_system| file_system.set_capacity(Some(capacity_bytes)))
                .is_disk_full()
        );
    }
}

/// The value that a read returns for each byte of a page that fails with EIO.
pub const UNREADABLE_BYTE: u8 = 0xdb;

/// Runs `operation` while the first page of `path` reads as after EIO. The page then has its contents
/// again, unless `operation` has overwritten or removed it.
pub fn run_with_unreadable_page(
    file_system: &MemoryFileSystem,
    path: &str,
    operation: impl FnOnce(),
) {
    const PAGE_BYTES: usize = 4096;
    let read_page = || {
        let mut contents = file_system.read_file(path).unwrap()?;
        contents.truncate(PAGE_BYTES);
        Some(contents)
    };
    let intact_page = read_page().unwrap();
    let toggle_fault = || {
        for (offset, byte) in (0..).zip(&intact_page) {
            file_system.corrupt_byte(path, offset, byte ^ UNREADABLE_BYTE);
        }
    };
    toggle_fault();
    let unreadable_page = read_page();
    operation();
    if read_page() == unreadable_page {
        toggle_fault();
    }
}
