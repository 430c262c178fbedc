//! A ledger's mailboxes. None is ever forgotten, since a cursor stays valid however long its mailbox has been empty.
//!
//! Anyone with the pass can write to made-up keys, so an empty mailbox is put to rest: only its counts are kept.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::{Index, IndexMut};

use swarmpost_base::MailboxId;

use super::{Mailbox, Sequence};
use crate::clock::ShardTime;
use crate::command::{LANES, Lanes};

/// Each mailbox has a place for good, which names it in the index. Indexing by place is for those that are awake.
#[derive(Default)]
pub struct Table {
    /// By place.
    awake: Vec<Option<Box<Mailbox>>>,
    /// Of those that are awake. It is only looked up, so its order changes nothing.
    places: HashMap<MailboxId, u32>,
    /// Sorted by key.
    resting: Vec<Resting>,
}

struct Resting {
    id: MailboxId,
    place: u32,
    gone: Lanes<u32>,
    dropped: Lanes<u32>,
}

const _: () = assert!(size_of::<Resting>() <= 52);

impl Table {
    /// Gives them their places in order.
    pub fn of(mailboxes: Vec<Mailbox>) -> Self {
        let places = mailboxes.iter().map(|mailbox| mailbox.id).zip(0..).collect();
        Self { awake: mailboxes.into_iter().map(|it| Some(it.into())).collect(), places, resting: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.awake.len()
    }

    /// A mailbox, and its place.
    pub fn get(&self, id: &MailboxId) -> Option<(u32, Cow<'_, Mailbox>)> {
        match self.awake_place(id) {
            Some(place) => Some((place, Cow::Borrowed(&self[place]))),
            None => self
                .find_resting(id)
                .map(|at| &self.resting[at])
                .map(|it| (it.place, Cow::Owned(it.mailbox()))),
        }
    }

    /// A mailbox that holds an item or a record is always awake.
    pub fn awake_place(&self, id: &MailboxId) -> Option<u32> {
        self.places.get(id).copied()
    }

    /// The place of a mailbox, which is woken or made if need be.
    pub fn wake(&mut self, id: MailboxId) -> u32 {
        if let Some(place) = self.awake_place(&id) {
            return place;
        }
        let (place, mailbox) = match self.find_resting(&id).map(|at| self.resting.remove(at)) {
            Some(resting) => (resting.place, resting.mailbox()),
            None => (self.len() as u32, Mailbox::new(id)),
        };
        self.places.insert(id, place);
        self.awake.resize_with(self.len().max(place as usize + 1), || None);
        self.awake[place as usize] = Some(mailbox.into());
        place
    }

    /// Puts to rest the empty mailboxes that the index has as they are.
    pub fn rest(&mut self, time: ShardTime, quota: u64) {
        let spent = self.awake().filter_map(|(place, mailbox)| Resting::of(place, mailbox, time, quota));
        let spent = Vec::from_iter(spent);
        if spent.is_empty() {
            return;
        }
        for Resting { id, place, .. } in &spent {
            self.awake[*place as usize] = None;
            self.places.remove(id);
        }
        self.places.shrink_to_fit();
        self.resting.reserve_exact(spent.len());
        self.resting.extend(spent);
        self.resting.sort_by_key(|resting| resting.id);
    }

    /// Those that are awake, in the order of their places.
    pub fn awake(&self) -> impl Iterator<Item = (u32, &Mailbox)> {
        (0..).zip(&self.awake).filter_map(|(place, mailbox)| Some((place, mailbox.as_deref()?)))
    }

    pub fn awake_mut(&mut self) -> impl Iterator<Item = (u32, &mut Mailbox)> {
        (0..).zip(&mut self.awake).filter_map(|(place, mailbox)| Some((place, mailbox.as_deref_mut()?)))
    }

    pub fn all(&self) -> impl Iterator<Item = Cow<'_, Mailbox>> {
        let resting = self.resting.iter().map(|resting| Cow::Owned(resting.mailbox()));
        self.awake().map(|(_, mailbox)| Cow::Borrowed(mailbox)).chain(resting)
    }

    fn find_resting(&self, id: &MailboxId) -> Option<usize> {
        self.resting.binary_search_by_key(id, |resting| resting.id).ok()
    }
}

impl Index<u32> for Table {
    type Output = Mailbox;

    fn index(&self, place: u32) -> &Mailbox {
        self.awake[place as usize].as_ref().expect("it has been woken")
    }
}

impl IndexMut<u32> for Table {
    fn index_mut(&mut self, place: u32) -> &mut Mailbox {
        self.awake[place as usize].as_mut().expect("it has been woken")
    }
}

impl Resting {
    /// `None` if the mailbox has more to remember.
    fn of(place: u32, mailbox: &Mailbox, time: ShardTime, quota: u64) -> Option<Self> {
        let Mailbox { id, lanes, last_claimed_part, unclaimed, lease, lapses, dropped, changed } = mailbox;
        let is_spent = |lane: &Sequence| {
            lane.gone == lane.last
                && lane.recent.is_empty()
                && lane.forgiven == 0
                && u32::try_from(lane.last).is_ok()
        };
        let is_idle = !changed
            && lease.is_none()
            && lapses.is_empty()
            && dropped.is_slight(quota)
            && unclaimed.bytes_at(time) == 0
            && *last_claimed_part <= lanes.bulk.gone
            && LANES.into_iter().all(|lane| is_spent(&lanes[lane]));
        is_idle.then(|| Self {
            id: *id,
            place,
            gone: Lanes::from_fn(|lane| lanes[lane].gone as u32),
            dropped: Lanes::from_fn(|lane| lanes[lane].dropped as u32),
        })
    }

    fn mailbox(&self) -> Mailbox {
        let lanes = Lanes::from_fn(|lane| {
            let (gone, dropped) = (self.gone[lane].into(), self.dropped[lane].into());
            Sequence { last: gone, gone, dropped, ..Sequence::default() }
        });
        Mailbox { lanes, ..Mailbox::new(self.id) }
    }
}
