//! Rebuilding the index of many small shards.

use std::{sync::Arc, time::Duration};

use swarmpost_base::NodeId;
use swarmpost_wire::mail::ItemKind;

use crate::fleet::Fleet;
use crate::worker::{Owner, sized};

const APPLIED: &str = "member_applied_bytes_total";

#[test]
fn no_turn_replays_more_than_a_few_megabytes_however_the_mail_is_spread_over_shards() {
    let (mut fleet, member) = (Fleet::with_shards(5, 24), NodeId(2));
    let items = Vec::from_iter((1..=80).map(|number| sized(number, ItemKind::Head { parts: 0 }, 2048)));
    (1..=150).for_each(|owner| fleet.store(NodeId(1), &Owner::new(owner), &items));
    fleet.run_for(Duration::from_secs(2));
    fleet.kill(member);
    let node = fleet.node(member);
    (node.index, node.full_turn) = (Arc::default(), Duration::from_millis(20));
    fleet.start(member);
    let mut applied = 0;
    for _ in 0..500 {
        fleet.run_for(Duration::from_millis(10));
        let step = fleet.metric(member, APPLIED) - applied;
        assert!(step < 8 << 20, "one turn applied {step} bytes");
        applied += step;
    }
    assert!(applied > 150 * 80 * 2048);
    assert_eq!(fleet.read(member, &Owner::new(150), 0).map(|mail| mail.items), Ok(items));
}
