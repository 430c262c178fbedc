//! What members say to each other beside Raft.

use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{Extras, NodeId, ShardId};
use swarmpost_onion::UncheckedRequest;
use swarmpost_service::Context;
use swarmpost_wire::deposits::Deposits;
use swarmpost_wire::mail::Reply;
use swarmpost_wire::peer::PeerFrame;

use crate::hand_over::Parcel;
use crate::leader::Letter;
use crate::transfers::{Piece, Question};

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
    /// For the shard's leader. Answered by an [`Outcome`].
    HandOver(Ticket, Parcel),
    /// From a member that cannot apply a damaged entry.
    AskLedger(Question),
    /// The answer.
    Ledger(Piece),
    /// Locks that the sender has borrowed, and that full disks keep out of the log.
    Unlogged(ShardId, Deposits),
}

impl Message {
    pub fn send(mut self, cx: &mut Context<'_>, to: NodeId) {
        let mut bytes = codec::encode_versioned(VERSION, &self);
        self.extras().into_iter().for_each(|extras| extras.append_to(&mut bytes));
        cx.send(to, PeerFrame::Member(bytes.into()));
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((found, mut message), extras): ((u8, Self), _) = Extras::decode_after(bytes)?;
        if let Some(own) = message.extras() {
            *own = extras;
        }
        (found == VERSION).then_some(message).ok_or(DecodeError::Version { found, supported: VERSION })
    }

    /// Those of the request or the reply, which follow the message.
    fn extras(&mut self) -> Option<&mut Extras> {
        match self {
            Self::Forward(_, UncheckedRequest { extras, .. })
            | Self::Outcome(_, Outcome::Done(_, extras)) => Some(extras),
            _ => None,
        }
    }
}

/// Names a request at the member that the worker reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// What a leader, or a member taken for one, made of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The answer for the worker.
    Done(Reply, #[serde(skip)] Extras),
    /// Nothing was written. This node may be able to do it.
    NotLeader(Option<NodeId>),
    /// The lead was lost after something was written, which the next leader may or may not keep.
    Deposed,
}

impl From<Reply> for Outcome {
    fn from(reply: Reply) -> Self {
        Self::Done(reply, Extras::default())
    }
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
            if let Ok(mut message) = Message::decode(&bytes) {
                message.extras().map(std::mem::take);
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
