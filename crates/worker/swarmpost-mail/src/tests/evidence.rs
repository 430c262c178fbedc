//! What trust is judged by stays with a letter, whichever way it goes.

use swarmpost_envelope::{Packed, Postscript, seal_letter};

use super::*;
use crate::letters::incoming::FORMATS_TRIED;
use crate::table::{self, Table};

#[test]
fn a_head_that_waits_for_a_later_release_keeps_when_it_was_saved() {
    let (device, saved_at) = (Device::new(), WallTime(5000));
    let head = device.text(1);
    let later = Item { body: [&[0x31], &head.body[1..]].concat().into(), ..head.clone() };
    let page = Page { items: vec![later], saved_at: vec![saved_at], ..Page::default() };
    device.with(|tx| tx.incoming().take_page(&device.mailbox(), &page));
    device.wall.set(WallTime(9_000_000));
    device.with(|tx| {
        // As if this release had learnt to open it.
        tx.db.execute("UPDATE unopened SET head = ?", [&head.body[..]])?;
        tx.db.remove_setting(FORMATS_TRIED)?;
        tx.incoming().open_kept()
    });
    assert_eq!(device.thread()[0].saved_at, Some(saved_at));
}

/// A device with a letter from a peer who is amid a second sign-out, of which it has not heard. And the two keys.
fn with_two_endorsers() -> (Device, Vec<swarmpost_base::PublicKey>) {
    let (device, keys) = (Device::new(), peer().moved_to(&[[8; 32], [9; 32]]));
    let (to, id) = (Destination::Person(device.store.identity().address()), MessageId([1; 16]));
    let (content, _) = Packed::new(&Message::text("x")).unwrap().seal_parts(&peer(), &to.mailbox().0, id);
    let postscript = Postscript { is_moving: true, ..Postscript::default() };
    device.receive(0, &[seal_letter(&keys, &to, postscript, id, Stamp::default(), &content).unwrap()]);
    (device, [keys.clone(), keys.before_last_move().unwrap()].map(|it| it.latest().address().0).into())
}

fn restored_endorsers(device: &Device) -> Vec<swarmpost_base::PublicKey> {
    let restored = Device::new();
    restored.take_backup_of(device);
    restored.with(|tx| tx.listed(Row(1))).record.endorsers
}

#[test]
fn a_backup_carries_every_key_that_vouches_for_a_letter() {
    let (device, keys) = with_two_endorsers();
    assert_eq!(restored_endorsers(&device), keys);
}

#[test]
fn so_it_does_for_a_letter_that_release_0_6_stored() {
    let (device, keys) = with_two_endorsers();
    device.with(|tx| {
        let record = swarmpost_store::Record { endorsers: Vec::new(), ..tx.listed(Row(1))?.record };
        tx.db.messages().put(Row(1), &record)?;
        let of_sender = [&keys[..], &[peer().address().0]].concat();
        Table::new(table::Kind::Endorsers).put(tx, &record.from.0, &of_sender)?;
        tx.staff().adopt_endorsers()
    });
    assert_eq!(restored_endorsers(&device), keys);
}
