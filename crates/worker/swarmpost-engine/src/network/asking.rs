//! Makes a request into an onion, sends it, and learns from how it ends.

use swarmpost_base::{Extras, MailboxId, Moment, NodeId, SigningKey, codec};
use swarmpost_map::Duty;
use swarmpost_wire::custody::CHECKED;
use swarmpost_wire::link::{Claim, Onion, OnionName, Priority, StreamId, TWICE_BYTES_MAX, duty_of};
use swarmpost_wire::mail::{self, Refusal};

use super::Network;
use crate::Output;
use crate::budget::REQUEST_BYTES;
use crate::paths::{Aim, Trip};
use crate::requests::{Owner, Report, Request};
use crate::retry::{Errand, Failure, Means, Retry, Way};
use crate::slots::place;
use crate::timing::REST;

/// One read's silences in a row that its routes no longer explain.
const SILENCES_OF_A_STALL: u32 = 3;

/// A request to be made.
pub(crate) struct Ask<'a> {
    pub owner: Owner,
    pub request: mail::Request,
    /// The mailbox's key, for what only its owner may do.
    pub key: Option<&'a SigningKey>,
    pub priority: Priority,
    pub aim: Aim,
    /// Whether to give the guard a second route.
    pub spare: bool,
}

impl Ask<'_> {
    fn errand(&self) -> Errand {
        let is_parts = match &self.request.op {
            mail::Op::Fetch(fetch) if fetch.follow => return Errand::Subscription,
            _ if !matches!(self.owner, Owner::Sender(_)) => return Errand::Other,
            mail::Op::Probe(items) => items.iter().any(|item| item.part.is_some()),
            _ => self.priority == Priority::Part,
        };
        if is_parts { Errand::Parts } else { Errand::Heads }
    }
}

/// A request that is ready to leave.
pub(crate) struct Sealed {
    pub(super) duty: Duty,
    pub(super) onion: Onion,
    pub(super) request: Request,
}

impl Sealed {
    /// The same onion without its first `skipped` routes, if it has more.
    pub(crate) fn routes_after(&self, skipped: usize) -> Option<Self> {
        let Self { duty, onion, request } = self;
        (onion.routes.len() > skipped).then(|| Self {
            duty: *duty,
            onion: Onion { routes: onion.routes[skipped..].to_vec(), ..onion.clone() },
            request: Request {
                routes: request.routes[skipped..].to_vec(),
                reader: request.reader.for_routes_after(skipped),
                ..*request
            },
        })
    }

    pub(crate) fn has_spare(&self) -> bool {
        self.onion.routes.len() > 1
    }

    pub(crate) fn drop_spare(&mut self) {
        self.onion.routes.truncate(1);
        self.request.routes.truncate(1);
    }
}

impl Network {
    /// Sends an onion, by the link for its kind. If it must wait its turn, or has no path, this sets when it is next due and
    /// gives `None`.
    pub(crate) fn ask(
        &mut self,
        now: Moment,
        ask: Ask,
        extras: &Extras,
        retry: &mut Retry,
    ) -> Option<StreamId> {
        let sealed = self.seal(now, ask, extras, retry)?;
        self.send(now, sealed, retry)
    }

    /// The first half of [`Network::ask`], which takes its turn and pays for it.
    pub(crate) fn seal(
        &mut self,
        now: Moment,
        ask: Ask,
        extras: &Extras,
        retry: &mut Retry,
    ) -> Option<Sealed> {
        let (duty, mailbox) = (duty_of(&ask.request.op), &ask.request.mailbox);
        let Some((link, map)) = self.slots.link_mut(duty).zip(self.map_cache.map()) else {
            self.is_send_waiting |= duty == Duty::Send;
            retry.await_link(now);
            return None;
        };
        if let Some(until) = self.discretion.holds(now, map, duty, mailbox, &mut self.random) {
            retry.put_off(until);
            return None;
        }
        let swarm = map.placement(map.shard_of(mailbox)).swarm;
        let bytes = codec::encoded_len(&ask.request) + REQUEST_BYTES;
        let way = Way { duty, swarm, mailbox: *mailbox, errand: ask.errand() };
        let means = &mut Means { now, budget: &mut self.budget, random: &mut self.random };
        if !self.obstacles.admit(means, way, bytes, retry) {
            return None;
        }
        let trip = Trip {
            map,
            avoided_member: self.discretion.avoided_member(mailbox),
            lost_middles: &link.lost_middles,
            doubters: self.obstacles.doubters(way),
            mailbox,
            aim: ask.aim,
            routes: if ask.spare || retry.failures() > 0 { 2 } else { 1 },
        };
        let paths = self.paths.choose(now, &trip, retry, &mut self.random);
        let Ok((mut onion, reader)) =
            swarmpost_onion::seal_with(&ask.request, extras, ask.key, &paths, false, &mut self.random)
        else {
            let (obstacles, mut means) = self.obstacles(now);
            obstacles.fail(&mut means, retry, &Failure::Busy(REST / 2), None);
            return None;
        };
        if duty == Duty::Read {
            self.discretion.note_read(now, mailbox, paths[0].member.node, &mut self.random);
        }
        let (requests, is_read) = (&self.requests[place(duty)], ask.request.op.is_read());
        onion.priority = ask.priority;
        let request = Request {
            owner: ask.owner,
            mailbox: *mailbox,
            checked: extras.get(CHECKED).map(|checked| checked.epoch),
            is_read,
            opens_short: matches!(
                ask.request.op,
                mail::Op::Fetch(mail::Fetch { span: mail::Span::Latest { .. }, .. })
            ),
            is_routine: extras.get(mail::ROUTINE).is_some(),
            is_claim: false,
            name: OnionName::of(&onion.payload),
            priority: ask.priority,
            bytes: onion.payload.len(),
            routes: paths.iter().map(|path| [path.middle.node, path.member.node]).collect(),
            reader,
            wait: requests.wait(is_read, onion.payload.len(), retry.doublings()),
            started: now,
        };
        Some(Sealed { duty, onion, request })
    }

    /// Takes a turn for an onion that the guard has pushed back, and pays for it. If it must wait, this sets until when.
    pub(crate) fn readmit(&mut self, now: Moment, sealed: &Sealed, retry: &mut Retry) -> bool {
        let (obstacles, mut means) = self.obstacles(now);
        retry
            .way()
            .is_none_or(|way| obstacles.admit(&mut means, way, sealed.request.bytes + REQUEST_BYTES, retry))
    }

    /// The second half. It gives `None` if there is no link.
    pub(crate) fn send(&mut self, now: Moment, sealed: Sealed, retry: &Retry) -> Option<StreamId> {
        let Sealed { duty, mut onion, request } = sealed;
        let (link, requests) = (self.slots.link(duty)?, &self.requests[place(duty)]);
        // A copy of a routine poll would double its cost, and one behind other requests would hold them up.
        let is_awaited = !request.is_read || !link.has_answered || request.priority == Priority::Backlog;
        let is_alone = requests.unsent_requests().next().is_none();
        onion.twice =
            is_awaited && is_alone && onion.payload.len() <= TWICE_BYTES_MAX && self.memory.copies_pay();
        self.open(now, Sealed { duty, onion, request }, retry.failures() == 0)
    }

    /// Asks the read guard for frames of a branch that came by `hops`. It gives `None` if there is no link.
    pub(crate) fn claim(
        &mut self,
        now: Moment,
        mailbox: MailboxId,
        hops: [NodeId; 2],
        claim: &Claim,
        priority: Priority,
    ) -> Option<StreamId> {
        let (duty, mut onion) = (Duty::Read, Onion::claiming(claim, priority));
        onion.twice = priority < Priority::Backlog && self.memory.copies_pay();
        let request = Request {
            owner: Owner::Reader(mailbox),
            mailbox,
            checked: None,
            is_read: true,
            opens_short: false,
            is_routine: false,
            is_claim: true,
            name: claim.onion,
            priority,
            bytes: onion.payload.len(),
            routes: vec![hops],
            reader: Default::default(),
            wait: self.requests[place(duty)].wait(true, 0, 0),
            started: now,
        };
        self.open(now, Sealed { duty, onion, request }, true)
    }

    pub(super) fn open(&mut self, now: Moment, sealed: Sealed, is_first_try: bool) -> Option<StreamId> {
        let Sealed { duty, onion, request } = sealed;
        let link = self.slots.link_mut(duty)?;
        self.streams_made += 1;
        let stream = StreamId(self.streams_made);
        self.requests[place(duty)].open(stream, Request { started: now, ..request }, link, is_first_try);
        tracing::trace!(?stream, ?duty, bytes = onion.payload.len(), "asking");
        link.asked_at = now;
        self.out.push(Output::Open { link: link.id, stream, onion });
        Some(stream)
    }

    pub(crate) fn next_report(&mut self) -> Option<(Owner, Report)> {
        self.requests.iter_mut().find_map(|requests| requests.reports.pop_front())
    }

    /// Gives a request up. Reports that were already queued for it still arrive.
    pub(crate) fn close(&mut self, stream: StreamId) {
        for (requests, link) in self.requests.iter_mut().zip(self.carriers) {
            self.out
                .extend(link.filter(|_| requests.close(stream)).map(|link| Output::Cancel { link, stream }));
        }
    }

    /// Says whether a subscription is expected to be silent.
    pub(crate) fn rest(&mut self, stream: StreamId, resting: bool) {
        self.requests[place(Duty::Read)].rest(stream, resting);
    }

    /// See [`Discretion::note_cause`].
    pub(crate) fn note_cause(&mut self, now: Moment, mailbox: &MailboxId) {
        if let Some(map) = self.map_cache.map() {
            self.discretion.note_cause(now, map, mailbox);
        }
    }

    /// See [`Discretion::draw_sequel`]. It takes a map.
    pub(crate) fn draw_sequel(&mut self, mailbox: &MailboxId) -> Option<Moment> {
        Some(self.discretion.draw_sequel(self.map_cache.map()?, mailbox, &mut self.random))
    }

    /// A reply was of use, and has saved or brought so many bytes of mail.
    pub(crate) fn succeed(&mut self, retry: &mut Retry, mail_bytes: usize) {
        let (obstacles, mut means) = self.obstacles(self.now);
        obstacles.succeed(&mut means, retry);
        self.moved_bytes += mail_bytes;
    }

    /// See [`Obstacles::prove`].
    pub(crate) fn prove(&mut self, retry: &mut Retry) {
        self.obstacles.prove(self.now, retry);
    }

    /// Whether the relays know of no outage, and no send of this device's has met one at the swarm of `mailbox`.
    pub(crate) fn is_all_clear(&self, now: Moment, mailbox: &MailboxId) -> bool {
        let swarm = self.map_cache.map().map(|map| map.placement(map.shard_of(mailbox)).swarm);
        self.slots.is_all_clear(now) && swarm.is_some_and(|swarm| !self.obstacles.are_sends_unreached(swarm))
    }

    /// See [`Obstacles::is_swarm_missed`].
    pub(crate) fn is_swarm_missed(&self, retry: &Retry) -> bool {
        self.obstacles.is_swarm_missed(retry)
    }

    /// Blames the hop that failed, and sets when the work is next due.
    pub(crate) fn fail(
        &mut self,
        now: Moment,
        retry: &mut Retry,
        failure: &Failure,
        [middle, member]: [NodeId; 2],
    ) {
        tracing::debug!(%failure, %middle, %member, "a request failed");
        let is_promised = match failure {
            Failure::Swarm => true,
            Failure::Middle => self.slots.link(Duty::Read).is_some_and(|link| link.is_hampered),
            _ => false,
        };
        let promise =
            (is_promised && retry.way().is_some_and(|way| way.duty == Duty::Read) && self.watch.is_kept())
                .then_some(middle);
        let was_probe = retry.is_swarms_probe();
        let (obstacles, mut means) = self.obstacles(now);
        obstacles.fail(&mut means, retry, failure, promise);
        // Whoever waits for a verdict may have one, if other work has been waiting on this probe.
        self.revision += u64::from(was_probe);
        // What a member says is sealed, and must not show in the choice of middles.
        if matches!(failure, Failure::Middle | Failure::Member | Failure::Swarm | Failure::Silence) {
            retry.note_middle(middle);
        }
        match failure {
            Failure::Middle => self.paths.shun(now, middle),
            // One silence is most likely chance.
            Failure::Silence if retry.silences() < 2 && !was_probe => {}
            Failure::Silence | Failure::Member | Failure::Swarm | Failure::Declined(Refusal::NoQuorum) => {
                self.paths.shun(now, member);
                retry.pass_over(member);
            }
            Failure::Declined(_) | Failure::Unsettled => retry.pass_over(member),
            Failure::LinkLost | Failure::GuardBusy(_) | Failure::Busy(_) => {}
        }
    }

    /// Hears that a read's timer has run out.
    pub(crate) fn note_late_read(&mut self, now: Moment, retry: &Retry) {
        if let Some(link) =
            self.slots.link_mut(Duty::Read).filter(|_| retry.silences() >= SILENCES_OF_A_STALL)
        {
            link.note_stalled_read(now, retry.first_failure_at());
        }
    }
}
