//! What members say to each other beside Raft.

use serde::{Deserialize, Serialize};
use swarmpost_base::NodeId;
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_onion::UncheckedRequest;
use swarmpost_service::Context;
use swarmpost_wire::mail::Reply;
use swarmpost_wire::peer::PeerFrame;

use crate::leader::Letter;

const VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// A send, probe or drop for the shard's leader, who checks it for itself. It is never passed on again.
    Forward(Ticket, UncheckedRequest),
    /// How that ended.
    Outcome(Ticket, Outcome),
    /// From a leader whose disk is filling fast.
    AskRoom,
    /// What the sender's disk can take before it counts as full.
    Room(u64),
    /// Between the leaders of a shard and of its mirror.
    Mirror(Letter),
}

impl Message {
    pub fn send(&self, cx: &mut Context<'_>, to: NodeId) {
        cx.send(to, PeerFrame::Member(codec::encode_versioned(VERSION, self).into()));
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(VERSION, bytes)
    }
}

/// Names a request at the member that the worker reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// What a leader, or a member taken for one, made of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The answer for the worker.
    Done(Reply),
    /// Nothing was written. This node may be able to do it.
    NotLeader(Option<NodeId>),
    /// The lead was lost after something was written, which the next leader may or may not keep.
    Deposed,
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use swarmpost_base::Random;

    use super::*;
    use crate::command::Command;

    #[test]
    fn random_bytes_never_panic_a_parser() {
        let mut random = Random::seed_from_u64(1);
        let mut parsed = 0;
        for _ in 0..50_000 {
            let mut bytes = vec![VERSION, random.random_range(0..6)];
            bytes.extend(
                (0..random.random_range(0..80)).map(|_| random.random::<u8>() >> random.random_range(0..8)),
            );
            if let Ok(message) = Message::decode(&bytes) {
                assert_eq!(Message::decode(&codec::encode_versioned(VERSION, &message)), Ok(message));
                parsed += 1;
            }
            if let Ok(command) = Command::decode(&bytes) {
                assert_eq!(Command::decode(&command.encode()), Ok(command));
                parsed += 1;
            }
        }
        assert!(parsed > 100);
    }
}
