//! Appointments: a crowded read guard lets newcomers in only as fast as it can serve them.
//!
//! A guard that falls behind doubles its own work, since late answers bring probes, repeats and new dials. Workers in line
//! cost it a few small packets each. See journal/decisions/relays/appointments.md.

mod pace;
mod queue;
#[cfg(test)]
mod tests;
pub(crate) mod waiting;
pub(crate) mod words;

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use swarmpost_base::PublicKey;
use tokio::sync::{Notify, oneshot};

use crate::lock;
use crate::transport::quic::{Arrears, now};
use queue::{HANDSHAKE_TURNS, Path, Queue, Rank, Ticket};
use words::{Caller, Cookie, Name, Word};

/// How often a busy guard looks at its lag, and calls the next in line.
pub(crate) const LOOK_GAP: Duration = Duration::from_millis(20);

/// One guard's. Copies share it. It holds nobody until [`Door::keep_line`].
#[derive(Clone)]
pub struct Door(Arc<Shared>);

struct Shared {
    guard: PublicKey,
    cookie_key: [u8; 32],
    socket: Arc<dyn AsyncUdpSocket>,
    /// `None` except at a read guard.
    queue: Mutex<Option<Queue>>,
    /// The worst that a thread has lately reported, and until when that counts.
    lag: Mutex<(Duration, Instant)>,
    became_busy: Notify,
}

/// A connection's place in line. It is ready at its turn, and dropping it gives the place up.
pub struct Turn {
    door: Door,
    ticket: Ticket,
    called: oneshot::Receiver<()>,
}

impl Door {
    pub(crate) fn new(guard: PublicKey, socket: Arc<dyn AsyncUdpSocket>) -> Self {
        let (queue, lag) = (Mutex::default(), Mutex::new((Duration::ZERO, now())));
        Self(Arc::new(Shared {
            guard,
            cookie_key: rand::random(),
            socket,
            queue,
            lag,
            became_busy: Notify::new(),
        }))
    }

    /// Has newcomers wait in line from now on, whenever the guard is crowded.
    pub fn keep_line(&self) {
        lock(&self.0.queue).get_or_insert_with(|| Queue::new(now()));
    }

    /// How many wait, and how many are let in each second while any do.
    pub fn line(&self) -> Option<(u64, u64)> {
        let line = |queue: &Queue| {
            (queue.waiting() as u64, if queue.waiting() > 0 { queue.rate() as u64 } else { 0 })
        };
        lock(&self.0.queue).as_ref().map(line)
    }

    /// The wait of a connection whose address is proven, before its handshake.
    pub fn turn_for_handshake(&self, is_returning: bool) -> Option<Turn> {
        self.turn(if is_returning { Rank::Returning } else { Rank::Mute }, HANDSHAKE_TURNS)
    }

    /// Its wait after that, before its onions are taken.
    pub fn turn_for_onions(&self, is_returning: bool) -> Option<Turn> {
        self.turn(rank(is_returning), 1.0 - HANDSHAKE_TURNS)
    }

    /// Says that work has just waited so long for one of the guard's threads.
    pub fn note_lag(&self, lag: Duration) {
        let (worst, now) = (&mut *lock(&self.0.lag), now());
        if lag >= worst.0 || now >= worst.1 {
            // A thread that lags reports as seldom.
            *worst = (lag, now + lag.min(5 * LOOK_GAP) + 2 * LOOK_GAP);
        }
    }

    /// Whether the guard's threads should report their lag.
    pub(crate) fn is_busy(&self) -> bool {
        lock(&self.0.queue).as_ref().is_some_and(Queue::is_busy)
    }

    pub(crate) fn has_line(&self) -> bool {
        lock(&self.0.queue).as_ref().is_some_and(|queue| queue.waiting() > 0)
    }

    /// Whether a connection that began with `id` has had its whole turn by the time of its handshake.
    pub(crate) fn knows(&self, id: &[u8]) -> bool {
        Caller::of(id, self.0.guard).is_some()
    }

    /// Whether a first packet of any other may have its handshake without proof of its address.
    pub(crate) fn admits_mute_stranger(&self) -> bool {
        self.with_queue(|queue| queue.admits_stranger(now(), Rank::Mute)).unwrap_or(true)
    }

    /// Whether a first packet goes on to a lane. If not, its sender has been told what to do.
    pub(crate) fn admits(&self, meta: &RecvMeta, id: &[u8]) -> bool {
        let Some(Caller { name, is_called }) = Caller::of(id, self.0.guard) else { return true };
        let admit = |queue: &mut Queue| {
            is_called && queue.admits_called(name) || queue.admits_stranger(now(), Rank::Waking)
        };
        let is_admitted = self.with_queue(admit).unwrap_or(true);
        if !is_admitted {
            self.say(name, (meta.addr, meta.dst_ip), Word::Prove(self.cookie(meta, name)));
        }
        is_admitted
    }

    /// Answers a datagram if it asks for a place. Returns whether it was any word.
    pub(crate) fn hears(&self, meta: &RecvMeta, datagram: &[u8]) -> bool {
        let Some((name, word)) = Word::decode(datagram) else { return false };
        if let Word::Ask { cookie, is_returning } = word {
            let (path, right) = ((meta.addr, meta.dst_ip), self.cookie(meta, name));
            let answer = match aws_lc_rs::constant_time::verify_slices_are_equal(&cookie, &right) {
                Ok(()) => self.with_queue(|queue| queue.ask(now(), name, path, rank(is_returning))),
                Err(_) => Some(Word::Prove(right)),
            };
            self.say(name, path, answer.unwrap_or(Word::Come));
        }
        true
    }

    /// Calls those in line, for ever. It must run on the thread that reads the socket.
    pub(crate) async fn call_in_turn(self, arrears: Arrears) {
        loop {
            while !self.is_busy() {
                self.0.became_busy.notified().await;
            }
            let due = now() + LOOK_GAP;
            tokio::time::sleep_until(due.into()).await;
            self.note_lag((now() - due).max(arrears.age()));
            let lag = lock(&self.0.lag).0;
            let called = self.with_queue(|queue| queue.advance(now(), lag)).unwrap_or_default();
            called.into_iter().for_each(|(name, path)| self.say(name, path, Word::Come));
        }
    }

    fn turn(&self, rank: Rank, cost: f64) -> Option<Turn> {
        let (ticket, called) = self.with_queue(|queue| queue.enter(now(), rank, cost))??;
        Some(Turn { door: self.clone(), ticket, called })
    }

    fn with_queue<T>(&self, act: impl FnOnce(&mut Queue) -> T) -> Option<T> {
        let mut queue = lock(&self.0.queue);
        let queue = queue.as_mut()?;
        let (was_busy, outcome) = (queue.is_busy(), act(queue));
        if queue.is_busy() && !was_busy {
            self.0.became_busy.notify_one();
        }
        Some(outcome)
    }

    fn cookie(&self, meta: &RecvMeta, name: Name) -> Cookie {
        let hash = blake3::keyed_hash(&self.0.cookie_key, &swarmpost_base::codec::encode(&(meta.addr, name)));
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }

    fn say(&self, name: Name, (destination, src_ip): Path, word: Word) {
        let contents = &word.encode(name);
        self.0
            .socket
            .try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip })
            .ok();
    }
}

fn rank(is_returning: bool) -> Rank {
    if is_returning { Rank::Returning } else { Rank::Waking }
}

impl Turn {
    /// About how long it has yet to wait.
    pub fn wait(&self) -> Duration {
        self.door.with_queue(|queue| queue.wait(self.ticket)).unwrap_or_default()
    }
}

impl Future for Turn {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        Pin::new(&mut self.called).poll(cx).map(drop)
    }
}
