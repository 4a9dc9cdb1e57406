//! The timeline as an SVG document: one panel per series, with the fault periods shaded.

use std::fmt::{Display, Formatter, Result};

use super::Report;

const WIDTH: f64 = 900.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const PANEL_HEIGHT: f64 = 140.0;
const PANEL_GAP: f64 = 50.0;
const GRID_STEP_COUNT: f64 = 5.0;

pub struct TimelinePlot<'a>(pub &'a Report);

impl Display for TimelinePlot<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let timeline = &self.0.timeline;
        let first_height = timeline.first().map_or(0, |entry| entry.finalized_height) as f64;
        let panels: [(&str, Vec<f64>); 3] = [
            (
                "Acknowledged transfers per second",
                timeline
                    .iter()
                    .map(|entry| entry.acknowledged as f64)
                    .collect(),
            ),
            (
                "Acknowledgement p99 (ms)",
                timeline.iter().map(|entry| entry.ack_p99_ms).collect(),
            ),
            (
                "Finalized blocks",
                timeline
                    .iter()
                    .map(|entry| entry.finalized_height as f64 - first_height)
                    .collect(),
            ),
        ];
        let height = panels.len() as f64 * (PANEL_HEIGHT + PANEL_GAP) + PANEL_GAP;
        writeln!(
            formatter,
            r#"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" font-family="sans-serif" font-size="12">"#
        )?;
        writeln!(
            formatter,
            r#"<rect width="100%" height="100%" fill="white"/>"#
        )?;
        for (index, (title, values)) in panels.iter().enumerate() {
            let top = PANEL_GAP + index as f64 * (PANEL_HEIGHT + PANEL_GAP);
            self.write_faults(formatter, top, index == panels.len() - 1)?;
            self.write_panel(formatter, top, title, values)?;
        }
        writeln!(formatter, "</svg>")
    }
}

impl TimelinePlot<'_> {
    fn get_duration_s(&self) -> f64 {
        self.0.timeline.len().max(1) as f64
    }

    fn get_x(&self, time_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (time_s / self.get_duration_s()).clamp(0.0, 1.0)
    }

    fn write_faults(&self, formatter: &mut Formatter<'_>, top: f64, has_labels: bool) -> Result {
        for (index, fault) in self.0.faults.iter().enumerate() {
            let Some(x) = fault.applied_at_s.map(|time_s| self.get_x(time_s)) else {
                continue;
            };
            let width = (fault.undone_at_s.map_or(RIGHT, |time_s| self.get_x(time_s)) - x).max(1.0);
            writeln!(
                formatter,
                r#"<rect x="{x:.1}" y="{top}" width="{width:.1}" height="{PANEL_HEIGHT}" fill="red" opacity="0.06"/>"#
            )?;
            if has_labels {
                let y = top + 13.0 * (index % 10 + 1) as f64;
                write_text(
                    formatter,
                    x + 4.0,
                    y,
                    "start",
                    format_args!("{} of {}", fault.kind, fault.validator_count),
                )?;
            }
        }
        Ok(())
    }

    fn write_panel(
        &self,
        formatter: &mut Formatter<'_>,
        top: f64,
        title: &str,
        values: &[f64],
    ) -> Result {
        let bottom = top + PANEL_HEIGHT;
        let ticks = list_ticks(values.iter().copied().fold(0.0, f64::max));
        let get_y = |value: f64| bottom - PANEL_HEIGHT * value / ticks[ticks.len() - 1];
        write_text(formatter, LEFT, top - 10.0, "start", title)?;
        for &tick in &ticks {
            let y = get_y(tick);
            writeln!(
                formatter,
                r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="gainsboro"/>"#
            )?;
            write_text(formatter, LEFT - 6.0, y + 4.0, "end", tick)?;
        }
        for time_s in list_ticks(self.get_duration_s()) {
            if time_s <= self.get_duration_s() {
                write_text(
                    formatter,
                    self.get_x(time_s),
                    bottom + 16.0,
                    "middle",
                    format_args!("{time_s} s"),
                )?;
            }
        }
        write!(
            formatter,
            r#"<polyline fill="none" stroke="steelblue" stroke-width="1.5" points=""#
        )?;
        for (second, &value) in values.iter().enumerate() {
            write!(
                formatter,
                "{:.1},{:.1} ",
                self.get_x(second as f64 + 0.5),
                get_y(value)
            )?;
        }
        writeln!(formatter, r#""/>"#)
    }
}

fn write_text(
    formatter: &mut Formatter<'_>,
    x: f64,
    y: f64,
    anchor: &str,
    text: impl Display,
) -> Result {
    writeln!(
        formatter,
        r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#
    )
}

/// Returns at least two multiples of 1, 2 or 5 times a power of ten, from 0 to `maximum` or above.
fn list_ticks(maximum: f64) -> Vec<f64> {
    let min_step = (maximum / GRID_STEP_COUNT).max(1.0);
    let magnitude = 10_f64.powf(min_step.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    let step = steps
        .into_iter()
        .find(|&step| step >= min_step)
        .unwrap_or(10.0 * magnitude);
    let step_count = (maximum / step).ceil().max(1.0) as u32;
    (0..=step_count)
        .map(|index| f64::from(index) * step)
        .collect()
}
