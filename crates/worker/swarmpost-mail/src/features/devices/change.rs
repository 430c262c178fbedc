//! What one device tells another, or a backup keeps. Taking a change twice does no harm.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::{Address, Timer};
use swarmpost_group::account::Fact;
use swarmpost_staff::{Entry, Moves};
use swarmpost_store::{Body, Meaning, Record};
use swarmpost_wire::lock::Lock;

use super::history::Stands;
use super::{Devices, Tally};
use crate::features::revisions;
use crate::features::safety_calls::Shared;
use crate::features::timers::Setters;
use crate::groups::staff::Dated;
use crate::letters::hooks::FeatureState;
use crate::letters::outgoing::custody::{Checked, Kept};
use crate::people::contacts::About;
use crate::table::Place;
use crate::{MessageRef, Result};

/// New variants go at the end. A device passes over those that it cannot read.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Message(Box<Carried>),
    /// It follows its message.
    Part {
        conversation: PublicKey,
        of: MessageRef,
        is_new: bool,
        index: u16,
        body: Bytes,
    },
    Read(PublicKey, Vec<MessageId>),
    Timer(PublicKey, Timer),
    /// Its writer has missed some copies, and asks for the recent ones again.
    Missed,
    /// What follows in this batch is history for the device with this ID.
    OnlyFor([u8; 8]),
    Conversation(PublicKey, About),
    /// So that a letter from a device which its sender has signed out stays in doubt.
    Moves(Address, Moves, Dated),
    Facts(Vec<Fact>),
    /// The seeds of the keys that the worker has moved to, and their lock.
    Keys(Vec<[u8; 32]>, Box<Lock>),
    /// The store's blinded names for what was deleted or passed over, so that no swarm brings it back.
    Forgotten(Vec<[u8; 20]>),
    /// What the ID of a sent message stood for, now that it is deleted.
    Meant([u8; 16], Meaning),
    /// A sent message was written under this timer, which its device had yet to hear of.
    LateTimer(PublicKey, MessageId, Timer),
    SafetyCall(Shared),
    /// A message that was shown ahead of a backlog. No program may be handed it before that.
    Ahead(Box<Carried>),
    /// So that a thief's timer can still be undone.
    TimerSetters(PublicKey, Setters),
    /// It follows its message, in place of the parts that hold it.
    LongText(PublicKey, MessageRef, String),
    /// What the stubs that follow have been checked against.
    Custody(Checked),
    /// It follows a sent message, so that this can go again if it is lost.
    Stub(PublicKey, MessageId, Kept),
    /// A group's record, in case its swarm has lost it.
    GroupRecord(PublicKey, Box<swarmpost_wire::held::Held>),
    /// Only earlier backups have it. It now travels as the next does.
    Revision(revisions::Carried),
    /// A new feature needs no variant of its own.
    OfFeature(FeatureState),
    /// Labels' keyed names, each with its ID, so that a message which has been deleted can still be revised.
    Labels(Vec<(MessageId, MessageId)>),
    /// A correction or withdrawal of the worker's own that has been deleted.
    DeletedRevision(Place, revisions::Revision),
    /// Some of a registrar's rows, in case the network has lost its book.
    Staff(Vec<Entry>),
}

impl Change {
    /// What a device that is in use takes of it from a backup. Another's deletion must keep nothing from that one.
    pub fn without_deletion(self, now: WallTime) -> Option<Self> {
        match self {
            _ if self.is_deletion(now) => None,
            // Its text stands in for it, unless its mailbox still brings the whole.
            Self::Message(it)
                if it.record.to.is_none() && matches!(it.record.body, Body::FileDeleted { .. }) =>
            {
                Some(Self::Ahead(it))
            }
            Self::SafetyCall(shared) => shared.without_deletion().map(Self::SafetyCall),
            other => Some(other),
        }
    }

    /// Whether all that it would do `now` is to keep some mail away.
    fn is_deletion(&self, now: WallTime) -> bool {
        match self {
            Self::Message(it) | Self::Ahead(it) => {
                it.timer.is_some_and(|it| it.is_running && it.ends_at <= now)
            }
            other => matches!(
                other,
                Self::Forgotten(_) | Self::Meant(..) | Self::Labels(_) | Self::DeletedRevision(..)
            ),
        }
    }
}

/// A message, with all that its device knows of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Carried {
    pub conversation: PublicKey,
    /// Its place in the order of display.
    pub stands_at: WallTime,
    /// Whether it was received, or has been saved.
    pub is_done: bool,
    pub is_unread: bool,
    /// Whether no program has been handed it.
    pub is_new: bool,
    pub timer: Option<Countdown>,
    /// Earlier releases' records lack their endorsers, and this is the one that is known.
    pub endorser: Option<PublicKey>,
    /// It is last, since its encoding may grow.
    pub record: Record,
}

/// A disappearing message's timer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Countdown {
    pub timer: Timer,
    pub is_running: bool,
    /// If it is not running, the earliest that it can end: nobody will say when it starts.
    pub ends_at: WallTime,
}

/// Changes one after the other, each behind its length.
#[derive(Default)]
pub(super) struct Changes(pub Vec<u8>);

impl Changes {
    pub fn push(&mut self, change: &Change) {
        codec::encode_onto(&Bytes::from(codec::encode(change)), &mut self.0);
    }
}

pub(super) fn decode(mut bytes: &[u8]) -> Vec<Change> {
    let mut changes = Vec::new();
    while let Ok((one, rest)) = codec::decode_prefix::<&[u8]>(bytes) {
        changes.extend(codec::decode::<Change>(one));
        bytes = rest;
    }
    changes
}

impl Devices<'_> {
    /// One that makes no sense is passed over, so that it holds up no other.
    pub(super) fn apply_all(
        self,
        changes: impl IntoIterator<Item = Change>,
        tally: &mut Tally,
    ) -> Result<()> {
        let mut stands = Stands::Next;
        for change in changes {
            if let Change::OnlyFor(_) = change {
                stands = Stands::InHistory;
            }
            self.0.unless_rejected(|| self.apply(change, stands, tally))?;
        }
        Ok(())
    }

    fn apply(self, change: Change, stands: Stands, tally: &mut Tally) -> Result<()> {
        let tx = self.0;
        match change {
            Change::Message(carried) => self.take_message(*carried, stands, tally),
            Change::Ahead(carried) => self.take_message(*carried, Stands::AheadOfBacklog, tally),
            Change::Part { conversation, of, is_new, index, body } => {
                let is_whole = tx.take_carried_part(&conversation, of, is_new, index, &body)?;
                tally.files += u64::from(is_whole);
                Ok(())
            }
            Change::Read(conversation, ids) => {
                ids.into_iter().try_for_each(|id| self.take_mark(&conversation, id))
            }
            Change::Timer(conversation, timer) => tx.timers().merge(&conversation, timer),
            Change::TimerSetters(person, setters) => tx.timers().take_setters(&person, setters),
            Change::LateTimer(conversation, id, timer) => self.take_late_timer(&conversation, id, timer),
            Change::SafetyCall(shared) => tx.safety_calls().take(shared),
            Change::LongText(conversation, of, text) => self.take_long_text(&conversation, of, text),
            Change::Custody(checked) => tx.take_checked_epochs(checked),
            Change::Stub(conversation, id, kept) => {
                tx.find(&conversation, id, true)?.map_or(Ok(()), |row| tx.take_stub(row, kept))
            }
            Change::GroupRecord(key, held) => tx.groups().take_backed_up_record(&key, &held),
            Change::Revision(carried) => tx.take_revision(carried),
            Change::OfFeature(state) => tx.tell(|feature| feature.take_carried(tx, &state)),
            Change::Staff(entries) => tx.staff().take_backed_up(entries),
            Change::Missed => self.owe_recent(),
            Change::OnlyFor(_) => Ok(()),
            Change::Conversation(key, about) => self.take_conversation(&key, about),
            Change::Moves(person, moves, dated) => {
                tx.locks().hear_moves(person, &moves).and_then(|_| tx.staff().take_dated(&person, &dated))
            }
            Change::Facts(facts) => {
                tx.doubt_names(&facts)?;
                tx.groups().take_news(&tx.merge_facts(facts)?)
            }
            Change::Keys(seeds, lock) => tx.locks().take_backed_up(seeds, *lock),
            Change::Forgotten(names) => {
                Ok(names.iter().try_for_each(|name| tx.db.carrying().add_forgotten(name))?)
            }
            Change::Labels(labels) => labels.into_iter().try_for_each(|(name, id)| {
                Ok(tx.db.seen().add_label(name, tx.db.seen().labelled(name)?.unwrap_or(id))?)
            }),
            Change::DeletedRevision(place, revision) => revision.add_at(tx, place),
            Change::Meant(name, _) if tx.db.sent().get(&name)?.is_some() => Ok(()),
            Change::Meant(name, meaning) => {
                Ok(tx.db.sent().put(&name, &Meaning { row: crate::Row(0), ..meaning })?)
            }
        }
    }
}
