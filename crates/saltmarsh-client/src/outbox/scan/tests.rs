use super::*;

fn build_guard(height: u64, reference_count: u64) -> Guard {
    Guard {
        height: Height(height),
        reference_count,
    }
}

fn list_cursors(heights: &[u64]) -> Vec<Cursor> {
    let heights = heights.iter().copied().map(Height);
    heights.map(Cursor::from_height).collect()
}

fn build_inventory(heights: &[u64], log_start: u64) -> Inventory {
    Inventory {
        cursors: list_cursors(heights),
        imports: BTreeSet::new(),
        log_start: Height(log_start),
    }
}

/// It covers the blocks 1 to 20.
fn build_scan(heights: &[u64], pruned_height: u64) -> Scan {
    Scan {
        start_height: Height(0),
        end_height: Height(20),
        cursors: list_cursors(heights),
        pruned_height: Height(pruned_height),
    }
}

fn build_end(reference_count: u64) -> LogEnd {
    LogEnd {
        guard: build_guard(20, reference_count),
        last_height: Height(15),
        is_confirmed: true,
    }
}

/// Returns the progress of a record that lacks the payment at height 5, and has that at height 15.
fn record_gap() -> Progress {
    let (mut progress, inventory) = (Progress::default(), build_inventory(&[15], 1));
    let repair = build_scan(&[15], 10).repair_progress(&mut progress, &inventory, build_end(2));
    assert_eq!(repair, Repair::Finished(build_guard(20, 2)));
    assert_eq!(progress.gap_end, Height(10));
    progress
}

#[test]
fn a_repair_with_an_earlier_scan_keeps_the_count_of_another_outboxs_gap() {
    let (mut progress, inventory) = (record_gap(), build_inventory(&[15], 1));
    let scan = build_scan(&[15], 0);
    for height in [20, 18] {
        let end = LogEnd {
            guard: build_guard(height, 2),
            ..build_end(2)
        };
        scan.repair_progress(&mut progress, &inventory, end);
        scan.close_gap(&mut progress, &inventory);
        assert_eq!(progress, record_gap());
    }
}

#[test]
fn only_the_missing_payment_closes_a_gap() {
    let mut progress = record_gap();
    // The position omits the payment at height 25.
    progress.position.height = Height(30);
    let mut inventory = build_inventory(&[7, 15, 25], 1);
    inventory.imports.extend(list_cursors(&[7]));
    build_scan(&[], 0).close_gap(&mut progress, &inventory);
    assert_eq!(progress.gap_end, Height(10));
    inventory.cursors = list_cursors(&[5, 7, 15, 25]);
    build_scan(&[], 0).close_gap(&mut progress, &inventory);
    assert_eq!((progress.gap_start, progress.gap_end), (None, Height(0)));
}

#[test]
fn an_uncounted_gap_stays_open_until_a_repair_has_counted_it() {
    let mut progress = Progress {
        confirmed: Guard::default(),
        ..record_gap()
    };
    let (scan, inventory) = (build_scan(&[15], 0), build_inventory(&[15], 1));
    scan.close_gap(&mut progress, &inventory);
    scan.repair_progress(&mut progress, &inventory, build_end(2));
    assert_eq!(progress, record_gap());
}

#[test]
fn a_repair_leaves_the_progress_of_a_replaced_record_unchanged() {
    let later_scan = Scan {
        start_height: Height(12),
        ..build_scan(&[15], 0)
    };
    for (scan, inventory) in [
        (build_scan(&[15], 10), build_inventory(&[], 1)),
        (later_scan, build_inventory(&[15], 1)),
        // The count is complete, but the pruned blocks below the log can have payments.
        (build_scan(&[15], 10), build_inventory(&[15], 12)),
    ] {
        let mut progress = Progress::default();
        let repair = scan.repair_progress(&mut progress, &inventory, build_end(1));
        assert_eq!((repair, progress), (Repair::Outdated, Progress::default()));
    }
}

#[test]
fn an_unconfirmed_count_causes_no_gap() {
    let (mut progress, inventory) = (Progress::default(), build_inventory(&[15], 1));
    let end = LogEnd {
        is_confirmed: false,
        ..build_end(2)
    };
    let repair = build_scan(&[15], 10).repair_progress(&mut progress, &inventory, end);
    assert_eq!(repair, Repair::Unconfirmed);
    assert_eq!(progress, Progress::default());
}

#[test]
fn a_gap_below_the_log_needs_a_stored_scan_of_all_its_blocks() {
    for (scan, stored_heights, gap_end, should_close) in [
        (build_scan(&[5], 0), &[5][..], 20, true),
        (build_scan(&[5], 0), &[], 20, false),
        (build_scan(&[5], 3), &[5], 20, false),
        (build_scan(&[5], 0), &[5], 21, false),
    ] {
        let mut progress = Progress {
            position: build_guard(gap_end, 0),
            confirmed: build_guard(gap_end, 0),
            gap_start: Some(Guard::default()),
            gap_end: Height(gap_end),
        };
        scan.close_gap(&mut progress, &build_inventory(stored_heights, u64::MAX));
        assert_eq!(progress.gap_start.is_none(), should_close);
    }
}
