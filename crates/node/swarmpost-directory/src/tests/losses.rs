//! Who begins a shard again.

use swarmpost_wire::report::CopyHealth;

use swarmpost_base::{NodeId, Now, ShardId, SigningKey, WallTime};
use swarmpost_map::{Founder, History};

use super::Bench;
use crate::{admin::Request, losses};

#[test]
fn only_the_best_copy_is_told_to_go_on_and_a_repeat_changes_nothing_while_it_can() {
    let mut bench = Bench::new(5, 1);
    let members = bench.configs[0].voters.clone();
    assert!(bench.decide(Some(Request::AcceptLoss(vec![ShardId(0)]))).is_err(), "it has a leader");
    for (&node, last_usable) in members.iter().zip([None, Some((2, 5)), Some((1, 9)), Some((2, 4)), None]) {
        let mut report = bench.fleet.report(node).unwrap().clone();
        (report.shards[0].last_usable, report.shards[0].leads_in_term) = (last_usable, None);
        bench.fleet.hear(Now::new(bench.now, WallTime(0)), node, report);
    }
    let accept = |bench: &mut Bench| {
        bench.decide(Some(Request::AcceptLoss(vec![ShardId(0)]))).unwrap();
        let plan = &bench.state.network.roster.shards[0];
        (plan.history, plan.founder)
    };
    let told = |bench: &Bench| -> Vec<NodeId> {
        let has_order =
            |node: &NodeId| !losses::orders(&bench.state.network.roster, &bench.fleet, *node).is_empty();
        members.iter().copied().filter(has_order).collect()
    };
    for _ in 0..2 {
        assert_eq!(accept(&mut bench), (1, Some(Founder::FromCopy(members[1]))));
        assert_eq!(told(&bench), [members[1]]);
    }
    let mut reopening = bench.fleet.report(members[1]).unwrap().clone();
    (reopening.shards[0].last_usable, reopening.shards[0].health) = (None, CopyHealth::CatchingUp);
    bench.fleet.hear(Now::new(bench.now, WallTime(0)), members[1], reopening);
    assert!(bench.decide(Some(Request::AcceptLoss(vec![ShardId(0)]))).is_err());
    bench.fleet.disconnect(members[1]);
    assert_eq!(accept(&mut bench), (2, Some(Founder::FromCopy(members[3]))));

    (bench.configs[0].history, bench.configs[0].voters) = (2, vec![members[3]]);
    bench.run(1);
    assert_eq!((bench.state.network.roster.shards[0].founder, told(&bench)), (None, vec![]));
}

#[test]
fn a_history_may_start_far_ahead_only_to_pass_a_lost_one() {
    let (mut bench, day) = (Bench::new(5, 1), 86_400_000);
    let lost = History::start_at(WallTime(day));
    let mut begin = |lost, now| {
        let history = History::new(&bench.state.network, WallTime(now), [&SigningKey::from_seed([1; 32])]);
        bench.decide(Some(Request::NewHistory(lost, history)))
    };
    assert!(begin(7, day).is_err_and(|why| why.contains("clock")));
    assert!(begin(lost, 2 * day).is_err_and(|why| why.contains("clock")));
    begin(lost, day + 2000).unwrap();
}
