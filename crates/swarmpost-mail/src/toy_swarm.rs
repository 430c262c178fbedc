//! Real stores and real envelopes, joined by mailboxes that are plain lists, so that each test chooses its own races.

#![allow(missing_docs)]

use std::cell::RefCell;
use std::collections::BTreeMap;

use rand::SeedableRng;
use swarmpost_base::{MailboxId, PublicKey, Random, WallTime};
use swarmpost_envelope::{Address, Content, GroupKeys, Identity, MailboxKeys, Message};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::{Item, ItemKind, Page};

use crate::social::InputError;
use crate::{Error, Result, Row, Store, Tx};

/// Each mailbox's heads, and how many of them have expired; and every part.
#[derive(Clone, Default)]
pub struct Swarm(RefCell<BTreeMap<MailboxId, (Vec<Item>, usize)>>, RefCell<Vec<Item>>);

impl Swarm {
    pub fn device(&self, seed: u8) -> Device<'_> {
        let mut random = Random::seed_from_u64(u64::from(seed) << 32 | self.0.borrow().len() as u64);
        let invite = TestNetwork::new(4, 1, 5, 1).invite;
        self.device_on(Store::in_memory(Identity::from_seed([seed; 32]), &invite, &mut random).unwrap())
    }

    pub fn device_on(&self, store: Store) -> Device<'_> {
        Device { address: store.identity().address(), store, swarm: self }
    }

    pub fn expire_everything(&self) {
        self.0.borrow_mut().values_mut().for_each(|(items, expired)| *expired = items.len());
    }

    /// The texts that anyone holding `keys` could open.
    pub fn readable_with(&self, keys: &GroupKeys) -> Vec<String> {
        let (mailboxes, keys) = (self.0.borrow(), MailboxKeys::Group(keys.clone()));
        let opened = mailboxes
            .values()
            .flat_map(|(items, _)| items)
            .flat_map(|item| swarmpost_envelope::open(&keys, item));
        let text =
            |content| if let Content::Chat { message, .. } = content { Some(message.text) } else { None };
        opened.filter_map(|opened| text(opened.content)).collect()
    }
}

pub struct Device<'a> {
    pub store: Store,
    pub address: Address,
    swarm: &'a Swarm,
}

impl Device<'_> {
    pub fn attempt<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> Result<T> {
        Ok(self.store.write(WallTime(0), work)?.0)
    }

    pub fn run<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> T {
        self.attempt(work).unwrap()
    }

    pub fn refusal<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> InputError {
        let Err(Error::Input(error)) = self.attempt(work) else { panic!("it was not turned down") };
        error
    }

    pub fn post(&self, to: &PublicKey, text: &str) {
        self.run(|tx| tx.post(to, Message::text(text), None));
    }

    pub fn texts(&self, conversation: &PublicKey) -> Vec<String> {
        let entries = self.run(|tx| tx.history(conversation, None, 1000));
        entries.into_iter().map(|entry| entry.message.text).collect()
    }

    /// Reads each mailbox once. Returns whether there was anything new.
    pub fn fetch(&self) -> bool {
        let mut news = false;
        for mailbox in self.run(|tx| tx.incoming().mailboxes()) {
            let (name, after) = (mailbox.mailbox, mailbox.cursor.number);
            let (items, expired) = self.swarm.0.borrow().get(&name).cloned().unwrap_or_default();
            let first = expired.max(after as usize);
            let (items, expired) = (items[first..].to_vec(), first as u64 - after);
            let page = Page { after, expired, items, end: true, ..Page::default() };
            news |= page.next() > after;
            self.run(|tx| tx.incoming().take_page(&name, &page));
        }
        self.run(|tx| {
            for mailbox in tx.downloading().mailboxes()? {
                while let Some(missing) = tx.downloading().next(&mailbox, Row(0))? {
                    let parts = self.swarm.1.borrow();
                    for (index, _) in missing.parts {
                        let part = parts
                            .iter()
                            .find(|part| (part.id, part.kind) == (missing.id, ItemKind::Part { index }));
                        tx.downloading().store_part(
                            missing.row,
                            index,
                            part.map(|part| &part.body[..]),
                            false,
                        )?;
                    }
                }
            }
            Ok(news)
        })
    }

    /// Sends what the engine would once the mailboxes had been read. Returns whether there was anything.
    pub fn send(&self) -> bool {
        self.run(|tx| {
            let reading: Vec<_> = tx.incoming().mailboxes()?.iter().map(|mailbox| mailbox.mailbox).collect();
            let mut sent = false;
            for mailbox in tx.outgoing().mailboxes()? {
                for upload in tx.outgoing().unsaved_parts(&mailbox, 1000)? {
                    let parcel = tx.outgoing().part_parcel(upload.place, upload.index)?.unwrap();
                    self.swarm.1.borrow_mut().push(parcel.item.clone());
                    tx.outgoing().mark_saved(&parcel)?;
                }
                let queued = tx.outgoing().ready_heads(&mailbox, 1000)?.into_iter();
                for (place, _) in queued.take_while(|(_, gated)| !gated || reading.contains(&mailbox)) {
                    let parcel = tx.outgoing().head_parcel(&mailbox, place)?.unwrap();
                    let held = |index| {
                        let name = (parcel.item.id, ItemKind::Part { index });
                        self.swarm.1.borrow().iter().any(|part| (part.id, part.kind) == name)
                    };
                    sent = true;
                    if matches!(parcel.item.kind, ItemKind::Head { parts } if !(0..parts).all(held)) {
                        tx.outgoing().upload_again(&parcel)?;
                        break;
                    }
                    self.swarm.0.borrow_mut().entry(mailbox).or_default().0.push(parcel.item.clone());
                    tx.outgoing().mark_saved(&parcel)?;
                }
            }
            Ok(sent)
        })
    }

    pub fn sync(&self) {
        while self.fetch() || self.send() {}
    }
}

pub fn sync_all(devices: &[&Device]) {
    (0..3).for_each(|_| devices.iter().for_each(|device| device.sync()));
}
