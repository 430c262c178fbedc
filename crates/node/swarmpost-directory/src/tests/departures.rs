//! Who may leave, who takes their place, and what is remembered of them.

use swarmpost_base::{NodeId, Now, ShardId, SigningKey, WallTime};
use swarmpost_map::testing::node_key;
use swarmpost_map::{Contact, Duty, NodeCard, NodeRole};

use swarmpost_map::NodeState;

use super::{Bench, FIRST_STORAGE, card};
use crate::admin::{Request, Response};
use crate::fleet::Fleet;
use crate::survey;

const GB: u64 = 1_000_000_000;

fn admit(bench: &mut Bench, card: NodeCard) -> NodeId {
    let Ok(Response::Admitted(nodes)) = bench.decide(Some(Request::Admit(vec![card]))) else {
        panic!("refused")
    };
    bench.run(1);
    nodes[0]
}

#[test]
fn mail_moves_only_to_disks_with_room_for_it_at_each_step() {
    let mut bench = Bench::new(5, 4);
    bench.configs.iter_mut().for_each(|config| config.bytes = GB);
    bench.free_bytes = 3 * GB;
    admit(&mut bench, card(100, NodeRole::Storage));
    let retire = || Some(Request::Retire(vec![NodeId(FIRST_STORAGE)]));
    assert!(bench.decide(retire()).unwrap_err().contains("no room"));

    bench.free_bytes = 6 * GB;
    bench.report(bench.state.network.roster.nodes.keys().copied().max().unwrap());
    bench.decide(retire()).unwrap();
    bench.free_bytes = 3 * GB;
    bench.run(30);
    assert_eq!(bench.moving().len(), 2);
    bench.free_bytes = 6 * GB;
    bench.run(30);
    assert_eq!(bench.moving().len(), 4);
}

#[test]
fn a_running_member_does_not_leave_while_fewer_than_five_others_run() {
    let mut bench = Bench::new(6, 2);
    bench.decide(Some(Request::Retire(vec![NodeId(FIRST_STORAGE)]))).unwrap();
    bench.fleet.disconnect(NodeId(FIRST_STORAGE + 1));
    bench.silent.insert(NodeId(FIRST_STORAGE + 1));
    bench.run(20);
    assert_eq!(bench.moving(), []);
    bench.silent.clear();
    bench.run(20);
    assert_eq!(bench.moving().len(), 2);
}

#[test]
fn a_new_relay_gets_the_duty_most_needed_unless_its_address_has_had_one() {
    let mut bench = Bench::new(5, 1);
    let duty = |bench: &Bench, node| bench.state.network.roster.duty(node).unwrap();
    let hosts = |bench: &Bench| Duty::ALL.map(|duty| bench.state.network.map.relays_with(duty).count());
    let mut numbers = 100..;
    while hosts(&bench) != [3; 3] {
        admit(&mut bench, card(numbers.next().unwrap(), NodeRole::Relay));
        assert!(hosts(&bench).iter().all(|count| *count <= 3));
    }
    let public_address = Some("192.0.2.1:443".parse().unwrap());
    let guard = NodeCard { public_address, ..card(200, NodeRole::Relay) };
    let Ok(Response::Admitted(guard)) = bench.decide(Some(Request::AdmitAs(Duty::Send, vec![guard]))) else {
        panic!("refused")
    };
    bench.evict(&guard).unwrap();
    let renamed = admit(&mut bench, NodeCard { public_address, ..card(201, NodeRole::Relay) });
    assert_eq!(duty(&bench, renamed), Duty::Send);
    bench.silent.insert(NodeId(4));
    bench.run(30);
    let spare = admit(&mut bench, card(202, NodeRole::Relay));
    assert_eq!(duty(&bench, spare), duty(&bench, NodeId(4)));
}

#[test]
fn entries_stay_small_however_many_hosts_have_come_and_gone_and_a_full_roster_is_refused_in_words() {
    let mut bench = Bench::new(5, 1);
    let passer_by = |number: u32| {
        let key =
            SigningKey::from_seed(*[number.to_le_bytes(); 8].as_flattened().first_chunk().unwrap()).public();
        let contact = Contact { key, ..card(100, NodeRole::Storage).contact };
        NodeCard::new(NodeRole::Storage, format!("{number:0250}"), contact)
    };
    let mut numbers = 1..;
    let refusal = loop {
        match bench.decide(Some(Request::Admit(numbers.by_ref().take(2_000).map(passer_by).collect()))) {
            Ok(Response::Admitted(nodes)) => bench.evict(&nodes).unwrap(),
            other => break other.unwrap_err(),
        };
    };
    assert!(refusal.contains("the roster would pass"), "{refusal}");
    let mut draft = bench.state.draft(WallTime(0));
    bench.grant(&mut draft, &Request::Admit(vec![card(100, NodeRole::Storage)])).unwrap();
    draft.ledger.layout.swarms_formed += 1;
    assert!(bench.state.entry_for(draft).unwrap().len() < 1_000);
}

/// `reporter` says that it cannot dial `nodes`.
fn complain(bench: &mut Bench, reporter: NodeId, nodes: &[NodeId]) {
    let mut report = bench.fleet.report(reporter).unwrap().clone();
    report.machine.undiallable = nodes.to_vec();
    bench.fleet.hear(Now::new(bench.now, WallTime(0)), reporter, report);
}

#[test]
fn a_guard_that_cannot_dial_out_does_not_make_its_peers_undiallable() {
    let mut bench = Bench::new(5, 1);
    let relays = (5..FIRST_STORAGE).map(NodeId).collect::<Vec<_>>();
    for (reporter, is_serving) in [(NodeId(4), true), (NodeId(1), false)] {
        complain(&mut bench, reporter, &relays);
        let status =
            survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
        assert_eq!(status.serving, is_serving);
    }
}

#[test]
fn a_relay_gives_way_only_to_one_that_has_been_dialled() {
    let (mut bench, leaver) = (Bench::new(5, 1), NodeId(4));
    bench.run(20);
    let duty = bench.state.network.roster.duty(leaver).unwrap();
    bench.decide(Some(Request::AdmitAs(duty, vec![card(100, NodeRole::Relay)]))).unwrap();
    let newcomer = NodeId(bench.state.network.roster.nodes_admitted);
    bench.run(1);
    complain(&mut bench, NodeId(1), &[newcomer]);
    assert!(bench.decide(Some(Request::Retire(vec![leaver]))).is_err());

    // Nobody has tried its address yet.
    bench.run(1);
    bench.decide(Some(Request::Retire(vec![leaver]))).unwrap();
    bench.run(2);
    assert!(bench.state.network.map.relays.contains_key(&leaver));
    bench.run(10);
    assert!(!bench.state.network.map.relays.contains_key(&leaver));
}

#[test]
fn a_running_directory_node_gives_way_only_to_ones_that_run() {
    let mut bench = Bench::new(5, 1);
    let dead = admit(&mut bench, card(100, NodeRole::Directory));
    bench.silent.insert(dead);
    bench.fleet.disconnect(dead);
    assert!(
        bench
            .decide(Some(Request::Retire(vec![NodeId(1)])))
            .unwrap_err()
            .contains("2 directory nodes running")
    );
    bench.decide(Some(Request::Retire(vec![dead]))).unwrap();
}

fn middles(bench: &Bench) -> Vec<NodeId> {
    bench.state.network.map.relays_with(Duty::Middle).map(|(node, _)| node).collect()
}

#[test]
fn no_middle_gives_way_to_one_that_reaches_no_member() {
    let mut bench = Bench::new(5, 1);
    bench.decide(Some(Request::AdmitAs(Duty::Middle, vec![card(100, NodeRole::Relay)]))).unwrap();
    bench.run(30);
    let middles = middles(&bench);
    bench.fleet.hear_unlinked(middles[2], (FIRST_STORAGE..).take(5).map(NodeId).collect());
    assert!(bench.decide(Some(Request::Retire(vec![middles[0]]))).is_err());
}

#[test]
fn the_members_that_relays_reach_neither_retire_nor_all_stop() {
    let mut bench = Bench::new(6, 1);
    bench.run(30);
    let voters = bench.configs[0].voters.clone();
    let (reached, unreached) = voters.split_at(2);
    middles(&bench).into_iter().for_each(|middle| bench.fleet.hear_unlinked(middle, unreached.to_vec()));
    let status = survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
    assert!(status.why_not_stop(&reached[..1]).is_none() && status.why_not_stop(reached).is_some());
    assert!(bench.decide(Some(Request::Retire(vec![reached[0]]))).is_err());
}

/// Admits a sixth storage node, and sees that it gets no mail and replaces nobody.
fn admit_useless_node(bench: &mut Bench) -> NodeId {
    let newcomer = admit(bench, card(FIRST_STORAGE + 5, NodeRole::Storage));
    for _ in 0..30 {
        bench.run(1);
        assert!(!bench.state.network.roster.shards[0].target.contains(&newcomer));
        assert!(bench.decide(Some(Request::Retire(vec![NodeId(FIRST_STORAGE)]))).is_err());
    }
    newcomer
}

#[test]
fn no_mail_moves_to_a_node_that_no_middle_reaches_unless_a_copy_is_missing() {
    for is_one_lost in [false, true] {
        let mut bench = Bench::new(5, 1);
        bench.unreached.push(NodeId(FIRST_STORAGE + 5));
        let newcomer = admit_useless_node(&mut bench);
        match is_one_lost {
            true => _ = bench.evict(&[NodeId(FIRST_STORAGE)]).unwrap(),
            false => bench.unreached.clear(),
        }
        bench.run(5);
        assert!(bench.state.network.roster.shards[0].target.contains(&newcomer));
    }
}

#[test]
fn workers_are_sent_to_the_voters_of_the_last_shard_to_move() {
    let mut bench = Bench::new(5, 4);
    let old = bench.configs[0].voters.clone();
    bench.admit(15..20);
    bench.run(1);
    bench.decide(Some(Request::Retire(old.clone()))).unwrap();
    bench.run(10);
    bench.finish_moves();
    bench.configs[0].learners = std::mem::replace(&mut bench.configs[0].voters, old.clone());
    bench.run(5);
    let map = &bench.state.network.map;
    assert!(old.iter().all(|voter| map.members(ShardId(0)).contains(voter)));
    assert!(old.contains(&map.shards[0].leader));
}

#[test]
fn a_stalled_retirement_keeps_no_evicted_key_signing() {
    let mut bench = Bench::new(5, 1);
    bench.state.ledger.leaving.insert(NodeId(2));
    bench.evict(&[NodeId(3)]).unwrap();
    let next = bench.state.ledger.next_signers.map(|next| next.keys);
    assert_eq!(next, Some([1, 2].map(|node| node_key(NodeId(node)).public()).into()));
}

#[test]
fn a_retiring_node_stays_until_it_has_handed_over_what_it_set_aside() {
    let mut bench = Bench::new(8, 1);
    let spare = a_spare(&bench);
    bench.handing_over = Some(spare);
    bench.run(1);
    bench.decide(Some(Request::Retire(vec![spare]))).unwrap();
    bench.run(10);
    bench.silent.insert(spare);
    bench.run(30);
    // A new leader has never heard from it, and comes to call it lost.
    bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, 1);
    bench.replace_after(10);
    bench.run(30);
    assert_eq!(bench.state.network.roster.nodes.get(&spare).map(|it| it.state), Some(NodeState::Lost));
    (bench.handing_over, bench.silent) = Default::default();
    bench.run(5);
    assert!(!bench.state.network.roster.nodes.contains_key(&spare));
}

fn a_spare(bench: &Bench) -> NodeId {
    (FIRST_STORAGE..).map(NodeId).find(|node| !bench.configs[0].voters.contains(node)).unwrap()
}

fn lose(bench: &mut Bench, nodes: &[NodeId]) {
    bench.silent.extend(nodes);
    nodes.iter().for_each(|&node| bench.fleet.disconnect(node));
    bench.decide(Some(Request::DeclareLost(nodes.to_vec()))).unwrap();
}

#[test]
fn a_loss_keeps_the_members_that_were_retired_while_they_ran_and_no_others() {
    let mut bench = Bench::new(5, 1);
    let old = bench.configs[0].voters.clone();
    bench.admit(15..20);
    bench.run(1);
    bench.decide(Some(Request::Retire(old[..2].to_vec()))).unwrap();
    lose(&mut bench, &old);
    bench.decide(Some(Request::Retire(old.clone()))).unwrap();
    bench.run(10);
    bench.decide(Some(Request::AcceptLoss(vec![ShardId(0)]))).unwrap();
    bench.configs[0].history = 1;
    bench.finish_moves();
    bench.run(10);
    // As in a restored directory, where the operator then repeats the command.
    bench.state.ledger.leaving.clear();
    bench.run(1);
    bench.decide(Some(Request::Retire(old.clone()))).unwrap();
    bench.run(10);
    let roster = &bench.state.network.roster;
    assert_eq!(Vec::from_iter(old.iter().copied().filter(|node| roster.nodes.contains_key(node))), old[..2]);
}

#[test]
fn after_an_old_loss_a_node_that_dies_can_retire() {
    let mut bench = Bench::new(8, 1);
    let spare = a_spare(&bench);
    bench.configs[0].history = 1;
    bench.run(2);
    bench.silent.insert(spare);
    bench.run(15);
    bench.decide(Some(Request::Retire(vec![spare]))).unwrap();
    bench.run(10);
    assert!(!bench.state.network.roster.nodes.contains_key(&spare));
}

#[test]
fn a_lost_nodes_retirement_outlasts_an_upgrade() {
    let mut bench = Bench::new(7, 1);
    bench.run(1);
    let dead = bench.configs[0].voters[0];
    lose(&mut bench, &[dead]);
    // Releases before 0.6.0 noted a retirement with no signature.
    bench.date_back(4);
    bench.state.ledger.leaving.insert(dead);
    bench.run(10);
    bench.finish_moves();
    for _ in 0..10 {
        let signed = bench.state.network.clone();
        bench.run(1);
        assert_eq!(crate::warrant::lacking_in(&bench.state, &signed), None);
    }
    let roster = &bench.state.network.roster;
    assert!(!roster.nodes.contains_key(&dead) && roster.unsigned_leavers().is_empty());
}

#[test]
fn a_missing_copy_takes_one_node_that_no_middle_reaches_and_silent_middles_take_none() {
    let mut bench = Bench::new(5, 12);
    bench.unreached = (15..21).map(NodeId).collect();
    bench.admit(15..21);
    bench.silent.extend(middles(&bench));
    middles(&bench).into_iter().for_each(|middle| bench.fleet.disconnect(middle));
    let placed = |bench: &mut Bench| {
        bench.run(40);
        bench.state.ledger.layout.swarms.values().flatten().filter(|node| node.0 >= 15).count()
    };
    assert_eq!(placed(&mut bench), 0);
    bench.silent.clear();
    bench.run(1);
    lose(&mut bench, &[NodeId(FIRST_STORAGE)]);
    assert_eq!(placed(&mut bench), 1);
}

#[test]
fn a_new_leader_keeps_a_silent_leaver_only_if_it_was_handing_over() {
    for was_handing_over in [false, true] {
        let mut bench = Bench::new(8, 1);
        let spare = a_spare(&bench);
        bench.handing_over = was_handing_over.then_some(spare);
        // An old loss must hold nobody up, and a restore of every node begins no shard's history.
        bench.configs[0].history = u64::from(!was_handing_over);
        bench.run(2);
        bench.silent.insert(spare);
        bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, 1);
        bench.run(15);
        bench.decide(Some(Request::Retire(vec![spare]))).unwrap();
        bench.run(10);
        assert_eq!(bench.state.network.roster.nodes.contains_key(&spare), was_handing_over);
    }
}

#[test]
fn a_leaver_that_is_away_at_a_restore_stays_until_its_logs_have_been_compared() {
    for is_retired_first in [false, true] {
        let mut bench = Bench::new(6, 1);
        bench.run(1);
        let leaver = bench.configs[0].voters[1];
        let (last_report, retire) =
            (bench.fleet.report(leaver).unwrap().clone(), Request::Retire(vec![leaver]));
        bench.decide(is_retired_first.then(|| retire.clone())).unwrap();
        bench.silent.insert(leaver);
        bench.fleet.disconnect(leaver);
        let mut draft = bench.state.draft(WallTime(0));
        draft.doubt_absentees(&bench.state.network, &bench.fleet);
        bench.state.apply(&bench.state.entry_for(draft).unwrap()).unwrap();
        bench.decide(Some(retire)).unwrap();
        bench.run(5);
        bench.finish_moves();
        bench.run(10);
        for _ in 0..10 {
            bench.fleet.hear(Now::new(bench.now, WallTime(0)), leaver, last_report.clone());
            bench.run(1);
        }
        assert!(bench.state.network.roster.nodes.contains_key(&leaver));
        bench.silent.clear();
        bench.run(5);
        assert!(!bench.state.network.roster.nodes.contains_key(&leaver));
    }
}

#[test]
fn a_lost_node_is_kept_from_retiring_only_if_it_went_in_mid_hand_over() {
    for was_handing_over in [false, true] {
        let mut bench = Bench::new(8, 1);
        let spare = a_spare(&bench);
        bench.handing_over = was_handing_over.then_some(spare);
        bench.run(2);
        let before = bench.state.network.clone();
        lose(&mut bench, &[spare]);
        // As when it died in a power cut of every node.
        let mut draft = bench.state.draft(WallTime(0));
        draft.doubt_absentees(&before, &bench.fleet);
        bench.state.entry_for(draft).into_iter().for_each(|entry| bench.state.apply(&entry).unwrap());
        bench.decide(Some(Request::Retire(vec![spare]))).unwrap();
        bench.run(10);
        assert_eq!(bench.state.network.roster.nodes.contains_key(&spare), was_handing_over);
    }
}

#[test]
fn a_restored_directory_ends_no_lost_nodes_retirement_that_was_cancelled() {
    for is_cancelled in [false, true] {
        let mut bench = Bench::new(8, 1);
        bench.run(1);
        let spare = a_spare(&bench);
        bench.decide(Some(Request::Retire(vec![spare]))).unwrap();
        let mut backup = bench.state.clone();
        bench.decide(is_cancelled.then(|| Request::CancelRetire(vec![spare]))).unwrap();
        lose(&mut bench, &[spare]);
        backup.apply(&backup.entry_to_catch_up(&bench.state.network, WallTime(0)).unwrap()).unwrap();
        bench.state = backup;
        bench.run(10);
        assert_eq!(bench.state.network.roster.nodes.contains_key(&spare), is_cancelled);
    }
}
