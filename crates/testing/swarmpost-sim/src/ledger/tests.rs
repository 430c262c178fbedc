//! Each check fails on a planted violation.

use swarmpost_base::PublicKey;
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, Entry, HardState, Log, Snapshot};

use swarmpost_map::testing::TestNetwork;

use super::*;
use crate::{copies::Image, maps::Maps};

const MAILBOX: MailboxId = MailboxId(PublicKey([1; 32]));
const A: MessageId = MessageId([0xA; 16]);
const B: MessageId = MessageId([0xB; 16]);
const RETENTION_SECONDS: u64 = 100;

/// A disk whose log was given these IDs for index 1, each overriding the last.
fn disk(ids: &[MessageId], syncs: bool) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let (snapshot, state) = (Snapshot::default(), HardState::default());
    let mut log =
        Log::create(disk.shared(), "groups/0", Config::default(), 0, snapshot, state.clone()).unwrap();
    for (id, term) in ids.iter().zip(1..) {
        log.append(&[Entry { index: 1, term, kind: 0, data: id.0.to_vec().into() }], state.clone()).unwrap();
    }
    if syncs {
        log.begin_sync().unwrap()().unwrap();
    }
    disk
}

fn acknowledge(ledger: &mut Ledger, id: MessageId, second: u64, third_disk: MemoryDisk) -> Verdict {
    let disks = [disk(&[id], true), disk(&[id], true), third_disk].map(|disk| vec![Image::of(&disk)]);
    let network = TestNetwork::new(4, 1, 5, 1).network;
    ledger.attempt(MAILBOX, id, 1, Some(7), Duration::from_secs(second));
    ledger.saved(
        MAILBOX,
        id,
        &Witness {
            time: Duration::from_secs(second),
            network,
            disks: disks.into(),
            undermined: 0,
            given_up: Vec::new(),
        },
    )
}

/// A was saved at second 1, and B at second 2.
fn two_saved() -> Ledger {
    let mut ledger = Ledger::new(Duration::from_secs(RETENTION_SECONDS));
    acknowledge(&mut ledger, A, 1, disk(&[A], true)).unwrap();
    acknowledge(&mut ledger, B, 2, disk(&[B], true)).unwrap();
    ledger
}

/// A page that reaches the end.
fn page(ledger: &mut Ledger, second: u64, after: u64, expired: u64, ids: &[MessageId]) -> Verdict {
    let messages: Vec<_> = ids.iter().map(|id| (*id, Some(7))).collect();
    ledger.page(
        MAILBOX,
        &Reading { after, expired, messages: &messages, end: true, time: Duration::from_secs(second) },
    )
}

#[track_caller]
fn assert_broken(verdict: Verdict, words: &str) {
    assert!(verdict.as_ref().is_err_and(|why| why.contains(words)), "{verdict:?}");
}

#[test]
fn a_faithful_history_passes() {
    let mut ledger = two_saved();
    page(&mut ledger, 3, 0, 0, &[A]).unwrap();
    page(&mut ledger, 9, 1, 0, &[B]).unwrap();
    page(&mut ledger, RETENTION_SECONDS + 1, 0, 1, &[B]).unwrap();
    ledger.check_complete(MAILBOX, Duration::from_secs(RETENTION_SECONDS + 1)).unwrap();
}

#[test]
fn a_copy_that_is_unsynced_or_overridden_does_not_count() {
    assert_broken(acknowledge(&mut two_saved(), A, 3, disk(&[A], false)), "2 fsynced copies");
    assert_broken(acknowledge(&mut two_saved(), A, 3, disk(&[A, B], true)), "2 fsynced copies");
}

#[test]
fn a_wrong_order_a_repeat_or_a_stranger_is_caught() {
    assert_broken(page(&mut two_saved(), 3, 0, 0, &[B, A]), "order of their saving");
    assert_broken(page(&mut two_saved(), 3, 0, 0, &[A, B, A]), "at both");
    assert_broken(page(&mut two_saved(), 3, 0, 0, &[MessageId([0; 16])]), "never sent");
    let mut ledger = two_saved();
    page(&mut ledger, 3, 0, 0, &[A]).unwrap();
    assert_broken(page(&mut ledger, 3, 0, 0, &[B]), "is now");
}

#[test]
fn a_stale_end_or_a_loss_is_caught() {
    let mut ledger = two_saved();
    page(&mut ledger, 9, 0, 0, &[A]).unwrap();
    assert_broken(ledger.check_complete(MAILBOX, Duration::from_secs(9)), "is lost");
    assert_broken(page(&mut ledger, 9, 1, 0, &[B]), "ended the mailbox at 1");
}

#[test]
fn early_expiry_is_caught() {
    assert_broken(page(&mut two_saved(), RETENTION_SECONDS, 0, 1, &[B]), "called expired");
}

#[test]
fn a_refused_or_changed_message_is_caught() {
    let mut ledger = Ledger::new(Duration::from_secs(RETENTION_SECONDS));
    ledger.attempt(MAILBOX, A, 1, Some(7), Duration::ZERO);
    ledger.attempt(MAILBOX, B, 1, Some(8), Duration::ZERO);
    ledger.refused(MAILBOX, A).unwrap();
    assert_broken(page(&mut ledger, 1, 0, 0, &[A]), "was refused");
    assert_broken(page(&mut ledger, 1, 0, 0, &[B]), "changed");
}

#[test]
fn a_part_that_goes_before_its_head_is_caught() {
    let mut ledger = two_saved();
    ledger.account(MAILBOX).messages.get_mut(&A).unwrap().pieces = 2;
    ledger.part_missing(MAILBOX, A, 1, Duration::from_secs(9)).unwrap();
    assert_broken(ledger.part_missing(MAILBOX, A, 0, Duration::from_secs(9)), "before its head");
}

#[test]
fn a_resend_after_expiry_that_is_saved_and_not_stored_is_caught() {
    for (stored, is_broken) in [(&[][..], true), (&[A], false)] {
        let (mut ledger, late) = (two_saved(), RETENTION_SECONDS + 5);
        page(&mut ledger, 3, 0, 0, &[A, B]).unwrap();
        page(&mut ledger, late, 0, 2, &[]).unwrap();
        ledger.renewed(MAILBOX, A, 2, Duration::from_secs(late));
        assert_eq!(page(&mut ledger, late + 5, 2, 0, stored).is_err(), is_broken);
    }
}

#[test]
fn after_an_accepted_loss_what_survived_is_still_owed_and_the_mark_must_change() {
    let mut ledger = two_saved();
    page(&mut ledger, 3, 0, 0, &[A, B]).unwrap();
    ledger.account(MAILBOX).give_up(|id, _| id == A);
    ledger.account(MAILBOX).expect_new_mark();
    assert_broken(ledger.check_complete(MAILBOX, Duration::from_secs(9)), "is lost");
    page(&mut ledger, 9, 0, 0, &[A]).unwrap();
    ledger.check_complete(MAILBOX, Duration::from_secs(9)).unwrap();
    assert_broken(ledger.account(MAILBOX).note_mark(None), "does not tell");
    ledger.account(MAILBOX).note_mark(Some(LossMark([1; 8]))).unwrap();
}

#[test]
fn only_a_file_that_may_have_lost_a_part_is_stored_twice_and_no_more_often() {
    for (pieces, survives, found, is_broken) in [
        (3, false, &[A, A][..], false),
        (3, false, &[A, A, A], true),
        (3, true, &[A, A], true),
        (1, false, &[A, A], true),
    ] {
        let mut ledger = Ledger::new(Duration::from_secs(RETENTION_SECONDS));
        ledger.attempt(MAILBOX, A, pieces, None, Duration::ZERO);
        ledger.account(MAILBOX).give_up(|_, _| survives);
        ledger.account(MAILBOX).has_stand_ins = true;
        assert_eq!(page(&mut ledger, 3, 0, 0, found).is_err(), is_broken);
    }
}

#[test]
fn a_forked_map_or_a_node_that_comes_back_is_caught() {
    let (mut maps, [mut one, mut other]) = (Maps::default(), [(); 2].map(|()| TestNetwork::new(6, 1, 5, 1)));
    let (node, record) = one.network.roster.nodes.last_key_value().map(|(id, it)| (*id, it.clone())).unwrap();
    maps.check(&one.network).unwrap();
    maps.check(&one.change(|_, roster| _ = roster.nodes.remove(&node))).unwrap();
    assert_broken(maps.check(&other.change(|_, roster| roster.policy.mailbox_bytes_max += 1)), "twice");
    assert_broken(maps.check(&one.change(|_, roster| _ = roster.nodes.insert(node, record))), "had left");
}
