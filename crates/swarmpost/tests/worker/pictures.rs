//! Photos, previews, and files that are packed on the way.

use std::fs;

use swarmpost_base::WallTime;
use swarmpost_client::{Draft, Home, Message, StoreMode, holds_location};
use swarmpost_pack::testing::{from_phone, picture};
use swarmpost_store::Body;

use crate::harness::{Worker, World, contents, texts};

fn received_bytes(worker: &Worker) -> u64 {
    worker.status()["bytes_received"].as_u64().unwrap()
}

#[test]
fn a_photo_loses_its_location_and_an_original_keeps_it_only_when_told_to() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (path, original) = (world.path("IMG 1.JPEG"), from_phone(&picture(2400, 1800), 4));
    fs::write(&path, &original).unwrap();
    alice.fails(&["send", &bob.address, "--file", &path], 2, "--keep-location");
    alice.fails(&["send", &bob.address, "--photo", &world.file("a.heic", 9000).0], 2, "JPEG, PNG and WebP");
    assert!(alice.json(&["outbox"]).is_empty());

    alice.ok(&["send", &bob.address, "The well", "--photo", &path, "--wait"]);
    let line = bob.json(&["fetch"]).remove(0);
    assert_eq!((&line["text"], &line["file"]["name"]), (&"The well".into(), &"IMG 1.jpg".into()));
    assert!(!holds_location(&contents(&line)) && contents(&line).len() < original.len() / 5);

    let before = received_bytes(&bob);
    alice.ok(&["send", &bob.address, "--file", &path, "--keep-location", "--wait"]);
    let line = bob.json(&["fetch"]).remove(0);
    assert!(contents(&line) == original && line["file"]["preview"] == true);
    assert!(received_bytes(&bob) - before < original.len() as u64 * 9 / 10);
}

#[test]
fn a_video_or_an_iphones_picture_goes_without_its_location_unless_told_otherwise() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let sample =
        |name| format!("{}/../worker/swarmpost-pack/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"));
    let (video, picture) = (sample("located.mov"), sample("located.heic"));
    alice.fails(&["send", &bob.address, "--file", &video], 2, "says where it was taken");
    alice.fails(&["send", &bob.address, "--file", &sample("other.mkv")], 2, "cannot be read");
    alice.ok(&["send", &bob.address, "--file", &video, "--remove-location", "--wait"]);
    alice.ok(&["send", &bob.address, "--photo", &picture, "--wait"]);
    let lines = bob.json(&["fetch"]);
    assert_eq!([&lines[0]["file"]["name"], &lines[1]["file"]["name"]], ["located.mov", "located.heic"]);
    for (line, path) in lines.iter().zip([video, picture]) {
        let (got, original) = (contents(line), fs::read(path).unwrap());
        assert!(holds_location(&original) && !holds_location(&got) && got.len() == original.len());
    }
}

#[test]
fn a_document_with_a_photos_position_goes_only_when_told_to() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/../worker/swarmpost-pack/tests/samples/documents");
    for kind in ["pdf", "docx", "xlsx", "pptx", "odt", "doc", "xls"] {
        let path = format!("{samples}/located.{kind}");
        alice.fails(&["send", &bob.address, "--file", &path], 2, "holds a picture or video that says where");
        alice.fails(&["send", &bob.address, "--file", &path, "--remove-location"], 2, "nothing was sent");
    }
    let (plain, located, cut) =
        (format!("{samples}/plain.docx"), format!("{samples}/located.docx"), world.path("cut.docx"));
    fs::write(&cut, &fs::read(&plain).unwrap()[..9000]).unwrap();
    alice.fails(
        &["send", &bob.address, "", "--file", &plain, &cut],
        2,
        "cut.docx has parts that cannot be read",
    );
    assert!(alice.json(&["outbox"]).is_empty());

    alice.ok(&["send", &bob.address, "--file", &plain, "--wait"]);
    alice.ok(&["send", &bob.address, "--file", &located, "--keep-location", "--wait"]);
    let got: Vec<_> = bob.json(&["fetch"]).iter().map(contents).collect();
    assert!(got == [plain, located].map(|path| fs::read(path).unwrap()));
}

#[test]
fn a_report_crosses_the_link_compressed_unless_that_is_turned_off() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let report: String = (0..40_000).map(|row| format!("well {row},working,{}\n", row % 17)).collect();
    let path = world.path("wells.csv");
    fs::write(&path, &report).unwrap();
    let [packed, plain] = [&[][..], &["--no-compress"]].map(|flags| {
        let before = received_bytes(&bob);
        alice.ok(&[&["send", &bob.address, "--file", &path, "--wait"], flags].concat());
        assert!(contents(&bob.json(&["fetch"])[0]) == report.as_bytes());
        received_bytes(&bob) - before
    });
    assert!(plain > report.len() as u64 && packed < plain / 5, "{packed} and {plain}");
}

#[test]
fn a_file_that_cannot_be_unpacked_costs_only_itself() {
    let world = World::running();
    let (mallory, bob) = (world.worker("mallory"), world.worker("bob"));
    let store = Home::unlock(&mallory.home, None).unwrap().store(StoreMode::Shared).unwrap();
    // Each head claims that its parts, which are no such thing, unpack with one of the codecs.
    for (codec, text_bytes, bytes) in
        [(0, 0, 1_000_000), (1, 0, 1_000_000), (0, 9000, 1_000_000), (0, 0, 1_200_000)]
    {
        let draft = Draft::to(bob.key(), Message::file("bomb", vec![0; 20_000]));
        let lie = store.write(WallTime(0), |tx| {
            let row = tx.queue(&draft.uncompressed())?;
            tx.cancel(row)?;
            let mut record = tx.tables().messages().get(row)?.unwrap().record;
            let Body::Chat { parts: Some(parts), .. } = &mut record.body else { panic!("it has no parts") };
            (parts.packing, parts.text_bytes) = (Some((codec, bytes, [0; 32])), text_bytes);
            tx.tables().messages().put(row, &record)?;
            tx.resend(row)
        });
        lie.unwrap();
    }
    drop(store);
    mallory.ok(&["sync"]);
    mallory.send(&bob.address, "after");
    bob.ok(&["sync"]);
    assert!(bob.json(&["history", &mallory.address]).iter().all(|line| line["file"]["state"] != "here"));
    let fetched = bob.run(&["--json", "fetch"]);
    assert_eq!(fetched.code, 0, "{}", fetched.stderr);
    assert!(texts(&fetched.lines()).contains(&"after".to_owned()));
    assert!(fetched.lines().iter().all(|line| line["path"].is_null()));
    assert_eq!(fetched.lines().iter().filter(|line| line["file"]["state"] == "lost").count(), 4);
    assert!(bob.fetch().is_empty());
    assert_eq!(bob.json(&["history", &mallory.address]).len(), 5);
    bob.fails(&["save", "1"], 1, "cannot be unpacked");
    bob.ok(&["delete", "1"]);
}

#[test]
fn a_photo_that_the_second_release_scaled_is_known_under_its_id() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let [picture, other] = [1500, 1400].map(|width| swarmpost_pack::testing::picture(width, 1000));
    let (path, then) = (world.path("pump.jpg"), swarmpost_pack::former_photo(&picture).unwrap());
    let send = |option| ["send", &bob.address, option, &path, "--id", "pump", "--wait"];
    std::fs::write(&path, then).unwrap();
    ann.ok(&send("--file"));
    let spare = world.newcomer("spare");
    assert_eq!(
        spare.run_with_input(&["restore", "--invite", &world.invite_file()], ann.ok(&["phrase"])).code,
        0
    );
    std::fs::write(&path, picture).unwrap();
    for device in [&ann, &spare] {
        device.ok(&send("--photo"));
        assert_eq!(device.json(&["history", &bob.address]).len(), 1);
    }
    std::fs::write(&path, other).unwrap();
    ann.fails(&send("--photo"), 2, "");
    assert_eq!(bob.fetch().len(), 1);
}
