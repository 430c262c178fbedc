//! Entries and a snapshot, byte for byte as release 0.1.0 encoded them. `M` stands for the mailbox's key.

use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::PublicKey;

use super::*;
use crate::MemoryIndex;
use crate::clock::ShardTime;

const MAILBOX: MailboxId = MailboxId(PublicKey([1; 32]));
/// From log index 2: the rules, head 1, a stamp, head 2, a part and its head 3, a confirmation, a stamp from 1970, the
/// expiry of head 1, and the drop of head 2.
const ENTRIES: [&str; 10] = [
    "01050180ea4900e80701",
    "0100M010100000000000000000000000000000000000004626f6479",
    "01020380a0f1c2b134",
    "0100M020200000000000000000000000000000000000004626f6479",
    "0100M010300000000000000000000000000000001000004626f6479",
    "0100M030300000000000000000000000000000000010106010104626f6479",
    "0101",
    "01020805",
    "01030303",
    "0104M0200",
];
/// It replaces the log through index 3, and was taken at the end.
const SNAPSHOT: &str = "01010180ea4900e80701030301M0200";

fn bytes(hex: &str) -> Vec<u8> {
    let hex = hex.replace('M', &"01".repeat(32));
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

fn replayed(start: u64, snapshot: &[u8]) -> Ledger {
    let index = Arc::new(MemoryIndex::default());
    let mut ledger = Ledger::from_snapshot(index, Generation(1), (start, 1), snapshot).unwrap();
    for (index, entry) in (2..).zip(ENTRIES).filter(|(index, _)| *index > start) {
        ledger.apply(index, 1, &bytes(entry)).unwrap();
    }
    ledger
}

#[test]
fn a_released_log_keeps_its_mail_and_cursors_and_gives_it_a_whole_life() {
    for mut ledger in [replayed(1, &[]), replayed(3, &bytes(SNAPSHOT))] {
        let lanes = ledger.mailbox(&MAILBOX).unwrap().into_owned().lanes;
        assert_eq!([lanes.main.gone, lanes.main.last, lanes.bulk.gone, lanes.bulk.last], [2, 3, 0, 1]);
        let accepts = |number| ledger.accepts(&MAILBOX, Lane::Main, Cursor::untagged(number)).unwrap();
        assert_eq!([2, 3, 4].map(accepts), [true, true, false]);

        let (rules, expired) = (ledger.rules().unwrap(), ledger.expired());
        assert_eq!((rules.retention, rules.mailbox_bytes_max), (Duration::from_hours(336), 1000));
        let expirable = |ledger: &Ledger, at| ledger.calendar().expirable(&rules, at, expired, None).main;
        assert_eq!(expirable(&ledger, ShardTime(u64::MAX)), 3, "released stamps count for nothing");
        ledger.apply(12, 2, &Command::Stamp { through: 11, at: ShardTime(1) }.encode()).unwrap();
        let due = [0, 1].map(|start| ShardTime(start) + rules.retention);
        assert_eq!(due.map(|at| expirable(&ledger, at)), [3, 11]);
    }
}

#[test]
fn an_oversized_item_in_a_released_log_keeps_its_place_without_its_body() {
    let head = bytes(ENTRIES[1]);
    let entry =
        Bytes::from([&head[..head.len() - 5], &swarmpost_base::codec::encode(&vec![7u8; 300_000])].concat());
    let Ok(Command::Mail(mail)) = Command::decode(&entry) else { panic!("it is mail") };
    assert_eq!((mail.number, mail.body.len(), mail.item(&entry).body.len()), (1, 300_000, 0));
}
