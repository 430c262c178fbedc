//! Onions from a worker through a middle to a member, and back.

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use swarmpost_base::limits::{
    CIRCUIT_WINDOW_BYTES, ONION_KEY_PERIOD, PAYLOAD_BYTES_MAX, REPLY_FRAME_BYTES_MAX,
};
use swarmpost_base::{
    Extra, Extras, MailboxId, MessageId, Moment, NodeId, Random, SigningKey, padding::padded_len,
};
use swarmpost_disk::MemoryDisk;
use swarmpost_onion::{
    Hop, Keyring, MiddleCircuit, MiddleFailure, Opened, Path, PeelError, ReadError, ReplyReader, SealError,
    seal, seal_with,
};
use swarmpost_wire::link::Onion;
use swarmpost_wire::mail::{Cursor, Item, ItemKind, Op, Reply, Request};
use swarmpost_wire::peer::Back;

const SAVED: Reply = Reply::Sent { saved: 1, rest: None };

struct World {
    random: Random,
    middle_disk: MemoryDisk,
    middle: Keyring,
    member_disk: MemoryDisk,
    member: Keyring,
    path: Path,
}

impl World {
    fn new() -> Self {
        let mut random = Random::seed_from_u64(1);
        let middle_disk = MemoryDisk::new();
        let middle = Keyring::open(middle_disk.shared(), &mut random).unwrap();
        let member_disk = MemoryDisk::new();
        let member = Keyring::open(member_disk.shared(), &mut random).unwrap();
        let path = Path {
            middle: Hop { node: NodeId(1), key: middle.newest() },
            member: Hop { node: NodeId(2), key: member.newest() },
        };
        Self { random, middle_disk, middle, member_disk, member, path }
    }

    fn seal(&mut self, request: &Request, signer: Option<&SigningKey>) -> (Onion, ReplyReader) {
        seal(request, signer, &[self.path; 2], false, &mut self.random).unwrap()
    }

    fn peel(&mut self, onion: &Onion, route: usize) -> Result<(MiddleCircuit, Opened), PeelError> {
        let peeled =
            self.middle.peel_middle(&onion.routes[route].header, onion.payload.clone(), &mut self.random)?;
        assert_eq!(peeled.member, NodeId(2));
        assert!(
            !shares_a_run(&peeled.payload, &onion.payload)
                && !shares_a_run(&peeled.header, &onion.routes[route].header)
        );
        Ok((peeled.circuit, self.member.peel_member(&peeled.header, peeled.payload, &mut self.random)?))
    }
}

fn shares_a_run(a: &[u8], b: &[u8]) -> bool {
    a.windows(8).take(512).any(|run| b.windows(8).take(512).any(|other| run == other))
}

fn owner() -> SigningKey {
    SigningKey::from_seed([3; 32])
}

fn send(body_bytes: usize) -> Request {
    let item =
        Item { id: MessageId([1; 16]), kind: ItemKind::Head { parts: 0 }, body: vec![0; body_bytes].into() };
    Request { mailbox: MailboxId(owner().public()), op: Op::Send(vec![item]) }
}

/// The frames that are ready, as the guard sees them.
fn frames(middle: &mut MiddleCircuit, opened: &mut Opened) -> Vec<Bytes> {
    let wrap = |frame| {
        let Back::Reply { sealed, .. } = frame else { panic!("a writer yields only replies") };
        let wrapped = middle.wrap(&sealed);
        assert!(!shares_a_run(&wrapped, &sealed));
        assert!(wrapped.len() == padded_len(wrapped.len()) && wrapped.len() <= REPLY_FRAME_BYTES_MAX);
        wrapped
    };
    std::iter::from_fn(|| opened.writer.next_frame()).map(wrap).collect()
}

fn acknowledge(middle: &mut MiddleCircuit, opened: &mut Opened) -> Bytes {
    opened.writer.write(&SAVED);
    opened.writer.finish();
    frames(middle, opened).remove(0)
}

#[test]
fn either_route_carries_the_request_and_its_reply() {
    let mut world = World::new();
    for route in 0..2 {
        let (onion, mut reader) = world.seal(&send(384), None);
        assert_eq!((onion.payload.len(), onion.routes[route].header.len()), (512, 134));
        let (mut middle, mut opened) = world.peel(&onion, route).unwrap();
        assert_eq!(opened.request.as_ref().unwrap().request, send(384));
        assert_eq!(reader.read(route as u8, &acknowledge(&mut middle, &mut opened)), Ok(vec![SAVED]));
        assert!(reader.ended());
    }
}

#[test]
fn extras_go_both_ways_however_much_padding_is_left() {
    let mut world = World::new();
    for extras in [Extras::default(), Extras::default().with(Extra::new(9), &7u8)] {
        for bytes in 1..=128 {
            let (onion, mut reader) =
                seal_with(&send(bytes), &extras, None, &[world.path], false, &mut world.random).unwrap();
            let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
            assert_eq!(opened.request.as_ref().unwrap().extras, extras);
            opened.writer.epoch = [5; 4];
            opened.writer.write_with(&SAVED, &extras);
            assert_eq!(reader.read(0, &frames(&mut middle, &mut opened)[0]), Ok(vec![SAVED]));
            assert_eq!((reader.extras(), reader.epoch()), (&extras, Some([5; 4])));
        }
    }
}

#[test]
fn a_middles_failure_is_the_size_of_an_acknowledgment() {
    let mut world = World::new();
    let (onion, mut reader) = world.seal(&send(128), None);
    let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
    let failure = world.peel(&onion, 1).unwrap().0.fail(MiddleFailure::Unreachable, 1);
    assert_eq!(failure.len(), acknowledge(&mut middle, &mut opened).len());
    assert_eq!(reader.read(1, &failure), Err(ReadError::Middle(MiddleFailure::Unreachable)));
}

#[test]
fn a_backlog_flows_in_full_frames_within_its_credit() {
    let mut world = World::new();
    let (onion, mut reader) = world.seal(&send(128), None);
    let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
    let part = |index: u16| Reply::Part {
        id: MessageId([1; 16]),
        index,
        body: Some(vec![index as u8; 10_000].into()),
    };
    let (mut written, mut got, mut wire_bytes) = (0, Vec::new(), 0);
    while !reader.ended() {
        while opened.writer.has_room() {
            opened.writer.write(&part(written));
            written += 1;
            if written == 200 {
                opened.writer.finish();
            }
        }
        let burst = frames(&mut middle, &mut opened);
        let bytes: usize = burst.iter().map(Bytes::len).sum();
        assert!(bytes > 0 && bytes < CIRCUIT_WINDOW_BYTES as usize + REPLY_FRAME_BYTES_MAX);
        got.extend(burst.iter().flat_map(|frame| reader.read(0, frame).unwrap()));
        opened.writer.add_credit(bytes as u32);
        wire_bytes += bytes;
    }
    assert_eq!(got, (0..200).map(part).collect::<Vec<_>>());
    assert!(wire_bytes < 2_000_000 * 101 / 100, "{wire_bytes}");
}

#[test]
fn a_signature_shows_one_key_and_one_request() {
    let mut world = World::new();
    let mailbox = MailboxId(owner().public());
    let request = Request { mailbox, op: Op::Drop { through: 1, cursor: Cursor::untagged(1) } };
    let stranger = SigningKey::from_seed([4; 32]);
    for (signer, expected) in [(Some(&owner()), true), (Some(&stranger), false), (None, false)] {
        let (onion, _) = world.seal(&request, signer);
        let mut unchecked = world.peel(&onion, 1).unwrap().1.request.unwrap();
        assert_eq!((&unchecked.request, unchecked.is_signed_by(&mailbox.0)), (&request, expected));
        unchecked.request.op = Op::Drop { through: 2, cursor: Cursor::untagged(2) };
        assert!(!unchecked.is_signed_by(&mailbox.0));
    }
}

#[test]
fn a_replay_is_rejected_after_a_restart_too() {
    let mut world = World::new();
    let (onion, _) = world.seal(&send(128), None);
    assert!(world.peel(&onion, 0).is_ok());
    assert_eq!(world.peel(&onion, 0).err(), Some(PeelError::Replayed));
    world.middle.maintain(Moment(0), None, &mut world.random);
    world.middle = Keyring::open(world.middle_disk.shared(), &mut world.random).unwrap();
    let again = world.middle.peel_middle(&onion.routes[0].header, onion.payload.clone(), &mut world.random);
    assert_eq!(again.err(), Some(PeelError::Replayed));
}

#[test]
fn a_replay_is_rejected_after_a_power_cut_once_the_record_is_synced() {
    for (is_full, has_failed) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new();
        let (disk, (onion, _)) = (world.member_disk.clone(), world.seal(&send(128), None));
        let kept =
            world.middle.peel_middle(&onion.routes[0].header, onion.payload, &mut world.random).unwrap();
        disk.set_capacity(is_full.then(|| disk.files().iter().map(|(_, bytes)| *bytes).sum()));
        disk.fail_everything(has_failed);
        let name = world
            .member
            .peel_member(&kept.header, kept.payload.clone(), &mut world.random)
            .unwrap()
            .writer
            .onion;
        world.member.maintain(Moment(0), None, &mut world.random);
        assert_eq!(world.member.record_for_good(&[name])().is_err(), has_failed);
        disk.fail_everything(false);
        world.member.record_for_good(&[name])().unwrap();
        disk.power_cut();
        world.member = Keyring::open(disk.shared(), &mut world.random).unwrap();
        let again = world.member.peel_member(&kept.header, kept.payload, &mut world.random);
        assert_eq!(again.err(), Some(PeelError::Replayed));
    }
}

/// Only a middle's refusal waits for a sync.
#[test]
#[should_panic(expected = "a power cut has let a replay in")]
fn open_k38_a_replay_is_rejected_after_a_power_cut_too() {
    let mut world = World::new();
    let (onion, _) = world.seal(&send(128), None);
    assert!(world.peel(&onion, 0).is_ok());
    world.middle.maintain(Moment(0), None, &mut world.random);
    world.middle_disk.power_cut();
    world.middle = Keyring::open(world.middle_disk.shared(), &mut world.random).unwrap();
    let again = world.middle.peel_middle(&onion.routes[0].header, onion.payload.clone(), &mut world.random);
    assert!(again.is_err(), "a power cut has let a replay in");
}

#[test]
fn a_replay_forgotten_in_a_power_cut_gets_another_reply_key() {
    let mut world = World::new();
    let (onion, _) = world.seal(&send(128), None);
    let [first, second] = [(); 2].map(|()| {
        world.middle_disk.power_cut();
        let mut middle = Keyring::open(world.middle_disk.shared(), &mut world.random).unwrap();
        let peeled = middle.peel_middle(&onion.routes[0].header, onion.payload.clone(), &mut world.random);
        peeled.unwrap().circuit.fail(MiddleFailure::Lost, 1)
    });
    assert!(!shares_a_run(&first, &second));
}

#[test]
fn any_changed_or_missing_byte_is_noticed() {
    let mut world = World::new();
    for _ in 0..300 {
        let (mut onion, mut reader) = world.seal(&send(128), None);
        let mut random = Random::seed_from_u64(world.random.random());
        let mut damage = |bytes: &Bytes| {
            let (mut bytes, at) = (bytes.to_vec(), random.random_range(0..bytes.len()));
            if random.random() {
                bytes[at] ^= 1 << random.random_range(0..8)
            } else {
                bytes.truncate(at)
            }
            Bytes::from(bytes)
        };
        match world.random.random_range(0..3) {
            0 => onion.payload = damage(&onion.payload),
            1 => onion.routes[0].header = damage(&onion.routes[0].header),
            _ => {
                let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
                assert_eq!(
                    reader.read(0, &damage(&acknowledge(&mut middle, &mut opened))),
                    Err(ReadError::Damaged)
                );
                continue;
            }
        }
        assert_eq!(world.peel(&onion, 0).err(), Some(PeelError::Unreadable));
    }
}

#[test]
fn a_middle_cannot_forge_an_acknowledgment_or_repeat_a_frame() {
    let mut world = World::new();
    let (other, _) = world.seal(&send(128), None);
    let mut elsewhere = world.peel(&other, 0).unwrap().1;
    elsewhere.writer.write(&SAVED);
    let (onion, mut reader) = world.seal(&send(128), None);
    let forged = frames(&mut world.peel(&onion, 0).unwrap().0, &mut elsewhere).remove(0);
    assert_eq!(reader.read(0, &forged), Err(ReadError::Damaged));

    let (onion, mut reader) = world.seal(&send(128), None);
    let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
    let frame = acknowledge(&mut middle, &mut opened);
    assert!(reader.read(0, &frame).is_ok());
    assert_eq!(reader.read(0, &frame), Err(ReadError::Damaged));
}

#[test]
fn a_key_works_for_a_period_after_it_is_replaced_and_is_then_erased() {
    let mut world = World::new();
    let (mut now, mut rotated_at) = (Moment(0), Vec::new());
    let first = world.middle.newest();
    while now.0 < 3 * ONION_KEY_PERIOD.as_micros() as u64 {
        now = world.middle.maintain(now, None, &mut world.random);
    }
    assert_eq!(world.middle.newest(), first, "a key that the map lacks is not replaced");
    while rotated_at.len() < 2 {
        let (onion, _) = world.seal(&send(128), None);
        assert!(world.peel(&onion, 0).is_ok());
        let published = world.middle.newest();
        let next = world.middle.maintain(now, Some(published), &mut world.random);
        rotated_at.extend((world.middle.newest() != published).then_some(now));
        now = next;
    }
    assert_eq!(rotated_at[1] - rotated_at[0], ONION_KEY_PERIOD);
    world.middle = Keyring::open(world.middle_disk.shared(), &mut world.random).unwrap();
    let (onion, _) = world.seal(&send(128), None);
    assert_eq!(world.peel(&onion, 0).err(), Some(PeelError::Unreadable));
}

#[test]
fn an_oversized_request_is_refused() {
    let mut world = World::new();
    let sealed = seal(&send(PAYLOAD_BYTES_MAX), None, &[world.path], false, &mut world.random);
    assert_eq!(sealed.err(), Some(SealError::TooLarge));
}

/// Replies of many sizes, their frames on a branch, and its reader.
fn branch() -> (Vec<Reply>, Vec<Bytes>, swarmpost_onion::BranchReader) {
    let mut world = World::new();
    let (onion, mut reader) = world.seal(&send(384), None);
    let (mut middle, mut opened) = world.peel(&onion, 0).unwrap();
    let (mut branch, writer) = (middle.branch().unwrap(), opened.writer.branch(2048).unwrap());
    assert!(middle.branch().is_none() && opened.writer.branch(2048).is_none());
    reader.read(0, &acknowledge(&mut middle, &mut opened)).unwrap();
    let part = |index: u16| Reply::Part {
        id: MessageId([1; 16]),
        index,
        body: Some(vec![7; [300, 1900, 5000, 40][usize::from(index) % 4]].into()),
    };
    let replies = Vec::from_iter((0..40).map(part));
    opened.writer = writer;
    replies.iter().for_each(|reply| _ = opened.writer.write(reply));
    opened.writer.finish();
    (replies, frames(&mut branch, &mut opened), reader.branch().unwrap())
}

#[test]
fn any_run_of_a_branchs_frames_gives_its_replies_early_and_all_then_come_in_order() {
    for first in 1..30 {
        let (replies, frames, mut reader) = branch();
        assert!(frames.iter().all(|frame| frame.len() == 2048));
        let (picks, mut ahead, mut in_order) = (first..first + 6, Vec::new(), Vec::new());
        for number in picks.clone().chain((0..frames.len()).filter(|number| !picks.contains(number))) {
            let read = reader.read(number as u16, &frames[number], picks.contains(&number)).unwrap();
            ahead.extend(read.ahead.into_iter().map(|(reply, _)| reply));
            in_order.extend(read.in_order.into_iter().map(|(reply, _)| reply));
        }
        assert!(ahead.len() >= 3 && replies.windows(ahead.len()).any(|run| run == ahead), "from {first}");
        assert_eq!(in_order, replies);
    }
}

#[test]
fn a_guard_cannot_pass_one_frame_of_a_branch_off_as_another() {
    let (_, frames, mut reader) = branch();
    assert!(matches!(reader.read(3, &frames[4], true), Err(ReadError::Damaged)));
}
