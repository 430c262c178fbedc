//! Running nodes and local networks.

mod demo;
mod local;
mod node;
pub mod web;

use clap::Subcommand;

use crate::output::Output;

/// Top-level commands.
#[derive(Subcommand)]
pub enum Command {
    /// Watch a message survive two crashes, on a throwaway network
    Demo,
    /// Run a whole network on this machine
    #[command(subcommand)]
    Local(local::Command),
    /// Check a node's settings
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Write the web app's files, or the link that joins by it
    Web(web::Web),
}

#[derive(Subcommand)]
pub enum ConfigCommand {
    /// Check a node's settings, key and network file, and print its card
    Check(node::Folder),
}

/// Commands under `node`.
#[derive(Subcommand)]
pub enum NodeCommand {
    /// Create a node's key and settings, and print the card that admits it
    Init(Box<node::Init>),
    /// Run a node until it is stopped or retired
    Run(node::Folder),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Demo => crate::block_on(demo::run(output)),
        Command::Local(command) => local::run(command, output),
        Command::Web(web) => web::run(web, output),
        Command::Config(ConfigCommand::Check(folder)) => node::check(&folder, output),
    }
}

pub fn run_node(command: NodeCommand, output: Output) -> anyhow::Result<()> {
    match command {
        NodeCommand::Init(init) => node::init(*init, output),
        NodeCommand::Run(folder) => node::run(&folder),
    }
}
