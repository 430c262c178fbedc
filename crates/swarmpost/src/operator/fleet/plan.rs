//! What it would take to make the fleet as the inventory has it. Nothing here changes a host or the network.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use data_encoding::HEXLOWER;
use swarmpost_base::{NodeId, SigningKey, system_random};
use swarmpost_directory::admin::Status;
use swarmpost_directory::check_cards;
use swarmpost_local::Operator;
use swarmpost_map::{NodeRole, NodeState, Roster};

use super::Fleet;
use super::host_plan::{HostPlan, Need, Node};
use super::inventory::{Host, Work};
use super::program::{Program, Release};
use super::survey::{NODES_FOLDER, Survey};
use crate::exit::Exit;
use crate::operator::session::Session;
use crate::operator::{cards, going_back, overview, words};

pub struct Plan<'a> {
    /// But for those that are skipped.
    pub hosts: Vec<HostPlan<'a>>,
    /// `None` if the network is still to be made.
    pub session: Option<Session>,
    /// `None` if the directory does not answer. The roster is then the last that the folder has seen.
    pub status: Option<Status>,
    pub roster: Roster,
    pub leavers: Vec<Leaver>,
    /// The hosts that the roster has in another site, or in none.
    pub moved: Vec<&'a Host>,
    /// Each site that would become part of another, with its first host. A lost heading does that.
    pub merged: BTreeMap<String, &'a Host>,
    pub sites: Vec<(&'a str, usize)>,
}

/// A node on the roster that the inventory does not have.
pub struct Leaver {
    pub node: NodeId,
    pub host: String,
    pub role: NodeRole,
    pub why: &'static str,
    pub has_begun: bool,
}

impl<'a> Plan<'a> {
    pub async fn make(fleet: &'a Fleet, needs_directory: bool) -> anyhow::Result<Self> {
        let mut programs = BTreeMap::new();
        for host in fleet.hosts() {
            if !programs.contains_key(&host.program) {
                let program = Program::read(host.program.as_deref());
                let program = program.map_err(|error| fleet.inventory.refuse(host, format!("{error:#}")))?;
                programs.insert(&host.program, Rc::new(program));
            }
        }
        let session = match Operator::exists(&fleet.folder.dir) {
            true => Some(fleet.folder.open_unasked(fleet.output)?),
            // Refused now, before any host is changed.
            false => fleet.inventory.expect_nodes().map(|_| None)?,
        };
        let mut plan = Self {
            hosts: Vec::new(),
            session,
            status: None,
            roster: Roster::default(),
            leavers: Vec::new(),
            moved: Vec::new(),
            merged: BTreeMap::new(),
            sites: fleet.inventory.sites(),
        };
        plan.recall_roster()?;
        let surveys = fleet.ssh.each(fleet.hosts(), async |host| Survey::of(host, fleet.ssh).await).await?;
        plan.check_machines(fleet, &surveys)?;
        if needs_directory || plan.may_have_directory(&surveys) {
            match plan.ask_directory().await {
                // It may be waiting for the very nodes that are to be started.
                Err(error) if !needs_directory && Exit::of(&error) == Exit::Unreachable => {}
                asked => asked?,
            }
        }
        plan.find_merged(fleet);
        plan.find_moved(fleet);
        for (host, survey) in fleet.hosts().zip(surveys) {
            let planned = HostPlan::new(host, programs[&host.program].clone(), survey, &plan.roster);
            let checked = planned.and_then(|planned| plan.check_admission(&planned).map(|()| planned));
            plan.hosts.push(checked.map_err(|reason| fleet.inventory.refuse(host, reason))?);
        }
        plan.find_leavers(fleet)?;
        plan.check_none_is_stranded()?;
        Ok(plan)
    }

    /// Whether any node would leave its level. That others have left it shows nothing, since they may be a trial.
    pub fn changes_level(&self) -> bool {
        self.hosts.iter().any(HostPlan::has_other_level)
    }

    /// The latest release on any host, if it is later than this one.
    pub fn later_release(&self) -> Option<&Release> {
        let releases = self.hosts.iter().filter_map(|host| host.survey.release.as_ref());
        releases.max().filter(|latest| **latest > Release::own())
    }

    pub fn needing(&self, need: Need) -> impl Iterator<Item = &HostPlan<'a>> + Clone {
        self.hosts.iter().filter(move |host| host.needs(need))
    }

    fn recall_roster(&mut self) -> anyhow::Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        session.load_facts()?;
        let last = going_back::known_maps(session)?.pop().map(|network| (network.map, network.roster));
        let (mut map, mut roster) = last.unwrap_or_else(|| session.operator.genesis.first_version());
        session.facts.rulings().apply(&mut map.about, &mut roster);
        self.roster = roster;
        Ok(())
    }

    /// Spares the wait for a directory that certainly cannot answer.
    fn may_have_directory(&self, surveys: &[Survey]) -> bool {
        let keys =
            Vec::from_iter(self.roster.with_role(NodeRole::Directory).map(|(_, record)| record.contact.key));
        let out = surveys.iter().flat_map(|survey| {
            let out = survey.nodes.iter().filter(|node| survey.level_of(node) != Some(Release::own().level));
            out.filter(|node| node.key().is_some_and(|key| keys.contains(&key)))
        });
        2 * out.count() < keys.len()
    }

    async fn ask_directory(&mut self) -> anyhow::Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        session.fall_back_to_earlier_key().await?;
        let status = overview::glance(session).await?;
        (self.roster, self.status) = (session.ruled_roster().await?, Some(status));
        Ok(())
    }

    fn check_machines(&self, fleet: &Fleet, surveys: &[Survey]) -> anyhow::Result<()> {
        let salt = self.session.as_ref().map(|session| HEXLOWER.encode(&session.operator.genesis.salt));
        let (mut machines, mut keys, own) = (BTreeMap::new(), BTreeMap::new(), Release::own());
        for (host, survey) in fleet.hosts().zip(surveys) {
            let refuse = |reason: String| Err(fleet.inventory.refuse(host, reason));
            if let Some(other) = machines.insert(&survey.machine, host) {
                return refuse(format!("{} leads to the same machine as line {}", host.ssh, other.line));
            }
            let running = survey.nodes.iter().filter_map(|node| survey.level_of(node));
            let levels = running.chain(survey.release.as_ref().map(|release| release.level));
            if let Some(level) = levels.max().filter(|level| *level > own.level) {
                return refuse(format!(
                    "{} is at level {level}, and this is {own}. Update it here first",
                    host.name
                ));
            }
            for node in &survey.nodes {
                let folder = format!("{NODES_FOLDER}/{} on {}", node.name, host.name);
                if node.network.is_some() && node.network != salt {
                    let ours = fleet.folder.dir.display();
                    return refuse(format!(
                        "the node in {folder} belongs to a network that the folder {ours} does not hold. \
                         --dir names the operator's folder"
                    ));
                }
                if let Some(other) = node.key().and_then(|key| keys.insert(key, folder.clone())) {
                    return refuse(format!("{folder} has the same key as {other}. Move the copy away"));
                }
            }
        }
        Ok(())
    }

    fn find_merged(&mut self, fleet: &'a Fleet) {
        let named = self.roster.hosts_by_name();
        let listed =
            BTreeSet::from_iter(self.sites.iter().filter_map(|(name, _)| self.roster.site_named(name)));
        for host in fleet.hosts().filter(|host| self.roster.site_named(&host.site).is_some()) {
            let was = named.get(&host.name.to_ascii_lowercase()).and_then(|&id| self.roster.site_of_host(id));
            let gone = self.roster.sites().find(|(site, _)| Some(*site) == was && !listed.contains(site));
            if let Some((_, name)) = gone {
                self.merged.entry(name.to_string()).or_insert(host);
            }
        }
    }

    /// The roster then has them where they are to be, so that their cards can be judged.
    fn find_moved(&mut self, fleet: &'a Fleet) {
        let named = self.roster.hosts_by_name();
        for host in fleet.hosts() {
            if let Some(&id) = named.get(&host.name.to_ascii_lowercase())
                && self
                    .roster
                    .site_of_host(id)
                    .is_none_or(|site| Some(site) != self.roster.site_named(&host.site))
            {
                self.roster.set_site(id, &host.site);
                self.moved.push(host);
            }
        }
    }

    /// What the directory would refuse is refused now, before any key is made.
    fn check_admission(&self, planned: &HostPlan<'_>) -> Result<(), String> {
        let host = planned.host;
        let is_this = |known: &&swarmpost_map::Host| {
            let has_relayed_here =
                [host.address].iter().chain(&host.public).any(|ip| known.relayed_at.contains(ip));
            swarmpost_map::Host::same_name(&known.name, &host.name)
                || has_relayed_here && planned.survey.nodes.is_empty()
        };
        for known in self.roster.hosts.values().filter(is_this).filter(|_| host.work != Work::Directory) {
            let work = known.duty.map(Work::Relay).or(known.role.map(|_| Work::Storage));
            if let Some(work) = work.filter(|work| *work != host.work) {
                return Err(format!(
                    "the host {} has had the duty \"{work}\", and keeps it for good, so that no machine sees both \
                     ends of a message. Use another machine, with its own name and address",
                    known.name
                ));
            }
        }
        let news = planned.nodes.iter().filter(|node| node.awaits_admission() || node.has_new_settings);
        let news = news.map(|node| {
            node.config
                .draft_card(node.key().unwrap_or_else(|| SigningKey::generate(&mut system_random()).public()))
        });
        let news = Vec::from_iter(news.map(|card| swarmpost_map::NodeCard { serial: u64::MAX, ..card }));
        match &self.session {
            Some(session) if !news.is_empty() => {
                cards::check_apart(&news, &self.roster)?;
                check_cards(&self.roster, &session.facts.rulings(), &news)
            }
            _ => Ok(()),
        }
    }

    /// A node that no line leads to would stay at the old level, where it can neither hand its mail over nor report.
    fn check_none_is_stranded(&self) -> anyhow::Result<()> {
        let is_stranded = |leaver: &&Leaver| {
            let mut records = self.hosts.iter().flat_map(|host| &host.nodes).flat_map(|node| &node.record);
            self.roster.nodes[&leaver.node].state != NodeState::Lost
                && records.all(|(id, _)| *id != leaver.node)
        };
        let stranded = self.leavers.iter().filter(is_stranded);
        let stranded = Vec::from_iter(stranded.map(|leaver| format!("{} on {}", leaver.node, leaver.host)));
        if stranded.is_empty() || self.status.is_some() || !self.changes_level() {
            return Ok(());
        }
        Err(Exit::Refused.because(format!(
            "this upgrade to a new level would leave {} at the old one, unable to hand mail over. Put each host's \
             line back, upgrade, and remove the hosts afterwards. Leave one that is gone out with --skip HOST.",
            words::some(&stranded)
        )))
    }

    /// A folder that had no card may turn out to hold the key of a node that was to be retired.
    pub fn spare_found_nodes(&mut self) {
        let staying = self.hosts.iter().flat_map(|host| &host.nodes).filter(|node| !node.is_leaving);
        let keys = BTreeSet::from_iter(staying.filter_map(Node::key));
        self.leavers.retain(|leaver| {
            leaver.has_begun || !keys.contains(&self.roster.nodes[&leaver.node].contact.key)
        });
    }

    fn find_leavers(&mut self, fleet: &Fleet) -> anyhow::Result<()> {
        let nodes = self.hosts.iter().flat_map(|host| &host.nodes);
        let stays: BTreeMap<_, _> =
            nodes.filter_map(|node| Some((node.record.as_ref()?.0, !node.is_leaving))).collect();
        for (&node, record) in &self.roster.nodes {
            let name = &self.roster.hosts[&record.host].name;
            let is_up = self.status.as_ref().and_then(|status| status.node(node)).is_some_and(|node| node.up);
            let why = match (stays.get(&node), fleet.inventory.host(name)) {
                (Some(true), _) => continue,
                (Some(false), _) if record.state == NodeState::Retiring => "it has begun to retire",
                (Some(false), _) => "its host's line has fewer nodes",
                (None, None) => "its host has no line",
                (None, Some(host)) if fleet.skips(host) => continue,
                (None, Some(host)) if is_up && record.state != NodeState::Retiring => {
                    let reason = format!(
                        "{node} is running on {name}, but the machine at {} has no folder for it in {NODES_FOLDER}",
                        host.ssh
                    );
                    return Err(fleet.inventory.refuse(host, reason));
                }
                (None, Some(_)) => {
                    "its folder is gone from its host; if a disk is not mounted, mount it instead"
                }
            };
            let has_begun = record.state == NodeState::Retiring;
            self.leavers.push(Leaver { node, host: name.clone(), role: record.role, why, has_begun });
        }
        Ok(())
    }
}
