//! Runs the program in a temporary directory.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_saltmarsh");

pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("saltmarsh-test-").unwrap())
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    pub fn read_file(&self, relative_path: &str) -> Vec<u8> {
        fs::read(self.get_path(relative_path)).unwrap()
    }

    pub fn write_file(&self, relative_path: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(relative_path), contents).unwrap();
    }

    /// Runs the program with `arguments`, split at whitespace.
    pub fn run_program(&self, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split_whitespace())
            .current_dir(self.0.path())
            .env_remove("SALTMARSH_CONFIG");
        command.output().unwrap()
    }

    /// Like [`Self::run_program`], and asserts the exit code.
    pub fn run_expecting(&self, arguments: &str, expected_code: i32) -> Output {
        let output = self.run_program(arguments);
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "saltmarsh {arguments}: {output:?}"
        );
        output
    }

    /// Returns the standard output of a successful command.
    pub fn run_command(&self, arguments: &str) -> String {
        String::from_utf8(self.run_expecting(arguments, 0).stdout).unwrap()
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    pub fn assert_failure(&self, arguments: &str, expected_message: &str) {
        self.assert_error(arguments, 1, expected_message);
    }

    pub fn assert_error(&self, arguments: &str, exit_code: i32, expected_message: &str) {
        let message = String::from_utf8(self.run_expecting(arguments, exit_code).stderr).unwrap();
        assert!(
            message.contains(expected_message),
            "saltmarsh {arguments}: {message:?} lacks {expected_message:?}"
        );
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the files and logs remain in {}", self.0.path().display());
        }
    }
}
