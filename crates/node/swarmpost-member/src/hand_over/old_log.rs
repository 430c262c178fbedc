//! Finding what a set-aside log has that its shard may lack. All of this blocks.

use std::collections::BTreeMap;

use bytes::Bytes;
use swarmpost_base::MailboxId;
use swarmpost_log::{Error, Log, Result};
use swarmpost_map::Epochs;
use swarmpost_replica::KIND_DATA;

use super::OldMail;
use crate::command::{Command, Lanes};
use crate::ledger;

const PARCEL_ITEMS_MAX: usize = 256;
const PARCEL_BYTES: usize = 128 << 10;

pub struct OldLog {
    log: Box<Log>,
    /// The indexes of the mail to hand over, newest first.
    wanted: Vec<u64>,
    /// The tags of the records that only this log is known to have, by their numbers.
    records: BTreeMap<(MailboxId, u32), [u8; 16]>,
}

impl OldLog {
    /// Reads back to where the log parted from the one with these `epochs`. Drops and expiries are met before their mail.
    pub fn new(log: Box<Log>, epochs: &Epochs) -> Result<Self> {
        let (snapshots, mut expired) = ledger::custody_and_expiry(&log.snapshot().data);
        let (mut shared, mut wanted, mut records) = (None, Vec::new(), BTreeMap::new());
        let mut dropped = BTreeMap::<_, Lanes<u64>>::new();
        let raise =
            |gone: &mut Lanes<u64>, to: Lanes<u64>| *gone = Lanes::from_fn(|lane| gone[lane].max(to[lane]));
        for index in (log.first_index()..=log.last_index()).rev() {
            if shared >= Some(index) {
                break;
            }
            match Command::decode(&command_at(&log, index)?) {
                Ok(Command::Mail(mail)) => {
                    let lane = mail.kind.lane();
                    let is_dropped =
                        dropped.get(&mail.mailbox).is_some_and(|through| mail.number <= through[lane]);
                    wanted.extend((index > expired[lane] && !is_dropped).then_some(index));
                }
                Ok(Command::Drop { mailbox, through }) => raise(dropped.entry(mailbox).or_default(), through),
                Ok(Command::Expire(through)) => raise(&mut expired, through),
                Ok(Command::Put { mailbox, put, .. } | Command::Copy { mailbox, put, .. }) if put.last => {
                    let id = put.record.id();
                    records.entry((mailbox, id.number)).or_insert(id.tag);
                }
                Ok(Command::Custody(own)) => _ = shared.get_or_insert(own.epochs.shared_with(epochs)),
                _ => {}
            }
        }
        // A log without epochs is an earlier release's, and may have lain here for any time.
        let shared = shared.or(snapshots.map(|own| own.epochs.shared_with(epochs))).unwrap_or(u64::MAX);
        wanted.retain(|index| *index > shared);
        Ok(Self { log, wanted, records })
    }

    pub fn is_spent(&self) -> bool {
        self.wanted.is_empty()
    }

    /// One parcel's worth.
    pub fn next_mail(&mut self) -> Result<Vec<OldMail>> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while let Some(index) = self.wanted.pop_if(|_| bytes < PARCEL_BYTES && all.len() < PARCEL_ITEMS_MAX) {
            let entry = command_at(&self.log, index)?;
            if let Ok(Command::Mail(mail)) = Command::decode(&entry) {
                let record = (mail.record, self.records.get(&(mail.mailbox, mail.record)).copied());
                all.push(OldMail { mailbox: mail.mailbox, record, item: mail.item(&entry) });
                bytes += entry.len();
            }
        }
        Ok(all)
    }
}

/// Empty for Raft's own entries, and for damaged ones.
fn command_at(log: &Log, index: u64) -> Result<Bytes> {
    match log.entry(index) {
        Ok(entry) if entry.kind == KIND_DATA => Ok(entry.data),
        Ok(_) | Err(Error::Damaged(_)) => Ok(Bytes::new()),
        Err(error) => Err(error),
    }
}
