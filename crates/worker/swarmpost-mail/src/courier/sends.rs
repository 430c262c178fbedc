//! The outbox and the replies to roll calls, by courier.
//!
//! A courier may drop or reorder any onion. So each onion of heads begins with its mailbox's oldest unconfirmed mail, and
//! whichever are sent, nothing changes places that may not on a link.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX, PARTS_MAX};
use swarmpost_base::{Extras, MailboxId, MessageId};
use swarmpost_map::{EpochName, Map};
use swarmpost_store::Queued;
use swarmpost_wire::courier::CARRIED;
use swarmpost_wire::custody::{AGAIN, CHECKED, Checked, EPOCHS, STUB};
use swarmpost_wire::mail::{ANSWER, Item, NotSaved, Op, Refusal, Reply};

use super::{Briefing, Courier, Errand, Order, Plan, Stage, State};
use crate::jobs::{Answered, Outcome, TaskName};
use crate::letters::outgoing::Carrier;
use crate::{Parcel, Result, Row, Verdict, Way, is_want_of_room};

const PARTS_PER_ONION: usize = 4;
const HEADS_BYTES_MAX: usize = PARTS_PER_ONION * PART_BYTES_MAX;

/// A head or part that a file holds. Its body is not kept, since its message may be deleted.
#[derive(Serialize, Deserialize)]
pub(super) struct Sent {
    place: i64,
    row: Row,
    /// The message at that row, which may be another by the time of the answer.
    message: Option<MessageId>,
    item: Item,
    bytes: usize,
    is_labelled: bool,
    is_question: bool,
}

impl Courier<'_> {
    /// Texts all go, and the files that are chosen for the `room`.
    pub(super) fn plan_sends(self, map: &Map, state: &State, room: usize, plan: &mut Plan) -> Result<()> {
        let (tx, outgoing) = (self.0, self.0.outgoing());
        self.plan_replies(map, plan)?;
        let (urgent, mut seen) = (outgoing.urgent()?.into_iter().map(|(queue, _)| queue), BTreeSet::new());
        let mut open = Vec::new();
        for queue in urgent.chain(outgoing.mailboxes()?).filter(|queue| seen.insert(*queue)) {
            open.extend(self.last_to_go(&queue, state, plan)?.map(|through| (queue, through)));
        }
        let mut chosen = self.choose_files(&open, room)?;
        for (queue, through) in open {
            let files = chosen.remove(&queue).unwrap_or_default();
            for place in &files {
                let parts = self.parts(*place)?;
                let mut batches = parts.chunks(PARTS_PER_ONION);
                batches.try_for_each(|batch| self.order(map, &queue, batch, Stage::Sends, plan))?;
            }
            self.order(map, &queue, &outgoing.questions(&queue)?, Stage::Sends, plan)?;
            let texts = tx.db.outbox().heads(&queue, false, BATCH_ITEMS_MAX)?;
            let texts = Vec::from_iter(texts.into_iter().map(|(place, _)| place).filter(|it| *it <= through));
            let mut rows = BTreeSet::new();
            let late = (!files.is_empty()).then(|| (Stage::LateSends, [&texts[..], &files].concat()));
            for (stage, places) in [(Stage::Sends, texts)].into_iter().chain(late) {
                let heads = self.heads(&queue, places)?;
                rows.extend(heads.iter().filter(|head| !head.is_again()).map(|head| head.row));
                self.order(map, &queue, &heads, stage, plan)?;
            }
            plan.messages += rows.len() as u64;
        }
        plan.briefings.keys().try_for_each(|queue| tx.groups().ask_for_revocations(&queue.0))
    }

    fn plan_replies(self, map: &Map, plan: &mut Plan) -> Result<()> {
        let calls = self.0.safety_calls();
        calls.send_now()?;
        for (name, _) in calls.tasks()? {
            let (TaskName::SafetyReply(id), Some(task)) = (name, self.0.jobs().task(name)?) else { continue };
            let checked = self.0.custody(map).checked(&task.request.mailbox)?;
            let mut extras = carried_in(checked);
            if task.is_answer && calls.last_refusal(id)? == Some(Refusal::MailboxFull) {
                extras.set(ANSWER, &());
            }
            plan.answers += u64::from(task.is_answer);
            let errand = Errand::Reply { name, mailbox: task.request.mailbox, checked };
            plan.orders.push(Order {
                request: task.request,
                extras,
                key: task.key,
                stage: Stage::Sends,
                errand,
            });
        }
        Ok(())
    }

    /// The last place of the mail in `queue` that may go. As on a link, a post to a private group waits for news of
    /// revocations that was asked for after it was written. This file asks, and a later one takes the post.
    fn last_to_go(self, queue: &MailboxId, state: &State, plan: &mut Plan) -> Result<Option<i64>> {
        let (groups, outgoing) = (self.0.groups(), self.0.outgoing());
        let (way, mut through) = (outgoing.way_by(Carrier::Courier, queue)?, Some(i64::MAX));
        if way != Way::Held && groups.needs_news(&queue.0)? {
            let (books, last) = (groups.named_books()?, outgoing.last_place(queue, false)?.unwrap_or(0));
            let briefed = state.briefed.get(queue).filter(|it| it.books == books).map(|it| it.through);
            through = briefed.max(groups.last_to_go_without_news(&queue.0)?);
            plan.briefings.insert(*queue, Briefing { through: last, books });
        }
        Ok(through.filter(|_| way == Way::Open))
    }

    /// All the parts of the file at a place. A swarm gives up parts that wait a day for their head.
    fn parts(self, place: i64) -> Result<Vec<Parcel>> {
        let (outgoing, outbox) = (self.0.outgoing(), self.0.db.outbox());
        let Some(Queued { row, mailbox, .. }) = outbox.at(place)? else { return Ok(Vec::new()) };
        if self.0.db.deliveries().is_asking(row)? {
            self.0.db.deliveries().set_asking(row, false)?;
        }
        outbox.upload_all(row, true)?;
        let uploads = outgoing.unsaved_parts(&mailbox, BATCH_ITEMS_MAX * usize::from(PARTS_MAX))?;
        let own = uploads.into_iter().filter(|upload| upload.place == place);
        own.filter_map(|upload| outgoing.part_parcel(place, upload.index).transpose()).collect()
    }

    /// As many of the heads at `places` as one onion takes, in order.
    fn heads(self, queue: &MailboxId, mut places: Vec<i64>) -> Result<Vec<Parcel>> {
        let awaited = self.0.awaited_text(queue, &places)?.unwrap_or(i64::MAX);
        places.sort_unstable();
        let (mut heads, mut bytes) = (Vec::new(), 0);
        for place in places.into_iter().filter(|place| *place < awaited).take(BATCH_ITEMS_MAX) {
            let Some(head) = self.0.outgoing().head_parcel(queue, place)? else { continue };
            bytes += head.item.body.len();
            if bytes > HEADS_BYTES_MAX {
                break;
            }
            heads.push(head);
        }
        Ok(heads)
    }

    /// One onion of `parcels`, if there are any.
    fn order(
        self,
        map: &Map,
        queue: &MailboxId,
        parcels: &[Parcel],
        stage: Stage,
        plan: &mut Plan,
    ) -> Result<()> {
        let (tx, outgoing) = (self.0, self.0.outgoing());
        let Some(first) = parcels.first() else { return Ok(()) };
        let (mut request, key) = outgoing.request(queue, parcels, false)?;
        let (mailbox, checked) = (request.mailbox, tx.custody(map).checked(&request.mailbox)?);
        let mut extras =
            if first.is_head() { carried_in(checked) } else { Extras::default().with(CARRIED, &()) };
        if first.is_again() {
            extras.set(AGAIN, &());
        }
        outgoing.disguise(first, &mut request, &mut extras)?;
        if !first.is_question {
            outgoing.open_attempt(parcels)?;
            outgoing.close_attempt(parcels, Verdict::Unknown)?;
        }
        let errand = match first.is_head() {
            true => {
                let heads = parcels.iter().map(|head| self.sent(head)).collect::<Result<_>>()?;
                Errand::Heads { queue: *queue, mailbox, checked, heads }
            }
            false => Errand::Parts { queue: *queue, first: self.sent(first)? },
        };
        plan.orders.push(Order { request, extras, key, stage, errand });
        Ok(())
    }

    fn sent(self, head: &Parcel) -> Result<Sent> {
        let Parcel { place, row, is_labelled, is_question, .. } = *head;
        // A notice's stub needs it, since no message holds it.
        let body = if head.is_message() || head.is_dummy() { Bytes::new() } else { head.item.body.clone() };
        let (message, bytes) = (self.0.db.messages().id(row)?, head.item.body.len());
        Ok(Sent { place, row, message, item: Item { body, ..head.item }, bytes, is_labelled, is_question })
    }

    /// A head as it was sent, unless its row or its place is another message's now.
    fn parcel(self, sent: &Sent) -> Result<Option<Parcel>> {
        let Sent { place, row, is_labelled, is_question, .. } = *sent;
        let is_same = self.0.db.messages().id(row)? == sent.message
            && self.0.db.outbox().at(place)?.is_none_or(|queued| queued.row == row);
        let body =
            if sent.item.body.is_empty() { vec![0; sent.bytes].into() } else { sent.item.body.clone() };
        let item = Item { body, ..sent.item };
        Ok(is_same.then_some(Parcel { place, row, item, tried: true, is_labelled, is_question }))
    }

    /// Takes the answer to some heads. Returns how many messages it has newly shown to be saved.
    pub(super) fn take_sent(
        self,
        map: &Map,
        (queue, mailbox): (MailboxId, MailboxId),
        heads: &[Sent],
        (reply, extras): (&Reply, &Extras),
    ) -> Result<u64> {
        let (tx, outgoing) = (self.0, self.0.outgoing());
        let heads = heads.iter().map(|sent| self.parcel(sent)).collect::<Result<Vec<_>>>()?;
        let (saved, refusal) = match reply {
            Reply::Sent { saved, rest: Some(NotSaved::Refused(refusal)) } => {
                (usize::from(*saved), Some(refusal))
            }
            Reply::Sent { saved, .. } => (usize::from(*saved), None),
            Reply::Probed(_) if heads.iter().flatten().all(Parcel::is_dummy) => (heads.len(), None),
            Reply::Declined(refusal) => (0, Some(refusal)),
            Reply::Found(found) => {
                let mut answers =
                    heads.iter().zip(found).filter_map(|(head, found)| Some((head.as_ref()?, *found)));
                return answers.try_for_each(|(head, found)| outgoing.take_answer(head, found)).map(|()| 0);
            }
            _ => (0, None),
        };
        let keep_stub = |head: &Parcel| {
            extras.get(STUB).map_or(Ok(()), |stub| tx.custody(map).keep(queue, mailbox, head, stub))
        };
        let mut count = 0;
        for head in heads.iter().take(saved).flatten() {
            let was_waiting = outgoing.is_waiting(head)?;
            outgoing.mark_saved(head)?;
            if was_waiting {
                keep_stub(head)?;
                count += u64::from(!head.is_again());
            }
        }
        let (Some(refusal), Some(Some(first))) = (refusal, heads.get(saved)) else { return Ok(count) };
        match refusal {
            _ if !outgoing.is_waiting(first)? => {}
            Refusal::IdTaken(other) => outgoing.mark_taken(first, *other).and_then(|()| keep_stub(first))?,
            // The next file has the parts again, and the same trip has read the group's new record.
            Refusal::PartsMissing | Refusal::Stale => {}
            Refusal::Behind if outgoing.record_changed(&queue)? => {}
            _ if tx.groups().take_as_news(&queue, refusal)? => {}
            _ => outgoing.mark_refused(&queue, std::slice::from_ref(first), refusal)?,
        }
        Ok(count)
    }

    /// Takes the answer to some parts. Their head hears any other refusal, but only that parts are missing if there is no room.
    pub(super) fn take_parts_sent(self, queue: &MailboxId, first: &Sent, reply: &Reply) -> Result<()> {
        let outgoing = self.0.outgoing();
        match Outcome(reply).refusal().filter(|it| is_want_of_room(it)).zip(self.parcel(first)?) {
            Some((refusal, part)) if outgoing.is_waiting(&part)? => {
                outgoing.mark_refused(queue, &[part], refusal)
            }
            _ => Ok(()),
        }
    }

    /// The same for the reply to a roll call. Returns whether that was an answer, and is saved.
    pub(super) fn take_replied(
        self,
        map: &Map,
        name: TaskName,
        (reply, extras): (&Reply, &Extras),
    ) -> Result<bool> {
        let (tx, Some(task)) = (self.0, self.0.jobs().task(name)?) else { return Ok(false) };
        let is_saved = tx.jobs().take_reply(&task, reply)? == Answered::Done;
        if let (true, Op::Send(heads), Some(stub)) =
            (is_saved && task.is_repeatable, &task.request.op, extras.get(STUB))
        {
            heads
                .iter()
                .try_for_each(|head| tx.custody(map).keep_notice(task.request.mailbox, head, stub))?;
        }
        Ok(is_saved && task.is_answer)
    }

    /// Hears what a write's answer says of its shard's epochs.
    pub(super) fn hear_epochs(
        self,
        map: &Map,
        mailbox: &MailboxId,
        named: EpochName,
        extras: &Extras,
    ) -> Result<()> {
        extras.get(EPOCHS).map_or(Ok(()), |epochs| self.0.custody(map).hear(mailbox, named, epochs, false))
    }
}

/// A restart of the swarm would otherwise cost a trip. So mail that it has lost may go again behind newer mail.
fn carried_in(epoch: EpochName) -> Extras {
    Extras::default().with(CARRIED, &()).with(CHECKED, &Checked { epoch, is_required: false })
}
