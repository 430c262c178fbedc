//! What the operator asks of the directory. Only the operator's key is answered. Every request is safe to repeat.

use std::{io, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, PublicKey, ShardId, codec};
use swarmpost_map::{Contact, Duty, History, NodeCard, PassRecord};
use swarmpost_wire::report::{Call, decode_call, encode_call};

pub use crate::changes::{Change, ChangeLog};
pub use crate::status::{
    CopyStatus, Move, NodeStatus, Outlook, RelayShortage, ShardStatus, Status, SwarmStatus, some,
};

/// The most cards in one [`Request::Admit`].
pub const CARDS_MAX: usize = 2_500;

/// The refusal of any other key.
pub(crate) const NOT_THE_OPERATOR: &str = "only the operator's key may do that";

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
    /// Makes guards accept one more pass.
    AddPass(PassRecord),
    /// Makes guards refuse the pass of this epoch.
    RevokePass(u32),
    /// Changes the settings that are given.
    SetPolicy {
        /// See [`swarmpost_map::Policy::retention`].
        retention: Option<Duration>,
        /// See [`swarmpost_map::Policy::replace_after`].
        replace_after: Option<Duration>,
        /// See [`swarmpost_map::Policy::mailbox_bytes_max`].
        mailbox_bytes_max: Option<u64>,
        /// See [`swarmpost_map::Policy::copy_bytes_per_second`].
        copy_bytes_per_second: Option<u64>,
    },
    /// Lets a directory with too many bad disks elect a leader from whatever logs remain. Every node must hear it.
    AcceptDirectoryLoss,
    /// As [`Request::Status`], once every node has reported afresh or has had two seconds to.
    RollCall,
    /// Makes `key` the only one that is answered. A repeat by the old key is therefore refused.
    ReplaceOperator {
        /// The new key.
        key: PublicKey,
        /// A pass that derives from it, since it cannot work out the earlier ones.
        pass: PassRecord,
    },
    /// Sets or removes [`swarmpost_map::Roster::monitor`].
    SetMonitor(Option<PublicKey>),
    /// Sets or removes [`swarmpost_map::About::dns_name`].
    SetDnsName(Option<String>),
    /// As [`Request::RollCall`], but any directory node answers. It is for when there is no leader.
    Survey,
    /// Takes these nodes off the roster now, whatever they hold and whether or not they run.
    Evict(Vec<NodeId>),
    /// Begins a new history of maps, which holders of lost maps then follow.
    NewHistory(History),
    /// Answered by [`Response::Log`].
    Log,
    /// Answered by [`Response::HasLog`], by any directory node, for itself.
    HasLog,
    /// Has one directory node with no log, and no leader, begin one from the fleet's newest map.
    FoundDirectory,
    /// As [`Request::Admit`], but new relay hosts get this duty, in place of the one most needed.
    AdmitAs(Duty, Vec<NodeCard>),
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
    /// The leader can change nothing yet, for this reason.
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
    let request = request.to_call();
    let mut untried: Vec<_> = directory.iter().rev().copied().collect();
    let mut tried = Vec::new();
    let mut trouble = "no directory node is known".to_owned();
    while let Some(contact) = untried.pop() {
        if tried.contains(&contact) {
            continue;
        }
        tried.push(contact);
        let answer = call(contact, request.clone()).await;
        match answer.and_then(|answer| decode_call(&answer).map_err(io::Error::other)) {
            Ok(Answer::Good(response)) => {
                directory.retain(|known| *known != contact);
                directory.insert(0, contact);
                return Ok(response);
            }
            Ok(Answer::Refused(reason)) => return Err(AdminError::Refused(reason)),
            Ok(Answer::NotYet(reason)) => return Err(AdminError::Unavailable(reason)),
            Ok(Answer::Elsewhere(leader)) => {
                trouble = "it has no leader that is ready".to_owned();
                untried.extend(leader);
            }
            Err(error) => trouble = format!("{}: {error}", contact.address),
        }
    }
    Err(AdminError::Unavailable(trouble))
}

impl Request {
    /// Whether it changes nothing, so that the key for monitoring may ask it.
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Status | Self::RollCall | Self::Survey | Self::Network { .. })
    }

    /// The bytes of the call, for a driver that cannot use [`ask`].
    pub fn to_call(&self) -> Bytes {
        encode_call(&Call::Admin(codec::encode(self).into()))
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
