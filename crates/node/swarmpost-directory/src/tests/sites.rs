//! Hosts' sites, through upgrades, restores and new names.

use swarmpost_facts::Fact;

use super::*;

const NODE: NodeId = NodeId(FIRST_STORAGE);

fn upgraded() -> Bench {
    let mut bench = Bench::new(6, 1);
    bench.feature_level = |_| 2;
    bench.run(1);
    bench
}

fn set_site(site: &str) -> Decision {
    Decision::SetSite { site: site.to_owned(), hosts: [format!("h{FIRST_STORAGE}")].into() }
}

fn facts(at: u64, decision: &Decision) -> Vec<Fact> {
    vec![Fact::sign(&SigningKey::from_seed([1; 32]), &[0; 32], WallTime(at), decision)]
}

fn site(bench: &Bench) -> Option<String> {
    let roster = &bench.state.network.roster;
    roster.site(NODE).map(|site| roster.site_name(site))
}

#[test]
fn the_roster_gets_no_annex_while_an_old_node_runs_or_is_off_or_is_unknown_to_the_leader() {
    let pace = Setting::SiteCopyBytesPerSecond(1000.try_into().unwrap());
    let decisions = [
        set_site("a"),
        Decision::SawSite { site: "a".to_owned(), host: "h10".to_owned() },
        Decision::SawSetting(1, pace.clone()),
        Decision::Set { setting: pace, replaces: Vec::new() },
    ];
    for (is_off, has_new_leader) in [(false, false), (true, false), (true, true)] {
        for decision in &decisions {
            let mut bench = Bench::new(6, 1);
            bench.feature_level = |node| if node == NODE { 1 } else { 2 };
            if is_off {
                bench.silent.insert(NODE);
                bench.fleet.disconnect(NODE);
            }
            if has_new_leader {
                bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, 1);
            }
            bench.run(30);
            assert!(bench.decide(Some(Request::Decide(facts(1, decision)))).is_err(), "{decision:?}");
            bench.decide(Some(Request::Merge(facts(1, decision)))).unwrap();
            assert_eq!(bench.state.network.roster.annex, Default::default(), "{decision:?}");

            bench.silent.clear();
            bench.feature_level = |_| 2;
            bench.run(2);
            bench.decide(Some(Request::Merge(facts(1, decision)))).unwrap();
            assert_ne!(bench.state.network.roster.annex, Default::default(), "{decision:?}");
        }
    }
}

#[test]
fn a_restored_directory_keeps_a_corrected_site_until_a_new_decision() {
    let mut bench = upgraded();
    bench.decide(Some(Request::Decide(facts(10, &set_site("a"))))).unwrap();
    let backup = bench.state.decided.clone();
    bench.decide(Some(Request::Decide(facts(30, &set_site("b"))))).unwrap();
    bench.state.decided = backup;
    bench.decide(Some(Request::Merge(facts(15, &set_site("older"))))).unwrap();
    assert_eq!(site(&bench).as_deref(), Some("b"));
    bench.decide(Some(Request::Decide(facts(20, &set_site("c"))))).unwrap();
    assert_eq!(site(&bench).as_deref(), Some("c"));
}

#[test]
fn a_renamed_host_keeps_its_site() {
    let mut bench = upgraded();
    bench.carry_out([set_site("b")]).unwrap();
    let mut renamed = card(FIRST_STORAGE, NodeRole::Storage);
    (renamed.host, renamed.serial) = ("renamed".to_owned(), renamed.serial + 1);
    let stale = NodeCard { site: Some("a".to_owned()), ..renamed.clone() };
    assert!(bench.decide(Some(Request::Admit(vec![stale]))).unwrap_err().contains("is in site b, not a"));
    bench.decide(Some(Request::Admit(vec![renamed]))).unwrap();
    assert_eq!(site(&bench).as_deref(), Some("b"));
}
