//! Getting and keeping one working link for one duty.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::Moment;
use swarmpost_map::Duty;
use swarmpost_wire::link::{Hello, LinkId};

use crate::Output;
use crate::doubt::Doubt;
use crate::link::{Link, Owed, Trouble};
use crate::links::World;
use crate::race::{Pace, Race};

/// What a handshake may take beyond its round trips: when the worker's link is known to work, and when it is not.
const FAILOVER_SLACK: Duration = Duration::from_millis(300);
const HANDSHAKE_SLACK: Duration = Duration::from_secs(1);
/// How long guard and witness may both be silent before a dial is tried. They may both be dead, but once the worker's link
/// has been seen to drop out, that is the likelier cause.
const OUTAGE_MIN: Duration = Duration::from_secs(2);
const OUTAGE_PATIENCE: Duration = Duration::from_secs(25);
const OUTAGE_MEMORY: Duration = Duration::from_secs(600);
/// How long a relay that is only standing by may bring no map, beyond four round trips.
const STANDBY_SILENCE_MAX: Duration = Duration::from_secs(5);
/// On a longer round trip QUIC repeats its first flight by itself, and copies only delay the rest.
const HANDSHAKE_REPEATS_FROM: Duration = Duration::from_secs(1);
/// How long a guard that was of no use is passed over.
const USELESS_HOLD: Duration = Duration::from_secs(20);
/// Everyone on a guard that stops dials at once, and is spread over this.
const REDIAL_SPREAD: Duration = Duration::from_millis(50);

#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "a worker has two")]
enum State {
    #[default]
    Closed,
    Dialling(Race),
    Open(Link),
    /// The link stays in use until another has proved better, so a false alarm costs only probes.
    Doubted(Link, Doubt, Race),
}

pub(crate) struct Line {
    duty: Duty,
    state: State,
    pub pace: Pace,
    /// The start of the last silence that a follower's probe has gone into.
    probed_silence: Option<Moment>,
    has_dialled: bool,
    pub timer: Option<Moment>,
}

/// How the engine's other parts stand.
#[derive(Clone, Copy)]
pub(crate) struct Setting {
    pub is_wanted: bool,
    /// Whether work is waiting for the link.
    pub is_awaited: bool,
    pub owed: Owed,
    /// The other duty's link.
    pub witness: Option<LinkId>,
    pub map_version: Option<u64>,
}

impl Line {
    pub(crate) fn new(duty: Duty) -> Self {
        Self {
            duty,
            state: State::Closed,
            pace: Pace::default(),
            probed_silence: None,
            has_dialled: false,
            timer: None,
        }
    }

    /// The link that carries requests.
    pub(crate) fn link(&self) -> Option<&Link> {
        if let State::Open(link) | State::Doubted(link, ..) = &self.state { Some(link) } else { None }
    }

    pub(crate) fn link_mut(&mut self) -> Option<&mut Link> {
        self.parts().0
    }

    /// Any of its links, also one that is being dialled or standing by.
    pub(crate) fn find(&mut self, id: LinkId) -> Option<&mut Link> {
        let (link, race) = self.parts();
        let racing = race.into_iter().flat_map(|race| race.dials.iter_mut().chain(&mut race.standby));
        link.into_iter().chain(racing).find(|link| link.id == id)
    }

    fn parts(&mut self) -> (Option<&mut Link>, Option<&mut Race>) {
        match &mut self.state {
            State::Closed => (None, None),
            State::Dialling(race) => (None, Some(race)),
            State::Open(link) => (Some(link), None),
            State::Doubted(link, _, race) => (Some(link), Some(race)),
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub(crate) fn is_racing(&self) -> bool {
        matches!(self.state, State::Dialling(_) | State::Doubted(..))
    }

    pub(crate) fn close(&mut self, world: &mut World) {
        match std::mem::take(&mut self.state) {
            State::Closed => {}
            State::Dialling(race) => race.end(world),
            State::Open(link) => world.close(link),
            State::Doubted(link, _, race) => {
                world.close(link);
                race.end(world);
            }
        }
    }

    pub(crate) fn on_up(&mut self, world: &mut World, id: LinkId, rtt: Duration) {
        let (duty, (in_use, Some(race))) = (self.duty, self.parts()) else { return };
        let Some(place) = race.dials.iter().position(|link| link.id == id) else { return };
        let link = race.dials.remove(place);
        let mut link = Link::new(id, link.key, world.now);
        link.rtt = rtt;
        let is_guard = world.is_guard(duty, &link);
        if race.standby.as_ref().is_some_and(|standby| !is_guard || world.is_guard(duty, standby)) {
            return world.close(link);
        }
        race.standby.replace(link).into_iter().chain(race.dials.drain(..)).for_each(|link| world.close(link));
        race.start_guards_lap(world, duty, in_use.map(|link| link.key).unwrap_or_default());
        self.pace.next_at = if is_guard { self.pace.next_at } else { world.now };
        if let State::Doubted(_, doubt, _) = &mut self.state {
            doubt.note_new_witness(world.now);
        }
    }

    /// The worker may have other guards now, or they other addresses.
    pub(crate) fn on_new_map(&mut self, world: &World) {
        if let (duty, (in_use, Some(race))) = (self.duty, self.parts()) {
            race.start_guards_lap(world, duty, in_use.map(|link| link.key).unwrap_or_default());
            if race.standby.is_some() {
                self.pace.next_at = world.now;
            }
        }
    }

    pub(crate) fn on_echo(&mut self, id: LinkId) {
        if let State::Doubted(link, doubt, _) = &mut self.state
            && link.id != id
            && !doubt.is_confirmed()
        {
            let was_likely = doubt.is_likely();
            doubt.note_witness_answer();
            if doubt.is_likely() && !was_likely {
                self.pace = Pace::default();
            }
        }
    }

    pub(crate) fn on_closed(&mut self, world: &mut World, id: LinkId) {
        if let (_, Some(race)) = self.parts() {
            race.standby.take_if(|link| link.id == id);
            if race.dials.extract_if(.., |link| link.id == id).count() > 0 {
                // It failed at once, and cost next to nothing.
                self.pace.hurry(Duration::from_millis(25) * (1 << self.pace.vain_dials.min(12)));
            }
        }
        self.state = match std::mem::take(&mut self.state) {
            State::Open(link) if link.id == id => {
                let spread = world.random.random_range(Duration::ZERO..REDIAL_SPREAD);
                self.pace.next_at = self.pace.next_at.max(world.now + spread);
                if link.is_welcome {
                    world.pardon();
                }
                world.give_up(&link, if link.is_welcome { Duration::ZERO } else { USELESS_HOLD });
                State::Dialling(Race::default())
            }
            State::Doubted(link, _, race) if link.id == id => State::Dialling(race),
            state => state,
        };
    }

    /// Does what is due, and sets `timer`.
    pub(crate) fn advance(&mut self, world: &mut World, setting: Setting) {
        let Setting { is_wanted, owed, .. } = setting;
        self.timer = None;
        self.state = match std::mem::take(&mut self.state) {
            State::Closed if is_wanted => self.race(world, setting, None, Race::default()),
            State::Closed => State::Closed,
            State::Dialling(race) if is_wanted => self.race(world, setting, None, race),
            State::Dialling(race) => {
                race.end(world);
                State::Closed
            }
            State::Open(link) if link.trouble(world.now, owed).is_none() => self.keep(world, owed, link),
            State::Open(link) => {
                self.race(world, setting, Some((link, Doubt::new(world.now))), Race::default())
            }
            State::Doubted(link, doubt, race) if doubt.trouble(&link, world.now, owed).is_none() => {
                if world.now - doubt.since > OUTAGE_MIN && !doubt.is_confirmed() {
                    world.memory.outage_ended_at = Some(world.now);
                }
                race.end(world);
                self.keep(world, owed, link)
            }
            State::Doubted(link, doubt, race) => self.race(world, setting, Some((link, doubt)), race),
        };
    }

    fn keep(&mut self, world: &mut World, owed: Owed, link: Link) -> State {
        if link.pulse_missed_at(owed).is_some_and(|at| self.is_due(world, at))
            && self.probed_silence.replace(link.heard_at) != Some(link.heard_at)
        {
            world.out.push(Output::Probe { link: link.id });
        }
        link.troubles(owed).for_each(|(at, _)| self.wake_at(at));
        State::Open(link)
    }

    fn race(
        &mut self,
        world: &mut World,
        setting: Setting,
        mut old: Option<(Link, Doubt)>,
        mut race: Race,
    ) -> State {
        let (mut is_beaten, mut dial_at) = (true, race.busy_until());
        let working_rtt =
            world.memory.is_any_relay_answering.then_some(world.memory.rtt).filter(|_| old.is_none());
        let mut known_rtt = race.standby.as_ref().map(|link| link.rtt).or(working_rtt);
        if let Some((link, doubt)) = &mut old {
            // An outage makes a good guard seem useless, and that one may be the only other.
            if link.troubles(setting.owed).any(|(at, trouble)| at <= world.now && trouble == Trouble::Silent)
            {
                world.pardon();
            }
            link.troubles(setting.owed)
                .filter(|(at, _)| *at > world.now)
                .for_each(|(at, _)| self.wake_at(at));
            if doubt.trouble(link, world.now, setting.owed) == Some(Trouble::Silent) {
                let witness = race.standby.as_ref().map(|link| link.id).or(setting.witness);
                doubt.note_heard(link.heard_at);
                self.probe(world, setting.owed, link, doubt, witness);
                is_beaten = doubt.is_confirmed();
                // A follower meets a missed pulse so often that chance would make it dial.
                let is_due = is_beaten || doubt.is_likely() && setting.owed.is_urgent();
                if !is_due && race.standby.is_none() && witness.is_some() {
                    let is_flapping =
                        world.memory.outage_ended_at.is_some_and(|at| world.now < at + OUTAGE_MEMORY);
                    // If only a subscription waits, one dial is enough to rule out two dead guards.
                    let has_tried = !setting.owed.is_urgent() && self.pace.last_at >= doubt.since;
                    let patience =
                        if is_flapping || has_tried { OUTAGE_PATIENCE } else { OUTAGE_MIN + link.rtt };
                    dial_at = dial_at.max(doubt.since + patience);
                }
            }
            known_rtt = known_rtt.or((is_beaten || doubt.is_likely()).then_some(link.rtt));
        }
        if let Some(standby) = race.standby.take() {
            // A stranger gives the last of the guards time for a lost packet, too.
            let is_guard = world.is_guard(self.duty, &standby);
            let is_first = is_guard
                || race.is_lap_over()
                    && (race.dials.is_empty()
                        || self.is_due(world, self.pace.next_at + 2 * standby.rtt + HANDSHAKE_SLACK));
            let can_serve =
                !standby.leaving && (is_guard || standby.is_welcome && world.has_duty(self.duty, &standby));
            if is_first && can_serve && is_beaten {
                race.end(world);
                return self.adopt(world, setting.owed, standby, old.map(|(link, _)| link));
            }
            let last_sign =
                if can_serve { standby.heard_at } else { standby.asked_at.max(standby.flowed_at) };
            if is_first && self.is_due(world, last_sign + 4 * standby.rtt + STANDBY_SILENCE_MAX) {
                world.close(standby);
            } else {
                if is_guard || race.is_lap_over() {
                    dial_at = Moment(u64::MAX);
                }
                race.standby = Some(standby);
            }
        }
        if dial_at < Moment(u64::MAX) && self.is_due(world, dial_at.max(self.pace.next_at)) {
            let hello = Hello {
                pass: world.map_cache.invite.pass,
                duty: self.duty,
                map_version: setting.map_version,
            };
            // Only on waking: after a failure, the dial may well go into an outage.
            let twice = !std::mem::replace(&mut self.has_dialled, true)
                && setting.is_awaited
                && world.memory.copies_pay()
                && world.memory.rtt < HANDSHAKE_REPEATS_FROM;
            race.dial_next(world, hello, twice, old.as_ref().and_then(|(link, _)| link.key));
            let handshake =
                known_rtt.map_or(2 * world.memory.rtt + HANDSHAKE_SLACK, |rtt| rtt * 3 / 2 + FAILOVER_SLACK);
            self.pace.note_dial(world, handshake);
            if race.standby.is_some() {
                self.pace.hurry(handshake);
            }
            self.wake_at(self.pace.next_at);
        }
        match old {
            Some((link, doubt)) => State::Doubted(link, doubt, race),
            None => State::Dialling(race),
        }
    }

    fn probe(
        &mut self,
        world: &mut World,
        owed: Owed,
        link: &Link,
        doubt: &mut Doubt,
        witness: Option<LinkId>,
    ) {
        if doubt.probe_at <= world.now {
            let links = [link.id].into_iter().chain(witness.filter(|_| !doubt.is_confirmed()));
            world.out.extend(links.map(|link| Output::Probe { link }));
            doubt.note_probe(world.now, link.rtt, owed.is_urgent());
        }
        self.wake_at(doubt.probe_at);
    }

    fn adopt(&mut self, world: &mut World, owed: Owed, link: Link, old: Option<Link>) -> State {
        if let Some(old) = old {
            let is_useless = old.trouble(world.now, owed) == Some(Trouble::Useless);
            world.give_up(&old, if is_useless { USELESS_HOLD } else { Duration::ZERO });
            world.close(old);
        }
        world.promote(self.duty, &link);
        // What the old link owed has ended with it.
        self.wake_at(world.now);
        State::Open(link)
    }

    /// Whether `at` has come. If not, the line is woken then.
    fn is_due(&mut self, world: &World, at: Moment) -> bool {
        if at > world.now {
            self.wake_at(at);
        }
        at <= world.now
    }

    fn wake_at(&mut self, at: Moment) {
        self.timer = Some(self.timer.map_or(at, |timer| timer.min(at)));
    }
}
