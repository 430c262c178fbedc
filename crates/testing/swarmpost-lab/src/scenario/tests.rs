use proptest::prelude::*;

use super::*;

/// Uses every key.
pub const EXAMPLE: &str = r#"
name = "example"
seed = 1
warmup = "10s"
duration = "120s"

[fleet]
nodes = 60
hosts = 20
rtt = "20ms..160ms"
hop_failure = 0.02
retention = "14d"
replace_after = "20s"

[[workers]]
name = "field"
count = 1200
link = "geo"
udp = false
sends_per_second = 90
sizes = [{ bytes = "40..400", weight = 1 }]
popularity = 0.1
receive = "poll:30s"
online = { for = "40s..80s", away = "20s..60s" }
wake_at = "30s"
backlog = 500
clock_skew = "-36h..36h"
resend = 0.05
crash_every = "20s..60s"

[[workers]]
name = "office"
count = 100
sends_per_second = 50
link = { rtt = "600ms", up_kbit = 256, down_kbit = 512, loss = 0.01, jitter = "30ms", loss_bursts = { every = "20s", for = "1s", loss = 0.5 }, rate_changes = { every = "5s", low = 0.5, high = 1.5 } }

[traffic]
recipient_zipf = 0.9
sender_zipf = 0.6
sizes = [{ bytes = "40..400", weight = 85 }, { bytes = 2000, weight = 10 }]
bursts = [{ at = "60s", for = "10s", times = 4 }]

[[groups]]
count = 1
members = 800
posts_per_second = 2
bytes = "200..2000"
backlog = 100

[[faults]]
at = "20s"
every = "15s"
until = "60s"
action = "kill"
target = "hottest-swarm"
count = -2
for = "10s"

[[faults]]
at = "30s"
action = "join"
count = 7
"#;

fn error_after(old: &str, new: &str) -> String {
    assert!(EXAMPLE.contains(old));
    format!("{:#}", Scenario::parse(&EXAMPLE.replacen(old, new, 1)).unwrap_err())
}

#[test]
fn every_shipped_scenario_parses() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios");
    let paths: Vec<_> = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() >= 7);
    for path in paths {
        Scenario::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
    }
}

#[test]
fn signed_ranges_and_counts_read_as_written() {
    let scenario = Scenario::parse(EXAMPLE).unwrap();
    assert_eq!(scenario.workers[0].clock_skew, Span { low: -129_600.0, high: 129_600.0 });
    assert_eq!(scenario.workers[0].receive, Receive::Poll(Span::fixed(30.0)));
    assert_eq!(scenario.faults[0].count.of(7), 5);
}

#[test]
fn an_unknown_key_is_named_at_any_depth() {
    assert!(error_after("seed =", "sead =").contains("`sead`"));
    assert!(error_after("up_kbit", "up_mbit").contains("`up_mbit`"));
    assert!(error_after("away =", "absent =").contains("`absent`"));
}

#[test]
fn a_scenario_that_cannot_run_says_why() {
    assert!(error_after("hosts = 20", "hosts = 8").contains("at least 9"));
    assert!(error_after("members = 800", "members = 1301").contains("from 1 to 1300"));
    assert!(error_after("\"kill\"", "\"clock\"").contains("`by` is missing"));
    assert!(error_after("at = \"20s\"", "at = \"120s\"").contains("never strike"));
    assert!(error_after("20ms..160ms", "160ms..20ms").contains("backwards"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_file_never_panics(at in 0..EXAMPLE.len(), cut in 0..6_usize, text in "[-0-9a-z.\" =]{0,6}") {
        let end = (at + cut).min(EXAMPLE.len());
        let _ = Scenario::parse(&format!("{}{text}{}", &EXAMPLE[..at], &EXAMPLE[end..]));
    }
}
