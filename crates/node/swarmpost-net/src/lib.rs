//! A node's links, with pinned keys.
//!
//! - A node has one [`Listener`], which sorts connections into [`PeerLinks`], [`WorkerLinks`] and [`Calls`].
//! - Anyone may [`call`] a directory node.
//!
//! This crate moves frames and does not know what they mean. A worker's address never leaves it: no event, error or
//! log line carries one. quinn's own tracing does, so a node's log must admit only this project's targets.

mod call;
mod held;
mod lag;
mod lanes;
mod level;
mod listener;
mod lobby;
mod nap;
mod peer;
mod rtc;
mod stalls;
mod tcp;
mod udp;
mod workers;

pub use call::{ANSWER_BYTES_MAX, Calls, OTHERS_REQUEST_BYTES_MAX, REQUEST_BYTES_MAX, call, call_at};
pub use listener::{Listener, Services};
pub use nap::napping_runtime;
pub use peer::{Aside, PeerLinks};
pub use rtc::{ChannelStep, rehearse_channel};
pub use swarmpost_link::WebIdentity;
pub use workers::{WorkerLinks, read_as_guard};

use std::io;
use std::time::Duration;

use swarmpost_link::{ByteStream, frame, lock, tls, violation};

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}
