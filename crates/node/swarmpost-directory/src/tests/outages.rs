//! What the status says while many nodes are down.

use super::*;
use crate::admin::{Status, Stoppage};

fn status(bench: &Bench) -> Status {
    survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false)
}

#[test]
fn what_a_sites_loss_would_stop_counts_the_nodes_that_are_down() {
    let mut bench = Bench::new(5, 2);
    for (site, name) in (0..).zip(["a", "b", "c"]) {
        let hosts = (1..15).filter(|number| number % 3 == site).map(|number| format!("h{number}")).collect();
        bench.carry_out([Decision::SetSite { site: name.to_owned(), hosts }]).unwrap();
    }
    bench.run(2);
    let stopped = |now: &Stoppage| (now.stops.len(), now.stops_directory);
    let by_site =
        |bench: &Bench| Vec::from_iter(status(bench).sites.iter().map(|it| stopped(&it.as_things_stand)));
    assert_eq!(by_site(&bench), [(0, false); 3]);

    bench.silent = status(&bench).sites[2].nodes.iter().copied().collect();
    bench.run(30);
    assert_eq!(by_site(&bench), [(1, true), (1, true), (0, false)]);
    assert!(status(&bench).sites.iter().all(|site| site.stops.is_empty() && !site.stops_directory));
}

#[test]
fn every_duty_that_is_short_of_relays_is_named() {
    let mut bench = Bench::new(5, 2);
    bench.silent = (4..FIRST_STORAGE).map(NodeId).collect();
    bench.run(30);
    let shortage = status(&bench).relay_shortage(&[]).unwrap();
    assert!(swarmpost_map::Duty::ALL.iter().all(|duty| shortage.words.contains(&duty.to_string())));
}
