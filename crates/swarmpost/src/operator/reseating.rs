//! Giving the directory to the nodes that are left, once most of its signers are gone.

use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, Request, Response};
use swarmpost_facts::Rulings;
use swarmpost_local::Operator;
use swarmpost_map::{Contact, DIRECTORY_NODES_MIN, History, Network, Signers};

use super::facts;

/// Nodes trust the network file, which names that key.
pub const FIRST_KEY_NEEDED: &str =
    "that takes the network's first operator's key; put replaced-keys/ back in this folder";

/// Has all of the `running` directory nodes sign maps, if they are enough for that, and too few of them do now.
pub async fn reseat_if_needed(
    operator: &Operator,
    network: &Network,
    running: Vec<Contact>,
    rulings: &Rulings,
    keys: &[SigningKey],
    last_version: u64,
) -> Result<(), AdminError> {
    let Some(running) = to_seat(network, running, rulings) else { return Ok(()) };
    let next = Signers {
        epoch: network.signers().epoch + 1,
        keys: running.iter().map(|contact| contact.key).collect(),
    };
    let history = History::under(next, network, History::time_above(last_version, facts::now()), keys);
    if !history.is_by(operator.genesis.operator, &network.map.salt) {
        return Err(AdminError::Refused(FIRST_KEY_NEEDED.to_owned()));
    }
    let mut endorsements = Vec::new();
    for &contact in &running[..history.signers.majority()] {
        let request = Request::Reseat {
            base: network.version,
            history: history.clone(),
            endorsements: endorsements.clone(),
        };
        if let Response::Endorsed(endorsement) = operator.ask_at(contact, &request).await? {
            endorsements.push(endorsement);
        }
    }
    Ok(())
}

/// A restore may have brought back a node that `rulings` evict. It gets no seat.
fn to_seat(network: &Network, mut running: Vec<Contact>, rulings: &Rulings) -> Option<Vec<Contact>> {
    let present = network.signers();
    let signing = running.iter().filter(|contact| present.keys.contains(&contact.key)).count();
    let evicted = rulings.to_evict(&network.roster);
    running.retain(|contact| network.node_with(contact.key).is_some_and(|node| !evicted.contains(&node)));
    let is_possible = running.len() >= DIRECTORY_NODES_MIN;
    (signing < present.majority() && is_possible).then_some(running)
}

#[cfg(test)]
mod tests {
    use swarmpost_base::NodeId;
    use swarmpost_facts::{Decision, Fact, Facts};
    use swarmpost_map::testing::node_record;
    use swarmpost_map::{Genesis, NodeCard, NodeRole};

    use super::*;

    #[test]
    fn a_node_that_the_folder_has_evicted_gets_no_seat() {
        let (key, role) = (SigningKey::from_seed([1; 32]), NodeRole::Directory);
        let contacts = Vec::from_iter((1..=6).map(|node| node_record(NodeId(node), role).contact));
        let cards = (1..).zip(&contacts).map(|(host, &it)| NodeCard::new(role, format!("d{host}"), it));
        let (map, roster) = Genesis::new(&key, [0; 32], 1, cards.collect()).unwrap().first_version();
        let signers = Signers { epoch: 0, keys: contacts[..3].iter().map(|it| it.key).collect() };
        let network = Network::blank(signers).next(map, roster, None);
        let eviction = Fact::timeless(&key, &[0; 32], &Decision::Evict(contacts[5].key.into()));
        let seated = to_seat(&network, contacts[2..].to_vec(), &Facts::from_iter([eviction]).rulings());
        assert_eq!(seated.as_deref(), Some(&contacts[2..5]));
    }
}
