//! The operator's facts: a line of their file, and any decisions under the operator's signature.

use swarmpost_base::{NodeId, SigningKey, WallTime};
use swarmpost_facts::{Decision, Fact, Facts, KeyStart, Name, Setting};

use super::{Target, script, steps};

const SALT: [u8; 32] = [2; 32];

fn signed(at: u64, decision: &Decision) -> Fact {
    Fact::sign(&SigningKey::from_seed([1; 32]), &SALT, WallTime(at), decision)
}

fn line() -> Fact {
    signed(1, &Decision::Evict(KeyStart([3; 8])))
}

pub struct OperatorFacts;

impl Target for OperatorFacts {
    fn samples() -> Vec<Vec<u8>> {
        let decisions = [
            (1u64, Decision::Set { setting: Setting::MailboxBytes(9), replaces: vec![line().id()] }),
            (1, Decision::SawSetting(4, Setting::MailboxBytes(8))),
            (2, Decision::EvictRetired(Name::Node(NodeId(4)), vec![KeyStart([3; 8])])),
            (3, Decision::SetSite { site: "north".into(), hosts: ["rack-1".into()].into() }),
        ];
        vec![line().to_bytes().into(), script(&decisions)]
    }

    fn run(input: &[u8]) -> bool {
        let (mut trusted, line) = (Facts::default(), line());
        trusted.merge_trusted(Fact::from_bytes(input), &SALT, [line.signer]);
        assert!(trusted.iter().all(|fact| *fact == line));

        let (decisions, is_whole) = steps::<(u64, Decision)>(input);
        let facts = Facts::from_iter(decisions.iter().map(|(at, decision)| signed(*at, decision)));
        facts.rulings();
        assert!(facts.iter().all(|fact| Fact::from_bytes(&fact.to_bytes()).as_ref() == Some(fact)));
        is_whole || trusted.contains(&line)
    }
}
