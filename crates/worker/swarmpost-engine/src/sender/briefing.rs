//! Nobody tells a private group that a member has been revoked. So a post to one waits for news that was asked for after
//! it was written: the network's books and the group's record, or its posts if that is too old to show that somebody
//! has left. Those reads name no worker, so they do not put the post off as a read of their mailbox would.
//!
//! Silence lets no post go unless its author chooses. An urgent post is called refused sooner, so that they can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment, WallTime};
use swarmpost_mail::{Result, Tx};
use swarmpost_map::Duty;

use crate::network::Network;
use crate::reader::Reader;

/// Posts are called refused after this long. They still go when the news comes.
const PATIENCE: Duration = Duration::from_secs(10);
/// News is late after this long, and the round trips that a dial and two reads take.
const LATE_AFTER: Duration = Duration::from_secs(2);
const ROUND_TRIPS: u32 = 6;
/// A book that may lack a revocation is asked again after half as long as it has been waited for, up to this.
const REPEAT_GAP_MAX: Duration = Duration::from_secs(60);
/// A later try is briefed again.
const FRESH_FOR: Duration = Duration::from_secs(5);
/// A wait looks at the clocks so often, to tell a sleep from silence.
const TICK: Duration = Duration::from_millis(500);

/// One stops in a sleep, and the other can be set.
type Clocks = (Moment, WallTime);

struct Wait {
    /// When the news was asked for, and the last place in the outbox then.
    asked: Option<(Moment, i64)>,
    seen_at: Clocks,
    /// A longer gap between ticks was a sleep. It doubles with each, so that a machine which always lags still posts.
    gap_max: Duration,
    refuse_at: Option<Moment>,
    /// When the news was last asked for, since a book may lack a revocation until its registrar has connected.
    repeated_at: Option<Moment>,
}

#[derive(Default)]
pub(super) struct Briefing {
    /// The groups whose posts wait.
    waiting: BTreeMap<MailboxId, Wait>,
    /// Those whose posts may go: since when, and up to which place.
    briefed: BTreeMap<MailboxId, (Clocks, i64)>,
    /// The books that the map named for all that.
    books: BTreeSet<MailboxId>,
}

impl Briefing {
    /// The last place of the mail for `mailbox` that may go now. If none may, [`Briefing::advance`] says when that changes.
    pub(super) fn clears(&mut self, tx: &Tx, now: Moment, mailbox: MailboxId) -> Result<Option<i64>> {
        let now = (now, tx.wall());
        let Some(first) = first_in_need(tx, &mailbox)? else { return Ok(Some(i64::MAX)) };
        self.follow_books(tx)?;
        self.briefed.retain(|_, (at, _)| between(*at, now) <= FRESH_FOR);
        let through = self.briefed.get(&mailbox).map(|(_, place)| *place).filter(|place| first <= *place);
        if through.is_none() {
            let wait =
                Wait { asked: None, seen_at: now, gap_max: 3 * TICK, refuse_at: None, repeated_at: None };
            self.waiting.entry(mailbox).or_insert(wait);
        }
        Ok(through)
    }

    /// Asks for the news if more posts have begun to wait, and returns the groups whose wait has ended.
    pub(super) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
    ) -> Result<Vec<MailboxId>> {
        if self.waiting.is_empty() {
            return Ok(Vec::new());
        }
        self.follow_books(tx)?;
        let rtt = network.report(Duty::Send).map_or(Duration::ZERO, |link| link.rtt);
        let late_after = (LATE_AFTER + ROUND_TRIPS * rtt).min(PATIENCE);
        let (groups, clocks, mut ended) = (tx.groups(), (now, tx.wall()), Vec::new());
        for (group, wait) in &mut self.waiting {
            if first_in_need(tx, group)?.is_none() {
                ended.push(*group);
                continue;
            }
            // Time asleep is no silence, and an answer from before it is old.
            if between(std::mem::replace(&mut wait.seen_at, clocks), clocks) > wait.gap_max {
                (wait.asked, wait.refuse_at, wait.gap_max) = (None, None, wait.gap_max.saturating_mul(2));
            }
            let with_notes = groups.mailbox_with_notes(&group.0)?;
            let (asked_at, written) = match wait.asked {
                Some(asked) => asked,
                None => {
                    if network.link().is_none() {
                        network.hurry();
                    }
                    groups.ask_for_revocations(&group.0)?;
                    with_notes.iter().for_each(|mailbox| reader.want(now, mailbox));
                    *wait.asked.insert((now, tx.outgoing().last_place(group, false)?.unwrap_or(0)))
                }
            };
            let last = wait.repeated_at.unwrap_or(asked_at).max(asked_at);
            if now >= last + ((last - asked_at) / 2).clamp(LATE_AFTER, REPEAT_GAP_MAX)
                && groups.may_books_lack(&group.0)?
            {
                groups.ask_for_revocations(&group.0)?;
                wait.repeated_at = Some(now);
            }
            let is_late = now >= asked_at + late_after;
            let is_coming = groups.are_revocations_coming(&group.0, is_late)?
                || groups.is_record_coming(&group.0)?
                || with_notes.is_some_and(|mailbox| reader.is_unread(&mailbox));
            let through = match is_coming {
                false => Some(written),
                true if is_late => groups.last_to_go_without_news(&group.0)?,
                true => None,
            };
            let is_urgent = tx.outgoing().last_place(group, true)?.is_some();
            let patience = if is_urgent || groups.is_news_late(&group.0)? { late_after } else { PATIENCE };
            if is_late || !is_coming {
                groups.set_news_late(&group.0, is_coming)?;
            }
            if let Some(through) = through
                && (!is_coming || first_in_need(tx, group)? <= Some(through))
            {
                self.briefed.insert(*group, (clocks, through));
                ended.push(*group);
            } else if !is_urgent && network.wait_in_line(now).is_some() {
                // The news has not been asked for yet, so nothing has failed.
                wait.refuse_at = None;
            } else if wait.refuse_at.take_if(|at| *at <= now).is_some() {
                tx.outgoing().hold(group)?;
            } else if wait.refuse_at.is_none() && tx.outgoing().awaits_verdict(group)? {
                wait.refuse_at = Some(now + patience);
            }
        }
        self.waiting.retain(|group, _| !ended.contains(group));
        Ok(ended)
    }

    /// A post says that its author has read every book in the map, so another book has the news asked for again.
    fn follow_books(&mut self, tx: &Tx) -> Result<()> {
        let books = tx.groups().named_books()?;
        if books != self.books {
            self.briefed.clear();
            self.waiting.values_mut().for_each(|wait| wait.asked = None);
            self.books = books;
        }
        Ok(())
    }

    pub(super) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.waiting.values().map(|wait| wait.seen_at.0 + TICK)
    }
}

/// The place of the next post to `group`, if it needs news.
fn first_in_need(tx: &Tx, group: &MailboxId) -> Result<Option<i64>> {
    Ok(if tx.groups().needs_news(&group.0)? { tx.outgoing().ready_heads(group, 1)?.pop() } else { None })
}

fn between(then: Clocks, now: Clocks) -> Duration {
    (now.0 - then.0).max(Duration::from_millis(then.1.0.abs_diff(now.1.0)))
}
