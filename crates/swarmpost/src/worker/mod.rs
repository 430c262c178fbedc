//! Sending and reading mail.

use std::path::PathBuf;

use clap::Subcommand;

use crate::output::Output;

/// Top-level commands.
#[derive(Subcommand)]
pub enum Command {}

pub fn run(command: Command, _home: Option<PathBuf>, _output: Output) -> anyhow::Result<()> {
    match command {}
}
