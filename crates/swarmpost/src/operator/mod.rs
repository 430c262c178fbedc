//! Looking after a network.

use clap::Subcommand;

use crate::output::Output;

/// Top-level commands.
#[derive(Subcommand)]
pub enum Command {}

/// Commands under `node`.
#[derive(Subcommand)]
pub enum NodeCommand {}

pub fn run(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}

pub fn run_node(command: NodeCommand, _output: Output) -> anyhow::Result<()> {
    match command {}
}
