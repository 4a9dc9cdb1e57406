//! A timer that alternates between the compared operations, so that load affects them equally.

use std::hint::black_box;
use std::time::Instant;

const SAMPLE_COUNT: usize = 31;

#[derive(Default)]
pub struct Comparison<'a> {
    labels: Vec<String>,
    operations: Vec<Box<dyn Fn() + 'a>>,
}

impl<'a> Comparison<'a> {
    pub fn add_operation<T>(&mut self, label: impl Into<String>, operation: impl Fn() -> T + 'a) {
        self.labels.push(label.into());
        self.operations
            .push(Box::new(move || drop(black_box(operation()))));
    }

    /// Prints each operation's duration divided by `item_count`.
    pub fn print_timings(&self, title: &str, item_count: usize) {
        let mut durations = vec![Vec::new(); self.operations.len()];
        for _ in 0..SAMPLE_COUNT {
            for (operation, samples) in self.operations.iter().zip(&mut durations) {
                let start = Instant::now();
                operation();
                samples.push(start.elapsed().as_secs_f64() * 1e6 / item_count as f64);
            }
        }
        println!("{title} (µs: minimum, median, maximum)");
        for (label, mut samples) in self.labels.iter().zip(durations) {
            samples.sort_by(f64::total_cmp);
            let [minimum, median, maximum] =
                [0, SAMPLE_COUNT / 2, SAMPLE_COUNT - 1].map(|index| samples[index]);
            println!("  {label:<28}{minimum:>10.2}{median:>10.2}{maximum:>10.2}");
        }
    }
}
