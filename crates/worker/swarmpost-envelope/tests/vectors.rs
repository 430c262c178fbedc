//! The vectors in the protocol page, which were made with other libraries than this crate's.

use swarmpost_base::{WallTime, codec};
use swarmpost_envelope::*;
use swarmpost_wire::mail::{Item, ItemKind};

const PAGE: &str = include_str!("../../../../docs/protocol/envelope.md");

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
    assert_eq!(*sender.phrase().unwrap(), words("phrase").join(" "));
    let id = sender.message_id(&recipient.address().0, "report");
    assert_eq!(id.0[..], bytes("id"));

    let stamp =
        Stamp { device: 7, sequence: 1, written_at: WallTime(1_800_000_000_000), has_checked_address: false };
    let message = Message::text("hello");
    let content = Content::Chat { message: message.clone(), manifest: None, preview: None, compress: false };
    let keys: GroupKeys = codec::decode(&codec::encode(&(2u32, [3u8; 32], [4u8; 32]))).unwrap();
    let (person, group) = (MailboxKeys::Person(recipient.keys().clone()), MailboxKeys::Group(keys.clone()));
    for (name, reader) in [("head", &person), ("post", &group), ("head 1", &person), ("post 1", &group)] {
        let head = Item { id, kind: ItemKind::Head { parts: 0 }, body: bytes(name).into() };
        assert_eq!(
            open(reader, &head),
            Ok(Opened {
                from: sender.address(),
                stamp,
                record: 0,
                lag_seconds: 0,
                message: None,
                endorser: None,
                former_endorser: None,
                receipts: Vec::new(),
                timer: None,
                content: content.clone()
            }),
            "{name}"
        );
    }
    assert_eq!(seal(&sender, &Destination::Group(keys), id, stamp, &message).unwrap()[0].body, bytes("post"));

    let file = Message::file("photo", vec![5; 32_762]);
    let items = seal(&sender, &Destination::Person(recipient.address()), id, stamp, &file).unwrap();
    assert_eq!(items[1].body, bytes("part"));
}

#[test]
fn the_published_text_lengths_are_the_most_that_fit() {
    let sender = Identity::from_seed([1; 32]);
    let person = Destination::Person(sender.address());
    let group = Destination::Group(GroupKeys::generate(0, &mut swarmpost_base::system_random()));
    let stamp =
        Stamp { device: 7, sequence: 1, written_at: WallTime(1_800_000_000_000), has_checked_address: false };
    let id = swarmpost_base::MessageId([0; 16]);
    let sealed =
        |to, len| seal(&sender, to, id, stamp, &Message::text("x".repeat(len))).unwrap()[0].body.len();
    for (to, len, bytes) in [(&person, 98, 256), (&person, 225, 384), (&group, 128, 256), (&group, 256, 384)]
    {
        assert_eq!((sealed(to, len), sealed(to, len + 1)), (bytes, bytes + 128));
    }
}
