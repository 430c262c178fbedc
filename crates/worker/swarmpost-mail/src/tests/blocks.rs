//! Blocks in the middle of a catch-up.

use super::revisions::reader;
use super::*;

impl Device {
    /// It has read 1, and been shown 5 and 7 ahead of the rest.
    fn in_mid_catch_up() -> Self {
        let device = reader();
        device.receive(0, &device.texts(1..=1));
        assert!(device.keep(4, device.texts(5..=5)) && device.keep(6, device.texts(7..=7)));
        device.wall.set(WallTime(1000));
        device
    }

    fn set_blocked(&self, is_blocked: bool) {
        self.with(|tx| tx.set_blocked(&peer().address(), is_blocked));
    }

    pub(super) fn hear_from(&self, other: &Self) {
        let facts = other.with(|tx| Ok(Vec::from_iter(tx.account()?.facts().cloned())));
        self.with(|tx| tx.groups().take_news(&tx.merge_facts(facts)?));
    }

    fn read_through(&self, last: u8) {
        while let after = self.cursor()
            && after < last.into()
        {
            self.fill(Page { after, items: vec![self.text(after as u8 + 1)], ..Page::default() });
        }
    }
}

const BACKLOG: [&str; 7] = ["1", "2", "3", "4", "5", "6", "7"];

#[test]
fn a_block_in_mid_catch_up_begins_after_the_backlog() {
    let device = Device::in_mid_catch_up();
    device.set_blocked(true);
    device.read_through(8);
    assert_eq!(device.thread_texts(), BACKLOG);
}

#[test]
fn a_block_can_be_lifted_in_mid_catch_up() {
    let device = Device::in_mid_catch_up();
    device.set_blocked(true);
    device.set_blocked(false);
    device.read_through(8);
    assert_eq!(device.thread_texts(), [&BACKLOG[..], &["8"]].concat());
}

#[test]
fn another_devices_block_leaves_no_hole_in_a_backlog() {
    let (slow, other) = (Device::in_mid_catch_up(), reader());
    other.wall.set(WallTime(1000));
    other.set_blocked(true);
    other.read_through(8);
    slow.hear_from(&other);
    slow.read_through(8);
    assert_eq!(slow.thread_texts(), BACKLOG);
    other.hear_from(&slow);
    other.read_through(8);
    assert_eq!(other.thread_texts(), BACKLOG);
}
