//! The requests that groups need besides posts and fetches. The engine makes them, and knows nothing of what they mean.

use swarmpost_base::{MailboxId, MessageId, PublicKey, Random, SigningKey};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::{Ask, Context, Standing, Tracker};
use swarmpost_group::{Cause, Wish};
use swarmpost_store::Keys;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::{NotSaved, Op, Refusal, Reply, Request};
use swarmpost_wire::record::{Known, RecordPage};

use super::{Evidence, Groups, Kept, Route};
use crate::Result;

/// A piece of work that has one request open at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TaskName {
    /// Following or changing a group's record.
    Group(PublicKey),
    /// The worker's list of groups, contacts and blocks.
    List,
    /// Looking for answers to invitations.
    Answers,
    /// Sending one notice.
    Notice(i64),
    /// Offering or fetching a person's lock.
    Lock(Address),
    /// The organisation's book.
    Book,
    /// The open shelf of a book that is shut to this device.
    OtherBook(MailboxId),
    /// Fetching what the worker's other devices have sent and read.
    ReadCopies,
    /// Telling them the same.
    WriteCopies,
    /// Sending the answer to a roll call, or its receipt.
    SafetyReply(MessageId),
}

/// Who waits for a piece of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Urgency {
    /// Nobody: only other people can move it on.
    Stuck,
    /// A sync and a fetch, both for as long as its swarm answers.
    Optional,
    /// A sync, and a fetch for as long as its swarm answers.
    #[default]
    Plain,
    /// As [`Urgency::Plain`], but only the calendar calls for it, so it waits while mail is on its way.
    Routine,
    /// A fetch, which is not complete without it.
    Reading,
    /// As [`Urgency::Plain`], but the worker's own mailbox is read first. It hands a group over, perhaps to somebody
    /// whose leave lies there; or it leaves one, and an invitation to a new membership may lie there.
    AfterMail,
    /// As [`Urgency::Plain`], but the worker's own mailbox is read beside its first request, and the next waits briefly
    /// for that. It makes a record, which should shut out any device that was signed out.
    BesideMail,
}

/// What a reply did for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answered {
    /// It has been carried out.
    Done,
    /// It was turned down.
    Refused,
    /// Nothing yet: another admin was first, say.
    Again,
}

/// One request.
pub struct Task {
    /// What it is for.
    pub name: TaskName,
    /// The request.
    pub request: Request,
    /// The key that signs its onion.
    pub key: Option<SigningKey>,
    /// Whether the same bytes may be sent again after a loss.
    pub is_repeatable: bool,
    /// Whether it follows from a write to the worker's own mailbox, so that its time could link the two.
    pub is_sequel: bool,
    pub(super) doubts: u32,
    pub(super) places: Vec<i64>,
    /// What answers that were cut have brought of a record.
    pub(super) earlier: Vec<super::pages::Asked>,
}

impl Task {
    pub(crate) fn new(name: TaskName, mailbox: MailboxId, op: Op, key: Option<SigningKey>) -> Self {
        Self {
            name,
            request: Request { mailbox, op },
            key,
            is_repeatable: true,
            is_sequel: false,
            doubts: 0,
            places: Vec::new(),
            earlier: Vec::new(),
        }
    }

    /// A send that is no group's, and of which no custody is kept.
    pub(crate) fn unrepeatable(name: TaskName, mailbox: MailboxId, op: Op, doubts: u32) -> Self {
        Self { doubts, is_repeatable: false, ..Self::new(name, mailbox, op, None) }
    }

    /// The count that its maker gave it.
    pub(crate) fn doubts(&self) -> u32 {
        self.doubts
    }

    /// What it asks for, if that is a record.
    pub(super) fn known(&self) -> Option<Known> {
        match self.request.op {
            Op::GetRecord(known) | Op::GetRecordFrom(known, _) => Some(known),
            _ => None,
        }
    }
}

impl Groups<'_> {
    /// The work that waits, with the first `notices` notices.
    pub fn tasks(self, notices: usize) -> Result<Vec<(TaskName, Urgency)>> {
        // This goes first, since it may change groups and the list.
        let mut tasks = self.0.staff().tasks()?;
        let mut all = self.all()?;
        all.iter().try_for_each(|kept| self.0.staff().note_group(&kept.tracker.entry.charter))?;
        self.follow_history(&mut all)?;
        self.give_out_room(&mut all)?;
        self.tend_suspicions(&mut all)?;
        let list = self.list_task()?;
        for mut kept in all {
            if kept.tracker.standing() == Standing::Leaving && self.is_drained(&kept)? {
                kept.tracker.leave();
                self.put(&mut kept)?;
            }
            if list.is_none() {
                self.answer(&mut kept)?;
            }
            self.review_sign_outs(&mut kept)?;
            if self.give_back(&kept)? {
                kept = self.get(&kept.key())?.unwrap_or(kept);
            }
            if self.awaits_names(&kept)? {
                continue;
            }
            let needs_key = kept.tracker.draws_key() && self.0.outgoing().has_mail(&MailboxId(kept.key()))?;
            let is_due = self.awaits_locks(&kept, 0)? || kept.tracker.is_due(self.0.wall()) || needs_key;
            if is_due && !self.must_post_first(&kept)? {
                let urgency = match &kept.tracker {
                    tracker if tracker.is_stuck() => Urgency::Stuck,
                    tracker if tracker.holds_up_reading() => Urgency::Reading,
                    tracker if tracker.is_leave_waiting() && !tracker.is_changing() => Urgency::AfterMail,
                    _ if self.is_handing_over(&kept)? => Urgency::AfterMail,
                    _ if self.is_changing_for_others(&kept)? => Urgency::BesideMail,
                    tracker if !tracker.is_busy() && !needs_key => Urgency::Routine,
                    _ => Urgency::Plain,
                };
                tasks.push((TaskName::Group(kept.key()), urgency));
            } else if kept.tracker.waits_for_admin()
                && kept.tracker.can_get_keys()
                && self.0.outgoing().has_mail(&MailboxId(kept.key()))?
            {
                // A mirror that was silent may yet answer, and that changes no record.
                tasks.push((TaskName::Group(kept.key()), Urgency::Stuck));
            }
        }
        tasks.extend(self.0.devices().tend_links(list.is_none())?);
        tasks.extend(self.0.devices().last_read()?);
        tasks.extend(self.0.safety_calls().tasks()?);
        tasks.extend(self.other_book_tasks()?);
        if let Some(task) = list {
            tasks.push((TaskName::List, self.list_urgency(&task)?));
        }
        tasks.extend(self.answers_task()?.map(|task| (task.name, Urgency::Plain)));
        tasks.extend(
            self.notice_places(notices)?.into_iter().map(|place| (TaskName::Notice(place), Urgency::Plain)),
        );
        Ok(tasks)
    }

    /// Has the device look at what no fetch shows: whether its list of groups is still in its swarm, whether its
    /// leaves have been heard, and whether mirrors have made vouching needless.
    pub fn look_again(self) -> Result<()> {
        self.check_list()?;
        self.0.staff().read_book_again()?;
        let is_open = |kept: &Kept| {
            kept.tracker.standing() == Standing::Left
                || kept.tracker.can_get_keys() && kept.tracker.waits_for_admin()
        };
        let all = self.all()?;
        all.iter().try_for_each(|kept| self.ask_other_books_again(kept))?;
        all.into_iter()
            .filter(is_open)
            .try_for_each(|kept| self.update(&kept.key(), |kept| kept.tracker.doubt()))
    }

    /// The next request of a piece of work, unless it is done.
    pub fn task(self, name: TaskName) -> Result<Option<Task>> {
        let task = match name {
            TaskName::Group(key) => self.get(&key)?.map_or(Ok(None), |kept| self.group_task(kept)),
            TaskName::List => self.list_task(),
            TaskName::Answers => self.answers_task(),
            TaskName::Notice(place) => self.notice_task(place),
            TaskName::Lock(person) => self.0.locks().task(person),
            TaskName::Book => self.0.staff().book_task(),
            TaskName::OtherBook(book) => self.other_book_task(book),
            TaskName::ReadCopies => self.0.devices().read_task(),
            TaskName::WriteCopies => self.0.devices().write_task(),
            TaskName::SafetyReply(id) => self.0.safety_calls().task(id),
        };
        task?.map(|task| self.resume(task)).transpose()
    }

    /// Takes the whole answer to a request for a record.
    pub fn take_record(self, task: &Task, pages: Vec<RecordPage>) -> Result<Answered> {
        match (task.name, self.join_pages(task, pages)?) {
            (TaskName::Group(key), Some((known, pages))) => {
                self.take_pages(&key, known, Some(task.doubts), pages)?;
                let is_polling = |tracker: &Tracker| {
                    tracker.awaits_mirror() && !tracker.is_busy() || tracker.gives_admins_time(self.0.wall())
                };
                if let Some(kept) = self.get(&key)?
                    && (self.awaits_locks(&kept, 1)? || is_polling(&kept.tracker))
                {
                    return Ok(Answered::Again);
                }
            }
            (TaskName::List, Some((known, pages))) => self.take_list(task, known, pages)?,
            (TaskName::Lock(person), Some((_, pages))) => {
                return self.0.locks().take_record(person, Some(task.doubts), &pages);
            }
            (TaskName::Book, Some((known, pages))) => {
                self.0.staff().take_book(task.doubts, known, pages)?;
                if self.0.staff().is_polling_book()? {
                    return Ok(Answered::Again);
                }
            }
            (TaskName::OtherBook(book), Some((known, pages))) => {
                self.take_other_book(book, task.doubts, known, pages)?
            }
            _ => {}
        }
        Ok(Answered::Done)
    }

    /// Takes the record with which a swarm answered a fetch that named `known`.
    pub fn take_record_for(self, mailbox: &MailboxId, known: Known, pages: Vec<RecordPage>) -> Result<()> {
        match self.0.db.mailboxes().get(mailbox)?.keys {
            // Only a request for the record itself can go on to the earlier turns.
            Keys::Group(key) if pages.last().is_some_and(|page| page.turns_cut_at().is_some()) => {
                self.update(&key, |kept| kept.tracker.await_turns())
            }
            Keys::Group(key) => self.take_pages(&key, known, None, pages),
            Keys::Person(_) => self.0.locks().take_record(Address(mailbox.0), None, &pages).map(drop),
            _ => Ok(()),
        }
    }

    /// Takes the receipt that came with the answer to an upload.
    pub fn take_receipt(self, key: &PublicKey, receipt: Receipt) -> Result<()> {
        self.step_in(key, |_, cx| cx.archive.take_receipt(Some(receipt)))
    }

    /// Takes any other reply.
    pub fn take_reply(self, task: &Task, reply: &Reply) -> Result<Answered> {
        if matches!(task.name, TaskName::ReadCopies | TaskName::WriteCopies)
            && let Some(answered) = self.0.devices().take_reply(task, reply)?
        {
            return Ok(answered);
        }
        let is_done = matches!(
            reply,
            Reply::RecordPut | Reply::Page(_) | Reply::Probed(_) | Reply::Sent { saved: 1.., .. }
        );
        let is_outdated = matches!(
            reply,
            Reply::Declined(
                Refusal::Stale
                    | Refusal::Behind
                    | Refusal::SlotsMissing
                    | Refusal::NotOwner
                    | Refusal::Lost(_)
            )
        );
        let refusal = match reply {
            Reply::Declined(refusal) | Reply::Sent { rest: Some(NotSaved::Refused(refusal)), .. } => {
                Some(refusal)
            }
            _ => None,
        };
        // These say nothing of the request.
        let refusal = refusal.filter(|refusal| {
            !matches!(
                refusal,
                Refusal::NoQuorum
                    | Refusal::Elsewhere(_)
                    | Refusal::Damaged
                    | Refusal::Busy { .. }
                    | Refusal::AwaitsLocks
            )
        });
        let is_refused = refusal.is_some();
        self.0.changes.borrow_mut().groups = true;
        if let (TaskName::Group(key), Reply::Declined(Refusal::Lost(era))) = (task.name, reply) {
            self.hear_refusal(&key, *era)?;
        }
        match (task.name, &task.request.op, reply) {
            (TaskName::Lock(person), op, _) if is_done || is_refused => {
                return self.0.locks().take_reply(person, op, refusal);
            }
            (TaskName::Book, Op::PutRecord(put), _) if is_done || is_outdated => {
                self.0.staff().book_put_answered(put, is_done)?
            }
            (TaskName::Notice(place), ..) if refusal == Some(&Refusal::Revoked) => {
                return self.notice_met_revocation(place).map(|()| Answered::Done);
            }
            (TaskName::Group(key), Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put), _)
                if is_done && !put.last =>
            {
                self.update(&key, |kept| kept.tracker.piece_taken(put))?;
            }
            (TaskName::Group(key), Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put), _)
                if is_done || is_outdated =>
            {
                self.step_in(&key, |tracker, cx| tracker.put_answered(cx, put, is_done))?;
            }
            (
                TaskName::Group(key),
                Op::PutRecord(put) | Op::PutIn(_, put),
                Reply::Declined(Refusal::RecordFull),
            ) => {
                self.step_in(&key, |tracker, cx| tracker.put_too_large(cx, put))?;
            }
            (TaskName::List, Op::PutRecord(put), _) if is_done || is_outdated => {
                self.list_put_answered(put, is_done)?
            }
            (TaskName::List, Op::Fetch(_), Reply::Page(page)) => self.take_list_mark(page.loss)?,
            (TaskName::Answers, _, Reply::Probed(answered)) => self.take_answers(&task.places, answered)?,
            (TaskName::SafetyReply(id), ..) if is_done || is_refused => {
                self.0.safety_calls().take_outcome(id, refusal.filter(|_| !is_done))?
            }
            (TaskName::Notice(place), ..) if is_done || is_refused => {
                self.notice_answered(place, refusal.filter(|_| !is_done))?
            }
            _ => {}
        }
        // After these a record's writer has something else to try.
        let goes_on = match task.name {
            TaskName::Group(_) => is_outdated || *reply == Reply::Declined(Refusal::RecordFull),
            TaskName::List | TaskName::Book => is_outdated,
            _ => false,
        };
        Ok(match is_done {
            true => Answered::Done,
            false if is_refused && !goes_on => Answered::Refused,
            false => Answered::Again,
        })
    }

    fn take_pages(
        self,
        key: &PublicKey,
        known: Known,
        doubts: Option<u32>,
        pages: Vec<RecordPage>,
    ) -> Result<()> {
        self.note_turns(key, pages.iter().flat_map(RecordPage::turns).collect())?;
        let in_force = pages.first().map(|page| page.record.as_ref().map(|one| one.id()).unwrap_or_default());
        let whole_in = pages.last().and_then(RecordPage::keeping).and_then(|keeping| keeping.whole_in);
        // A swarm gives its record only when it is sure of it, and this one was in force before it was asked.
        let has_gone_back = in_force.is_some_and(|id| id.number <= known.id.number && id != known.id);
        if let Some(kept) = self.get(key)?.filter(|_| has_gone_back) {
            self.suspect(&kept, Evidence::Record)?;
        }
        let was_plain_member =
            self.get(key)?.and_then(|kept| kept.tracker.view).is_some_and(|view| !view.is_admin);
        let was_admin = self.administers(key)?;
        self.step_in(key, |tracker, cx| tracker.take_pages(cx, known, doubts, pages))?;
        self.review_backed_up_record(key)?;
        if self.administers(key)?
            && (!was_admin || in_force != Some(known.id) && self.depends_on_book(key)?)
        {
            self.take_office(key)?;
        }
        if let Some(kept) = self.get(key)? {
            self.recheck_authors(&kept.tracker)?;
            if kept.tracker.view.as_ref().map(|view| view.known.id) == in_force {
                self.hear_whole(key, Evidence::Record)?;
            }
            whole_in.or(kept.tracker.marked_era()).map_or(Ok(()), |era| self.hear_named_era(&kept, era))?;
        }
        self.hear_early_words(key)?;
        self.share_words(key)?;
        self.get(key)?.map_or(Ok(()), |kept| self.place_sign_outs(&kept, was_plain_member))?;
        self.get(key)?.map_or(Ok(()), |kept| self.record_timer(kept))?;
        self.get(key)?.map_or(Ok(()), |kept| self.judge_early_leaves(&kept))
    }

    pub(crate) fn step_in(
        self,
        key: &PublicKey,
        work: impl FnOnce(&mut Tracker, &mut Context<Random>),
    ) -> Result<()> {
        self.get(key)?.map_or(Ok(()), |mut kept| self.step(&mut kept, work))
    }

    /// Whether all that a group could do next is a change that waits for the first read of the list since an upgrade.
    fn awaits_names(self, kept: &Kept) -> Result<bool> {
        Ok(!kept.tracker.is_in_doubt() && kept.tracker.is_changing() && !self.0.are_names_settled()?)
    }

    fn group_task(self, mut kept: Kept) -> Result<Option<Task>> {
        if self.awaits_names(&kept)? {
            return Ok(None);
        }
        let (name, mailbox) = (TaskName::Group(kept.key()), kept.tracker.entry.charter.mailbox);
        let is_announced = kept.tracker.view.as_ref().is_some_and(|view| view.state.announce);
        let posts_wait = is_announced
            && (kept.tracker.awaits_admins() || self.is_suspected(&kept)?)
            && self.0.outgoing().has_mail(&MailboxId(kept.key()))?;
        let awaits_locks = self.awaits_locks(&kept, 0)?;
        let awaits_sign_outs = self.awaits_sign_outs(&kept.key())?;
        let ask = |tracker: &mut Tracker, cx: &mut Context<Random>| {
            if awaits_sign_outs {
                tracker.put_off_new_key();
            }
            if posts_wait && tracker.hold_stepping_down(cx, Cause::PostsWait)
                || tracker.waits_for_admin() && !tracker.is_due(cx.now)
                || awaits_locks && !tracker.is_in_doubt()
            {
                tracker.doubt();
            }
            tracker.ask(cx)
        };
        let next =
            kept.tracker.next_piece(&self.0.pieces(&kept.key())).filter(|_| kept.tracker.is_amid_upload());
        let next = if next.is_some() { next } else { self.step(&mut kept, ask)? };
        Ok(next.map(|ask| match ask {
            Ask::Get(known, doubts) => {
                Task { doubts, ..Task::new(name, mailbox, Op::GetRecord(known), None) }
            }
            Ask::Put(put, key, Some(era)) => Task {
                is_sequel: kept.tracker.is_noting_sign_out(),
                ..Task::new(name, mailbox, Op::PutIn(era, put), Some(key))
            },
            Ask::PutRival(put, key, receipt) => {
                Task::new(name, mailbox, Op::PutRival(receipt, put), Some(key))
            }
            Ask::Put(put, key, None) => Task::new(name, mailbox, Op::PutRecord(put), Some(key)),
        }))
    }

    /// A removal never waits for that.
    fn is_handing_over(self, kept: &Kept) -> Result<bool> {
        if !kept.tracker.is_changing() || kept.tracker.is_amid_upload() {
            return Ok(false);
        }
        let (archive, me) = (self.archive(&kept.key())?, self.0.identity().address());
        Ok(archive.wishes().any(|wish| wish.ousts(&me))
            && !archive.wishes().any(|wish| matches!(wish, Wish::Remove(_))))
    }

    fn is_changing_for_others(self, kept: &Kept) -> Result<bool> {
        Ok(kept.answers_for_others()
            && kept.tracker.is_changing()
            && !kept.tracker.is_amid_upload()
            && self
                .archive(&kept.key())
                .map(|it| it.predates_notes() || it.wishes().any(|wish| *wish != Wish::Renew))?)
    }

    /// Whether an admin who steps down has posts that are free to go, and that only an admin may send.
    fn must_post_first(self, kept: &Kept) -> Result<bool> {
        let queue = MailboxId(kept.key());
        Ok(kept.tracker.posting().is_some_and(|view| view.state.announce)
            && self.is_handing_over(kept)?
            && !self.is_suspected(kept)?
            && self.0.outgoing().has_mail(&queue)?)
    }

    /// Whether a leaver has no change left to make, no question to answer, no word to give, and no post that will go.
    fn is_drained(self, kept: &Kept) -> Result<bool> {
        let queue = MailboxId(kept.key());
        let has_posts = self.0.outgoing().has_mail(&queue)?;
        let can_post = matches!(self.route(&queue)?, Some(Route::Open(..) | Route::Wait))
            || (self.unproved_route(kept)?.is_some() || kept.tracker.waits_for_admin())
                && kept.may_post() != Some(false)
            || kept.tracker.trouble.is_some();
        let is_asked =
            !self.decisions(&queue.0)?.questions.is_empty() || self.question_of_posts(kept)?.is_some();
        let owes_word = self.awaits_own_word(kept)?;
        Ok(!(has_posts && can_post || is_asked || owes_word || kept.must_move || kept.tracker.is_changing()))
    }
}
