//! What sending small requests and handshakes twice gains and costs. Run with `--nocapture` for the figures.

use std::time::Duration;

use swarmpost_map::Duty;
use swarmpost_radio::{LinkSpec, Span};
use tokio::time::{Instant, sleep};

use crate::bad_link::{self, AWFUL, EDGE, GEO};

const LINKS: usize = 400;
const WARM_REQUESTS: usize = 5;

/// The median and 99th percentile in seconds, and the mean bytes.
#[derive(Debug)]
struct Figures([f64; 2], u64);

/// For a first request, handshake included, and for later ones.
async fn cold_and_warm(profile: LinkSpec, twice: bool) -> [Figures; 2] {
    let mut samples = [Vec::new(), Vec::new()];
    for seed in 0..LINKS {
        let (_link, mut worker) = bad_link::start_for(Duty::Send, twice, profile, seed as u64);
        for number in 0..=WARM_REQUESTS {
            let (start, before, stream) = (Instant::now(), worker.link.status(), worker.ask(640, 128, false));
            worker.answer(stream).await;
            let seconds = start.elapsed().as_secs_f64();
            sleep(Duration::from_secs(20)).await;
            let after = worker.link.status();
            let bytes = after.bytes_sent + after.bytes_received - before.bytes_sent - before.bytes_received;
            samples[number.min(1)].push((seconds, bytes));
        }
    }
    samples.map(|mut samples| {
        samples.sort_by(|one, other| one.0.total_cmp(&other.0));
        let bytes = samples.iter().map(|sample| sample.1).sum::<u64>() / samples.len() as u64;
        Figures([50, 99].map(|share| samples[samples.len() * share / 100].0), bytes)
    })
}

#[tokio::test(start_paused = true)]
async fn copies_take_the_tail_off_small_requests_for_at_most_twice_the_bytes() {
    for (name, profile) in
        [("geo", GEO), ("edge", EDGE), ("awful, with 3% lost", LinkSpec { loss: 0.03, ..AWFUL })]
    {
        let (once, twice) = (cold_and_warm(profile, false).await, cold_and_warm(profile, true).await);
        println!("{name}: once {once:.2?}; twice {twice:.2?}");
        // The engine copies no handshake on so long a round trip.
        for (once, twice) in once.iter().zip(&twice).skip(usize::from(profile.rtt.low > 1.0)) {
            assert!(twice.0[1] < 0.8 * once.0[1] && twice.1 <= 2 * once.1, "{name}");
        }
    }
}

/// A busy device reads the guard's answer and its repeat together, and so does one on a link with jitter.
#[tokio::test(start_paused = true)]
async fn a_handshake_whose_packets_come_in_a_bunch_takes_no_longer() {
    for seed in 0..100 {
        let jittery = LinkSpec { loss: 0.0, jitter: Span::fixed(0.4), ..GEO };
        let (start, (_link, mut worker)) =
            (Instant::now(), bad_link::start_for(Duty::Read, true, jittery, seed));
        let stream = worker.ask(256, 128, false);
        worker.answer(stream).await;
        // Two round trips at their longest, and the packets' own time.
        assert!(
            start.elapsed().as_secs_f64() < 2.0 * (0.65 + 0.8) + 0.25,
            "seed {seed}: {:?}",
            start.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn parity_spares_most_first_answers_the_wait_for_a_lost_packet() {
    let mut times = Vec::new();
    for seed in 0..LINKS as u64 {
        let (start, (_link, mut worker)) = (Instant::now(), bad_link::start_for(Duty::Read, true, GEO, seed));
        let stream = worker.ask(256, 22_000, false);
        worker.answer(stream).await;
        times.push(start.elapsed().as_secs_f64());
    }
    times.sort_by(f64::total_cmp);
    // One in six loses a packet.
    let late = times.iter().filter(|time| **time > times[LINKS / 2] + 0.4).count();
    assert!(late < LINKS / 12, "{late} of {LINKS} were late");
}
