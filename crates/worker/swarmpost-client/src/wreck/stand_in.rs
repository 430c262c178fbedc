//! Fills a home and empties it again without a network, so that hundreds of damaged copies can each be tried.
//!
//! It keeps none of a swarm's rules. The protocol is tested in the simulator.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rand::SeedableRng;
use swarmpost_base::{MailboxId, PublicKey, Random, WallTime};
use swarmpost_envelope::{Address, Identity, Message};
use swarmpost_mail::Way;
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Item, ItemKind, Op, Page, Reply, Request};

use crate::social::InputError;
use crate::{Error, Result, Store, Tx};

/// Each mailbox's heads, and how many of them have expired; every part; and each mailbox's record.
#[derive(Clone, Default)]
pub struct Swarm(
    RefCell<BTreeMap<MailboxId, (Vec<Item>, usize)>>,
    RefCell<Vec<Item>>,
    RefCell<BTreeMap<MailboxId, Held>>,
);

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

    fn store(&self, mailbox: MailboxId, head: Item) {
        self.0.borrow_mut().entry(mailbox).or_default().0.push(head);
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

    /// Reads each mailbox once. Returns whether there was anything new.
    pub fn fetch(&self) -> bool {
        let mut news = self.keep_groups();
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
            while let Some(missing) = tx.downloading().oldest()? {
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
            Ok(news)
        })
    }

    /// Sends what the engine would once the mailboxes had been read. Returns whether there was anything.
    pub fn send(&self) -> bool {
        self.run(|tx| {
            let mut sent = false;
            for mailbox in tx.outgoing().mailboxes()? {
                if tx.outgoing().way(&mailbox)? != Way::Open {
                    continue;
                }
                for question in tx.outgoing().questions(&mailbox)? {
                    tx.outgoing().take_answer(&question, None)?;
                }
                for upload in tx.outgoing().unsaved_parts(&mailbox, 1000)? {
                    let parcel = tx.outgoing().part_parcel(upload.place, upload.index)?.unwrap();
                    self.swarm.1.borrow_mut().push(parcel.item.clone());
                    tx.outgoing().mark_saved(&parcel)?;
                }
                for place in tx.outgoing().ready_heads(&mailbox, 1000)? {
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
                    self.swarm
                        .store(tx.outgoing().request(&mailbox, &[], true)?.0.mailbox, parcel.item.clone());
                    tx.outgoing().mark_saved(&parcel)?;
                }
            }
            Ok(sent)
        })
    }

    /// Takes one step with each group's record, and sends notices. Returns whether there was anything to do.
    fn keep_groups(&self) -> bool {
        self.run(|tx| {
            let mut records = self.swarm.2.borrow_mut();
            let names = tx.jobs().tasks(100)?;
            for (name, _) in &names {
                let Some(task) = tx.jobs().task(*name)? else { continue };
                let Request { mailbox, op } = &task.request;
                let held = records.entry(*mailbox).or_default();
                let reply = match op {
                    Op::GetRecord(known) => {
                        tx.jobs().take_record(&task, held.pages(known, 0).collect())?;
                        continue;
                    }
                    Op::PutRecord(put) | Op::PutIn(_, put) => {
                        match held.check(mailbox, put, task.key.as_ref().map(|key| key.public())) {
                            Ok(next) => {
                                *held = next;
                                Reply::RecordPut
                            }
                            Err(error) => Reply::Declined(error.into()),
                        }
                    }
                    Op::Send(items) => {
                        self.swarm.store(*mailbox, items[0].clone());
                        Reply::Sent { saved: 1, rest: None }
                    }
                    other => panic!("{other:?}"),
                };
                tx.jobs().take_reply(&task, &reply)?;
            }
            Ok(!names.is_empty())
        })
    }

    pub fn sync(&self) {
        while self.fetch() || self.send() {}
    }
}

pub fn sync_all(devices: &[&Device]) {
    (0..3).for_each(|_| devices.iter().for_each(|device| device.sync()));
}
