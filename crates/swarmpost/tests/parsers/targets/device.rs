//! What reaches a worker's device from people: addresses, keys, envelopes and group notices.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::hpke::SealingKey;
use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_base::{MessageId, Random, WallTime, codec};
use swarmpost_client::{Error, Store, social};
use swarmpost_envelope::{Address, Content, GroupId, GroupKeys, Identity, MailboxKeys, Opened, Stamp};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::{Item, ItemKind};

use super::{Target, script, steps};

static SENDER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([1; 32]));
static READER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([2; 32]));

pub struct Identities;

impl Target for Identities {
    fn samples() -> Vec<Vec<u8>> {
        let key_file = SENDER.to_key_file(None, &mut Random::seed_from_u64(1));
        vec![
            SENDER.address().to_string().into(),
            SENDER.phrase().unwrap().as_bytes().into(),
            key_file.to_vec(),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let text = String::from_utf8_lossy(input);
        let identity = Identity::from_phrase(&text).ok().or(Identity::from_key_file(input, None).ok());
        let address = text.parse().ok().or(identity.map(|identity| identity.address().written(None)));
        address.inspect(|address| assert_eq!(address.to_string().parse(), Ok(*address))).is_some()
    }
}

/// The input is a version, and what follows the sender's address in a letter. It is then properly signed and sealed.
pub struct Envelopes;

impl Target for Envelopes {
    fn samples() -> Vec<Vec<u8>> {
        let (stamp, manifest) = (([0u8; 4], 1u64, 2u64), (40_000u32, 10u32, [1u8; 32], [2u8; 16]));
        let (none, label, name) = (None::<()>, Some("label"), Some("name"));
        let text = "Thank you very much for your help with the water.";
        let compressed = |plain: &[u8]| {
            swarmpost_pack::Dictionary::pack(plain).map(|(one, block)| (one.number(), block)).unwrap()
        };
        vec![
            codec::encode(&(1u8, stamp, 0u8, none, "text", none, "", none)),
            codec::encode(&(1u8, stamp, 0u8, label, "", name, "", Some(manifest))),
            codec::encode(&(2u8, stamp, 0u8, none, "text")),
            codec::encode(&(2u8, stamp, 1u8, label, "text", name, "data")),
            codec::encode(&(2u8, stamp, 2u8, label, "", name, manifest, none, none)),
            codec::encode(&(
                2u8,
                stamp,
                2u8,
                label,
                "",
                name,
                manifest,
                Some((0u8, 90_000u32, [3u8; 32])),
                Some("jpeg"),
            )),
            codec::encode(&(2u8, stamp, 4u8, compressed(text.as_bytes()))),
            codec::encode(&(2u8, stamp, 5u8, compressed(&codec::encode(&(1u8, label, text, name, "data"))))),
            codec::encode(&(2u8, stamp, 3u8, "event")),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let Some((&version, rest)) = input.split_first() else { return false };
        let (id, first_byte) = (MessageId([1; 16]), if version == 1 { 0x11 } else { 0x21 });
        let context = [&[first_byte][..], READER.address().as_bytes(), &id.0].concat();
        let key = SealingKey(READER.address().0.point().unwrap().to_montgomery().to_bytes());
        let open_from = |named: Address| {
            let letter = [if version == 1 { &[0][..] } else { &[] }, named.as_bytes(), rest].concat();
            let signature = codec::encode(
                &SENDER.signing_key().sign("swarmpost 1 envelope", &[&context[..], &letter].concat()),
            );
            let plaintext = if version == 1 { [letter, signature] } else { [signature, letter] };
            let body: Bytes =
                [vec![first_byte], key.seal(&context, &plaintext.concat()).unwrap()].concat().into();
            let open = |parts| {
                let head = Item { id, kind: ItemKind::Head { parts }, body: body.clone() };
                swarmpost_envelope::open(&MailboxKeys::Person(READER.keys().clone()), &head).ok()
            };
            (0..3).find_map(open)
        };
        assert!(open_from(READER.address()).is_none(), "a sender passed as another");
        let Some(Opened { content, .. }) = open_from(SENDER.address()) else { return false };
        assert_eq!(content.check(), Ok(()));
        if let Content::Chat { mut message, manifest: Some(manifest), .. } = content {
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
                let opened = Opened {
                    message: None,
                    endorser: None,
                    former_endorser: None,
                    receipts: Vec::new(),
                    timer: None,
                    from: SENDER.address(),
                    stamp: Stamp::default(),
                    record: 0,
                    lag_seconds: 0,
                    content: Content::Group(data),
                };
                social::testing::hear(tx, &mailbox, MessageId(number.to_le_bytes()), &opened)?;
            }
            tx.conversations()?;
            Ok::<_, Error>(())
        };
        // A transaction that fails is undone, so each input meets a fresh store.
        let undone = |tx: &swarmpost_client::Tx| {
            hear_all(tx).unwrap();
            Err::<(), _>(Error::NoMessage)
        };
        assert!(matches!(STORE.with(|store| store.write(WallTime(0), undone)), Err(Error::NoMessage)));
        is_whole
    }
}
