//! The `swarmpost` command: a thin layer over the client, node and directory libraries.
//!
//! - [`worker`]: sending and reading mail.
//! - [`hosting`]: running nodes and local networks.
//! - [`operator`]: looking after a network.
//!
//! Without the feature `nodes` it is a worker's program alone.

mod exit;
#[cfg(feature = "nodes")]
mod hosting;
#[cfg(feature = "nodes")]
mod operator;
mod output;
mod web_app;
mod worker;

use std::ffi::OsString;
use std::path::PathBuf;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::output::Output;

/// Nodes allocate and free large buffers all the time, and the system allocator pays for each in page faults.
#[cfg(feature = "nodes")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Offline-first private messaging.
#[derive(Parser)]
#[command(name = "swarmpost", version, after_long_help = exit::HELP)]
#[cfg_attr(feature = "nodes", command(subcommand_required = true, arg_required_else_help = true))]
struct Cli {
    /// The folder with your key and mail [default: ~/.swarmpost]
    #[arg(
        long,
        global = true,
        env = "SWARMPOST_HOME",
        value_name = "FOLDER",
        help_heading = "Global options"
    )]
    home: Option<PathBuf>,
    /// Print one JSON object a line
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Worker(worker::Command),
    #[cfg(feature = "nodes")]
    #[command(flatten)]
    Hosting(hosting::Command),
    /// Set up, run and look after nodes
    #[cfg(feature = "nodes")]
    #[command(subcommand)]
    Node(NodeCommand),
    #[cfg(feature = "nodes")]
    #[command(flatten)]
    Operator(operator::Command),
    /// Own a home for the commands that call it. They start this themselves
    #[command(hide = true)]
    Owner,
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

#[cfg(feature = "nodes")]
#[derive(Subcommand)]
enum NodeCommand {
    #[command(flatten)]
    Hosting(hosting::NodeCommand),
    #[command(flatten)]
    Operator(operator::NodeCommand),
}

/// Other users can read a command line. If it starts with `--hidden-arguments=COUNT`, so many more come from the environment.
fn arguments() -> impl Iterator<Item = OsString> {
    let mut given = std::env::args_os().peekable();
    let program = given.next();
    let count = given
        .peek()
        .and_then(|first| first.to_str()?.strip_prefix("--hidden-arguments=")?.parse::<u16>().ok());
    let hidden = |place| std::env::var_os(format!("SWARMPOST_ARGUMENT_{place}")).unwrap_or_default();
    program.into_iter().chain(given.skip(count.is_some().into())).chain((0..count.unwrap_or(0)).map(hidden))
}

/// `send --file PATH ADDRESS`. Only after the address may `--file` take several words.
fn with_file_first() -> Option<Cli> {
    let one_file = |send: clap::Command| send.mut_arg("file", |file| file.num_args(1));
    let matches = Cli::command().mut_subcommand("send", one_file).try_get_matches_from(arguments()).ok()?;
    let send = matches.subcommand_matches("send")?;
    (send.index_of("file")? < send.index_of("to")?).then(|| Cli::from_arg_matches(&matches).ok())?
}

fn main() {
    swarmpost_client::abort_on_other_panics();
    swarmpost_system::speak_utf8();
    let cli = with_file_first().unwrap_or_else(|| Cli::parse_from(arguments()));
    let output = Output::new(cli.json);
    let result = match cli.command.unwrap_or(Command::Worker(worker::Command::Open)) {
        Command::Worker(command) => worker::run(command, cli.home, output),
        Command::Owner => block_on(async { Ok(swarmpost_client::serve_as_owner().await?) }),
        #[cfg(feature = "nodes")]
        Command::Hosting(command) => hosting::run(command, output),
        #[cfg(feature = "nodes")]
        Command::Node(NodeCommand::Hosting(command)) => hosting::run_node(command, output),
        #[cfg(feature = "nodes")]
        Command::Node(NodeCommand::Operator(command)) => operator::run_node(command, output),
        #[cfg(feature = "nodes")]
        Command::Operator(command) => operator::run(command, output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "swarmpost", &mut script);
            output::print_line(&String::from_utf8_lossy(&script))
        }
    };
    // A runtime's threads may still run, and aws-lc aborts one that draws random bytes once its exit handler has. So none
    // is run. All output is whole lines, which are written at once.
    signal_hook::low_level::exit(exit::report(result, output))
}

/// Runs one command's async work. Each command makes its own runtime, because a node sizes its own.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_line_is_consistent() {
        Cli::command().debug_assert();
    }
}
