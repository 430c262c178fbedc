//! `fleet apply`. Every step can be seen on the hosts or the roster, so a later run finds what an earlier one left undone.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};

use anyhow::Context;
use serde_json::json;
use swarmpost_map::{NodeCard, NodeRole};

use super::host_plan::{HostPlan, Need, UNIT};
use super::{Fleet, Pace, plan::Plan, program::Release, upgrade};
use crate::exit::Exit;
use crate::operator::nodes::{self, Selection};
use crate::operator::session::Session;
use crate::operator::{admission, cards::Cards, setup, sites, words};

const MODULES: &str = include_str!("../../../../../deploy/swarmpost.conf");
const LOCK_FILE: &str = "fleet.lock";
/// `host.sh` knows by this that its input was not cut short.
const END_OF_INPUT: &str = "# end";

pub async fn run(fleet: &Fleet, confirmed: bool, pace: &Pace) -> anyhow::Result<()> {
    let _lock = lock(fleet)?;
    let mut plan = Plan::make(fleet, false).await?;
    let has_changes = plan.show(fleet.output)?;
    ask_consent(&plan, confirmed)?;
    bring_up(fleet, &mut plan).await?;
    if plan.status.is_none() {
        // Nothing is admitted or retired by a map that may be old.
        let agreed = BTreeSet::from_iter(plan.leavers.iter().map(|leaver| leaver.node));
        fleet.output.note("Waiting for the directory.");
        upgrade::await_directory(plan.session.as_mut().expect("it has been made"), pace).await?;
        plan = Plan::make(fleet, true).await?;
        if plan.leavers.iter().any(|leaver| !leaver.has_begun && !agreed.contains(&leaver.node)) {
            plan.show(fleet.output)?;
            return Err(Exit::Refused.because("the directory has more nodes to retire than the first plan showed. If that is right, run this again with --yes"));
        }
        bring_up(fleet, &mut plan).await?;
    }
    plan.spare_found_nodes();
    let mut session = plan.session.take().expect("it has been made");
    record_sites(fleet, &plan).await?;
    admit(fleet, &mut session, plan.hosts.iter()).await?;

    upgrade::restart_in_turn(fleet, &mut session, &mut plan, pace).await?;
    upgrade::await_service(&mut session, &plan, pace).await?;
    retire(fleet, &plan).await?;
    let text = format!("The fleet is as {} has it.", fleet.inventory.path.display());
    fleet.output.result("applied", &json!({ "changed": has_changes }), text)
}

fn lock(fleet: &Fleet) -> anyhow::Result<File> {
    let path = fleet.folder.dir.join(LOCK_FILE);
    let file = fs::create_dir_all(&fleet.folder.dir).and_then(|()| File::create(&path));
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(Exit::Refused.because("another `fleet apply` is running in this folder"))
        }
        locked => Ok(locked.map(|()| file)?),
    }
}

fn ask_consent(plan: &Plan<'_>, confirmed: bool) -> anyhow::Result<()> {
    match plan.warnings().join("\n") {
        warnings if confirmed || warnings.is_empty() => Ok(()),
        warnings => {
            Err(Exit::Refused.because(format!("{warnings}\nNothing was changed. To go ahead, add --yes.")))
        }
    }
}

/// All that needs no directory. No node stops until every host has the program, and has run it.
async fn bring_up(fleet: &Fleet, plan: &mut Plan<'_>) -> anyhow::Result<()> {
    let (ssh, release) = (fleet.ssh, Release::own().to_string());
    let is_unready = |host: &HostPlan<'_>| {
        host.lacks_program() || host.lacks_unit() || host.nodes.iter().any(|node| node.card.is_none())
    };
    fleet.announce("Installing on", plan.hosts.iter().filter(|host| is_unready(host)));
    let install = async |planned: &mut HostPlan<'_>| {
        let (host, program) = (planned.host, planned.program.clone());
        if planned.lacks_program() {
            ssh.call(host, &["stage", &program.checksum, &release], &program.bytes).await?;
        }
        if planned.lacks_unit() {
            ssh.call(host, &["prepare", UNIT, MODULES], &[]).await?;
        }
        let new = planned.nodes.iter().filter(|node| node.card.is_none());
        let new = Vec::from_iter(new.flat_map(|node| [node.name.clone(), node.config.to_toml()]));
        if !new.is_empty() {
            let words = ["create", &program.checksum].into_iter().chain(new.iter().map(String::as_str));
            planned.learn_cards(&ssh.call(host, &Vec::from_iter(words), &[]).await?)?;
        }
        Ok(())
    };
    ssh.each(plan.hosts.iter_mut().filter(|host| is_unready(host)), install).await?;

    if plan.session.is_none() {
        // Relays are admitted afterwards, since the first ones would be dealt their duties in turn.
        let cards = plan.hosts.iter().flat_map(|host| &host.nodes).filter_map(|node| node.card.clone());
        let cards = cards.filter(|card| card.role != NodeRole::Relay).collect();
        setup::new_network(cards, fleet.inventory.expect_nodes()?)?.save(&fleet.folder.dir)?;
        fleet
            .output
            .note("Made operator.key and network.toml. Once this has ended, run `swarmpost fleet backup`.");
        plan.session = Some(fleet.folder.open_unasked(fleet.output)?);
    }
    let network = plan.session.as_ref().expect("it has been made").operator.genesis.to_toml() + END_OF_INPUT;

    // No host waits for its nodes here, so that the old level ends everywhere within moments.
    fleet.announce("Restarting at the new level on", plan.needing(Need::NewLevel));
    let switch = async |host: &mut HostPlan<'_>| {
        start(fleet, host, Need::NewLevel, "restart --no-block", "").await?;
        for node in host.nodes.iter_mut().filter(|node| node.need == Need::NewLevel) {
            node.need = if node.is_leaving { Need::Nothing } else { Need::Start };
        }
        Ok(())
    };
    ssh.each(plan.hosts.iter_mut().filter(|host| host.needs(Need::NewLevel)), switch).await?;

    fleet.announce("Starting nodes on", plan.needing(Need::Start));
    let stopped = plan.hosts.iter_mut().filter(|host| host.needs(Need::Start));
    ssh.each(stopped, async |host| start_stopped(fleet, host, &network).await).await.map(drop)
}

/// On a host that has yet to get its turn, they start on the installed program, and restart with the others.
async fn start_stopped(fleet: &Fleet, planned: &mut HostPlan<'_>, network: &str) -> anyhow::Result<()> {
    if planned.awaits_turn() {
        let started = start_with(fleet, planned, Need::Start, "", "start", network).await;
        // Otherwise the installed program may be what has stopped them, and only the new one can mend that.
        if started.is_ok() || planned.needing(Need::Start).all(|node| !node.has_network_file) {
            let stopped = planned.nodes.iter_mut().filter(|node| node.need == Need::Start);
            stopped.for_each(|node| node.need = Need::Restart);
            return started;
        }
    }
    start(fleet, planned, Need::Start, "start", network).await
}

/// Puts the program in place, and starts the host's nodes that have `need` with their new settings.
pub async fn start(
    fleet: &Fleet,
    planned: &mut HostPlan<'_>,
    need: Need,
    how: &str,
    network: &str,
) -> anyhow::Result<()> {
    let program = planned.program.clone();
    start_with(fleet, planned, need, &program.checksum, how, network).await
}

/// With an empty `checksum`, the installed program stays.
async fn start_with(
    fleet: &Fleet,
    planned: &mut HostPlan<'_>,
    need: Need,
    checksum: &str,
    how: &str,
    network: &str,
) -> anyhow::Result<()> {
    let mut words = Vec::from(["start", checksum, how].map(str::to_owned));
    for node in planned.needing(need) {
        words.extend([
            node.name.clone(),
            if node.has_new_settings { node.config.to_toml() } else { String::new() },
        ]);
    }
    let input = if planned.needing(need).all(|node| node.has_network_file) { "" } else { network };
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let said = fleet.ssh.call(planned.host, &words, input.as_bytes()).await?;
    planned.nodes.iter_mut().filter(|node| node.need == need).for_each(|node| node.has_new_settings = false);
    planned.learn_cards(&said)
}

async fn record_sites(fleet: &Fleet, plan: &Plan<'_>) -> anyhow::Result<()> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    plan.moved.iter().for_each(|host| sites.entry(&host.site).or_default().push(host.name.clone()));
    for (site, hosts) in sites {
        sites::set(site.clone(), &Selection::of(&fleet.folder, Vec::new(), hosts), fleet.output).await?;
    }
    Ok(())
}

/// Admits the cards that the roster lacks. Storage nodes go first and together, so that each shard is copied once.
pub async fn admit<'a>(
    fleet: &Fleet,
    session: &mut Session,
    hosts: impl Iterator<Item = &'a HostPlan<'a>>,
) -> anyhow::Result<()> {
    let mut by_duty = BTreeMap::<_, Vec<NodeCard>>::new();
    for planned in hosts {
        // One whose settings have yet to change is admitted after its restart, by the card that it makes then.
        for node in planned.nodes.iter().filter(|node| node.awaits_admission() && !node.has_new_settings) {
            let duty = planned.host.work.duty().filter(|_| node.config.role == NodeRole::Relay);
            by_duty.entry(duty).or_default().extend(node.card.clone());
        }
    }
    for (duty, cards) in by_duty {
        session.operator.expect_moves(cards.iter().map(|card| card.contact));
        admission::admit_cards(session, &Cards::default(), cards, duty, fleet.output).await?;
    }
    Ok(())
}

async fn retire(fleet: &Fleet, plan: &Plan<'_>) -> anyhow::Result<()> {
    if !plan.leavers.is_empty() {
        let leavers = plan.leavers.iter().map(|leaver| leaver.node).collect();
        nodes::retire(&Selection::of(&fleet.folder, leavers, Vec::new()), true, fleet.output).await?;
    }
    let directory = plan.leavers.iter().filter(|leaver| leaver.role == NodeRole::Directory);
    if let hosts @ [_, ..] = &Vec::from_iter(directory.map(|leaver| &leaver.host))[..] {
        fleet.output.note(format!("Erase the retired directory nodes' keys on {}.", words::some(hosts)));
    }
    let gone = |planned: &HostPlan<'_>| {
        let retired = planned.nodes.iter().filter(|node| node.is_leaving).map(|node| &node.name);
        Vec::from_iter(retired.chain(&planned.leftovers).cloned())
    };
    let disable = async |planned: &HostPlan<'_>| {
        let names = gone(planned);
        let words = Vec::from_iter(["disable"].into_iter().chain(names.iter().map(String::as_str)));
        fleet.ssh.call(planned.host, &words, &[]).await
    };
    fleet.ssh.each(plan.hosts.iter().filter(|host| !gone(host).is_empty()), disable).await.map(drop)
}
