//! What a shard has got back of the locks that a loss may have taken. Until it has them all, no person's mailbox opens.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, ShardId};
use swarmpost_map::Network;
use swarmpost_replica::Replicas;
use swarmpost_wire::deposits::{Deposit, Deposits};
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::Age;
use swarmpost_wire::postmarks::{Postmark, PostmarkKey};

use crate::custody::Custody;
use crate::ledger::Ledger;
use crate::note::Note;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The last age in which the directory and the mirrors have given back all that they had.
    pub settled_in: Age,
    /// Those that no leader has opened. That takes a request which names the mailbox.
    pub deposits: Deposits,
}

/// A shard's age, by this node's log and map.
pub fn age(network: &Network, replicas: &Replicas, shard: ShardId) -> Age {
    let history = replicas.history(shard).map_or(0, |history| history.number);
    Age { maps: network.map.about.last_restore(), history }
}

/// Whether some lock may still be missing.
pub fn is_unsettled(age: Age, ledger: &Ledger) -> bool {
    // This node's map may be behind its leader's.
    let maps = ledger.custody().map_or(0, |custody| custody.age.maps).max(age.maps);
    has_own_loss(age, ledger) || ledger.recovery().settled_in.maps < maps
}

/// Whether that is for an accepted loss, and not only for a restore of every node.
pub fn has_own_loss(age: Age, ledger: &Ledger) -> bool {
    ledger.recovery().settled_in.history != age.history
}

/// Whether a mailbox with this record must wait while its shard is unsettled: it could have had a lock, or a later one, or a
/// mirror may have a later record. A worker would take an old list for the last, and a change to it would displace that.
pub fn may_be_behind(held: &Held, age: Age, ledger: &Ledger) -> bool {
    let is_whole = |note: Note| note.order.age.history == age.history && note.whole_in.is_some();
    held.record().is_none()
        || held.is_lock()
        || has_own_loss(age, ledger) && !Note::of(held).is_some_and(is_whole)
}

/// What postmarks a mailbox's lock, once the shard has a key.
pub fn postmark_key(custody: Option<&Custody>, mailbox: &MailboxId) -> Option<PostmarkKey> {
    custody.map(|custody| PostmarkKey::new(custody.lasting_key(), mailbox))
}

/// A mailbox's record, with what `deposits` add to it.
pub fn with_deposits<'a, 'b>(
    mailbox: &MailboxId,
    held: &'a Held,
    deposits: impl IntoIterator<Item = &'b Deposit>,
    custody: Option<&Custody>,
) -> Cow<'a, Held> {
    let mut held = Cow::Borrowed(held);
    let mut records = Vec::from_iter(deposits.into_iter().filter_map(|deposit| deposit.open(mailbox)));
    // A shard that has lost its key can check no postmark, and the first of two rivals then stays.
    records.sort_by_cached_key(Postmark::of);
    for record in records {
        if let Some(put) = held.put_back(mailbox, &record, postmark_key(custody, mailbox)) {
            held.to_mut().apply(&put);
        }
    }
    held
}

/// Those of `deposits` that would add something to `ledger`.
pub fn unlogged(deposits: &Deposits, ledger: &Ledger) -> Deposits {
    let mut rest = Deposits(&deposits.0 - &ledger.recovery().deposits.0);
    for (mailbox, lease) in ledger.leases() {
        if let Cow::Borrowed(_) = with_deposits(&mailbox, &lease.held, rest.of(&mailbox), ledger.custody()) {
            rest.forget(&mailbox);
        }
    }
    rest
}
