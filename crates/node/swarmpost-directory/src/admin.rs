//! What the operator asks of the directory. Only the operator's key is answered. Every request is safe to repeat.

use std::collections::BTreeMap;
use std::{io, iter};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, ShardId, SigningKey, codec};
use swarmpost_facts::{Decision, Fact};
use swarmpost_map::{Contact, Duty, Endorsement, History, Network, NodeCard, Roster};
use swarmpost_wire::deposits::{Deposit, Deposits};
use swarmpost_wire::report::{Call, Reached, decode_call, encode_call};

pub use crate::changes::{Change, ChangeLog};
pub use crate::site_status::{SiteStatus, Stoppage};
pub use crate::status::{
    CopyStatus, Move, NodeStatus, Outlook, RelayShortage, ShardStatus, Status, SwarmStatus, some,
};

/// The most cards in one [`Request::Admit`].
pub const CARDS_MAX: usize = 2_500;

/// Half of the longest request.
const BATCH_BYTES: usize = 512 << 10;

/// The refusal of any other key.
pub const NOT_THE_OPERATOR: &str = "only the operator's key may do that";

/// How the refusal of a malformed request begins.
pub(crate) const UNREADABLE: &str = "the request is unreadable";
/// The refusal of a history that was made for an earlier map.
pub const CHANGED_MEANWHILE: &str = "the network has changed meanwhile; ask again";
/// In the refusal of a retirement, before the replacements that may only be starting.
pub const NOT_WORKING_YET: &str = "Not working yet";

/// A request. One that changes something is answered once the change is committed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered by [`Response::Status`] at once, from reports that may be seconds old.
    Status,
    /// Answered by [`Response::Network`], by any directory node.
    Network {
        /// The version in hand, or 0.
        from_version: u64,
    },
    /// Admits all of these nodes or none, or follows known ones' newer cards. Answered by [`Response::Admitted`].
    Admit(Vec<NodeCard>),
    /// Starts to retire these nodes. Each leaves the roster, and exits, once nothing needs it.
    Retire(Vec<NodeId>),
    /// Takes back the retirement of nodes that have not yet left.
    CancelRetire(Vec<NodeId>),
    /// Replaces silent nodes now, without waiting for `replace_after`.
    DeclareLost(Vec<NodeId>),
    /// Lets shards serve again from whatever copies remain. Refused unless each is [`Outlook::Stranded`].
    AcceptLoss(Vec<ShardId>),
    /// Lets a directory with too many bad disks elect a leader from whatever logs remain. Every node must hear it.
    AcceptDirectoryLoss,
    /// As [`Request::Status`], once every node has reported afresh or has had two seconds to.
    RollCall,
    /// As [`Request::RollCall`], but any directory node answers. It is for when there is no leader.
    Survey,
    /// Answered by [`Response::Log`].
    Log,
    /// Answered by [`Response::HasLog`], by any directory node, for itself.
    HasLog,
    /// Has one directory node with no log, and no leader, begin one from the fleet's newest map.
    FoundDirectory,
    /// As [`Request::Admit`], but new relay hosts get this duty, in place of the one most needed.
    AdmitAs(Duty, Vec<NodeCard>),
    /// Answered by [`Response::Overloaded`].
    Overloaded,
    /// Answered by [`Response::Committed`].
    Committed,
    /// Has one directory node hear nothing from these others for a minute, so that they cannot lead while they are evicted.
    Shun(Vec<NodeId>),
    /// Asks the members for these entries, which were once committed. Answered by [`Response::Compared`].
    Compare(BTreeMap<ShardId, Reached>),
    /// Begins a new history of maps, which holders of lost maps then follow. The operator has seen this version, which fast
    /// clocks may have numbered.
    NewHistory(u64, History),
    /// Says that the nodes' files were only moved, so that shards may go on though the directory's files are copies.
    Resume,
    /// Answered by [`Response::Facts`].
    Facts {
        /// The digest of the caller's own.
        unless: [u8; 32],
        /// How many it has been given so far.
        skip: u64,
    },
    /// Carries out all of these new decisions, or none. With none, it only waits until every node has the newest map.
    Decide(Vec<Fact>),
    /// Adds earlier decisions that the directory lacks.
    Merge(Vec<Fact>),
    /// Answered by [`Response::HasRunSinceNewHistory`].
    HasRunSinceNewHistory,
    /// Has one directory node sign [`swarmpost_map::Network::reseated`], and publish that if it makes a majority. The signers
    /// that are dropped must have been declared lost. Answered by [`Response::Endorsed`].
    Reseat {
        /// The version that it follows.
        base: u64,
        /// It names the new signers.
        history: History,
        /// By those that have been asked so far.
        endorsements: Vec<Endorsement>,
    },
    /// Answered by [`Response::Deposits`], by any directory node.
    Deposits {
        /// The shards that are asked about, with the digests of the deposits that the caller has seen.
        seen: BTreeMap<ShardId, u64>,
        /// Where the last answer cut the first of those shards short.
        after: Option<Deposit>,
    },
    /// Adds to one directory node's deposits, and has it tell the shard.
    Deposit(ShardId, Vec<Deposit>),
    /// An encoded request, with the operator's signature on what it does. See [`Request::warranted`].
    Warranted(Fact, Bytes),
}

/// Some of the directory's facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FactsPage {
    /// The next few, oldest first, until there are no more. `None` if the caller has just the same.
    pub facts: Option<Vec<Fact>>,
    /// Whether the directory knows that no node has a newer map.
    pub is_sure: bool,
}

/// Splits `facts` into runs that each fit in a request or an answer.
pub fn batches(mut facts: &[Fact]) -> impl Iterator<Item = &[Fact]> {
    iter::from_fn(move || {
        let batch = facts.split_off(..first_batch(facts).count())?;
        (!batch.is_empty()).then_some(batch)
    })
}

pub(crate) fn first_batch<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> impl Iterator<Item = &'a Fact> {
    let mut bytes = 0;
    facts.into_iter().take_while(move |fact| {
        let fits = bytes < BATCH_BYTES;
        bytes += codec::encoded_len(fact);
        fits
    })
}

/// A good answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The change is made.
    Done,
    /// The number of each card, in order.
    Admitted(Vec<NodeId>),
    /// How the network stands.
    Status(Box<Status>),
    /// An update for [`swarmpost_map::Network::updated`], or `None` if there is nothing newer.
    Network(Option<Bytes>),
    /// The nodes will be declared lost once these others have reported or are declared lost too. See [`Status::awaited`].
    Awaiting(Vec<NodeId>),
    /// Whether the node has a copy of the directory's log.
    HasLog(bool),
    /// What the operator has changed.
    Log(ChangeLog),
    /// The nodes that keep turning requests away, for want of room that all workers share.
    Overloaded(Vec<NodeId>),
    /// The history and the last committed index of each shard that has a leader, and whose voters are all current.
    Committed(BTreeMap<ShardId, (u64, u64)>),
    /// What the members say of the entries. A shard with no clear answer is in neither part.
    Compared {
        /// The shards whose leader and most of whose voters lack theirs.
        lacking: Vec<ShardId>,
        /// The last committed entry of each shard whose leader lacks none.
        reached: BTreeMap<ShardId, Reached>,
    },
    /// The operator's decisions.
    Facts(FactsPage),
    /// Whether some directory process has been running at every moment since the present history began. If so, the directory
    /// cannot have been restored since.
    HasRunSinceNewHistory(bool),
    /// The node's own signature.
    Endorsed(Endorsement),
    /// A page of sealed locks.
    Deposits {
        /// The first shards that have news. If there are none, that was all.
        news: BTreeMap<ShardId, Deposits>,
        /// Whether the last of them has more.
        is_cut: bool,
    },
}

/// Why there was no good answer.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// Nothing was changed, and asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// No leader answered. A change may or may not have been made; ask again.
    #[error("the directory is not answering: {0}")]
    Unavailable(String),
}

/// What crosses the wire in answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Good(Response),
    Refused(String),
    /// Ask the leader, if one is known, or try again soon.
    Elsewhere(Option<Contact>),
    /// Nothing can be changed yet, for this reason.
    NotYet(String),
}

/// Asks the nodes of `directory` in turn, once, and follows redirects. `call` makes one call with the operator's key.
///
/// The node that answered is moved to the front, so the next request goes straight to it.
pub async fn ask<Answered: Future<Output = io::Result<Bytes>>>(
    directory: &mut Vec<Contact>,
    request: &Request,
    mut call: impl FnMut(Contact, Bytes) -> Answered,
) -> Result<Response, AdminError> {
    let mut inquiry = Inquiry::new(request);
    for first in directory.clone() {
        if let Some((contact, response)) = inquiry.ask_from(first, &mut call).await? {
            directory.retain(|known| *known != contact);
            directory.insert(0, contact);
            return Ok(response);
        }
    }
    Err(inquiry.give_up())
}

/// One request on its way round the directory's nodes, each of which is asked at most once.
pub struct Inquiry {
    request: Bytes,
    tried: Vec<Contact>,
    /// Why there is no answer so far. What a node has said counts for more than another's silence.
    put_off: Option<String>,
    is_leaderless: bool,
    silence: Option<String>,
}

impl Inquiry {
    /// Nobody has been asked yet.
    pub fn new(request: &Request) -> Self {
        Self {
            request: request.to_call(),
            tried: Vec::new(),
            put_off: None,
            is_leaderless: false,
            silence: None,
        }
    }

    /// Asks `first`, and follows redirects. Returns who answered and what, or `None` if another node should be tried.
    pub async fn ask_from<Answered: Future<Output = io::Result<Bytes>>>(
        &mut self,
        first: Contact,
        mut call: impl FnMut(Contact, Bytes) -> Answered,
    ) -> Result<Option<(Contact, Response)>, AdminError> {
        let mut next = Some(first);
        while let Some(contact) = next.take().filter(|contact| !self.tried.contains(contact)) {
            self.tried.push(contact);
            let answer = call(contact, self.request.clone()).await;
            match answer.and_then(|answer| decode_call(&answer).map_err(io::Error::other)) {
                Ok(Answer::Good(response)) => return Ok(Some((contact, response))),
                Ok(Answer::Refused(reason)) => return Err(AdminError::Refused(reason)),
                Ok(Answer::NotYet(reason)) => self.put_off = Some(reason),
                Ok(Answer::Elsewhere(leader)) => (self.is_leaderless, next) = (true, leader),
                Err(error) => self.note_silence(contact, &error),
            }
        }
        Ok(None)
    }

    /// `contact` could not be reached.
    pub fn note_silence(&mut self, contact: Contact, error: &io::Error) {
        self.silence = Some(format!("{}: {error}", contact.address));
    }

    /// Whether every node that was tried has been silent.
    pub fn is_unheard(&self) -> bool {
        self.put_off.is_none() && !self.is_leaderless
    }

    /// There is nobody left to ask.
    pub fn give_up(self) -> AdminError {
        let leaderless = self.is_leaderless.then(|| "it has no leader that is ready".to_owned());
        let trouble = self.put_off.or(leaderless).or(self.silence);
        AdminError::Unavailable(trouble.unwrap_or_else(|| "no directory node is known".to_owned()))
    }
}

impl Request {
    /// Whether it changes nothing, so that the key for monitoring may ask it.
    pub fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Status
                | Self::RollCall
                | Self::Survey
                | Self::Overloaded
                | Self::Committed
                | Self::Compare(_)
                | Self::Network { .. }
        )
    }

    /// Whether the directory's signers want the operator's signature on it.
    pub fn needs_warrant(&self) -> bool {
        matches!(self, Self::Admit(_) | Self::AdmitAs(..) | Self::Retire(_) | Self::AcceptLoss(_))
    }

    /// This request, with any signature that it needs. `network` says what its numbers mean.
    pub fn warranted(&self, key: &SigningKey, salt: &[u8; 32], network: &Network) -> Self {
        let Roster { nodes, shards: plans, .. } = &network.roster;
        let decision = match self {
            Self::Admit(cards) | Self::AdmitAs(_, cards) => {
                let serials = BTreeMap::from_iter(nodes.values().map(|it| (it.contact.key, it.serial)));
                let news = cards.iter().filter(|card| serials.get(&card.contact.key) < Some(&card.serial));
                Decision::Admit(news.map(Into::into).collect())
            }
            Self::Retire(leavers) => Decision::Retire(
                leavers.iter().filter_map(|it| Some(nodes.get(it)?.contact.key.into())).collect(),
            ),
            Self::AcceptLoss(shards) => Decision::GiveUp {
                last_restore: network.map.about.last_restore(),
                histories: shards
                    .iter()
                    .filter_map(|it| Some((*it, plans.get(it.0 as usize)?.history)))
                    .collect(),
            },
            _ => return self.clone(),
        };
        Self::Warranted(Fact::timeless(key, salt, &decision), codec::encode(self).into())
    }

    /// Reads a request, and takes off its warrant.
    pub(crate) fn decode(bytes: &[u8]) -> Result<(Self, Option<Fact>), codec::DecodeError> {
        Ok(match codec::decode(bytes)? {
            Self::Warranted(warrant, request) => (codec::decode(&request)?, Some(warrant)),
            request => (request, None),
        })
    }

    /// The bytes of the call, for a driver that cannot use [`ask`].
    pub fn to_call(&self) -> Bytes {
        encode_call(&Call::Admin(codec::encode(self).into()))
    }
}

impl From<Status> for Answer {
    fn from(status: Status) -> Self {
        Self::Good(Response::Status(Box::new(status)))
    }
}

impl Response {
    /// Reads one node's answer to [`Request::to_call`]. A node that does not lead is `Unavailable`.
    pub fn from_answer(answer: &[u8]) -> Result<Self, AdminError> {
        match decode_call(answer).map_err(|error| AdminError::Unavailable(error.to_string()))? {
            Answer::Good(response) => Ok(response),
            Answer::Refused(reason) => Err(AdminError::Refused(reason)),
            Answer::NotYet(reason) => Err(AdminError::Unavailable(reason)),
            Answer::Elsewhere(_) => Err(AdminError::Unavailable("this node does not lead".to_owned())),
        }
    }
}
