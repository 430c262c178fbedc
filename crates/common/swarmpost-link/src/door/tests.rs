//! The door on a clock of the tests' own, before a model of a guard.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;

use quinn::UdpPoller;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const GUARD: PublicKey = PublicKey([1; 32]);

fn name(number: usize) -> Name {
    (number as u128).to_le_bytes()
}

fn address(number: usize) -> SocketAddr {
    SocketAddr::from(((number as u32).to_be_bytes(), 1))
}

/// How a crowd fared.
#[derive(Debug)]
struct Storm {
    /// Until the last was served, less the time that their work takes.
    wasted: f64,
    /// The most work that ever waited in the guard, in seconds, and the same once it had had five to learn.
    worst_lag: f64,
    later_lag: f64,
}

/// `crowd` workers come within a second, to a guard that serves `capacity(time)` each second. A third of each one's work
/// comes with its handshake, a third with its onions and a third with their replies.
fn storm(crowd: usize, capacity: impl Fn(f64) -> f64) -> Storm {
    const WORK_AFTER_MS: [usize; 3] = [0, 150, 600];
    const ROUND_TRIP_MS: usize = 120;
    let began = Instant::now();
    let (mut queue, mut due, mut admitted) = (Queue::new(began), BTreeMap::<usize, f64>::new(), Vec::new());
    let (mut backlog, mut done, mut possible, mut ideal_end) = (0.0, 0.0, 0.0, 0.0);
    let (mut worst_lag, mut later_lag, mut stopped_ms) = (0.0_f64, 0.0_f64, 0);
    for ms in 0..1_000_000 {
        let (now, seconds) = (began + Duration::from_millis(ms as u64), ms as f64 / 1000.0);
        let rate = capacity(seconds);
        possible += rate / 1000.0;
        ideal_end = if possible < crowd as f64 { seconds } else { ideal_end };
        backlog += due.remove(&ms).unwrap_or(0.0);
        if rate == 0.0 {
            stopped_ms += 1;
            continue;
        }
        for number in (crowd * ms / 1000).min(crowd)..(crowd * (ms + 1) / 1000).min(crowd) {
            if queue.admits_stranger(now, Rank::Waking) {
                admitted.push(ms);
            } else if queue.ask(now, name(number), (address(number), None), Rank::Waking) == Word::Come {
                admitted.push(ms + ROUND_TRIP_MS);
            }
        }
        let lag = backlog / rate;
        if ms % 20 == 0 && queue.is_busy() {
            let late = Duration::from_secs_f64(lag) + Duration::from_millis(std::mem::take(&mut stopped_ms));
            let called = queue.advance(now, late).into_iter().filter(|(name, _)| queue.admits_called(*name));
            admitted.extend(called.map(|_| ms + ROUND_TRIP_MS));
        }
        for at in admitted.drain(..) {
            WORK_AFTER_MS.into_iter().for_each(|after| *due.entry(at + 1 + after).or_default() += 1.0 / 3.0);
        }
        let served = f64::min(backlog, rate / 1000.0);
        (backlog, done, worst_lag) = (backlog - served, done + served, worst_lag.max(lag));
        later_lag = later_lag.max(if seconds > 5.0 { lag } else { 0.0 });
        if done > crowd as f64 - 0.01 {
            return Storm { wasted: seconds - ideal_end, worst_lag, later_lag };
        }
    }
    panic!("the line never ended");
}

#[test]
fn a_guard_of_any_speed_finds_its_rate() {
    for capacity in [25, 80, 300, 1500, 6000] {
        for seconds in [3, 10, 30].into_iter().filter(|seconds| capacity * seconds <= 60_000) {
            let storm = storm(capacity * seconds, |_| capacity as f64);
            println!("{capacity} a second for {seconds} s: {storm:.2?}");
            assert!(storm.wasted < 1.5 && storm.worst_lag < 1.5 && storm.later_lag < 0.5);
        }
    }
}

#[test]
fn it_follows_a_guard_that_slows_speeds_up_or_stalls() {
    let slowed = storm(6000, |at| if at < 8.0 { 400.0 } else { 100.0 });
    let sped = storm(9000, |at| if at < 8.0 { 100.0 } else { 1000.0 });
    let stalled = storm(6000, |at| if (4.0..7.0).contains(&at) { 0.0 } else { 300.0 });
    println!("{slowed:.2?} {sped:.2?} {stalled:.2?}");
    assert!(slowed.later_lag < 3.0 && slowed.wasted < 3.0);
    assert!(sped.wasted < 3.0);
    assert!(stalled.wasted < 3.0 && stalled.later_lag < 1.5);
}

#[test]
fn a_guard_that_keeps_up_holds_nobody_and_nor_does_one_that_lags_without_a_crowd() {
    let mut now = Instant::now();
    for (each_second, lag) in [(900, Duration::from_millis(5)), (10, 2 * SECOND)] {
        let (mut queue, mut looked_at) = (Queue::new(now), now);
        for _ in 0..10 * each_second {
            now += SECOND / each_second;
            assert!(queue.admits_stranger(now, Rank::Waking));
            if now >= looked_at + LOOK_GAP && queue.is_busy() {
                queue.advance(now, lag);
                looked_at = now;
            }
        }
    }
}

/// A queue with no turn to spare, at a guard that lags badly.
fn crowded(now: Instant) -> Queue {
    let mut queue = Queue::new(now);
    while queue.admits_stranger(now, Rank::Waking) {}
    queue.advance(now, SECOND);
    queue
}

/// The names that are called in each look, until nobody waits.
fn calls(queue: &mut Queue, now: &mut Instant) -> Vec<Name> {
    let mut called = Vec::new();
    while queue.is_busy() {
        *now += LOOK_GAP;
        called.extend(queue.advance(*now, SECOND).into_iter().map(|(name, _)| name));
    }
    called
}

#[test]
fn the_returning_go_first_and_asking_again_takes_no_second_place() {
    let mut now = Instant::now();
    let mut queue = crowded(now);
    for (number, rank) in [(1, Rank::Waking), (2, Rank::Waking), (1, Rank::Waking), (3, Rank::Returning)] {
        assert!(matches!(queue.ask(now, name(number), (address(number), None), rank), Word::Wait { .. }));
    }
    assert!(!queue.admits_called(name(1)) && !queue.admits_stranger(now + SECOND, Rank::Waking));
    now += SECOND;
    // Nobody comes, so each call is repeated once.
    assert_eq!(calls(&mut queue, &mut now), [3, 1, 2, 3, 1, 2].map(name));
    assert_eq!(queue.ask(now, name(2), (address(2), None), Rank::Waking), Word::Come);
    assert!(queue.admits_called(name(2)));
    queue.advance(now + 30 * SECOND, Duration::ZERO);
    assert!(!queue.admits_called(name(2)));
}

#[test]
fn a_connection_that_has_left_takes_no_turn() {
    let now = Instant::now();
    let mut queue = crowded(now);
    (0..100).for_each(|_| drop(queue.enter(now, Rank::Mute, HANDSHAKE_TURNS)));
    let (_, mut called) = queue.enter(now, Rank::Waking, 1.0 - HANDSHAKE_TURNS).unwrap();
    queue.advance(now + SECOND / 5, SECOND);
    assert_eq!(called.try_recv(), Ok(()));
}

/// How many of the waking are called while so many handshakes come each second, and how long each handshake waited.
fn beside_handshakes(each_second: u32, seconds: u32) -> (usize, Vec<Duration>) {
    let began = Instant::now();
    let (mut queue, mut handshakes, mut waits) = (crowded(began), Vec::new(), Vec::new());
    (0..5000).for_each(|number| _ = queue.ask(began, name(number), (address(1), None), Rank::Waking));
    let mut called = std::collections::BTreeSet::new();
    for look in 1..=seconds * each_second {
        let now = began + look * SECOND / each_second;
        handshakes.extend(queue.enter(now, Rank::Mute, HANDSHAKE_TURNS).map(|(_, call)| (now, call)));
        called.extend(queue.advance(now, SECOND).into_iter().map(|(name, _)| name));
        handshakes.retain_mut(|(came, call)| {
            let is_called = call.try_recv().is_ok();
            waits.extend(is_called.then_some(now - *came));
            // A worker gives a silent dial up.
            !is_called && now - *came < 12 * SECOND
        });
    }
    (called.len(), waits)
}

#[test]
fn a_crowd_of_handshakes_leaves_the_waking_half_of_the_turns_and_each_has_its_own_in_good_time() {
    let (called, waits) = beside_handshakes(50, 60);
    let handshake_turns = waits.len() as f64 * HANDSHAKE_TURNS;
    assert!(called > 120 && handshake_turns > 120.0, "{called} beside {handshake_turns}");
    assert!(waits.iter().all(|wait| *wait < 7 * SECOND), "{waits:?}");
}

#[test]
fn a_guard_that_stands_still_half_of_the_time_lets_in_what_it_can_serve_in_the_rest() {
    let jittery = storm(3000, |at| if at < 1.0 || at % 0.4 < 0.2 { 400.0 } else { 0.0 });
    println!("{jittery:.2?}");
    assert!(jittery.wasted < 10.0 && jittery.later_lag < 1.5);
}

#[test]
fn the_line_has_a_bound() {
    let now = Instant::now();
    let mut queue = crowded(now);
    (0..70_000).for_each(|number| _ = queue.ask(now, name(number), (address(1), None), Rank::Waking));
    assert_eq!(queue.waiting(), 65_536);
}

/// Keeps the last word that it was given.
#[derive(Debug, Default)]
struct Outlet(Mutex<Option<(Name, Word)>>);

impl AsyncUdpSocket for Outlet {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        unreachable!("the door never waits to send")
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        *lock(&self.0) = Word::decode(transmit.contents);
        Ok(())
    }

    fn poll_recv(
        &self,
        _: &mut Context,
        _: &mut [IoSliceMut<'_>],
        _: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        Poll::Pending
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(address(0))
    }
}

#[tokio::test(start_paused = true)]
async fn forged_addresses_take_no_place_and_no_turn() {
    let outlet = Arc::new(Outlet::default());
    let door = Door::new(GUARD, outlet.clone());
    door.keep_line();
    tokio::spawn(door.clone().call_in_turn(Arrears::default()));
    let from = |number| RecvMeta { addr: address(number), ..RecvMeta::default() };
    let dial =
        |number, is_called| door.admits(&from(number), &Caller { name: name(number), is_called }.id(GUARD));
    let ask = |number, cookie| {
        assert!(door.hears(&from(number), &Word::Ask { cookie, is_returning: true }.encode(name(number))));
        lock(&outlet.0).take().unwrap().1
    };
    let mut admitted = 0;
    for number in 1..=20_000 {
        if dial(number, number % 2 == 0) {
            admitted += 1;
        } else if number % 1000 == 0 {
            let Some((_, Word::Prove(cookie))) = *lock(&outlet.0) else { panic!("no word came") };
            // This one is real, and goes in at once.
            assert!(matches!(ask(number + 1, cookie), Word::Prove(_)));
            assert_eq!(ask(number, cookie), Word::Come);
            assert!(dial(number, true));
        }
        assert!(matches!(ask(number, [0; 16]), Word::Prove(_)));
        assert_eq!(door.line(), Some((0, 0)));
        if number % 5 == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    assert!(admitted < 100, "{admitted} handshakes were made in vain");
}
