use std::collections::BTreeSet;

use swarmpost_map::NodeRole;

use super::*;
use crate::scenario::tests::EXAMPLE;

fn example() -> Plan {
    Plan::new(Scenario::parse(EXAMPLE).unwrap())
}

#[test]
fn one_seed_gives_one_schedule_and_another_seed_another() {
    let other = Plan::new(Scenario::parse(&EXAMPLE.replace("seed = 1", "seed = 2")).unwrap());
    assert_eq!(example().sends(0), example().sends(0));
    assert_ne!(example().sends(0), other.sends(0));
}

#[test]
fn a_class_offers_its_rate_and_a_burst_multiplies_it() {
    let plan = example();
    let sends: Vec<_> = (0..1200).flat_map(|worker| plan.sends(worker)).collect();
    let rate = |from: f64, to: f64| {
        sends.iter().filter(|send| (from..to).contains(&send.due)).count() as f64 / (to - from)
    };
    assert!((85.0..95.0).contains(&rate(-10.0, 60.0)));
    assert!((340.0..380.0).contains(&rate(60.0, 70.0)));
    assert!(sends.iter().all(|send| (40..=400).contains(&send.bytes)));
}

#[test]
fn bursts_that_follow_each_other_do_not_multiply() {
    let bursts: String = (0..12).map(|at| format!("{{ at = '{at}s', for = '1s', times = 10 }}, ")).collect();
    let plan =
        Plan::new(Scenario::parse(&EXAMPLE.replace("bursts = [", &format!("bursts = [{bursts}"))).unwrap());
    let sends = (0..1200).flat_map(|worker| plan.sends(worker));
    assert!((10_400..11_200).contains(&sends.filter(|send| (0.0..12.0).contains(&send.due)).count()));
}

#[test]
fn a_class_wakes_within_one_second_and_then_comes_and_goes() {
    let plan = example();
    for worker in 0..1200 {
        let spells = plan.population.spells(worker);
        assert!((30.0..31.0).contains(&spells[0].start));
        assert!(spells.iter().all(|spell| (40.0..=80.0).contains(&(spell.end - spell.start))));
        assert!(spells.windows(2).all(|pair| (20.0..=60.0).contains(&(pair[1].start - pair[0].end))));
    }
}

#[test]
fn a_fault_repeats_until_its_end() {
    let times: Vec<_> = example().strikes.iter().map(|strike| strike.at).collect();
    assert_eq!(times, [20.0, 30.0, 35.0, 50.0]);
}

#[test]
fn relays_keep_their_own_hosts_and_joiners_get_new_ones() {
    let plan = example();
    let hosts = |nodes: &mut dyn Iterator<Item = usize>| {
        nodes.map(|node| plan.fleet.nodes[node].host).collect::<BTreeSet<_>>()
    };
    let relay_hosts = hosts(&mut plan.fleet.with_role(NodeRole::Relay));
    assert_eq!(relay_hosts.len(), 6);
    assert!(relay_hosts.is_disjoint(&hosts(&mut plan.fleet.with_role(NodeRole::Storage))));
    let new_hosts = hosts(&mut plan.strikes[1].joiners.clone());
    assert_eq!(new_hosts.len(), 3);
    assert!(new_hosts.is_disjoint(&hosts(&mut (0..plan.fleet.founders))));
}

#[test]
fn every_worker_gets_one_process_and_large_classes_share_none() {
    let (plan, workers) = (example(), Vec::from_iter(0..1300));
    let processes = plan.population.processes(&workers, 4, 0).into_iter().map(|process| process.workers);
    let processes = Vec::from_iter(processes);
    assert_eq!(Vec::from_iter(processes.iter().map(Vec::len)), [400, 400, 400, 50, 50]);
    assert_eq!(processes[3], Vec::from_iter((1200..1300).step_by(2)));
    assert_eq!(BTreeSet::from_iter(processes.concat()), BTreeSet::from_iter(workers));
}

#[test]
fn a_waking_crowd_is_kept_off_the_cores_of_the_other_classes() {
    let (plan, workers) = (example(), Vec::from_iter(0..1300));
    assert_eq!(plan.population.sheltered_cores(&workers, 16, false), 2);
    assert_eq!(plan.population.sheltered_cores(&workers[1200..], 16, false), 0);
    let processes = plan.population.processes(&workers, 16, 2);
    assert!(processes.iter().all(|process| process.is_sheltered == (process.workers[0] >= 1200)));
    assert_eq!(processes.len(), 16);
}

#[test]
fn a_backlog_has_as_many_senders_as_correspondents_if_it_has_the_messages() {
    let text = "name = 'a'\nduration = '9s'\nfleet = { nodes = 20 }\ntraffic = { correspondents = 120 }
        workers = [{ name = 'a', count = 5, backlog = 500, sends_per_second = 5 }, { name = 'b', count = 5, backlog = 7 }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let all = Correspondence::new(&plan, |_| true);
    let senders = |worker| BTreeSet::from_iter(all.backlog_senders(&plan, Mailbox::Worker(worker))).len();
    assert_eq!([0, 9].map(senders), [120, 7]);
}

#[test]
fn machines_share_every_node_and_worker_out_once() {
    let plan = example();
    let text =
        "127.0.0.2 check directory # note\n\n127.0.0.3 nodes\n127.0.0.4 nodes workers\n127.0.0.5 workers";
    let machines = Machines::parse(text, 9000).unwrap();
    let places = machines.place(&plan.fleet).unwrap();
    assert_eq!(places.iter().map(|place| place.1).collect::<BTreeSet<_>>().len(), plan.fleet.nodes.len());
    assert_eq!(places.iter().filter(|place| place.0 == 0).count(), 5);
    assert_eq!([0, 2, 3].map(|machine| machines.workers_of(machine, 5)), [vec![], vec![0, 2, 4], vec![1, 3]]);
    assert!(Machines::parse("127.0.0.2 nodes workers", 9000).is_err());
}

#[test]
fn no_mailbox_has_more_senders_than_its_correspondents_and_each_keeps_its_mail() {
    let plan = |limit: &str| {
        let text = format!(
            "name = 'a'\nduration = '100s'\nfleet = {{ nodes = 20 }}\ntraffic = {{ recipient_zipf = 1{limit} }}
             workers = [{{ name = 'w', count = 200, sends_per_second = 50, backlog = 40 }}]"
        );
        Plan::new(Scenario::parse(&text).unwrap())
    };
    let writers = |plan: &Plan| {
        let all = Correspondence::new(plan, |_| true);
        let mut writers = vec![Vec::new(); 200];
        for (&writer, sends) in &all.sends {
            for send in sends {
                let Mailbox::Worker(to) = send.to else { panic!("it is a post") };
                assert!(all.senders[to].contains(&writer));
                writers[to].push(writer);
            }
        }
        let distinct = |(to, writers): (usize, &Vec<usize>)| {
            let earlier = all.backlog_senders(plan, Mailbox::Worker(to));
            assert_eq!(
                BTreeSet::from_iter(&earlier).len(),
                plan.scenario.traffic.correspondents.unwrap_or(32)
            );
            BTreeSet::from_iter(writers.iter().chain(&earlier)).len()
        };
        (
            writers.iter().enumerate().map(distinct).max().unwrap(),
            Vec::from_iter(writers.iter().map(Vec::len)),
        )
    };
    let ((most_unlimited, mail_unlimited), (most, mail)) =
        (writers(&plan("")), writers(&plan(", correspondents = 12")));
    assert!(most_unlimited > 100);
    assert_eq!((most, mail), (12, mail_unlimited));
}

#[test]
fn hosts_are_dealt_to_sites_and_a_join_goes_to_one_that_lives() {
    let text = "name = 'a'\nduration = '9s'\nfleet = { nodes = 12, sites = 3 }\nworkers = []\nfaults = [\
                { at = '1s', action = 'destroy', target = 'any-site', count = 2 }, { at = '2s', action = 'join', count = 2 }]";
    let plan = Plan::new(Scenario::parse(text).unwrap());
    let sites =
        |role| Vec::from_iter(plan.fleet.with_role(role).map(|node| plan.fleet.nodes[node].site.unwrap()));
    let left = (0..3).find(|site| !plan.strikes[0].sites.contains(site)).unwrap();
    assert_eq!(sites(NodeRole::Directory), [0, 1, 2, 0, 1]);
    assert_eq!(sites(NodeRole::Relay), [0, 0, 0, 1, 1, 1, 2, 2, 2]);
    assert_eq!(sites(NodeRole::Storage), [0, 0, 0, 1, 1, 1, 2, 2, left, left]);
}
