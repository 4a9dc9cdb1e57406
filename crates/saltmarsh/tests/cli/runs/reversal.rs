//! A run whose settled rows a restart with data loss reverses.

use saltmarsh_client::outbox::{Outbox, OutboxOptions};
use saltmarsh_payment_file::input::{FormatOptions, parse_payment_file};
use saltmarsh_payment_file::{Run, RunError, RunId, RunOptions};

use crate::reversed_chain::{prepare_reversal, restart_with_data_loss};
use crate::sdk::load_participant;

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_row_as_paid_once_its_client_has_seen_the_reversal() {
    let (mut network, _) = prepare_reversal().await;
    let (bank, format) = (load_participant(&network, 0), FormatOptions::default());
    let contents = bytes::Bytes::from("payer,payee,amount\n0,250,1.00\n");
    let file = parse_payment_file(&contents, &format, &bank, |_, _| {});
    let file = file.await.unwrap();
    let outbox_options = OutboxOptions {
        state_directory: Some(network.get_path("host")),
        ..OutboxOptions::default()
    };
    let outbox = Outbox::open(bank.clone(), outbox_options).await.unwrap();
    let options = RunOptions {
        resume_old_run: false,
        retry_rejected: false,
        skip_duplicates: false,
        allow_duplicate: false,
        is_sequential: true,
        duplicate_window_hours: 0,
    };
    let run_id = RunId::select(None, Some("payroll")).unwrap();
    let mut run = Run::new(&bank, &outbox, &file, run_id, options).unwrap();
    run.check_payments().await.unwrap();
    run.register_payments().await.unwrap();
    run.send_rows(|| {}).await.unwrap();
    assert_eq!(run.count_rows().count_paid_rows(), 1);

    restart_with_data_loss(&mut network);
    let result = run.check_payments().await;
    assert!(
        matches!(&result, Err(RunError::Outbox(error)) if error.is_chain_replaced()),
        "{result:?}"
    );
    assert_eq!(run.count_rows().count_paid_rows(), 0);
}
