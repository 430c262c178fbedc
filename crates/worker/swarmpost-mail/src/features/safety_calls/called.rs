//! Whom one of the worker's own calls has asked: its group's members, and those who have gone since its order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, Content, Opened};
use swarmpost_group::EventKind;

use super::heard::Heard;
use super::{Call, Label, SafetyCalls, Step};
use crate::Result;
use crate::social::GROUP_MEMBERS_MAX;
use crate::table::{Kind, Table};

/// By call.
const OUTSETS: Table<Outset> = Table::new(Kind::CallOutset);

/// Where in its group's history a call began.
#[derive(Serialize, Deserialize)]
struct Outset {
    record: u32,
    /// Whether the record still named all who had gone since, when this device read the order.
    is_known: bool,
    /// Whether this device wrote the order, and has yet to see under which record it left.
    awaits_echo: bool,
}

/// Some people, without the caller.
#[derive(Default)]
pub(super) struct People {
    pub named: BTreeSet<Address>,
    /// Whether there are others, whom this device cannot name.
    pub lacks_some: bool,
}

impl SafetyCalls<'_> {
    /// Hears of a call's first post, which was written under that `record` of its group, or else under this device's.
    pub(super) fn note_outset(self, call: &Call, record: Option<u32>) -> Result<()> {
        let awaits_echo = record.is_none();
        let record = record.map_or_else(|| self.record_number(&call.group), Ok)?;
        let gone = self.gone_since(call, record)?;
        OUTSETS.put(self.0, &call.id.0, &Outset { record, is_known: !gone.lacks_some, awaits_echo })?;
        self.note_called(call, gone.named)
    }

    /// Hears that a post of this device's has been met in its group's mailbox. Whoever had gone before an order left was
    /// never called, though the device may not have known that when it was written.
    pub(crate) fn note_echo(self, post: &Opened) -> Result<()> {
        let (tx, Content::Chat { message, .. }) = (self.0, &post.content) else { return Ok(()) };
        let label = Label::parse(message.label.as_deref(), post.stamp.written_at);
        let Some(Label { id, is_first: true, .. }) = label else { return Ok(()) };
        let outset = OUTSETS.get(tx, &id.0)?.filter(|outset| outset.awaits_echo);
        let Some((call, outset)) = self.get((post.from, id))?.zip(outset) else { return Ok(()) };
        let record = post.record.max(outset.record);
        OUTSETS.put(tx, &id.0, &Outset { record, awaits_echo: false, ..outset })?;
        if record == outset.record {
            return Ok(());
        }
        let called = &self.members(&call)?.named | &self.gone_since(&call, record)?.named;
        let gone = self.gone_since(&call, outset.record)?.named;
        gone.difference(&called).try_for_each(|person| self.note_uncalled(id, *person))
    }

    pub(super) fn note_called(self, call: &Call, people: BTreeSet<Address>) -> Result<()> {
        let called = |person| Heard { was_called: true, ..Heard::nothing_from(person) };
        people.into_iter().try_for_each(|person| self.merge_heard(call.id, called(person)).map(drop))
    }

    /// Those who have left its group or been removed since a call began. Some of them may be back.
    pub(super) fn departed(self, call: &Call) -> Result<People> {
        let Some(outset) = OUTSETS.get(self.0, &call.id.0)? else {
            // A backup brings the called with their call.
            let has_start = call.posts.iter().any(|(it, _)| it.step().is_none_or(|it| it == Step::Start));
            return Ok(People {
                lacks_some: !has_start && !self.was_started_here(call.id)?,
                ..People::default()
            });
        };
        Ok(People { lacks_some: !outset.is_known, ..self.gone_since(call, outset.record)? })
    }

    fn gone_since(self, call: &Call, record: u32) -> Result<People> {
        if self.record_number(&call.group)? <= record {
            return Ok(People::default());
        }
        let steps = self.steps(&call.group)?;
        let lacks_some = steps.first().is_none_or(|first| first.number > record + 1);
        let mut gone = People { lacks_some, ..People::default() };
        for event in steps.into_iter().filter(|step| step.number > record).flat_map(|step| step.events) {
            if matches!(event.kind, EventKind::Removed | EventKind::Left) {
                gone.named.extend(event.people.into_iter().filter(|person| *person != call.caller));
                gone.lacks_some |= event.others > 0;
            }
        }
        Ok(gone)
    }

    pub(super) fn members(self, call: &Call) -> Result<People> {
        let named = BTreeSet::from_iter(self.0.members(&call.group, GROUP_MEMBERS_MAX)?);
        let mut members =
            if named.is_empty() { self.members_by_roll(call)? } else { People { named, lacks_some: false } };
        members.named.remove(&call.caller);
        Ok(members)
    }

    /// Only an admin can list a large group. Anybody else can test an address against its roll, and knows its count.
    fn members_by_roll(self, call: &Call) -> Result<People> {
        let (tx, heard) = (self.0, self.heard(call.id)?);
        let kept = tx.groups().get(&call.group)?;
        let mut named = BTreeSet::from_iter(tx.team_addresses(&call.group)?);
        match kept.as_ref().map_or(Ok(None), |kept| tx.groups().roll(kept))? {
            Some(roll) => {
                let events = self.steps(&call.group)?.into_iter().flat_map(|step| step.events);
                named.extend(events.flat_map(|event| event.people).chain(heard.iter().map(|it| it.person)));
                named.extend(tx.admins(&call.group)?.into_iter().chain(tx.staff().revoked()?));
                named.retain(|person| roll.names(person) && roll.has_now(person));
            }
            None => named.extend(heard.iter().filter(|it| it.was_called).map(|it| it.person)),
        }
        named.insert(call.caller);
        let count = kept.and_then(|kept| kept.tracker.view).map_or(0, |view| view.state.count);
        Ok(People { lacks_some: named.len() < count as usize, named })
    }

    fn record_number(self, group: &PublicKey) -> Result<u32> {
        let view = self.0.groups().get(group)?.and_then(|kept| kept.tracker.view);
        Ok(view.map_or(0, |view| view.known.id.number))
    }

    /// The changes that a group's record still lists, oldest first.
    pub(super) fn steps(self, group: &PublicKey) -> Result<Vec<swarmpost_group::Step>> {
        let groups = self.0.groups();
        let opened = groups.get(group)?.map_or(Ok(None), |kept| groups.opened(&kept))?;
        Ok(opened.map(|group| group.steps()).unwrap_or_default())
    }
}
