//! What compression and previews do to a sealed message.

use bytes::Bytes;
use swarmpost_base::{MessageId, WallTime, limits::HEAD_BYTES_MAX, testing::noise};
use swarmpost_envelope::*;
use swarmpost_pack::testing::picture;

/// The size of its head, what that says when it is opened, and its parts.
fn travel(message: &Message, compress: bool) -> (usize, Content, Vec<Bytes>) {
    let (me, id) = (Identity::from_seed([1; 32]), MessageId([3; 16]));
    let stamp = Stamp { sequence: u64::MAX, written_at: WallTime(u64::MAX), ..Stamp::default() };
    let (content, parts) =
        Packed::with_compression(message, compress).unwrap().seal_parts(&me, &me.address().0, id);
    let head = seal_head(&me, &Destination::Person(me.address()), id, stamp, &content).unwrap();
    let opened = open(&MailboxKeys::Person(me.keys().clone()), &head).unwrap().content;
    let Content::Chat { message: mut received, manifest, .. } = opened.clone() else {
        panic!("it is no chat")
    };
    if let Some(manifest) = manifest {
        let plaintext = (0..).zip(&parts).flat_map(|(index, part)| manifest.open_part(index, part).unwrap());
        manifest.complete(&mut received, plaintext.collect()).unwrap();
    }
    assert!(received == *message && opened.is(message) && head.body.len() <= HEAD_BYTES_MAX);
    (head.body.len(), opened, parts)
}

#[test]
fn a_head_is_compressed_unless_that_is_turned_off() {
    let text = "We reached the clinic at noon. The nurse says that there are six new cases of malaria, and that \
                they will run out of tests before Friday. Can you send more with the driver tomorrow morning?";
    let file = Message { urgent: true, ..Message::file("note.txt", text).with_label("7") };
    for message in [Message::text(text), file] {
        assert!(travel(&message, true).0 <= 320);
        assert_eq!(travel(&message, false).0, 384);
    }
}

#[test]
fn the_plain_size_decides_whether_a_message_stays_in_its_head() {
    for data in [noise(1, 8065), vec![b'x'; 8065]] {
        let parts = |bytes: usize| travel(&Message::file("f", data[..bytes].to_vec()), true).2.len();
        assert_eq!((parts(8064), parts(8065)), (0, 1));
    }
}

#[test]
fn a_picture_has_its_preview_unless_its_caption_needs_the_room() {
    let file = Message::file("n".repeat(FILE_NAME_BYTES_MAX), picture(400, 300));
    let (room, preview_bytes) = (8016, swarmpost_pack::preview(&file.data).unwrap().len());
    for (bytes, compress) in (6800..8200).step_by(70).zip([true, false].into_iter().cycle()) {
        let message =
            Message { text: "x".repeat(bytes), ..file.clone() }.with_label(&"l".repeat(LABEL_BYTES_MAX));
        let Content::Chat { message: head, preview, .. } = travel(&message, compress).1 else { panic!() };
        assert_eq!(head.text.len(), if bytes <= room { bytes } else { 0 });
        assert_eq!(preview.is_some(), bytes > room || bytes + preview_bytes <= room, "{bytes}");
    }
}

#[test]
fn parts_that_are_packed_otherwise_get_another_key() {
    let message = Message::file("f", vec![b'x'; 50_000]);
    let [packed, plain] = [true, false].map(|compress| match travel(&message, compress).1 {
        Content::Chat { manifest: Some(manifest), .. } => manifest,
        _ => panic!("it has no parts"),
    });
    assert_ne!(packed.key, plain.key);
    assert_eq!(packed.unpacked_digest(), plain.unpacked_digest());
    assert_eq!(packed.seal_again(&Message::file("f", vec![b'y'; 50_000])), None);
}

#[test]
#[should_panic(expected = "the size tells a right guess")]
fn open_k43_a_heads_size_does_not_show_whether_it_repeats_a_secret() {
    let secret = |seed| String::from_iter(noise(seed, 400).iter().map(|byte| char::from(b'a' + byte % 26)));
    let size_with = |guess| travel(&Message::text(secret(1) + &secret(guess)), true).0;
    assert_eq!(size_with(1), size_with(2), "the size tells a right guess");
}
