//! A story's last chapter: somebody who comes and goes, or a restore of the whole network.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use swarmpost_client::social::Word;

use super::story::{Kind, Story};
use crate::Worker;
use crate::ledger::Verdict;

/// Time for restored nodes to take up the new history.
const RESTART_TIME: Duration = Duration::from_secs(30);

/// A merge can make another admin, who is asked in their turn.
const VOUCHING_ROUNDS: usize = 4;

impl Story {
    /// Somebody is removed and added many times, at times unseen, and the group takes a name that every worker has
    /// given to a contact. They then restore from the phrase, perhaps with their invitations dropped.
    pub(super) fn comings_and_goings(&mut self) {
        let outsiders =
            Vec::from_iter(self.people.iter().copied().filter(|one| !self.roll.admins.contains(one)));
        let Some(person) = self.world.pick(&outsiders) else { return self.rush() };
        let own =
            Vec::from_iter(self.devices.iter().copied().filter(|&one| self.world.address(one) == person));
        for _ in 0..self.world.random.random_range(2..14) {
            let Some(admin) = self.admin_device().filter(|_| self.world.failure.is_none()) else { return };
            self.away.clear();
            if self.world.random.random_bool(0.3) {
                own.iter().for_each(|&device| self.world.set_online(device, false));
                self.away.extend(&own);
            }
            // Another's coming or going moves the next membership to another leaf.
            let other = self.world.pick(&outsiders).expect("there is one");
            let subject = if self.world.random.random_bool(0.75) { person } else { other };
            let kind = if self.roll.members.contains(&subject) { Kind::Remove } else { Kind::Add };
            self.change(admin, kind, subject);
            self.post(admin);
            self.calm();
        }
        let (group, name) = (self.group, self.world.random.random_range(0..self.people.len()).to_string());
        if let Some(admin) = self.admin_device() {
            // Only a device that has been restored, and so has no contacts, lets its owner choose that name.
            let admin = self.restore_from_phrase(admin);
            self.world.sync(&[admin]);
            self.attempt(admin, |tx| tx.rename_group(&group, &name));
            self.namers.insert(self.world.address(admin));
        }
        if self.away.is_empty() && self.world.random.random_bool(0.5) {
            self.drop_mail(own[0]);
        }
        self.restore_from_phrase(own[0]);
        self.calm();
        self.away.clear();
        self.calm();
    }

    /// Every node is restored to before a removal that only its admin saw. Members post before that one is back.
    pub(super) fn declared_loss(&mut self) {
        let Some(admin) = self.admin_device() else { return };
        let author = self.world.address(admin);
        let others = Vec::from_iter(self.roll.members.iter().copied().filter(|one| *one != author));
        let Some(ousted) = self.world.pick(&others).filter(|_| self.changes.is_empty()) else {
            return self.rush();
        };
        let backup = self.world.backup_everything();
        self.world.disconnect_workers();
        self.away = self.devices.iter().copied().filter(|&device| device != admin).collect();
        self.change(admin, Kind::Remove, ousted);
        self.calm();
        self.restore_network(&backup);

        for device in std::mem::take(&mut self.away) {
            self.post(device);
            if self.world.random.random_bool(0.7) {
                self.world.sync(&[device]);
            }
        }
        self.world.sync(&[admin]);
        self.vouch();
    }

    pub(super) fn restore_network(&mut self, backup: &crate::losses::NetworkBackup) {
        self.world.disconnect_workers();
        self.world.note(format_args!("restore the network"));
        // The ledger has the tags of the posts that the checks have read, and not their IDs.
        self.world.ledger.mailboxes.clear();
        self.world.restore_everything(backup);
        self.world.start_new_history();
        self.world.run(RESTART_TIME);
        self.posts.clear();
    }

    /// Once every device has connected, each admin who is asked gives their word on one. Some devices drop their mail meanwhile.
    pub(super) fn vouch(&mut self) {
        let (group, mut vouched) = (self.group, BTreeSet::new());
        for _ in 0..VOUCHING_ROUNDS {
            self.world.sync(&self.present());
            for device in self.present() {
                let is_asked = self.world.look(device, |tx| tx.own_word(&group)) == Word::Asked;
                if is_asked && vouched.insert(self.world.address(device)) {
                    self.attempt(device, |tx| tx.vouch_for_group(&group));
                } else if self.world.random.random_bool(0.1) {
                    self.drop_mail(device);
                }
            }
        }
        self.calm();
    }

    /// No name that a worker gave to a contact leads to the group, unless they gave it that name themselves.
    pub(super) fn check_names(&self) -> Verdict {
        for device in
            self.present().into_iter().filter(|&one| !self.namers.contains(&self.world.address(one)))
        {
            let leads_there = |name: &usize| {
                self.world
                    .look(device, |tx| Ok(tx.resolve(&name.to_string()).is_ok_and(|key| key == self.group)))
            };
            // The names of a worker who has never had a group are on no list.
            let has_list = self.listed.contains(&self.world.address(device));
            if let Some(name) = (0..self.people.len()).find(leads_there).filter(|_| has_list) {
                return Err(format!("names: on {device:?}, {name} leads to the group"));
            }
        }
        Ok(())
    }

    fn drop_mail(&mut self, device: Worker) {
        self.world.sync(&[device]);
        self.world.with_engine(device, |engine, _| engine.drop_fetched());
        self.world.wait_for("a drop", Duration::from_secs(60), |world| {
            world.engine(device).is_dropped().is_ok_and(|is_dropped| is_dropped)
        });
    }
}
