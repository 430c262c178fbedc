//! A conversation is the same whichever ways its letters come by, and in whatever order.

use swarmpost_envelope::{Packed, Postscript, Timer, seal_letter};

use super::*;
use crate::social::testing::{backup_of, take_backup};

const SECOND: u64 = 1000;
/// When the laptop has fetched and read.
const START: u64 = 1_800_000_000 * SECOND;
const MINUTE: Timer = Timer { set_at: 1, seconds: 60 };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Cursor,
    Ahead,
    OtherDevice,
    Backup,
}

/// A mailbox, and a laptop that has fetched all of it.
struct Story {
    heads: Vec<Item>,
    parts: Vec<Item>,
    laptop: Device,
}

impl Story {
    fn new() -> Self {
        let laptop = Device::new();
        let long = data_encoding::BASE64.encode(&swarmpost_base::testing::noise(1, 15_000));
        let about = |number| Some(MessageRef { author: peer().address(), id: MessageId([number; 16]) });
        let letters = [
            (Message::text("read"), None),
            (photo(), None),
            (Message { urgent: true, ..Message::text("unread") }, None),
            (Message::text(long).with_label("report"), None),
            (Message::text("timed"), Some(MINUTE)),
            (Message { text: "timed, and its file deleted".into(), ..photo() }, Some(MINUTE)),
            (Message::text("timed and unread"), Some(MINUTE)),
            (Message { about: about(1), ..Message::text("a reply") }, None),
            (Message { kind: Kind::Receipt, about: about(1), ..Message::default() }, None),
            (Message { kind: Kind::Timer, ..Message::default() }, Some(MINUTE)),
            (Message::text("last"), None),
        ];
        let (to, mut heads, mut parts) =
            (Destination::Person(laptop.store.identity().address()), vec![], vec![]);
        for (number, (message, timer)) in (1..).zip(letters) {
            let id = MessageId([number; 16]);
            let written_at = WallTime(START - (20 - u64::from(number)) * SECOND);
            let stamp = Stamp { device: 1, sequence: number.into(), written_at, has_checked_address: false };
            let (content, bodies) = Packed::new(&message).unwrap().seal_parts(&peer(), &to.mailbox().0, id);
            let postscript = Postscript { timer, ..Postscript::default() };
            heads.push(seal_letter(&peer(), &to, postscript, id, stamp, &content).unwrap());
            parts.extend((0..).zip(bodies).map(|(index, body)| Item {
                id,
                kind: ItemKind::Part { index },
                body,
            }));
        }
        let story = Self { heads, parts, laptop };
        story.laptop.wall.set(WallTime(START));
        story.bring(&story.laptop, Way::Cursor);
        story.laptop.with(|tx| {
            [1, 2, 5, 6].into_iter().try_for_each(|row| tx.mark_one_read(Row(row)))?;
            tx.delete_file(Row(6))
        });
        story
    }

    fn bring(&self, phone: &Device, way: Way) {
        let page = |after: usize| Page {
            after: after as u64,
            items: self.heads[after..].to_vec(),
            end: true,
            age_seconds: ((phone.wall.get().0 - START) / SECOND) as u32 + 19 - after as u32,
            expires_in_seconds: 3600,
            ..Page::default()
        };
        phone.with(|tx| match way {
            Way::Cursor => tx.incoming().take_page(&phone.mailbox(), &page(0)).map(drop),
            Way::Ahead => tx.incoming().keep_ahead(&phone.mailbox(), &page(1), Vec::new()).map(drop),
            Way::OtherDevice => self.laptop.with(|from| Ok(from.devices().hand_history(tx.devices()))),
            Way::Backup => take_backup(tx, &self.laptop.with(backup_of)).map(drop),
        });
        for Entry { row, id, .. } in phone.with(|tx| tx.downloads(99)) {
            phone.download(row, &Vec::from_iter(self.parts.iter().filter(|part| part.id == id).cloned()));
        }
    }
}

/// All that a person sees, but for whether the laptop's deleting of a file has reached this device.
fn conversation(device: &Device, seconds: u64) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
    device.wall.set(WallTime(START + seconds * SECOND));
    device.with(|tx| tx.erase_expired());
    let seen = |entry: Entry| {
        let (id, unread) = (entry.id.0[0], entry.unread);
        let (line, whole) = device.with(|tx| Ok((tx.line(entry.clone())?, tx.content(entry.row)?)));
        let file = (id != 6).then(|| blake3::hash(&whole.data));
        let about_it = device.with(|tx| tx.letters_about(entry.row));
        let about_it = Vec::from_iter(about_it.iter().map(|it| (it.id.0[0], it.message.kind)));
        assert_eq!(about_it.len(), if id == 1 { 2 } else { 0 });
        (
            id,
            about_it,
            blake3::hash(line.text.as_bytes()),
            file,
            unread,
            line.urgent,
            line.disappears_after,
            line.doubt,
        )
    };
    device.thread().into_iter().map(seen).collect()
}

/// Every order of every choice of ways, with the cursor and at least one that brings read marks.
fn orders() -> Vec<Vec<Way>> {
    let (mut all, mut next) = (vec![Vec::new()], 0);
    while let Some(order) = all.get(next).cloned() {
        let unused = [Way::Cursor, Way::Ahead, Way::OtherDevice, Way::Backup]
            .into_iter()
            .filter(|it| !order.contains(it));
        all.extend(unused.map(|way| [&order[..], &[way]].concat()));
        next += 1;
    }
    all.retain(|it| {
        it.contains(&Way::Cursor) && (it.contains(&Way::Backup) || it.contains(&Way::OtherDevice))
    });
    all
}

#[test]
fn every_order_of_the_four_ways_gives_the_same_conversation() {
    let (story, reference) = (Story::new(), Story::new().laptop);
    let expected = [50, 61].map(|seconds| (seconds, conversation(&reference, seconds)));
    assert_eq!([expected[0].1.len(), expected[1].1.len()], [9, 7]);
    assert_eq!(orders().len(), 46);
    let mut wrong = Vec::new();
    for (order, is_in_use) in orders().iter().flat_map(|order| [(order, false), (order, true)]) {
        let phone = Device::new();
        phone.wall.set(WallTime(START - 60 * SECOND));
        if is_in_use {
            phone.receive(0, &[]);
        }
        for (step, way) in (1..).zip(order) {
            [&phone, &story.laptop].iter().for_each(|it| it.wall.set(WallTime(START + step * 10 * SECOND)));
            story.bring(&phone, *way);
        }
        let mut handed =
            Vec::from_iter(phone.with(|tx| tx.delivered_after(0, 99)).iter().map(|it| it.id.0[0]));
        handed.sort_unstable();
        let missing = phone.with(|tx| tx.missing_from(&peer().address()));
        if handed != [1, 2, 3, 4, 5, 6, 7, 8, 11] || missing > 0 {
            wrong.push(format!(
                "{order:?}, {is_in_use}: programs got {handed:?}, and {missing} count as missing"
            ));
        }
        for (seconds, expected) in &expected {
            let found = conversation(&phone, *seconds);
            if found != *expected {
                let first = found.iter().zip(expected).find(|(one, other)| one != other);
                wrong.push(format!(
                    "{order:?}, {is_in_use}: {} messages after {seconds} s, with {first:?}",
                    found.len()
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
