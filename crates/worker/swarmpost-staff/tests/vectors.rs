//! The vectors in the protocol page, which were made in Python with other libraries than this crate's.

use swarmpost_base::{MessageId, WallTime, codec};
use swarmpost_envelope::{
    Account, Content, Destination, DeviceKeys, MailboxKeys, Message, Stamp, open, seal_head,
};
use swarmpost_staff::{Code, Details, Entry, Holder, Moves, Registry, Secret};
use swarmpost_wire::dates::{Dates, Offered};
use swarmpost_wire::held::Held;
use swarmpost_wire::lock::{Lock, Move, Ruling};
use swarmpost_wire::mail::{Page, Tag};

const PAGE: &str = include_str!("../../../../docs/protocol/staff.md");

fn bytes(name: &str) -> Vec<u8> {
    let lines = PAGE.lines().skip_while(|line| line.strip_suffix(':') != Some(name)).skip(1);
    let hex = String::from_iter(lines.take_while(|line| line.starts_with(' ')).map(str::trim));
    data_encoding::HEXLOWER.decode(hex.as_bytes()).unwrap()
}

#[test]
fn the_published_vectors_hold() {
    let account = Account::from_seed(bytes("account").try_into().unwrap());
    let (keys, rescue, registrar) =
        (account.device_keys(), account.rescue_keys(), DeviceKeys::from_seed([3; 32]));
    let (mailbox, registry, moved) =
        (keys.mailbox(), Registry::of(&registrar), DeviceKeys::from_seed([4; 32]));
    assert_eq!(keys.address().as_bytes()[..], bytes("address key"));

    let next =
        Move { key: moved.address().0, at: WallTime(1_800_000_000_000), for_phrase: Default::default() };
    let lock = Lock::pinned(keys.signing_key(), rescue.address().0)
        .employed(&mailbox, rescue.signing_key(), registry.organisation())
        .rescued(&mailbox, rescue.signing_key(), next)
        .ruled(&mailbox, registrar.signing_key(), Ruling { serial: 7, is_revoked: true });
    assert_eq!(codec::encode(&lock), bytes("lock"));
    assert_eq!(codec::encode(&Code::new(&registrar, &registry, "E1", 0)), bytes("code"));

    let saved_at = [0, 61_000, 60_000].map(|since| WallTime(1_800_000_000_000 + since));
    let dates = Dates::default().with(&lock, Offered { at: saved_at[2], by: Some(registrar.address().0) });
    assert_eq!(codec::encode(&dates), bytes("dates"));
    let page = Page { tag: Tag::dated(saved_at[2], 0x12345), saved_at: saved_at.into(), ..Page::default() };
    assert_eq!([codec::encode(&page.tag), codec::encode(&page.steps())], [bytes("tag"), bytes("steps")]);

    let entry = Entry {
        id: "E1".into(),
        details: Details { version: 1, name: "Amina".into(), office: "Goma".into(), has_namesake: false },
        holder: Some(Holder { enrolled_at: 2, address: keys.address(), moves: Moves::default() }),
        ..Entry::default()
    };
    let book = registry.with(&Held::default(), &Secret([5; 32]), 0, &[entry], &Default::default());
    assert_eq!(book.record().unwrap().record.body, bytes("body"));
    assert_eq!(book.slots().get(47, 17).unwrap()[..], bytes("slot"));

    let (id, to) = (MessageId([6; 16]), Destination::Person(registrar.address()));
    let content =
        Content::Chat { message: Message::text("hello"), manifest: None, preview: None, compress: false };
    let head = seal_head(&keys.moved_to(&[[4; 32]]), &to, id, Stamp::default(), &content).unwrap();
    let context = [&[0x21], &registrar.address().as_bytes()[..], &id.0].concat();
    let letter = registrar.opening_key().open(&context, &head.body[1..]).unwrap();
    assert!(letter.windows(64).any(|signature| signature == bytes("endorsement")));
    assert_eq!(open(&MailboxKeys::Person(registrar), &head).unwrap().endorser, Some(moved.address().0));
}
