//! Map updates, invites, cards and the network file.

use std::sync::{Arc, LazyLock};

use data_encoding::BASE32_NOPAD;
use swarmpost_base::{NodeId, SigningKey, codec};
use swarmpost_map::testing::{TestNetwork, node_record};
use swarmpost_map::{FORMAT, Genesis, Invite, Network, NodeCard, NodeRole, WorkerMap};

use super::Target;

/// A first version, one without a relay, and one with new keys.
static VERSIONS: LazyLock<[Arc<Network>; 3]> = LazyLock::new(|| {
    let mut test = TestNetwork::new(4, 1, 5, 2);
    let first = test.network.clone();
    let second = test.change(|map, roster| {
        map.relays.remove(&NodeId(9));
        roster.nodes.remove(&NodeId(9));
    });
    [first, second, test.replace_directory()]
});

pub struct MapUpdates;

impl Target for MapUpdates {
    fn samples() -> Vec<Vec<u8>> {
        let updates = |from| [VERSIONS[2].update_for_worker(from), VERSIONS[2].update_for_node(from)];
        [0, 1].into_iter().flat_map(updates).map(Vec::from).collect()
    }

    fn run(input: &[u8]) -> bool {
        let first = &VERSIONS[0];
        let mut worker = WorkerMap::new(first.signers().clone());
        worker.apply(&first.update_for_worker(0)).unwrap();
        let is_newer = worker.apply(input) == Ok(true);
        assert!(VERSIONS.iter().any(|signed| signed.map == **worker.map().unwrap()));
        let Ok(Some(next)) = first.updated(input) else { return is_newer };
        assert!(VERSIONS.iter().any(|signed| (&signed.map, &signed.roster) == (&next.map, &next.roster)));
        true
    }
}

fn card(number: u32, role: NodeRole) -> NodeCard {
    let contact = node_record(NodeId(number), role).contact;
    NodeCard {
        public_address: Some(contact.address),
        ..NodeCard::new(role, format!("host-{number}"), contact)
    }
}

pub struct Invites;

impl Target for Invites {
    fn samples() -> Vec<Vec<u8>> {
        let (invite, card) = (TestNetwork::new(4, 1, 5, 1).invite, card(1, NodeRole::Relay));
        let texts = [invite.to_string().into(), card.to_string().into()];
        [[codec::encode_versioned(FORMAT, &invite), codec::encode_versioned(FORMAT + 1, &card)], texts]
            .concat()
    }

    fn run(input: &[u8]) -> bool {
        let with_checksum = |kind: &str| {
            let hash = blake3::Hasher::new().update(kind.as_bytes()).update(input).finalize();
            format!("swarmpost-{kind}-{}", BASE32_NOPAD.encode(&[input, &hash.as_bytes()[..5]].concat()))
        };
        let mut accepted = false;
        for text in [with_checksum("invite"), with_checksum("card"), String::from_utf8_lossy(input).into()] {
            if let Ok(invite) = text.parse::<Invite>() {
                assert_eq!(invite.to_string().parse(), Ok(invite));
                accepted = true;
            }
            if let Ok(card) = text.parse::<NodeCard>() {
                accepted |= card.check().is_ok();
                assert_eq!(card.to_string().parse(), Ok(card));
            }
        }
        accepted
    }
}

pub struct NetworkFiles;

impl Target for NetworkFiles {
    fn samples() -> Vec<Vec<u8>> {
        let cards = (1..=3).map(|number| card(number, NodeRole::Directory)).collect();
        let mut genesis = Genesis::new(&SigningKey::from_seed([1; 32]), [2; 32], 12, cards).unwrap();
        genesis.later_directory.push(card(4, NodeRole::Directory).contact);
        vec![genesis.to_toml().into()]
    }

    fn run(input: &[u8]) -> bool {
        let Ok(genesis) = Genesis::from_toml(&String::from_utf8_lossy(input)) else { return false };
        assert_eq!(Genesis::from_toml(&genesis.to_toml()), Ok(genesis));
        true
    }
}
