//! Which lane a packet belongs to. It goes by the connection ID, so a link keeps its lane when its address changes.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator, RandomConnectionIdGenerator};

/// A guard tells its workers apart by this. A worker has a socket for each link, and needs none.
const CONNECTION_ID_BYTES: usize = 4;
const LONG_HEADER: u8 = 0x80;
/// In a long header the flags and the version come before the ID's length.
const ID_LENGTH_AT: usize = 5;
/// A newcomer is remembered until at least this many more have come.
const NEWCOMERS_KEPT: usize = 32_768;

/// The lane is a keyed hash of the ID, so nobody else can tell that two IDs share one.
#[derive(Clone)]
pub struct Steering {
    hasher: RandomState,
    lanes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Addressee<'a> {
    Lane(usize),
    /// A first packet, with a hash of the ID that the worker made up, and that ID.
    Newcomer(u64, &'a [u8]),
}

impl Steering {
    pub fn new(lanes: usize) -> Self {
        Self { hasher: RandomState::new(), lanes: lanes.max(1) }
    }

    pub fn lanes(&self) -> usize {
        self.lanes
    }

    /// `None` if the packet is too short to name a connection, as a pulse is.
    pub fn addressee<'a>(&self, packet: &'a [u8]) -> Option<Addressee<'a>> {
        let id = match packet.first()? & LONG_HEADER {
            0 => packet.get(1..=CONNECTION_ID_BYTES)?,
            _ => packet.get(ID_LENGTH_AT + 1..=ID_LENGTH_AT + usize::from(*packet.get(ID_LENGTH_AT)?))?,
        };
        Some(match id.len() {
            CONNECTION_ID_BYTES => Addressee::Lane(self.lane_of(id)),
            _ => Addressee::Newcomer(self.hasher.hash_one(id), id),
        })
    }

    /// Makes IDs that lead to `lane`.
    pub fn generator(&self, lane: usize) -> impl ConnectionIdGenerator + Clone + 'static {
        Generator { steering: self.clone(), lane, any: RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES) }
    }

    fn lane_of(&self, id: &[u8]) -> usize {
        self.hasher.hash_one(id) as usize % self.lanes
    }
}

#[derive(Clone)]
struct Generator {
    steering: Steering,
    lane: usize,
    any: RandomConnectionIdGenerator,
}

impl ConnectionIdGenerator for Generator {
    fn generate_cid(&mut self) -> ConnectionId {
        loop {
            let id = self.any.generate_cid();
            if self.steering.lane_of(&id) == self.lane {
                return id;
            }
        }
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// The lanes of recent newcomers. A handshake begins with two packets, and both may come again.
#[derive(Default)]
pub struct Newcomers {
    recent: HashMap<u64, usize>,
    older: HashMap<u64, usize>,
}

impl Newcomers {
    pub fn lane_of(&self, name: u64) -> Option<usize> {
        self.recent.get(&name).or_else(|| self.older.get(&name)).copied()
    }

    pub fn insert(&mut self, name: u64, lane: usize) {
        if self.recent.len() >= NEWCOMERS_KEPT {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(name, lane);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lanes_ids_lead_to_it_in_both_kinds_of_header() {
        let steering = Steering::new(9);
        for lane in 0..9 {
            let id = steering.generator(lane).generate_cid();
            for header in [&[0x40][..], &[0xe0, 0, 0, 0, 1, 4]] {
                assert_eq!(
                    steering.addressee(&[header, &id, &[7; 30]].concat()),
                    Some(Addressee::Lane(lane))
                );
            }
        }
    }

    #[test]
    fn a_packet_that_ends_within_its_id_has_no_addressee() {
        let (steering, first) = (Steering::new(2), [0xc0, 0, 0, 0, 1, 8, 1, 2, 3, 4, 5, 6, 7, 8]);
        assert!(matches!(steering.addressee(&first), Some(Addressee::Newcomer(..))));
        assert!((0..first.len()).all(|len| steering.addressee(&first[..len]).is_none()));
    }
}
