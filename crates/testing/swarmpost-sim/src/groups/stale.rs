//! A story's change that was queued long ago, and the questions that devices ask.

use rand::RngExt;
use swarmpost_client::social::{Owed, Word};
use swarmpost_client::{Address, State, Tx};

use super::story::{Kind, Story};
use crate::Worker;

impl Story {
    /// An admin queues a change and a post while away. Meanwhile another changes the same person, or anybody else.
    pub(super) fn stale_change(&mut self) {
        let (Some(device), Some(person)) = (self.admin_device(), self.world.pick(&self.people)) else {
            return;
        };
        let (author, kind) = (self.world.address(device), self.kind_for(&person));
        if person == author || !self.changes.is_empty() {
            return self.rush();
        }
        self.world.set_online(device, false);
        self.away.insert(device);
        let Some(change) = self.queue(device, kind, person) else {
            self.away.clear();
            return self.rush();
        };
        let posts = self.posts.len();
        self.post(device);
        let mut own_post = self.posts.split_off(posts);

        let (mut is_touched, mut is_ousted) = (false, false);
        for _ in 0..self.world.random.random_range(1..=3) {
            let Some(other) = self.admin_device() else { break };
            let anybody = self.world.pick(&self.people).expect("there are people");
            let subject = if self.world.random.random_bool(0.5) { person } else { anybody };
            let (kind, before) = (self.kind_for(&subject), self.roll.clone());
            if subject == self.world.address(other) {
                continue;
            }
            self.change(other, kind, subject);
            let is_made = self.changes.contains_key(&subject);
            self.calm();
            is_touched |= subject == person && is_made && (kind == Kind::Add || before != self.roll);
            is_ousted |= !self.roll.admins.contains(&author);
        }

        // Unless it is expected here, the calm takes any change to that person for one that nobody asked for.
        let is_addition_safe = kind == Kind::Add && self.roll.members.contains(&person);
        if !is_ousted && (!is_touched || is_addition_safe) {
            self.expect(person, change);
            self.changes.entry(person).and_modify(|change| change.is_done = true);
        }
        own_post.iter_mut().filter(|_| kind == Kind::Remove).for_each(|post| _ = post.behind.insert(person));
        own_post.iter_mut().for_each(|post| post.barred.clone_from(&self.shut_out));
        self.posts.extend(own_post);
        self.away.clear();
        self.calm();
    }

    /// Has every device give up its held changes, or at times send its held posts. Returns whether any had some.
    pub(super) fn answer_questions(&mut self) -> bool {
        let mut is_answered = false;
        for device in self.present() {
            let group = self.group;
            if self.has_gone_back && self.world.look(device, |tx| tx.own_word(&group)) == Word::Asked {
                is_answered |= self.attempt(device, |tx| tx.vouch_for_group(&group)).is_some();
            }
            let mut owed = self.world.look(device, |tx| tx.owed(Some(&self.group)));
            owed.retain(|owed| owed.held);
            if !owed.is_empty() {
                self.release_posts(device, &owed);
                self.world.note(format_args!("{device:?} gives up {} held changes", owed.len()));
                let is_of_posts = |owed: &Owed| owed.text.starts_with("sending");
                let is_confirmed = owed.iter().all(is_of_posts) && self.world.random.random_bool(0.5);
                let answer = |tx: &Tx| {
                    if is_confirmed { tx.confirm_changes(&group) } else { tx.cancel_changes(&group) }
                };
                self.world.command(device, answer).expect("it has some");
                if owed.iter().any(is_of_posts) {
                    if !self.ever_out.contains(&self.world.address(device)) {
                        self.world
                            .fail(format!("held: {device:?} holds the posts of somebody who was never out"));
                    }
                    self.posts.retain_mut(|post| {
                        post.is_refused &= post.device != device || !is_confirmed;
                        let state = self.world.look(post.device, |tx| tx.entry(post.row)).state;
                        let is_given_up = post.device == device && !is_confirmed;
                        post.is_abandoned |= is_given_up && state == State::Abandoned;
                        !(is_given_up && state == State::Cancelled)
                    });
                }
                is_answered = true;
            }
        }
        is_answered
    }

    fn release_posts(&mut self, device: Worker, held: &[Owed]) {
        let people = held.iter().flat_map(|owed| &owed.people);
        let people: Vec<Address> =
            people.map(|text| self.world.look(device, |tx| tx.resolve_person(text))).collect();
        let author = self.world.address(device);
        for post in self.posts.iter_mut().filter(|post| post.author == author) {
            let waited = post.behind.len();
            post.behind.retain(|person| !people.contains(person));
            let is_saved = self.world.look(post.device, |tx| tx.entry(post.row)).state == State::Saved;
            if is_saved && post.behind.len() < waited && post.device == device && !post.is_copied {
                self.world.fail(format!("held: {:?} went while its removal was in question", post.id));
            }
        }
    }
}
