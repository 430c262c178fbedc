//! What it costs a follower to know that its guard is there. Run with `--nocapture` for the figures.

use std::time::Duration;

use swarmpost_wire::link::{PULSE_GAP, pulse_missed_after};
use tokio::time::{Instant, sleep};

use crate::bad_link::{AWFUL, BadLink, EDGE, GEO, MOBILE, Profile};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Holds one onion open for an hour. Returns the bytes that arrived or were sent, and how often the guard was silent
/// for longer than a lost pulse and a probe explain.
async fn follow_for_an_hour(profile: Profile) -> (u64, usize) {
    let (_link, mut worker) = BadLink::start(profile, 1);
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
        if status.silent_for > pulse_missed_after(rtt) && probed_at.elapsed() > rtt + LOOK_EVERY {
            worker.link.probe();
            probed_at = Instant::now();
        }
        while worker.events.try_recv().is_ok() {}
        let is_in_doubt = status.silent_for > pulse_missed_after(rtt) + 3 * rtt;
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
    let (link, mut worker) = BadLink::start(MOBILE, 1);
    let endless = worker.ask(256, u32::MAX, false);
    while worker.replies[endless].0 == 0 {
        worker.take_event().await;
    }
    link.0.lock().unwrap().is_one_way = true;
    let start = Instant::now();
    while worker.link.status().silent_for < 2 * PULSE_GAP {
        assert!(start.elapsed() < Duration::from_secs(30), "the guard still seems to be there");
        sleep(LOOK_EVERY).await;
    }
}
