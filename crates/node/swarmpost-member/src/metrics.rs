//! What a member counts. None of it names a mailbox.

use std::time::Duration;

use swarmpost_onion::PeelError;
use swarmpost_wire::mail::{NotSaved, Refusal, Reply};
use swarmpost_wire::report::TURNED_AWAY;

/// Running totals since the node started.
#[derive(Default)]
pub struct Totals {
    pub onions: u64,
    pub receipts: u64,
    pub reads_started: u64,
    /// From their arrival until then.
    pub read_wait: Duration,
    pub onions_closed_in_queue: u64,
    pub clogs: u64,
    pub full_uplinks: u64,
    pub forwarded: u64,
    pub slow_readers_reset: u64,
    pub refused_no_quorum: u64,
    onions_unreadable: u64,
    onions_replayed: u64,
    sends_saved: u64,
    sends_refused: u64,
    sends_unknown: u64,
    items_served: u64,
    records_served: u64,
    refused_busy: u64,
    refused_mailbox_full: u64,
    refused_disk_full: u64,
    refused_other: u64,
    turned_away: u64,
}

impl Totals {
    pub fn count_unpeeled(&mut self, error: &PeelError) {
        *match error {
            PeelError::Unreadable => &mut self.onions_unreadable,
            PeelError::Replayed => &mut self.onions_replayed,
        } += 1;
    }

    pub fn count_reply(&mut self, reply: &Reply) {
        match reply {
            Reply::Sent { rest: None, .. } => self.sends_saved += 1,
            Reply::Sent { rest: Some(NotSaved::Unknown), .. } => self.sends_unknown += 1,
            Reply::Sent { rest: Some(NotSaved::Refused(refusal)), .. } => {
                self.sends_refused += 1;
                self.count_refusal(refusal);
            }
            Reply::Declined(refusal) => self.count_refusal(refusal),
            Reply::Page(page) => self.items_served += page.items.len() as u64,
            Reply::Part { body, .. } => self.items_served += u64::from(body.is_some()),
            Reply::Record(page) => self.records_served += u64::from(page.end),
            Reply::Probed(_)
            | Reply::Marks(_)
            | Reply::Unmarked(_)
            | Reply::Collected(_)
            | Reply::Found(_)
            | Reply::Dropped
            | Reply::RecordPut => {}
        }
    }

    fn count_refusal(&mut self, refusal: &Refusal) {
        self.turned_away += u64::from(matches!(
            refusal,
            Refusal::Busy { .. } | Refusal::DiskFull | Refusal::TooManyMailboxes | Refusal::RecordFull
        ));
        *match refusal {
            Refusal::NoQuorum => &mut self.refused_no_quorum,
            Refusal::Busy { .. } => &mut self.refused_busy,
            Refusal::MailboxFull => &mut self.refused_mailbox_full,
            Refusal::DiskFull => &mut self.refused_disk_full,
            _ => &mut self.refused_other,
        } += 1;
    }

    pub fn named(&self) -> [(&'static str, u64); 22] {
        [
            ("member_onions_total", self.onions),
            ("member_onions_unreadable_total", self.onions_unreadable),
            ("member_onions_replayed_total", self.onions_replayed),
            ("member_receipts_total", self.receipts),
            ("member_reads_started_total", self.reads_started),
            ("member_read_wait_microseconds_total", self.read_wait.as_micros() as u64),
            ("member_onions_closed_in_queue_total", self.onions_closed_in_queue),
            ("member_links_clogged_total", self.clogs),
            ("member_uplink_filled_total", self.full_uplinks),
            ("member_records_served_total", self.records_served),
            ("member_forwarded_total", self.forwarded),
            ("member_slow_readers_reset_total", self.slow_readers_reset),
            ("member_sends_saved_total", self.sends_saved),
            ("member_sends_refused_total", self.sends_refused),
            ("member_sends_unknown_total", self.sends_unknown),
            ("member_items_served_total", self.items_served),
            ("member_refused_no_quorum_total", self.refused_no_quorum),
            ("member_refused_busy_total", self.refused_busy),
            ("member_refused_mailbox_full_total", self.refused_mailbox_full),
            ("member_refused_disk_full_total", self.refused_disk_full),
            ("member_refused_other_total", self.refused_other),
            (TURNED_AWAY, self.turned_away),
        ]
    }
}
