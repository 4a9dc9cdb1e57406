//! Random sequences of what users do to payment files. Every reported status must match the chain,
//! no payment may settle twice, and no documented use may be refused.
//! `FILE_SEQUENCE_SEEDS=START..END` selects other seeds.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use saltmarsh_client::{BatchId, generate_batch_id};
use saltmarsh_types::Transfer;
use saltmarsh_types::testing::build_transfer;
use tokio::runtime::Runtime;

use crate::earlier_files::write_retry;
use crate::old_journals::{encode_journal, format_signed_record};
use crate::outbox::read_feed;
use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, STATE_DIRECTORY, build_command};

const STEP_COUNT: usize = 120;
pub const MONTH: Duration = Duration::from_secs(30 * 86_400);
const DIRECTORIES: [&str; 2] = ["a", "b"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum ReferenceKind {
    Absent,
    Uuid,
    Text,
    /// Has 18 digits, which a spreadsheet rounds.
    Number,
    /// Is the same in every month, by mistake.
    Recurring,
}

/// What the user wants to be paid once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Payment {
    number: u64,
    month: u64,
}

impl Payment {
    /// Is the same in every month. Every seventh one lacks funds.
    fn build_transfer(self) -> Transfer {
        let amount = self.number + INITIAL_BALANCE * u64::from(self.number.is_multiple_of(7));
        build_transfer((self.number % 250) as u32, 700, amount)
    }
}

#[derive(Debug, Clone)]
struct File {
    path: PathBuf,
    payments: Vec<Payment>,
    reference_kind: ReferenceKind,
    has_dates: bool,
    is_resaved: bool,
    /// Whether the notes name the month.
    has_months: bool,
    /// The state directory of the host that pays it.
    host_name: &'static str,
}

impl File {
    /// Returns the fields under `EndToEndId,note,value date`.
    fn format_details(&self, Payment { number, month }: Payment) -> String {
        let reference = match self.reference_kind {
            ReferenceKind::Absent => String::new(),
            ReferenceKind::Uuid => format!("8a562c67-ca16-48ba-b074-{month:06}{number:06}"),
            ReferenceKind::Text => format!("INV-{month:03}-{number}"),
            ReferenceKind::Number => format!(
                "9{month:07}{number:07}{:03}",
                123 * u8::from(!self.is_resaved)
            ),
            ReferenceKind::Recurring => format!("EMP-{number}"),
        };
        let (year, month_of_year) = (2000 + month / 12, 1 + month % 12);
        let date = match self.has_dates {
            false => String::new(),
            true if self.is_resaved => format!("03.{month_of_year:02}.{year}"),
            true => format!("03/{month_of_year:02}/{year}"),
        };
        let month = month * u64::from(self.has_months);
        format!("{reference},Salary number {month},{date}")
    }

    fn write_input(&self) {
        let mut text = String::from("payer,payee,amount_minor_units,EndToEndId,note,value date\n");
        for &payment in &self.payments {
            let Transfer { payer, amount, .. } = payment.build_transfer();
            text += &format!(
                "{payer},700,\"{amount}\",{}\n",
                self.format_details(payment)
            );
        }
        fs::write(
            &self.path,
            text.replace(',', if self.is_resaved { ";" } else { "," }),
        )
        .unwrap();
    }

    fn list_transfers(&self) -> Vec<Transfer> {
        self.payments
            .iter()
            .map(|payment| payment.build_transfer())
            .collect()
    }
}

/// A row of a results file that names a transfer.
#[derive(Debug)]
struct Report {
    payment: Payment,
    status: String,
    position: (BatchId, u16),
}

struct Scenario {
    network: Network,
    runtime: Runtime,
    random: StdRng,
    files: Vec<File>,
    /// The last number of a payment or file.
    last_number: u64,
    /// The copies of an instruction protect against the loss of either, but not of both.
    loses_state: bool,
    /// Whether the rows of a file of release 0.3.0 were lost, so that any file can repeat them.
    has_unknown_rows: bool,
    journal_backups: Vec<(PathBuf, Vec<u8>)>,
    /// The payments of the runs that did not state that they sent nothing.
    submitted_payments: HashSet<Payment>,
    reports: Vec<Report>,
}

impl Scenario {
    fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn allocate_path(&mut self) -> PathBuf {
        let (number, directory) = (
            self.allocate_number(),
            DIRECTORIES.choose(&mut self.random).unwrap(),
        );
        self.network.get_path(&format!("{directory}/{number}.csv"))
    }

    fn generate_file(&mut self) -> File {
        use ReferenceKind::*;
        let payments = (0..self.random.random_range(1..5)).map(|_| Payment {
            number: self.allocate_number(),
            month: 0,
        });
        File {
            payments: payments.collect(),
            path: self.allocate_path(),
            reference_kind: *[Absent, Uuid, Text, Number, Recurring]
                .choose(&mut self.random)
                .unwrap(),
            has_dates: self.random.random(),
            is_resaved: false,
            has_months: true,
            host_name: STATE_DIRECTORY,
        }
    }

    fn spawn_run(&self, file: &File) -> Child {
        let mut command = build_command(self.network.directory.path(), "transfer --file");
        command
            .arg(&file.path)
            .env(
                "SALTMARSH_STATE_DIRECTORY",
                self.network.get_path(file.host_name),
            )
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    /// Records what the run reports, and returns its exit code unless it was killed.
    fn finish_run(&mut self, file: &File, run: Child) -> Option<i32> {
        let output = run.wait_with_output().unwrap();
        let exit_code = output.status.code();
        println!(
            "{file:?}: {exit_code:?} {}",
            String::from_utf8_lossy(&output.stderr)
        );
        if exit_code != Some(1) {
            self.submitted_payments.extend(&file.payments);
        }
        if exit_code? != 1 {
            let results = fs::read_to_string(file.path.with_extension("results.csv")).unwrap();
            assert_eq!(results.lines().count(), 1 + file.payments.len());
            let mut expected_code = 0;
            for (line, &payment) in results.lines().skip(1).zip(&file.payments) {
                let fields: Vec<_> = line.split([',', ';']).collect();
                expected_code = expected_code.max(match fields[1] {
                    "settled" => 0,
                    "rejected" => 3,
                    _ => 8,
                });
                let position = (fields[7].parse().unwrap(), fields[8].parse().unwrap());
                self.reports.push(Report {
                    payment,
                    status: fields[1].into(),
                    position,
                });
            }
            assert_eq!(exit_code, Some(expected_code));
        }
        exit_code
    }

    fn run_file(&mut self, file: &File) -> i32 {
        self.finish_run(file, self.spawn_run(file)).unwrap()
    }

    /// The kill can precede the journal or follow the last result, depending on the machine.
    fn kill_run(&mut self, file: &File) {
        let mut run = self.spawn_run(file);
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..100)));
        run.kill().unwrap();
        self.finish_run(file, run);
    }

    /// The import of a directory fails once the results of an old run are missing.
    fn import_journals(&mut self) {
        for directory in DIRECTORIES {
            let output = self
                .network
                .run_command(&format!("import-journals {directory}"));
            self.has_unknown_rows |= output.stderr.contains("its results file is missing");
        }
    }

    /// Leaves the files of a run of release 0.2.0 that was killed after its first batch.
    fn emulate_release_0_2_0(&mut self, file: &File) {
        let mut results = String::from(
            "line,status,reason,payer,payee,amount_minor_units,reference,batch_id,index,height,time,EndToEndId,note,value date\n",
        );
        for &payment in &file.payments {
            let Transfer { payer, amount, .. } = payment.build_transfer();
            results += &format!(
                "2,unknown,,{payer},700,{amount},,,,,,{}\n",
                file.format_details(payment)
            );
        }
        fs::write(file.path.with_extension("results.csv"), results).unwrap();
        let (transfers, sent_count) = (
            file.list_transfers(),
            self.random.random_range(1..=file.payments.len()),
        );
        self.submitted_payments.extend(&file.payments);
        self.runtime.block_on(async {
            let participant = load_participant(&self.network, 0);
            let batch = participant
                .sign_transfers(generate_batch_id(), &transfers[..sent_count])
                .unwrap();
            let journal = encode_journal(&participant, &transfers, &format_signed_record(&batch));
            fs::write(get_journal_path(&file.path), journal).unwrap();
            participant.client().submit_batch(&batch).await.unwrap();
        });
    }

    /// Pays `file`, and removes what release 0.3.0 did not store.
    fn emulate_release_0_3_0(&mut self, file: &File) {
        if self.run_file(file) == 1 {
            return assert!(self.has_unknown_rows, "a new file was refused");
        }
        downgrade_journal(&self.network, &file.path);
    }

    /// Pays a new file, which nothing may refuse or leave unconfirmed.
    fn add_file(&mut self) {
        let file = self.generate_file();
        file.write_input();
        let choice = self.random.random_range(0..6);
        match choice {
            0 => self.emulate_release_0_2_0(&file),
            1 => self.emulate_release_0_3_0(&file),
            _ => self.kill_run(&file),
        }
        if choice <= 1 {
            self.import_journals();
        }
        if self.random.random() {
            assert!(matches!(
                (self.run_file(&file), self.has_unknown_rows),
                (0 | 3, _) | (1, true)
            ));
        }
        self.files.push(file);
    }

    /// Returns an earlier file after random edits, under its name or as a copy.
    fn edit_file(&mut self, mut file: File, is_copy: bool) -> File {
        if is_copy {
            file.path = self.allocate_path();
        }
        let month = file.payments[0].month;
        for _ in 0..self.random.random_range(0..3) {
            match self.random.random_range(0..4) {
                0 => file.is_resaved = true,
                1 => file.payments.shuffle(&mut self.random),
                2 => file.payments.push(Payment {
                    number: self.allocate_number(),
                    month,
                }),
                _ => file
                    .payments
                    .iter_mut()
                    .for_each(|payment| payment.month = month + 1),
            }
        }
        file.write_input();
        self.files.retain(|other| other.path != file.path);
        self.files.push(file.clone());
        file
    }

    fn damage_files(&mut self, file: &File) {
        let journal_path = get_journal_path(&file.path);
        match self.random.random_range(0..8) {
            0 => drop(fs::remove_file(file.path.with_extension("results.csv"))),
            1 if self.loses_state => {
                // A run that was killed early has created none.
                let _ = fs::remove_dir_all(self.network.get_path(STATE_DIRECTORY));
                self.import_journals();
            }
            1 => {
                if let Some((path, contents)) = self.journal_backups.choose(&mut self.random) {
                    fs::write(path, contents).unwrap();
                }
            }
            _ => self
                .journal_backups
                .extend(fs::read(&journal_path).map(|contents| (journal_path, contents))),
        }
    }

    fn run_step(&mut self) {
        let file = self.files.choose(&mut self.random).cloned();
        let Some(file) = file.filter(|_| self.random.random_ratio(4, 5)) else {
            return self.add_file();
        };
        self.damage_files(&file);
        let is_copy = self.random.random();
        let file = self.edit_file(file, is_copy);
        match self.random.random_range(0..5) {
            0 => self.kill_run(&file),
            choice @ (1 | 2) => {
                let other = if choice == 1 {
                    file.clone()
                } else {
                    self.edit_file(file.clone(), true)
                };
                let mut runs = [&file, &other].map(|file| (file, self.spawn_run(file)));
                for (_, run) in &mut runs {
                    run.wait().unwrap();
                }
                for (file, run) in runs {
                    self.finish_run(file, run);
                }
            }
            _ => drop(self.run_file(&file)),
        }
    }

    /// Pays a payroll, and then the next one, which has the same rows in the same order.
    fn repeat_payroll(&mut self) {
        let kinds = [ReferenceKind::Absent, ReferenceKind::Recurring];
        let mut file = File {
            reference_kind: *kinds.choose(&mut self.random).unwrap(),
            has_dates: false,
            has_months: false,
            ..self.generate_file()
        };
        file.write_input();
        assert!(matches!(self.run_file(&file), 0 | 3));
        if self.random.random() {
            file.path = self.allocate_path();
        }
        file.payments.truncate(self.random.random_range(1..5));
        for payment in &mut file.payments {
            payment.month += 1;
        }
        file.write_input();
        set_modification_time(&file.path, SystemTime::now() + Duration::from_secs(61 * 60));
        self.run_file(&file);
    }

    /// Pays a file without references, and then an edited copy on a host without its journal.
    fn copy_to_other_host(&mut self) {
        let mut file = File {
            reference_kind: ReferenceKind::Absent,
            ..self.generate_file()
        };
        file.write_input();
        assert!(matches!(self.run_file(&file), 0 | 3));
        file.host_name = "other-host";
        let directory = self.network.get_path(file.host_name);
        fs::create_dir_all(&directory).unwrap();
        file.path = directory.join(file.path.file_name().unwrap());
        let file = self.edit_file(file, false);
        self.run_file(&file);
    }

    /// Fails if the run refuses `file`, or leaves a row unconfirmed.
    #[track_caller]
    fn assert_accepted(&mut self, file: &File) {
        assert!(matches!(self.run_file(file), 0 | 3), "needless refusal");
    }

    fn allocate_payment(&mut self, is_funded: bool) -> Payment {
        while self.allocate_number().is_multiple_of(7) == is_funded {}
        Payment {
            number: self.last_number,
            month: 0,
        }
    }

    /// Repeats a file after the changes that leave no doubt about its payments.
    fn repeat_unambiguous_file(&mut self) {
        let mut file = self.generate_file();
        file.write_input();
        if self.random.random() {
            self.kill_run(&file);
            file.write_input();
        }
        self.assert_accepted(&file);
        let has_references = file.reference_kind != ReferenceKind::Absent;
        let has_identity = file.has_dates || file.reference_kind == ReferenceKind::Uuid;
        for _ in 0..4 {
            let text = fs::read_to_string(&file.path).unwrap();
            match self.random.random_range(0..6) {
                0 => set_modification_time(&file.path, SystemTime::now() - MONTH),
                1 => fs::write(&file.path, text.replace(',', ";")).unwrap(),
                choice @ 2..=4 if has_references => {
                    file.payments.push(self.allocate_payment(true));
                    if choice > 2 && has_identity {
                        file.payments.remove(0);
                    }
                    if choice > 3 && has_identity {
                        file.path = self.allocate_path();
                    }
                    file.write_input();
                }
                _ => fs::write(&file.path, text).unwrap(),
            }
            self.assert_accepted(&file);
        }
    }

    /// Retries a rejected row until it is paid, on either host, and then runs two files that have it.
    fn retry_rejected_row(&mut self) {
        let payment = self.allocate_payment(false);
        let kinds = [
            ReferenceKind::Absent,
            ReferenceKind::Uuid,
            ReferenceKind::Text,
        ];
        let mut file = File {
            payments: vec![self.allocate_payment(true), payment],
            reference_kind: *kinds.choose(&mut self.random).unwrap(),
            ..self.generate_file()
        };
        file.write_input();
        assert_eq!(self.run_file(&file), 3);
        let (mut retry, mut copies_results) = (file.clone(), self.random.random());
        for remaining_count in (0..self.random.random_range(1..4)).rev() {
            let results = fs::read_to_string(retry.path.with_extension("results.csv")).unwrap();
            (retry.path, retry.payments) = (self.allocate_path(), vec![payment]);
            if remaining_count == 0 {
                let payer = payment.build_transfer().payer;
                self.network.get_json(&format!(
                    "issue --account {payer} --amount {INITIAL_BALANCE}00 --config authority.toml"
                ));
                if file.reference_kind == ReferenceKind::Absent && self.random.random() {
                    retry.host_name = "other-host";
                    retry.path = self.network.get_path(&format!("c/{}.csv", payment.number));
                    fs::create_dir_all(retry.path.with_file_name("")).unwrap();
                }
            }
            if copies_results {
                let lines = results.lines().filter(|line| !line.contains(",settled,"));
                write_retry(
                    &self.network,
                    retry.path.to_str().unwrap(),
                    &Vec::from_iter(lines).join("\n"),
                );
            } else {
                retry.write_input();
            }
            assert_eq!(
                self.run_file(&retry),
                if remaining_count == 0 { 0 } else { 3 }
            );
            copies_results |= file.reference_kind == ReferenceKind::Uuid;
        }
        self.assert_accepted(&file);
        file.payments[0] = self.allocate_payment(true);
        file.path = self.allocate_path();
        file.write_input();
        self.run_file(&file);
    }

    fn check_reports(&self) {
        self.network.get_json("transfer --from 0 --to 0 --amount 0");
        let mut entries = self
            .runtime
            .block_on(async { read_feed(&load_participant(&self.network, 0)).await });
        // An issuance has the amount that `retry_rejected_row` funds a payer with, which no row has.
        entries.retain(|entry| entry.amount > 0 && entry.amount != 100 * INITIAL_BALANCE);
        let (mut positions, mut payments) = (HashMap::new(), HashMap::new());
        for report @ &Report {
            payment,
            ref status,
            position,
        } in &self.reports
        {
            let entry = entries
                .iter()
                .find(|entry| (entry.batch_id, entry.transfer_index) == position)
                .unwrap();
            assert_eq!(entry.payee.0, 700, "{report:?}");
            assert_eq!(entry.amount, payment.build_transfer().amount, "{report:?}");
            assert_eq!(
                entry.outcome.is_settled(),
                status != "rejected",
                "{report:?}"
            );
            if status == "settled" {
                assert_eq!(
                    *positions.entry(payment).or_insert(position),
                    position,
                    "paid twice: {report:?}"
                );
                assert_eq!(
                    *payments.entry(position).or_insert(payment),
                    payment,
                    "not paid: {report:?}"
                );
            }
        }
        let mut unpaid: Vec<_> = self
            .submitted_payments
            .iter()
            .map(|payment| payment.build_transfer().amount)
            .collect();
        for entry in entries.iter().filter(|entry| entry.outcome.is_settled()) {
            let index = unpaid.iter().position(|&amount| amount == entry.amount);
            unpaid.swap_remove(index.unwrap_or_else(|| panic!("paid twice: {entry:?}")));
        }
        assert!(
            positions.len() >= STEP_COUNT / 4,
            "{} payments settled",
            positions.len()
        );
    }
}

/// Removes from the journals of `input_path` what release 0.3.0 did not store.
pub fn downgrade_journal(network: &Network, input_path: &Path) {
    const HEADER_BYTES: usize = 88;
    /// The header ends with the length and the checksum of the records.
    const IDENTITY_END: usize = HEADER_BYTES - 12;
    let journal_path = get_journal_path(input_path);
    let journal = fs::read(&journal_path).unwrap();
    let mut records = serde_json::Deserializer::from_slice(&journal[HEADER_BYTES..]).into_iter();
    let mut record: serde_json::Value = records.next().unwrap().unwrap();
    let instruction = record["instruction"].as_object_mut().unwrap();
    instruction.remove("records_batches").unwrap();
    instruction.remove("compared_until");
    instruction.remove("has_shared_references");
    instruction.remove("nonce");
    let participant = load_participant(network, 0);
    let (network_id, id) = (
        participant.client().genesis().network_id(),
        instruction["first_reference"].as_str().unwrap(),
    );
    fs::remove_file(network.get_path(&format!(
        "{STATE_DIRECTORY}/{network_id}/participant-0.files/{id}.journal"
    )))
    .unwrap();
    let mut old_journal = encode_journal(&participant, &[], &format!("{record}\n"));
    old_journal[..IDENTITY_END].copy_from_slice(&journal[..IDENTITY_END]);
    fs::write(journal_path, old_journal).unwrap();
}

pub fn set_modification_time(path: &Path, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

fn get_journal_path(input_path: &Path) -> PathBuf {
    input_path.with_added_extension("journal")
}

fn run_scenarios(run_steps: impl Fn(&mut Scenario)) {
    let seeds = std::env::var("FILE_SEQUENCE_SEEDS").unwrap_or("0..2".into());
    let (start_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in start_seed.parse().unwrap()..end_seed.parse::<u64>().unwrap() {
        println!("seed {seed}");
        let mut scenario = Scenario {
            network: Network::start(1),
            runtime: Runtime::new().unwrap(),
            random: StdRng::seed_from_u64(seed),
            files: Vec::new(),
            last_number: 0,
            loses_state: seed % 2 == 0,
            has_unknown_rows: false,
            journal_backups: Vec::new(),
            submitted_payments: HashSet::new(),
            reports: Vec::new(),
        };
        for directory in DIRECTORIES {
            fs::create_dir(scenario.network.get_path(directory)).unwrap();
        }
        run_steps(&mut scenario);
        scenario.check_reports();
    }
}

#[test]
fn reports_what_the_chain_has_and_pays_nothing_twice() {
    run_scenarios(|scenario| (0..STEP_COUNT).for_each(|_| scenario.run_step()));
}

#[test]
fn settles_no_equal_new_payroll_and_pays_no_copy_on_another_host() {
    run_scenarios(|scenario| {
        for _ in 0..STEP_COUNT / 10 {
            scenario.repeat_payroll();
            scenario.copy_to_other_host();
        }
    });
}

#[test]
fn refuses_no_documented_repetition_and_pays_no_retried_row_twice() {
    run_scenarios(|scenario| {
        for _ in 0..STEP_COUNT / 12 {
            scenario.repeat_unambiguous_file();
            scenario.retry_rejected_row();
        }
    });
}
