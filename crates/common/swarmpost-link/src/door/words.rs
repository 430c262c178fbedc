//! What a worker and a crowded guard say before any handshake. `docs/protocol/appointments.md` has the bytes.

use quinn_proto::ConnectionId;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, codec};

/// No version of QUIC begins so.
const PREFIX: [u8; 2] = [0xc2, 0xff];
const MARK_BYTES: usize = 4;

/// Chosen at random for one dial. Every word repeats it, so that only somebody on the path can forge one.
pub type Name = [u8; 16];
/// Shows that its bearer gets what is sent to its address.
pub type Cookie = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// The guard is crowded, and keeps nothing of this dial until it is shown the cookie.
    Prove(Cookie),
    /// The worker wants a place in line, or news of it.
    Ask { cookie: Cookie, is_returning: bool },
    /// The worker has a place, and about so long to wait.
    Wait { wait_ms: u32 },
    /// It is the worker's turn.
    Come,
}

impl Word {
    pub fn encode(self, name: Name) -> Vec<u8> {
        codec::encode(&(PREFIX, name, self))
    }

    pub fn decode(datagram: &[u8]) -> Option<(Name, Self)> {
        codec::decode(datagram.strip_prefix(&PREFIX)?).ok()
    }
}

/// What the connection ID in a reader's first packets means. To anybody who lacks the guard's key it is as random as QUIC's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub name: Name,
    /// Whether it has been told to come. The two handshakes of one dial must not share an ID.
    pub is_called: bool,
}

impl Caller {
    pub fn id(self, guard: PublicKey) -> ConnectionId {
        let marks = blake3::keyed_hash(&guard.0, &self.name);
        let mark = &marks.as_bytes()[MARK_BYTES * usize::from(self.is_called)..][..MARK_BYTES];
        ConnectionId::new(&[&self.name, mark].concat())
    }

    /// `None` for a browser's ID, or a sender's.
    pub fn of(id: &[u8], guard: PublicKey) -> Option<Self> {
        let name = *id.first_chunk()?;
        let callers = [false, true].map(|is_called| Self { name, is_called });
        callers.into_iter().find(|caller| *caller.id(guard) == *id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_means_something_only_to_its_guard() {
        for is_called in [false, true] {
            let (caller, guard) = (Caller { name: [7; 16], is_called }, PublicKey([1; 32]));
            assert_eq!(Caller::of(&caller.id(guard), guard), Some(caller));
            assert_eq!(Caller::of(&caller.id(guard), PublicKey([2; 32])), None);
            assert_eq!(Caller::of(&caller.id(guard)[..8], guard), None);
        }
    }

    #[test]
    fn no_answer_is_longer_than_its_question() {
        let ask = Word::Ask { cookie: [2; 16], is_returning: false };
        for answer in [Word::Prove([2; 16]), Word::Wait { wait_ms: u32::MAX }, Word::Come] {
            assert!(answer.encode([1; 16]).len() <= ask.encode([1; 16]).len());
            assert_eq!(Word::decode(&answer.encode([1; 16])), Some(([1; 16], answer)));
        }
        assert_eq!(Word::Wait { wait_ms: 300 }.encode([1; 16])[17..], [1, 2, 0xac, 2]);
    }
}
