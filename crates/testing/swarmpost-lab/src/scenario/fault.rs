//! What goes wrong in a scenario, and to whom.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Count, Span};

/// One `[[faults]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at: Span,
    pub every: Option<Span>,
    pub until: Option<Span>,
    pub action: FaultAction,
    pub target: Option<Target>,
    #[serde(default)]
    pub count: Count,
    #[serde(rename = "for")]
    pub length: Option<Span>,
    /// For `partition`.
    #[serde(default)]
    pub one_way: bool,
    /// For `rollback`.
    pub age: Option<Span>,
    /// For `slow-disk` and `degrade`.
    pub delay: Option<Span>,
    /// For `degrade`.
    pub loss: Option<f64>,
    /// For `clock`.
    pub by: Option<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultAction {
    Restart,
    Kill,
    PowerLoss,
    Pause,
    Partition,
    Wipe,
    Rollback,
    Corrupt,
    DiskFull,
    SlowDisk,
    Clock,
    Join,
    Leave,
    Destroy,
    Degrade,
    Unreachable,
}

impl fmt::Display for FaultAction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    AnyNode,
    NextNode,
    AnyHost,
    AnySwarm,
    HottestSwarm,
    Leader,
    HottestLeader,
    MovingSwarm,
    SameSwarm,
    Guards,
    SendGuards,
    Middles,
    Directory,
    AnySite,
    Everything,
}
