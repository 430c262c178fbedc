//! How close QUIC gets to a bad link's limit. Run with `--nocapture` for the figures.

use std::time::Duration;

use swarmpost_map::Duty;
use swarmpost_radio::{LinkSpec, Span};
use swarmpost_wire::link::StreamId;
use tokio::time::{Instant, sleep, timeout};

use crate::bad_link::{self, AWFUL, EDGE, GEO, MOBILE};
use crate::guard::Worker;

const SEEDS: u64 = 15;

/// Prints the median and the worst over the seeds, and checks the median.
pub async fn check_median(name: &str, limit: f64, trial: impl AsyncFn(u64) -> f64) {
    let mut figures = Vec::new();
    for seed in 0..SEEDS {
        figures.push(trial(seed).await);
    }
    figures.sort_by(f64::total_cmp);
    let (median, worst) = (figures[figures.len() / 2], figures[figures.len() - 1]);
    println!("{name}: median {median:.3}, worst {worst:.3}");
    assert!(median <= limit, "{name}: {median:.3} is over {limit}");
}

fn times_floor(start: Instant, seconds: u64, profile: LinkSpec) -> f64 {
    start.elapsed().as_secs_f64() / (seconds as f64 + 2.0 * profile.rtt.low + 0.5)
}

pub async fn download(profile: LinkSpec, seconds: u64, seed: u64) -> f64 {
    let (start, (_link, mut worker)) = (Instant::now(), bad_link::start(profile, seed));
    let stream = worker.ask(256, (profile.down_kbit as u64 * 125 * seconds) as u32, true);
    worker.answer(stream).await;
    times_floor(start, seconds, profile)
}

pub async fn receive_for(worker: &mut Worker, seconds: u64) {
    let receiving = async {
        loop {
            worker.take_event().await;
        }
    };
    timeout(Duration::from_secs(seconds), receiving).await.ok();
}

#[tokio::test(start_paused = true)]
async fn a_cold_download_is_close_to_the_floor() {
    for (name, profile, limit) in
        [("mobile", MOBILE, 1.08), ("geo", GEO, 1.09), ("edge", EDGE, 1.12), ("awful", AWFUL, 1.3)]
    {
        check_median(&format!("90 s down, {name}"), limit, async |seed| download(profile, 90, seed).await)
            .await;
        check_median(&format!("25 s down, {name}"), limit * 1.1, async |seed| {
            download(profile, 25, seed).await
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_upload_is_close_to_the_floor() {
    for (name, profile, limit) in
        [("mobile", MOBILE, 1.1), ("geo", GEO, 1.15), ("edge", EDGE, 1.2), ("awful", AWFUL, 1.6)]
    {
        check_median(&format!("25 s up, {name}"), limit, async |seed| {
            let (start, (_link, mut worker)) = (Instant::now(), bad_link::start(profile, seed));
            let part = profile.up_kbit as usize * 125;
            for stream in (0..25).map(|_| worker.ask(part, 128, true)).collect::<Vec<_>>() {
                worker.answer(stream).await;
            }
            times_floor(start, 25, profile)
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn jitter_and_bursts_of_loss_cost_little() {
    let cases = [
        ("mobile, 100 ms of jitter each way", LinkSpec { jitter: Span::fixed(0.1), ..MOBILE }),
        ("geo, 300 ms of jitter each way", LinkSpec { jitter: Span::fixed(0.3), ..GEO }),
        ("mobile, losses of 20 in a row", LinkSpec { loss_run: 20, ..MOBILE }),
        ("geo, losses of 10 in a row", LinkSpec { loss_run: 10, ..GEO }),
        ("edge, losses of 4 in a row", LinkSpec { loss_run: 4, ..EDGE }),
    ];
    for (name, profile) in cases {
        check_median(name, 1.2, async |seed| download(profile, 90, seed).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_changes_is_filled_again() {
    let cases = [
        ("four times as fast", GEO, LinkSpec { down_kbit: 2048.0, ..GEO }),
        ("a quarter as fast", MOBILE, LinkSpec { down_kbit: 1000.0, ..MOBILE }),
        ("five times as far", MOBILE, LinkSpec { rtt: Span::fixed(0.6), ..MOBILE }),
    ];
    for (name, before, after) in cases {
        check_median(name, 1.3, async |seed| {
            let (link, mut worker) = bad_link::start(before, seed);
            let stream = worker.ask(256, u32::MAX, true);
            receive_for(&mut worker, 20).await;
            link.set_spec(after);
            let so_far = worker.replies[stream].0;
            receive_for(&mut worker, 60).await;
            (after.down_kbit as u64 * 125 * 60) as f64 / (worker.replies[stream].0 - so_far) as f64
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_spell_does_not_slow_the_next_download() {
    check_median("10 s down after small talk, geo", 1.1, async |seed| {
        let (_link, mut worker) = bad_link::start(GEO, seed);
        for down_bytes in [640_000].into_iter().chain([128; 50]) {
            let stream = worker.ask(256, down_bytes, false);
            worker.answer(stream).await;
        }
        let (start, stream) = (Instant::now(), worker.ask(256, 640_000, true));
        worker.answer(stream).await;
        times_floor(start, 10, GEO)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_small_request_overtakes_bulk_both_ways() {
    for (name, profile) in [("mobile", MOBILE), ("geo", GEO), ("edge", EDGE)] {
        check_median(&format!("round trips for a request under load, {name}"), 4.0, async |seed| {
            let (_link, mut worker) = bad_link::start(profile, seed);
            worker.ask(256, u32::MAX, true);
            for _ in 0..100 {
                worker.ask(32_768, 128, true);
            }
            receive_for(&mut worker, 15).await;
            let (start, stream) = (Instant::now(), worker.ask(256, 128, false));
            worker.answer(stream).await;
            start.elapsed().as_secs_f64() / profile.rtt.low
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_hour_costs_under_20_kilobytes_and_a_poll_little_more_than_its_onion() {
    let (_link, mut worker) = bad_link::start(LinkSpec { loss: 0.0, ..GEO }, 0);
    let mut cost = async |polls: u64, seconds: u64| {
        let before = worker.link.status();
        for _ in 0..polls {
            let stream = worker.ask(256, 128, false);
            worker.answer(stream).await;
            sleep(Duration::from_secs(seconds)).await;
        }
        let after = worker.link.status();
        (after.bytes_sent + after.bytes_received - before.bytes_sent - before.bytes_received) / polls
    };
    let (cold, poll, hour) = (cost(1, 5).await, cost(100, 5).await, cost(1, 3600).await);
    let added = poll - (256 + 135 + 128);
    println!("bytes: first request {cold}; added to a poll {added}; an idle hour {hour}");
    assert!(cold < 9000 && added < 250 && hour < 20_000);
}

#[tokio::test(start_paused = true)]
async fn an_upload_and_a_download_leave_each_other_most_of_the_link() {
    for (name, profile) in [("mobile", MOBILE), ("geo", GEO), ("edge", EDGE)] {
        // Returns how long the longer transfer took, as a multiple of its floor.
        let both_ways = async |down_seconds: u64, up_seconds: u64, seed| {
            // As in the product, each has a connection of its own.
            let (start, (_link, dial)) = (Instant::now(), bad_link::start_guard(profile, seed));
            let (mut reader, mut sender) = (dial(Duty::Read, false), dial(Duty::Send, false));
            let down = reader.ask(256, (profile.down_kbit as u64 * 125 * down_seconds) as u32, true);
            let up = (0..up_seconds).map(|_| sender.ask(profile.up_kbit as usize * 125, 128, true)).last();
            tokio::join!(reader.answer(down), sender.answer(up.unwrap()));
            times_floor(start, down_seconds.max(up_seconds), profile)
        };
        check_median(&format!("90 s down beside 45 s up, {name}"), 1.15, async |seed| {
            both_ways(90, 45, seed).await
        })
        .await;
        check_median(&format!("90 s up beside 45 s down, {name}"), 1.35, async |seed| {
            both_ways(45, 90, seed).await
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_window_opens_again_after_outages_that_swallow_cancelled_streams() {
    for seed in 0..SEEDS {
        let (link, mut worker) = bad_link::start(GEO, seed);
        for outage_seconds in [1, 3, 10] {
            let doomed = [worker.ask(256, u32::MAX, true), worker.ask(140_000, 128, true)];
            receive_for(&mut worker, 3).await;
            link.set_spec(LinkSpec { loss: 1.0, ..GEO });
            receive_for(&mut worker, outage_seconds).await;
            doomed.into_iter().for_each(|stream| worker.link.cancel(StreamId(stream as u64)));
            link.set_spec(GEO);
            let (start, stream) = (Instant::now(), worker.ask(64_000, 128_000, true));
            assert_eq!(worker.answer(stream).await, 128_000);
            // A keep-alive, after 25 s, must not be what gets it going.
            assert!(start.elapsed() < Duration::from_secs(25), "{:?}", start.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_takes_a_wide_window_is_not_taken_for_a_policer() {
    let wide = LinkSpec { down_kbit: 4096.0, up_kbit: 1024.0, ..GEO };
    for seed in 0..SEEDS {
        let (link, mut worker) = bad_link::start(wide, seed);
        for outage_seconds in [1, 3, 10] {
            let doomed = [worker.ask(256, u32::MAX, true), worker.ask(140_000, 128, true)];
            receive_for(&mut worker, 5).await;
            link.set_spec(LinkSpec { loss: 1.0, ..wide });
            receive_for(&mut worker, outage_seconds).await;
            doomed.into_iter().for_each(|stream| worker.link.cancel(StreamId(stream as u64)));
            link.set_spec(wide);
            let (start, stream) = (Instant::now(), worker.ask(64_000, 128_000, true));
            worker.answer(stream).await;
            assert!(start.elapsed() < Duration::from_secs(8), "seed {seed}: {:?}", start.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_rates_are_known_from_the_handshake_and_follow_the_link() {
    let is_near =
        |rate: Option<u64>, kbit: f64| (0.75..1.25).contains(&(rate.unwrap() as f64 / (kbit * 125.0)));
    for profile in [GEO, EDGE, AWFUL].map(|profile| LinkSpec { loss: 0.0, ..profile }) {
        let (link, mut worker) = bad_link::start(profile, 1);
        worker.take_event().await;
        let rates = worker.link.status().rates;
        assert!(is_near(rates.up, profile.up_kbit) && is_near(rates.down, profile.down_kbit), "{rates:?}");
        link.set_spec(LinkSpec { up_kbit: 100.0, down_kbit: 200.0, ..profile });
        for (up_bytes, down_bytes) in [(256, 500_000), (140_000, 1), (140_000, 1)] {
            let stream = worker.ask(up_bytes, down_bytes, true);
            worker.answer(stream).await;
        }
        let rates = worker.link.status().rates;
        assert!(is_near(rates.up, 100.0) && is_near(rates.down, 200.0), "{rates:?}");
    }
}
