//! Sharing out a disk that is filling fast.
//!
//! A quota does not protect the disk: a drop frees none of it, and anyone with the pass can make more mailboxes. So once
//! mail has taken half of a disk's room in a day or two, each mailbox gets an even share of half of the rest each day.
//! That would still fill it before anything expires, so the last of a disk that mail has taken goes far more slowly.
//! A leader whose own disk is smaller than most of the swarm's goes by theirs. Nothing is evicted, and the operator has days to revoke the pass.

use std::collections::BTreeMap;
use std::{mem, time::Duration};

use swarmpost_base::limits::{MESSAGE_BYTES_MAX, SWARM_MEMBERS_MAX};
use swarmpost_base::{MailboxId, Moment, NodeId};

const DAY: Duration = Duration::from_hours(24);
/// Shares are cut for at least this many mailboxes, so that the first few leave some for those to come.
const MAILBOXES_MIN: usize = 64;
/// Once only one part in this many is left of a disk, as small a part of that is shared out each day.
const LAST_PART: u64 = 16;
/// Asking the disk costs a system call.
const LOOK_GAP: Duration = Duration::from_millis(10);
const ASK_GAP: Duration = Duration::from_secs(1);
/// A worker whose mail has been refused for want of room tries again within this.
const RETURNS_WITHIN: Duration = Duration::from_secs(90);

/// A group's record has a share apart from its posts, so that a flooder can still be removed. Parts have one too,
/// so that a file which is too large for it keeps no text out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    Mail(MailboxId),
    Parts(MailboxId),
    Record(MailboxId),
}

/// How a node's disk stands.
pub struct Survey {
    pub room: u64,
    /// What the shards' logs take.
    pub logged: u64,
    pub mailboxes: usize,
    pub voters: Vec<NodeId>,
}

/// One for a node, over all the shards that it leads.
#[derive(Default)]
pub struct Ration {
    day_ends: Moment,
    today: Day,
    yesterday: Day,
    next_look: Moment,
    /// What each account may take today, while the disk is rationed.
    share_bytes: Option<u64>,
    is_nearly_full: bool,
    /// What each has taken of that.
    taken: BTreeMap<Account, u64>,
    /// Until when the last that was refused is taken to be waiting.
    awaited_until: Moment,
    /// The members to ask for their room, once a quarter of this disk's has gone.
    fellows: Vec<NodeId>,
    next_question: Moment,
    /// How much more room than this disk each had, when it last said. Mail fills all alike, so that lasts.
    surpluses: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Copy, Default)]
struct Day {
    most_room: u64,
    least_logged: Option<u64>,
    proposed_bytes: u64,
}

impl Ration {
    pub fn review(&mut self, now: Moment, survey: impl FnOnce() -> Option<Survey>) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_GAP;
        if now >= self.day_ends {
            let ended = mem::take(&mut self.today);
            self.yesterday = if now - self.day_ends < DAY { ended } else { Day::default() };
            self.day_ends = now + DAY;
            self.taken.clear();
        }
        let Some(Survey { room, logged, mailboxes, voters }) = survey() else { return };
        self.today.most_room = self.today.most_room.max(room);
        let least_logged =
            *self.today.least_logged.insert(self.today.least_logged.unwrap_or(logged).min(logged));
        let most_room = self.today.most_room.max(self.yesterday.most_room);
        let grown = logged - least_logged.min(self.yesterday.least_logged.unwrap_or(logged));
        // What another program writes here takes nothing from the other members' disks.
        let is_mail = grown > (most_room - room) / 2;
        let surplus = self.surplus_of_most(&voters);
        // This needs no history, so neither a restart nor a slow flood gets round it.
        let is_nearly_full = |room| logged > MESSAGE_BYTES_MAX as u64 && room < logged / (LAST_PART - 1);
        self.fellows = if room < most_room / 4 * 3 || is_nearly_full(room) { voters } else { Vec::new() };
        let (room, most_room) = (room.saturating_add(surplus), most_room.saturating_add(surplus));
        let has_halved = room < most_room / 2 && is_mail;
        // Shards that move here take room too, and are no flood. Each of a swarm's members may lead a part of one.
        let proposed = self.today.proposed_bytes + self.yesterday.proposed_bytes;
        let is_flood = proposed > MESSAGE_BYTES_MAX as u64 && proposed * SWARM_MEMBERS_MAX as u64 > room;
        self.is_nearly_full = is_nearly_full(room);
        let part = if self.is_nearly_full { Some(LAST_PART) } else { (has_halved && is_flood).then_some(2) };
        self.share_bytes = part.map(|part| room / part / mailboxes.max(MAILBOXES_MIN) as u64);
    }

    /// Whether mail has taken all but the [last part](LAST_PART) of the disk.
    pub fn is_nearly_full(&self) -> bool {
        self.is_nearly_full
    }

    /// What a majority of `voters` has at least. One that has not said is taken to have none.
    fn surplus_of_most(&self, voters: &[NodeId]) -> u64 {
        let mut surpluses: Vec<_> =
            voters.iter().map(|voter| self.surpluses.get(voter).copied().unwrap_or(0)).collect();
        surpluses.sort_unstable();
        surpluses.into_iter().nth_back(voters.len() / 2).unwrap_or(0)
    }

    /// Those who should now be asked for their room. Nobody is while no request comes.
    pub fn take_questions(&mut self, now: Moment) -> Vec<NodeId> {
        if self.fellows.is_empty() || now < self.next_question {
            return Vec::new();
        }
        self.next_question = now + ASK_GAP;
        mem::take(&mut self.fellows)
    }

    /// `member` has `theirs` left, and this disk `own`.
    pub fn hear_room(&mut self, member: NodeId, theirs: u64, own: u64) {
        self.surpluses.insert(member, theirs.saturating_sub(own));
    }

    pub fn forget(&mut self, member: NodeId) {
        self.surpluses.remove(&member);
    }

    pub fn allows(&mut self, account: Account, bytes: u64) -> bool {
        let fits =
            self.share_bytes.is_none_or(|share| self.taken.get(&account).unwrap_or(&0) + bytes <= share);
        if !fits {
            // Each request is reviewed first, so the next look is as good as now.
            self.awaited_until = self.next_look + RETURNS_WITHIN;
        }
        fits
    }

    /// Those who wait try too seldom for a count of refusals to show it.
    pub fn keeps_mail_waiting(&self, now: Moment) -> bool {
        self.share_bytes.is_some() && now < self.awaited_until
    }

    pub fn charge(&mut self, account: Account, bytes: u64) {
        self.today.proposed_bytes += bytes;
        if self.share_bytes.is_some() {
            *self.taken.entry(account).or_default() += bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::PublicKey;

    use super::*;

    const GB: u64 = 1 << 30;

    fn mailbox(number: u8) -> MailboxId {
        MailboxId(PublicKey([number; 32]))
    }

    /// After a day on which this node proposed so much, and a disk's 50 GB of room became 20.
    fn after(proposed_bytes: u64) -> Ration {
        let mut ration = Ration::default();
        ration.review(Moment(1), || {
            Some(Survey { room: 50 * GB, logged: 0, mailboxes: 200, voters: Vec::new() })
        });
        ration.charge(Account::Mail(mailbox(1)), proposed_bytes);
        ration.review(Moment(1) + DAY, || {
            Some(Survey { room: 20 * GB, logged: 30 * GB, mailboxes: 200, voters: Vec::new() })
        });
        ration
    }

    #[test]
    fn a_disk_that_something_else_has_filled_is_not_rationed() {
        assert!(after(GB).allows(Account::Mail(mailbox(1)), GB));
        assert!(!after(5 * GB).allows(Account::Mail(mailbox(1)), GB));
    }

    #[test]
    fn a_flood_to_every_mailbox_leaves_room_until_its_first_day_expires_though_each_day_has_a_new_leader() {
        let (mut room, disk) = (100 * GB, 100 * GB);
        for _ in 0..16 {
            let (mut ration, mut now) = (Ration::default(), Moment(1));
            for account in (0..200)
                .map(mailbox)
                .flat_map(|to| [Account::Mail(to), Account::Parts(to), Account::Record(to)])
            {
                loop {
                    now = now + LOOK_GAP;
                    ration.review(now, || {
                        Some(Survey { room, logged: disk - room, mailboxes: 200, voters: Vec::new() })
                    });
                    let bytes = 128 << 10;
                    if room < bytes || !ration.allows(account, bytes) {
                        break;
                    }
                    ration.charge(account, bytes);
                    room -= bytes;
                }
            }
        }
        assert!(room > GB / 4, "{room}");
    }

    #[test]
    fn refused_mail_is_taken_to_wait_until_its_sender_gives_up_or_there_is_room() {
        let (mut ration, after_seconds) =
            (after(30 * GB), |count| Moment(1) + DAY + Duration::from_secs(count));
        assert!(ration.allows(Account::Parts(mailbox(1)), 1) && !ration.keeps_mail_waiting(after_seconds(0)));
        assert!(!ration.allows(Account::Parts(mailbox(1)), GB));
        assert_eq!(
            [0, 89, 91].map(|count| ration.keeps_mail_waiting(after_seconds(count))),
            [true, true, false]
        );
        ration.review(after_seconds(1), || {
            Some(Survey { room: 90 * GB, logged: 30 * GB, mailboxes: 200, voters: Vec::new() })
        });
        assert!(!ration.keeps_mail_waiting(after_seconds(1)));
    }

    #[test]
    fn a_group_whose_posts_have_used_its_share_can_still_change_its_record() {
        let (mut ration, share) = (after(30 * GB), 20 * GB / 400);
        assert!(ration.allows(Account::Mail(mailbox(1)), share));
        ration.charge(Account::Mail(mailbox(1)), share);
        assert!(!ration.allows(Account::Mail(mailbox(1)), 1));
        assert!(ration.allows(Account::Record(mailbox(1)), share));
        assert!(ration.allows(Account::Mail(mailbox(2)), share));
    }
}
