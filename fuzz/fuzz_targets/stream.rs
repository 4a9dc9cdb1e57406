#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| saltmarsh_fuzz::stream::check_input(input));
