//! Reads the headers and transactions of a message, and checks its counts and sums.

use std::sync::mpsc::Sender;

use anyhow::{Context, Result, ensure};
use saltmarsh_payment_file::input::{MAX_ROWS, Row};
use saltmarsh_types::Reference;

use super::layout::{check_child, check_children, check_code};
use super::repetitions::RepetitionChecker;
use super::transaction::{ID_COLUMNS, TransactionParser, check_original_message, list_ids};
use super::xml::{Element, Start, XmlReader};

/// The bound on the elements of `GrpHdr` and of one `PmtInf`, which each transaction searches.
const MAX_GROUP_FIELD_COUNT: usize = 64;

pub struct BodyParser<'a, ReportError> {
    parser: TransactionParser<'a>,
    report_error: ReportError,
    pub rows: Vec<Row>,
    /// By row index.
    pub ids: Vec<[String; ID_COLUMNS.len()]>,
    invalid_count: usize,
    repetitions: RepetitionChecker,
    /// Sends the reference of `rows[0]` as soon as that row is parsed.
    first_reference_sender: Sender<Option<Reference>>,
}

impl<'a, ReportError: FnMut(usize, anyhow::Error)> BodyParser<'a, ReportError> {
    pub fn new(
        parser: TransactionParser<'a>,
        report_error: ReportError,
        first_reference_sender: Sender<Option<Reference>>,
    ) -> Self {
        Self {
            parser,
            report_error,
            rows: Vec::new(),
            ids: Vec::new(),
            invalid_count: 0,
            repetitions: RepetitionChecker::default(),
            first_reference_sender,
        }
    }

    /// Reads the content of `Document`, and returns its `GrpHdr`.
    pub fn read_document<'x>(&mut self, reader: &mut XmlReader<'x>) -> Result<Element<'x>> {
        let (layout, mapping) = (self.parser.layout, self.parser.mapping);
        read_expected_start(reader, layout.body_name)?;
        let header = read_expected_start(reader, "GrpHdr")?;
        let header = reader.read_subtree(header)?;
        ensure!(
            header.children.len() <= MAX_GROUP_FIELD_COUNT,
            "GrpHdr has more than {MAX_GROUP_FIELD_COUNT} elements"
        );
        check_children(&header, layout.header_children, mapping)?;
        header.get_element("NbOfTxs")?;
        // With another method, the banks settle this payment elsewhere.
        check_code(&header, "SttlmInf/SttlmMtd", &["CLRG"], mapping)?;
        if let Some(settlement) = header.find_element("SttlmInf")? {
            check_children(settlement, &["SttlmMtd", "ClrSys"], mapping)?;
        }
        check_code(&header, "GrpRtr", &["false", "0"], mapping)?;
        while let Some(start) = reader.read_start()? {
            match (&*start.element.name, layout.group_children) {
                ("PmtInf", Some(names)) => self.read_group(reader, start.element, names)?,
                (name, None) if name == layout.transaction_name => {
                    self.read_transaction(reader, start, &header)?;
                }
                (name, _) => {
                    ensure!(name != "GrpHdr", "the message has more than one GrpHdr");
                    check_child(layout.body_name, name, layout.body_children, mapping)?;
                    check_original_message(&reader.read_subtree(start.element)?)?;
                }
            }
        }
        ensure!(
            reader.read_start()?.is_none(),
            "Document has more than one message"
        );
        self.check_totals(&header, 0)?;
        Ok(header)
    }

    /// Fails if a transaction was invalid.
    pub fn check_transactions(&self) -> Result<()> {
        let (invalid_count, count) = (self.invalid_count, self.count_transactions());
        ensure!(
            invalid_count == 0,
            "{invalid_count} of {count} transactions are invalid"
        );
        ensure!(count > 0, "the message has no transaction");
        Ok(())
    }

    fn count_transactions(&self) -> usize {
        self.rows.len() + self.invalid_count
    }

    fn read_group<'x>(
        &mut self,
        reader: &mut XmlReader<'x>,
        mut group: Element<'x>,
        names: &[&str],
    ) -> Result<()> {
        let (layout, mapping) = (self.parser.layout, self.parser.mapping);
        let first_index = self.count_transactions();
        while let Some(start) = reader.read_start()? {
            let name = &start.element.name;
            if name == layout.transaction_name {
                self.read_transaction(reader, start, &group)?;
                continue;
            }
            check_child("PmtInf", name, names, mapping)?;
            ensure!(
                self.count_transactions() == first_index,
                "{name} must precede the transactions of its PmtInf"
            );
            ensure!(
                group.children.len() < MAX_GROUP_FIELD_COUNT,
                "PmtInf has more than {MAX_GROUP_FIELD_COUNT} elements before its transactions"
            );
            group.children.push(reader.read_subtree(start.element)?);
            check_code(&group, "PmtMtd", &["TRF", "TRA"], mapping)?;
        }
        self.check_totals(&group, first_index)
    }

    fn read_transaction<'x>(
        &mut self,
        reader: &mut XmlReader<'x>,
        start: Start<'x>,
        parent: &Element,
    ) -> Result<()> {
        let number = self.count_transactions() + 1;
        ensure!(
            number <= MAX_ROWS,
            "the message exceeds the limit of {MAX_ROWS} transactions"
        );
        let transaction = reader.read_subtree(start.element)?;
        if let Err(error) = self.add_row(&transaction, parent, start.line_number) {
            self.invalid_count += 1;
            let error = anyhow::anyhow!("transaction {number}: {error:#}");
            (self.report_error)(start.line_number, error);
        }
        Ok(())
    }

    fn add_row(
        &mut self,
        transaction: &Element,
        parent: &Element,
        line_number: usize,
    ) -> Result<()> {
        let (transfer, execution_time) = self.parser.parse_transaction(transaction, parent)?;
        let row = Row {
            line_number,
            transfer,
            execution_time,
        };
        self.repetitions.add_transaction(transaction, &row)?;
        if self.rows.is_empty() {
            self.first_reference_sender.send(row.transfer.reference)?;
        }
        self.ids.push(list_ids(transaction).map(str::to_owned));
        self.rows.push(row);
        Ok(())
    }

    /// Compares each count and sum in `header` with the transactions from `first_index` on.
    fn check_totals(&self, header: &Element, first_index: usize) -> Result<()> {
        let count = self.count_transactions() - first_index;
        if let Some(text) = header.find_text("NbOfTxs")? {
            ensure!(
                text.parse() == Ok(count),
                "{}/NbOfTxs is {text:?}, but there are {count} transactions",
                header.name
            );
        }
        if self.invalid_count > 0 {
            return Ok(());
        }
        let amounts = self.rows[first_index..]
            .iter()
            .map(|row| row.transfer.amount);
        let total: u128 = amounts.map(u128::from).sum();
        for name in ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"] {
            let expected_total = match header.find_element(name)? {
                Some(element) if name == "CtrlSum" => self.parser.parse_decimal(element)?,
                Some(element) => self.parser.parse_amount(element)?,
                None => continue,
            };
            ensure!(
                total == u128::from(expected_total),
                "{}/{name} is {}, but the transactions sum to {}",
                header.name,
                self.parser.format.format_amount(expected_total.into()),
                self.parser.format.format_amount(total)
            );
        }
        Ok(())
    }
}

fn read_expected_start<'x>(reader: &mut XmlReader<'x>, name: &str) -> Result<Element<'x>> {
    let start = (reader.read_start()?).with_context(|| format!("the message lacks {name}"))?;
    let actual_name = &start.element.name;
    ensure!(
        actual_name == name,
        "expected {name}, but found {actual_name}"
    );
    Ok(start.element)
}
