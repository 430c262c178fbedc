//! A host's plan, as a function of its line and of what is found on it.

use std::net::SocketAddr;
use std::rc::Rc;

use data_encoding::BASE64;
use rand::{RngExt, SeedableRng};
use swarmpost_base::{Random, SigningKey, system_random};
use swarmpost_map::{Duty, NodeCard, NodeRole, Roster};
use swarmpost_node::Config;

use super::host_plan::{HostPlan, Need};
use super::inventory::{Host, Work};
use super::program::{Program, Release};
use super::survey::Survey;

fn line(work: Work) -> Host {
    Host {
        line: 1,
        name: "one".into(),
        site: "a".into(),
        address: [10, 0, 0, 1].into(),
        work,
        nodes: 1,
        directory: false,
        ssh: "one".into(),
        port: None,
        public: None,
        metrics: None,
        program: None,
    }
}

fn card(config: &Config) -> NodeCard {
    config.draft_card(SigningKey::generate(&mut system_random()).public())
}

/// What a host says of a running node's folder.
fn folder(name: &str, settings: &str, card: &NodeCard) -> String {
    let [settings, card] = [settings, &card.to_string()].map(|text| BASE64.encode(text.as_bytes()));
    format!("node,{name},{settings},{card},00,installed,enabled")
}

/// The folders that carrying the plan out would leave.
fn applied(plan: &HostPlan<'_>) -> Vec<String> {
    plan.nodes.iter().map(|node| folder(&node.name, &node.config.to_toml(), &card(&node.config))).collect()
}

/// With the program "new" to be installed, on a host that has `installed`.
fn plan<'a>(host: &'a Host, installed: (&str, u8), folders: &[String]) -> Result<HostPlan<'a>, String> {
    let program = format!("program,{},swarmpost {},{}", installed.0, Release::own().version, installed.1);
    let survey = Survey::parse(&[folders, &[program]].concat()).expect("every node can read its settings");
    let new = Program { bytes: Vec::new(), checksum: "new".into() };
    HostPlan::new(host, Rc::new(new), survey, &Roster::default())
}

const CURRENT: (&str, u8) = ("new", swarmpost_wire::LEVEL);

#[test]
fn after_any_changes_to_a_line_its_plan_is_refused_or_gives_usable_ports_and_leaves_nothing_to_do() {
    let mut carried_out = 0;
    for seed in 0..300 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut host, mut folders) = (line(Work::Relay(Duty::Read)), Vec::new());
        for _ in 0..4 {
            (host.nodes, host.directory) = (random.random_range(1..4), random.random());
            host.port = [None, Some(7300), Some(7400), Some(7401), Some(7500)][random.random_range(0..5)];
            host.metrics = [None, Some(true), Some(false)][random.random_range(0..3)];
            host.address = [10, 0, 0, random.random_range(1..3)].into();
            let Ok(first) = plan(&host, CURRENT, &folders) else { continue };
            let configs = first.nodes.iter().map(|node| &node.config);
            let mut ports = Vec::from_iter(configs.flat_map(|it| it.metrics.into_iter().chain([it.address])));
            ports.sort();
            assert!(ports.windows(2).all(|pair| pair[0] != pair[1]), "seed {seed}: {ports:?}");
            folders = applied(&first);
            let second = plan(&host, CURRENT, &folders).unwrap();
            assert!(second.nodes.iter().all(|node| node.need == Need::Nothing), "seed {seed}");
            carried_out += 1;
        }
    }
    assert!(carried_out > 1000, "only {carried_out} of 1,200 plans were not refused");
}

#[test]
fn a_new_node_leaves_another_nodes_metrics_their_port() {
    let host = Host { nodes: 2, ..line(Work::Storage) };
    let at = |port| SocketAddr::new(host.address, port);
    let mut config = Config::new("".into(), NodeRole::Storage, host.name.clone(), at(7400));
    config.metrics = Some(at(7401));
    let plan = plan(&host, CURRENT, &[folder("a", &config.to_toml(), &card(&config))]).unwrap();
    assert_eq!(plan.nodes[1].config.address, at(7402));
}

#[test]
fn a_folder_that_has_lost_its_settings_keeps_its_node_and_its_port() {
    let host = line(Work::Storage);
    let config = Config::new("".into(), NodeRole::Storage, host.name.clone(), (host.address, 9000).into());
    let card = card(&config);
    let plan = plan(&host, CURRENT, &[folder("a", "", &card)]).unwrap();
    let [node] = &plan.nodes[..] else { panic!("not one node") };
    assert_eq!((node.key(), node.config.address), (Some(card.contact.key), config.address));
    assert!(node.has_new_settings);
}

#[test]
fn a_card_that_is_yet_to_be_admitted_gets_the_lines_site_first() {
    let (before, after) = (line(Work::Storage), Host { site: "b".into(), ..line(Work::Storage) });
    let folders = applied(&plan(&before, CURRENT, &[]).unwrap());
    assert!(plan(&after, CURRENT, &folders).unwrap().nodes[0].has_new_settings);
}

#[test]
fn a_host_with_a_running_node_keeps_its_program_until_its_turn_though_it_gets_another_node() {
    let (before, after) = (line(Work::Storage), Host { nodes: 2, ..line(Work::Storage) });
    let (old, folders) = (("old", CURRENT.1), applied(&plan(&before, CURRENT, &[]).unwrap()));
    assert!(plan(&after, old, &folders).unwrap().awaits_turn());
    assert!(!plan(&after, old, &[]).unwrap().awaits_turn());
}

#[test]
fn a_node_of_another_level_counts_whether_or_not_it_runs() {
    let (host, old) = (line(Work::Storage), ("old", CURRENT.1 - 1));
    let running = applied(&plan(&host, CURRENT, &[]).unwrap());
    let stopped = [running[0].replace(",installed,", ",nothing,")];
    let has_other_level = |installed, folders| plan(&host, installed, folders).unwrap().has_other_level();
    assert!(has_other_level(old, &running) && has_other_level(old, &stopped));
    assert!(!has_other_level(old, &[]) && !has_other_level(CURRENT, &running));
}
