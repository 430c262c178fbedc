//! The node's log.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use tracing_subscriber::filter::{Targets, filter_fn};
use tracing_subscriber::prelude::*;

use crate::log_queue;

const OUR_TARGETS: &str = "swarmpost";

pub fn parse_filter(text: &str) -> anyhow::Result<Targets> {
    let problem = || format!("log level {text:?} is not error, warn, info, debug or trace");
    let filter: Targets = text.parse().with_context(problem)?;
    // A mistyped level would otherwise be taken for a module's name, and silence the log.
    ensure!(filter.iter().all(|(target, _)| target.starts_with(OUR_TARGETS)), problem());
    Ok(filter)
}

pub fn start(configured: &str) -> anyhow::Result<()> {
    let wanted = match std::env::var("RUST_LOG") {
        Ok(text) if !text.is_empty() => text.parse().context("RUST_LOG is not a log filter")?,
        _ => parse_filter(configured)?,
    };
    // Libraries trace workers' addresses and stored keys, so no setting lets them through.
    let ours = filter_fn(|event| event.target().starts_with(OUR_TARGETS));
    let format =
        tracing_subscriber::fmt::layer().with_writer(log_queue::writer).with_ansi(io::stderr().is_terminal());
    tracing::subscriber::set_global_default(
        tracing_subscriber::registry().with(format).with(wanted).with(ours),
    )?;

    // A node with a dead task or job would limp on and look healthy.
    std::panic::set_hook(Box::new(|panic| {
        let text = format!("{panic}\n{}\n", Backtrace::capture());
        io::Write::write_all(&mut log_queue::writer(), text.as_bytes()).ok();
        log_queue::drain();
        std::process::exit(101);
    }));
    Ok(())
}
