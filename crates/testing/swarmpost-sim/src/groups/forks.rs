//! Chapters in which a group changes hands, or a loss takes changes that its devices have seen to different extents.

use rand::RngExt;
use rand::seq::SliceRandom;
use swarmpost_client::Address;

use super::story::{Kind, Story};
use crate::Worker;

impl Story {
    /// Admins who missed some of the lost changes have others queued, and devices connect in any order.
    pub(super) fn forked_loss(&mut self) {
        if !self.changes.is_empty() {
            return self.rush();
        }
        let backup = self.world.backup_everything();
        for _ in 0..self.world.random.random_range(1..6) {
            self.change_seen_by_some();
        }
        self.restore_network(&backup);
        self.away.clear();

        let mut order = self.devices.clone();
        order.shuffle(&mut self.world.random);
        order.iter().for_each(|&device| self.queue_unaware(device));
        for device in order {
            self.post(device);
            self.world.sync(&[device]);
            if self.world.random.random_bool(0.7) {
                self.world.set_online(device, false);
            }
        }
        self.vouch();
    }

    /// The group's swarm burns after some changes. Posts must go before any admin connects, and nobody vouches.
    pub(super) fn burnt_swarm(&mut self) {
        let Some(followed) = self.admin_device().and_then(|admin| self.world.followed_group(admin)) else {
            return;
        };
        (0..3).for_each(|_| self.change_seen_by_some());
        let map = &self.world.network().map;
        let nodes = map.members(map.shard_of(&followed.mailbox)).to_vec();
        self.world.ledger.mailboxes.clear();
        self.world.burn(followed.mailbox, nodes);
        self.posts.clear();
        self.away.clear();
        for device in self.devices.clone() {
            if !self.roll.admins.contains(&self.world.address(device)) {
                self.post(device);
                self.world.sync(&[device]);
                if let [(_, why), ..] = &self.world.look(device, |tx| tx.groups_in_trouble())[..] {
                    self.world.fail(format!("mirrors: on {device:?}, {why}"));
                }
            }
        }
        self.calm();
    }

    /// Somebody is removed, added again and left as the only admin, and one of their devices sees only the removal.
    pub(super) fn return_as_only_admin(&mut self) {
        let Some(admin) = self.admin_device().filter(|_| self.changes.is_empty()) else { return };
        let author = self.world.address(admin);
        let others = Vec::from_iter(self.roll.members.iter().copied().filter(|one| *one != author));
        let Some(heir) = self.world.pick(&others) else { return };
        let own = self.device_of(heir).expect("nobody is away");
        let second = self.restore_from_phrase(own);
        self.calm();
        self.world.set_online(second, false);
        self.post(second);
        self.settle(admin, Kind::Remove, heir);
        self.world.set_online(second, false);
        self.away.insert(second);
        [Kind::Add, Kind::Promote].into_iter().for_each(|kind| self.settle(admin, kind, heir));
        for other in self.roll.admins.clone().into_iter().filter(|one| *one != heir) {
            self.settle(own, Kind::Demote, other);
        }
        self.away.clear();
        self.post(own);
        self.calm();
    }

    fn change_seen_by_some(&mut self) {
        self.away.clear();
        // A leave may have been seen by nobody who stays.
        let (Some(admin), true) = (self.admin_device(), self.changes.is_empty()) else { return };
        let person = self.world.pick(&self.people).expect("there are people");
        let is_leave = self.roll.members.contains(&person) && self.world.random.random_bool(0.25);
        let (device, kind) = match self.device_of(person).filter(|_| is_leave) {
            Some(own) => (own, Kind::Leave),
            None => (admin, self.kind_for(&person)),
        };
        self.world.disconnect_workers();
        for other in self.devices.clone() {
            if other != admin && other != device && self.world.random.random_bool(0.7) {
                self.away.insert(other);
            }
        }
        self.world.sync(&self.present());
        if !self.roll.members.contains(&person) || kind == Kind::Promote && self.announce {
            // The loss takes their right to post, until an admin has merged this.
            self.ever_out.insert(person);
        }
        self.settle(device, kind, person);
    }

    /// Queues a change by what the device last saw. Its outcome is open, unless it must lose to a removal.
    fn queue_unaware(&mut self, device: Worker) {
        let (group, person) = (self.group, self.world.pick(&self.people).expect("there are people"));
        let kinds = [Kind::Add, Kind::Add, Kind::Remove, Kind::Promote, Kind::Demote];
        let kind = self.world.pick(&kinds).expect("there are kinds");
        let Some(members) = self.attempt(device, |tx| tx.members(&group, 200)) else { return };
        let is_overtaken = members.contains(&person) && self.shut_out.contains(&person);
        if self.queue(device, kind, person).is_some() && !is_overtaken {
            self.shut_out.remove(&person);
            self.unsettled.insert(person);
        }
    }

    fn settle(&mut self, device: Worker, kind: Kind, person: Address) {
        self.change(device, kind, person);
        self.calm();
    }

    fn device_of(&mut self, person: Address) -> Option<Worker> {
        let mut devices = self.present();
        devices.retain(|&device| self.world.address(device) == person);
        self.world.pick(&devices)
    }
}
