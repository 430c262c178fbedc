//! The leader's decisions, on made-up reports. Whole networks are tested in the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use swarmpost_base::{Moment, NodeId, Now, PublicKey, ShardId, SigningKey, WallTime, codec};
use swarmpost_facts::{Decision, Setting};
use swarmpost_map::testing::{node_key, node_record, onion_key};
use swarmpost_map::{Genesis, NodeCard, NodeRole, NodeState, OnionKey, PassRecord, ShardPlan};
use swarmpost_wire::machine::Machine;
use swarmpost_wire::report::{CopyHealth, HANDING_OVER, NodeReport, ShardReport, UNREACHED};
use swarmpost_wire::testimony::{SIGNATURE, Silence, Testimony};

use crate::admin::{Request, Response};
use crate::{fleet::Fleet, state::State, steward::Steward, survey};

mod departures;
mod disks;
mod growth;
mod listing;
mod losses;
mod outages;
mod outlook;
mod sites;
mod warrants;

const SECOND: Duration = Duration::from_secs(1);
const FIRST_STORAGE: u32 = 10;

/// A leader, and a fleet whose shards change members only when told to.
struct Bench {
    state: State,
    fleet: Fleet,
    steward: Steward,
    now: Moment,
    silent: BTreeSet<NodeId>,
    /// By any middle.
    unreached: Vec<NodeId>,
    handing_over: Option<NodeId>,
    /// Each shard's true configuration.
    configs: Vec<ShardReport>,
    /// The size of each copy that is not current.
    catching_up: BTreeMap<(NodeId, ShardId), u64>,
    free_bytes: u64,
    /// If this is set, the nodes of a host share one disk of this size.
    host_disk_bytes: Option<u64>,
}

fn card(number: u32, role: NodeRole) -> NodeCard {
    let contact = node_record(NodeId(number), role).contact;
    NodeCard::new(role, format!("h{number}"), contact)
}

impl Bench {
    fn new(storage: u32, shards: u32) -> Self {
        let role = |number| match number {
            1..=3 => NodeRole::Directory,
            4..FIRST_STORAGE => NodeRole::Relay,
            _ => NodeRole::Storage,
        };
        let cards = (1..FIRST_STORAGE + storage).map(|number| card(number, role(number))).collect();
        Self::with_cards(cards, shards)
    }

    fn with_cards(cards: Vec<NodeCard>, shards: u32) -> Self {
        let genesis = Genesis::new(&SigningKey::from_seed([1; 32]), [0; 32], shards, cards).unwrap();
        let state = State::genesis(&genesis);
        let fleet = Fleet::new(Moment(0), &state.network.roster, shards);
        let (steward, now, silent, unreached, handing_over, configs) = Default::default();
        let mut bench = Self {
            state,
            fleet,
            steward,
            now,
            silent,
            unreached,
            handing_over,
            configs,
            catching_up: BTreeMap::new(),
            free_bytes: 1 << 40,
            host_disk_bytes: None,
        };
        bench.run(1);
        let found = |(shard, plan): (u32, &ShardPlan)| ShardReport {
            shard: ShardId(shard),
            leads_in_term: None,
            history: 0,
            synced: 0,
            last_usable: None,
            config_index: 1,
            voters: plan.target.clone(),
            learners: Vec::new(),
            joint: false,
            health: CopyHealth::Current,
            bytes: 1000,
            requests_total: 0,
        };
        bench.configs = (0..).zip(&bench.state.network.roster.shards).map(found).collect();
        bench.run(1);
        assert!(bench.state.network.roster.founded);
        bench
    }

    /// A node's number need not be that of its [`card`].
    fn key_of(&self, node: NodeId) -> &'static SigningKey {
        static KEYS: LazyLock<BTreeMap<PublicKey, SigningKey>> = LazyLock::new(|| {
            (1..3000).map(|number| node_key(NodeId(number))).map(|key| (key.public(), key)).collect()
        });
        &KEYS[&self.state.network.roster.nodes[&node].contact.key]
    }

    fn report(&mut self, node: NodeId) {
        let copy = |config: &ShardReport| {
            let live: Vec<_> = config.voters.iter().filter(|voter| !self.silent.contains(voter)).collect();
            let leads = live.len() > config.voters.len() / 2 && *live[0] == node;
            match self.catching_up.get(&(node, config.shard)) {
                Some(&bytes) => ShardReport { health: CopyHealth::CatchingUp, bytes, ..config.clone() },
                None => ShardReport { leads_in_term: leads.then_some(1), ..config.clone() },
            }
        };
        let report = NodeReport {
            machine: Machine { device: self.host_disk_bytes.map(|_| 1), ..Machine::default() },
            version: self.state.network.version,
            release: String::new(),
            wall: WallTime(0),
            free_bytes: self.host_disk_bytes.map_or(self.free_bytes, |all| all - self.bytes_on_host_of(node)),
            onion_key: Some(OnionKey { serial: 0, key: onion_key(NodeId(0)).public() }),
            ready: true,
            shards: self.configs.iter().filter(|config| config.voters.contains(&node)).map(copy).collect(),
        };
        let signature = Testimony::of(&report).sign(self.key_of(node), &[0; 32]);
        let extras = &mut self.fleet.hear(Now::new(self.now, WallTime(0)), node, report).extras;
        extras.set(SIGNATURE, &signature);
        extras.set(UNREACHED, &(u32::MAX, self.unreached.clone()));
        if self.handing_over == Some(node) {
            extras.set(HANDING_OVER, &());
        }
    }

    fn decide(&mut self, request: Option<Request>) -> Result<Response, String> {
        self.fleet.advance(self.now, &self.state.network);
        let network = &self.state.network;
        for signer in network.signing_nodes().filter(|_| !self.silent.is_empty()) {
            let silence = Silence::sign(network.version, self.silent.clone(), self.key_of(signer), &[0; 32]);
            self.fleet.silences.hear(signer, silence, network);
        }
        let mut draft = self.state.draft(WallTime(0));
        let response = request.map_or(Ok(Response::Done), |request| self.grant(&mut draft, &request));
        self.steward.tend(
            &mut draft,
            &self.fleet,
            self.state.network.signers(),
            &self.state.ledger.directory,
        );
        if let Some(entry) = self.state.entry_for(draft) {
            self.state.apply(&entry).unwrap();
        }
        response
    }

    /// With the operator's signature, if it needs one.
    fn grant(&self, draft: &mut crate::state::Draft, request: &Request) -> Result<Response, String> {
        let request = request.warranted(&SigningKey::from_seed([1; 32]), &[0; 32], &self.state.network);
        let (request, warrant) = Request::decode(&codec::encode(&request)).unwrap();
        draft.grant_with(&request, warrant.as_ref(), &self.fleet, &self.state.network)
    }

    /// Makes the log's last version one that an earlier release wrote.
    fn date_back(&mut self, level: u32) {
        let mut draft = self.state.draft(WallTime(0));
        draft.roster.policy.feature_level = level;
        self.state.apply(&self.state.entry_for(draft).unwrap()).unwrap();
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now = self.now + SECOND;
            let nodes: BTreeSet<_> = self.state.network.roster.nodes.keys().copied().collect();
            for node in &nodes - &self.silent {
                self.report(node);
            }
            self.decide(None).unwrap();
        }
    }

    fn admit(&mut self, numbers: std::ops::Range<u32>) {
        self.decide(Some(Request::Admit(numbers.map(|number| card(number, NodeRole::Storage)).collect())))
            .unwrap();
    }

    fn replace_after(&mut self, seconds: u32) {
        let change = self.state.decided.rulings.set(Setting::ReplaceAfter(SECOND * seconds));
        self.carry_out([change]).unwrap();
    }

    fn carry_out(&mut self, decisions: impl IntoIterator<Item = Decision>) -> Result<Response, String> {
        let facts =
            self.state.decided.facts.sign(&SigningKey::from_seed([1; 32]), &[0; 32], WallTime(0), decisions);
        self.decide(Some(Request::Decide(facts)))
    }

    fn evict(&mut self, nodes: &[NodeId]) -> Result<Response, String> {
        let keys = nodes.iter().map(|node| self.state.network.roster.nodes[node].contact.key.into());
        self.carry_out(Vec::from_iter(keys.map(Decision::Evict)))
    }

    fn moving(&self) -> Vec<usize> {
        let plans = &self.state.network.roster.shards;
        (0..plans.len()).filter(|&shard| plans[shard].target != plans[shard].holders).collect()
    }

    fn finish_moves(&mut self) {
        for shard in self.moving() {
            self.configs[shard].voters = self.state.network.roster.shards[shard].target.clone();
            self.configs[shard].config_index += 1;
        }
    }

    fn lost(&self) -> usize {
        self.state.network.roster.nodes.values().filter(|record| record.state == NodeState::Lost).count()
    }
}

#[test]
fn a_swarm_gives_four_shards_at_a_time_and_workers_hear_only_of_finished_moves() {
    let mut bench = Bench::new(6, 24);
    bench.admit(16..22);
    for arrived in [0, 4, 8] {
        bench.run(20);
        let placements = &bench.state.network.map.shards;
        assert_eq!(
            (bench.moving().len(), placements.iter().filter(|place| place.swarm.0 == 2).count()),
            (4, arrived)
        );
        bench.finish_moves();
    }
    bench.run(20);
    assert_eq!(bench.moving(), []);
}

#[test]
fn the_member_that_inherits_the_lead_in_a_move_becomes_the_preferred_leader() {
    let mut bench = Bench::new(6, 24);
    bench.admit(16..22);
    bench.run(20);
    let shard = bench.moving()[0];
    let config = &mut bench.configs[shard];
    config.voters = bench.state.network.roster.shards[shard].target.clone();
    config.voters.rotate_left(3);
    config.config_index += 1;
    bench.run(2);
    assert_eq!(bench.state.network.map.shards[shard].leader, bench.configs[shard].voters[0]);
}

#[test]
fn a_retiring_node_stays_until_a_majority_of_the_new_voters_have_the_final_configuration() {
    let mut bench = Bench::new(6, 1);
    let leaver = NodeId(FIRST_STORAGE);
    bench.decide(Some(Request::Retire(vec![leaver]))).unwrap();
    bench.run(3);
    bench.finish_moves();
    bench.configs[0].joint = true;
    bench.configs[0].voters.push(leaver);
    bench.run(10);
    assert_eq!(bench.moving(), [0], "a joint configuration is not final");

    bench.configs[0].joint = false;
    bench.configs[0].voters.pop();
    bench.configs[0].config_index += 1;
    bench.silent.extend([11, 12, 13].map(NodeId));
    bench.run(10);
    assert!(bench.moving() == [0] && bench.state.network.roster.nodes.contains_key(&leaver));

    bench.silent.pop_first();
    bench.run(10);
    assert!(bench.moving().is_empty() && !bench.state.network.roster.nodes.contains_key(&leaver));
}

#[test]
fn a_majority_of_one_half_of_a_joint_configuration_may_not_stop() {
    let mut bench = Bench::new(10, 1);
    let old = bench.configs[0].voters.clone();
    let status = |bench: &Bench| {
        survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false)
    };
    bench.configs[0].voters = (FIRST_STORAGE..FIRST_STORAGE + 10).map(NodeId).collect();
    (bench.configs[0].joint, bench.configs[0].config_index) = (true, 2);
    bench.state.network.roster.shards[0].holders = bench.configs[0].voters.clone();
    bench.run(1);
    assert_eq!(status(&bench).why_not_stop(&old[..2]), None);
    assert!(status(&bench).why_not_stop(&old[..old.len().div_ceil(2)]).is_some());
}

#[test]
fn only_the_operator_declares_a_third_holder_of_a_leaderless_shard_lost() {
    let mut bench = Bench::new(15, 3);
    bench.replace_after(10);
    let members = bench.configs[0].voters[..3].to_vec();
    bench.silent.extend(&members);
    bench.run(60);
    assert_eq!(bench.lost(), 2);
    bench.decide(Some(Request::DeclareLost(members))).unwrap();
    assert_eq!(bench.lost(), 3);
}

#[test]
fn a_report_from_before_a_node_was_declared_lost_does_not_bring_it_back() {
    let mut bench = Bench::new(6, 1);
    let node = NodeId(FIRST_STORAGE);
    let delayed = bench.fleet.report(node).unwrap().clone();
    bench.silent.insert(node);
    bench.run(30);
    bench.decide(Some(Request::DeclareLost(vec![node]))).unwrap();
    bench.fleet.hear(Now::new(bench.now, WallTime(0)), node, delayed);
    bench.run(2);
    assert_eq!(bench.lost(), 1);
    bench.silent.clear();
    bench.run(2);
    assert_eq!(bench.lost(), 0);
}

#[test]
fn time_spent_in_self_doubt_counts_against_nobody() {
    let mut bench = Bench::new(18, 3);
    bench.replace_after(10);
    bench.silent.extend((10..22).map(NodeId));
    bench.run(60);
    bench.silent = [NodeId(10)].into();
    bench.run(8);
    assert_eq!(bench.lost(), 0);
    bench.run(3);
    assert_eq!(bench.lost(), 1);
}

#[test]
fn nodes_that_are_admitted_and_never_start_do_not_stop_a_repair() {
    let mut bench = Bench::new(6, 1);
    bench.replace_after(60);
    bench.silent.extend((15..62).map(NodeId));
    bench.run(10);
    bench.admit(16..62);
    bench.run(55);
    assert_eq!(bench.lost(), 1);
}

#[test]
fn a_new_node_is_away_only_since_its_admission() {
    let (mut bench, node) = (Bench::new(6, 1), NodeId(16));
    bench.replace_after(60);
    bench.run(200);
    bench.silent.insert(node);
    bench.admit(16..17);
    for seconds in 0..60 {
        bench.decide(None).unwrap();
        let status =
            survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
        assert_eq!((status.node(node).unwrap().silent_for, bench.lost()), (SECOND * seconds, 0));
        bench.run(1);
    }
    assert_eq!(bench.lost(), 1);
}

#[test]
fn a_passing_storm_moves_nothing_and_a_lasting_one_moves_the_neighbours() {
    let mut bench = Bench::new(24, 48);
    let storm = |bench: &mut Bench, seconds| {
        for _ in 0..seconds {
            bench.configs[0].requests_total += 300;
            bench.run(1);
        }
    };
    bench.run(280);
    storm(&mut bench, 300);
    assert_eq!(bench.moving(), []);
    storm(&mut bench, 340);
    let status = survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
    let moving: Vec<_> = status.shards.iter().filter(|shard| shard.moving.is_some()).collect();
    assert!(status.shards[0].hot && moving.len() == 9);
    assert!(moving.iter().all(|shard| shard.swarm == status.shards[0].swarm && !shard.hot));
}

#[test]
fn a_network_of_any_earlier_level_takes_this_one_though_a_node_is_away() {
    for level in 1..u32::from(swarmpost_wire::LEVEL) {
        let mut bench = Bench::new(5, 1);
        bench.date_back(level);
        bench.silent.insert(NodeId(FIRST_STORAGE));
        bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, 1);
        let signed = bench.state.network.clone();
        bench.run(1);
        assert_eq!(bench.state.network.roster.policy.feature_level, u32::from(swarmpost_wire::LEVEL));
        assert_eq!(crate::warrant::lacking_in(&bench.state, &signed), None);
    }
}

#[test]
fn a_relays_host_never_stores_even_after_the_relay_has_left() {
    let mut bench = Bench::new(5, 1);
    bench.decide(Some(Request::Admit(vec![card(15, NodeRole::Relay)]))).unwrap();
    bench.run(1);
    bench.decide(Some(Request::Retire(vec![NodeId(6)]))).unwrap();
    bench.run(10);
    assert!(!bench.state.network.roster.nodes.contains_key(&NodeId(6)));
    let cards =
        vec![card(16, NodeRole::Storage), NodeCard { host: "h6".into(), ..card(17, NodeRole::Storage) }];
    assert!(bench.decide(Some(Request::Admit(cards))).unwrap_err().contains("relay host for good"));
    assert_eq!(bench.state.network.roster.nodes_admitted, 15, "a batch is admitted whole or not at all");
}

#[test]
fn only_a_newer_card_changes_a_nodes_addresses_and_never_its_role_or_duty() {
    let mut bench = Bench::new(5, 1);
    let public = "192.0.2.1:443".parse().unwrap();
    let moved = NodeCard { public_address: Some(public), serial: 2, ..card(4, NodeRole::Relay) };
    for card in [moved.clone(), card(4, NodeRole::Relay), NodeCard { public_address: None, ..moved.clone() }]
    {
        assert_eq!(bench.decide(Some(Request::Admit(vec![card]))), Ok(Response::Admitted(vec![NodeId(4)])));
        assert_eq!(bench.state.network.map.relays[&NodeId(4)].contact.address, public);
    }
    let newer = NodeCard { serial: 3, ..moved };
    let mut refusal = |card| bench.decide(Some(Request::Admit(vec![card]))).unwrap_err();
    assert!(refusal(NodeCard { host: "h5".into(), ..newer.clone() }).contains("to change its duty"));
    assert!(refusal(NodeCard { role: NodeRole::Storage, ..newer }).contains("cannot change"));
}

#[test]
fn a_cancelled_retirement_keeps_the_node() {
    let mut bench = Bench::new(6, 2);
    bench.decide(Some(Request::Retire(vec![NodeId(10)]))).unwrap();
    bench.run(5);
    assert_eq!(bench.moving().len(), 2);
    bench.decide(Some(Request::CancelRetire(vec![NodeId(10)]))).unwrap();
    bench.run(10);
    assert!(bench.moving().is_empty() && bench.state.network.roster.nodes.contains_key(&NodeId(10)));
}

#[test]
fn a_revoked_pass_never_returns() {
    let mut bench = Bench::new(5, 1);
    let pass = |epoch| PassRecord::derive(&SigningKey::from_seed([1; 32]), epoch);
    let start = |epoch| [Decision::StartPass(pass(epoch))];
    bench.carry_out(start(2)).unwrap();
    bench.carry_out([Decision::RevokePass(pass(1))]).unwrap();
    assert!(bench.carry_out(start(1)).is_err() && bench.carry_out(start(2)).is_ok());
    assert_eq!(bench.state.network.roster.passes.len(), 1);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

    #[test]
    fn any_request_that_decodes_is_granted_or_changes_nothing(
        requests in prop::collection::vec((0..34u8, prop::collection::vec(0..16u8, 0..5)), 100),
    ) {
        let mut bench = Bench::new(6, 2);
        for (variant, rest) in requests {
            let Ok((request, _)) = codec::decode_prefix::<Request>(&[&[variant], &rest[..], &[0; 40]].concat()) else { continue };
            let mut draft = bench.state.draft(WallTime(0));
            if bench.grant(&mut draft, &request).is_err() {
                prop_assert!(bench.state.entry_for(draft).is_none());
            }
            bench.decide(Some(request)).ok();
            bench.run(1);
        }
    }
}
