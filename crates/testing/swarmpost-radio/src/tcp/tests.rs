use rand::SeedableRng;
use swarmpost_base::Random;
use tokio::io::{AsyncWriteExt, duplex};

use super::*;
use crate::Link;

const EDGE: &str = "rtt = '500ms'\nup_kbit = 60\ndown_kbit = 120\nloss = 0.03";

fn link(table: &str, seed: u64) -> Link {
    let link = Link::new(toml::from_str(table).unwrap(), true, Random::seed_from_u64(seed));
    link.set_plugged(true);
    link
}

/// Downloads `bytes`, and returns how long that took and the longest wait for the next of them, in seconds.
async fn download(link: &Link, bytes: usize) -> (f64, f64) {
    let sent = Vec::from_iter((0..bytes).map(|place| (place % 251) as u8));
    let ((mut guard, from), (to, mut worker)) = (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
    let path = link.new_flow(false);
    let write = async { guard.write_all(&sent).await.and(guard.shutdown().await) };
    let read = async {
        let (start, mut received, mut longest) = (Instant::now(), Vec::new(), Duration::ZERO);
        while received.len() < bytes {
            let asked = Instant::now();
            assert_ne!(worker.read_buf(&mut received).await?, 0);
            longest = longest.max(asked.elapsed());
        }
        assert!(received == sent);
        Ok((start.elapsed().as_secs_f64(), longest.as_secs_f64()))
    };
    tokio::try_join!(write, relay(&path, Direction::Down, from, to), read).unwrap().2
}

#[tokio::test(start_paused = true)]
async fn a_long_download_fills_the_link_despite_loss() {
    for (table, bytes, rate) in [
        (EDGE, 2_000_000, 15e3),
        ("rtt = '650ms'\nup_kbit = 256\ndown_kbit = 512\nloss = 0.01", 8_000_000, 64e3),
        ("rtt = '50ms'\nup_kbit = 10000\ndown_kbit = 100000\nloss = 0.005", 50_000_000, 12.5e6),
    ] {
        let times_floor = download(&link(table, 1), bytes).await.0 * rate / bytes as f64;
        assert!((1.0..1.25).contains(&times_floor), "{times_floor} on {table}");
    }
}

#[tokio::test(start_paused = true)]
async fn reordering_is_soon_no_longer_taken_for_loss() {
    let link = link("rtt = '100ms'\nup_kbit = 1000\ndown_kbit = 2000\nreorder = '100ms'", 1);
    let seconds = download(&link, 5_000_000).await.0;
    assert!(seconds < 30.0 && link.carried_bytes()[1] < 5_600_000, "{seconds} s, {:?}", link.carried_bytes());
}

#[tokio::test(start_paused = true)]
async fn the_first_flight_is_ten_segments() {
    let flight = 10 * (1500 - HEADER_BYTES);
    assert!(download(&link("rtt = '1s'", 1), flight).await.0 < 1.0);
    assert!(download(&link("rtt = '1s'", 1), flight + 1).await.0 >= 1.5);
}

#[tokio::test(start_paused = true)]
async fn a_loss_holds_the_stream_up_for_round_trips_and_in_the_harsh_model_for_longer() {
    let median_stall = async |table: &str| {
        let mut stalls = Vec::new();
        for seed in 0..9 {
            stalls.push(download(&link(table, seed), 300_000).await.1);
        }
        stalls.sort_by(f64::total_cmp);
        stalls[4]
    };
    // The queue and the round trip come to 1.3 s, and a resend may itself be lost.
    let (linux, harsh) = (median_stall(EDGE).await, median_stall(&format!("{EDGE}\ntcp = 'harsh'")).await);
    assert!(linux < 3.0 && harsh > 6.0, "{linux} and {harsh}");
}

#[tokio::test(start_paused = true)]
async fn all_arrives_in_order_through_outages_and_heavy_loss() {
    let table =
        "rtt = '1500ms'\nup_kbit = 20\ndown_kbit = 40\nloss = 0.1\noutages = { every = '30s', for = '15s' }";
    for seed in 0..20 {
        download(&link(table, seed), 200_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn acknowledgments_use_the_way_back_and_a_lan_adds_no_wait() {
    let link = link("", 1);
    assert_eq!(download(&link, 2 * (1500 - HEADER_BYTES)).await.0, 0.0);
    assert_eq!(link.carried_bytes(), [HEADER_BYTES as u64, 3000]);
}
