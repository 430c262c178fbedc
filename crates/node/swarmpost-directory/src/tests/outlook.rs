//! A shard's outlook, for every way in which five voters, a learner and a former member can stand.

use swarmpost_base::{NodeId, Now, ShardId, WallTime};
use swarmpost_map::{Founder, NodeState};
use swarmpost_wire::report::{CopyHealth, NodeReport, ShardReport, Wait};

use super::{Bench, SECOND};
use crate::{fleet::Fleet, status::Outlook, survey};

use Standing::*;

const SHARD: ShardId = ShardId(0);
const VOTERS: usize = 5;
const LEARNER: usize = 5;
const FORMER: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Standing {
    Running,
    /// Running on a backup.
    Old,
    /// Running with no copy.
    Empty,
    /// Silent, and not declared lost.
    Away,
    Lost,
}

struct Row {
    nodes: [NodeId; 7],
    standings: [Standing; 7],
}

impl Row {
    fn voters(&self, standing: Standing) -> usize {
        self.standings[..VOTERS].iter().filter(|each| **each == standing).count()
    }

    fn leader(&self) -> Option<usize> {
        self.standings.iter().position(|each| *each == Running).filter(|_| self.voters(Running) >= 3)
    }

    /// A backup is behind every live log, and a former member's backup is behind the members'.
    fn log_end(&self, place: usize) -> Option<(u64, u64)> {
        match self.standings[place] {
            Running if place == FORMER => Some((2, 30)),
            Running => Some((3, 50 + place as u64)),
            Old if place == FORMER => Some((1, 10)),
            Old => Some((2, 20 + place as u64)),
            Empty | Away | Lost => None,
        }
    }

    /// What a member's copy reports, by the rules in the replica's `report.rs`.
    fn copy(&self, place: usize) -> Option<ShardReport> {
        let last_usable = Some(self.log_end(place)?);
        // The former member had the last voter's place, and a backup is from then.
        let is_earlier = place == FORMER || self.standings[place] == Old;
        let voters = if is_earlier { [0, 1, 2, 3, FORMER] } else { [0, 1, 2, 3, 4] };
        let health = match self.leader() {
            Some(_) if is_earlier || place == LEARNER => CopyHealth::CatchingUp,
            Some(_) => CopyHealth::Current,
            None if voters.iter().any(|voter| self.standings[*voter] == Away) => {
                CopyHealth::Waiting(Wait::Voters(Vec::new()))
            }
            None => CopyHealth::Waiting(Wait::Stranded),
        };
        Some(ShardReport {
            shard: SHARD,
            leads_in_term: (self.leader() == Some(place)).then_some(3),
            history: 0,
            synced: 0,
            last_usable,
            config_index: if is_earlier { 1 } else { 40 },
            voters: voters.map(|voter| self.nodes[voter]).to_vec(),
            learners: vec![self.nodes[if is_earlier { 4 } else { LEARNER }]],
            joint: false,
            health,
            bytes: 1000,
            requests_total: 0,
        })
    }

    /// Has a new leader of the directory hear this row for long enough to judge it.
    fn stage(&self, bench: &mut Bench, idle: &NodeReport) {
        let roster = &mut bench.state.network.roster;
        for (node, standing) in self.nodes.iter().zip(self.standings) {
            let state = if standing == Lost { NodeState::Lost } else { NodeState::Active };
            roster.nodes.get_mut(node).unwrap().state = state;
        }
        bench.fleet = Fleet::new(bench.now, roster, 1);
        for _ in 0..5 {
            bench.now = bench.now + SECOND;
            for (place, &node) in self.nodes.iter().enumerate() {
                if !matches!(self.standings[place], Away | Lost) {
                    let report = NodeReport { shards: Vec::from_iter(self.copy(place)), ..idle.clone() };
                    bench.fleet.hear(Now::new(bench.now, WallTime(0)), node, report);
                }
            }
            bench.fleet.advance(bench.now, &bench.state.network);
        }
    }
}

#[test]
fn a_shard_is_stranded_when_no_absent_member_could_help_and_then_goes_on_from_the_best_copy() {
    let mut bench = Bench::new(7, 1);
    let nodes: [NodeId; 7] = bench.configs[0].voters.clone().try_into().unwrap();
    let idle = bench.fleet.report(nodes[0]).unwrap().clone();
    let plan = &mut bench.state.network.roster.shards[0];
    (plan.holders, plan.target, plan.config_index) = (nodes[..VOTERS].to_vec(), nodes[..FORMER].to_vec(), 40);
    bench.state.ledger.layout.swarms.values_mut().for_each(|members| *members = nodes[..FORMER].to_vec());

    let (all, mut wrong) = ([Running, Old, Empty, Away, Lost], Vec::new());
    for number in 0..all.len().pow(7) {
        let standings = std::array::from_fn(|place| all[number / all.len().pow(place as u32) % all.len()]);
        let row = Row { nodes, standings };
        row.stage(&mut bench, &idle);
        let status =
            survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
        let outlook = status.shards[0].outlook;

        let best = (0..7).filter_map(|place| Some((row.log_end(place)?, nodes[place]))).max();
        let has_a_home = best.is_some() || standings[..FORMER].contains(&Empty);
        let no_voter_has_a_copy = row.voters(Running) + row.voters(Old) == 0;
        // With no voter's copy to say otherwise, a learner may have become one.
        let may_be_helped = row.voters(Away) > 0 || no_voter_has_a_copy && standings[LEARNER] == Away;
        let is_right = match outlook {
            _ if row.leader().is_some() => outlook == Outlook::Serving,
            Outlook::Stranded => !may_be_helped && has_a_home,
            Outlook::Silent => {
                row.voters(Away) + row.voters(Lost) == VOTERS && (may_be_helped || !has_a_home)
            }
            // A backup waits for the former member, and is named in the status until that is declared lost.
            Outlook::Refusing => may_be_helped || standings[FORMER] == Away && row.voters(Running) == 0,
            Outlook::Serving | Outlook::Unconfirmed => false,
        };
        let founder = (outlook == Outlook::Stranded).then(|| {
            let mut draft = bench.state.draft(WallTime(0));
            draft.accept_loss(SHARD, &bench.fleet).map(|()| draft.roster.shards[0].founder.unwrap())
        });
        let is_well_founded = match &founder {
            None => true,
            Some(Ok(Founder::FromCopy(node))) => Some(*node) == best.map(|(_, node)| node),
            Some(Ok(Founder::Empty(node))) => best.is_none() && bench.fleet.is_up(*node),
            Some(Err(_)) => false,
        };
        if !is_right || !is_well_founded {
            wrong.push(format!("{standings:?}: {outlook:?}, {founder:?}"));
        }
    }
    assert!(wrong.is_empty(), "{} rows, such as {:#?}", wrong.len(), &wrong[..wrong.len().min(20)]);
}
