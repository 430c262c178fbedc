//! What reaches a worker's device from people: addresses, keys, envelopes and group notices.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::hpke::SealingKey;
use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_base::{MessageId, Random, WallTime, codec};
use swarmpost_client::{Error, Store, social};
use swarmpost_envelope::{
    Address, GroupId, GroupKeys, Identity, Kind, MailboxKeys, Manifest, Message, Opened, Stamp,
};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::{Item, ItemKind};

use super::{Target, script, steps};

static SENDER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([1; 32]));
static READER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([2; 32]));

pub struct Identities;

impl Target for Identities {
    fn samples() -> Vec<Vec<u8>> {
        let key_file = SENDER.to_key_file(None, &mut Random::seed_from_u64(1));
        vec![SENDER.address().to_string().into(), SENDER.phrase().as_bytes().into(), key_file.to_vec()]
    }

    fn run(input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        let identity = Identity::from_phrase(&text).ok().or(Identity::from_key_file(input, None).ok());
        let address = text.parse().ok().or(identity.map(|identity| identity.address()));
        address.inspect(|address| assert_eq!(address.to_string().parse(), Ok(*address))).is_some()
    }
}

/// What follows the sender's address in a letter, as `docs/protocol/envelope.md` gives it.
type Content = ([u8; 4], u64, u64, Message, Option<Manifest>);

/// The input is a letter's content, which is then properly signed and sealed.
pub struct Envelopes;

impl Target for Envelopes {
    fn samples() -> Vec<Vec<u8>> {
        let file = Message::file("name", Bytes::new()).with_label("label");
        let manifest = Some((40_000u32, 10u32, [1u8; 32], [2u8; 16]));
        vec![
            codec::encode(&([0u8; 4], 1u64, 2u64, Message::text("text"), None::<()>)),
            codec::encode(&([0u8; 4], 1u64, 2u64, file, manifest)),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let content = codec::decode_prefix::<Content>(input).ok();
        let parts =
            content.as_ref().and_then(|((.., manifest), _)| *manifest).map_or(0, |found| found.parts());
        let used = input.len() - content.map_or(0, |(_, rest)| rest.len());
        let (id, kind) = (MessageId([1; 16]), ItemKind::Head { parts });
        let context = [&[0x11][..], READER.address().as_bytes(), &id.0].concat();
        let key = SealingKey(READER.address().0.point().unwrap().to_montgomery().to_bytes());
        let open_from = |named: Address| {
            let letter = [&codec::encode(&(0u32, named))[..], &input[..used]].concat();
            let signature =
                SENDER.signing_key().sign("swarmpost 1 envelope", &[&context[..], &letter].concat());
            let sealed = key.seal(&context, &[letter, codec::encode(&signature)].concat()).unwrap();
            let head = Item { id, kind, body: [&[0x11], &sealed[..]].concat().into() };
            swarmpost_envelope::open(&MailboxKeys::Person(READER.clone()), &head)
        };
        assert!(open_from(READER.address()).is_err(), "a sender passed as another");
        let Ok(Opened { mut message, manifest, .. }) = open_from(SENDER.address()) else { return false };
        assert_eq!(message.check(), Ok(()));
        if let Some(manifest) = manifest {
            assert!(manifest.bytes as usize <= MESSAGE_BYTES_MAX && manifest.sealed_bytes() > 0);
            assert!(manifest.open_part(0, input).is_err());
            manifest.complete(&mut message, Bytes::copy_from_slice(input)).ok();
        }
        true
    }
}

/// Notices from one sender, each to the reader's own mailbox or to the group's.
pub struct GroupNotices;

fn group_keys(epoch: u32) -> GroupKeys {
    GroupKeys::generate(epoch, &mut Random::seed_from_u64(epoch.into()))
}

impl Target for GroupNotices {
    fn samples() -> Vec<Vec<u8>> {
        let (nonce, people) = ([7u8; 16], vec![READER.address()]);
        let group = GroupId::new(&SENDER.address(), &nonce).conversation();
        let welcome = |epoch| codec::encode(&(1u8, 0u8, nonce, "name", group_keys(epoch), true));
        vec![script(&[
            (None, welcome(0)),
            (Some(0u8), codec::encode(&(1u8, 1u8, 2u32, &people))),
            (None, welcome(1)),
            (Some(0), codec::encode(&(1u8, 2u8, &people))),
            (None, codec::encode(&(1u8, 3u8, group))),
            (None, codec::encode(&(1u8, 4u8, group, 0u32))),
            (None, codec::encode(&(1u8, 5u8, group, true))),
        ])]
    }

    fn run(input: &[u8]) -> bool {
        thread_local! {
            static STORE: Store = {
                let invite = TestNetwork::new(4, 1, 5, 1).invite;
                Store::in_memory(READER.clone(), &invite, &mut Random::seed_from_u64(1)).unwrap()
            };
        }
        let (notices, is_whole) = steps::<(Option<u8>, Bytes)>(input);
        let hear_all = |tx: &swarmpost_client::Tx| {
            for (number, (epoch, data)) in (0u128..).zip(notices) {
                let mailbox = epoch.map_or(READER.mailbox(), |epoch| group_keys(epoch.into()).mailbox());
                let message = Message { kind: Kind::GROUP, data, ..Message::default() };
                let opened =
                    Opened { from: SENDER.address(), stamp: Stamp::default(), message, manifest: None };
                social::testing::hear(tx, &mailbox, MessageId(number.to_le_bytes()), &opened)?;
            }
            tx.conversations()?;
            Ok::<_, Error>(())
        };
        // What a read writes is thrown away, so each input meets a fresh store.
        STORE.with(|store| store.read(WallTime(0), hear_all)).unwrap();
        is_whole
    }
}
