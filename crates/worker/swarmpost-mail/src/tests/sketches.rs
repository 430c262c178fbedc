//! A picture's sketch: what a reader can trust of it, and that it never changes what an ID stood for.

use swarmpost_envelope::{Packed, seal_head, unpack_sketch};
use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_pack::{Codec, holds_location};

use super::*;

const ROW: Row = Row(1);

fn original() -> Message {
    Message::file("well.jpg", from_phone(&picture(800, 480), 4))
}

/// A device that has the head, and the parts.
fn awaiting(packed: &Packed) -> (Device, Vec<Bytes>) {
    let (device, id) = (Device::new(), MessageId([1; 16]));
    let to = Destination::Person(device.store.identity().address());
    let (content, parts) = packed.seal_parts(&peer(), &device.mailbox().0, id);
    device.receive(0, &[seal_head(&peer(), &to, id, Stamp::default(), &content).unwrap()]);
    (device, parts)
}

fn start_to_ask(device: &Device) -> Option<usize> {
    device.with(|tx| tx.downloading().start_to_ask(ROW))
}

fn finish(device: &Device, parts: &[Bytes]) -> Message {
    for (index, part) in (0..).zip(parts) {
        device.with(|tx| tx.downloading().store_part(ROW, index, Some(part), false));
    }
    device.with(|tx| tx.content(ROW))
}

#[test]
fn the_start_of_a_picture_shows_it_unless_a_member_has_changed_that() {
    let (device, parts) = awaiting(&Packed::new(&original()).unwrap());
    let sketch_from = |start: &[u8]| {
        device.with(|tx| tx.downloading().store_partial(ROW, 0, start).and_then(|()| tx.sketch(ROW)))
    };
    let told = || device.events.borrow().iter().filter(|it| matches!(it, Event::Legible { .. })).count();
    let start = &parts[0][..start_to_ask(&device).unwrap()];
    let mut changed = start.to_vec();
    changed[1500] ^= 1;
    assert_eq!((sketch_from(&start[..1500]), sketch_from(&changed), told()), (None, None, 0));

    let sketch = unpack_sketch(&sketch_from(start).unwrap()).unwrap();
    let upright_frame = [0xff, 0xc0, 0, 17, 8, 0x02, 0x80, 0x01, 0x80];
    assert!(sketch.windows(9).any(|bytes| bytes == upright_frame), "it is 640 high and 384 wide");
    assert!(holds_location(&original().data) && !holds_location(&sketch));
    assert_eq!(start_to_ask(&device), Some(0));
    assert!(finish(&device, &parts) == original());
    assert_eq!(told(), 1);
}

#[test]
fn what_is_asked_for_first_shows_a_swarm_no_more_than_the_stored_size() {
    for (width, height) in [(800, 100), (800, 240), (800, 480)] {
        let (device, parts) =
            awaiting(&Packed::new(&Message::file("well.jpg", picture(width, height))).unwrap());
        let stored = parts.iter().map(Bytes::len).sum::<usize>();
        assert_eq!(start_to_ask(&device), Some((stored / 6).clamp(8 << 10, 16 << 10).min(stored / 5)));
    }
}

#[test]
fn a_strangers_sketch_with_too_many_pixels_or_with_metadata_is_not_shown() {
    let shows = |file: &[u8]| unpack_sketch(&Codec::Lepton.pack(file).unwrap()).is_some();
    assert!(
        shows(&picture(640, 64)) && !shows(&picture(641, 64)) && !shows(&from_phone(&picture(640, 64), 4))
    );
}

#[test]
fn a_small_picture_has_no_sketch_and_no_caption_is_too_long_for_one() {
    let (device, _) = awaiting(&Packed::new(&Message::file("small.jpg", picture(640, 480))).unwrap());
    assert_eq!(start_to_ask(&device), None);
    let preview = awaiting(&Packed::new(&original()).unwrap()).0.with(|tx| tx.entry(ROW)).preview.unwrap();
    for (excess, has_sketch) in [(0, true), (1, false)] {
        let message = Message { text: "x".repeat(8016 - preview.len() + excess), ..original() };
        let (device, parts) = awaiting(&Packed::new(&message).unwrap());
        assert!(start_to_ask(&device).is_some() == has_sketch && finish(&device, &parts) == message);
    }
}

#[test]
fn a_picture_that_is_sent_again_has_a_sketch_only_if_it_had_one() {
    let now = Packed::new(&original()).unwrap();
    let before = now.without_sketch();
    assert_ne!(now.parts_digest(), before.parts_digest());
    assert!(now.has_had_digest(|digest| digest == before.parts_digest()));
    type Deletion = fn(&Tx, Row) -> Result<()>;
    let cases: [(bool, Deletion); 4] = [
        (true, |_, _| Ok(())),
        (true, |tx, row| tx.delete(row)),
        (true, |tx, row| tx.delete_file(row)),
        (false, |tx, row| tx.delete_file(row)),
    ];
    for (first, (has_id, delete)) in [&now, &before].into_iter().flat_map(|it| cases.map(|case| (it, case))) {
        let device = Device::new();
        let draft =
            Draft { id: has_id.then_some(MessageId([1; 16])), ..Draft::to(peer().address(), original()) };
        let first_part = |row| device.with(|tx| Ok(tx.db.files().part(row, 0)?));
        let row = device.with(|tx| tx.queue_packed(&draft, first));
        let (id, part) = (device.with(|tx| tx.entry(row)).id, first_part(row));
        device.with(|tx| tx.cancel(row));
        device.with(|tx| delete(tx, row));
        assert!(first_part(device.with(|tx| tx.queue_packed(&draft.with_id(id), &now))) == part);
    }
}
