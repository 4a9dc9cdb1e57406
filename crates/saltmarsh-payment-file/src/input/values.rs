//! Checks the values that are not sent but decide whether a payment may be made.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;

use super::amount::AmountFormat;
use super::date::{DateOrder, TimeRange, parse_time_range};
use super::mapping::{Role, contains_value};

#[derive(Clone, Copy)]
pub struct ValueChecker<'a> {
    pub format: AmountFormat<'a>,
    pub date_order: Option<DateOrder>,
    pub network_time: Timestamp,
}

impl ValueChecker<'_> {
    /// Returns the times that `value` can mean if it is an execution date. An error message
    /// continues the phrase `NAME "VALUE"`.
    pub fn check_value(&self, role: &Role, value: &str) -> Result<Option<TimeRange>> {
        match role {
            Role::Currency => ensure!(
                self.format.is_currency(value),
                "is not the network's currency {}",
                self.format.currency
            ),
            Role::Condition(condition) => ensure!(
                contains_value(&condition.pay, value),
                "is not one of the values that permit payment, {:?}",
                condition.pay
            ),
            Role::ExecutionDate if !value.is_empty() => {
                return parse_execution_date(value, self.date_order, self.network_time).map(Some);
            }
            _ => {}
        }
        Ok(None)
    }
}

/// Fails unless the date has begun at `now`. An error message continues the phrase `NAME "VALUE"`.
pub fn parse_execution_date(
    value: &str,
    date_order: Option<DateOrder>,
    now: Timestamp,
) -> Result<TimeRange> {
    let readings = parse_time_range(value, date_order)
        .context("is not a date such as 2027-01-31, or contradicts date_order")?;
    let (earliest, latest) = (readings.earliest, readings.latest);
    ensure!(
        earliest <= now,
        "means {earliest} or later, but a payment executes at once, and the earlier of the network's time and this host's is {now:.0}"
    );
    if let Some(time) = readings.find_future_time(now) {
        bail!(
            "is ambiguous: it can mean the future time {time}; set date_order to \"day_first\", \"month_first\" or \"year_first\" in a mapping"
        );
    }
    let [earliest_ms, latest_ms] =
        [earliest, latest].map(|time| time.as_millisecond().try_into().unwrap_or(0));
    Ok(TimeRange {
        earliest_ms,
        latest_ms,
    })
}
