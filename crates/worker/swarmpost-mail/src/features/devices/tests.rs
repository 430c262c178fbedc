use data_encoding::HEXLOWER;
use rand::SeedableRng;
use swarmpost_base::{MessageId, Random, WallTime};
use swarmpost_envelope::{Content, Destination, Identity, Message, Postscript, Stamp};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::Page;

use super::link::Code;
use super::pieces::{CopyKeys, Unfinished};
use crate::social::testing::{backup_of, take_backup};
use crate::{Result, State, Store, Tx};

const HOUR: u64 = 3_600_000;

fn person(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn store(seed: u8) -> Store {
    Store::in_memory(person(seed), &TestNetwork::new(4, 1, 5, 1).invite, &mut Random::seed_from_u64(1))
        .unwrap()
}

fn at<T>(store: &Store, hours: u64, work: impl FnOnce(&Tx) -> Result<T>) -> T {
    let wall = WallTime((500_000 + hours) * HOUR);
    store.write(wall, |tx| tx.erase_expired().and_then(|_| work(tx))).unwrap().0
}

/// Reads a mailbox that holds these texts from person 2, who knows the timer.
fn fetch(tx: &Tx, texts: &[&str]) -> Result<()> {
    let to = Destination::Person(tx.identity().address());
    let chat = |text: &str| Content::Chat {
        message: Message::text(text),
        manifest: None,
        preview: None,
        compress: false,
    };
    let letter = |(text, number): (&&str, u16)| {
        let stamp = Stamp { sequence: number.into(), written_at: tx.wall(), ..Stamp::default() };
        let id = MessageId(u128::from(number).to_le_bytes());
        let timer = tx.timers().in_force(&person(2).address().0).unwrap();
        let (content, postscript) = (chat(text), Postscript { timer, ..Postscript::default() });
        swarmpost_envelope::seal_letter(&person(2), &to, postscript, id, stamp, &content).unwrap()
    };
    let page = Page { items: texts.iter().zip(1..).map(letter).collect(), end: true, ..Page::default() };
    tx.incoming().take_page(&tx.identity().mailbox(), &page).map(drop)
}

fn texts(tx: &Tx) -> Result<Vec<String>> {
    Ok(tx.history(&person(2).address().0, None, 9999)?.into_iter().map(|it| it.message.text).collect())
}

fn sample() -> Vec<u8> {
    at(&store(1), 0, |tx| {
        let key = person(2).address();
        tx.add_contact("Bob", &key).and_then(|()| fetch(tx, &["read", "deleted", "unread"]))?;
        let rows = tx.rows_of(&key.0)?;
        tx.mark_one_read(rows[0]).and_then(|()| tx.delete(rows[1]))?;
        tx.post(&key.0, Message::text("unsent"), None).and_then(|_| tx.set_timer(&key.0, 60))?;
        backup_of(tx)
    })
}

#[test]
fn a_backup_and_the_published_one_bring_back_the_same_and_send_nothing() {
    for file in [&sample()[..], include_bytes!("version-1.backup")] {
        at(&store(1), 1, |tx| {
            let [first, again] = [take_backup(tx, file)?, take_backup(tx, file)?];
            assert_eq!((first.tally.messages, first.tally.unsent, again.tally.messages), (3, 1, 0));
            fetch(tx, &["read", "deleted", "unread", "new"])?;
            let (key, all) = (tx.resolve("Bob")?, tx.history(&tx.resolve("Bob")?, None, 9)?);
            assert_eq!(texts(tx)?, ["read", "unread", "unsent", "new"]);
            assert_eq!((all[0].unread, all[1].unread, &all[2].state), (false, true, &State::Abandoned));
            assert_eq!((tx.timer(&key)?, tx.summary()?.outbox), (Some(60), 0));
            tx.missing_from(&person(2).address()).map(|missing| assert_eq!(missing, 0))
        });
    }
}

#[test]
fn no_backup_keeps_a_message_past_its_timer_or_undoes_a_deletion() {
    let (old, key) = (store(1), person(2).address().0);
    at(&old, 0, |tx| tx.set_timer(&key, 3 * 3600));
    let file = at(&old, 1, |tx| {
        fetch(tx, &["read", "unread"])?;
        tx.mark_one_read(tx.rows_of(&key)?[0]).and_then(|()| backup_of(tx))
    });
    let (soon, late, take) = (store(1), store(1), |tx: &Tx| take_backup(tx, &file).and_then(|_| texts(tx)));
    assert_eq!(at(&soon, 3, take), ["read", "unread"]);
    assert_eq!(at(&soon, 4, texts), ["unread"]);
    assert!(at(&late, 4, take).is_empty());
    assert_eq!(at(&late, 4, |tx| fetch(tx, &["read", "unread"]).and_then(|()| texts(tx))), ["unread"]);

    let file = at(&old, 2, |tx| tx.post(&key, Message::text("sent"), None).and_then(|_| backup_of(tx)));
    at(&old, 2, |tx| tx.delete_conversation(&key).and_then(|_| take_backup(tx, &file)));
    assert!(at(&old, 2, texts).is_empty());
}

#[test]
fn damage_to_a_backup_is_told_and_costs_one_frame() {
    let long = "secret ".repeat(500);
    let mut file = at(&store(1), 0, |tx| fetch(tx, &[&long[..]; 800]).and_then(|()| backup_of(tx)));
    assert!(!file.windows(6).any(|some| some == b"secret"));
    assert!(at(&store(3), 0, |tx| Ok(take_backup(tx, &file).is_err())));
    let take = |file: &[u8]| {
        at(&store(1), 0, |tx| take_backup(tx, file).map(|it| (it.is_damaged, it.tally.messages)))
    };
    assert_eq!([take(&file), take(&file[..file.len() - 1])], [(false, 800), (true, 800)]);
    file[1_500_000] ^= 1;
    assert!(matches!(take(&file), (true, 760..800)));
}

#[test]
fn a_mark_that_comes_before_its_message_counts() {
    at(&store(1), 0, |tx| {
        let key = person(2).address().0;
        tx.devices().take_mark(&key, MessageId(1_u128.to_le_bytes()))?;
        fetch(tx, &["read", "unread"])?;
        tx.unread(&key, None, 9).map(|rows| assert_eq!(rows.len(), 1))
    });
}

#[test]
fn a_code_is_as_published_and_any_wrong_letter_is_noticed() {
    let text = at(&store(7), 0, |tx| tx.devices().code());
    assert_eq!(
        text,
        "LINK-5JFGY-Y7CTR-JAVPX-VKB5R-GLWF7-GKUO5-VOX27-HXESC-D3VGS-FCG2I-WGAIA-NSVVQ-SSVLW-BJMUW-2NB4"
    );
    assert!(
        Code::parse(&format!(" {}\r\n", text.to_lowercase().replace('-', " ").replace('i', "1"))).is_some()
    );
    for (place, letter) in text.char_indices().filter(|(_, letter)| *letter != '-') {
        let other = if letter == 'Q' { "A" } else { "Q" };
        assert!(Code::parse(&[&text[..place], other, &text[place + 1..]].concat()).is_none());
    }
}

#[test]
fn a_grant_counts_only_with_the_codes_secret_and_from_its_own_identity() {
    at(&store(7), 0, |tx| {
        let secret: [u8; 10] =
            *tx.identity().derive_secret("swarmpost 5 link secret", &[]).first_chunk().unwrap();
        for (from, secret, counts) in [(1, [0; 10], false), (2, secret, false), (1, secret, true)] {
            // The identity, the secret, the device's ID, no seeds, and the first rank.
            let bytes = [&[1; 33][..], &secret, &[9; 8], &[0; 3]].concat();
            tx.devices()
                .hear_grant(person(from).address(), &swarmpost_base::codec::decode(&bytes).unwrap())?;
            assert_eq!(tx.devices().grant()?.is_some(), counts);
        }
        Ok(())
    });
}

#[test]
fn pieces_are_as_published_and_join_though_another_batch_comes_between() {
    let keys = CopyKeys::of(&person(1));
    let [long, short] = [&[7; 2500][..], &[]].map(|changes| keys.cut([2; 16], changes));
    let (mailbox, hash) = (keys.mailbox(), blake3::hash(&short[0].body));
    let published = [mailbox.as_bytes(), &short[0].id.0[..], hash.as_bytes()];
    assert_eq!(
        published.map(|bytes| HEXLOWER.encode(&bytes[..16])),
        [
            "b5b1d264dd567d1fcd61bf17baee4f48",
            "52f8f55bae27b01427c900c02f0b3c33",
            "f2fd35a83ec391fc217e82766fc9b528"
        ]
    );
    assert!(long.len() == 4 && long.iter().chain(&short).all(|item| item.body.len() == 1024));
    let (mut unfinished, items) = (Unfinished::default(), [&long[..1], &short, &long[1..]].concat());
    let joined = Vec::from_iter(items.iter().filter_map(|item| keys.join(&mut unfinished, item)));
    assert!(joined.len() == 2 && joined[1].starts_with(&[7; 2500]));
    assert!(CopyKeys::of(&person(2)).join(&mut unfinished, &short[0]).is_none());
}

/// What the letter of the last message to person 2 would say now.
fn last_timer(tx: &Tx) -> Result<Option<swarmpost_envelope::Timer>> {
    let row = *tx.rows_of(&person(2).address().0)?.last().unwrap();
    tx.timers().to_send(row, &tx.listed(row)?.record)
}

#[test]
fn a_message_written_with_the_timer_off_says_so_though_it_is_on_again() {
    let key = person(2).address().0;
    let timer = at(&store(1), 0, |tx| {
        tx.set_timer(&key, 5).and_then(|()| tx.set_timer(&key, 0))?;
        tx.post(&key, Message::text("stays"), None)?;
        tx.set_timer(&key, 5).and_then(|()| last_timer(tx))
    });
    assert_eq!(timer.map(|timer| timer.seconds), Some(0));
}

#[test]
fn a_timer_counts_elsewhere_though_an_earlier_one_was_set_on_a_fast_clock() {
    let (fast, other, key) = (store(1), store(1), person(2).address().0);
    at(&other, 0, |tx| tx.set_timer(&key, 5));
    at(&fast, 20 * 365 * 24, |tx| tx.set_timer(&key, 60));
    let off = at(&fast, 1, |tx| tx.set_timer(&key, 0).and_then(|()| tx.timers().in_force(&key))).unwrap();
    assert_eq!(at(&other, 2, |tx| tx.timers().merge(&key, off).and_then(|()| tx.timer(&key))), None);
}

#[test]
fn a_damaged_message_costs_a_backup_no_other() {
    let file = at(&store(1), 0, |tx| {
        fetch(tx, &["one", "damaged", "three"])?;
        let row = tx.rows_of(&person(2).address().0)?[1];
        tx.db.sql().execute("UPDATE messages SET sealed = x'00' WHERE row = ?", [row])?;
        assert_eq!(tx.devices().back_up(None)?.1.tally.damaged, 1);
        backup_of(tx)
    });
    assert_eq!(at(&store(1), 1, |tx| take_backup(tx, &file).and_then(|_| texts(tx))), ["one", "three"]);
}

#[test]
fn copies_that_were_refused_go_again_only_once_an_empty_batch_has_fitted() {
    use swarmpost_group::account::{Fact, Presence};
    use swarmpost_wire::mail::{Op, Refusal, Reply};

    at(&store(1), 0, |tx| {
        let (devices, key) = (tx.devices(), tx.devices().key()?);
        tx.merge_facts([Fact::Presence(Presence {
            key,
            id: [1; 8],
            seen_at: tx.wall(),
            added_at: tx.wall(),
        })])?;
        devices.review()?;
        (2..100).try_for_each(|seed| tx.set_timer(&person(seed).address().0, 60))?;
        let sizes = [true, true, false, false].map(|is_full| {
            let task = devices.write_task().unwrap().unwrap();
            let Op::Send(items) = &task.request.op else { panic!("it is no write") };
            let saved = Reply::Sent { saved: items.len() as _, rest: None };
            devices
                .take_reply(&task, &if is_full { Reply::Declined(Refusal::MailboxFull) } else { saved })
                .unwrap();
            items.len()
        });
        assert_eq!(sizes, [4, 1, 1, 4]);
        Ok(())
    });
}
