//! Searches what nodes wrote for things that they must not keep.

use std::{collections::BTreeSet, fs::File, io, path::Path};

use aho_corasick::AhoCorasick;
use anyhow::Result;
use data_encoding::HEXLOWER;
use swarmpost_map::NodeRole;

use crate::{files::files_under, plan::Plan, workers::loopback_address};

/// What to look for. No file may hold a worker's address, and only a storage node's data may hold a mailbox's key.
pub struct Secrets {
    addresses: AhoCorasick,
    mailboxes: AhoCorasick,
}

impl Secrets {
    pub fn new(plan: &Plan) -> Result<Self> {
        let population = &plan.population;
        let octets = (0..population.workers.len()).map(|worker| loopback_address(worker).octets());
        let prefixes: BTreeSet<_> = octets.map(|[a, b, c, _]| format!("{a}.{b}.{c}.")).collect();
        let keys = population.mailbox_ids().iter().map(|(_, id)| id.as_bytes());
        // Twelve bytes of a key are as telling as all of it.
        let forms = keys.flat_map(|key| [key[..12].to_vec(), HEXLOWER.encode(&key[..12]).into_bytes()]);
        Ok(Self { addresses: AhoCorasick::new(prefixes)?, mailboxes: AhoCorasick::new(forms)? })
    }

    /// One line for each leak in the node whose folder is `root`.
    pub fn search(&self, root: &Path, role: NodeRole) -> io::Result<Vec<String>> {
        let mut leaks = Vec::new();
        for path in files_under(root)? {
            let holds = |secrets: &AhoCorasick| -> io::Result<bool> {
                Ok(secrets.stream_find_iter(File::open(&path)?).next().transpose()?.is_some())
            };
            // Mail is gigabytes of ciphertext, and its holder has no link to a worker on which to learn an address.
            if role == NodeRole::Storage && path.parent() != Some(root) {
                continue;
            }
            for (secrets, what) in
                [(&self.addresses, "a worker's address"), (&self.mailboxes, "a mailbox's key")]
            {
                if holds(secrets)? {
                    leaks.push(format!("{} holds {what}", path.display()));
                }
            }
        }
        Ok(leaks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        plan::Mailbox,
        scenario::{Scenario, tests::EXAMPLE},
    };

    #[test]
    fn planted_addresses_and_keys_are_found_but_stored_mail_is_no_leak() {
        let plan = Plan::new(Scenario::parse(EXAMPLE).unwrap());
        let (secrets, folder) = (Secrets::new(&plan).unwrap(), tempfile::tempdir().unwrap());
        let root = folder.path().to_owned();
        std::fs::create_dir(root.join("data")).unwrap();
        std::fs::write(root.join("data/segment"), plan.population.mailbox_id(Mailbox::Group(0)).as_bytes())
            .unwrap();
        assert_eq!(secrets.search(&root, NodeRole::Storage).unwrap().len(), 0);
        assert_eq!(secrets.search(&root, NodeRole::Relay).unwrap().len(), 1);
        std::fs::write(root.join("node.log"), format!("link from {}:4000", loopback_address(700))).unwrap();
        assert_eq!(secrets.search(&root, NodeRole::Storage).unwrap().len(), 1);
    }
}
