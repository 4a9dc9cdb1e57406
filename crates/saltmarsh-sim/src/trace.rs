//! The readable log of a run.

/// Prints one line with the virtual time of `$cluster`, if its trace is enabled.
macro_rules! trace {
    ($cluster:expr, $($argument:tt)+) => {
        if $cluster.config().is_trace_enabled {
            println!("{:10.6} {}", $cluster.get_time().as_secs_f64(), format_args!($($argument)+));
        }
    };
}

pub(crate) use trace;
