//! Giving a shard's leader the mail that only a set-aside log still has. That needs no sender.
//!
//! One log and one parcel at a time. After any failure it starts again, and the leader passes over what it has.
//! It also starts again if the shard loses what it took, which the leader's stub tells as it would tell a sender.

mod old_log;

use std::{collections::BTreeMap, mem, time::Duration};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, Moment, NodeId, ShardId, WallTime};
use swarmpost_map::{Date, EpochName, Epochs, Lives, Map, SavedAt};
use swarmpost_replica::{Lead, SetAside};
use swarmpost_service::{Context, Running};
use swarmpost_wire::custody::{EPOCHS, STUB};
use swarmpost_wire::mail::{Item, NotSaved, Refusal, Reply};

use self::old_log::{OldLog, Receipt};
use crate::peer::{Message, Outcome, Ticket};
use crate::placement::fellows;
use crate::shards::Shards;

const LOOK_GAP: Duration = Duration::from_secs(1);
const ANSWER_WAIT: Duration = Duration::from_secs(4);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// Other logs have their turn once no leader has answered for this long, or for the second if some reading would be lost.
const PATIENCE: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(20)];
const NEVER: Moment = Moment(u64::MAX);

/// A log that cannot be read or marked, or has posts whose records are not back, rests for an eighth of the time that it has
/// waited, within these.
const RESTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];

/// Some of a log's mail, in its order. An empty one only asks for the shard's epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub shard: ShardId,
    /// No leader of an earlier history may take it.
    pub history: u64,
    pub mail: Vec<OldMail>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldMail {
    pub mailbox: MailboxId,
    /// The number of the record that it was posted under, and its tag if the log still shows that.
    pub record: (u32, Option<[u8; 16]>),
    pub saved_at: WallTime,
    /// The first epoch that lacked it.
    pub lost_in: EpochName,
    /// Whether it is from a log's end, which a plain power cut may have left uncommitted.
    pub may_be_unsaved: bool,
    pub item: Item,
}

#[derive(Default)]
pub struct HandOver {
    task: Option<Task>,
    next_look: Moment,
    /// When each log that has been tried may be tried again.
    tried: BTreeMap<String, Moment>,
    /// The logs that have only such posts left.
    resting: BTreeMap<String, OldLog>,
    /// When each log first rested.
    resting_since: BTreeMap<String, Moment>,
    /// For each marked log, the map's epoch in which its receipt was last found good.
    cleared: BTreeMap<String, EpochName>,
    pub items_total: u64,
}

struct Task {
    shard: ShardId,
    name: String,
    /// For a marked log, the map's epoch that has put its receipt in doubt.
    doubted_in: Option<EpochName>,
    /// Once the shard's epochs are known, and while no job has it.
    log: Option<OldLog>,
    mail: Vec<OldMail>,
    /// Stays the same until the parcel is answered, so that a late answer counts.
    ticket: Option<Ticket>,
    /// The leader, going by the last answer.
    hint: Option<NodeId>,
    advanced_at: Moment,
    /// Whether the last answer said that the disks are full.
    is_refused: bool,
    step: Step,
}

enum Step {
    SendAt(Moment),
    /// It brings `None` once the log is spent, and marked so.
    Reading(Running<swarmpost_log::Result<Option<Read>>>),
}

type Read = (OldLog, Vec<OldMail>);

impl HandOver {
    pub fn flush(&mut self, cx: &mut Context<'_>, shards: &mut Shards) {
        let now = cx.now.moment;
        if self.task.is_none() && now >= self.next_look {
            self.next_look = now + LOOK_GAP;
            let (folder, map) = (shards.replicas.set_aside_logs(), &cx.network.map);
            let (mut logs, marked): (Vec<_>, Vec<_>) =
                folder.all().partition(|(_, name)| folder.is_unmarked(name));
            let doubted = self.doubt(&folder, map, &marked);
            logs.extend(marked.into_iter().filter(|(_, name)| doubted.contains_key(name)));
            // Another network's log may be of a shard that this one lacks.
            let foreign = logs.iter().filter(|(shard, _)| shard.0 as usize >= cx.network.map.shards.len());
            self.tried.extend(foreign.map(|(_, name)| (name.clone(), NEVER)));
            let due = |name: &String| self.tried.get(name).copied().unwrap_or_default();
            let next = logs.into_iter().filter(|(_, name)| due(name) <= now);
            self.task = next.min_by_key(|(_, name)| due(name)).map(|(shard, name)| Task {
                shard,
                doubted_in: doubted.get(&name).copied(),
                log: self.resting.remove(&name),
                name,
                mail: Vec::new(),
                ticket: None,
                hint: None,
                advanced_at: now,
                is_refused: false,
                step: Step::SendAt(now),
            });
        }
        let Some(task) = &mut self.task else { return };
        let is_patient = now - task.advanced_at < PATIENCE[usize::from(task.log.is_some())];
        match &mut task.step {
            Step::SendAt(due) if now < *due => return,
            Step::SendAt(_) if is_patient => return task.send(cx, shards),
            // The next task reads the log from its start, which full disks would have it do over and over.
            Step::SendAt(_) if task.is_refused => return self.rest(now, None),
            Step::SendAt(_) => {}
            Step::Reading(job) => match job.take() {
                None => return,
                Some(Ok(Some((log, mail)))) => {
                    (task.log, task.mail, task.advanced_at) = (Some(log), mail, now);
                    return task.send(cx, shards);
                }
                Some(Ok(None)) => {
                    if let Some(epoch) = task.doubted_in {
                        self.cleared.insert(task.name.clone(), epoch);
                    } else {
                        tracing::info!(name = task.name, "a set-aside log's mail has been handed over");
                        self.cleared.remove(&task.name);
                    }
                    self.resting_since.remove(&task.name);
                    self.next_look = now;
                }
                Some(Err(error)) => {
                    tracing::debug!(name = task.name, %error, "a set-aside log's mail cannot be handed over");
                    return self.rest(now, None);
                }
            },
        }
        self.tried.insert(mem::take(&mut task.name), now);
        self.task = None;
    }

    /// Ends the task for a while. The next will go on with `log`.
    fn rest(&mut self, now: Moment, log: Option<OldLog>) {
        let Some(Task { name, .. }) = self.task.take() else { return };
        let waited = now - *self.resting_since.entry(name.clone()).or_insert(now);
        self.tried.insert(name.clone(), now + (waited / 8).clamp(RESTS[0], RESTS[1]));
        self.resting.extend(log.map(|log| (name, log)));
    }

    /// Those of the `marked` logs whose mail the map says may be lost again. Only the leader's epochs can settle that.
    fn doubt(
        &mut self,
        folder: &SetAside,
        map: &Map,
        marked: &[(ShardId, String)],
    ) -> BTreeMap<String, EpochName> {
        let mut doubted = BTreeMap::new();
        for (shard, name) in marked {
            let epochs = map.epochs(*shard);
            if self.cleared.get(name) != Some(&epochs.current())
                && let Ok(is_lost) = is_lost_again(folder, name, &epochs, &map.lives())
            {
                if is_lost { &mut doubted } else { &mut self.cleared }.insert(name.clone(), epochs.current());
            }
        }
        doubted
    }

    /// Whether a log may be left. One that cannot be read now may be read later.
    pub fn is_pending(&self, shards: &Shards) -> bool {
        shards.replicas.set_aside_logs().may_have_unmarked(|name| self.tried.get(name) != Some(&NEVER))
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.task.as_ref().is_some_and(|task| task.ticket == Some(ticket))
    }

    /// Takes the outcome that it [awaits](Self::awaits).
    pub fn hear(&mut self, cx: &mut Context<'_>, shards: &Shards, from: NodeId, outcome: Outcome) {
        let Some(task) = &mut self.task else { return };
        task.step = Step::SendAt(cx.now.moment + RETRY_GAP);
        let (saved, rest, epochs, taken) = match outcome {
            Outcome::Done(Reply::Sent { saved, rest }, extras) => {
                (usize::from(saved), rest, extras.get(EPOCHS), extras.get(STUB).map(|stub| stub.saved))
            }
            Outcome::NotLeader(hint) => return task.hint = hint,
            _ => return,
        };
        (task.ticket, task.hint) = (None, Some(from));
        task.is_refused = rest == Some(NotSaved::Refused(Refusal::DiskFull));
        self.items_total += task.mail.drain(..saved.min(task.mail.len())).len() as u64;
        if saved > 0 || task.mail.is_empty() {
            task.advanced_at = cx.now.moment;
        }
        if rest == Some(NotSaved::Refused(Refusal::Stale))
            && let Some((log, first)) = task.log.as_mut().zip(task.mail.first())
        {
            let mailbox = first.mailbox;
            log.postpone(first);
            task.mail.retain(|mail| mail.mailbox != mailbox || mail.record.0 == 0);
            task.advanced_at = cx.now.moment;
        }
        let Some(epochs) = epochs else { return };
        let (roster, lives) = (&cx.network.roster, cx.network.map.lives());
        let is_lost = |log: &mut OldLog| log.receipt().is_some_and(|it| it.is_void(&epochs, &lives));
        let starts_again = task.log.take_if(is_lost).is_some();
        if let Some(log) = &mut task.log {
            log.taken = taken.or(log.taken);
        }
        if !starts_again && !task.mail.is_empty() {
            return;
        }
        if let Some(log) = task.log.take_if(|log| log.start_round(roster.time(), roster.policy.retention)) {
            return self.rest(cx.now.moment, Some(log));
        }
        let (folder, shard, name, log) =
            (shards.replicas.set_aside_logs(), task.shard, task.name.clone(), task.log.take());
        let (time, wall, is_marked) = (roster.time(), cx.now.wall, task.doubted_in.is_some());
        let job = move || {
            if starts_again || is_marked && is_lost_again(&folder, &name, &epochs, &lives)? {
                folder.unmark(&name)?;
            }
            if is_marked {
                Ok(None)
            } else {
                read_on(&folder, (shard, &name), (log, taken), (&epochs, &lives), (time, wall))
            }
        };
        task.step = Step::Reading(cx.start_job(job));
    }
}

/// Whether a shard with these `epochs` may lack mail of a marked log.
fn is_lost_again(folder: &SetAside, name: &str, epochs: &Epochs, lives: &Lives) -> std::io::Result<bool> {
    let receipt = folder.receipt(name)?.and_then(|bytes| Receipt::read(&bytes));
    Ok(receipt.is_some_and(|receipt| receipt.is_void(epochs, lives)))
}

/// Opens a log if need be, and takes its next step. Blocks.
fn read_on(
    folder: &SetAside,
    (shard, name): (ShardId, &str),
    (log, taken): (Option<OldLog>, Option<SavedAt>),
    (epochs, lives): (&Epochs, &Lives),
    (time, wall): (Date, WallTime),
) -> swarmpost_log::Result<Option<Read>> {
    let log = match log {
        None => match folder.open(shard, name) {
            Err(error @ swarmpost_log::Error::Unreadable(_)) => {
                tracing::warn!(name, %error, "a set-aside log is too damaged to hand anything over");
                // Even an unchecked one stays, since it may have the last copy of something.
                return folder.mark(name, &[]).map(|()| None);
            }
            found => {
                let left = folder.part_mark(name)?.unwrap_or_default();
                found?.map(|(log, _)| {
                    let mut log = OldLog::new(log, &left, name, wall);
                    log.taken = taken;
                    log
                })
            }
        },
        opened => opened,
    };
    match log {
        Some(mut log) if log.has_unnoted_posts() => {
            // A disk with no room for the note must not hold the posts up.
            folder.mark_in_part(name, &log.note_posts_left(time)).ok();
            Ok(Some((log, Vec::new())))
        }
        Some(log) if log.is_needless() => Ok(folder.delete(name).map(|()| None)?),
        None if SetAside::is_unchecked(name) || SetAside::is_end(name) => {
            Ok(folder.delete(name).map(|()| None)?)
        }
        Some(mut log) if !log.is_spent() => log.step(epochs, lives).map(|mail| Some((log, mail))),
        spent => {
            let receipt = spent.and_then(|log| log.receipt()).map(|receipt| receipt.bytes());
            folder.mark(name, &receipt.unwrap_or_default()).map(|()| None)
        }
    }
}

impl Task {
    /// With no leader known, every member is asked. A guess would wait for each that is down.
    fn send(&mut self, cx: &mut Context<'_>, shards: &mut Shards) {
        let (shard, ticket) = (self.shard, *self.ticket.get_or_insert_with(|| Ticket(cx.random.random())));
        let history = cx.network.roster.shards[shard.0 as usize].history;
        let (parcel, hint) = (Parcel { shard, history, mail: self.mail.clone() }, self.hint.take());
        self.step = Step::SendAt(cx.now.moment + ANSWER_WAIT);
        let asked = match shards.replicas.lead(cx.now, shard) {
            Lead::Here { .. } => return shards.take_parcel(cx, (cx.me, ticket), &parcel),
            Lead::At(leader) => vec![leader],
            _ => hint.filter(|hint| *hint != cx.me).map_or_else(|| fellows(cx, shard), |hint| vec![hint]),
        };
        asked.into_iter().for_each(|node| Message::HandOver(ticket, parcel.clone()).send(cx, node));
    }
}
