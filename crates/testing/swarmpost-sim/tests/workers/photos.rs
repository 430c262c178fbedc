//! The order in which a slow link brings photos.

use swarmpost_client::Row;
use swarmpost_pack::testing::picture;

use super::*;

const PHOTOS: usize = 12;

/// A worker who is offline, the photo, and the IDs under which it waits.
fn waiting(world: &mut World, profile: Profile, count: usize) -> (Worker, Message, Vec<MessageId>) {
    world.allow_groups();
    let (alice, bob) = (world.add_worker(), writer(world));
    world.set_online(alice, false);
    world.set_profile(alice, profile);
    let (to, photo) = (world.address(alice).0, Message::file("well.jpg", picture(800, 480)));
    let post = |_| world.command(bob, |tx| tx.entry(tx.post(&to, photo.clone(), None)?)).unwrap().id;
    let ids = (0..count).map(post).collect();
    await_outbox(world, bob, MINUTE);
    (alice, photo, ids)
}

fn legible(world: &World, worker: Worker) -> Vec<(Row, MessageId)> {
    let one =
        |event: &Event| if let Event::Legible { row, id, .. } = event { Some((*row, *id)) } else { None };
    world.events(worker).iter().filter_map(one).collect()
}

#[test]
fn every_photo_is_legible_before_any_is_finished_and_no_byte_comes_twice() {
    for seed in 0..3 {
        let mut world = world(seed, 8, 10);
        let (alice, photo, _) = waiting(&mut world, Profile::EDGE, PHOTOS);
        world.set_online(alice, true);
        wait(&mut world, "the sketches", MINUTE, |world| legible(world, alice).len() == PHOTOS);
        assert_eq!(delivered(&world, alice), []);
        let rows = legible(&world, alice);
        world.crash_worker(alice);
        wait(&mut world, "the photos", 3 * MINUTE, |world| delivered(world, alice).len() == PHOTOS);
        let mut stored = 0;
        for (row, _) in rows {
            assert!(world.look(alice, |tx| tx.content(row)) == photo);
            for index in 0..world.look(alice, |tx| tx.entry(row)).parts {
                stored += world.look(alice, |tx| Ok(tx.tables().files().part(row, index)?)).len();
            }
        }
        // The starts again would add a fifth.
        let overhead = world.traffic(alice).down_bytes as f64 / stored as f64;
        assert!(overhead < 1.28, "{overhead}");
    }
}

#[test]
fn sketches_pass_older_reports() {
    let mut world = world(1, 8, 10);
    let (alice, photo, _) = waiting(&mut world, Profile { loss: 0.0, ..Profile::EDGE }, 0);
    let (bob, to) = (writer(&mut world), world.address(alice).0);
    (0..20).for_each(|_| drop(file(&mut world, bob, alice, 10_000)));
    await_outbox(&mut world, bob, MINUTE);
    for _ in 0..PHOTOS {
        world.command(bob, |tx| tx.post(&to, photo.clone(), None)).unwrap();
    }
    await_outbox(&mut world, bob, MINUTE);
    world.set_online(alice, true);
    wait(&mut world, "the sketches", MINUTE, |world| legible(world, alice).len() == PHOTOS);
    assert_eq!(delivered(&world, alice), []);
}

#[test]
fn the_photo_that_a_worker_opens_is_finished_first() {
    let mut world = world(1, 8, 10);
    let (alice, ..) = waiting(&mut world, Profile::EDGE, PHOTOS);
    world.set_online(alice, true);
    wait(&mut world, "some sketches", MINUTE, |world| legible(world, alice).len() >= 3);
    let (row, id) = legible(&world, alice)[2];
    world.command(alice, |tx| tx.request_attachment(row)).unwrap();
    wait(&mut world, "a photo", MINUTE, |world| !delivered(world, alice).is_empty());
    assert!(delivered(&world, alice) == [id] && legible(&world, alice).len() < PHOTOS);
    wait(&mut world, "the sketches", MINUTE, |world| legible(world, alice).len() == PHOTOS);
    assert_eq!(delivered(&world, alice), [id]);
}

#[test]
fn a_lone_photo_takes_no_more_requests_than_any_file() {
    let onions = |is_photo: bool| {
        let mut world = world(1, 8, 10);
        let (alice, ..) = waiting(&mut world, Profile::MOBILE, is_photo.into());
        let bob = writer(&mut world);
        if !is_photo {
            file(&mut world, bob, alice, 70_000);
        }
        await_outbox(&mut world, bob, MINUTE);
        world.set_online(alice, true);
        world.run(20 * SECOND);
        assert_eq!(delivered(&world, alice).len(), 1);
        world.traffic(alice).onions
    };
    assert_eq!(onions(true), onions(false));
}

/// A recording of about `seconds`, as far as anybody but a player can tell.
fn voice(seconds: usize) -> Message {
    let start = include_bytes!("../../../../worker/swarmpost-pack/tests/samples/chromium.webm");
    Message::voice(&[&start[..300], &vec![7; seconds * 1040]].concat()).unwrap()
}

#[test]
fn voice_notes_come_before_the_sketches_of_earlier_photos_and_are_not_compressed() {
    let mut world = world(1, 8, 10);
    let (alice, ..) = waiting(&mut world, Profile::EDGE, PHOTOS);
    let (bob, to) = (writer(&mut world), world.address(alice).0);
    let notes = [25, 30]
        .map(|seconds| world.command(bob, |tx| tx.entry(tx.post(&to, voice(seconds), None)?)).unwrap());
    assert_eq!(notes.each_ref().map(|note| note.parts), [1, 1]);
    await_outbox(&mut world, bob, MINUTE);
    world.set_online(alice, true);
    wait(&mut world, "the notes", MINUTE, |world| delivered(world, alice).len() == 2);
    assert_eq!(delivered(&world, alice), notes.map(|note| note.id));
    assert!(legible(&world, alice).len() < PHOTOS / 2, "{}", legible(&world, alice).len());
    assert!(world.traffic(alice).down_bytes > 2 * 32_768);
}

#[test]
fn low_data_mode_holds_back_every_voice_note_but_an_urgent_one_from_a_contact() {
    let mut world = world(1, 8, 10);
    let (alice, ..) = waiting(&mut world, Profile::MOBILE, 0);
    let (bob, stranger, to) = (writer(&mut world), writer(&mut world), world.address(alice).0);
    let contact = world.address(bob);
    world.command(alice, |tx| tx.add_contact("Bob", &contact).and_then(|_| tx.set_low_data(true))).unwrap();
    let ids = [(bob, false), (bob, true), (stranger, true)].map(|(from, urgent)| {
        let post =
            |tx: &swarmpost_client::Tx| tx.entry(tx.post(&to, Message { urgent, ..voice(10) }, None)?);
        let id = world.command(from, post).unwrap().id;
        await_outbox(&mut world, from, MINUTE);
        id
    });
    world.set_online(alice, true);
    world.run(MINUTE);
    assert_eq!(world.look(alice, |tx| tx.progress()).files_waiting, 2);
    assert_eq!(delivered(&world, alice), [ids[1]]);
}
