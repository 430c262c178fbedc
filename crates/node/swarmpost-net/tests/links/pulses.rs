//! What it costs a follower to know that its guard is there, and how a link meets outages and narrow paths. Run with `--nocapture` for the figures.

use std::time::Duration;

use swarmpost_map::Duty;
use swarmpost_radio::{Direction, LinkSpec};
use swarmpost_wire::link::{PULSE_GAP, pulse_missed_after};
use tokio::time::{Instant, sleep};

use crate::bad_link::{self, AWFUL, EDGE, GEO, MOBILE};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Holds one onion open for an hour. Returns the bytes that arrived or were sent, and how often the guard was silent
/// for longer than a lost pulse and a probe explain.
async fn follow_for_an_hour(profile: LinkSpec) -> (u64, usize) {
    let (_link, mut worker) = bad_link::start(profile, 1);
    let first = worker.ask(256, 128, false);
    worker.answer(first).await;
    worker.ask(256, 0, false);
    sleep(Duration::from_secs(30)).await;
    let (before, mut doubts, mut was_in_doubt) = (worker.link.status(), 0, false);
    let mut probed_at = Instant::now();
    for _ in 0..Duration::from_hours(1).div_duration_f64(LOOK_EVERY) as u32 {
        sleep(LOOK_EVERY).await;
        let status = worker.link.status();
        let rtt = status.rtt.unwrap();
        // As the engine does: one probe for a missed pulse, and more if that meets silence too.
        if status.silent_for > pulse_missed_after(PULSE_GAP, rtt) && probed_at.elapsed() > rtt + LOOK_EVERY {
            worker.link.probe();
            probed_at = Instant::now();
        }
        while worker.events.try_recv().is_ok() {}
        let is_in_doubt = status.silent_for > pulse_missed_after(PULSE_GAP, rtt) + 3 * rtt;
        doubts += usize::from(is_in_doubt && !was_in_doubt);
        was_in_doubt = is_in_doubt;
    }
    let after = worker.link.status();
    let last = worker.ask(256, 128, false);
    worker.answer(last).await;
    (after.bytes_sent + after.bytes_received - before.bytes_sent - before.bytes_received, doubts)
}

#[tokio::test(start_paused = true)]
async fn a_follower_hears_its_guard_every_few_seconds_for_under_40_kilobytes_an_hour() {
    for (name, profile) in [("mobile", MOBILE), ("geo", GEO), ("edge", EDGE)] {
        let (bytes, doubts) = follow_for_an_hour(profile).await;
        println!("{name}: {bytes} bytes, {doubts} false alarms");
        assert!(bytes < 40_000 && doubts <= 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_keeps_its_link_for_an_hour_on_the_worst_of_them() {
    let (bytes, doubts) = follow_for_an_hour(AWFUL).await;
    println!("awful: {bytes} bytes, {doubts} false alarms");
    assert!(bytes < 60_000 && doubts <= 10);
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_no_longer_hears_its_worker_does_not_keep_it_waiting() {
    let (link, mut worker) = bad_link::start(MOBILE, 1);
    let endless = worker.ask(256, u32::MAX, false);
    while worker.replies[endless].0 == 0 {
        worker.take_event().await;
    }
    link.set_dark(Direction::Up, true);
    let start = Instant::now();
    while worker.link.status().silent_for < 2 * PULSE_GAP {
        assert!(start.elapsed() < Duration::from_secs(30), "the guard still seems to be there");
        sleep(LOOK_EVERY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_restarts_a_download_as_soon_as_an_outage_ends() {
    for seconds in [8, 14, 20] {
        let (link, mut worker) = bad_link::start(LinkSpec { loss: 0.0, ..GEO }, 1);
        let endless = worker.ask(256, u32::MAX, false);
        while worker.replies[endless].0 < 200_000 {
            worker.take_event().await;
        }
        link.set_spec(LinkSpec { loss: 1.0, ..GEO });
        sleep(Duration::from_secs(seconds)).await;
        while worker.events.try_recv().is_ok() {}
        link.set_spec(LinkSpec { loss: 0.0, ..GEO });
        let (start, before) = (Instant::now(), worker.replies[endless].0);
        worker.link.probe();
        while worker.replies[endless].0 == before {
            worker.take_event().await;
        }
        println!("after {seconds} s: {:?}", start.elapsed());
        assert!(start.elapsed() < 4 * Duration::from_secs_f64(GEO.rtt.low));
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_with_small_packets_costs_no_time_and_a_usual_one_gets_larger_packets() {
    let mut cold_and_bytes = Vec::new();
    for mtu in [1500, 1420, 1280] {
        let (_link, mut worker) = bad_link::start(LinkSpec { loss: 0.0, mtu: Some(mtu), ..GEO }, 1);
        let (start, first) = (Instant::now(), worker.ask(256, 128, false));
        worker.answer(first).await;
        let (cold, download) = (start.elapsed(), worker.ask(256, 1_000_000, true));
        worker.answer(download).await;
        cold_and_bytes.push((cold, worker.link.status().bytes_received));
    }
    println!("{cold_and_bytes:?}");
    let [usual, tunnel, narrow] = cold_and_bytes[..] else { unreachable!() };
    assert!(tunnel.0.max(narrow.0) <= usual.0.mul_f64(1.1) && usual.1.max(tunnel.1) + 3000 < narrow.1);
}

#[tokio::test(start_paused = true)]
async fn a_send_link_is_silent_for_an_hour_and_then_answers_in_one_round_trip() {
    let (_link, mut worker) = bad_link::start_for(Duty::Send, false, LinkSpec { loss: 0.0, ..GEO }, 1);
    let first = worker.ask(256, 128, false);
    worker.answer(first).await;
    sleep(Duration::from_secs(10)).await;
    let before = worker.link.status();
    sleep(Duration::from_hours(1)).await;
    let after = worker.link.status();
    assert_eq!((after.bytes_sent, after.bytes_received), (before.bytes_sent, before.bytes_received));
    let (start, second) = (Instant::now(), worker.ask(256, 128, false));
    worker.answer(second).await;
    assert!(start.elapsed() < Duration::from_secs_f64(GEO.rtt.low + 0.05));
}
