//! When a group needs a request besides posts and fetches, and which.

use swarmpost_base::{MailboxId, PublicKey, Random};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::{Ask, Context, Standing, Tracker, is_time_to_repeat};
use swarmpost_group::{Cause, Wish};
use swarmpost_store::Keys;
use swarmpost_wire::keeping::Receipt;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, RecordPage};

use super::{Evidence, Groups, Kept, OUT_IN, Route, Task, TaskName, Urgency, setting};
use crate::{Error, Result};

impl Groups<'_> {
    /// The work that waits for groups and the list, with the first `notices` notices.
    pub(crate) fn tasks(self, notices: usize) -> Result<Vec<(TaskName, Urgency)>> {
        self.judge_suspects()?;
        let (mut tasks, mut all) = (Vec::new(), self.all()?);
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
            self.read_unlisted(&kept)?;
            if self.give_back(&kept)? {
                kept = self.get(&kept.key())?.unwrap_or(kept);
            }
            if self.is_put_off(&kept)? {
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
        // A link waits until the list has all that the new device will need.
        tasks.extend(self.0.devices().tend_links(list.is_none())?);
        tasks.extend(self.other_book_tasks()?.chain(self.check_tasks()?));
        if let Some(task) = list {
            tasks.push((TaskName::List, self.list_urgency(&task)?));
        }
        tasks.extend(self.answers_task()?.map(|task| (task.name, Urgency::Plain)));
        tasks.extend(
            self.notice_places(notices)?.into_iter().map(|place| (TaskName::Notice(place), Urgency::Plain)),
        );
        Ok(tasks)
    }

    /// Has the device look at what no mailbox shows: whether its list has changed or been lost, and likewise the book.
    pub fn look_for_news(self) -> Result<()> {
        self.0.list_withdrawals()?;
        self.check_list().and_then(|()| self.0.staff().check_book())
    }

    /// Has it look at what its own changes wait for: whether its leaves have been heard, and whether mirrors have made
    /// vouching needless.
    pub fn look_again(self) -> Result<()> {
        if self.0.staff().is_registrar()? {
            self.0.staff().read_book_again()?;
        }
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

    /// Takes the record with which a swarm answered a fetch that named `known`. Returns the new one, if the fetch goes on
    /// under it: the device would otherwise only ask the same again, with the same key.
    pub fn take_record_for(
        self,
        mailbox: &MailboxId,
        known: Known,
        pages: Vec<RecordPage>,
    ) -> Result<Option<Known>> {
        let way = || {
            let followed = self.0.incoming().mailbox(mailbox)?;
            Ok::<_, Error>(followed.map(|it| (it.record, it.key.public(), it.in_order, it.cursor)))
        };
        let (before, new) = (way()?, pages.first().and_then(|page| page.record.as_ref()));
        let (next, reader) = new.map(|new| (Known { id: new.id(), ..known }, new.record.reader)).unzip();
        let same = before
            .filter(|&(record, key, ..)| record == Some(known) && Some(key) == reader)
            .map(|(_, key, in_order, cursor)| (next, key, in_order, cursor));
        match self.0.db.mailboxes().get(mailbox)?.keys {
            // Only a request for the record itself can go on to the earlier turns.
            Keys::Group(key) if pages.last().is_some_and(|page| page.turns_cut_at().is_some()) => {
                self.update(&key, |kept| kept.tracker.await_turns())
            }
            Keys::Group(key) => self.take_pages(&key, known, None, pages),
            Keys::Person(_) => self.0.locks().take_record(Address(mailbox.0), None, &pages).map(drop),
            _ => Ok(()),
        }?;
        let goes_on = same.is_some() && same == way()? && self.0.db.mailboxes().is_reading(mailbox)?;
        Ok(next.filter(|_| goes_on))
    }

    /// The same for the record that a courier has brought with a group's mail. One that `is_cut` is asked for alone.
    pub(crate) fn take_collected(
        self,
        key: &PublicKey,
        known: Known,
        pages: Vec<RecordPage>,
        is_cut: bool,
    ) -> Result<()> {
        if is_cut {
            return self.update(key, |kept| kept.tracker.await_turns());
        }
        for page in &pages {
            if !self.spend(key, page)? {
                return Ok(());
            }
        }
        self.take_pages(key, known, None, pages)
    }

    /// The mailboxes of the groups that may have mail for the worker, even those that cannot be read just now.
    pub(crate) fn with_mail(self) -> Result<Vec<MailboxId>> {
        let open = self.all()?.into_iter().filter(|kept| !kept.is_read_out).map(|kept| kept.tracker);
        let joined = open.filter(|tracker| tracker.may_have_mail());
        Ok(joined.map(|tracker| tracker.entry.charter.mailbox).collect())
    }

    /// Takes the receipt that came with the answer to an upload.
    pub fn take_receipt(self, key: &PublicKey, receipt: Receipt) -> Result<()> {
        self.step_in(key, |_, cx| cx.archive.take_receipt(Some(receipt)))
    }

    pub(super) fn take_pages(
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
        let has_posts = self.0.outgoing().has_mail(&MailboxId(*key))?;
        let read_books =
            self.get(key)?.filter(|_| has_posts).map(|kept| self.other_books(&kept)).transpose()?;
        let could_post = self.get(key)?.and_then(|kept| kept.may_post()) == Some(true);
        self.step_in(key, |tracker, cx| tracker.take_pages(cx, known, doubts, pages))?;
        if could_post && self.get(key)?.is_some_and(|kept| kept.tracker.standing() == Standing::Removed) {
            self.0.set_setting(setting(OUT_IN, key), &in_force.unwrap_or_default().number)?;
        }
        self.review_backed_up_record(key)?;
        if self.administers(key)?
            && (!was_admin || in_force != Some(known.id) && self.depends_on_book(key)?)
        {
            self.take_office(key)?;
        }
        if let Some((kept, books)) = self.get(key)?.zip(read_books).filter(|_| in_force != Some(known.id)) {
            self.check_joiners(&kept, &books)?;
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

    /// Whether all that a group could do next is a change that waits: for the first read of the list since an upgrade, or
    /// after a loss for the locks of a team's members, since it could let posts go.
    fn is_put_off(self, kept: &Kept) -> Result<bool> {
        let (tracker, staff) = (&kept.tracker, self.0.staff());
        let may_free_posts = tracker.awaits_admins() && !tracker.is_removing();
        Ok(!tracker.is_in_doubt()
            && tracker.is_changing()
            && (!self.0.are_names_settled()?
                || may_free_posts && staff.is_team(kept)? && staff.is_checking_members()?))
    }

    pub(super) fn group_task(self, mut kept: Kept) -> Result<Option<Task>> {
        if self.is_put_off(&kept)? {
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

    /// By its swarm's date. A device whose clock is far off finds none, and renews the lease itself.
    pub(super) fn has_recent_post(self, key: &PublicKey) -> Result<bool> {
        let last = self.0.db.messages().before(key, None, None, 1)?.pop();
        Ok(last.and_then(|last| last.record.saved_at).is_some_and(|at| !is_time_to_repeat(at, self.0.wall())))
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
