//! Who waits at a guard's door, and whose turn it is. It does no I/O, and has no clock of its own.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::pace::Pace;
use super::words::{Name, Word};

/// More than a guard has links. Each takes about 100 bytes.
const PLACES_MAX: usize = 65_536;
/// What somebody is told who finds them all taken.
const FULL_WAIT: Duration = Duration::from_secs(30);
/// A call holds for this long, and is repeated once, in case it was lost.
const CALL_LASTS: Duration = Duration::from_secs(30);
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The turns of so long may be taken at once, within these bounds.
const BURST_SECONDS: f64 = 0.1;
const BURST_TURNS: [f64; 2] = [2.0, 48.0];
/// A handshake's share of all that a newcomer costs.
pub const HANDSHAKE_TURNS: f64 = 1.0 / 3.0;
/// Handshakes go before the waking until they are so many turns ahead, and then have half of the turns.
const HANDSHAKES_LEAD_MAX: f64 = 16.0;
/// A worker that hears nothing gives its dial up after 12 s. In one long line, every turn would come just too late.
const SILENT_WAIT_MAX: Duration = Duration::from_secs(6);

/// The lines, in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// Has just lost a link, and may be owed its mail within five seconds.
    Returning,
    /// Can be told nothing until it has had its handshake: a browser, or TCP.
    Mute,
    /// Everybody else.
    Waking,
}

/// Where a word goes, and which of the guard's addresses it must come from.
pub type Path = (SocketAddr, Option<IpAddr>);

/// A place in a line: the turns of all who have joined it, up to this one.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(Rank, f64);

enum Waiter {
    /// A worker who has yet to make its handshake, and is called by a packet.
    Outside(Name),
    /// A connection, for its handshake or after it, with the part of a turn which that takes, and when it came.
    Inside(oneshot::Sender<()>, f64, Instant),
}

impl Waiter {
    fn cost(&self) -> f64 {
        if let Self::Inside(_, cost, _) = self { *cost } else { 1.0 }
    }

    fn has_left(&self) -> bool {
        matches!(self, Self::Inside(call, ..) if call.is_closed())
    }

    /// Whether it is a handshake whose worker may give up before the answer reaches it.
    fn is_overdue(&self, now: Instant) -> bool {
        matches!(*self, Self::Inside(_, cost, came) if cost == HANDSHAKE_TURNS && now >= came + SILENT_WAIT_MAX)
    }
}

#[derive(Default)]
struct Line {
    waiters: VecDeque<Waiter>,
    /// The turns of all who have ever joined it, and of those who have left it.
    joined: f64,
    served: f64,
}

struct Place {
    path: Path,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Waiting(Ticket),
    Called,
    Come,
}

pub struct Queue {
    pace: Pace,
    lines: [Line; 3],
    /// Handshakes that have waited so long that they have a turn only if no other wants one.
    overdue: VecDeque<Waiter>,
    /// How many more turns handshakes have had than the waking, while those waited.
    handshakes_lead: f64,
    places: HashMap<Name, Place>,
    /// The calls that may need repeating, and all that still hold, each with when it was made.
    fresh_calls: VecDeque<(Instant, Name)>,
    calls: VecDeque<(Instant, Name)>,
    /// Turns that may be taken now.
    turns: f64,
    /// The same, less every unproven first packet that was turned away. So a flood of forged ones shuts itself out.
    strangers_turns: f64,
    earned_at: Instant,
    looked_at: Instant,
}

impl Queue {
    pub fn new(now: Instant) -> Self {
        Self {
            pace: Pace::default(),
            lines: Default::default(),
            overdue: VecDeque::new(),
            handshakes_lead: 0.0,
            places: HashMap::new(),
            fresh_calls: VecDeque::new(),
            calls: VecDeque::new(),
            turns: BURST_TURNS[1],
            strangers_turns: BURST_TURNS[1],
            earned_at: now,
            looked_at: now,
        }
    }

    /// Whether [`Queue::advance`] is wanted. Otherwise the door stands open, and costs nothing.
    pub fn is_busy(&self) -> bool {
        self.waiting() > 0 || !self.fresh_calls.is_empty() || self.pace.has_crowd()
    }

    pub fn waiting(&self) -> usize {
        self.lines.iter().map(|line| line.waiters.len()).sum::<usize>() + self.overdue.len()
    }

    pub fn rate(&self) -> f64 {
        self.pace.rate()
    }

    /// Whether a first packet may have its handshake at once, though its address may be forged.
    pub fn admits_stranger(&mut self, now: Instant, rank: Rank) -> bool {
        self.earn(now);
        let cost = if rank == Rank::Mute { HANDSHAKE_TURNS } else { 1.0 };
        let is_admitted = self.waiting() == 0 && self.turns.min(self.strangers_turns) > 0.0;
        self.strangers_turns = (self.strangers_turns - cost).max(-self.burst());
        if is_admitted {
            self.spend(rank, cost);
        }
        is_admitted
    }

    /// Whether `name` has been called.
    pub fn admits_called(&mut self, name: Name) -> bool {
        let called = self.places.get_mut(&name).filter(|place| !matches!(place.state, State::Waiting(_)));
        called.map(|place| place.state = State::Come).is_some()
    }

    /// Answers a worker who has proved its address.
    pub fn ask(&mut self, now: Instant, name: Name, path: Path, rank: Rank) -> Word {
        self.places.entry(name).and_modify(|place| place.path = path);
        let wait = match self.places.get(&name).map(|place| place.state) {
            Some(State::Waiting(ticket)) => self.wait(ticket),
            Some(State::Called | State::Come) => return Word::Come,
            None if self.waiting() >= PLACES_MAX => FULL_WAIT,
            None if self.takes_turn(now, rank, 1.0) => {
                self.places.insert(name, Place { path, state: State::Called });
                self.calls.push_back((now, name));
                return Word::Come;
            }
            None => {
                let ticket = self.join(rank, Waiter::Outside(name));
                self.places.insert(name, Place { path, state: State::Waiting(ticket) });
                self.wait(ticket)
            }
        };
        Word::Wait { wait_ms: wait.as_millis() as u32 }
    }

    /// Gives a connection a place, unless it is its turn already. Connections have bounds of their own.
    pub fn enter(&mut self, now: Instant, rank: Rank, cost: f64) -> Option<(Ticket, oneshot::Receiver<()>)> {
        let (call, called) = oneshot::channel();
        (!self.takes_turn(now, rank, cost))
            .then(|| (self.join(rank, Waiter::Inside(call, cost, now)), called))
    }

    /// About how long until that turn.
    pub fn wait(&self, Ticket(rank, place): Ticket) -> Duration {
        let ahead: f64 = self.lines[..rank as usize].iter().map(|line| line.joined - line.served).sum();
        let turns = ahead + place - self.lines[rank as usize].served;
        // No wait at all would mean that the turn has come.
        Duration::from_secs_f64((turns / self.pace.rate()).max(0.002))
    }

    /// Takes the guard's `lag`, and calls those whose turn it is. Returns who must be sent [`Word::Come`].
    pub fn advance(&mut self, now: Instant, lag: Duration) -> Vec<(Name, Path)> {
        self.pace.note_lag(now - self.looked_at, lag, self.waiting() > 0);
        self.earn(now);
        self.looked_at = now;
        let mut called = Vec::new();
        while let Some((_, name)) = self.fresh_calls.pop_front_if(|(at, _)| *at + CALL_AGAIN_AFTER <= now) {
            let place = self.places.get(&name).filter(|place| matches!(place.state, State::Called));
            called.extend(place.map(|place| (name, place.path)));
        }
        while self.turns > 0.0
            && let Some((rank, waiter)) = self.next_waiter(now)
        {
            match waiter {
                Waiter::Inside(call, cost, _) => {
                    call.send(()).into_iter().for_each(|()| self.spend(rank, cost))
                }
                Waiter::Outside(name) => {
                    self.spend(rank, 1.0);
                    called.push((name, self.call(now, name)));
                }
            }
        }
        if !self.is_busy() {
            // The next crowd may find the guard's machine in another state.
            self.pace = Pace::default();
        }
        called
    }

    /// Takes out of each line's front those who have left, and those who soon will.
    fn clear_fronts(&mut self, now: Instant) {
        for line in &mut self.lines {
            while let Some(waiter) = line.waiters.pop_front_if(|it| it.has_left() || it.is_overdue(now)) {
                line.served += waiter.cost();
                self.overdue.extend((!waiter.has_left()).then_some(waiter));
            }
        }
        while self.overdue.pop_front_if(|waiter| waiter.has_left()).is_some() {}
    }

    fn next_waiter(&mut self, now: Instant) -> Option<(Rank, Waiter)> {
        self.clear_fronts(now);
        [Rank::Returning, Rank::Mute, Rank::Waking].into_iter().find_map(|rank| {
            if self.gives_way(rank) {
                return None;
            }
            let line = &mut self.lines[rank as usize];
            let waiter = line.waiters.pop_front().inspect(|waiter| line.served += waiter.cost());
            let overdue = || (rank == Rank::Mute).then(|| self.overdue.pop_back())?;
            Some((rank, waiter.or_else(overdue)?))
        })
    }

    /// Whether that rank has had its share of the turns for now. The waking include links whose handshakes are done.
    fn gives_way(&self, rank: Rank) -> bool {
        let do_others_wait = !self.lines[Rank::Waking as usize].waiters.is_empty();
        rank == Rank::Mute && do_others_wait && self.handshakes_lead >= HANDSHAKES_LEAD_MAX
    }

    fn call(&mut self, now: Instant, name: Name) -> Path {
        self.fresh_calls.push_back((now, name));
        self.calls.push_back((now, name));
        let place = self.places.get_mut(&name).expect("a place is kept until after its call");
        place.state = State::Called;
        place.path
    }

    fn join(&mut self, rank: Rank, waiter: Waiter) -> Ticket {
        let line = &mut self.lines[rank as usize];
        line.joined += waiter.cost();
        line.waiters.push_back(waiter);
        Ticket(rank, line.joined)
    }

    fn takes_turn(&mut self, now: Instant, rank: Rank, cost: f64) -> bool {
        self.earn(now);
        let is_first = self.lines[..=rank as usize].iter().all(|line| line.waiters.is_empty());
        let is_taken = is_first && self.turns > 0.0 && !self.gives_way(rank);
        if is_taken {
            self.spend(rank, cost);
        }
        is_taken
    }

    fn spend(&mut self, rank: Rank, turns: f64) {
        self.handshakes_lead = match rank {
            _ if self.lines[Rank::Waking as usize].waiters.is_empty() => 0.0,
            Rank::Returning => self.handshakes_lead,
            Rank::Mute => self.handshakes_lead + turns,
            Rank::Waking => (self.handshakes_lead - turns).max(0.0),
        };
        self.turns -= turns;
        self.pace.note_turns(turns);
    }

    fn earn(&mut self, now: Instant) {
        let passed = now - std::mem::replace(&mut self.earned_at, now);
        self.pace.note_time(passed);
        if !self.is_busy() {
            self.looked_at = now;
        }
        // A guard that is too far behind to look at its lag earns nothing meanwhile.
        let unseen = now.saturating_duration_since(self.looked_at + self.pace.holds_for());
        let (earned, burst) =
            (passed.saturating_sub(unseen).as_secs_f64() * self.pace.rate_now(), self.burst());
        [self.turns, self.strangers_turns] =
            [self.turns, self.strangers_turns].map(|it| (it + earned).min(burst));
        while let Some((_, name)) = self.calls.pop_front_if(|(at, _)| *at + CALL_LASTS <= now) {
            self.places.remove(&name);
        }
    }

    fn burst(&self) -> f64 {
        let burst = self.pace.rate_now() * BURST_SECONDS;
        if self.waiting() > 0 {
            burst.max(BURST_TURNS[0])
        } else {
            burst.clamp(BURST_TURNS[0], BURST_TURNS[1])
        }
    }
}
