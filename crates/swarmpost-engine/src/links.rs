//! A worker's two links: one to a guard for reads, and one to a guard for whatever causes a push.
//!
//! No relay then sees both ends of a message. The send link opens with an outbox, or else soon after the first answer, and
//! is kept in silence, since a cold send takes two more round trips. Each link is the other's witness.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, PublicKey, Random};
use swarmpost_mail::{Error, Result, Tx};
use swarmpost_map::{Duty, Relay};
use swarmpost_wire::link::{LinkId, Notice, Obstacle};

use crate::Output;
use crate::guards::Guards;
use crate::line::{Line, Setting};
use crate::link::{Link, Owed};
use crate::map_cache::MapCache;
use crate::race::{DIAL_GAP_MAX, Pace};

const GUARDS: &str = "guards";
const ROUND_TRIP: &str = "round trip";
const USED_TCP: &str = "used tcp";
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(375);
/// How long the link that nothing waits for leaves the other one a clear path. A command that only sends is over by then.
const SECOND_LINK_AFTER: Duration = Duration::from_secs(1);
const UNASKED_READ_LINK_AFTER: Duration = Duration::from_secs(4);
/// Vain dials after which a send link is no longer sought without an outbox.
const SPARE_DIALS_MAX: u32 = 8;
/// TCP cannot stay open in silence.
const TCP_SEND_IDLE_MAX: Duration = Duration::from_secs(20);
/// The longest gap between dials once a person is waiting.
const HURRIED_GAP: Duration = Duration::from_secs(8);
/// On a shorter round trip, a lost packet is sent again soon enough.
const COPIES_FROM: Duration = Duration::from_millis(400);
const HOLD_MAX: Duration = Duration::from_secs(300);
/// One guard alone may only be behind with the map, or with its upgrade.
const REFUSALS_TO_BELIEVE: u32 = 2;

/// What both duties know.
pub(crate) struct Memory {
    pub guards: Guards,
    /// Relays that are left alone for a while.
    held: BTreeMap<PublicKey, Moment>,
    /// Those that only seemed to be of no use, and did not ask for it.
    passed_over: BTreeMap<PublicKey, Moment>,
    pub links_made: u64,
    /// That of the last handshake, perhaps in an earlier process.
    pub rtt: Duration,
    /// Whether the last link that worked was TCP, likewise.
    pub used_tcp: bool,
    /// When a link last came back after a silence that was not its guard's fault.
    pub outage_ended_at: Option<Moment>,
    pub is_any_relay_answering: bool,
    pub is_low_data: bool,
}

/// What a line needs from the rest of the engine.
pub(crate) struct World<'a> {
    pub now: Moment,
    pub map_cache: &'a MapCache,
    pub memory: &'a mut Memory,
    pub random: &'a mut Random,
    pub out: &'a mut Vec<Output>,
}

impl World<'_> {
    pub(crate) fn guards(&self, duty: Duty) -> impl Iterator<Item = &Relay> {
        let map = self.map_cache.map().into_iter();
        map.flat_map(move |map| self.memory.guards.of(duty, map).map(|node| &map.relays[&node]))
    }

    pub(crate) fn is_guard(&self, duty: Duty, link: &Link) -> bool {
        self.guards(duty).any(|relay| Some(relay.contact.key) == link.key)
    }

    pub(crate) fn has_duty(&self, duty: Duty, link: &Link) -> bool {
        relay_of(self.map_cache, link).is_some_and(|(_, relay)| relay.duty == duty)
    }

    pub(crate) fn is_held(&self, key: PublicKey) -> bool {
        let holds = [&self.memory.held, &self.memory.passed_over];
        holds.iter().any(|holds| holds.get(&key).is_some_and(|&until| until > self.now))
    }

    /// Lets those that were passed over be dialled again.
    pub(crate) fn pardon(&mut self) {
        self.memory.passed_over.clear();
    }

    fn hold(&mut self, link: &Link, wait: Duration) {
        self.memory.held.retain(|_, until| *until > self.now);
        if let Some(key) = link.key {
            let until = self.memory.held.entry(key).or_default();
            *until = (*until).max(self.now + wait.min(HOLD_MAX));
        }
    }

    /// Dials this link's relay last from now on, and not at all for `wait`.
    pub(crate) fn give_up(&mut self, link: &Link, wait: Duration) {
        self.memory.passed_over.retain(|_, until| *until > self.now);
        self.memory.passed_over.extend(link.key.map(|key| (key, self.now + wait)));
        relay_of(self.map_cache, link).into_iter().for_each(|(node, _)| self.memory.guards.demote(node));
    }

    /// A stranger becomes a guard only if all the guards were dialled in vain, and not while one is merely passed over.
    pub(crate) fn promote(&mut self, duty: Duty, link: &Link) {
        let is_earned =
            self.is_guard(duty, link) || !self.guards(duty).any(|relay| self.is_held(relay.contact.key));
        if let Some(((node, _), map)) =
            relay_of(self.map_cache, link).zip(self.map_cache.map()).filter(|_| is_earned)
        {
            self.memory.guards.promote(node, map, self.random);
        }
    }

    pub(crate) fn close(&mut self, link: Link) {
        self.out.push(Output::Close { link: link.id });
    }
}

/// The link's relay, if the map lists it.
pub(crate) fn relay_of<'a>(map_cache: &'a MapCache, link: &Link) -> Option<(NodeId, &'a Relay)> {
    let relays = &map_cache.map()?.relays;
    relays.iter().find(|(_, relay)| Some(relay.contact.key) == link.key).map(|(&node, relay)| (node, relay))
}

impl Memory {
    /// None of it is worth an error, since all can be learned again.
    pub(crate) fn load(tx: &Tx) -> Result<Self> {
        let guards = match tx.setting(GUARDS) {
            Err(Error::Damaged(_)) => None,
            guards => guards?,
        };
        Ok(Self {
            guards: Guards(guards.unwrap_or_default()),
            held: BTreeMap::new(),
            passed_over: BTreeMap::new(),
            links_made: 0,
            rtt: tx.setting(ROUND_TRIP).unwrap_or_default().unwrap_or(ROUND_TRIP_GUESS),
            used_tcp: tx.setting(USED_TCP).unwrap_or_default().unwrap_or_default(),
            outage_ended_at: None,
            is_any_relay_answering: false,
            is_low_data: false,
        })
    }

    /// Whether small packets that somebody waits for are sent twice.
    pub(crate) fn copies_pay(&self) -> bool {
        self.rtt >= COPIES_FROM && !self.is_low_data
    }

    /// The part that is stored, with the round trip in steps, so that it seldom changes.
    pub(crate) fn stored(&self) -> Stored {
        let rtt = Duration::from_millis((self.rtt.as_millis() as u64).next_multiple_of(125));
        Stored(self.guards.clone(), rtt, self.used_tcp)
    }
}

#[derive(PartialEq, Eq)]
pub(crate) struct Stored(Guards, Duration, bool);

impl Stored {
    pub(crate) fn save(&self, tx: &Tx) -> Result<()> {
        tx.set_setting(GUARDS, &self.0.0)?;
        tx.set_setting(ROUND_TRIP, &self.1)?;
        tx.set_setting(USED_TCP, &self.2)
    }
}

pub(crate) struct Links {
    /// By [`place`].
    lines: [Line; 2],
    /// When the worker went online.
    online_at: Option<Moment>,
    /// Whether anything is to be read, and whether the worker means to stay for more.
    pub is_reading: bool,
    pub is_staying: bool,
    /// From when a send link is kept without an outbox.
    spare_link_at: Option<Moment>,
    timer: Option<Moment>,
    /// Why the last dial failed, until a guard lets the worker in.
    pub obstacle: Option<Obstacle>,
    bad_passes: u32,
    older_relays: u32,
}

/// Where a guard's duty has its things, in a pair.
pub(crate) fn place(duty: Duty) -> usize {
    usize::from(duty == Duty::Send)
}

impl Links {
    pub(crate) fn new() -> Self {
        Self {
            lines: Duty::GUARDS.map(Line::new),
            online_at: None,
            is_reading: false,
            is_staying: false,
            spare_link_at: None,
            timer: None,
            obstacle: None,
            bad_passes: 0,
            older_relays: 0,
        }
    }

    pub(crate) fn link(&self, duty: Duty) -> Option<&Link> {
        self.lines[place(duty)].link()
    }

    pub(crate) fn link_mut(&mut self, duty: Duty) -> Option<&mut Link> {
        self.lines[place(duty)].link_mut()
    }

    pub(crate) fn is_closed(&self, duty: Duty) -> bool {
        self.link(duty).is_none() && !self.lines[place(duty)].is_racing()
    }

    pub(crate) fn find(&mut self, id: LinkId) -> Option<&mut Link> {
        self.lines.iter_mut().find_map(|line| line.find(id))
    }

    /// Whether a read is waiting for the first handshake of the read link.
    pub(crate) fn is_read_link_near(&self) -> bool {
        let read = &self.lines[place(Duty::Read)];
        self.is_reading && read.link().is_none() && read.pace.vain_dials == 1
    }

    /// Why waiting will not help.
    pub(crate) fn refusal(&self) -> Option<Error> {
        let is_older =
            self.older_relays >= REFUSALS_TO_BELIEVE && self.lines.iter().all(|line| line.link().is_none());
        (self.bad_passes >= REFUSALS_TO_BELIEVE)
            .then_some(Error::BadPass)
            .or(is_older.then_some(Error::OlderNetwork))
    }

    pub(crate) fn set_online(&mut self, world: &mut World, online: bool) {
        if online {
            self.online_at.get_or_insert(world.now);
        } else {
            self.online_at = None;
            self.start_over(world);
        }
    }

    /// Closes everything, and forgets the back-off.
    pub(crate) fn start_over(&mut self, world: &mut World) {
        self.lines.iter_mut().for_each(|line| line.close(world));
        world.memory.held.clear();
        world.pardon();
        let Self { online_at, is_reading, is_staying, .. } = *self;
        *self = Self { online_at, is_reading, is_staying, ..Self::new() };
    }

    /// Cuts a long back-off short, because a person is waiting.
    pub(crate) fn hurry(&mut self) {
        self.lines.iter_mut().for_each(|line| line.pace.hurry(HURRIED_GAP));
    }

    /// A member's reply has come, so the dials that led to this link were not in vain.
    pub(crate) fn note_answer(&mut self, now: Moment, duty: Duty) {
        if self.link_mut(duty).is_some_and(|link| !std::mem::replace(&mut link.has_answered, true)) {
            self.lines[place(duty)].pace = Pace::default();
            self.spare_link_at.get_or_insert(now + SECOND_LINK_AFTER);
        }
    }

    pub(crate) fn on_up(&mut self, world: &mut World, id: LinkId, rtt: Duration) {
        world.memory.rtt = rtt;
        self.lines.iter_mut().for_each(|line| line.on_up(world, id, rtt));
    }

    pub(crate) fn on_echo(&mut self, now: Moment, id: LinkId) {
        let Some(link) = self.find(id) else { return };
        (link.heard_at, link.reached_at) = (now, now);
        self.lines.iter_mut().for_each(|line| line.on_echo(id));
    }

    pub(crate) fn on_notice(&mut self, world: &mut World, id: LinkId, notice: &Notice) {
        let Some(link) = self.find(id) else { return };
        link.note_word(world.now);
        // Anyone may answer at a name, so only its map, which is signed, is believed.
        if link.key.is_none() {
            return;
        }
        match *notice {
            Notice::Welcome { .. } => {
                (link.is_welcome, world.memory.used_tcp) = (true, link.tcp);
                (self.bad_passes, self.older_relays, self.obstacle) = (0, 0, None);
            }
            Notice::GoAway { retry_after_ms } => {
                link.leaving = true;
                world.hold(link, Duration::from_millis(retry_after_ms.into()));
            }
            Notice::WrongDuty => link.leaving = true,
            Notice::Idle => {
                self.spare_link_at = Some(Moment(u64::MAX));
                self.on_closed(world, id, Obstacle::HungUp);
            }
            Notice::BadPass => {
                self.bad_passes += 1;
                self.on_closed(world, id, Obstacle::HungUp);
            }
            Notice::Map(_) => {}
        }
    }

    pub(crate) fn on_new_map(&mut self, world: &mut World) {
        let Some(map) = world.map_cache.map() else { return };
        world.memory.guards.refresh(map, world.random);
        self.lines.iter_mut().for_each(|line| line.on_new_map(world));
        self.hurry();
    }

    pub(crate) fn on_closed(&mut self, world: &mut World, id: LinkId, obstacle: Obstacle) {
        world.out.push(Output::Close { link: id });
        if self.find(id).is_some_and(|link| !link.spoke && link.key.is_some()) {
            self.older_relays += u32::from(obstacle == Obstacle::OlderNetwork);
            self.obstacle = self.obstacle.take().max(Some(obstacle));
        }
        self.lines.iter_mut().for_each(|line| line.on_closed(world, id));
    }

    /// Whether [`Links::advance`] needs to be told truly of the outbox.
    pub(crate) fn heeds_outbox(&self) -> bool {
        self.online_at.is_some()
            && (self.is_closed(Duty::Read) || self.link(Duty::Send).is_none_or(|link| link.tcp))
    }

    pub(crate) fn advance(&mut self, world: &mut World, owed: [Owed; 2], has_outbox: bool) {
        let (Some(online_at), now) = (self.online_at, world.now) else { return };
        // Until there is a map, one link is enough to ask for it.
        let has_map = world.map_cache.map().is_some();
        let is_sending_well = match self.link(Duty::Send) {
            // A message that is not under way may be waiting for a read.
            Some(link) => !(link.spoke && has_outbox && !owed[place(Duty::Send)].anything),
            None => has_outbox,
        };
        let is_only_sending = has_map && !self.is_reading && self.is_closed(Duty::Read) && is_sending_well;
        let read_at = online_at + if is_only_sending { UNASKED_READ_LINK_AFTER } else { Duration::ZERO };
        let [read, send] = &mut self.lines;
        let can_spare = self.is_staying && !world.memory.used_tcp && send.pace.vain_dials < SPARE_DIALS_MAX;
        let send_at =
            if has_outbox { Some(now) } else { self.spare_link_at.filter(|_| can_spare) }.filter(|_| has_map);
        let is_idle = |link: &&Link| link.tcp && !has_outbox && !owed[place(Duty::Send)].anything;
        let idle_at = send.link().filter(is_idle).map(|link| link.asked_at + TCP_SEND_IDLE_MAX);
        if idle_at.is_some_and(|at| at <= now) {
            send.close(world);
        }
        if let Some((send, read)) = send.link_mut().zip(read.link()) {
            send.share_queue_with(read, now);
        }
        self.timer = [Some(read_at), send_at, idle_at].into_iter().flatten().filter(|&at| at > now).min();
        world.memory.is_any_relay_answering =
            read.is_open() || send.link().is_some_and(|link| now < link.heard_at + DIAL_GAP_MAX);

        let version = world.map_cache.version_to_ask_from();
        // The read link brings the map, unless it is put off or the send link's first dial did no good.
        let has_other_source = read.link().is_some() || read_at <= now && send.pace.vain_dials == 0;
        let settings = [(Some(read_at), Some(version)), (send_at, (!has_other_source).then_some(version))];
        for (duty, (wanted_at, map_version)) in settings.into_iter().enumerate() {
            let [line, other] = self.lines.get_disjoint_mut([duty, 1 - duty]).expect("there are two");
            let (was_cut_off, dialled_at) = (line.link().is_none(), line.pace.last_at);
            let (is_wanted, witness) =
                (wanted_at.is_some_and(|at| at <= now), other.link().map(|link| link.id));
            line.advance(
                world,
                Setting {
                    is_wanted,
                    is_awaited: duty == place(Duty::Read) && self.is_reading
                        || has_outbox && duty == place(Duty::Send),
                    owed: owed[duty],
                    witness,
                    map_version,
                },
            );
            let is_back = was_cut_off && line.is_open() || world.memory.outage_ended_at == Some(now);
            let gap = line.pace.next_at.max(now) - now;
            if is_back && other.link().is_none() && other.pace.next_at > now + HURRIED_GAP {
                (other.pace, other.timer) = (Pace::default(), Some(now));
            } else if line.pace.last_at != dialled_at && other.is_racing() && gap > DIAL_GAP_MAX / 2 {
                // In a long outage they take turns, since either one's answer wakes the other.
                (line.pace.next_at, other.pace.next_at) = (now + 2 * gap, other.pace.next_at.min(now + gap));
                other.timer = other.timer.min(Some(now + gap));
            }
        }
    }

    pub(crate) fn next_timer(&self, now: Moment, owed: [Owed; 2]) -> Option<Moment> {
        // A request made since the last look brings its own deadline.
        let open = self.lines.iter().zip(owed).filter(|(line, _)| line.is_open());
        let fresh = open.flat_map(|(line, owed)| {
            let link = line.link().expect("it is open");
            link.troubles(owed).map(|(at, _)| at).chain(link.pulse_missed_at(owed).filter(|&at| at > now))
        });
        let timers = self.lines.iter().filter_map(|line| line.timer).chain(self.timer).chain(fresh);
        timers.min().filter(|_| self.online_at.is_some())
    }
}
