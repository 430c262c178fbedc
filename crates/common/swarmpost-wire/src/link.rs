//! What a worker and its guard say to each other.
//!
//! A link starts with a [`Greeting`] and carries [`Notice`]s back. Each [`Onion`] opens a stream of [`Down`] frames.

use std::cmp::Ordering;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::BRANCH_FRAMES_MAX;
use swarmpost_base::{NodeId, PublicKey, codec};
use swarmpost_map::{Contact, Duty, Pass};

use crate::LEVEL;
use crate::mail::Op;

/// How often a guard shows that it is there, while one of the link's onions is open. Mail must be visible within 5 s, and
/// the rest of that is for asking again and moving to another guard.
pub const PULSE_GAP: Duration = Duration::from_secs(4);
/// The same for a browser, whose knocks and handshakes take several round trips more.
pub const BROWSER_PULSE_GAP: Duration = Duration::from_secs(3);
/// How often a worker sends something, which is enough to hold a NAT's mapping open.
pub const KEEP_ALIVE_GAP: Duration = Duration::from_secs(25);
/// The most that is committed to a TCP link at once, and so the most that a small message waits behind. The other end
/// can read none of it before it has it all.
pub const TCP_BATCH_BYTES: usize = 4096;

/// The largest payload, or first reply, that is worth sending twice.
pub const TWICE_BYTES_MAX: usize = 1024;

/// How long a follower lets its guard be silent before it takes a pulse for missed.
pub fn pulse_missed_after(gap: Duration, rtt: Duration) -> Duration {
    gap + Duration::from_millis(80) + rtt / 4
}

/// How long a worker in line, who has been told of this wait, keeps quiet. A long wait is broken up, since a NAT may
/// forget the worker, and the guard may die.
pub fn next_word_after(wait_ms: u32) -> Duration {
    let wait = Duration::from_millis(wait_ms.into());
    (wait / 2).clamp(PULSE_GAP, 3 * PULSE_GAP).min(wait.max(PULSE_GAP / 4))
}

/// The link that a request takes. Whatever can cause a push goes by a send link, with the probes that belong to it.
pub fn duty_of(op: &Op) -> Duty {
    match op {
        Op::Send(_)
        | Op::Probe(_)
        | Op::Find(_)
        | Op::Retired
        | Op::PostIn { .. }
        | Op::PutRecord(_)
        | Op::PutIn(..)
        | Op::PutRival(..)
        | Op::Lock(_) => Duty::Send,
        Op::Fetch(_) | Op::Parts(_) | Op::Drop { .. } | Op::GetRecord(_) | Op::GetRecordFrom(..) => {
            Duty::Read
        }
    }
}

/// Whom a worker dials.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// A relay from the map or the invite.
    Relay {
        /// The key that must answer.
        key: PublicKey,
        /// In the order in which to try them.
        addresses: Vec<SocketAddr>,
    },
    /// Whoever answers at a name and port. It is asked only for the map, which is signed, and is not shown the pass.
    Name(String),
}

impl From<Contact> for Target {
    fn from(Contact { key, address }: Contact) -> Self {
        Self::Relay { key, addresses: vec![address] }
    }
}

/// Why a dial failed or a link ended. A later one says more than an earlier.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// No packet could leave.
    #[error(
        "this device has no route to the relays' addresses: it is offline, or has only IPv6 where they have only IPv4"
    )]
    NoRoute,
    /// Packets left, and none came back.
    #[error("no relay answers by UDP or TCP: the network blocks them, or this link is down or very slow")]
    Silence,
    /// The connection was refused or closed.
    #[error("the relays refuse or close the connection")]
    HungUp,
    /// A link came up, and then passed small packets alone.
    #[error("the network passes only small packets")]
    Stalled,
    /// A link over QUIC was given up for one over TCP.
    #[error("TCP is to be used in place of UDP")]
    LeftForTcp,
    /// Something answered that does not speak TLS, or wants a certificate.
    #[error(
        "a web server answers at a relay's address: sign in to this network in a browser, if it has a portal"
    )]
    Portal,
    /// The key was not the pinned one.
    #[error("another key answers at a relay's address: the link is intercepted, or the relay has moved")]
    AnotherKey,
    /// With the variable that names the proxy, and what went wrong.
    #[error("the proxy cannot be used, and nothing is sent round it ({0})")]
    Proxy(String),
    /// The link works, and this is what the swarm answers.
    #[error("{}. If that lasts, tell the operator", crate::mail::Refusal::AwaitsLocks)]
    AwaitsLocks,
    /// The guard speaks a lower level of the protocol.
    #[error(
        "the network's relays run an older Swarmpost than this device. Mail waits here until the operator updates them"
    )]
    OlderGuard,
}

/// One of a process's worker links. The number means nothing outside that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    const NUMBER_BITS: u32 = 40;

    /// A guard's link. The low 24 bits of `source` are the same for links that come from one place.
    pub fn from_source(source: u64, number: u64) -> Self {
        Self(source << Self::NUMBER_BITS | number)
    }

    /// The first of the range of links that come from the same place. It does not say where that is.
    pub fn source(self) -> Self {
        Self::from_source(self.0 >> Self::NUMBER_BITS, 0)
    }

    /// The last of that range.
    pub fn source_end(self) -> Self {
        Self(self.0 | ((1 << Self::NUMBER_BITS) - 1))
    }
}

/// One onion's stream within its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// The worker's first words. Onions may follow at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// From the invite.
    pub pass: Pass,
    /// What the link is for.
    pub duty: Duty,
    /// The version of the worker's map, or 0 if it has none. `None` if its other link brings the map.
    pub map_version: Option<u64>,
    /// Whether the worker has just lost a read link that worked. It has had its turn, and goes to the front of a line.
    pub is_returning: bool,
}

/// A link's first frame.
///
/// Its layout never changes, so that a guard of any level can refuse it in words that the worker knows. A guard from
/// before 0.7.0 reads a hello with a wrong pass, and so carries none of the onions that follow. Whatever a later level
/// adds goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    inverted_pass: [u8; 16],
    duty: Duty,
    map_version: Option<u64>,
    /// With [`Self::HAS_LEVEL`] set, and perhaps [`Self::IS_RETURNING`].
    start_bytes: u32,
    level: u8,
    start_hash: [u8; 15],
}

impl Greeting {
    const HAS_LEVEL: u32 = 1 << 28;
    const IS_RETURNING: u32 = 1 << 29;

    /// Says `hello`, and asks only for the rest of the update that begins with `map_start`.
    pub fn new(hello: Hello, map_start: &[u8]) -> Self {
        let (Hello { pass, duty, map_version, is_returning }, start) = (hello, MapStart::of(map_start));
        Self {
            inverted_pass: pass.0.map(|byte| !byte),
            duty,
            map_version,
            start_bytes: start.bytes | Self::HAS_LEVEL | if is_returning { Self::IS_RETURNING } else { 0 },
            level: LEVEL,
            start_hash: start.hash,
        }
    }

    /// What a first frame says, or the refusal that its sender will understand.
    pub fn read(frame: &[u8]) -> Result<(Hello, MapStart), Notice> {
        let greeting = codec::decode_prefix::<Self>(frame).ok().map(|(greeting, _)| greeting);
        let it = greeting.filter(|it| it.start_bytes & Self::HAS_LEVEL != 0).ok_or(Notice::NoLevel)?;
        if it.level != LEVEL {
            return Err(Notice::OtherLevel(LEVEL));
        }
        let pass = Pass(it.inverted_pass.map(|byte| !byte));
        let start = MapStart { bytes: it.start_bytes % Self::HAS_LEVEL, hash: it.start_hash };
        let is_returning = it.start_bytes & Self::IS_RETURNING != 0;
        Ok((Hello { pass, duty: it.duty, map_version: it.map_version, is_returning }, start))
    }
}

/// Names the start of an update that an earlier link brought before it was cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MapStart {
    bytes: u32,
    hash: [u8; 15],
}

impl MapStart {
    fn of(start: &[u8]) -> Self {
        let mut hash = [0; 15];
        blake3::Hasher::new().update(start).finalize_xof().fill(&mut hash);
        Self { bytes: start.len() as u32, hash }
    }

    /// Leaves out of an update what the worker has of it, if it has any.
    pub fn shorten(self, notice: Notice) -> Notice {
        let bytes = self.bytes as usize;
        let is_start = |start: &[u8]| bytes > 0 && Self::of(start) == self;
        match notice {
            Notice::Map(update) if update.get(..bytes).is_some_and(is_start) => {
                Notice::MapRest(update.slice(bytes..))
            }
            other => other,
        }
    }
}

/// What a guard says unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The pass is good. A [`Notice::Map`] follows if `map_version` is newer than the worker's.
    Welcome {
        /// The version of the guard's map.
        map_version: u64,
    },
    /// A signed update from the worker's version to the guard's.
    Map(Bytes),
    /// One end is from before 0.7.0, and takes this for a bad pass. The link closes. Its place never changes.
    NoLevel,
    /// The guard is full or stopping. Use another, or come back later.
    GoAway {
        /// The least wait before dialling this guard again.
        retry_after_ms: u32,
    },
    /// The relay takes no onions on this link. A guard still sends a newer [`Notice::Map`], and then the link closes.
    WrongDuty,
    /// A full guard closes its longest silent send link. Dial again only with something to send.
    Idle,
    /// In place of a [`Notice::Map`] that begins with the worker's [`MapStart`]: the rest of it.
    MapRest(Bytes),
    /// The guard speaks this level, and the worker another. The link closes. Its place never changes.
    OtherLevel(u8),
    /// The pass is unknown or revoked. The link closes.
    BadPass,
    /// Whether the guard is cut off from most of the network, or in a slow site. It still takes onions, but another may
    /// do better. A new link is told before its [`Notice::Welcome`].
    Hampered(bool),
    /// A read guard that has run for only a few seconds says so, before its [`Notice::Welcome`].
    Started {
        /// How long ago.
        ago_ms: u16,
    },
    /// Whether most of the guard's middles reach a quorum of every swarm, so that a send needs no probe. A new link is told
    /// before its [`Notice::Welcome`], unless that has never been so.
    AllClear(bool),
    /// The read guard is crowded, and the worker waits in line. The next word comes [in good time](next_word_after).
    /// A dial over QUIC hears this before it is up.
    InLine {
        /// About how long.
        wait_ms: u32,
    },
}

impl Notice {
    /// The wait in line is over.
    pub const TURN: Self = Self::InLine { wait_ms: 0 };

    /// If `encoded` is the start of a notice with an update: whether that is only its rest, and its bytes so far.
    pub fn map_so_far(encoded: &[u8]) -> Option<(bool, &[u8])> {
        const MAP_VARIANT: u32 = 1;
        const MAP_REST_VARIANT: u32 = 6;
        match codec::decode_prefix::<(u32, usize)>(encoded).ok()? {
            ((variant @ (MAP_VARIANT | MAP_REST_VARIANT), _), bytes) => {
                Some((variant == MAP_REST_VARIANT, bytes))
            }
            _ => None,
        }
    }
}

/// A request as its guard sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onion {
    /// Its turn on the link, both ways.
    pub priority: Priority,
    /// Whether its packets are sent twice, and those of its first reply if that is small. Only the guard gets the copy.
    pub twice: bool,
    /// The guard tries these in turn until one answers.
    pub routes: Vec<Route>,
    /// The same bytes serve every route.
    pub payload: Bytes,
}

impl Onion {
    /// One with no route. A read guard keeps its stream open until something beyond it comes back, or a middle is lost.
    pub fn watch() -> Self {
        Self { priority: Priority::Newest, twice: false, routes: Vec::new(), payload: Bytes::new() }
    }

    /// One with no route, which the guard answers with the frames that it claims, in order.
    pub fn claiming(claim: &Claim, priority: Priority) -> Self {
        Self { priority, payload: codec::encode(claim).into(), ..Self::watch() }
    }

    /// What it claims, if it is one of those.
    pub fn claim(&self) -> Option<Claim> {
        let is_for_guard = self.routes.is_empty() && self.payload.len() <= Claim::BYTES_MAX;
        is_for_guard.then(|| codec::decode(&self.payload).ok())?
    }
}

/// What both ends of a link call an onion: the start of its payload. Each numbers its streams in its own way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OnionName(pub [u8; 6]);

impl OnionName {
    /// That of the onion with this payload.
    pub fn of(payload: &[u8]) -> Self {
        Self(payload.first_chunk().copied().unwrap_or_default())
    }
}

/// Asks a guard for frames of the [branch](crate::peer::BackOf::Branch) that it holds. It gives each frame once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The onion whose circuit has branched.
    pub onion: OnionName,
    /// Runs of the branch's frames, counted from 0, in rising order.
    pub frames: Vec<Range<u16>>,
}

impl Claim {
    const BYTES_MAX: usize = 2 * BRANCH_FRAMES_MAX + 16;

    /// Whether it names some frames, in order, and none that cannot be.
    pub fn is_valid(&self) -> bool {
        self.frames.iter().all(|run| run.start < run.end)
            && self.frames.is_sorted_by(|run, next| run.end <= next.start)
            && self.frames.last().is_some_and(|run| usize::from(run.end) <= BRANCH_FRAMES_MAX)
    }
}

/// Which streams have a link first: texts, the newest, groups, the backlog, parts. Within each, the oldest stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// The worker's own newest mail, and all that follows it.
    Newest,
    /// Parts of attachments, and housekeeping. Last of all.
    Part,
    /// What the worker is waiting for now, such as a text on its way out. First of all.
    Text,
    /// Older heads. After the newest, and before parts.
    Backlog,
    /// The newest posts of groups, and their records. After the worker's own newest mail.
    Group,
    /// Pictures' sketches. After a backlog, even one that had to be asked for again, and before other parts.
    Sketch,
    /// Voice notes. After a backlog, and before any sketch, even one that was asked for earlier.
    Voice,
}

impl Priority {
    /// The variants stand in their order on the wire, which is not their order on the link.
    fn rank(self) -> u8 {
        match self {
            Self::Text => 0,
            Self::Newest => 1,
            Self::Group => 2,
            Self::Backlog => 3,
            Self::Voice => 4,
            Self::Sketch => 5,
            Self::Part => 6,
        }
    }
}

/// The lesser goes first.
impl Ord for Priority {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Priority {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Bytes a second that a device's link carries, with headers. `None` until it has been measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rates {
    /// Towards the guards.
    pub up: Option<u64>,
    /// From them.
    pub down: Option<u64>,
}

/// What a network has been found to do to a device's links, short of blocking them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interference {
    /// The bytes a second that UDP got, while TCP was far faster.
    pub udp_rate: Option<u32>,
    /// The same where many packets were dropped, and TCP was no faster.
    pub policed_rate: Option<u32>,
    /// About how many bytes a UDP flow carries before it is cut.
    pub udp_flow_bytes: Option<u64>,
    /// The same for a TCP connection.
    pub tcp_flow_bytes: Option<u64>,
}

impl Interference {
    /// With what `earlier` has and this lacks.
    pub fn or(self, earlier: Self) -> Self {
        Self {
            udp_rate: self.udp_rate.or(earlier.udp_rate),
            policed_rate: self.policed_rate.or(earlier.policed_rate),
            udp_flow_bytes: self.udp_flow_bytes.or(earlier.udp_flow_bytes),
            tcp_flow_bytes: self.tcp_flow_bytes.or(earlier.tcp_flow_bytes),
        }
    }
}

/// One way to a swarm member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The next hop.
    pub middle: NodeId,
    /// Sealed to the middle, with the member's header sealed inside.
    pub header: Bytes,
}

/// A frame from the guard on one onion's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down {
    /// The guard has sent the payload on one more route, after the first. A refusal is certain only without these.
    Spare,
    /// Sealed bytes. All of a stream's replies come by one route.
    Reply {
        /// That route's place in [`Onion::routes`].
        route: u8,
        /// The frame.
        sealed: Bytes,
        /// Whether the stream ends here.
        last: bool,
    },
    /// The stream ends without a last reply.
    Broken(Breakage),
    /// The guard has the onion, which came with a spare route or must wait. It may say so again.
    Taken {
        /// How long the worker need not retry. Any spare leaves by then.
        spare_after_ms: u16,
    },
    /// The stream's replies stand in line at the middle, so pauses between them are to be expected.
    Delayed,
}

impl Down {
    /// Whether nothing follows it on its stream.
    pub fn ends_stream(&self) -> bool {
        matches!(self, Self::Reply { last: true, .. } | Self::Broken(_))
    }
}

/// Why a guard gave up on a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Breakage {
    /// Nothing left the guard: no middle on offer is known and reachable.
    NoRoute,
    /// Nothing left the guard: the link is over its limits, or the relays are behind.
    Busy {
        /// The least wait before another try.
        retry_after_ms: u32,
    },
    /// The payload left the guard, and then the middle failed or fell silent.
    Lost,
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELLO: Hello =
        Hello { pass: Pass([1; 16]), duty: Duty::Read, map_version: Some(3), is_returning: true };
    /// A hello and the start of an update, as 0.6.0 writes and reads them.
    type WithoutLevel = ([u8; 16], Duty, Option<u64>, u32, [u8; 16]);

    #[test]
    fn a_guard_from_before_levels_reads_a_hello_with_a_wrong_pass() {
        let frame = codec::encode(&Greeting::new(HELLO, b"start"));
        let (pass, ..) = codec::decode::<WithoutLevel>(&frame).unwrap();
        assert_ne!(pass, HELLO.pass.0);
        assert_eq!(Greeting::read(&frame), Ok((HELLO, MapStart::of(b"start"))));
    }

    #[test]
    fn each_other_level_gets_the_refusal_that_it_knows() {
        let refusal = |frame: Vec<u8>| codec::encode(&Greeting::read(&frame).unwrap_err());
        let old: WithoutLevel = (HELLO.pass.0, Duty::Read, Some(3), 1 << 27, [LEVEL; 16]);
        assert_eq!(refusal(codec::encode(&old)), [2]);
        assert_eq!(refusal(codec::encode(&(HELLO.pass, Duty::Send, None::<u64>))), [2]);
        for level in [LEVEL - 1, LEVEL + 1] {
            let other = Greeting { level, ..Greeting::new(HELLO, &[]) };
            assert_eq!(refusal(codec::encode(&(other, "and more"))), [7, LEVEL]);
        }
    }
}
