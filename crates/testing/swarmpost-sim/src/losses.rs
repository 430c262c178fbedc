//! Mail that the operator gives up, and what readers are owed all the same.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use swarmpost_base::{MailboxId, MessageId, NodeId, ShardId};
use swarmpost_directory::admin::{Outlook, Request as Order, Response};
use swarmpost_map::Network;
use swarmpost_wire::mail::{Op, Refusal, Reply, Request};

use crate::{Backup, Mailbox, World, copies::Image, maps::Maps};

const BACKUP_GAP_MAX: Duration = Duration::from_millis(20);
const GIVING_UP_TIME_MAX: Duration = Duration::from_secs(60);

/// Every node's folder, from about one time.
pub struct NetworkBackup {
    folders: Vec<(NodeId, Backup)>,
    network: Arc<Network>,
}

impl World {
    /// Copies the folders one after another, while the nodes run.
    pub fn backup_everything(&mut self) -> NetworkBackup {
        let (network, mut folders) = (self.network.clone(), Vec::new());
        for node in self.all_nodes() {
            folders.push((node, self.backup(node)));
            let gap = self.draw(Duration::ZERO..BACKUP_GAP_MAX);
            self.run(gap);
        }
        NetworkBackup { folders, network }
    }

    /// Starts every node in the backup from it, retired ones too. All later mail and maps are given up.
    pub fn restore_everything(&mut self, NetworkBackup { folders, network }: &NetworkBackup) {
        for (node, folder) in folders {
            self.restore_folder(*node, folder);
        }
        for shard in (0..self.layout.shards).map(ShardId) {
            self.give_up(&[shard], network.map.members(shard));
        }
        (self.network, self.maps) = (network.clone(), Maps::default());
    }

    /// Waits until `shard` has given up, and all that have are the only ones not to serve. Returns those.
    pub fn await_stranded(&mut self, shard: ShardId) -> Vec<ShardId> {
        let mut stranded = Vec::new();
        self.wait_for("the status to say that a loss must be accepted", GIVING_UP_TIME_MAX, |world| {
            world.run(Duration::from_millis(500));
            let Ok(Response::Status(status)) = world.admin(Order::RollCall) else { return false };
            let with = |outlook| status.shards.iter().filter(move |each| each.outlook == outlook);
            stranded = with(Outlook::Stranded).map(|each| each.shard).collect();
            stranded.contains(&shard)
                && stranded.len() + with(Outlook::Serving).count() == status.shards.len()
        });
        stranded
    }

    /// Excuses the loss of what `shards` have saved so far, except for messages that all of `survivors` hold now.
    /// No reply from before may still be on its way.
    pub fn give_up(&mut self, shards: &[ShardId], survivors: &[NodeId]) {
        self.give_up_unless(shards, survivors, |_| true);
    }

    /// The same, before one of `survivors` is damaged. Another mends it only with the very same entry, and not with an
    /// attempt at that message which a deposed leader never committed.
    pub fn give_up_before_damage(&mut self, shards: &[ShardId], survivors: &[NodeId]) {
        self.give_up_unless(shards, survivors, |entries| entries.windows(2).all(|pair| pair[0] == pair[1]));
    }

    /// `will_do` is shown each survivor's entries for a message that they all hold.
    fn give_up_unless(
        &mut self,
        shards: &[ShardId],
        survivors: &[NodeId],
        will_do: fn(&[Vec<Bytes>]) -> bool,
    ) {
        self.note(format_args!("give up what {survivors:?} lack of {shards:?}"));
        let images: Vec<_> = survivors.iter().map(|node| Image::of(self.disk(*node))).collect();
        let mailboxes: Vec<MailboxId> = self.ledger.mailboxes.keys().copied().collect();
        for mailbox in mailboxes {
            let shard = self.network.map.shard_of(&mailbox);
            let survives = |id: MessageId, pieces| {
                let entries =
                    Vec::from_iter(images.iter().map(|image| image.naming(shard, id, pieces, usize::MAX)));
                !entries.is_empty() && entries.iter().all(|held| held.len() == pieces) && will_do(&entries)
            };
            if shards.contains(&shard) {
                self.ledger.account(mailbox).give_up(survives);
                self.give_up_letters(mailbox);
            }
        }
    }

    /// Lets `shards` serve unreadable stand-ins, for entries that were damaged in every copy and have been given up.
    pub fn expect_stand_ins(&mut self, shards: &[ShardId]) {
        for (mailbox, account) in &mut self.ledger.mailboxes {
            account.has_stand_ins |= shards.contains(&self.network.map.shard_of(mailbox));
        }
    }

    /// Every later page from `shards` must show that a loss was accepted, and every worker there must be told.
    pub fn expect_word_of_loss(&mut self, shards: &[ShardId]) {
        self.accepted_losses.extend(shards);
        let network = self.network.clone();
        let is_struck = |mailbox: &MailboxId| shards.contains(&network.map.shard_of(mailbox));
        let accounts = self.ledger.mailboxes.iter_mut().filter(|(mailbox, _)| is_struck(mailbox));
        accounts.for_each(|(_, account)| account.expect_new_mark());
        for worker in self.workers() {
            self.devices[worker.0].awaits_word_of_loss |= is_struck(&self.address(worker).mailbox());
        }
    }

    /// A cursor from before a loss must be refused, by fetches and drops, unless its message is where it was.
    pub fn check_old_cursors(&mut self, mailbox: &Mailbox) {
        for (cursor, id) in std::mem::take(&mut self.ledger.account(mailbox.id).old_cursors) {
            let member = self.members(mailbox)[0];
            let held = self.read(member, mailbox);
            if cursor.number <= held.expired {
                continue;
            }
            let is_in_place = held.ids.get((cursor.number - held.expired - 1) as usize) == Some(&id);
            let fetched = self.fetch(member, mailbox, cursor, None);
            if fetched.end && !is_in_place {
                self.fail(format!("ordered: {cursor:?} is from before a loss, and was honoured"));
            }
            if fetched.refusal == Some(Refusal::Diverged) {
                let op = Op::Drop { through: cursor.number, cursor };
                let drop = self.ask(member, Request { mailbox: mailbox.id, op }, Some(&mailbox.key));
                if self.finish(drop).iter().any(|reply| !matches!(reply, Reply::Declined(_))) {
                    self.fail(format!("saved: a drop at {cursor:?}, from before a loss, was carried out"));
                }
            }
        }
    }
}
