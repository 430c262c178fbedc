//! A network of whose directory most is gone. Swarms that have rebooted wait for its word, and take the operator's instead.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;
use swarmpost_map::{Network, NodeRole};
use swarmpost_wire::report::Call;
use tokio::task::JoinSet;

use super::session::{self, Session};

/// How many storage nodes took the operator's word, and of how many.
pub struct Told {
    pub nodes: (usize, usize),
    /// Whether that was of every signer.
    pub is_whole_directory: bool,
}

/// Tells the storage nodes of `lost`, if that leaves too few signers of the fleet's newest map to do so.
pub async fn release(session: &mut Session, lost: &[NodeId]) -> anyhow::Result<Option<Told>> {
    let Some(network) = newest_map(session).await? else { return Ok(None) };
    let left = network.signing_nodes().filter(|signer| !lost.contains(signer)).count();
    let (gone, members): (Vec<_>, Vec<_>) =
        network.roster.with_role(NodeRole::Storage).partition(|(node, _)| lost.contains(node));
    let is_whole_directory = left == 0 && !session.operator.reaches_directory().await;
    let mut words = Vec::from_iter(is_whole_directory.then_some(Call::SignersLost(network.version)));
    if left < network.signers().majority() && !gone.is_empty() {
        words.push(Call::MembersLost(network.version, gone.iter().map(|(node, _)| *node).collect()));
    }
    if words.is_empty() {
        return Ok(None);
    }
    session.take_key_of(&network)?;
    // One that is named may be running all the same.
    let calls = JoinSet::from_iter(members.iter().chain(&gone).map(|(_, record)| {
        let (operator, contact, words) = (session.operator.clone(), record.contact, words.clone());
        async move {
            let mut has_taken = true;
            for word in &words {
                has_taken = has_taken && operator.tell_of_loss(contact, word).await;
            }
            has_taken
        }
    }));
    let answers = calls.join_all().await;
    Ok(Some(Told {
        nodes: (answers.iter().filter(|took| **took).count(), answers.len()),
        is_whole_directory,
    }))
}

/// Asks every node that the folder knows of, and then every node that their maps name.
async fn newest_map(session: &Session) -> anyhow::Result<Option<Network>> {
    let (operator, mut newest) = (&session.operator, super::going_back::known_maps(session)?.pop());
    let (keys, mut asked) = (session::keys_in(&session.folder)?, BTreeSet::new());
    loop {
        let first = operator.genesis.nodes.iter().map(|card| card.contact);
        let later = newest.iter().flat_map(|network| network.roster.nodes.values()).map(|node| node.contact);
        let unasked =
            first.chain(later).map(|contact| contact.address).filter(|address| asked.insert(*address));
        let calls = JoinSet::from_iter(unasked.map(|address| session::describe(keys.clone(), address)));
        if calls.is_empty() {
            return Ok(newest);
        }
        let described = calls.join_all().await.into_iter().flatten();
        let own = described.filter(|(genesis, _)| genesis.salt == operator.genesis.salt);
        newest = own.filter_map(|(_, network)| network).chain(newest).max_by_key(|network| network.version);
    }
}
