//! The vectors in the protocol page, which were made with other libraries than this crate's.

use swarmpost_base::{WallTime, codec};
use swarmpost_envelope::*;
use swarmpost_wire::mail::{Item, ItemKind};

const PAGE: &str = include_str!("../../../docs/protocol/envelope.md");

fn words(name: &str) -> Vec<&'static str> {
    let lines = PAGE.lines().skip_while(|line| line.strip_suffix(':') != Some(name)).skip(1);
    lines.take_while(|line| line.starts_with(' ')).flat_map(str::split_whitespace).collect()
}

fn bytes(name: &str) -> Vec<u8> {
    data_encoding::HEXLOWER.decode(words(name).concat().as_bytes()).unwrap()
}

#[test]
fn the_published_vectors_hold() {
    let (sender, recipient) = (Identity::from_seed([1; 32]), Identity::from_seed([2; 32]));
    assert_eq!(sender.address().to_string(), words("address").concat());
    assert_eq!(*sender.phrase(), words("phrase").join(" "));
    let id = sender.message_id(&recipient.address().0, "report");
    assert_eq!(id.0[..], bytes("id"));

    let stamp = Stamp { device: 7, sequence: 1, written_at: WallTime(1_800_000_000_000) };
    let message = Message::text("hello");
    let head = Item { id, kind: ItemKind::Head { parts: 0 }, body: bytes("head").into() };
    let expected = Opened { from: sender.address(), stamp, message: message.clone(), manifest: None };
    assert_eq!(open(&MailboxKeys::Person(recipient.clone()), &head), Ok(expected));

    let keys = codec::decode(&codec::encode(&(2u32, [3u8; 32], [4u8; 32]))).unwrap();
    let (_, items) = seal(&sender, &Destination::Group(keys), id, stamp, &message).unwrap();
    assert_eq!(items[0].body, bytes("post"));

    let file = Message::file("photo", vec![5; 32_762]);
    let (_, items) = seal(&sender, &Destination::Person(recipient.address()), id, stamp, &file).unwrap();
    assert_eq!(items[1].body, bytes("part"));
}

#[test]
fn the_published_text_lengths_are_the_most_that_fit() {
    let sender = Identity::from_seed([1; 32]);
    let person = Destination::Person(sender.address());
    let group = Destination::Group(GroupKeys::generate(0, &mut swarmpost_base::system_random()));
    let stamp = Stamp { device: 7, sequence: 1, written_at: WallTime(1_800_000_000_000) };
    let id = swarmpost_base::MessageId([0; 16]);
    let sealed =
        |to, len| seal(&sender, to, id, stamp, &Message::text("x".repeat(len))).unwrap().1[0].body.len();
    for (to, len, bytes) in [(&person, 94, 256), (&person, 221, 384), (&group, 126, 256), (&group, 253, 384)]
    {
        assert_eq!((sealed(to, len), sealed(to, len + 1)), (bytes, bytes + 128));
    }
}
