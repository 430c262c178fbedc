//! What one host's line asks for, set against what is on the host and on the roster.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::rc::Rc;

use swarmpost_base::{NodeId, PublicKey};
use swarmpost_map::{Departure, NodeCard, NodeRecord, NodeRole, NodeState, Roster};
use swarmpost_node::Config;

use super::inventory::{Host, PORTS, Work};
use super::program::{Program, Release};
use super::survey::{Found, NODES_FOLDER, Runs, Survey};
use crate::operator::words;

pub const UNIT: &str = include_str!("../../../../../deploy/swarmpost@.service");
const FIRST_PORT: u16 = 7400;

pub struct HostPlan<'a> {
    pub host: &'a Host,
    pub program: Rc<Program>,
    pub survey: Survey,
    pub nodes: Vec<Node>,
    /// The folders of nodes that have left, and that systemd would still start.
    pub leftovers: Vec<String>,
}

/// A node that is to stay, or that is still on the roster.
pub struct Node {
    /// Its folder's.
    pub name: String,
    /// Its settings as they are to be.
    pub config: Config,
    /// `None` until it has been made.
    pub card: Option<NodeCard>,
    pub record: Option<(NodeId, NodeRecord)>,
    pub need: Need,
    pub has_new_settings: bool,
    pub has_network_file: bool,
    pub is_leaving: bool,
}

/// What must happen to a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    Start,
    /// When the directory says that it may stop.
    Restart,
    /// At once, since it cannot talk to nodes of this level.
    NewLevel,
}

impl<'a> HostPlan<'a> {
    /// Fails with the reason why the line cannot be followed.
    pub fn new(
        host: &'a Host,
        program: Rc<Program>,
        survey: Survey,
        roster: &Roster,
    ) -> Result<Self, String> {
        survey.nodes.iter().try_for_each(|found| check_folder(host, found, roster))?;
        let mut plan = Self { host, program, survey, nodes: Vec::new(), leftovers: Vec::new() };
        let mut ports =
            BTreeSet::from_iter(plan.survey.nodes.iter().map(|found| found.config.address.port()));
        ports.extend(plan.survey.nodes.iter().flat_map(|found| bound(&found.config)).map(|it| it.port()));
        let listed = roster.nodes.values().map(|record| record.contact.address);
        ports.extend(listed.filter(|address| address.ip() == host.address).map(|address| address.port()));
        for role in [NodeRole::Storage, NodeRole::Relay, NodeRole::Directory] {
            let mut found = plan.survey.nodes.clone();
            found.retain(|found| found.config.role == role);
            // If some must go, those that hold the least do.
            found.sort_by_key(|found| {
                let state = record_of(found, roster).map(|(_, record)| record.state);
                (state != Some(NodeState::Active), state.is_none(), found.config.address.port())
            });
            let mut wanted = host.wants(role);
            for found in found {
                let record = record_of(&found, roster);
                let has_left = found.key().is_some_and(|key| roster.departure(key).is_some());
                let is_retiring =
                    record.as_ref().is_some_and(|(_, record)| record.state == NodeState::Retiring);
                let stays = wanted > 0 && !has_left && !is_retiring;
                wanted -= usize::from(stays);
                if stays || record.is_some() {
                    let config = match stays {
                        true => settings(host, found.config.clone(), &mut ports)?,
                        false => found.config.clone(),
                    };
                    plan.keep(found, config, record, !stays);
                } else if found.is_enabled || found.runs != Runs::Nothing {
                    plan.leftovers.push(found.name);
                }
            }
            (0..wanted).try_for_each(|_| plan.add(role, &mut ports))?;
        }
        plan.check_address()?;
        plan.check_ports()?;
        Ok(plan)
    }

    fn check_address(&self) -> Result<(), String> {
        let (Host { address, ssh, .. }, own) = (self.host, &self.survey.addresses);
        // A node that was set up by hand may be behind a gateway.
        let is_forwarded =
            |found: &Found| found.config.address.ip() == *address && found.config.listen.is_some();
        if own.is_empty() || own.contains(address) || self.survey.nodes.iter().any(is_forwarded) {
            return Ok(());
        }
        let own = words::some(own.iter().filter(|ip| !ip.is_loopback()));
        Err(format!("the machine at {ssh} does not have the address {address}. It has {own}"))
    }

    fn check_ports(&self) -> Result<(), String> {
        let own = Vec::from_iter(self.survey.nodes.iter().flat_map(|found| bound(&found.config)));
        let is_taken = |wanted: &SocketAddr| {
            let mut others = self.survey.sockets.iter().filter(|socket| !own.contains(socket));
            others.any(|socket| overlap(socket, wanted))
        };
        let wanted = Vec::from_iter(self.nodes.iter().flat_map(|node| bound(&node.config)));
        if let Some(shared) =
            wanted.iter().find(|one| wanted.iter().filter(|other| overlap(one, other)).count() > 1)
        {
            return Err(format!(
                "port {} on {} would be used twice, by its nodes and their metrics. Give the line another `port`",
                shared.port(),
                self.host.name
            ));
        }
        match wanted.into_iter().filter(|wanted| !own.contains(wanted)).find(is_taken) {
            Some(taken) => Err(format!(
                "another program on {} listens on port {}. Give the line another `port`",
                self.host.name,
                taken.port()
            )),
            None => Ok(()),
        }
    }

    pub fn lacks_program(&self) -> bool {
        ![&self.survey.installed, &self.survey.staged].contains(&&Some(self.program.checksum.clone()))
    }

    /// Whether nodes are running here that must not get the new program before their turn.
    pub fn awaits_turn(&self) -> bool {
        self.needs(Need::Restart)
            && self.survey.installed.as_ref().is_some_and(|sum| *sum != self.program.checksum)
    }

    /// Whether a node here runs another level, or would if it were started.
    pub fn has_other_level(&self) -> bool {
        let is_installed = self.survey.release.as_ref().is_some_and(|it| it.level != Release::own().level);
        let has_run = |node: &Node| node.has_network_file || node.record.is_some() && node.card.is_some();
        self.needs(Need::NewLevel) || is_installed && self.nodes.iter().any(has_run)
    }

    pub fn lacks_unit(&self) -> bool {
        self.survey.unit.as_deref() != Some(UNIT)
    }

    pub fn needing(&self, need: Need) -> impl Iterator<Item = &Node> + Clone {
        self.nodes.iter().filter(move |node| node.need == need)
    }

    pub fn needs(&self, need: Need) -> bool {
        self.needing(need).next().is_some()
    }

    /// Takes up the cards in what the host has just said.
    pub fn learn_cards(&mut self, lines: &[String]) -> anyhow::Result<()> {
        for found in Survey::parse(lines)?.nodes {
            if let Some(node) = self.nodes.iter_mut().find(|node| node.name == found.name) {
                node.card = found.card;
            }
        }
        match self.nodes.iter().find(|node| node.card.is_none()) {
            Some(node) => anyhow::bail!("{NODES_FOLDER}/{}/card is damaged; delete it", node.name),
            None => Ok(()),
        }
    }

    fn keep(&mut self, found: Found, config: Config, record: Option<(NodeId, NodeRecord)>, is_leaving: bool) {
        let mut before = found.config.clone();
        // The roster has a host's site. It matters here only for a card that the roster has yet to take.
        if is_admitted(found.card.as_ref(), record.as_ref()) {
            before.site.clone_from(&config.site);
        }
        let has_new_settings = config != before || !found.has_settings && !is_leaving;
        let is_current =
            found.runs == Runs::Installed && self.survey.installed.as_ref() == Some(&self.program.checksum);
        let need = match self.survey.level_of(&found) {
            Some(level) if level != Release::own().level => Need::NewLevel,
            _ if is_leaving => Need::Nothing,
            None => Need::Start,
            Some(_) if has_new_settings || !is_current => Need::Restart,
            Some(_) if !found.is_enabled => Need::Start,
            Some(_) => Need::Nothing,
        };
        let Found { name, card, network, .. } = found;
        let has_network_file = network.is_some();
        self.nodes.push(Node {
            name,
            config,
            card,
            record,
            need,
            has_new_settings,
            has_network_file,
            is_leaving,
        });
    }

    fn add(&mut self, role: NodeRole, ports: &mut BTreeSet<u16>) -> Result<(), String> {
        let taken =
            self.survey.nodes.iter().map(|found| &found.name).chain(self.nodes.iter().map(|node| &node.name));
        let mut names = (1..).map(|number| format!("{role}-{number}"));
        let name = names.find(|name| taken.clone().all(|taken| taken != name)).expect("they have no end");
        let address = SocketAddr::new(self.host.address, free_port(self.host, ports)?);
        let config =
            settings(self.host, Config::new(PathBuf::new(), role, self.host.name.clone(), address), ports)?;
        self.nodes.push(Node {
            name,
            config,
            card: None,
            record: None,
            need: Need::Start,
            has_new_settings: false,
            has_network_file: false,
            is_leaving: false,
        });
        Ok(())
    }
}

impl AsRef<Host> for HostPlan<'_> {
    fn as_ref(&self) -> &Host {
        self.host
    }
}

impl Node {
    pub fn key(&self) -> Option<PublicKey> {
        self.card.as_ref().map(|card| card.contact.key)
    }

    /// Whether the roster lacks it, or has only an earlier card of it.
    pub fn awaits_admission(&self) -> bool {
        !self.is_leaving && !is_admitted(self.card.as_ref(), self.record.as_ref())
    }
}

impl Found {
    pub fn key(&self) -> Option<PublicKey> {
        self.card.as_ref().map(|card| card.contact.key)
    }
}

fn is_admitted(card: Option<&NodeCard>, record: Option<&(NodeId, NodeRecord)>) -> bool {
    card.zip(record).is_some_and(|(card, (_, record))| record.serial >= card.serial)
}

/// Where a node listens.
fn bound(config: &Config) -> impl Iterator<Item = SocketAddr> + use<> {
    [config.listen.unwrap_or(config.address)].into_iter().chain(config.metrics)
}

fn overlap(one: &SocketAddr, other: &SocketAddr) -> bool {
    one.port() == other.port()
        && (one.ip() == other.ip() || one.ip().is_unspecified() || other.ip().is_unspecified())
}

/// A folder that was restored from a backup has no card yet, and is known by its address.
fn record_of(found: &Found, roster: &Roster) -> Option<(NodeId, NodeRecord)> {
    let is_it = |record: &NodeRecord| match found.key() {
        Some(key) => record.contact.key == key,
        None => (record.contact.address, record.role) == (found.config.address, found.config.role),
    };
    roster.nodes.iter().find(|(_, record)| is_it(record)).map(|(id, record)| (*id, record.clone()))
}

/// Even the folder of a node that has left says what the machine has been.
fn check_folder(host: &Host, found: &Found, roster: &Roster) -> Result<(), String> {
    let (folder, Config { role, host: name, .. }) = (format!("{NODES_FOLDER}/{}", found.name), &found.config);
    Err(if found.key().and_then(|key| roster.departure(key)) == Some(Departure::Evicted) {
        format!(
            "the node in {folder} on {} has been evicted. Delete this line, or install the machine afresh",
            host.name
        )
    } else if !swarmpost_map::Host::same_name(name, &host.name) {
        format!(
            "the machine at {} is the host {name}, says {folder}/node.toml. Give the line that name",
            host.ssh
        )
    } else if ![NodeRole::Directory, host.work.role()].contains(role) && host.work != Work::Directory {
        format!(
            "{} has had a {role} node, in {folder}, and a host never changes duty. Use another machine",
            host.name
        )
    } else {
        return Ok(());
    })
}

/// `config`, with what the line says in the place of its own.
fn settings(host: &Host, mut config: Config, ports: &mut BTreeSet<u16>) -> Result<Config, String> {
    let before = config.address;
    let is_in_range = host.port.is_none_or(|first| (first..first + PORTS).contains(&before.port()));
    let port = if is_in_range { before.port() } else { free_port(host, ports)? };
    config.address = SocketAddr::new(host.address, port);
    config.site = Some(host.site.clone());
    if config.address != before {
        let follow = |old: SocketAddr| match old.ip() == before.ip() {
            true => SocketAddr::new(host.address, old.port()),
            false => old,
        };
        let with_port =
            |old: SocketAddr| if old.port() == before.port() { SocketAddr::new(old.ip(), port) } else { old };
        config.listen = config.listen.map(follow).map(with_port);
        config.public_address = config.public_address.map(follow).map(with_port);
        config.more_addresses = config.more_addresses.into_iter().map(with_port).collect();
        config.metrics = config.metrics.map(follow).map(|old| match old.port().checked_sub(PORTS) {
            Some(below) if below == before.port() => SocketAddr::new(old.ip(), port.saturating_add(PORTS)),
            _ => old,
        });
    }
    let public = host.public.filter(|_| config.role == NodeRole::Relay);
    if let Some(public) =
        public.filter(|&public| config.public_address.unwrap_or(config.address).ip() != public)
    {
        let is_old_kind = public.is_ipv4() && host.address.is_ipv4();
        let any =
            if is_old_kind { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        config.public_address = Some(SocketAddr::new(public, port));
        config.listen = Some(SocketAddr::new(any, port));
    }
    match host.metrics {
        Some(true) if config.metrics.is_none() => {
            let port = port.checked_add(PORTS).ok_or("no port is left for metrics; give a lower `port`")?;
            config.metrics = Some(SocketAddr::new(host.address, port));
        }
        Some(false) => config.metrics = None,
        _ => {}
    }
    ports.extend(config.metrics.map(|metrics| metrics.port()));
    let unusable = |error| format!("a node on {} could not use its new settings: {error:#}", host.name);
    Config::parse(&config.to_toml()).map_err(unusable)?;
    Ok(config)
}

fn free_port(host: &Host, taken: &mut BTreeSet<u16>) -> Result<u16, String> {
    let first = host.port.unwrap_or(FIRST_PORT);
    let free = (first..first + PORTS).find(|port| taken.insert(*port));
    free.ok_or(format!("{} has no port left. Delete the folders of its retired nodes", host.name))
}
