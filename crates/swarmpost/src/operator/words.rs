//! Names and amounts, to and from text.

use std::time::Duration;

use indicatif::DecimalBytes;
use swarmpost_base::{NodeId, SwarmId};
pub use swarmpost_directory::admin::some;
use swarmpost_map::Duty;

pub fn node(text: &str) -> Result<NodeId, String> {
    numbered("n", text).map(NodeId)
}

pub fn duty(text: &str) -> Result<Duty, String> {
    let text = text.trim().to_ascii_lowercase();
    let is_named = |duty: &Duty| duty.to_string().split(' ').next() == Some(&text);
    Duty::ALL.into_iter().find(is_named).ok_or("expected read, send or middle".to_owned())
}

pub fn swarm(text: &str) -> Result<SwarmId, String> {
    numbered("swarm", text).map(SwarmId)
}

fn numbered(prefix: &str, text: &str) -> Result<u32, String> {
    let text = text.trim().to_ascii_lowercase();
    text.strip_prefix(prefix)
        .unwrap_or(&text)
        .parse()
        .map_err(|_| format!("expected a name such as {prefix}12"))
}

pub fn bytes(count: u64) -> String {
    DecimalBytes(count).to_string()
}

/// To the second.
pub fn time(duration: Duration) -> String {
    swarmpost_base::durations::format(Duration::from_secs(duration.as_secs()))
}

/// "1 node", "2 nodes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Why a file could not be written, without the name of its draft, which is another each time.
pub fn cause(error: &anyhow::Error) -> String {
    let kind = error.chain().find_map(|cause| cause.downcast_ref()).map(std::io::Error::kind);
    kind.map_or_else(|| format!("{error:#}"), |kind| kind.to_string())
}
