//! Onion layers, and the streams that answer them.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::{Extras, MailboxId, MessageId, NodeId, Random, SigningKey, codec};
use swarmpost_disk::MemoryDisk;
use swarmpost_onion::{Hop, Keyring, Path};
use swarmpost_wire::mail::{Item, ItemId, ItemKind, Op, Page, Refusal, Reply, Request};
use swarmpost_wire::peer::Back;

use super::{Target, script, steps};

fn keyring(random: &mut Random) -> Keyring {
    Keyring::open(MemoryDisk::new().shared(), random).unwrap()
}

fn item() -> Item {
    Item { id: MessageId([1; 16]), kind: ItemKind::Head { parts: 0 }, body: vec![7; 128].into() }
}

fn request(op: Op) -> Request {
    Request { mailbox: MailboxId(SigningKey::from_seed([3; 32]).public()), op }
}

/// One layer around any bytes, as `docs/protocol/onion.md` gives it.
fn wrap(node: &Keyring, hop: &str, header: &[u8], payload: &[u8]) -> (Vec<u8>, Bytes) {
    let (key, seed, mut payload) = (node.newest(), [9; 16], payload.to_vec());
    let info = format!("swarmpost onion 1 {hop}");
    let sealed = key.key.seal(info.as_bytes(), &[&seed, header].concat()).unwrap();
    let secret = blake3::derive_key("swarmpost onion 1 payload", &seed);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &secret).unwrap())
        .seal_in_place_append_tag(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), &mut payload)
        .unwrap();
    ([&[key.serial], &sealed[..]].concat(), payload.into())
}

pub struct OnionLayers;

impl Target for OnionLayers {
    fn samples() -> Vec<Vec<u8>> {
        let proof = Some((vec![[5u8; 16]], [[6u8; 32]; 2]));
        let probe = Op::Probe(vec![ItemId { id: item().id, part: Some(1) }]);
        vec![
            codec::encode(&(swarmpost_wire::VERSION, request(Op::Send(vec![item()])), None::<()>)),
            codec::encode(&(swarmpost_wire::VERSION, request(probe), proof)),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let random = &mut Random::seed_from_u64(1);
        let mut node = keyring(random);
        let unsealed = [&[node.newest().serial], input].concat();
        assert!(node.peel_middle(&unsealed, Bytes::copy_from_slice(input), random).is_err());
        let (header, payload) = wrap(&node, "middle", input, input);
        assert_eq!(node.peel_middle(&header, payload, random).is_ok(), input.len() >= size_of::<NodeId>());
        let (header, payload) = wrap(&node, "member", &[], input);
        let Ok(unchecked) = node.peel_member(&header, payload, random).unwrap().request else { return false };
        assert!(!unchecked.is_signed_by(&unchecked.request.mailbox.0), "a signature was forged");
        unchecked.request.check().is_ok()
    }
}

/// The input is the encoded replies that a member writes, and then what a middle makes up.
pub struct ReplyStreams;

impl Target for ReplyStreams {
    fn samples() -> Vec<Vec<u8>> {
        let items = vec![item(); 20];
        let page = Page {
            after: 1,
            expired: 2,
            items,
            remaining: 3,
            end: true,
            expires_in_seconds: 4,
            ..Page::default()
        };
        let replies = [
            Reply::Sent { saved: 1, rest: None },
            Reply::Probed(vec![true, false]),
            Reply::Page(page),
            Reply::Part { id: item().id, index: 1, body: Some(item().body) },
            Reply::Declined(Refusal::Elsewhere(vec![NodeId(1)])),
        ];
        let encoded = replies.map(|reply| Bytes::from(codec::encode(&reply)));
        encoded.chunks(1).chain([&encoded[..]]).map(script).collect()
    }

    fn run(input: &[u8]) -> bool {
        let random = &mut Random::seed_from_u64(1);
        let mut node = keyring(random);
        let hop = Hop { node: NodeId(1), key: node.newest() };
        let (paths, request) = ([Path { middle: hop, member: hop }], request(Op::Send(vec![item()])));
        let (onion, mut reader) = swarmpost_onion::seal(&request, None, &paths, false, random).unwrap();
        let mut middle = node.peel_middle(&onion.routes[0].header, onion.payload, random).unwrap();
        let mut writer = node.peel_member(&middle.header, middle.payload, random).unwrap().writer;

        let (written, is_whole) = steps::<Bytes>(input);
        written.iter().for_each(|encoded| writer.write_encoded(encoded));
        let mut read = Vec::new();
        while let Some(Back::Reply { sealed, .. }) = writer.next_frame() {
            let Ok(replies) = reader.read(0, &middle.circuit.wrap(&sealed)) else { return false };
            read.extend(replies);
            Reply::part_so_far(reader.unfinished());
        }
        assert!(
            read.iter()
                .zip(&written)
                .all(|(reply, encoded)| Extras::decode_after(encoded).is_ok_and(|(own, _)| *reply == own))
        );
        assert!(reader.read(0, &middle.circuit.wrap(input)).is_err(), "a middle forged a reply");
        assert!(reader.read(0, input).is_err(), "a guard forged a reply");
        is_whole
    }
}

#[test]
fn a_member_cannot_reuse_a_readers_proof_in_an_onion_of_its_own() {
    let (random, owner) = (&mut Random::seed_from_u64(1), SigningKey::from_seed([3; 32]));
    let (mut node, request) = (keyring(random), request(Op::Parts(Vec::new())));
    let mut serve = |is_the_signed_onion| {
        let (header, _) = wrap(&node, "member", &[], &[]);
        let name: [u8; 16] = *blake3::hash(&header[1..33]).as_bytes().first_chunk().unwrap();
        let signature = owner.sign("swarmpost onion 1 owner", &codec::encode(&(vec![name], &request)));
        let content = codec::encode(&(swarmpost_wire::VERSION, &request, Some((vec![name], signature))));
        let (other_header, payload) = wrap(&node, "member", &[], &content);
        let header = if is_the_signed_onion { header } else { other_header };
        node.peel_member(&header, payload, random).unwrap().request.unwrap().is_signed_by(&owner.public())
    };
    assert!(serve(true) && !serve(false));
}
