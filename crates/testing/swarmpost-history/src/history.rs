//! A whole history in memory, grouped by mailbox. Names become numbers, because a fleet's has ten million lines.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use crate::record::{self, Cost, FetchResult, Lateness, Record, Run, SendResult};

/// The largest message that counts as text.
pub const TEXT_BYTES_MAX: u64 = 8000;

/// Stands for a string in [`Names`].
pub type Name = u32;

#[derive(Default)]
pub struct Names {
    numbers: HashMap<Arc<str>, Name>,
    texts: Vec<Arc<str>>,
}

impl Names {
    fn number(&mut self, text: &str) -> Name {
        if let Some(&name) = self.numbers.get(text) {
            return name;
        }
        let (name, text) = (self.texts.len() as Name, Arc::<str>::from(text));
        self.numbers.insert(text.clone(), name);
        self.texts.push(text);
        name
    }

    pub fn text(&self, name: Name) -> &str {
        &self.texts[name as usize]
    }
}

/// Records, in any order.
#[derive(Default)]
pub struct History {
    pub(crate) names: Names,
    pub(crate) run: Option<Run>,
    pub(crate) workers: HashMap<Name, Worker>,
    /// For each class of thin workers, that of the whole ones.
    pub(crate) thin: BTreeMap<String, String>,
    pub(crate) spells: HashMap<Name, Vec<Spell>>,
    pub(crate) mailboxes: BTreeMap<Name, Mailbox>,
    pub(crate) paths: Vec<record::Path>,
    pub(crate) hosts: HashMap<String, String>,
    pub(crate) relays: BTreeMap<String, Option<record::Duty>>,
    pub(crate) faults: Vec<record::Fault>,
    pub(crate) cost: Cost,
    pub(crate) lateness: Lateness,
    pub(crate) skips: Vec<String>,
    pub(crate) problems: Vec<String>,
    pub(crate) notes: BTreeSet<String>,
}

pub struct Worker {
    pub class: Name,
    pub mailbox: Name,
    pub rtt: f64,
    pub up_kbit: f64,
    pub down_kbit: f64,
    pub polls: bool,
    pub is_steady: bool,
}

pub struct Spell {
    pub start: f64,
    pub end: f64,
    pub bytes: u64,
    pub packets: Option<[u64; 2]>,
    pub settled: Option<(f64, u64)>,
}

#[derive(Default)]
pub struct Mailbox {
    pub sends: Vec<Send>,
    pub messages: HashMap<Name, Message>,
    pub pages: Vec<Page>,
    pub failures: Vec<FailedFetch>,
    pub showings: Vec<Showing>,
    pub sketches: Vec<Showing>,
    pub arrivals: Vec<Showing>,
    pub deliveries: Vec<Delivery>,
    pub unreachable: Vec<(f64, f64)>,
    pub moving: Vec<(f64, f64)>,
    pub swarm: Option<Name>,
}

pub struct Send {
    pub client: Name,
    pub id: Name,
    pub bytes: u64,
    pub due: f64,
    pub start: f64,
    pub end: f64,
    pub result: SendResult,
    pub attempts: u32,
    pub backlog: bool,
    pub resend: bool,
    pub written: Option<u64>,
}

/// All the sends of one ID, taken together. The sender and digest are the earliest one's.
pub struct Message {
    pub client: Name,
    pub digest: u64,
    pub bytes: u64,
    pub due: f64,
    pub start: f64,
    pub acked: Option<f64>,
    pub always_refused: bool,
    pub backlog: bool,
}

pub struct Page {
    pub client: Name,
    pub cursor: Option<Name>,
    pub next: Option<Name>,
    pub start: f64,
    pub end: f64,
    pub more: bool,
    pub push: bool,
    pub last_drain: bool,
    pub expired: u64,
    pub messages: Box<[(Name, u64)]>,
}

pub struct FailedFetch {
    pub client: Name,
    pub start: f64,
    pub cause: Name,
}

pub struct Showing {
    pub client: Name,
    pub id: Name,
    pub end: f64,
}

pub struct Delivery {
    pub client: Name,
    pub id: Name,
    pub digest: u64,
    pub end: f64,
}

impl History {
    /// Takes one record.
    pub fn add(&mut self, record: Record) {
        match record {
            Record::Run(run) => self.run = Some(run),
            Record::Worker(record::Worker {
                client,
                class,
                mailbox,
                rtt,
                up_kbit,
                down_kbit,
                polls,
                steady: is_steady,
                thin_of,
                ..
            }) => {
                self.thin.extend(thin_of.map(|whole| (class.clone(), whole)));
                let [client, class, mailbox] = [client, class, mailbox].map(|text| self.names.number(&text));
                self.workers
                    .insert(client, Worker { class, mailbox, rtt, up_kbit, down_kbit, polls, is_steady });
            }
            Record::Send(send) => self.add_send(send),
            Record::Fetch(fetch) => self.add_fetch(fetch),
            Record::Show(record::Show { client, mailbox, id, end }) => {
                let [client, id] = [client, id].map(|text| self.names.number(&text));
                self.mailbox(&mailbox).showings.push(Showing { client, id, end });
            }
            Record::Legible(record::Show { client, mailbox, id, end }) => {
                let [client, id] = [client, id].map(|text| self.names.number(&text));
                self.mailbox(&mailbox).sketches.push(Showing { client, id, end });
            }
            Record::Arrive(record::Show { client, mailbox, id, end }) => {
                let [client, id] = [client, id].map(|text| self.names.number(&text));
                self.mailbox(&mailbox).arrivals.push(Showing { client, id, end });
            }
            Record::Deliver(record::Deliver { client, mailbox, id, digest, end }) => {
                let [client, id] = [client, id].map(|text| self.names.number(&text));
                self.mailbox(&mailbox).deliveries.push(Delivery {
                    client,
                    id,
                    digest: shorten(&digest),
                    end,
                });
            }
            Record::Online(record::Online { client, start, end, up_bytes, down_bytes, packets, settled }) => {
                let spell = Spell { start, end, bytes: up_bytes + down_bytes, packets, settled };
                self.spells.entry(self.names.number(&client)).or_default().push(spell);
            }
            Record::Path(path) => self.paths.push(path),
            Record::Fault(fault) => self.faults.push(fault),
            Record::Unreachable(record::Window { mailboxes, start, end }) => {
                mailboxes.iter().for_each(|mailbox| self.mailbox(mailbox).unreachable.push((start, end)));
            }
            Record::Moving(record::Window { mailboxes, start, end }) => {
                mailboxes.iter().for_each(|mailbox| self.mailbox(mailbox).moving.push((start, end)));
            }
            Record::Placement { mailbox, swarm } => {
                self.mailbox(&mailbox).swarm = Some(self.names.number(&swarm))
            }
            Record::Node { node, host, relay, duty, .. } => {
                self.relays.extend(relay.then(|| (node.clone(), duty)));
                self.hosts.insert(node, host);
            }
            Record::Cost(cost) => {
                self.cost.nodes += cost.nodes;
                self.cost.cpu_seconds += cost.cpu_seconds;
                self.cost.peak_memory_bytes += cost.peak_memory_bytes;
                self.cost.live_bytes += cost.live_bytes;
                self.cost.copy_bytes += cost.copy_bytes;
            }
            Record::Lateness(Lateness { p50, p99, max, turn_waits }) => {
                let worst = &mut self.lateness;
                (worst.p50, worst.p99, worst.max) =
                    (worst.p50.max(p50), worst.p99.max(p99), worst.max.max(max));
                for (class, wait) in turn_waits {
                    let longest = worst.turn_waits.entry(class).or_default();
                    *longest = longest.max(wait);
                }
            }
            Record::Skip { action, node, reason } => self.skips.push(format!("{action} of {node}: {reason}")),
            Record::Problem { text } => self.problems.push(text),
            Record::Note { text } => drop(self.notes.insert(text)),
        }
    }

    fn add_send(&mut self, send: record::Send) {
        let record::Send { bytes, due, start, end, result, attempts, backlog, resend, written, .. } = send;
        let [client, id] = [&send.client, &send.id].map(|text| self.names.number(text));
        let mailbox = self.mailbox(&send.mailbox);
        mailbox.sends.push(Send {
            client,
            id,
            bytes,
            due,
            start,
            end,
            result,
            attempts,
            backlog,
            resend,
            written,
        });

        let acked = (result == SendResult::Acked).then_some(end);
        let always_refused = result == SendResult::Refused;
        let mut message = Message {
            client,
            digest: shorten(&send.digest),
            bytes,
            due,
            start,
            acked,
            always_refused,
            backlog,
        };
        if let Some(other) = mailbox.messages.remove(&id) {
            let acked = acked.into_iter().chain(other.acked).min_by(f64::total_cmp);
            let always_refused = always_refused && other.always_refused;
            message = Message { acked, always_refused, ..if other.start <= start { other } else { message } };
        }
        mailbox.messages.insert(id, message);
    }

    fn add_fetch(&mut self, fetch: record::Fetch) {
        let record::Fetch { start, end, more, push, last_drain, expired, .. } = fetch;
        let client = self.names.number(&fetch.client);
        if fetch.result == FetchResult::Failed {
            let cause = self.names.number(fetch.cause.as_deref().unwrap_or("unstated"));
            return self.mailbox(&fetch.mailbox).failures.push(FailedFetch { client, start, cause });
        }
        let [cursor, next] = [fetch.cursor, fetch.next].map(|text| Some(self.names.number(&text?)));
        let messages =
            fetch.messages.iter().map(|item| (self.names.number(&item.id), shorten(&item.digest))).collect();
        let page = Page { client, cursor, next, start, end, more, push, last_drain, expired, messages };
        self.mailbox(&fetch.mailbox).pages.push(page);
    }

    fn mailbox(&mut self, name: &str) -> &mut Mailbox {
        self.mailboxes.entry(self.names.number(name)).or_default()
    }
}

fn shorten(digest: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    digest.hash(&mut hasher);
    hasher.finish()
}
