//! `cost`: what deep stores, idle nodes, copies and old maps cost the shipped binary. Each prints lines of `name=value`.

mod copies;
mod depth;
mod expiry;
mod idle;
mod old_map;
mod trial;

use anyhow::Result;

pub use trial::is_calm;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fill a swarm, and compare it with an empty one. Then restart a member, and fill a new one under load
    Depth(depth::Arguments),
    /// Follow the disk in use while mail expires as fast as it arrives
    Expiry(expiry::Arguments),
    /// Measure the memory and CPU of nodes with nothing to do
    Idle(idle::Arguments),
    /// Count the bytes that nodes send each other for a restart, joins and retirements
    Copies(copies::Arguments),
    /// Time a worker's first request with an old map and with the newest
    OldMap(old_map::Arguments),
}

/// Any wrong answer is an error. The figures are not judged.
pub async fn main(command: Command) -> Result<bool> {
    match command {
        Command::Depth(arguments) => depth::main(arguments).await,
        Command::Expiry(arguments) => expiry::main(arguments).await,
        Command::Idle(arguments) => idle::main(arguments).await,
        Command::Copies(arguments) => copies::main(arguments).await,
        Command::OldMap(arguments) => old_map::main(arguments).await,
    }
    .map(|()| true)
}
