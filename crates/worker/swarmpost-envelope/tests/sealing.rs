//! What sealing promises: sizes, binding, and that nothing a stranger stores can cause a panic.

use bytes::Bytes;
use proptest::prelude::*;
use rand::SeedableRng;
use swarmpost_base::limits::{HEAD_BYTES_MAX, MESSAGE_BYTES_MAX, PART_BYTES_MAX};
use swarmpost_base::{MessageId, Random, WallTime, padding::stored_len};
use swarmpost_envelope::*;
use swarmpost_wire::mail::{Item, ItemKind};

const ID: MessageId = MessageId([3; 16]);
const STAMP: Stamp = Stamp {
    device: u32::MAX,
    sequence: 1_000_000,
    written_at: WallTime(1_800_000_000_000),
    has_checked_address: false,
};

fn alice() -> Identity {
    Identity::from_seed([1; 32])
}

fn bob() -> (Destination, MailboxKeys) {
    let bob = Identity::from_seed([2; 32]);
    (Destination::Person(bob.address()), MailboxKeys::Person(bob.keys().clone()))
}

fn group(seed: u64) -> (Destination, MailboxKeys) {
    let keys = GroupKeys::generate(4, &mut Random::seed_from_u64(seed));
    (Destination::Group(keys.clone()), MailboxKeys::Group(keys))
}

fn items(to: &Destination, message: &Message) -> Vec<Item> {
    seal(&alice(), to, ID, STAMP, message).unwrap()
}

fn read(keys: &MailboxKeys, items: &[Item]) -> Result<Message, OpenError> {
    let (head, parts) = items.split_last().unwrap();
    let Opened { from, stamp, content: Content::Chat { mut message, manifest, .. }, .. } = open(keys, head)?
    else {
        panic!()
    };
    assert_eq!((from, stamp), (alice().address(), STAMP));
    if let Some(manifest) = manifest {
        let opened: Result<Vec<_>, _> =
            (0..).zip(parts).map(|(index, part)| manifest.open_part(index, &part.body)).collect();
        manifest.complete(&mut message, opened?.concat().into())?;
    }
    Ok(message)
}

#[test]
fn a_200_byte_text_seals_into_384_bytes() {
    for (to, _) in [bob(), group(1)] {
        let items = items(&to, &Message::text("x".repeat(200)));
        assert_eq!(items.iter().map(|item| item.body.len()).collect::<Vec<_>>(), [384]);
    }
}

#[test]
fn the_fullest_head_fits_and_holds_8000_bytes() {
    let stamp = Stamp { sequence: u64::MAX, written_at: WallTime(u64::MAX), ..STAMP };
    for (text_bytes, data_bytes, count) in [(8000, 0, 1), (8064, 0, 1), (8064, 1 << 22, 130), (8065, 0, 2)] {
        let file = Message::file("n".repeat(FILE_NAME_BYTES_MAX), vec![0; data_bytes]);
        let message =
            Message { text: "x".repeat(text_bytes), ..file }.with_label(&"l".repeat(LABEL_BYTES_MAX));
        let items = seal(&alice(), &bob().0, ID, stamp, &message).unwrap();
        assert_eq!(items.len(), count);
        assert!(items[count - 1].body.len() <= HEAD_BYTES_MAX);
    }
}

#[test]
fn a_post_names_its_groups_record_even_in_the_fullest_head() {
    let ((to, keys), stamp) =
        (group(1), Stamp { sequence: u64::MAX, written_at: WallTime(u64::MAX), ..STAMP });
    let file = Message::file("n".repeat(FILE_NAME_BYTES_MAX), vec![0; 1 << 22]);
    let fullest = Message { text: "x".repeat(8000), ..file }.with_label(&"l".repeat(LABEL_BYTES_MAX));
    for message in (0..300).map(|bytes| Message::text("x".repeat(bytes))).chain([fullest]) {
        let (content, _) =
            Packed::with_compression(&message, false).unwrap().seal_parts(&alice(), &to.mailbox().0, ID);
        for end in [(0, 0), (1, 0), (u32::MAX, 0), (0, 1), (u32::MAX, u32::MAX)] {
            let postscript = Postscript { record: end.0, lag_seconds: end.1, ..Postscript::default() };
            let head = seal_letter(&alice(), &to, postscript, ID, stamp, &content).unwrap();
            let opened = open(&keys, &head).unwrap();
            assert!(head.body.len() <= HEAD_BYTES_MAX && (opened.record, opened.lag_seconds) == end);
        }
    }
}

#[test]
fn a_further_delivery_names_its_message_even_in_the_fullest_head() {
    let stamp = Stamp { sequence: u32::MAX.into(), written_at: WallTime(1 << 44), ..STAMP };
    let file = Message::file("n".repeat(FILE_NAME_BYTES_MAX), vec![0; 1 << 22]);
    let fullest = Message { text: "x".repeat(8000), ..file }.with_label(&"l".repeat(LABEL_BYTES_MAX));
    let mut item = ID;
    item.0[15] ^= 1;
    for ((to, keys), record) in [(bob(), 0), (group(1), u32::MAX)] {
        let (content, _) =
            Packed::with_compression(&fullest, false).unwrap().seal_parts(&alice(), &to.mailbox().0, ID);
        let postscript = Postscript {
            is_moving: false,
            receipts: &[swarmpost_envelope::Tally::of(stamp, swarmpost_base::MessageId([7; 16]));
                swarmpost_envelope::RUNS_MAX],
            record,
            lag_seconds: u32::MAX,
            message: Some(ID),
            timer: Some(swarmpost_envelope::Timer { set_at: u64::MAX, seconds: u32::MAX }),
        };
        let head = seal_letter(&alice(), &to, postscript, item, stamp, &content).unwrap();
        assert!(head.body.len() <= HEAD_BYTES_MAX);
        assert_eq!(open(&keys, &head).unwrap().message, Some(ID));
    }
}

#[test]
fn the_largest_message_survives_and_one_byte_more_is_refused() {
    let (to, keys) = bob();
    let mut message = Message::file("big", vec![7; MESSAGE_BYTES_MAX]);
    assert!(read(&keys, &items(&to, &message)) == Ok(message.clone()));
    message.text.push('x');
    assert_eq!(
        seal(&alice(), &to, ID, STAMP, &message),
        Err(SealError::TooLarge { bytes: MESSAGE_BYTES_MAX + 1 })
    );
}

#[test]
fn a_head_opens_only_for_its_mailbox_and_id() {
    let stranger = MailboxKeys::Person(Identity::from_seed([9; 32]).keys().clone());
    for ((to, keys), other) in [(bob(), stranger), (group(1), group(2).1)] {
        let head = items(&to, &Message::text("hello")).remove(0);
        assert_eq!(open(&other, &head), Err(OpenError::Unreadable));
        let mut renamed = head.clone();
        renamed.id.0[15] ^= 1;
        assert_eq!(open(&keys, &renamed), Err(OpenError::Unreadable));
        assert_eq!(
            open(&keys, &Item { kind: ItemKind::Head { parts: 1 }, ..head }),
            Err(OpenError::Malformed)
        );
    }
}

#[test]
fn a_part_is_checked_alone_and_only_in_its_own_place() {
    let data = vec![5; 2 * PART_PLAIN_BYTES + 10];
    let items = seal(&alice(), &bob().0, ID, STAMP, &Message::file("photo", data.clone())).unwrap();
    let Content::Chat { manifest: Some(manifest), .. } = open(&bob().1, &items[3]).unwrap().content else {
        panic!()
    };
    assert_eq!((manifest.bytes as usize, manifest.digest), (data.len(), blake3::hash(&data).into()));
    assert_eq!(manifest.sealed_bytes(), 2 * PART_BYTES_MAX + 128);
    assert_eq!(manifest.open_part(2, &items[2].body).unwrap(), vec![5; 10]);
    assert_eq!(manifest.open_part(0, &items[1].body), Err(OpenError::Unreadable));
    let wrong = Bytes::from(vec![6; data.len()]);
    assert_eq!(manifest.complete(&mut Message::default(), wrong), Err(OpenError::Unreadable));
}

#[test]
fn sealing_again_gives_the_same_parts() {
    let message = Message::file("photo", vec![5; 40_000]);
    let again = seal(&alice(), &bob().0, ID, Stamp::default(), &message).unwrap();
    assert_eq!(items(&bob().0, &message)[..2], again[..2]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_message_comes_back_from_padded_items(text in 0..6000usize, data in prop_oneof![0..200usize, 0..100_000usize], to_group: bool) {
        let (to, keys) = if to_group { group(1) } else { bob() };
        let message = Message { text: "é".repeat(text), ..Message::file("f", vec![1; data]) };
        let items = items(&to, &message);
        prop_assert!(items.iter().all(|item| item.body.len() == stored_len(item.body.len())));
        prop_assert!(items.iter().rev().skip(2).all(|part| part.body.len() == PART_BYTES_MAX));
        prop_assert_eq!(read(&keys, &items), Ok(message));
    }

    #[test]
    fn a_changed_or_cut_head_is_refused(at in 0..256usize, flip in 1..=255u8, to_group: bool) {
        let (to, keys) = if to_group { group(1) } else { bob() };
        let head = items(&to, &Message::text("hello")).remove(0);
        let mut changed = head.body.to_vec();
        changed[at] ^= flip;
        for body in [changed.into(), head.body.slice(..at)] {
            let damaged = Item { body, ..head.clone() };
            prop_assert!(open(&keys, &damaged).is_err());
        }
    }
}

#[test]
fn a_timer_travels_as_the_protocol_says() {
    let timer = swarmpost_envelope::Timer { set_at: 1_800_000_000, seconds: 3600 };
    assert_eq!(swarmpost_base::codec::encode(&timer), b"\x80\xa4\xa7\xda\x06\x90\x1c");
    for (to, keys) in [bob(), group(1)] {
        let (content, _) =
            Packed::new(&Message::text("hello")).unwrap().seal_parts(&alice(), &to.mailbox().0, ID);
        let postscript = Postscript { timer: Some(timer), ..Postscript::default() };
        let head = seal_letter(&alice(), &to, postscript, ID, STAMP, &content).unwrap();
        assert_eq!(open(&keys, &head).unwrap().timer, Some(timer));
    }
}

#[test]
fn the_fullest_head_keeps_its_kind_and_subject_and_one_byte_more_goes_in_parts() {
    let about = Some(MessageRef { author: alice().address(), id: MessageId([9; 16]) });
    for ((to, keys), extra) in [(bob(), 0), (group(1), 0), (bob(), 1)] {
        let file =
            Message::file("n".repeat(FILE_NAME_BYTES_MAX), vec![7; HEAD_CONTENT_BYTES_MAX - 64 + extra]);
        let message = Message { about, ..file.with_label(&"l".repeat(LABEL_BYTES_MAX)) };
        let mut items = items(&to, &message);
        assert_eq!(items.len(), 1 + extra);
        let content = open(&keys, &items.pop().unwrap()).unwrap().content;
        let postscript = Postscript { record: u32::MAX, message: Some(ID), ..Postscript::default() };
        items.push(seal_letter(&alice(), &to, postscript, ID, STAMP, &content).unwrap());
        assert!(items[extra].body.len() <= HEAD_BYTES_MAX);
        assert_eq!(read(&keys, &items), Ok(message));
    }
}
