//! If a swarm has lost a change of the admin key, a former admin may have made its later records.
//! So members follow those only over a **bridge**: the lost key's word for a new one.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{SUCCESSIONS, Succession};

use crate::Group;
use crate::charter::admin_key;
use crate::draft::Draft;
use crate::tree::{BRIDGE, TOP};

/// So many fit one slot.
const BRIDGE_LINKS_MAX: usize = 80;
/// The type of the extra which says that a record's admin key was chosen by an admin as they stepped down. No other may
/// have seen it, and so none could bridge a fork from it.
pub(crate) const STOPGAP: u8 = 4;

impl Group {
    /// Whether nobody whom this record has shut out can have signed `new`.
    pub fn may_follow(&self, new: &Held) -> bool {
        may_follow(&self.mailbox, &self.held, new)
    }

    /// Leads from each admin key that `fork` has lost to `key`, and keeps the bridges that either has.
    pub(crate) fn write_bridge(&self, draft: &mut Draft, fork: &Held, key: PublicKey) -> Option<()> {
        let kept = successions(fork);
        let mut links = bridge(&self.held);
        links.extend(successions(&self.held).into_iter().filter(|link| !kept.contains(link)));
        links.extend(Vec::from_iter(bridge(fork).into_iter().filter(|link| !links.contains(link))));
        links.push(Succession::new(&self.mailbox, &admin_key(self.admin_secret.as_ref()?), key));
        draft.put(TOP, BRIDGE, codec::encode(&links[links.len().saturating_sub(BRIDGE_LINKS_MAX)..]));
        Some(())
    }
}

/// Whether the admin key of `old` has handed on to that of `new`, so that nobody whom it shut out can have signed `new`.
pub(crate) fn may_follow(mailbox: &MailboxId, old: &Held, new: &Held) -> bool {
    let chain = BTreeSet::from_iter(successions(new).into_iter().map(|link| link.key).chain([mailbox.0]));
    let stopgaps = usize::from(old.record().is_some_and(|record| record.has_extra(STOPGAP)));
    let mut trusted = vec![successions(old).iter().rev().nth(stopgaps).map_or(mailbox.0, |link| link.key)];
    for link in bridge(new) {
        if !chain.contains(&trusted[0]) && trusted.iter().any(|key| link.is_signed_by(mailbox, key)) {
            trusted.push(link.key);
        }
    }
    trusted.iter().any(|key| chain.contains(key))
}

fn successions(held: &Held) -> Vec<Succession> {
    held.slots().on(SUCCESSIONS).filter_map(|slot| codec::decode(&slot.data).ok()).collect()
}

fn bridge(held: &Held) -> Vec<Succession> {
    held.slots().get(TOP, BRIDGE).and_then(|data| codec::decode(data).ok()).unwrap_or_default()
}
