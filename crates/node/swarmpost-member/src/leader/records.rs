//! The leader's decisions on mailboxes' records: which change is taken, how much room each has, and when one lapses.

use std::time::Duration;

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Refusal, Reply};
use swarmpost_wire::record::{LEASE, Put};

use super::{Desk, Verdict};
use crate::clock::ShardTime;
use crate::command::Command;
use crate::ledger::Lease;

/// What the records of one shard may reserve together. They must fit in its snapshot, beside its counters.
const SHARD_BYTES_MAX: u64 = 128 << 20;
/// More room, which is handed out so slowly that a flood takes longer than a lease to use it up. Without it, a minute's flood
/// would keep new groups out for as long as that lease.
const SPARE_BYTES_MAX: u64 = 32 << 20;
const _: () =
    assert!(SHARD_BYTES_MAX + SPARE_BYTES_MAX <= swarmpost_replica::SNAPSHOT_BYTES_MAX as u64 * 5 / 8);
/// Each [`HEADROOM_BYTES`] of it costs this long, and `n²` seconds once `n` steps are in use.
const SPARE_WAIT_MIN: Duration = Duration::from_secs(60);
const SPARE_STEP_BYTES: u64 = 256 * 1024;
/// A record reserves twice its size and this much, so that in a full shard it can still change, or be replaced whole.
const HEADROOM_BYTES: u64 = 4096;
/// A put that changes nothing is logged only if the lease is older than this.
const RENEWAL_AGE_MIN: Duration = Duration::from_hours(24);
/// How finely leases are timed. A shard that holds only records stamps this often.
pub const LEASE_STEP: Duration = Duration::from_hours(12);

impl Desk<'_> {
    /// The last in the log, committed or not.
    pub(super) fn lease(&self, mailbox: &MailboxId) -> Option<&Lease> {
        self.leader.draft.lease(mailbox).or_else(|| self.ledger.lease(mailbox))
    }

    /// The last in the log, committed or not.
    pub(super) fn held(&self, mailbox: &MailboxId) -> &Held {
        self.leader.draft.lease(mailbox).map_or_else(|| self.ledger.held(mailbox), |lease| &lease.held)
    }

    pub(super) fn judge_put(&mut self, mailbox: &MailboxId, put: &Put, signer: Option<PublicKey>) -> Verdict {
        match self.held(mailbox).check(mailbox, put, signer) {
            Err(error) => Verdict::OnCommit(Reply::Declined(error.into())),
            Ok(next) => self.take_put(mailbox, put, next),
        }
    }

    /// `held` is what `put` makes of the record.
    pub(super) fn take_put(&mut self, mailbox: &MailboxId, put: &Put, held: Held) -> Verdict {
        match self.propose_put(mailbox, put, held) {
            Ok(()) => Verdict::OnCommit(Reply::RecordPut),
            Err(refusal) => Verdict::Now(Reply::Declined(refusal)),
        }
    }

    fn propose_put(&mut self, mailbox: &MailboxId, put: &Put, held: Held) -> Result<(), Refusal> {
        let (at, lease) = (self.time(), self.lease(mailbox));
        if lease.is_some_and(|lease| lease.held == held && at - lease.renewed < RENEWAL_AGE_MIN) {
            return Ok(());
        }
        let put = |at, reserved| Command::Put { mailbox: *mailbox, at, reserved, put: Box::new(put.clone()) };
        self.propose_record(mailbox, held, put).map(|()| self.note_change(mailbox))
    }

    /// Finds room for `held`, and logs the `command` that brings it about.
    pub(super) fn propose_record(
        &mut self,
        mailbox: &MailboxId,
        held: Held,
        command: impl FnOnce(ShardTime, u64) -> Command<'static>,
    ) -> Result<(), Refusal> {
        let (at, lease) = (self.time(), self.lease(mailbox));
        let (had, bytes) = (lease.map_or(0, |lease| lease.reserved), held.bytes() as u64);
        let wanted = 2 * bytes + HEADROOM_BYTES;
        let (needed, in_use) = (if had == 0 { wanted } else { bytes }, self.reserved());
        let offered = wanted.min(had + SHARD_BYTES_MAX.saturating_sub(in_use));
        let reserved = offered.max(needed);
        if offered < needed && !self.has_waited_for_spare_room(in_use, needed - had) {
            return Err(Refusal::RecordFull);
        }
        if !self.replicas.has_room(self.now, self.shard) {
            return Err(Refusal::DiskFull);
        }
        let command = command(at, reserved);
        // A copy was paid for where it was first put.
        if matches!(command, Command::Put { .. }) {
            self.pay_if_new(mailbox)?;
        }
        let index = self.propose(&command)?;
        if held.is_lock() {
            self.leader.depositor.note_lock(index);
        }
        self.leader.draft.note_lease(index, *mailbox, Lease { held, reserved, renewed: at });
        if offered < needed {
            self.leader.spare_room_since = Some(at);
        }
        Ok(())
    }

    fn has_waited_for_spare_room(&mut self, in_use: u64, bytes: u64) -> bool {
        let (now, spare_in_use) = (self.time(), (in_use + bytes).saturating_sub(SHARD_BYTES_MAX));
        let price = SPARE_WAIT_MIN + Duration::from_secs((spare_in_use / SPARE_STEP_BYTES).pow(2));
        let waited = now - *self.leader.spare_room_since.get_or_insert(now);
        spare_in_use <= SPARE_BYTES_MAX && waited >= price * bytes.div_ceil(HEADROOM_BYTES) as u32
    }

    fn reserved(&self) -> u64 {
        self.leader.draft.leases().fold(self.ledger.reserved(), |sum, (mailbox, lease)| {
            sum + lease.reserved - self.ledger.lease(mailbox).map_or(0, |applied| applied.reserved)
        })
    }

    /// Forgets the records whose leases have run out.
    pub(super) fn end_leases(&mut self) -> Result<(), Refusal> {
        let (now, ledger) = (self.time(), self.ledger);
        if now < self.leader.next_lease_review {
            return Ok(());
        }
        for (mailbox, lease) in ledger.leases() {
            // The pieces of a first record wait for the last as long as a file's parts do.
            let life = if lease.held.record().is_some() { LEASE } else { self.rules().retention };
            // Without its lock, a mailbox would be open again to whoever was shut out.
            let is_lasting = lease.held.is_lock();
            if now - lease.renewed > life + RENEWAL_AGE_MIN
                && !is_lasting
                && self.leader.draft.tail(&mailbox).is_none()
            {
                let index = self.propose(&Command::Lapse(mailbox))?;
                self.leader.draft.note_lease(index, mailbox, Lease::default());
            }
        }
        self.leader.next_lease_review = now + LEASE_STEP;
        Ok(())
    }
}
