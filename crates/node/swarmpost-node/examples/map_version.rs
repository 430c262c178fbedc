//! What one version of the map costs a node in a fleet of 2,000, while shards move: the real agent and role, on a disk in memory.
//!
//! `cargo run --release -p swarmpost-node --example map_version`. It prints thread CPU time, the writing of the map included.

use std::{sync::Arc, time::Duration};

use rand::SeedableRng;
use rustix::time::{ClockId, clock_gettime};
use swarmpost_agent::Agent;
use swarmpost_base::{Moment, NodeId, Now, Random, SigningKey, SwarmId, WallTime};
use swarmpost_disk::MemoryDisk;
use swarmpost_map::testing::{TestNetwork, node_key, node_record};
use swarmpost_map::{Genesis, Network, NodeCard, NodeRole};
use swarmpost_member::{Member, MemoryIndex};
use swarmpost_relay::Relay;
use swarmpost_service::{Action, Disks, Event, Role, Service};
use swarmpost_wire::report::Control;

const VERSIONS: u32 = 120;
const SWARMS: u32 = 300;
const MEMBER: NodeId = NodeId(7);
const MIDDLE: NodeId = NodeId(SWARMS * 6 + 3);

fn main() {
    let mut test = TestNetwork::new(200, SWARMS, 6, 4096);
    let mut versions = vec![test.network.clone()];
    versions.extend((0..VERSIONS).map(|step| move_two_shards(&mut test, step)));
    let genesis = genesis(&test);
    let random = || Random::seed_from_u64(1);

    let relay = Agent::open(node_key(MIDDLE), &genesis, disks(), random(), |cx| Ok(Relay::new(cx.random)));
    let relay = cost(relay.unwrap(), &versions);
    let (disks, index) = (disks(), Arc::new(MemoryIndex::default()));
    let member = Agent::open(node_key(MEMBER), &genesis, disks.clone(), random(), move |cx| {
        Member::open(cx.me, cx.network.map.network_id(), cx.now, cx.random, &disks, index)
    });
    let member = cost(member.unwrap(), &versions);
    println!(
        "one map version costs a middle {} µs, and a member {} µs",
        relay.as_micros(),
        member.as_micros()
    );
}

/// In turn, it gives them a new target, and shows that they have got there.
fn move_two_shards(test: &mut TestNetwork, step: u32) -> Arc<Network> {
    test.change(|map, roster| {
        for shard in [step / 2 * 31, step / 2 * 31 + 2000] {
            let (plan, swarm) = (&mut roster.shards[shard as usize], SwarmId((shard + 1) % SWARMS));
            plan.target = map.swarms[&swarm].clone();
            if step % 2 == 1 {
                (plan.holders, plan.config_index) = (plan.target.clone(), step.into());
                map.shards[shard as usize] = swarmpost_map::Placement { swarm, leader: plan.target[0] };
            }
        }
    })
}

/// The mean for each version after the first. They come a second apart.
fn cost<R: Role>(mut agent: Agent<R>, versions: &[Arc<Network>]) -> Duration {
    let mut spent = Duration::ZERO;
    for (second, network) in (0..).zip(versions) {
        let now = Now::new(Moment::default() + Duration::from_secs(second), WallTime(second * 1000));
        let update = Control::Update(network.update_for_node(agent.network().version));
        if second == 0 {
            agent.start_from(Network::clone(network));
        }
        let (began, mut events) = (cpu_time(), vec![Event::Peer(NodeId(1), update.frame())]);
        while let Some(event) = events.pop() {
            let mut out = Vec::new();
            agent.handle(now, event, &mut out);
            agent.flush(now, &mut out);
            for action in out {
                if let Action::Job(job, work) = action {
                    events.push(Event::JobDone(job, work()));
                }
            }
        }
        spent += if second == 0 { Duration::ZERO } else { cpu_time() - began };
        assert!(agent.network().version == network.version && agent.role().is_some());
    }
    assert_eq!(Some(agent.network()), versions.last());
    spent / VERSIONS
}

fn genesis(test: &TestNetwork) -> Genesis {
    let card = |(&key, number)| {
        let mut contact = node_record(NodeId(number), NodeRole::Directory).contact;
        contact.key = key;
        NodeCard::new(NodeRole::Directory, "h", contact)
    };
    let cards = test.invite.signers.keys.iter().zip(3000..).map(card).collect();
    Genesis::new(&SigningKey::from_seed([1; 32]), test.network.map.salt, 1, cards).unwrap()
}

fn disks() -> Disks {
    let [keys, data, runtime] = [(); 3].map(|()| MemoryDisk::new().shared());
    Disks { keys, data, runtime }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
