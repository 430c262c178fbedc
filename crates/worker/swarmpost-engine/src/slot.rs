//! Keeps one working link for one duty. The detector judges the link, and the dialler finds another.
//!
//! A link that is in doubt stays in use until another has proved better, so a false alarm costs only probes.

mod parked;

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::Moment;
use swarmpost_map::{Contact, Duty};
use swarmpost_wire::link::{Hello, LinkId, Obstacle};

use self::parked::Parked;
use crate::context::Context;
use crate::detector::{self, Inquiry, Round, Verdict};
use crate::dialler::{Dialler, Need};
use crate::grace::Grace;
use crate::link::{Link, Owed, Trouble};
use crate::timing::{self, HOLD, MEMORY, PATIENCE, PAUSE, PROBE_GAP, SLACK, TRY_GAP_MAX};

/// A worker keeps its turn for so long after its guard was last heard. That is longer than an idle link's silences.
const RETURN_WITHIN: Duration = Duration::from_secs(120);

pub(crate) struct GuardSlot {
    duty: Duty,
    /// The link that carries requests.
    pub link: Option<Link>,
    /// One that is up, and has not taken its place.
    standby: Option<Link>,
    /// How long its first word may take.
    standby_wait: Duration,
    parked: Parked,
    /// Present while the link is in trouble, or is wanted and lacking.
    inquiry: Option<Inquiry>,
    /// The guards that the inquiry began with.
    known_guards: Vec<Contact>,
    pub dialler: Dialler,
    /// The start of the last silence that a follower's probe has gone into.
    probed_silence: Option<Moment>,
    has_dialled: bool,
    /// When a link that had brought a member's reply was last heard, if somebody was waiting for more from it.
    served_at: Option<Moment>,
    /// After a dial that a false alarm caused, the next waits for the verdict.
    wary_until: Moment,
    grace: Grace,
    pub timer: Option<Moment>,
}

/// How the engine's other parts stand.
#[derive(Clone, Copy)]
pub(crate) struct Setting {
    pub is_wanted: bool,
    /// Whether work is waiting for the link.
    pub is_awaited: bool,
    /// Whether it is to carry subscriptions.
    pub is_following: bool,
    pub owed: Owed,
    /// The other duty's link, and whether it is TCP.
    pub witness: Option<(LinkId, bool)>,
    /// Whether the other duty is watching for the end of an outage.
    pub can_rest: bool,
    /// When its link was dialled, if that works.
    pub other_dialled_at: Option<Moment>,
    /// Whether its handshake is under way. On a thin link that holds up acknowledgments, and so pauses a download.
    pub is_other_dialling: bool,
    pub map_version: Option<u64>,
    /// Whether a read guard is being heard, which sends each new map.
    pub is_map_followed: bool,
}

impl GuardSlot {
    pub(crate) fn new(duty: Duty) -> Self {
        Self {
            duty,
            link: None,
            standby: None,
            standby_wait: Duration::ZERO,
            parked: Parked::default(),
            inquiry: None,
            known_guards: Vec::new(),
            dialler: Dialler::default(),
            probed_silence: None,
            has_dialled: false,
            served_at: None,
            wary_until: Moment::default(),
            grace: Grace::default(),
            timer: None,
        }
    }

    /// Any of its links, also one that is being dialled or standing by.
    pub(crate) fn find(&mut self, id: LinkId) -> Option<&mut Link> {
        self.link
            .iter_mut()
            .chain(&mut self.standby)
            .chain(&mut self.parked.links)
            .chain(&mut self.dialler.dials)
            .find(|link| link.id == id)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.link.is_some() && self.inquiry.is_none()
    }

    /// When its link was dialled, if that has brought a member's reply and is not in doubt.
    pub(crate) fn working_since(&self) -> Option<Moment> {
        self.link.as_ref().filter(|link| link.has_answered && self.is_sound()).map(|link| link.dialled_at)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.link.is_none() && self.inquiry.is_none()
    }

    /// Whether the first handshake of a search is under way, and not yet late.
    pub(crate) fn is_link_near(&self, now: Moment) -> bool {
        let calls = self.dialler.dials.iter().filter(|dial| dial.is_called).map(|dial| dial.dialled_at);
        let began = self.inquiry.iter().map(|inquiry| inquiry.since).chain(calls).max();
        self.link.is_none() && self.turn_at(now).is_none() && began.is_some_and(|at| now < at + PATIENCE)
    }

    /// When its turn may come, while it waits in a guard's line.
    pub(crate) fn turn_at(&self, now: Moment) -> Option<Moment> {
        let places = self.link.iter().chain(&self.dialler.dials).filter_map(|link| link.place_in_line(now));
        places.map(|place| place.turn_at).min()
    }

    pub(crate) fn on_line(&mut self, cx: &mut Context, id: LinkId, wait_ms: u32) {
        if self.dialler.dials.iter().any(|dial| dial.id == id) {
            self.dialler.note_line(cx, id, wait_ms);
            self.inquiry.iter_mut().for_each(Inquiry::note_word);
        } else if let Some(link) = self.find(id) {
            link.note_word(cx.now);
            link.note_line(cx.now, wait_ms, link.rtt);
        }
    }

    /// The same, or that handshake has only just ended.
    pub(crate) fn is_connecting(&self, now: Moment) -> bool {
        let is_new = |link: &Link| now < link.dialled_at + timing::long_handshake(link.least_rtt);
        self.is_link_near(now) || self.link.as_ref().is_some_and(is_new)
    }

    /// From when its search shows that no relay is in reach.
    pub(crate) fn cut_off_at(&self, rtt: Duration) -> Option<Moment> {
        self.inquiry.as_ref()?.cut_off_at(self.round_trip(rtt))
    }

    fn round_trip(&self, last: Duration) -> Duration {
        self.inquiry.as_ref().map_or(last, |inquiry| inquiry.round_trip(last))
    }

    /// Hangs up. A link that was let in was worth its dial.
    pub(crate) fn close(&mut self, cx: &mut Context) {
        self.end_search(cx);
        self.parked.close(cx);
        if let Some(link) = self.link.take() {
            if link.is_welcome {
                cx.refund_dial();
            }
            cx.close(link);
        }
    }

    /// See [`Inquiry::explains`].
    pub(crate) fn explains(&self, rtt: Duration) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.explains(rtt))
    }

    pub(crate) fn on_up(&mut self, cx: &mut Context, id: LinkId, rtt: Duration) {
        let Some(dial) = self.dialler.take(id) else { return };
        let link = dial.come_up(cx.now, rtt);
        self.dialler.note_up(cx, &link);
        let is_guard = |link: &Link| cx.is_guard(self.duty, link.key);
        if self.standby.as_ref().is_some_and(|standby| is_guard(standby) || !is_guard(&link)) {
            return cx.close(link);
        }
        let is_best = is_guard(&link);
        let beaten: Vec<_> = self.dialler.dials.extract_if(.., |dial| is_best || !is_guard(dial)).collect();
        beaten.into_iter().chain(self.standby.replace(link)).for_each(|link| cx.close(link));
        // One long handshake may only have sat through a hang.
        self.standby_wait = timing::long_handshake(rtt.min(cx.memory.rtt));
    }

    /// What has been learned of other guards, or of these at other addresses, no longer counts.
    pub(crate) fn on_new_map(&mut self, cx: &mut Context) {
        if self.inquiry.is_some() && self.known_guards != self.guards(cx) {
            (self.inquiry, self.known_guards) = (Some(Inquiry::new(cx.now, true)), self.guards(cx));
            self.dialler.note_new_guards();
        }
    }

    pub(crate) fn on_echo(&mut self, now: Moment, id: LinkId, tcp: Option<bool>) {
        if let Some(inquiry) = self
            .inquiry
            .as_mut()
            .filter(|_| self.link.as_ref().is_none_or(|it| it.id != id || it.doubted_since.is_none()))
        {
            inquiry.on_echo(now, id, tcp);
        }
    }

    pub(crate) fn on_closed(&mut self, cx: &mut Context, id: LinkId, obstacle: &Obstacle) {
        self.note_service(self.served_at.is_some() || self.dialler.is_following);
        self.standby.take_if(|link| link.id == id);
        self.parked.forget(cx, id);
        if self.dialler.take(id).is_some() {
            if *obstacle == Obstacle::NoRoute {
                // Nothing has left the device.
                cx.refund_dial();
            }
            self.inquiry.iter_mut().for_each(|inquiry| inquiry.round_at = cx.now);
        }
        if let Some(link) = self.link.take_if(|link| link.id == id) {
            // A guard that was being probed has most likely just restarted.
            self.inquiry.iter_mut().for_each(|inquiry| inquiry.round_at = cx.now);
            self.dialler.put_off(cx.now + cx.random.random_range(Duration::ZERO..SLACK));
            // A link that ends before its guard's first word has only been cut, and a follower cannot sit that out.
            let is_cut = link.is_welcome || !link.spoke && self.dialler.is_followers();
            if is_cut {
                cx.pardon();
            } else if link.spoke && !cx.is_held(link.key) {
                self.dialler.note_refusal();
            }
            cx.budget.lose(cx.now, link.wasted_bytes());
            // The device has closed that one itself, and its guard is as good as ever.
            if *obstacle != Obstacle::LeftForTcp {
                cx.give_up(link.key, if is_cut { Duration::ZERO } else { HOLD });
            }
        }
    }

    /// Does what is due, and sets `timer`.
    pub(crate) fn advance(&mut self, cx: &mut Context, setting: Setting) {
        let (now, owed) = (cx.now, setting.owed);
        self.timer = None;
        self.dialler.is_following = setting.is_following;
        self.note_service(setting.is_following || owed.anything);
        let trouble = self.link.as_ref().and_then(|link| {
            let is_unproved = owed.anything && self.inquiry.as_ref().is_some_and(|it| it.awaits_proof(link));
            let is_needed = self.duty == Duty::Read || setting.is_awaited || owed.anything;
            link.trouble(now, owed)
                .or((link.is_hampered && is_needed).then_some(Trouble::Useless))
                .or(is_unproved.then_some(Trouble::Silent))
        });
        if trouble.is_some() || self.link.is_none() && setting.is_wanted {
            self.search(cx, setting, trouble);
        } else {
            if let Some((inquiry, link)) = self.inquiry.as_ref().zip(self.link.as_ref()) {
                if self.dialler.last_at >= inquiry.since {
                    self.wary_until = now + TRY_GAP_MAX;
                }
                if inquiry.was_outage(now, link) {
                    cx.memory.outage_ended_at = Some(now);
                }
            }
            self.end_search(cx);
            self.parked.close(cx);
        }
        if matches!(trouble, None | Some(Trouble::Useless)) {
            self.watch_pulse(cx, owed);
        }
        if let Some(link) = &mut self.link {
            link.note_doubt(
                now,
                self.inquiry.as_ref().filter(|_| trouble != Some(Trouble::Useless)).map(|it| it.since),
            );
        }
    }

    /// When trouble begins, unless the guard does better first. A request made since the last look counts too.
    pub(crate) fn next_timer(&self, now: Moment, owed: Owed) -> Option<Moment> {
        let troubles = self.link.iter().flat_map(|link| {
            let begins = link.troubles(owed).map(|(at, _)| at).filter(|&at| at > now || self.is_sound());
            begins.chain(link.pulse_missed_at(owed).filter(|&at| at > now))
        });
        troubles.chain(self.timer).min()
    }

    /// An idle poller has had its turn, and must not stand in front of a follower.
    fn note_service(&mut self, is_awaited: bool) {
        if let Some(link) = self.link.as_ref().filter(|link| link.has_answered) {
            self.served_at = is_awaited.then_some(link.heard_at);
        }
    }

    fn watch_pulse(&mut self, cx: &mut Context, owed: Owed) {
        if let Some(link) = &self.link
            && link.pulse_missed_at(owed).is_some_and(|at| at <= cx.now)
            && self.probed_silence.replace(link.heard_at) != Some(link.heard_at)
        {
            detector::probe(cx, link.id);
        }
    }

    fn search(&mut self, cx: &mut Context, setting: Setting, trouble: Option<Trouble>) {
        let (now, owed) = (cx.now, setting.owed);
        let rtt = self.round_trip(self.link.as_ref().map_or(cx.memory.rtt, |link| link.rtt));
        let is_silent = matches!(trouble, Some(Trouble::Silent | Trouble::Paused));
        if self.link.as_ref().is_some_and(|link| link.is_silent(now, owed)) {
            // An outage makes a good guard seem useless, and that one may be the only other.
            cx.pardon();
        }
        // A guard that still takes onions is not given up for one that is hampered.
        let is_choosy =
            !is_silent && self.link.as_ref().is_some_and(|link| !link.leaving && !link.is_silent(now, owed));
        self.review_parked(cx, is_choosy);
        let mut inquiry = self.inquiry.take().unwrap_or_else(|| {
            self.known_guards = self.guards(cx);
            Inquiry::new(now, !is_silent || cx.is_flapping())
        });
        inquiry.forget_if_cut_off(now, rtt);
        let silent = self.link.as_ref().filter(|_| is_silent);
        self.grace.is_standing_still = silent.is_some_and(|link| link.is_in_tcp_transfer(owed));
        let longest = if setting.is_following { timing::REST } else { HOLD };
        // TCP sends a lost packet again only after a timeout, while knocks pass at once.
        let grace = self.grace.length(inquiry.since, self.duty).min(longest);
        // A follower has no time to sit a standstill out again, if it was late to notice it.
        let paused_at = silent.filter(|_| setting.is_following).map(|link| link.heard_at + PAUSE.max(rtt));
        let grace_until =
            (paused_at.into_iter().fold(inquiry.since, Moment::min) + grace).max(inquiry.since + rtt);
        // However little is on its way, no probe passes a lost packet. A sender has time to wait for its repair.
        let repaired_at = silent
            .filter(|link| link.tcp && self.duty == Duty::Send)
            .map(|_| inquiry.since + timing::tcp_repair(rtt));
        let until = self.grace.is_standing_still.then_some(grace_until).max(repaired_at);
        if until > Some(now) {
            (self.timer, self.inquiry) = (until, Some(inquiry));
            return;
        }
        let verdict = silent.map_or(Verdict::GuardDead, |link| inquiry.verdict(now, link));
        let hello = Hello {
            pass: cx.map_cache.invite.pass,
            duty: self.duty,
            map_version: setting.map_version,
            is_returning: self.duty == Duty::Read
                && self.served_at.is_some_and(|at| now < at + RETURN_WITHIN),
        };
        // On a calm link, a full download that stops dead has most likely lost its guard. The verdict still decides.
        let dash_at = silent
            .filter(|link| link.was_full() && !cx.is_flapping() && now >= self.wary_until)
            .filter(|link| !(setting.is_other_dialling && link.is_way_up_narrow()))
            .map(|_| inquiry.since + 2 * PROBE_GAP);
        let is_dashing = dash_at.is_some_and(|at| at <= now);
        // Copies are wasted on a dial that may well go into an outage.
        let is_hopeful =
            !self.has_dialled || self.dialler.vain_dials == 0 && (is_dashing || inquiry.most_answers() > 0);
        let has_room = !self.link.as_ref().is_some_and(Link::is_way_up_narrow);
        let twice = is_hopeful && has_room && setting.is_awaited && !cx.memory.is_low_data;
        // The map may be why the guards are silent. Asking takes a dial, so each check holds for longer than the last.
        let is_checked = |at: Moment| now < at + (at - inquiry.since).clamp(HOLD, MEMORY);
        let need = Need {
            is_map_wanted: !setting.is_map_followed && !cx.memory.map_checked_at.is_some_and(is_checked),
            hello,
            inquiry: &inquiry,
            suspect: self.link.as_ref(),
            rtt,
            is_link_down: verdict == Verdict::LinkDown,
            can_rest: setting.can_rest,
            other_dialled_at: setting.other_dialled_at,
            twice,
            may_hedge: is_dashing && silent.is_some_and(Link::is_long_and_wide),
        };
        let mut timers = vec![cx.next_release(), dash_at, self.parked.keep_alive(cx)];

        let mut has_successor = false;
        if let Some(standby) = &self.standby {
            let is_guard = cx.is_guard(self.duty, standby.key);
            // The map is no older than a link that has only just fallen silent, so its word will do for a stranger's.
            let is_vouched_for = (standby.is_welcome || is_silent) && cx.has_duty(self.duty, standby.key);
            let can_serve = !standby.leaving && (is_guard && !is_choosy || is_vouched_for);
            let busy_until = self.dialler.busy_until(&inquiry, rtt);
            has_successor = can_serve && (is_guard || self.dialler.are_guards_ruled_out(cx, &need));
            if has_successor && verdict == Verdict::GuardDead && (is_guard || busy_until <= now) {
                self.inquiry = Some(inquiry);
                return self.adopt(cx, trouble);
            }
            let last_sign =
                if can_serve { standby.heard_at } else { standby.asked_at.max(standby.flowed_at) };
            // It holds other dials back, and a relay that has restarted since the handshake says nothing.
            let is_awaited = self.dialler.is_followers() && !can_serve && !standby.spoke;
            let dead_at = is_awaited.then(|| standby.heard_at + self.standby_wait);
            let given_up_at = dead_at.into_iter().fold(last_sign + 4 * standby.rtt + PATIENCE, Moment::min);
            timers.extend([Some(given_up_at), Some(busy_until)]);
            if given_up_at <= now {
                has_successor = false;
                self.standby.take().into_iter().for_each(|link| cx.close(link));
            }
        }

        // A follower meets a missed pulse so often that chance would make it dial before the last answer.
        let is_likely =
            is_dashing || owed.is_urgent() && silent.is_some_and(|link| inquiry.answers_lacking(link) <= 1);
        let mut has_just_dialled = false;
        if !has_successor && (verdict != Verdict::Unsure || is_likely) {
            let dials = self.dialler.last_at;
            timers.push(self.dialler.advance(cx, &need, self.standby.is_some()));
            has_just_dialled = self.dialler.last_at != dials;
            self.has_dialled |= !self.dialler.dials.is_empty();
        }

        let is_settled = verdict == Verdict::GuardDead && self.dialler.is_on_its_way(&inquiry, now, rtt);
        if has_just_dialled && silent.is_none() {
            inquiry.round_at = now + timing::handshake(rtt);
        } else if inquiry.round_at <= now && (silent.is_some() || !is_settled) {
            // A member may be why a stream has paused, and other guards need not hear of that.
            let is_early =
                trouble == Some(Trouble::Paused) && now < inquiry.since + timing::echo(rtt) && !is_dashing;
            let relays = match () {
                () if is_early || is_settled => Vec::new(),
                () if inquiry.is_light_round(now) => self.dialler.guard_doors(cx, &need),
                () => self.dialler.doors(cx, &need),
            };
            // A hampered guard is known to be there, and needs no witness.
            let is_known = is_choosy && self.link.as_ref().is_some_and(|link| link.is_hampered);
            let has_question = !is_known
                || !relays.is_empty() && now >= self.dialler.affordable_at
                || self.standby.is_some()
                || inquiry.cut_off_at(rtt).is_some();
            // A guard that is only of no use still shows that the worker's own link works.
            let own = self.standby.iter().chain(self.link.iter().filter(|_| !is_silent));
            let links =
                own.map(|link| (link.id, link.tcp)).chain(setting.witness.filter(|_| !is_known)).collect();
            let is_followers = self.dialler.is_followers() && trouble != Some(Trouble::Useless);
            if has_question {
                let tcp = silent.map(|link| link.tcp);
                tracing::debug!(duty = ?self.duty, ?trouble, ?verdict, tcp, knocks = relays.len(), "probing");
                inquiry.ask(
                    cx,
                    Round {
                        suspect: silent,
                        links,
                        relays,
                        rtt,
                        is_urgent: owed.is_urgent(),
                        is_followers,
                        is_wary: self.dialler.is_wary(),
                    },
                );
            }
        }
        timers.extend([Some(inquiry.round_at), Some(self.dialler.busy_until(&inquiry, rtt))]);
        timers.extend([inquiry.cut_off_at(rtt), Some(inquiry.since + timing::outage(rtt))]);
        self.timer = timers.into_iter().flatten().filter(|&at| at > now).min();
        self.inquiry = Some(inquiry);
    }

    /// Parks a standby that is no better than the link, and brings back a parked one that is.
    fn review_parked(&mut self, cx: &mut Context, is_choosy: bool) {
        let is_no_better = |link: &Link| is_choosy && link.is_hampered;
        if let Some(link) = self.standby.take_if(|link| is_no_better(link)) {
            self.parked.add(cx, self.duty, link);
        }
        if self.standby.as_ref().is_none_or(|link| !cx.is_guard(self.duty, link.key))
            && let Some(link) = self.parked.take(cx, |link| !is_no_better(link))
        {
            self.standby.replace(link).into_iter().for_each(|stranger| cx.close(stranger));
        }
    }

    fn adopt(&mut self, cx: &mut Context, trouble: Option<Trouble>) {
        tracing::debug!(duty = ?self.duty, ?trouble, "a new link is in use");
        if let Some(old) = std::mem::replace(&mut self.link, self.standby.take()) {
            cx.give_up(old.key, if trouble == Some(Trouble::Useless) { HOLD } else { Duration::ZERO });
            cx.close(old);
        }
        self.link.iter().for_each(|link| cx.promote(self.duty, link.key));
        self.end_search(cx);
    }

    fn end_search(&mut self, cx: &mut Context) {
        if let Some(Inquiry { since, .. }) = self.inquiry.take() {
            self.grace.note_end(cx.now, since, self.duty, self.dialler.last_at >= since);
        }
        self.dialler.end_search(cx);
        self.standby.take().into_iter().for_each(|link| cx.close(link));
    }

    fn guards(&self, cx: &Context) -> Vec<Contact> {
        let mut guards: Vec<_> = cx.guards(self.duty).map(|relay| relay.contact).collect();
        guards.sort_by_key(|contact| contact.key);
        guards
    }
}
