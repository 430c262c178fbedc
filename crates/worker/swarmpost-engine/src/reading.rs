//! Reads one mailbox.
//!
//! The front stream brings the newest mail, then a little of what lies behind it, and with push all that comes later.
//! Its pages are kept ahead until the cursor reaches them. If a gap is left, streams of lower priority fill it. So the
//! guard sends every mailbox's newest mail, and live mail, before any backlog.

mod claims;
mod open;
mod slices;
mod stream;

use std::time::Duration;

use swarmpost_base::{Extras, MailboxId, Moment};
use swarmpost_mail::{Event, Followed, Result, Source, Tx};
use swarmpost_wire::custody::{EPOCH_NAMES, FIRST_NEW, SHOWN_IN};
use swarmpost_wire::link::{LinkId, Priority};
use swarmpost_wire::mail::{Cursor, Fetch, MARKED, Page, ROUTINE, Range, Refusal, Reply, Span};

use self::open::Open;
use self::slices::Slice;
use self::stream::Stream;
use crate::Receive;
use crate::custodian::Word;
use crate::cuts::Cuts;
use crate::exchange::Heard;
use crate::network::Network;
use crate::requests::{News, Report};
use crate::retry::{Failure, Retry, is_final};

/// Each hop watches the next, but a subscription is still opened again after this much silence, in case one has only dropped it.
const RESUBSCRIBE_AFTER: Duration = Duration::from_mins(30);
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// How long the cursor must stand still before a process stops leaving a backlog to the one that reads ahead.
const OTHER_PROCESS_WAIT: Duration = Duration::from_secs(4);

/// A shorter gap is not worth a round trip for its marks.
const MARKED_ITEMS_MIN: u64 = 200;
/// A link that is cut again and again must not spend all that it carries on marks.
const MARKS_ASKED_MAX: u8 = 2;
/// With this many of the newest in, the rest take about a round trip of a thin link.
const NEWEST_NEARLY_IN: usize = 36;

pub(crate) struct Reading {
    pub mailbox: MailboxId,
    /// Whether others read it too.
    pub shared: bool,
    /// Whether the link has no room for its subscription.
    pub overflows: bool,
    front: Stream,
    /// Fills the gap at the cursor, unless a slice does.
    backlog: Stream,
    /// In order.
    slices: Vec<Slice>,
    /// Whether the present backlog's marks have come.
    is_marked: bool,
    /// How often they have been asked for alone.
    marks_asked: u8,
    /// Whether the front stream is past a gap, which the other is to fill.
    is_ahead: bool,
    /// Whether the front stream's run behind the newest, or a slice, begins at the cursor.
    is_covered: bool,
    /// Where the cursor was when this process last left the backlog to another.
    left_at: Option<Cursor>,
    /// What the last request was for, if a new key ended it. The next asks for as much: meanwhile the link has only been
    /// timed on short answers, and a gap costs two more requests.
    span_again: Option<Span>,
    /// It is to be read to its end by a request made at this moment or later.
    wanted_since: Option<Moment>,
    /// The link on which the front stream last reached the end, and when that request was made.
    finished: Option<(LinkId, Moment)>,
    /// A refusal that trying again will not cure.
    pub stuck: Option<Refusal>,
}

impl Reading {
    pub(crate) fn new(stored: &Followed, wanted_since: Option<Moment>) -> Self {
        Self {
            mailbox: stored.mailbox,
            shared: stored.shared,
            overflows: false,
            front: Stream::default(),
            backlog: Stream::default(),
            slices: Vec::new(),
            is_marked: false,
            marks_asked: 0,
            is_ahead: false,
            is_covered: false,
            left_at: None,
            span_again: None,
            wanted_since,
            finished: None,
            stuck: None,
        }
    }

    fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        [&mut self.front, &mut self.backlog]
            .into_iter()
            .chain(self.slices.iter_mut().map(|slice| &mut slice.stream))
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.streams().map(|stream| &mut stream.exchange.retry)
    }

    pub(crate) fn fetch(&mut self, now: Moment) {
        (self.wanted_since, self.stuck) = (Some(now), None);
        self.retries().for_each(|retry| *retry = Retry::default());
    }

    /// Has it read to its end, with no retry hurried. A subscription is opened again, since it may have died unnoticed.
    pub(crate) fn want(&mut self, now: Moment) {
        self.wanted_since = Some(now);
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.wanted_since.is_some() || self.is_ahead
    }

    /// Whether it has been read to its end on the present link, and is not wanted again.
    pub(crate) fn is_at_end(&self, network: &Network) -> bool {
        self.finished_at(network).is_some() && self.wanted_since.is_none()
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.front.is_flowing()
            || self.backlog.is_flowing()
            || self.slices.iter().any(|slice| slice.stream.is_flowing())
    }

    pub(crate) fn is_filling_gap(&self) -> bool {
        self.is_ahead
    }

    /// Whether its first read on this link is going well, and most of the newest are still to come.
    pub(crate) fn awaits_newest(&self, network: &Network) -> bool {
        self.finished_at(network).is_none()
            && !self.front.exchange.retry.is_persistent()
            && self.front.open.as_ref().is_some_and(|open| open.items < NEWEST_NEARLY_IN)
    }

    /// Whether it has been read to its end on the present link. If not, it soon will be.
    pub(crate) fn freshen(&mut self, network: &Network, now: Moment) -> bool {
        let is_finished = self.finished_at(network).is_some();
        if !is_finished && self.front.open.is_none() {
            self.wanted_since.get_or_insert(now);
        }
        is_finished && !self.is_ahead
    }

    pub(crate) fn unsubscribe(&mut self, network: &mut Network) {
        if self.front.opens().any(|open| open.fetch.follow) {
            self.front.close(network);
        }
    }

    pub(crate) fn close(&mut self, network: &mut Network) {
        self.slices.drain(..).for_each(|slice| slice.close(network));
        self.streams().for_each(|stream| stream.close(network));
        self.is_ahead = false;
    }

    /// Starts again if the cursor has gone back, or the group's record has changed.
    pub(crate) fn restart_if_outdated(&mut self, network: &mut Network, now: Moment, stored: &Followed) {
        let is_outdated =
            |open: &Open| open.cursor.number > stored.cursor.number || open.fetch.record != stored.record;
        if self.streams().any(|stream| stream.opens().any(is_outdated)) {
            self.close(network);
            self.wanted_since.get_or_insert(now);
        }
    }

    pub(crate) fn forget(&mut self, now: Moment) {
        for stream in self.streams() {
            stream.exchange.forget();
            (stream.open, stream.late) = (None, None);
        }
        self.slices.clear();
        (self.finished, self.is_ahead, self.span_again) = (None, false, None);
        self.wanted_since.get_or_insert(now);
    }

    fn finished_at(&self, network: &Network) -> Option<Moment> {
        self.finished.filter(|(link, _)| Some(*link) == network.link()).map(|(_, at)| at)
    }

    /// When the front stream's next request should be made.
    pub(crate) fn due_at(
        &self,
        network: &Network,
        mode: Receive,
        poll_phase: f64,
        cuts: &Cuts,
    ) -> Option<Moment> {
        if let Some(open) = &self.front.open {
            let resting_since = open.resting_since?;
            return Some(self.wanted_since.unwrap_or(resting_since + RESUBSCRIBE_AFTER));
        }
        let at = match (mode, self.finished_at(network)) {
            (Receive::Poll(interval), Some(last)) if self.wanted_since.is_none() => {
                Some(next_poll(last, interval.max(POLL_INTERVAL_MIN), poll_phase))
            }
            (Receive::Manual, _) => self.wanted_since,
            (Receive::Push, _) if self.shared && self.wanted_since.is_none() => Some(cuts.groups_at()),
            _ => Some(Moment::default()),
        };
        Some(at?.max(self.front.exchange.retry.due_at()))
    }

    pub(crate) fn backlog_due_at(&self) -> Option<Moment> {
        let slices = self.slices.iter().filter_map(|slice| slice.stream.exchange.due_at());
        self.gap_due_at().into_iter().chain(slices).min()
    }

    fn gap_due_at(&self) -> Option<Moment> {
        let is_coming = match self.floor() {
            // Any marks come before the end of that run.
            Some(_) => self.is_covered || self.front.awaits_marks(),
            None => self.is_covered && !self.slices.is_empty(),
        };
        self.backlog.exchange.due_at().filter(|_| self.is_ahead && !is_coming)
    }

    fn close_backlog(&mut self, network: &mut Network) {
        self.backlog.close(network);
        self.slices.drain(..).for_each(|slice| slice.close(network));
        (self.is_marked, self.marks_asked) = (false, 0);
    }

    /// How far back the front stream has yet to reach.
    fn floor(&self) -> Option<u64> {
        Some(self.front.open.as_ref()?.behind.as_ref()?.start)
    }

    /// Asks on the front stream: for a `span` of the newest items, or else for all in order.
    pub(crate) fn ask(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        follow: bool,
        span: Span,
        cuts: &Cuts,
    ) -> Result<()> {
        let Some(stored) = tx.incoming().mailbox(&self.mailbox)? else { return Ok(()) };
        let mut fetch = Fetch { cursor: stored.cursor, follow, record: stored.record, ..Fetch::default() };
        let ahead = tx.incoming().ahead(&self.mailbox)?;
        if !stored.in_order {
            fetch.cursor = ahead.map_or(stored.cursor, |ahead| ahead.last);
            fetch.span = self.span_again.take().unwrap_or(span);
            (self.is_ahead, self.is_covered) = (ahead.is_some(), false);
        } else if ahead.is_some() && self.left_at.replace(stored.cursor) != Some(stored.cursor) {
            self.front.close(network);
            self.front.exchange.retry.put_off(now + OTHER_PROCESS_WAIT);
            return Ok(());
        } else if let Some(ahead) = ahead {
            // Naming what is held ahead is the only way to learn whether it is still of the mailbox's history.
            (fetch.span, fetch.follow, self.is_ahead) = (Span::Before(ahead.first), false, false);
            self.wanted_since.get_or_insert(now);
        }
        if !self.is_ahead {
            self.close_backlog(network);
        }
        let routine = self.wanted_since.is_none() && self.finished_at(network).is_some();
        let is_live = self.front.open.as_ref().is_some_and(|open| open.resting_since.is_some());
        let is_thrifty =
            self.shared && self.wanted_since.is_none() && cuts.is_spell() || routine && tx.low_data()?;
        self.front.exchange.extras =
            if stored.in_order { Extras::default() } else { slices::asking_for_marks(tx, network, &stored)? };
        if let Some(epochs) = tx.incoming().shown_in(&self.mailbox)? {
            self.front.exchange.extras.set(SHOWN_IN, &epochs);
        }
        if routine {
            self.front.exchange.extras.set(ROUTINE, &());
        }
        let priority = match fetch.span {
            Span::Before(_) => Priority::Backlog,
            // A subscription that has been lost is owed its posts within seconds, so it passes a crowd at the guard.
            _ if routine && follow && !is_live => Priority::Newest,
            _ if self.shared => Priority::Group,
            _ => Priority::Newest,
        };
        self.front.ask(network, now, &stored, fetch, priority, !is_thrifty);
        self.front.open.iter_mut().for_each(|open| open.is_live = is_live);
        Ok(())
    }

    pub(crate) fn ask_for_backlog(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        let Some((stored, ahead)) =
            tx.incoming().mailbox(&self.mailbox)?.zip(tx.incoming().ahead(&self.mailbox)?)
        else {
            self.close_backlog(network);
            self.end_backlog(now);
            return Ok(());
        };
        let is_void =
            |slice: &mut Slice| slice.through <= stored.cursor.number || slice.through >= ahead.last.number;
        self.slices.extract_if(.., is_void).for_each(|slice| slice.close(network));
        let is_due = self.gap_due_at().is_some_and(|at| at <= now);
        let coming = self.floor().into_iter().chain(self.slices.first().map(|slice| slice.after));
        let held = Range { after: coming.fold(ahead.first.after, u64::min), ..ahead.first };
        if is_due {
            self.is_covered = held.after <= stored.cursor.number;
        }
        if is_due && !self.is_covered {
            let is_long = held.after - stored.cursor.number >= MARKED_ITEMS_MIN;
            let wants_marks = is_long && !self.is_marked && self.marks_asked < MARKS_ASKED_MAX;
            self.backlog.exchange.extras =
                if wants_marks { slices::asking_for_marks(tx, network, &stored)? } else { Extras::default() };
            let fetch = Fetch {
                cursor: stored.cursor,
                span: Span::Before(held),
                record: stored.record,
                ..Fetch::default()
            };
            // Marks are short, and urgent mail waits for them.
            let is_for_marks = self.backlog.exchange.extras.get(MARKED).is_some();
            let priority = if is_for_marks { Priority::Group } else { Priority::Backlog };
            self.backlog.ask(network, now, &stored, fetch, priority, true);
            self.marks_asked += u8::from(wants_marks && self.backlog.exchange.is_open());
        }
        for slice in self.slices.iter_mut().filter(|slice| slice.stream.exchange.is_due(now)) {
            slice.ask(network, now, &stored, ahead.last);
        }
        Ok(())
    }

    /// Any end that the front stream reached is old by now, so it is sought again.
    fn end_backlog(&mut self, now: Moment) {
        self.is_ahead = false;
        if self.front.open.as_ref().is_none_or(|open| open.resting_since.is_some()) {
            (self.finished, self.wanted_since) = (None, Some(now));
        }
    }

    /// A subscription vouches for its end for as long as it is open, so it need not be made again.
    fn join_subscription(&mut self, tx: &Tx, network: &mut Network, backlog: &Open) -> Result<bool> {
        let is_joined = |front: &&mut Open| {
            front.resting_since.is_some()
                && (front.fetch.cursor, front.fetch.record) == (backlog.cursor, backlog.fetch.record)
        };
        let Some(front) = self.front.open.as_mut().filter(is_joined) else { return Ok(false) };
        let Cursor { number: after, tag } = backlog.cursor;
        let (end, mut passed) =
            (Page { after, tag, end: true, room: tx.room()?, ..Page::default() }, Vec::new());
        self.is_ahead = !front.take_page(tx, self.mailbox, &end, &mut passed)?;
        passed.into_iter().for_each(|page| network.emit(Event::Page(page)));
        Ok(!self.is_ahead)
    }

    pub(crate) fn hear(&mut self, tx: &Tx, network: &mut Network, now: Moment, report: Report) -> Result<()> {
        let is_its = |slice: &Slice| slice.claims.as_ref().is_some_and(|claims| claims.awaits(&report));
        match self.slices.iter().position(is_its) {
            Some(place) => self.hear_guard(tx, network, now, place, &report),
            // A claim that has all its frames may end before the other has.
            None if self
                .slices
                .iter()
                .any(|it| it.claims.is_some() && it.stream.exchange.awaits(&report)) =>
            {
                Ok(())
            }
            None => self.hear_member(tx, network, now, report),
        }
    }

    /// Shows the pages that a slice's claims bring out of turn, and takes the others as if a member had sent them.
    fn hear_guard(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        place: usize,
        report: &Report,
    ) -> Result<()> {
        let (mailbox, slice) = (self.mailbox, &mut self.slices[place]);
        let Some((claims, stream)) = slice.claims.as_mut().zip(slice.stream.exchange.stream()) else {
            return Ok(());
        };
        let heard = claims.hear(network, now, report);
        let (lacks_picks, through) = (claims.lacks_picks(), slice.through);
        let mut failure = heard.as_ref().err().cloned().or(claims.is_done().then_some(Failure::Unsettled));
        let replies = heard.unwrap_or_default();
        for page in replies.ahead.iter().filter_map(|(reply, _)| slice.page_of(reply)) {
            tx.incoming().by(Source::Backlog).show_ahead(&mailbox, &page)?;
        }
        let as_member = |news| Report { stream, news, branch: None, ..*report };
        for (reply, extras) in replies.in_order {
            // A refusal may be of the branch alone, so a request of the slice's own must confirm it.
            if !matches!(reply, Reply::Unmarked(_)) {
                failure = Some(Failure::Unsettled);
                break;
            }
            let news = News::Reply { reply, alone: true, word: Word::on_branch(mailbox, extras) };
            self.hear_member(tx, network, now, as_member(news))?;
        }
        if let Some(failure) = failure {
            self.hear_member(tx, network, now, as_member(News::Ended { failure }))?;
        }
        let has_failed = |slice: &Slice| slice.through == through && !slice.stream.exchange.is_open();
        match self.slices.iter().position(has_failed) {
            // Only another branch can bring urgent mail first. For a group, asking for one would show that it has some.
            Some(place) if lacks_picks && !self.shared => {
                self.slices.remove(place).close(network);
                (self.is_marked, self.is_covered) = (false, false);
            }
            Some(place) => self.slices[place].end_claims(network),
            None => {}
        }
        Ok(())
    }

    fn hear_member(&mut self, tx: &Tx, network: &mut Network, now: Moment, mut report: Report) -> Result<()> {
        self.front.hear_of_late(network, &report);
        if self.shared {
            self.front.look_elsewhere(&report);
        }
        if let Some(open) = self.front.set_aside(network, now, &report) {
            self.fail(tx, network, now, &open, Failure::Silence)?;
            self.front.late = Some((report.stream, open));
            return Ok(());
        }
        let (mailbox, is_ahead, is_front) =
            (self.mailbox, self.is_ahead, self.front.exchange.awaits(&report));
        let slice = self.slices.iter().position(|slice| slice.stream.exchange.awaits(&report));
        slice.into_iter().for_each(|place| self.slices[place].complete(&mut report));
        let stream = match slice {
            Some(place) => &mut self.slices[place].stream,
            None if is_front => &mut self.front,
            None => &mut self.backlog,
        };
        let Some(mut open) = stream.open.take_if(|_| stream.exchange.awaits(&report)) else { return Ok(()) };
        let (started, mut passed, mut taken) = (report.started, Vec::new(), None);
        let wants_marks = stream.exchange.extras.get(MARKED).is_some();
        let told = report.word().map(|word| word.extras.clone()).unwrap_or_default();
        let branch = report.branch.take();
        let failure = stream.exchange.hear(network, now, report, |reply| {
            let page = match reply {
                Reply::Page(page) if open.is_answered_by(&page) => page,
                Reply::Record(page) => return open.take_record(tx, &mailbox, *page),
                Reply::Marks(marks) if wants_marks => return open.take_marks(tx, &mailbox, marks, branch),
                _ => return Ok(Heard::Wrong),
            };
            let keeps = match open.is_behind(&page) || slice.is_some() {
                true => {
                    tx.incoming().mailbox(&mailbox)?.is_some_and(|stored| page.after > stored.cursor.number)
                }
                false => is_front && (is_ahead || page.after > open.fetch.cursor.number),
            };
            let is_taken = if keeps {
                let epochs = told.get(EPOCH_NAMES).unwrap_or_else(|| open.epochs.clone());
                tx.incoming().by(open.source()).keep_ahead(&mailbox, &page, epochs)?
            } else {
                tx.incoming().note_fork(&mailbox, told.get(FIRST_NEW))?;
                open.take_page(tx, mailbox, &page, &mut passed)?
            };
            if !is_taken {
                return Ok(Heard::Wrong);
            }
            taken = Some((page.end, keeps, open.is_behind(&page)));
            Ok(open.continue_after(&page))
        })?;
        passed.into_iter().for_each(|page| network.emit(Event::Page(page)));
        if let Some(failure) = failure {
            return self.fail(tx, network, now, &open, failure);
        }
        if is_front && matches!(open.fetch.span, Span::Before(_)) {
            // It is this process that moves the cursor, so it need not wait for another.
            self.left_at = Some(open.cursor);
        }
        let is_open = stream.exchange.is_open();
        if taken.is_some_and(|(end, ..)| end || open.resting_since.is_some()) {
            open.resting_since = Some(now);
            stream.exchange.rest(network);
        }
        let is_marks_alone = !is_front && open.has_marks;
        let new = open.slice.take_if(|_| taken.is_some() || is_marks_alone || open.items > 0);
        self.is_marked |= is_marks_alone || new.is_some();
        let (position, mut open) = (open.fetch.cursor.number, Some(open));
        stream.open = open.take_if(|_| is_open);
        if let Some(place) = slice.filter(|_| taken.is_some()) {
            self.slices[place].after = position;
            self.slices.extract_if(.., |slice| slice.after >= slice.through).for_each(|it| it.close(network));
        }
        if let Some(new) = new {
            // A later poll's marks also cover what has been asked for since the first's.
            let asked_to = match self.backlog.open.as_ref().map(|open| open.fetch.span) {
                Some(Span::Before(held)) if is_front => held.after,
                _ => 0,
            };
            let is_clear = |old: &Slice| old.through <= new.after || new.through <= old.after;
            if new.after >= asked_to && self.slices.iter().all(is_clear) {
                self.slices.insert(self.slices.partition_point(|old| old.after < new.after), *new);
            }
        }
        match taken {
            Some((end, is_kept, is_behind)) => {
                (self.stuck, self.is_ahead) = (None, is_ahead || is_kept);
                if end {
                    self.wanted_since.take_if(|since| *since <= started);
                    self.finished = network.link().map(|link| (link, started));
                }
                let backlog = open.filter(|_| !is_front);
                if (backlog.is_some() || is_behind && !is_kept)
                    && tx.incoming().ahead(&mailbox)?.is_none()
                    && !backlog.map_or(Ok(false), |backlog| self.join_subscription(tx, network, &backlog))?
                {
                    self.end_backlog(now);
                }
            }
            None if is_open || is_marks_alone => {}
            // It is asked again with the new record.
            None => {
                self.wanted_since.get_or_insert(now);
                self.span_again =
                    open.map(|open| open.fetch.span).filter(|it| matches!(it, Span::Latest { .. }));
            }
        }
        Ok(())
    }

    fn fail(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        open: &Open,
        failure: Failure,
    ) -> Result<()> {
        // A subscription that ends after it has caught up was no failed fetch.
        if open.resting_since.is_none() {
            let cursor = tx.incoming().mailbox(&self.mailbox)?.map_or(open.cursor, |stored| stored.cursor);
            let (mailbox, cursor, started) = (self.mailbox, cursor.number, open.started);
            network.emit(Event::FetchFailed { mailbox, cursor, started, cause: failure.to_string() });
        }
        if failure == Failure::Declined(Refusal::NotOwner) {
            tx.incoming().fetch_refused(&self.mailbox)?;
        }
        match failure {
            Failure::Declined(Refusal::Diverged) if open.names_an_item() => {
                tx.incoming().diverged(&self.mailbox, open.cursor)?;
                self.close(network);
                self.fetch(self.wanted_since.unwrap_or(now));
            }
            Failure::Declined(refusal) if is_final(&refusal) => self.stuck = Some(refusal),
            _ => {}
        }
        Ok(())
    }
}

/// Polls fall on a beat of the device's own, so that a crowd which woke together does not come back together. The first
/// after any other read is up to half an interval early, and none is late.
fn next_poll(last: Moment, interval: Duration, phase: f64) -> Moment {
    let (latest, beat) = (last + interval, interval / 2);
    let since_beat = (latest + beat.mul_f64(phase) - Moment(0)).as_micros() % beat.as_micros();
    last + (interval - Duration::from_micros(since_beat as u64))
}
