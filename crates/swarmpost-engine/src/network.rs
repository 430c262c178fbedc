//! All between a request and its answer: the map, the link, paths, onions and the retry policy.

use std::time::Duration;

use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{Moment, NodeId, Random, SigningKey};
use swarmpost_map::WorkerMap;
use swarmpost_wire::link::{LinkId, Notice, StreamId};
use swarmpost_wire::mail::{self, Refusal};

use crate::links::{Links, World, node_of};
use crate::map_cache::MapCache;
use crate::paths::{Aim, Paths, Trip};
use crate::requests::{Class, Owner, Report, Request, Requests};
use crate::retry::{Budget, Failure, Retry};
use crate::{Input, LinkReport, Output, Settings};
use swarmpost_mail::{Event, Result, Tx};

const BATCH_BYTES_MIN: usize = 4 * 1024;
const BATCH_BYTES_MAX: usize = 4 * PART_BYTES_MAX;
/// A batch should reach the guard in about this long, which is what a cut link then repeats.
const BATCH_TIME: Duration = Duration::from_secs(3);

/// A request to be made.
pub(crate) struct Ask<'a> {
    pub owner: Owner,
    pub request: mail::Request,
    /// The mailbox's key, for what only its owner may do.
    pub key: Option<&'a SigningKey>,
    pub class: Class,
    /// Whether it yields the link to other streams.
    pub bulk: bool,
    pub aim: Aim,
    /// Whether to give the guard a second route.
    pub spare: bool,
}

pub(crate) struct Network {
    pub invite_stale: bool,
    map_cache: MapCache,
    links: Links,
    paths: Paths,
    requests: Requests,
    budget: Budget,
    random: Random,
    out: Vec<Output>,
    /// The link that the requests in flight are on.
    carrier: Option<LinkId>,
    batch_bytes: usize,
    revision: u64,
    now: Moment,
}

impl Network {
    pub(crate) fn load(tx: &Tx, settings: Settings, mut random: Random) -> Result<Self> {
        let (map_cache, mut links) = (MapCache::load(tx, settings)?, Links::load(tx)?);
        if let Some(map) = map_cache.map() {
            links.guards.refresh(map, &mut random);
        }
        Ok(Self {
            invite_stale: false,
            map_cache,
            links,
            paths: Paths::default(),
            requests: Requests::default(),
            budget: Budget::default(),
            random,
            out: Vec::new(),
            carrier: None,
            batch_bytes: BATCH_BYTES_MAX / 2,
            revision: 0,
            now: Moment::default(),
        })
    }

    pub(crate) fn set_online(&mut self, now: Moment, online: bool) {
        self.links.set_online(online, &mut self.out);
        self.hurry(now);
        self.follow_link();
    }

    pub(crate) fn hurry(&mut self, now: Moment) {
        self.now = now;
        self.links.hurry();
    }

    pub(crate) fn handle(&mut self, now: Moment, id: LinkId, input: Input) {
        let world =
            &mut World { now, map_cache: &self.map_cache, random: &mut self.random, out: &mut self.out };
        match input {
            Input::Up { rtt } => self.links.on_up(world, id, rtt),
            Input::Closed => self.links.on_closed(world, id),
            Input::Notice(notice) => {
                self.revision += 1;
                self.links.on_notice(world, id, &notice);
                if let Notice::Map(update) = notice {
                    self.update_map(now, id, &update);
                }
            }
            Input::Status { rtt, silent_for, received_bytes, tcp } => {
                if let Some(link) = self.links.open_link(id) {
                    link.tcp = tcp;
                    link.note_rtt(rtt);
                    link.note_status(now, silent_for, received_bytes);
                    if self.carrier == Some(id) {
                        self.requests.note_traffic(link);
                    }
                }
            }
            Input::Delivered(stream) => self.on_delivered(now, id, stream),
            Input::Down(stream, down) => {
                let Some(link) = self.links.active.as_mut().filter(|link| link.id == id) else { return };
                link.note_word(now);
                if let Some(answered) = self.requests.on_down(now, link, stream, down, &mut self.out) {
                    let [middle, member] = answered.hops;
                    if let Some(guard) = node_of(&self.map_cache, &link.contact) {
                        let (mailbox, started) = (answered.mailbox, answered.started);
                        self.emit(Event::Path { mailbox, hops: [guard, middle, member], started });
                    }
                    self.paths.pardon(middle);
                    self.links.note_answer();
                }
            }
        }
        self.follow_link();
    }

    fn on_delivered(&mut self, now: Moment, id: LinkId, stream: StreamId) {
        let Some(link) = self.links.active.as_mut().filter(|link| link.id == id) else { return };
        let Some(request) = self.requests.on_delivered(now, stream) else { return };
        link.note_delivery(now);
        if 2 * request.bytes >= self.batch_bytes {
            let fitting = request.bytes as f64 * BATCH_TIME.as_secs_f64()
                / (now - request.started).as_secs_f64().max(0.001);
            self.batch_bytes = (fitting as usize).clamp(BATCH_BYTES_MIN, BATCH_BYTES_MAX);
        }
    }

    fn update_map(&mut self, now: Moment, id: LinkId, update: &[u8]) {
        let applied = self.map_cache.apply(update);
        let world =
            &mut World { now, map_cache: &self.map_cache, random: &mut self.random, out: &mut self.out };
        match applied {
            Ok(true) => self.links.on_new_map(world),
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "a relay sent a map that cannot be used");
                if self.map_cache.map().is_none() {
                    self.links.on_closed(world, id);
                }
            }
        }
    }

    /// Ends the requests on a link that is no longer the active one.
    fn follow_link(&mut self) {
        let active = self.links.active.as_ref().map(|link| link.id);
        if std::mem::replace(&mut self.carrier, active) != active {
            if self.requests.owed().unsent.is_some_and(|(_, bytes)| 2 * bytes >= self.batch_bytes) {
                self.batch_bytes = (self.batch_bytes / 2).max(BATCH_BYTES_MIN);
            }
            self.requests.on_link_lost();
            self.revision += 1;
        }
    }

    /// Runs timers, and stores what has been learned.
    pub(crate) fn advance(&mut self, tx: &Tx, now: Moment) -> Result<()> {
        self.now = now;
        if std::mem::take(&mut self.invite_stale) {
            let invite = tx.invite()?;
            if std::mem::replace(&mut self.map_cache.invite, invite) != self.map_cache.invite {
                self.links.start_over(&mut self.out);
            }
        }
        let world =
            &mut World { now, map_cache: &self.map_cache, random: &mut self.random, out: &mut self.out };
        self.links.advance(world, self.requests.owed());
        self.follow_link();
        if let Some(link) = &mut self.links.active {
            self.requests.run_timers(now, link, &mut self.out);
        }
        self.map_cache.save(tx)?;
        self.links.save(tx)
    }

    pub(crate) fn next_timer(&self) -> Option<Moment> {
        let requests = self.links.active.as_ref().and_then(|link| self.requests.next_timer(link));
        requests.into_iter().chain(self.links.next_timer(self.now, self.requests.owed())).min()
    }

    /// The link on which requests can be made now.
    pub(crate) fn link(&self) -> Option<LinkId> {
        self.carrier.filter(|_| self.map_cache.map().is_some())
    }

    /// Whether large onions may go. Sent straight after the handshake, they can crowd out its last packet.
    pub(crate) fn takes_uploads(&self) -> bool {
        self.link().is_some() && self.links.active.as_ref().is_some_and(|link| link.spoke)
    }

    /// How much one onion should carry on this link.
    pub(crate) fn batch_bytes(&self) -> usize {
        if self.takes_uploads() { self.batch_bytes } else { BATCH_BYTES_MIN }
    }

    /// How many bulk uploads have yet to reach the guard.
    pub(crate) fn unsent_uploads(&self) -> usize {
        self.requests
            .unsent_requests()
            .filter(|request| request.bulk && request.class == Class::Write)
            .count()
    }

    /// Sends an onion. If it must wait its turn, or has no path, this sets when it is next due and gives `None`.
    pub(crate) fn ask(&mut self, now: Moment, ask: Ask, retry: &mut Retry) -> Option<StreamId> {
        let (link, map) = self.links.active.as_ref().zip(self.map_cache.map())?;
        let swarm = map.placement(map.shard_of(&ask.request.mailbox)).swarm;
        if !self.budget.admits(now, swarm, retry, &mut self.random) {
            return None;
        }
        let trip = Trip {
            map,
            guard: node_of(&self.map_cache, &link.contact),
            guards: self.links.guards.nodes(),
            former_guards: self.links.guards.former(),
            lost_middles: &link.lost_middles,
            mailbox: &ask.request.mailbox,
            aim: ask.aim,
            routes: if ask.spare || retry.failures() > 0 { 2 } else { 1 },
        };
        let paths = self.paths.choose(now, &trip, retry, &mut self.random);
        let Ok((onion, reader)) =
            swarmpost_onion::seal(&ask.request, ask.key, &paths, ask.bulk, &mut self.random)
        else {
            self.budget.fail(now, retry, &Failure::Busy(Duration::from_secs(1)), &mut self.random);
            return None;
        };
        let request = Request {
            owner: ask.owner,
            mailbox: ask.request.mailbox,
            class: ask.class,
            bulk: ask.bulk,
            bytes: onion.payload.len(),
            routes: paths.iter().map(|path| [path.middle.node, path.member.node]).collect(),
            reader,
            wait: self.requests.wait(ask.class, onion.payload.len(), retry.silences()),
            started: now,
        };
        let stream = self.requests.open(request, link, retry.failures() == 0);
        self.out.push(Output::Open { link: link.id, stream, onion });
        Some(stream)
    }

    pub(crate) fn next_report(&mut self) -> Option<(Owner, Report)> {
        self.requests.reports.pop_front()
    }

    /// Gives a request up. Reports that were already queued for it still arrive.
    pub(crate) fn close(&mut self, stream: StreamId) {
        if let Some(link) = self.carrier.filter(|_| self.requests.close(stream)) {
            self.out.push(Output::Cancel { link, stream });
        }
    }

    /// Says whether a subscription is expected to be silent.
    pub(crate) fn rest(&mut self, stream: StreamId, resting: bool) {
        self.requests.rest(stream, resting);
    }

    pub(crate) fn succeed(&mut self, retry: &mut Retry) {
        self.budget.succeed(retry);
    }

    /// Blames the hop that failed, and sets when the work is next due.
    pub(crate) fn fail(
        &mut self,
        now: Moment,
        retry: &mut Retry,
        failure: &Failure,
        [middle, member]: [NodeId; 2],
    ) {
        self.budget.fail(now, retry, failure, &mut self.random);
        // What a member says is sealed, and must not show in the choice of middles.
        if matches!(failure, Failure::Middle | Failure::Member | Failure::Silence) {
            retry.note_middle(middle);
        }
        match failure {
            Failure::Middle => self.paths.shun(now, middle),
            // One silence is most likely chance.
            Failure::Silence if retry.silences() < 2 => {}
            Failure::Silence | Failure::Member | Failure::Declined(Refusal::NoQuorum) => {
                self.paths.shun(now, member);
                retry.pass_over(member);
            }
            Failure::Declined(_) | Failure::Unsettled => retry.pass_over(member),
            Failure::LinkLost | Failure::Busy(_) => {}
        }
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.revision += 1;
        self.out.push(Output::Event(event));
    }

    /// Gives up every request, and takes back the onions that have not yet been handed to the driver.
    pub(crate) fn forget_requests(&mut self) {
        self.out.retain(|output| !matches!(output, Output::Open { .. }));
        let streams = self.requests.close_all();
        self.out.extend(streams.filter_map(|stream| Some(Output::Cancel { link: self.carrier?, stream })));
    }

    pub(crate) fn take_outputs(&mut self, out: &mut Vec<Output>) {
        out.append(&mut self.out);
    }

    pub(crate) fn report(&self) -> Option<LinkReport> {
        let link = self.links.active.as_ref().filter(|link| link.spoke)?;
        Some(LinkReport {
            guard: node_of(&self.map_cache, &link.contact)?,
            contact: link.contact,
            guards: self.guards().to_vec(),
            rtt: link.rtt,
            tcp: link.tcp,
            map_version: self.map_cache.verified.version(),
        })
    }

    pub(crate) fn used_tcp(&self) -> bool {
        self.links.used_tcp
    }

    pub(crate) fn guards(&self) -> &[NodeId] {
        self.links.guards.nodes()
    }

    pub(crate) fn map(&self) -> &WorkerMap {
        &self.map_cache.verified
    }

    pub(crate) fn is_turned_away(&self) -> bool {
        self.links.is_turned_away()
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }
}
