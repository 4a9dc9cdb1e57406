//! Payment files: CSV exports whose rows are each paid once.

pub mod input;
