//! Giving the directory to the nodes that are left, once most of its signers are gone.

use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, Request, Response};
use swarmpost_local::Operator;
use swarmpost_map::{Contact, DIRECTORY_NODES_MIN, History, Network, Signers};

use super::facts;

/// The feature level of the first release that can verify such a map from the network file.
const RESEAT_LEVEL: u32 = 5;

/// Nodes trust the network file, which names that key.
pub const FIRST_KEY_NEEDED: &str =
    "that takes the network's first operator's key; put replaced-keys/ back in this folder";

/// Has all of the `running` directory nodes sign maps, if they are enough for that, and too few of them do now.
pub async fn reseat_if_needed(
    operator: &Operator,
    network: &Network,
    running: &[Contact],
    keys: &[SigningKey],
    last_version: u64,
) -> Result<(), AdminError> {
    let present = network.signers();
    let signing = running.iter().filter(|contact| present.keys.contains(&contact.key)).count();
    if signing >= present.majority()
        || running.len() < DIRECTORY_NODES_MIN
        || network.roster.policy.feature_level < RESEAT_LEVEL
    {
        return Ok(());
    }
    let next =
        Signers { epoch: present.epoch + 1, keys: running.iter().map(|contact| contact.key).collect() };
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
