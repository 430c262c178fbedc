//! Finds out that a mime's guard is dead, as a client does: other guards answer knocks while it is silent.

use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Contact, Duty, Map};
use swarmpost_wire::link::{LinkId, Notice, next_word_after};
use tokio::{sync::mpsc, time::Instant};

/// These five are a client's.
const PAUSE: Duration = Duration::from_millis(500);
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(375);
const LINE_SLACK: Duration = Duration::from_secs(2);
const ROUND_GAP: Duration = Duration::from_millis(125);
const ROUNDS_TO_CONVICT: usize = 3;
const KNOCKS_IN_ROUND: usize = 2;

pub struct Vigil {
    dialer: Dialer,
    events: mpsc::Sender<(LinkId, GuardEvent)>,
    look_at: Option<Instant>,
    /// Until then the guard need say nothing.
    quiet_until: Instant,
    /// Every knock's guard. Its name is one more than its place.
    knocks: Vec<Contact>,
    silence: Option<Silence>,
}

struct Silence {
    since: Instant,
    first_knock: usize,
    /// Those in which a knock has been answered.
    rounds: Vec<usize>,
}

impl Vigil {
    /// For a link that has just been dialled.
    pub fn new(dialer: Dialer, events: mpsc::Sender<(LinkId, GuardEvent)>) -> Self {
        let quiet_until = Instant::now() + ROUND_TRIP_GUESS + PAUSE;
        Self { dialer, events, look_at: None, quiet_until, knocks: Vec::new(), silence: None }
    }

    pub fn hear(&mut self, event: &GuardEvent) {
        let now = Instant::now();
        match *event {
            GuardEvent::Notice(Notice::InLine { wait_ms: wait_ms @ 1.. }) => {
                self.quiet_until = now + next_word_after(wait_ms) + LINE_SLACK;
            }
            GuardEvent::Notice(Notice::InLine { .. }) => self.quiet_until = now + ROUND_TRIP_GUESS + PAUSE,
            GuardEvent::Up { .. } => self.quiet_until = now,
            _ => {}
        }
        (self.look_at, self.silence) = (None, None);
    }

    /// Probes and knocks if a guard that `is_owing` has been silent. Returns when to call it again.
    pub fn advance(&mut self, link: &GuardLink, map: &Map, is_owing: bool) -> Option<Instant> {
        let now = Instant::now();
        self.look_at = is_owing.then(|| self.look_at.unwrap_or(now + PAUSE).max(self.quiet_until));
        if self.look_at? > now {
            return self.look_at;
        }
        let silent_for = link.status().silent_for;
        if silent_for < PAUSE {
            (self.look_at, self.silence) = (Some(now + PAUSE - silent_for), None);
            return self.look_at;
        }
        let first_knock = self.knocks.len();
        let silence = self.silence.get_or_insert(Silence { since: now, first_knock, rounds: Vec::new() });
        link.probe();
        for (_, guard) in map.relays_with(Duty::Read).sample(&mut rand::rng(), KNOCKS_IN_ROUND) {
            self.knocks.push(guard.contact);
            self.dialer.knock(
                LinkId(self.knocks.len() as u64),
                guard.contact.into(),
                false,
                self.events.clone(),
            );
        }
        let is_quick = self.knocks.len() - silence.first_knock < ROUNDS_TO_CONVICT * KNOCKS_IN_ROUND;
        self.look_at = Some(now + if is_quick { ROUND_GAP } else { PAUSE });
        self.look_at
    }

    /// Takes the answer to a knock. Returns the guard that gave it, if the link's own is now known to be dead.
    pub fn hear_knock(&mut self, link: &GuardLink, id: LinkId) -> Option<Contact> {
        let (silence, place) = (self.silence.as_mut()?, id.0 as usize - 1);
        let round = place.checked_sub(silence.first_knock)? / KNOCKS_IN_ROUND;
        if !silence.rounds.contains(&round) {
            silence.rounds.push(round);
        }
        let is_still_silent = link.status().silent_for >= silence.since.elapsed();
        (is_still_silent && silence.rounds.len() >= ROUNDS_TO_CONVICT).then(|| self.knocks[place])
    }
}
