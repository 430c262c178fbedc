//! What a signer makes of a leader's changes to relays, storage nodes and shards.

use swarmpost_map::{Date, Departure, Duty, Epoch, EpochName, Epochs, Founder, Host, Kept, LossKind};

use super::*;
use crate::{state::Draft, warrant};

const RELAY: NodeId = NodeId(4);
const MEMBER: NodeId = NodeId(FIRST_STORAGE);

#[test]
fn no_signer_takes_the_leaders_word_for_a_node_a_key_or_where_mail_is() {
    type Forgery = fn(&mut Draft);
    let forgeries: [(&str, Forgery); 16] = [
        ("the nodes", |draft| draft.record(MEMBER).unwrap().contact.key = node_key(NodeId(99)).public()),
        ("the nodes", |draft| draft.record(RELAY).unwrap().contact.address.set_port(1)),
        ("the nodes", |draft| draft.record(MEMBER).unwrap().state = NodeState::Retiring),
        ("the nodes", |draft| draft.remove(MEMBER, Departure::Evicted)),
        ("the nodes", |draft| draft.roster.add_unsigned_leaver(MEMBER)),
        ("the hosts", |draft| draft.roster.hosts.values_mut().for_each(|it| it.duty = Some(Duty::Read))),
        ("the hosts", |draft| _ = draft.roster.hosts.insert(draft.roster.next_host_id(), Host::named("H4"))),
        ("the relays", |draft| draft.map.relays.get_mut(&RELAY).unwrap().contact.address.set_port(1)),
        ("the relays", |draft| _ = draft.map.relays.remove(&RELAY)),
        ("the onion keys", |draft| _ = draft.map.onion_keys.remove(&RELAY)),
        ("the onion keys", |draft| _ = draft.map.onion_keys.remove(&MEMBER)),
        ("the onion keys", |draft| {
            draft.map.onion_keys.get_mut(&MEMBER).unwrap()[0].key = onion_key(NodeId(99)).public()
        }),
        ("the shards", |draft| draft.roster.shards[0].holders = vec![MEMBER]),
        ("the shards", |draft| draft.roster.shards[0].history = 1),
        ("the shards", |draft| draft.roster.shards[0].founder = Some(Founder::Empty(MEMBER))),
        ("the shards", |draft| draft.roster.founded = false),
    ];
    let bench = Bench::new(6, 2);
    for (place, (what, forge)) in forgeries.into_iter().enumerate() {
        let (mut state, mut draft) = (bench.state.clone(), bench.state.draft(WallTime(0)));
        // What the member has really said is no cover.
        assert!(draft.testimonies.call(MEMBER, &bench.fleet, &draft.roster, &draft.map.salt));
        forge(&mut draft);
        state.apply(&bench.state.entry_for(draft).unwrap()).unwrap();
        assert_eq!(warrant::lacking_in(&state, &bench.state.network), Some(what), "{place}");
    }
}

#[test]
fn a_signer_with_only_a_snapshot_and_an_earlier_map_finds_a_retirement_warranted() {
    let mut bench = Bench::new(6, 2);
    let first = bench.state.clone();
    let request =
        Request::Retire(vec![MEMBER]).warranted(&SigningKey::from_seed([1; 32]), &[0; 32], &first.network);
    let (request, warrant) = Request::decode(&codec::encode(&request)).unwrap();
    let mut draft = first.draft(WallTime(0));
    draft.grant_with(&request, warrant.as_ref(), &bench.fleet, &first.network).unwrap();
    bench.state.apply(&first.entry_for(draft).unwrap()).unwrap();
    bench.run(5);
    bench.finish_moves();
    bench.run(10);
    assert!(!bench.state.network.roster.nodes.contains_key(&MEMBER));

    let mut state = first.clone();
    state.apply_snapshot(&bench.state.snapshot().unwrap(), &first).unwrap();
    assert_eq!(warrant::lacking_in(&state, &first.network), None);
}

#[test]
fn a_node_is_called_lost_only_on_the_recent_word_of_most_signers() {
    let mut bench = Bench::new(6, 2);
    (100..106).for_each(|seconds| bench.replace_after(seconds));
    let (network, now) = (&bench.state.network, bench.state.network.version);
    // Besides the leader's own: whose word it is said to be, who signed it, when, and of whom.
    let cases = [
        (2, 2, now, MEMBER, true),
        (1, 1, now - 1, MEMBER, false),
        (2, 1, now, MEMBER, false),
        (4, 4, now, MEMBER, false),
        (2, 2, now - 5, MEMBER, false),
        (2, 2, now, RELAY, false),
    ];
    for case @ (signer, key, version, node, is_enough) in cases {
        let word =
            |key, version, node| Silence::sign(version, [node].into(), &node_key(NodeId(key)), &[0; 32]);
        let words = vec![(NodeId(1), word(1, now, MEMBER)), (NodeId(signer), word(key, version, node))];
        let (mut state, mut draft) = (bench.state.clone(), bench.state.draft(WallTime(0)));
        draft.record(MEMBER).unwrap().state = NodeState::Lost;
        draft.silences = codec::decode(&codec::encode(&words)).unwrap();
        state.apply(&bench.state.entry_for(draft).unwrap()).unwrap();
        state.apply_snapshot(&state.snapshot().unwrap(), &bench.state).unwrap();
        assert_eq!(warrant::lacking_in(&state, network).is_none(), is_enough, "{case:?}");
    }
}

#[test]
#[should_panic(expected = "a swarm's members are hidden")]
fn open_k38_no_signer_lets_the_leader_hide_members_from_workers() {
    let bench = Bench::new(6, 2);
    let mut draft = bench.state.draft(WallTime(0));
    draft.map.swarms.values_mut().for_each(|members| members.truncate(1));
    let lacking = warrant::lacking_in_draft(&draft, &bench.state.network);
    assert!(lacking.is_some(), "a swarm's members are hidden");
}

#[test]
#[should_panic(expected = "a shard is moved for no reason")]
fn open_k38_no_signer_lets_the_leader_move_a_shard_at_will() {
    let bench = Bench::new(6, 2);
    let mut draft = bench.state.draft(WallTime(0));
    draft.roster.shards[0].target.remove(0);
    let lacking = warrant::lacking_in_draft(&draft, &bench.state.network);
    assert!(lacking.is_some(), "a shard is moved for no reason");
}

#[test]
#[should_panic(expected = "a new relay is hidden")]
fn open_k38_no_signer_lets_the_leader_hide_a_new_relay_from_workers() {
    let (mut bench, new) = (Bench::new(6, 2), NodeId(16));
    bench.run(1);
    let admit = Request::Admit(vec![card(new.0, NodeRole::Relay)]);
    let admit = admit.warranted(&SigningKey::from_seed([1; 32]), &[0; 32], &bench.state.network);
    let (admit, warrant) = Request::decode(&codec::encode(&admit)).unwrap();
    let mut draft = bench.state.draft(WallTime(0));
    draft.grant_with(&admit, warrant.as_ref(), &bench.fleet, &bench.state.network).unwrap();
    bench.state.apply(&bench.state.entry_for(draft).unwrap()).unwrap();
    bench.report(new);
    let (last, mut draft) = (&bench.state.network, bench.state.draft(WallTime(0)));
    bench.steward.tend(&mut draft, &bench.fleet, last.signers(), &bench.state.ledger.directory);
    assert_eq!(warrant::lacking_in_draft(&draft, last), None);
    draft.map.relays.remove(&new).unwrap();
    draft.map.onion_keys.remove(&new).unwrap();
    assert!(warrant::lacking_in_draft(&draft, last).is_some(), "a new relay is hidden");
}

fn a_proven_loss() -> Epochs {
    let (mut epochs, loss) = (Epochs::default(), Some(LossKind::Proven));
    epochs.begin(
        Epoch { name: EpochName([1; 4]), kept: Kept::default(), began: Date(0), loss, start: None },
        SECOND,
    );
    epochs
}

#[test]
#[should_panic(expected = "a loss is invented")]
fn open_k38_no_signer_lets_the_leader_invent_a_loss() {
    let bench = Bench::new(6, 2);
    let mut draft = bench.state.draft(WallTime(0));
    draft.map.set_epochs(ShardId(0), &a_proven_loss());
    assert!(warrant::lacking_in_draft(&draft, &bench.state.network).is_some(), "a loss is invented");
}

#[test]
#[should_panic(expected = "a loss is hidden")]
fn open_k38_no_signer_lets_the_leader_hide_a_loss() {
    let mut state = Bench::new(6, 2).state;
    let mut draft = state.draft(WallTime(0));
    draft.map.set_epochs(ShardId(0), &a_proven_loss());
    state.apply(&state.entry_for(draft).unwrap()).unwrap();
    let mut draft = state.draft(WallTime(0));
    draft.map.set_epochs(ShardId(0), &Epochs::default());
    assert!(warrant::lacking_in_draft(&draft, &state.network).is_some(), "a loss is hidden");
}

#[test]
fn a_relay_that_is_lost_and_returns_is_warranted_from_every_earlier_map() {
    let mut bench = Bench::new(6, 2);
    bench.decide(Some(Request::Admit((16..19).map(|it| card(it, NodeRole::Relay)).collect()))).unwrap();
    bench.run(1);
    bench.replace_after(5);
    let mut signed = vec![bench.state.network.clone()];
    for is_away in [true, false] {
        bench.silent = is_away.then_some(RELAY).into_iter().collect();
        for _ in 0..10 {
            bench.run(1);
            assert_eq!(signed.iter().find_map(|it| warrant::lacking_in(&bench.state, it)), None);
            signed.push(bench.state.network.clone());
        }
        assert_eq!(bench.state.network.map.relays.contains_key(&RELAY), !is_away);
    }
}
