//! Writes a command of the model as a file and arguments, in one of the ways that users save and type them.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::model::{Command, Reference, Row};
use super::testbed::{MONTH_HOURS, format_amount};

/// The first number of an own reference that only has a UUID.
pub const FIRST_LEGACY_NUMBER: u64 = 1_000_000;

/// Returns the model's time of the 13th day of a month of 2025, whose date has only one reading.
pub fn get_date_hours(month_index: u64) -> u64 {
    12 * 24 + month_index * MONTH_HOURS
}

/// Returns the file's contents, and the options that follow its path.
/// `format_uuid` returns the UUID with which the results or the feed showed a reference.
pub fn render_command(
    command: &Command,
    format_uuid: impl Fn(Reference) -> String,
    random: &mut StdRng,
) -> (Vec<u8>, String) {
    let run_id = match (command.run_id % 2, random.random()) {
        (0, true) => format!("Payroll-{}", command.run_id),
        (0, false) => format!("PAYROLL-{}", command.run_id),
        (_, has_zeros) => format!("{}{}", if has_zeros { "00" } else { "" }, command.run_id),
    };
    let delimiter = *[",", ";", "\t"].choose(random).unwrap();
    let (is_resaved, has_run_id_column) = (random.random::<bool>(), random.random_ratio(1, 4));
    let format_major_units = |amount| match delimiter {
        ";" => format_amount(amount).replace('.', ","),
        _ => format_amount(amount),
    };
    let note = format!("Export {}", random.random::<u8>());
    let format_row = |row: &Row| {
        let reference = match row.reference {
            None => String::from(if is_resaved { "NOTPROVIDED" } else { "" }),
            Some(Reference::Own(number @ ..FIRST_LEGACY_NUMBER)) => match number % 3 {
                0 => format!("8a562c67-ca16-48ba-b074-{number:012}"),
                1 => format!("BILL-{number}"),
                _ => format!("{}{number}", if is_resaved { "" } else { "000" }),
            },
            Some(reference) => format_uuid(reference),
        };
        let date = match row
            .execution_time_hours
            .map(|hours| 1 + hours / MONTH_HOURS)
        {
            None => String::new(),
            Some(month) if is_resaved => format!("13.{month:02}.2025"),
            Some(month) => format!("2025-{month:02}-13"),
        };
        let (payer, payee) = (row.content.payer.to_string(), row.content.payee.to_string());
        let amount = format_major_units(row.content.amount);
        [
            payer,
            payee,
            amount,
            reference,
            date,
            note.clone(),
            run_id.clone(),
        ]
    };
    let header = [
        "Payer",
        "Payee",
        "amount_EUR",
        "EndToEndId",
        "Value Date",
        "note",
        "run_id",
    ];
    let mut column_indexes = Vec::from_iter(0..header.len() - usize::from(!has_run_id_column));
    column_indexes.shuffle(random);
    let line_break = *["\n", "\r\n"].choose(random).unwrap();
    let text: String = std::iter::once(header.map(String::from))
        .chain(command.rows.iter().map(format_row))
        .map(|fields| {
            let fields = column_indexes.iter().map(|&index| fields[index].as_str());
            Vec::from_iter(fields).join(delimiter) + line_break
        })
        .collect();
    let marked_text = format!("\u{feff}{text}");
    let contents = match random.random_range(0..3) {
        0 => marked_text
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
        1 => marked_text.into_bytes(),
        _ => text.into_bytes(),
    };
    let total = format_amount(command.rows.iter().map(|row| row.content.amount).sum());
    let options = [
        // The model's users never reuse a run ID for an equal file.
        (true, format!("--expect-total {total} --resume-old-run")),
        (
            !has_run_id_column || is_resaved,
            format!("--run-id {run_id}"),
        ),
        (
            command.window_hours != 120,
            format!("--duplicate-window-hours {}", command.window_hours),
        ),
        (command.is_check, "--check".into()),
        (command.skips_duplicates, "--skip-duplicates".into()),
        (command.allows_duplicate, "--allow-duplicate".into()),
        (command.retries_rejected, "--retry-rejected".into()),
    ];
    let options = options.into_iter().filter(|option| option.0);
    (
        contents,
        Vec::from_iter(options.map(|option| option.1)).join(" "),
    )
}
