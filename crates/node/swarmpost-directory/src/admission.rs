//! Taking nodes onto the roster, and following their newer cards.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::PEER_FRAME_BYTES_MAX;
use swarmpost_base::{HostId, NodeId, codec};
use swarmpost_facts::{Rulings, site_decided_at};
use swarmpost_map::{
    DIRECTORY_NODES_MAX, Duty, Host, NODES_MAX, NodeCard, NodeRecord, NodeRole, NodeState, Roster, SiteId,
};

use crate::{fleet::Fleet, founding::DUTY_HOSTS_MIN, state::Draft};

/// The whole network must fit in one frame, with the map and the stamps beside the roster.
const ROSTER_BYTES_MAX: usize = PEER_FRAME_BYTES_MAX * 3 / 8;

impl Draft {
    /// A known node's card changes something only if it is newer than the one admitted.
    pub fn admit(
        &mut self,
        cards: &[NodeCard],
        duty: Option<Duty>,
        fleet: &Fleet,
    ) -> Result<Vec<NodeId>, String> {
        admit(&mut self.roster, &self.decided.rulings, cards, |roster, site| {
            duty.unwrap_or_else(|| most_needed_duty(roster, site, fleet))
        })
    }
}

/// Says why a directory with `roster` would refuse `cards`, if it would.
pub fn check_cards(roster: &Roster, rulings: &Rulings, cards: &[NodeCard]) -> Result<(), String> {
    admit(&mut roster.clone(), rulings, cards, |_, _| Duty::Middle).map(drop)
}

fn admit(
    roster: &mut Roster,
    rulings: &Rulings,
    cards: &[NodeCard],
    free_duty: impl Fn(&Roster, Option<SiteId>) -> Duty,
) -> Result<Vec<NodeId>, String> {
    let mut known: BTreeMap<_, _> =
        roster.nodes.iter().map(|(&node, record)| (record.contact.key, node)).collect();
    let mut named = roster.hosts_by_name();
    let mut admitted = Vec::new();
    let refusal = |card: &NodeCard, reason: &str| format!("the node at {}: {reason}", card.contact.address);
    for card in cards {
        card.check().map_err(|reason| refusal(card, reason))?;
        if roster.departure(card.contact.key).is_some() {
            return Err(refusal(card, "it has been retired; give it a new key and an empty data folder"));
        }
        let node = *known.entry(card.contact.key).or_insert_with(|| {
            roster.nodes_admitted += 1;
            NodeId(roster.nodes_admitted)
        });
        admitted.push(node);
    }
    // Site by site, so that duties dealt in turn are spread over them.
    let mut by_site: Vec<_> = admitted.iter().zip(cards).collect();
    by_site.sort_by_cached_key(|(_, card)| card.site.as_deref().map(str::to_ascii_lowercase));
    for (&node, card) in by_site {
        record(roster, rulings, &mut named, node, card, &free_duty)
            .map_err(|reason| refusal(card, &reason))?;
    }
    if roster.nodes.len() > NODES_MAX {
        return Err(format!("a network has at most {NODES_MAX} nodes"));
    }
    if roster.with_role(NodeRole::Directory).count() > DIRECTORY_NODES_MAX {
        return Err(format!("a directory has at most {DIRECTORY_NODES_MAX} nodes; retire one first"));
    }
    check_size(roster).map(|()| admitted)
}

pub(crate) fn check_size(roster: &Roster) -> Result<(), String> {
    if codec::encoded_len(&(roster, &roster.annex)) > ROSTER_BYTES_MAX {
        return Err(format!(
            "the roster would pass {} MiB, with the {} hosts that it remembers; use hosts' names again",
            ROSTER_BYTES_MAX >> 20,
            roster.hosts.len()
        ));
    }
    Ok(())
}

fn record(
    roster: &mut Roster,
    rulings: &Rulings,
    named: &mut BTreeMap<String, HostId>,
    node: NodeId,
    card: &NodeCard,
    free_duty: impl FnOnce(&Roster, Option<SiteId>) -> Duty,
) -> Result<(), String> {
    let old = roster.nodes.get(&node).cloned();
    match &old {
        Some(old) if old.role != card.role => return Err(format!("it is {node}, whose role cannot change")),
        Some(old) if old.serial >= card.serial => return Ok(()),
        _ => {}
    }
    let is_named = |id: &HostId| Host::same_name(&roster.hosts[id].name, &card.host);
    let id = old
        .iter()
        .map(|old| old.host)
        .find(is_named)
        .or_else(|| named.get(&card.host.to_ascii_lowercase()).copied());
    let id = id.unwrap_or(roster.next_host_id());
    let mut host = roster.hosts.get(&id).cloned().unwrap_or_else(|| Host::named(&card.host));
    let bound = roster.duty(node).or_else(|| former_duty(roster, card));
    if let Some(old) = old.as_ref().filter(|old| old.host != id) {
        carry_site(roster, rulings, old, id, card)?;
    }
    roster.take_site(id, card)?;
    host.take(card, || bound.unwrap_or_else(|| free_duty(roster, roster.site_of_host(id))));
    // A host that ever saw a worker's address must never hold mail, nor the other way round.
    if let Some(fixed) = host.role.filter(|fixed| ![*fixed, NodeRole::Directory].contains(&card.role)) {
        return Err(format!(
            "host {} is a {fixed} host for good, so it cannot have a {} node",
            card.host, card.role
        ));
    }
    if let Some((bound, fixed)) = bound.zip(host.duty).filter(|(bound, fixed)| bound != fixed) {
        return Err(format!(
            "it has been a {bound}, and host {} is a {fixed}; a relay needs a new key and address to change its duty",
            card.host
        ));
    }
    roster.hosts.insert(id, host);
    named.entry(card.host.to_ascii_lowercase()).or_insert(id);
    let state = old.map_or(NodeState::Active, |old| old.state);
    roster.nodes.insert(node, NodeRecord { state, ..NodeRecord::new(card, id) });
    Ok(())
}

/// A node that gets another host's name stands where it stood, unless it has a new address and may have moved.
fn carry_site(
    roster: &mut Roster,
    rulings: &Rulings,
    old: &NodeRecord,
    to: HostId,
    card: &NodeCard,
) -> Result<(), String> {
    let Some(site) = roster.site_of_host(old.host) else { return Ok(()) };
    let decided_at = site_decided_at(roster, old.host);
    let may_be_stale = card.site.is_some() && decided_at.is_some();
    // A restore has undone the name under which its site was last decided.
    let is_catching_up = site_decided_at(roster, to) > decided_at
        && rulings.hosts_of(card.contact.key).any(|host| Host::same_name(host, &card.host));
    if is_catching_up || old.contact.address.ip() != card.contact.address.ip() && !may_be_stale {
        return Ok(());
    }
    let name = roster.site_name(site);
    if let Some(other) = roster.site_of_host(to).map(|site| roster.site_name(site)).or(card.site.clone())
        && !other.eq_ignore_ascii_case(&name)
    {
        let former = &roster.hosts[&old.host].name;
        return Err(format!(
            "it is in site {name}, not {other}. Correct its `site`, or use `swarmpost node set-site` on host {former} or {}",
            card.host
        ));
    }
    roster.set_site(to, &name);
    Ok(())
}

/// The duty of a relay that had one of this card's addresses, and has given it up: it may be the same machine.
fn former_duty(roster: &Roster, card: &NodeCard) -> Option<Duty> {
    let is_in_use =
        |ip| roster.nodes.values().any(|record| record.card("").machines().any(|used| used == ip));
    let relayed = card.machines().filter(|_| card.role == NodeRole::Relay).find_map(|ip| {
        roster.hosts.values().find(|host| host.relayed_at.contains(&ip)).filter(|_| !is_in_use(ip))
    });
    relayed?.duty
}

/// The duty that is short of hosts, or else has the fewest in `site`, in all, or running. Both kinds of guard need middles, so they win a tie.
fn most_needed_duty(roster: &Roster, site: Option<SiteId>, fleet: &Fleet) -> Duty {
    let hosts = |duty: Duty, counts: &dyn Fn(NodeId) -> bool| {
        let relays = roster.with_role(NodeRole::Relay).filter(|(node, _)| roster.duty(*node) == Some(duty));
        let serving = relays.filter(|(node, record)| record.state == NodeState::Active && counts(*node));
        serving.map(|(_, record)| record.host).collect::<BTreeSet<_>>().len()
    };
    let may_be_up = |node| fleet.is_up(node) || fleet.last_sighting(node).is_none();
    let hosts_in =
        |duty, site: Option<SiteId>| site.map_or(0, |_| hosts(duty, &|node| roster.site(node) == site));
    let strength = |&duty: &Duty| {
        let all = hosts(duty, &|_| true);
        // The next host is likeliest to be in a site with few, and must not be left only the duty that is there already.
        let first = roster.nodes.keys().find(|node| roster.duty(**node) == Some(duty));
        let home = first.and_then(|&node| roster.site(node));
        let at_home: usize = Duty::ALL.into_iter().map(|duty| hosts_in(duty, home)).sum();
        (all.min(DUTY_HOSTS_MIN), hosts_in(duty, site), all, at_home, hosts(duty, &may_be_up))
    };
    [Duty::Middle, Duty::Read, Duty::Send].into_iter().min_by_key(strength).expect("there are duties")
}
