//! Hosts' sites, through restores and new names.

use swarmpost_facts::Fact;

use super::*;

const NODE: NodeId = NodeId(FIRST_STORAGE);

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
fn a_restored_directory_keeps_a_corrected_site_until_a_new_decision() {
    let mut bench = Bench::new(6, 1);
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
    let mut bench = Bench::new(6, 1);
    bench.carry_out([set_site("b")]).unwrap();
    let mut renamed = card(FIRST_STORAGE, NodeRole::Storage);
    (renamed.host, renamed.serial) = ("renamed".to_owned(), renamed.serial + 1);
    let stale = NodeCard { site: Some("a".to_owned()), ..renamed.clone() };
    assert!(bench.decide(Some(Request::Admit(vec![stale]))).unwrap_err().contains("is in site b, not a"));
    bench.decide(Some(Request::Admit(vec![renamed]))).unwrap();
    assert_eq!(site(&bench).as_deref(), Some("b"));
}

#[test]
fn neither_a_former_hosts_name_nor_a_new_address_undoes_a_corrected_site() {
    let mut bench = Bench::new(6, 1);
    let other = Decision::SetSite { site: "a".to_owned(), hosts: ["h11".to_owned()].into() };
    bench.carry_out([set_site("b"), other]).unwrap();
    let reused = NodeCard { host: "h11".to_owned(), serial: 1, ..card(FIRST_STORAGE, NodeRole::Storage) };
    let mut moved = NodeCard { host: "new".to_owned(), site: Some("a".to_owned()), ..reused.clone() };
    moved.contact.address.set_ip([192, 0, 2, 1].into());
    for card in [reused, moved.clone()] {
        assert!(bench.decide(Some(Request::Admit(vec![card]))).unwrap_err().contains("is in site b, not a"));
    }
    bench.carry_out([set_site("a")]).unwrap();
    bench.decide(Some(Request::Admit(vec![moved]))).unwrap();
}

#[test]
fn a_relay_that_has_never_started_covers_no_duty() {
    let mut bench = Bench::new(6, 1);
    let hosts = (4..FIRST_STORAGE).map(|number| format!("h{number}")).collect();
    bench.carry_out([Decision::SetSite { site: "a".to_owned(), hosts }]).unwrap();
    let elsewhere = NodeCard { site: Some("b".to_owned()), ..card(100, NodeRole::Relay) };
    bench.decide(Some(Request::Admit(vec![elsewhere]))).unwrap();
    for sole_duties in [3, 2] {
        let status =
            survey::status(NodeId(1), &bench.state.network, &bench.state.ledger, &bench.fleet, false);
        assert_eq!(status.sites[0].sole_duties.len(), sole_duties);
        bench.run(1);
    }
}
