//! The lines of a history. `docs/testing/histories.md` defines each field. Times are seconds on the driver's clock.
#![allow(missing_docs)]

use serde::{Deserialize, Serialize};

/// One line.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Record {
    Run(Run),
    Worker(Worker),
    Send(Send),
    Fetch(Fetch),
    Show(Show),
    /// The same for a picture at 640 pixels.
    Legible(Show),
    /// All of a message has reached a mime, which stores nothing. That stands for its delivery in the waits alone.
    Arrive(Show),
    Deliver(Deliver),
    Online(Online),
    Path(Path),
    Fault(Fault),
    Unreachable(Window),
    /// These mailboxes' shard was changing members.
    Moving(Window),
    /// The swarm that a mailbox is reported under.
    Placement {
        mailbox: String,
        swarm: String,
    },
    /// Where a node runs, and whether it relays.
    Node {
        node: String,
        host: String,
        #[serde(default, skip_serializing_if = "is_false")]
        relay: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        duty: Option<Duty>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        site: Option<String>,
    },
    Cost(Cost),
    Lateness(Lateness),
    /// A fault that the rules spared a node.
    Skip {
        action: String,
        node: String,
        reason: String,
    },
    /// Something that makes the run fail: a fault not applied, a crashed node, a drain that did not end.
    Problem {
        text: String,
    },
    Note {
        text: String,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub scenario: String,
    pub retention: f64,
    pub measure_from: f64,
    pub measure_to: f64,
    /// The most that two drivers' clocks may differ.
    #[serde(default)]
    pub clock_error: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Worker {
    pub client: String,
    pub class: String,
    pub mailbox: String,
    pub address: String,
    pub rtt: f64,
    pub up_kbit: f64,
    pub down_kbit: f64,
    /// Whether it reads by any means other than push.
    #[serde(default, skip_serializing_if = "is_false")]
    pub polls: bool,
    /// Whether it never crashes, and its link has no trouble but a little loss.
    #[serde(default, skip_serializing_if = "is_false")]
    pub steady: bool,
    /// If it is thin, the class of whole workers for which it stands in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thin_of: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Send {
    pub client: String,
    pub mailbox: String,
    pub id: String,
    pub digest: String,
    /// The size of what the user handed over.
    pub bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<String>,
    /// The size of what the recipient ends up with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_bytes: Option<u64>,
    pub due: f64,
    pub start: f64,
    pub end: f64,
    pub result: SendResult,
    pub attempts: u32,
    /// Loaded before the run: checked, but in no figure.
    #[serde(default, skip_serializing_if = "is_false")]
    pub backlog: bool,
    /// An acknowledged ID, sent again.
    #[serde(default, skip_serializing_if = "is_false")]
    pub resend: bool,
    #[serde(default, skip_serializing_if = "is_false")]
    pub urgent: bool,
    /// Rises in the order that this client's messages entered its outbox.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SendResult {
    Acked,
    Refused,
    #[default]
    Unknown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fetch {
    pub client: String,
    pub mailbox: String,
    pub cursor: Option<String>,
    pub next: Option<String>,
    pub start: f64,
    pub end: f64,
    pub result: FetchResult,
    #[serde(default)]
    pub more: bool,
    #[serde(default)]
    pub expired: u64,
    #[serde(default)]
    pub messages: Vec<Message>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub push: bool,
    #[serde(default, rename = "final", skip_serializing_if = "is_false")]
    pub last_drain: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FetchResult {
    #[default]
    Ok,
    Failed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Message {
    pub id: String,
    pub digest: String,
}

/// The first moment at which a client's store held a message's text and, for a picture, a preview or the whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Show {
    pub client: String,
    pub mailbox: String,
    pub id: String,
    pub end: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deliver {
    pub client: String,
    pub mailbox: String,
    pub id: String,
    pub digest: String,
    pub end: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Online {
    pub client: String,
    pub start: f64,
    pub end: f64,
    pub up_bytes: u64,
    pub down_bytes: u64,
    /// Up and down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packets: Option<[u64; 2]>,
    /// When the first connection was set up, and the bytes both ways until then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled: Option<(f64, u64)>,
}

/// What a relay does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    Read,
    Send,
    Middle,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Path {
    /// The duty of its guard.
    pub kind: Option<Duty>,
    pub client: String,
    pub mailbox: String,
    pub hops: Vec<String>,
    pub holders: Vec<String>,
    pub start: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub action: String,
    pub nodes: Vec<String>,
    pub start: f64,
    /// `None` if it was never undone.
    pub end: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub mailboxes: Vec<String>,
    pub start: f64,
    pub end: f64,
}

/// What one machine's nodes used during the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub nodes: u64,
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    pub live_bytes: u64,
    pub copy_bytes: u64,
}

/// How late one driver process ran its schedule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lateness {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    /// For each class in it: how long a client's every step waited for its turn, on average, in the worst second.
    #[serde(default)]
    pub turn_waits: std::collections::BTreeMap<String, f64>,
}

fn is_false(flag: &bool) -> bool {
    !flag
}
