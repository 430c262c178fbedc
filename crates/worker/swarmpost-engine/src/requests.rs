//! Onions in flight: their replies, and the timers that tell a lost request from a slow link.
//!
//! A timer starts only once the guard has the whole onion, unless the onion is one packet on an idle link. A read is not late while the link is busy bringing data,
//! unless that data is of streams that the guard would have served after it, or is only a trickle.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{MailboxId, MessageId, Moment, NodeId, ShardId};
use swarmpost_map::EpochName;
use swarmpost_onion::{BranchReader, MiddleFailure, ReadError, ReplyReader};
use swarmpost_wire::link::{Breakage, Down, OnionName, Priority, StreamId};
use swarmpost_wire::mail::Reply;
use swarmpost_wire::peer::QUEUE_WAIT_MAX;

use crate::Output;
use crate::budget::REQUEST_BYTES;
use crate::custodian::Word;
use crate::link::{Link, Owed};
use crate::retry::{ANSWER_WAIT_MIN, AnswerTimer, Failure};
use crate::timing::{self, FLEET_TRIP, HOLD, PROBE_GAP, SLACK};

/// Payloads past this take time of their own beyond the guard, and teach the timer nothing.
const SMALL_BYTES: usize = 8 * 1024;
/// A payload that fits in one packet with its routes.
const PACKET_PAYLOAD_BYTES: usize = 1024;
/// A stream with no more than this waiting passes larger ones, whatever its priority.
const PASSING_BYTES: usize = 3 * 1024;
/// So much other data shows a full link, however large a burst of pushes came before it.
const TRICKLE_MARGIN_BYTES: u64 = 3000;
/// A late read is started again, which only adds to the queues when a crowd has just woken. So its tries are this far apart.
const READ_WAIT_MIN: Duration = Duration::from_secs(1);
/// How long a late request's answer is still welcome. A member answers a send within 4 s.
const LATE_GRACE: Duration = Duration::from_secs(5);
/// A guard announces a longer wait only for an onion that it holds back.
const UNHELD_WAIT_MAX: Duration = Duration::from_millis(2500);
/// For how many round trips later streams may pass a claim.
const CLAIM_RESENDS: u32 = 6;
/// How long a read stands in a member's queue before its owner is told.
const QUEUE_PATIENCE: Duration = Duration::from_millis(1500);

/// Who is told what becomes of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    Sender(u64),
    Reader(MailboxId),
    Downloads(u64),
    Dropper,
    /// Its onions are other workers', so their frames are reported sealed.
    Courier,
    Custodian(ShardId),
    Keeper(swarmpost_mail::social::TaskName),
}

/// News of one request.
pub(crate) struct Report {
    pub stream: StreamId,
    pub started: Moment,
    /// The middle and member of the route that answered, or else of the first.
    pub hops: [NodeId; 2],
    pub is_read: bool,
    /// Whether the guard has said anything of it.
    pub has_word: bool,
    pub news: News,
    /// With a backlog's marks.
    pub branch: Option<Box<Branch>>,
}

/// A backlog that a guard holds.
pub(crate) struct Branch {
    pub onion: OnionName,
    pub hops: [NodeId; 2],
    pub reader: BranchReader,
}

impl Report {
    pub(crate) fn word(&self) -> Option<&Word> {
        if let News::Reply { word, .. } = &self.news { Some(word) } else { None }
    }
}

pub(crate) enum News {
    /// The guard has tried one more route.
    Spare,
    /// `alone` is the guard's word that no other route has been tried.
    Reply { reply: Reply, alone: bool, word: Word },
    /// The start of a part, whose rest is on its way.
    Scrap { id: MessageId, index: u16, body: Vec<u8> },
    /// The next frame of a claim, still sealed.
    Frame(Bytes),
    /// The member has had the read in its queue for a while. This is said once.
    Queued,
    /// The timer has run out. An answer may still come.
    Late,
    /// The stream is over, and its owner had not closed it. Whatever a relay says, it may yet deliver the request.
    Ended { failure: Failure },
}

pub(crate) struct Request {
    pub owner: Owner,
    pub mailbox: MailboxId,
    /// The epoch that it names.
    pub checked: Option<EpochName>,
    /// Otherwise it is a write: one small answer, to a request that may be large.
    pub is_read: bool,
    /// Whether its answer begins with a short frame. A group's then passes the later frames of all other groups.
    pub opens_short: bool,
    /// Whether it is a poll that nobody waits for.
    pub is_routine: bool,
    /// Whether the guard answers it from a [`Branch`]. It then has that one's route, and no use for a reader.
    pub is_claim: bool,
    pub name: OnionName,
    pub priority: Priority,
    pub bytes: usize,
    pub routes: Vec<[NodeId; 2]>,
    pub reader: ReplyReader,
    pub wait: Duration,
    pub started: Moment,
}

impl Request {
    fn has_receipt(&self) -> bool {
        self.routes.len() > 1 || self.is_claim
    }
}

struct Flight {
    request: Request,
    /// The request's wait before the guard changed it. A busy guard names a long one, and later a shorter.
    own_wait: Duration,
    route: usize,
    spares: u32,
    stage: Stage,
    /// Whether the guard is known to have the whole onion.
    delivered: bool,
    /// Whether a receipt is expected soon after that, and has not come.
    awaits_receipt: bool,
    /// Whether the guard itself has said anything of it.
    has_word: bool,
    /// The last sign of life.
    clock: Moment,
    /// When a stream that the guard serves before it last brought waiting mail.
    behind_at: Moment,
    /// Whether a download has come since it was asked, so that its answer may be next in line at the guard.
    is_in_line: bool,
    /// Whether the guard's last word was that it holds the onion back.
    is_held: bool,
    /// Whether its replies stand in line at the middle. Asking again would only go to the back of that line.
    is_delayed: bool,
    /// When to report that it is still in a member's queue.
    impatient_at: Option<Moment>,
    /// When streams that the guard would serve after it first passed it, and when they last did.
    overtaken: Option<(Moment, Moment)>,
    /// Whether it is a subscription that has caught up, so that all it brings now is pushed.
    has_rested: bool,
    excuse: Excuse,
}

/// How long a busy link explains a read's wait.
#[derive(Default)]
struct Excuse {
    until: Moment,
    /// All that the link had brought when `until` was set.
    link_bytes: u64,
    /// Pushes, and small answers to later requests, since then. They keep a link busy but not full.
    trickle_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsent,
    Asked,
    Late,
    /// The member has it, and is busy. Asking again would only go to the back of a queue.
    Queued,
    Flowing,
    /// A subscription with nothing more to say for now.
    Resting,
}

/// A request's first answer.
pub(crate) struct Answered {
    pub mailbox: MailboxId,
    pub hops: [NodeId; 2],
    pub started: Moment,
}

#[derive(Default)]
pub(crate) struct Requests {
    flights: BTreeMap<StreamId, Flight>,
    pub reports: VecDeque<(Owner, Report)>,
    /// The version of the map that the last sealed frame named, until that is taken.
    pub map_version_heard: u64,
    /// The newest request that has had a receipt.
    last_taken: Option<StreamId>,
    /// For writes, which also wait for replication, and for reads.
    timers: [AnswerTimer; 2],
}

impl Requests {
    /// How long to wait for a first answer.
    pub(crate) fn wait(&self, is_read: bool, bytes: usize, silences: u32) -> Duration {
        let timer = &self.timers[usize::from(is_read)];
        match is_read {
            // A late write stays open beside its retry, so one early retry costs only its bytes.
            false => timer.wait(silences.saturating_sub(1)) * if bytes > SMALL_BYTES { 2 } else { 1 },
            true => timer.wait(silences).max(READ_WAIT_MIN * (1 << silences.min(3))),
        }
    }

    pub(crate) fn open(&mut self, stream: StreamId, request: Request, link: &Link, is_first_try: bool) {
        let now = request.started;
        // A lone packet cannot be slow, only lost, and a transport that has sent little takes long to decide that.
        let is_idle = link.spoke
            && !link.tcp
            && now > link.busy_at + link.rtt
            && self.unsent_requests().next().is_none();
        let is_lone = is_idle && is_first_try && !request.is_read && request.bytes <= PACKET_PAYLOAD_BYTES;
        let (stage, clock) = if is_lone { (Stage::Asked, now + link.rtt) } else { (Stage::Unsent, now) };
        let awaits_receipt =
            (is_lone || request.is_read && is_first_try && !link.tcp) && request.has_receipt();
        self.flights.insert(
            stream,
            Flight {
                own_wait: request.wait,
                request,
                route: 0,
                spares: 0,
                stage,
                delivered: false,
                has_word: false,
                awaits_receipt,
                clock,
                behind_at: now,
                is_in_line: false,
                is_held: false,
                is_delayed: false,
                impatient_at: None,
                overtaken: None,
                has_rested: false,
                excuse: Excuse { link_bytes: link.received_bytes.unwrap_or(0), ..Excuse::default() },
            },
        );
    }

    /// Returns whether the stream was still open.
    pub(crate) fn close(&mut self, stream: StreamId) -> bool {
        self.flights.remove(&stream).is_some()
    }

    pub(crate) fn close_all(&mut self) -> impl Iterator<Item = StreamId> {
        self.reports.clear();
        std::mem::take(&mut self.flights).into_keys()
    }

    /// Stops a subscription's timer, or starts it again.
    pub(crate) fn rest(&mut self, stream: StreamId, resting: bool) {
        if let Some(flight) = self.flights.get_mut(&stream) {
            flight.stage = if resting { Stage::Resting } else { Stage::Flowing };
            flight.has_rested |= resting;
            flight.is_delayed &= !resting;
        }
    }

    pub(crate) fn owed(&self) -> Owed {
        let unsent = self.unsent_requests().map(|request| (request.started, request.bytes));
        Owed {
            unsent: unsent
                .reduce(|(at, bytes), (other_at, other_bytes)| (at.min(other_at), bytes + other_bytes)),
            anything: !self.flights.is_empty() || !self.reports.is_empty(),
            mid_stream: self.flights.values().filter(|flight| !flight.is_delayed).any(|flight| {
                flight.stage == Stage::Flowing || flight.stage == Stage::Asked && flight.is_in_line
            }),
            following: self.flights.values().any(|flight| {
                matches!(flight.stage, Stage::Resting | Stage::Queued) || flight.is_held || flight.is_delayed
            }),
        }
    }

    /// What the open requests that were made before `now` have cost.
    pub(crate) fn bytes_before(&self, now: Moment) -> usize {
        let requests = self.flights.values().map(|flight| &flight.request).filter(|it| it.started < now);
        requests.map(|request| request.bytes + REQUEST_BYTES).sum()
    }

    pub(crate) fn unsent_requests(&self) -> impl Iterator<Item = &Request> {
        self.flights.values().filter(|flight| !flight.delivered).map(|flight| &flight.request)
    }

    /// Returns whether this is news.
    pub(crate) fn on_delivered(&mut self, now: Moment, stream: StreamId) -> bool {
        let Some(flight) = self.flights.get_mut(&stream).filter(|flight| !flight.delivered) else {
            return false;
        };
        flight.delivered = true;
        if flight.stage != Stage::Late {
            (flight.stage, flight.clock) = (Stage::Asked, now);
        }
        true
    }

    pub(crate) fn on_down(
        &mut self,
        now: Moment,
        link: &mut Link,
        stream: StreamId,
        down: Down,
        out: &mut Vec<Output>,
    ) -> Option<Answered> {
        if matches!(down, Down::Taken { .. }) {
            self.last_taken = self.last_taken.max(Some(stream));
        }
        let flight = self.flights.get_mut(&stream)?;
        let was_delivered = std::mem::replace(&mut flight.delivered, true);
        let had_word = std::mem::replace(&mut flight.has_word, true);
        let was_awaited = std::mem::take(&mut flight.awaits_receipt);
        flight.is_held = false;
        let (route, sealed, last) = match down {
            Down::Taken { spare_after_ms } => {
                let announced = Duration::from_millis(spare_after_ms.into());
                flight.is_held = flight.request.is_read && announced > UNHELD_WAIT_MAX;
                // Silence is no pause in a download if the guard has just said that it has no answer.
                flight.is_in_line &= !flight.is_held && !had_word;
                // A claim is late as soon as its receipt is, and may yet be the one that gets the frames.
                let is_late_claim = flight.request.is_claim && flight.stage == Stage::Late;
                if matches!(flight.stage, Stage::Unsent | Stage::Asked) || is_late_claim {
                    // The guard's timer has seen far more requests than this worker's. Only a first try trusts it to be shorter.
                    let least =
                        if was_awaited { flight.least_wait(link, ANSWER_WAIT_MIN) } else { flight.own_wait };
                    flight.request.wait =
                        (announced + link.rtt / 16 + SLACK / 2).clamp(least, HOLD.max(least));
                    (flight.stage, flight.clock) = (Stage::Asked, now);
                }
                return None;
            }
            Down::Reply { route, sealed, last } => (route, sealed, last),
            // No relay gets to hold up a write.
            Down::Delayed if !flight.request.is_read => return None,
            Down::Delayed => {
                (flight.is_delayed, flight.impatient_at, flight.clock) = (true, None, now);
                if matches!(flight.stage, Stage::Unsent | Stage::Late) {
                    flight.stage = Stage::Asked;
                }
                return None;
            }
            Down::Spare => {
                flight.spares += 1;
                if flight.request.is_read {
                    flight.request.wait = flight.request.wait.max(READ_WAIT_MIN);
                }
                // The guard, which has seen far more requests, waited longer than the worker did.
                if flight.stage == Stage::Late && flight.request.bytes <= SMALL_BYTES {
                    self.timers[usize::from(flight.request.is_read)].observe(now - flight.clock);
                }
                if matches!(flight.stage, Stage::Unsent | Stage::Asked) {
                    (flight.stage, flight.clock, flight.overtaken) = (Stage::Asked, now, None);
                }
                self.reports.push_back(flight.report(stream, News::Spare));
                return None;
            }
            Down::Broken(_) if flight.request.is_claim => {
                self.end(stream, Failure::Unsettled);
                return None;
            }
            Down::Broken(breakage) => {
                let failure = match breakage {
                    Breakage::NoRoute | Breakage::Lost => Failure::Middle,
                    Breakage::Busy { retry_after_ms } => {
                        Failure::GuardBusy(Duration::from_millis(retry_after_ms.into()))
                    }
                };
                let routes = &flight.request.routes;
                match breakage {
                    Breakage::NoRoute => link.note_middles_lost(now, routes),
                    Breakage::Lost => link.note_middles_lost(now, &routes[flight.route..=flight.route]),
                    Breakage::Busy { .. } => {}
                }
                self.end(stream, failure);
                return None;
            }
        };

        let first = !matches!(flight.stage, Stage::Flowing | Stage::Resting);
        if flight.request.is_claim || flight.request.owner == Owner::Courier {
            let bytes = sealed.len();
            link.note_middle_heard(now, bytes);
            self.reports.push_back(flight.report(stream, News::Frame(sealed)));
            self.note_frame(now, stream, bytes, last);
            return None;
        }
        if first {
            flight.route = usize::from(route).min(flight.request.routes.len() - 1);
        }
        // A later route's answer shows that an earlier one may have been tried, whatever the guard has said.
        flight.spares = flight.spares.max(route.into());
        let read = flight.request.reader.read(route, &sealed);
        self.map_version_heard = flight.request.reader.map_version();
        match read {
            Err(ReadError::Damaged) => {
                link.note_middles_lost(now, &flight.request.routes[flight.route..=flight.route])
            }
            _ => link.note_middle_heard(now, sealed.len()),
        }
        let replies = match read {
            Ok(replies) => replies,
            Err(error) => {
                if !last {
                    out.push(Output::Cancel { link: link.id, stream });
                }
                let failure = match error {
                    ReadError::Middle(_)
                        if flight.request.is_read && flight.request.reader.is_swarm_out() =>
                    {
                        Failure::Swarm
                    }
                    ReadError::Middle(
                        MiddleFailure::Unreachable | MiddleFailure::Lost | MiddleFailure::Reset,
                    ) => Failure::Member,
                    ReadError::Middle(MiddleFailure::Busy) => Failure::Busy(SLACK),
                    ReadError::Middle(MiddleFailure::MemberBusy) => Failure::Busy(FLEET_TRIP),
                    ReadError::Damaged => Failure::Middle,
                };
                self.end(stream, failure);
                return None;
            }
        };
        if flight.request.reader.is_queued() && !last {
            // No middle gets to hold up a write.
            if flight.request.is_read {
                if flight.stage != Stage::Queued {
                    flight.impatient_at = Some(now + QUEUE_PATIENCE);
                }
                (flight.stage, flight.clock) = (Stage::Queued, now);
            }
            return None;
        }
        let (&Request { is_read, ref bytes, ref mailbox, ref started, .. }, alone) =
            (&flight.request, flight.spares == 0);
        let answered =
            Answered { mailbox: *mailbox, hops: flight.request.routes[flight.route], started: *started };
        let timely =
            alone && *bytes <= SMALL_BYTES && sealed.len() <= SMALL_BYTES / 8 && link.busy_at <= *started;
        if timely && was_delivered && matches!(flight.stage, Stage::Asked | Stage::Late) {
            self.timers[usize::from(is_read)].observe(now - flight.clock);
        }
        self.reports.extend(replies.into_iter().map(|reply| {
            let branch = if matches!(reply, Reply::Marks(_)) { flight.branch() } else { None };
            let news = News::Reply { reply, alone, word: Word::of(&flight.request) };
            let (owner, report) = flight.report(stream, news);
            (owner, Report { branch, ..report })
        }));
        if let Some((id, index, body)) = Reply::part_so_far(flight.request.reader.unfinished()) {
            self.reports.push_back(flight.report(stream, News::Scrap { id, index, body: body.to_vec() }));
        }
        self.note_frame(now, stream, sealed.len(), last);
        first.then_some(answered)
    }

    /// Sets the timers by a frame of so many bytes: its stream's, and those of the streams that it has passed or held up.
    fn note_frame(&mut self, now: Moment, stream: StreamId, bytes: usize, last: bool) {
        let Some(flight) = self.flights.get_mut(&stream) else { return };
        let first = !matches!(flight.stage, Stage::Flowing | Stage::Resting);
        (flight.stage, flight.clock, flight.overtaken) = (Stage::Flowing, now, None);
        flight.excuse.trickle_bytes = 0;
        let (Request { priority, started, is_claim, .. }, is_pushed) = (&flight.request, flight.has_rested);
        let (priority, started, is_lone) = (*priority, *started, first && last);
        // A claim's frames are short, and yet leave all together.
        let is_run = *is_claim && !is_lone;
        // Waiting mail in several frames fills the link, however short those are.
        let is_awaited = flight.request.routes.len() > 1 && !flight.request.is_routine;
        let is_bulk = !is_lone && bytes > PACKET_PAYLOAD_BYTES && is_awaited;
        if last {
            self.end(stream, Failure::Unsettled);
        }
        if bytes > PASSING_BYTES || is_run {
            self.note_overtaking(now, |other, it| {
                is_served_before((it.request.priority, other), (priority, stream))
            });
        }
        let is_later_frame =
            priority == Priority::Group && !first && !is_pushed && bytes > PACKET_PAYLOAD_BYTES;
        let is_passed = |it: &Flight| is_later_frame && it.request.opens_short && it.stage == Stage::Asked;
        self.note_overtaking(now, |_, it| is_passed(it));
        for (&later, other) in self.flights.iter_mut().filter(|(other, _)| **other != stream) {
            if !is_pushed
                && !is_passed(other)
                && !is_served_before((other.request.priority, later), (priority, stream))
            {
                other.behind_at = now;
                other.is_in_line |= bytes > PACKET_PAYLOAD_BYTES && !other.is_held;
            }
            let is_small = bytes < SMALL_BYTES && !is_run && !(is_bulk && priority <= other.request.priority);
            let is_trickle = is_pushed || (is_small && started > other.clock);
            if is_trickle && matches!(other.stage, Stage::Asked | Stage::Flowing) {
                other.excuse.trickle_bytes += bytes as u64;
            }
        }
    }

    /// Gives reads more time for what the link has brought, unless most of that was a trickle.
    pub(crate) fn note_traffic(&mut self, link: &Link) {
        let link_bytes = link.received_bytes.unwrap_or(0);
        for Flight { excuse, .. } in self.flights.values_mut() {
            let needed = excuse.trickle_bytes + excuse.trickle_bytes.min(TRICKLE_MARGIN_BYTES);
            if link_bytes.saturating_sub(excuse.link_bytes) >= needed {
                *excuse = Excuse { until: link.busy_at, link_bytes, trickle_bytes: 0 };
            }
        }
    }

    fn note_overtaking(&mut self, now: Moment, is_passed: impl Fn(StreamId, &Flight) -> bool) {
        for (&other, flight) in &mut self.flights {
            if is_passed(other, flight) && now > flight.clock.max(flight.behind_at) + flight.request.wait {
                flight.overtaken = Some((flight.overtaken.map_or(now, |(first, _)| first), now));
            }
        }
    }

    pub(crate) fn on_link_lost(&mut self) {
        while let Some((&stream, _)) = self.flights.first_key_value() {
            self.end(stream, Failure::LinkLost);
        }
    }

    pub(crate) fn run_timers(&mut self, now: Moment, link: &mut Link, out: &mut Vec<Output>) {
        let due: Vec<_> =
            self.deadlines(link).filter(|&(_, at)| at <= now).map(|(stream, _)| stream).collect();
        for stream in due {
            let Some(flight) = self.flights.get_mut(&stream) else { continue };
            if flight.stage == Stage::Queued && flight.impatient_at.take().is_some() {
                self.reports.push_back(flight.report(stream, News::Queued));
            } else if flight.stage == Stage::Late {
                out.push(Output::Cancel { link: link.id, stream });
                self.end(stream, Failure::Silence);
            } else {
                (flight.stage, flight.is_held, flight.is_delayed) = (Stage::Late, false, false);
                if !flight.has_word {
                    link.note_late_request(now);
                }
                self.reports.push_back(flight.report(stream, News::Late));
            }
        }
    }

    pub(crate) fn next_timer(&self, link: &Link) -> Option<Moment> {
        self.deadlines(link).map(|(_, at)| at).min()
    }

    fn deadlines(&self, link: &Link) -> impl Iterator<Item = (StreamId, Moment)> {
        self.flights.iter().filter_map(move |(&stream, flight)| {
            let at = flight.deadline(link, self.last_taken > Some(stream))?;
            // Asking a silent guard again would only throw away what is on its way.
            let is_futile = link.doubted_since.is_some_and(|since| at > since + timing::echo(link.rtt));
            (!(is_futile && flight.request.is_read)).then_some((stream, at))
        })
    }

    fn end(&mut self, stream: StreamId, failure: Failure) {
        if let Some(flight) = self.flights.remove(&stream) {
            self.reports.push_back(flight.report(stream, News::Ended { failure }));
        }
    }
}

/// Whether the guard is sure to serve `one` before `other`. Groups take turns among themselves.
fn is_served_before(one: (Priority, StreamId), other: (Priority, StreamId)) -> bool {
    one < other && (one.0, other.0) != (Priority::Group, Priority::Group)
}

impl Flight {
    fn report(&self, stream: StreamId, news: News) -> (Owner, Report) {
        let Request { owner, started, routes, is_read, .. } = &self.request;
        let (started, hops, is_read, has_word) = (*started, routes[self.route], *is_read, self.has_word);
        (*owner, Report { stream, started, hops, is_read, has_word, news, branch: None })
    }

    fn branch(&self) -> Option<Box<Branch>> {
        let Request { name, routes, reader, .. } = &self.request;
        Some(Box::new(Branch { onion: *name, hops: routes[self.route], reader: reader.branch()? }))
    }

    fn least_wait(&self, link: &Link, least: Duration) -> Duration {
        if self.request.is_read { least.max(READ_WAIT_MIN.saturating_sub(link.least_rtt)) } else { least }
    }

    /// It `is_skipped` if a later request has had its receipt.
    fn deadline(&self, link: &Link, is_skipped: bool) -> Option<Moment> {
        let Request { wait, is_read, priority, started, .. } = self.request;
        let was_held_up = is_read && link.has_held_up(self.clock.max(self.excuse.until));
        let clock = if was_held_up { self.clock.max(link.resumed_at) } else { self.clock };
        // Behind other data, or in mid-stream, an answer also waits for queues and for packets sent again.
        let queued = if link.busy_at > started { link.rtt } else { Duration::ZERO };
        // Nothing holds up the small start of the worker's own newest mail, and somebody is waiting for it.
        let is_first = priority <= Priority::Newest;
        // Asking again would throw away all of the answer that the device has yet to look at.
        let clock = if is_read && !is_first { clock.max(link.lagged_at) } else { clock };
        let resent = match () {
            // The guard has its frames, so nothing can be amiss but packets that are lost again and again.
            () if self.request.is_claim => CLAIM_RESENDS * queued,
            () if is_first => queued,
            () => 2 * queued,
        };
        let lacks_receipt = self.awaits_receipt && self.delivered && link.spoke;
        // Another's answer may be coming behind a receipt that was lost, and asking again would throw that away.
        let is_receipt_due = lacks_receipt && (is_first || queued.is_zero());
        let excused = clock.max(self.excuse.until);
        match self.stage {
            Stage::Unsent | Stage::Resting => None,
            _ if self.is_delayed && self.impatient_at.is_none() => {
                Some((clock + QUEUE_WAIT_MAX).max(excused) + wait + 2 * link.rtt)
            }
            Stage::Queued => Some(match self.impatient_at {
                // Its answer may only be behind a download.
                Some(at) => at.max(excused + link.rtt),
                None => (clock + QUEUE_WAIT_MAX).max(excused) + wait + 2 * link.rtt,
            }),
            Stage::Late => {
                Some(clock.max(link.busy_at.min(clock + LATE_GRACE)) + wait + 3 * link.rtt + LATE_GRACE)
            }
            // Nobody waits on one part, and the others keep the link full meanwhile.
            Stage::Asked if !is_read && priority == Priority::Part => Some(clock + wait + 2 * link.rtt),
            // TCP loses no receipt, so the guard has lost the request, unless the later one passed it on the way up.
            Stage::Asked
                if link.tcp && is_skipped && is_read && self.request.has_receipt() && !self.has_word =>
            {
                Some(clock + link.rtt + ANSWER_WAIT_MIN)
            }
            // Receipts leave together, so this one's is seldom lost alone. The try stays open in case it was.
            Stage::Asked if is_receipt_due && is_read && is_first && is_skipped => Some(clock + SLACK),
            // Another claim costs a few bytes, and this one stays open.
            Stage::Asked if self.request.is_claim && lacks_receipt => Some(clock + PROBE_GAP),
            Stage::Asked if is_receipt_due => Some(clock + self.least_wait(link, PROBE_GAP) + queued),
            Stage::Asked if !is_read => Some(clock + wait + queued),
            Stage::Asked if lacks_receipt => Some(clock + self.least_wait(link, PROBE_GAP) + 2 * queued),
            Stage::Asked
                if is_first && !self.request.is_claim && link.has_statistics() && !self.awaits_receipt =>
            {
                Some(clock.max(self.behind_at) + wait + queued)
            }
            // A lost packet of its own would have come again by then.
            _ if self.overtaken.is_some_and(|(first, last)| last > first.max(link.resumed_at) + resent) => {
                Some(clock)
            }
            // A proxy would still pass on all of a large answer that was given up.
            Stage::Asked if priority >= Priority::Backlog => {
                Some(excused + wait + 2 * queued + link.batch_time(usize::MAX))
            }
            Stage::Asked => Some(excused + wait + 2 * queued),
            Stage::Flowing => Some(excused + wait + 2 * link.rtt),
        }
    }
}
