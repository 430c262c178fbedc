//! One target for each parser. `fuzz/` builds this same module.
//!
//! Where a checksum, a cipher or a signature guards a parser, the target applies it to the input, as a hostile sender would.

mod accounts;
mod calls;
mod chains;
mod device;
mod facts;
mod linking;
mod links;
mod maps;
mod network;
mod onions;
mod packing;
mod relay;
mod segments;
mod staff;

use serde::de::DeserializeOwned;
use swarmpost_base::codec;

pub use accounts::{AccountFacts, MirrorLetters};
pub use calls::CoreCalls;
pub use chains::{Chains, Parities};
pub use device::{Envelopes, GroupNotices, Identities};
pub use facts::OperatorFacts;
pub use linking::{Backups, Changes};
pub use links::{DataChannels, LinkFrames};
pub use maps::{Invites, MapUpdates, NetworkFiles};
pub use network::{DirectoryCalls, MemberMessages, PeerFrames, Requests};
pub use onions::{OnionLayers, ReplyStreams};
pub use packing::{Documents, PackedBytes, Pictures};
pub use relay::RelayEvents;
pub use segments::Segments;
pub use staff::{Books, Locks, Sheets, StaffNotices};

/// A parser, and the code that acts on what it reads.
pub trait Target {
    /// Good inputs to start from.
    fn samples() -> Vec<Vec<u8>>;
    /// Says whether `input` was accepted. It panics if the product breaks a rule.
    fn run(input: &[u8]) -> bool;
}

/// The values at the front of `input`, and whether they fill it.
fn steps<T: DeserializeOwned>(mut input: &[u8]) -> (Vec<T>, bool) {
    let mut steps = Vec::new();
    while let Ok((step, rest)) = codec::decode_prefix(input) {
        steps.push(step);
        input = rest;
    }
    (steps, input.is_empty())
}

fn script<T: serde::Serialize>(steps: &[T]) -> Vec<u8> {
    steps.iter().flat_map(codec::encode).collect()
}
