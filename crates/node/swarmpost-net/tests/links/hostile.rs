//! Links that police, fall in rate or reorder. Run with `--nocapture` for the figures.

use std::time::Duration;

use swarmpost_map::Duty;
use swarmpost_radio::{LinkSpec, Span};
use tokio::time::Instant;

use crate::bad_link::{self, MOBILE};
use crate::controller::{check_median, download, receive_for};

const NO_QUEUE: Option<Span> = Some(Span::fixed(0.0));

/// What the worker sent for each byte of an upload, and the upload's time over its floor.
async fn upload(before: LinkSpec, after: LinkSpec, parts: usize, seed: u64) -> (f64, f64) {
    const PART_BYTES: usize = 32_000;
    let (link, mut worker) = bad_link::start_for(Duty::Send, false, before, seed);
    for stream in Vec::from_iter((0..8).map(|_| worker.ask(PART_BYTES, 1, true))).into_iter().take(4) {
        while !worker.replies[stream].1 {
            receive_for(&mut worker, 0).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    link.set_spec(after);
    let (start, sent) = (Instant::now(), worker.link.status().bytes_sent);
    let last = (4..parts).map(|_| worker.ask(PART_BYTES, 1, true)).last().unwrap();
    while !worker.replies[last].1 {
        receive_for(&mut worker, 1).await;
    }
    let bytes = (parts * PART_BYTES) as f64;
    let times_floor = start.elapsed().as_secs_f64() * after.up_kbit * 125.0 / bytes;
    ((worker.link.status().bytes_sent - sent) as f64 / bytes, times_floor)
}

#[tokio::test(start_paused = true)]
async fn a_sharp_fall_in_rate_multiplies_neither_the_bytes_nor_the_time() {
    for (name, after) in [
        ("a policer of 32 kbit/s", LinkSpec { up_kbit: 32.0, queue: NO_QUEUE, ..MOBILE }),
        ("a policer of 200 kbit/s", LinkSpec { up_kbit: 200.0, queue: NO_QUEUE, ..MOBILE }),
        ("20 kbit/s, with a short queue", LinkSpec { up_kbit: 20.0, ..MOBILE }),
    ] {
        let trial = async |seed| upload(MOBILE, after, 12, seed).await;
        check_median(&format!("bytes, {name}"), 1.5, async |seed| trial(seed).await.0).await;
        check_median(&format!("time, {name}"), 1.25, async |seed| trial(seed).await.1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_policer_is_noticed_as_soon_whatever_had_just_got_through() {
    for seed in 0..15 {
        let (bytes, _) =
            upload(MOBILE, LinkSpec { up_kbit: 32.0, queue: NO_QUEUE, ..MOBILE }, 12, seed).await;
        assert!(bytes < 1.55, "seed {seed}: {bytes:.2} times the bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn heavy_loss_that_is_random_is_not_taken_for_a_policer() {
    for (loss, limit) in [(0.15, 1.45), (0.25, 1.85), (0.35, 2.6)] {
        let profile = LinkSpec { loss, ..MOBILE };
        check_median(&format!("loss of {loss}"), limit, async |seed| download(profile, 60, seed).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_link_is_filled_again_once_a_policer_lets_go() {
    check_median("the minute after a policer", 1.4, async |seed| {
        let (link, mut worker) =
            bad_link::start(LinkSpec { down_kbit: 64.0, queue: NO_QUEUE, ..MOBILE }, seed);
        let stream = worker.ask(256, u32::MAX, true);
        receive_for(&mut worker, 30).await;
        link.set_spec(MOBILE);
        let so_far = worker.replies[stream].0;
        receive_for(&mut worker, 60).await;
        MOBILE.down_kbit * 125.0 * 60.0 / (worker.replies[stream].0 - so_far) as f64
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reordering_costs_little() {
    for (rtt, reorder, limit) in [(0.03, 0.03, 1.3), (0.1, 0.1, 1.3), (0.1, 0.25, 1.5), (0.6, 0.3, 1.5)] {
        let profile =
            LinkSpec { rtt: Span::fixed(rtt), reorder: Span::fixed(reorder), down_kbit: 2000.0, ..MOBILE };
        let name = format!("{reorder} s of reordering, on a round trip of {rtt} s");
        check_median(&name, limit, async |seed| download(profile, 20, seed).await).await;
    }
}

/// Every late packet may be taken for lost before it is heard of, and then nothing shows the reordering.
#[tokio::test(start_paused = true)]
async fn k46_few_short_downloads_start_slowly_on_a_link_that_reorders() {
    let delay = Span::fixed(0.1);
    let profile = LinkSpec { rtt: delay, reorder: delay, down_kbit: 2000.0, loss: 0.0, ..MOBILE };
    let mut runs = Vec::new();
    for seed in 0..100 {
        runs.push(download(profile, 6, seed).await);
    }
    runs.sort_by(f64::total_cmp);
    println!("median {:.2}, p80 {:.2}, p95 {:.2}, worst {:.2}", runs[49], runs[79], runs[94], runs[99]);
    assert!(runs[94] < 1.8);
}
