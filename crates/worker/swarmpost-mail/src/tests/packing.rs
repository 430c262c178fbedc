//! A queued message keeps the packing that it was given.

use super::*;

fn report() -> Message {
    Message::file("wells.csv", (0..20_000).map(|row| format!("well {row},working\n")).collect::<String>())
}

#[test]
fn a_message_that_is_queued_again_keeps_the_parts_that_the_swarm_may_hold() {
    for (compress, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let device = Device::new();
        let draft = |compress| Draft {
            compress,
            ..Draft::to(peer().address(), report()).with_id(MessageId([1; 16]))
        };
        let row = device.with(|tx| tx.queue(&draft(compress)));
        let first_part = || device.with(|tx| Ok(tx.db.files().part(row, 0)?));
        let before = first_part();
        device.with(|tx| tx.cancel(row));
        if is_deleted {
            device.with(|tx| tx.delete_file(row));
        }
        assert_eq!(device.with(|tx| tx.queue(&draft(!compress))), row);
        assert!(first_part() == before && device.with(|tx| tx.content(row)) == report());
        assert_eq!(device.state(row), State::Unknown);
    }
}

#[test]
fn a_packed_file_counts_in_the_budget_as_what_it_unpacks_to() {
    let (device, id) = (Device::new(), MessageId([1; 16]));
    let to = Destination::Person(device.store.identity().address());
    let packed = Draft::new(to.clone(), report()).pack().unwrap();
    let (content, parts) = packed.seal_parts(&peer(), &device.mailbox().0, id);
    assert!(parts.concat().len() < 100_000);
    device.with(|tx| tx.set_disk_budget(crate::DiskBudget { bytes: 100_000, stranger_bytes: 100_000 }));
    device
        .receive(0, &[swarmpost_envelope::seal_head(&peer(), &to, id, Stamp::default(), &content).unwrap()]);
    assert!(matches!(device.state(Row(1)), State::Held { .. }));
}

fn receive_packed(device: &Device, file: Message, is_sound: bool) {
    let id = MessageId([1; 16]);
    let to = Destination::Person(device.store.identity().address());
    let packed = Draft::new(to.clone(), file).pack().unwrap();
    let (mut content, parts) = packed.seal_parts(&peer(), &device.mailbox().0, id);
    let swarmpost_envelope::Content::Chat { manifest: Some(manifest), .. } = &mut content else { panic!() };
    manifest.packing.as_mut().unwrap().digest[0] ^= u8::from(!is_sound);
    device
        .receive(0, &[swarmpost_envelope::seal_head(&peer(), &to, id, Stamp::default(), &content).unwrap()]);
    for (index, part) in (0..).zip(&parts) {
        device.with(|tx| tx.downloading().store_part(Row(1), index, Some(part), false));
    }
}

fn large_report() -> Message {
    Message::file("levels.csv", String::from_iter((0..200_000).map(|level| format!("{level}\n"))))
}

#[test]
fn a_file_that_its_sender_packed_wrongly_is_lost() {
    for file in [report(), large_report()] {
        let device = Device::new();
        receive_packed(&device, file, false);
        assert_eq!((device.state(Row(1)), device.shown().len()), (State::Lost, 0));
    }
}

#[test]
fn a_browser_delivers_a_file_whose_trials_are_all_cut_short() {
    let device = Device::new();
    let trials = &device.store.trials;
    trials.take_over_all();
    receive_packed(&device, large_report(), true);
    for _ in 0..3 {
        assert_eq!((device.wanted(), trials.first()), (None, Some(Row(1))));
        device.with(|tx| tx.begin_trial(Row(1)));
        trials.remove(Row(1));
    }
    assert_eq!((device.wanted(), device.state(Row(1)), trials.first()), (None, State::Delivered, None));
}

#[test]
fn a_large_file_is_delivered_only_after_a_trial_that_ends() {
    for (is_sound, cuts) in [(true, 0), (false, 0), (true, 2), (false, 2), (true, 3), (false, 3)] {
        let device = Device::new();
        let trials = &device.store.trials;
        trials.take_over();
        receive_packed(&device, large_report(), is_sound);
        let stands = || (device.wanted(), device.state(Row(1)), trials.first());
        let begin = || {
            assert_eq!(stands(), (None, State::Downloading, Some(Row(1))));
            device.with(|tx| tx.begin_trial(Row(1)));
            trials.remove(Row(1));
        };
        for _ in 0..4 {
            begin();
            device.with(|tx| tx.call_off_trial(Row(1)));
        }
        (0..cuts).for_each(|_| begin());
        if cuts < 3 {
            begin();
            device.with(|tx| tx.end_trial(Row(1), tx.content(Row(1)).is_ok()));
        } else {
            assert_eq!(stands(), (None, State::Lost, None));
            assert_eq!(device.with(|tx| tx.entry(Row(1))).loss, Some(Loss::Untried));
            device.with(|tx| tx.note_unpacking(Row(1), tx.content(Row(1)).is_ok()));
        }
        assert_eq!(stands(), (None, if is_sound { State::Delivered } else { State::Lost }, None));
    }
}

#[test]
fn a_sound_file_that_once_failed_to_unpack_is_not_thrown_away() {
    let device = Device::new();
    let mut parts = device.letter(1, &photo());
    device.receive(0, &[parts.pop().unwrap()]);
    for (index, part) in (0..).zip(&parts) {
        device.with(|tx| tx.downloading().store_part(Row(1), index, Some(&part.body), false));
    }
    device.with(|tx| tx.note_unpacking(Row(1), false));
    assert_eq!((device.state(Row(1)), device.shown().len()), (State::Lost, 0));
    assert!(device.with(|tx| tx.content(Row(1))) == photo());
    device.with(|tx| tx.note_unpacking(Row(1), true));
    assert_eq!((device.state(Row(1)), device.shown()), (State::Delivered, vec!["photo".into()]));
}
