//! Which log a copy, a tombstone, a watermark or a note of a clean stop belongs to.

use serde::{Deserialize, Serialize};
use swarmpost_base::{NetworkId, NodeId};

use crate::{GroupId, Settings};

/// One unbroken run of a group's log. Accepting a loss starts another. The first is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// Higher than that of every earlier history.
    pub number: u64,
    /// Random, so that it differs even if a number is used twice.
    pub mark: u64,
}

impl History {
    /// Numbers are below this.
    pub const NUMBER_LIMIT: u64 = 1 << 36;

    /// Far above the terms of earlier histories, so that an index and a term name one entry in them all.
    pub fn first_term(self) -> u64 {
        (self.number << 24) + 1
    }
}

/// Whose log it is. Indexes and terms mean nothing under another identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub network: NetworkId,
    pub group: GroupId,
    pub history: History,
    /// The node that keeps this copy.
    pub holder: NodeId,
}

impl Identity {
    pub fn new(settings: &Settings, group: GroupId, history: History) -> Self {
        Self { network: settings.network, group, history, holder: settings.me }
    }

    /// Why what bears this identity is not this node's for `group`, in whatever history.
    pub fn why_foreign(&self, settings: &Settings, group: GroupId) -> Option<String> {
        if self.network != settings.network {
            Some("it belongs to another network".into())
        } else if (self.group, self.holder) != (group, settings.me) {
            Some(format!("it is {}'s copy of {}", self.holder, self.group))
        } else {
            None
        }
    }
}
