//! Who is in the list of conversations once there are more people than it holds.

use super::*;

fn person(number: u16) -> Identity {
    let mut seed = [9; 32];
    seed[..2].copy_from_slice(&number.to_be_bytes());
    Identity::from_seed(seed)
}

fn write_to(device: &Device, people: std::ops::Range<u16>) {
    let draft = |number| Draft::to(person(number).address(), Message::text("Your pay slip is ready"));
    device.with(|tx| people.map(|number| tx.queue(&draft(number))).collect::<Result<Vec<_>>>());
}

fn hear_from(device: &Device, people: std::ops::Range<u16>) {
    let to = Destination::Person(device.store.identity().address());
    let letter = |number| {
        let (id, text) = (MessageId(u128::from(number).to_be_bytes()), Message::text("Hello"));
        swarmpost_envelope::seal(&person(number), &to, id, Stamp::default(), &text).unwrap().remove(0)
    };
    assert!(device.receive(device.cursor(), &Vec::from_iter(people.map(letter))));
}

/// How many of the listed conversations have unread mail: of strangers, and of others.
fn unread(device: &Device) -> [usize; 2] {
    let listed = device.with(|tx| tx.conversations());
    [true, false].map(|request| listed.iter().filter(|it| it.unread > 0 && it.request == request).count())
}

#[test]
fn unread_mail_stays_listed_however_many_people_are_written_to_later() {
    let device = Device::new();
    write_to(&device, 0..1);
    hear_from(&device, 0..2);
    write_to(&device, 2..1100);
    assert_eq!(unread(&device), [1, 1]);
}

#[test]
fn a_flood_of_strangers_is_cut_short_and_hides_nobody_elses_unread_mail() {
    let device = Device::new();
    write_to(&device, 0..1100);
    hear_from(&device, 0..1100);
    hear_from(&device, 1100..2200);
    assert_eq!(unread(&device), [1000, 1100]);
}
