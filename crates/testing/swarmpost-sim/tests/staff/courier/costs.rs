//! What a file holds, and what carrying costs on a real transport.

use swarmpost_radio::LinkSpec;

use super::*;

/// Three days away, by the design's figures.
const MESSAGES: usize = 2500;
const SCAN_BYTES: usize = 100_000;

#[test]
fn a_default_file_holds_three_days_of_text_and_that_comes_before_files() {
    let (mut org, [amina, bosco, driver]) = Org::of(4668, 1);
    let packed = org.pack(amina, 8);
    let film = file_of(&mut org.world, 3 << 20);
    org.jot(bosco, "Amina", film.clone());
    org.world.sync(&[bosco]);
    for to in ["Amina", TEAM] {
        for number in 0..MESSAGES {
            // One in twenty is as large as a photo's head with its preview. None of it can be compressed.
            let letters = 4 * if number % 20 == 0 { 700 } else { 90 };
            let text = String::from_iter((0..letters).map(|_| org.world.random().random_range('0'..='z')));
            org.jot(bosco, to, Message { urgent: number == 2000, ..Message::text(text) });
        }
        org.world.sync(&[bosco]);
    }
    let carried = org.carry(driver, &[packed]);
    assert!(!org.open(amina, &carried[0]).has_more);
    assert_eq!([org.heard(amina, "Bosco").len(), org.heard(amina, TEAM).len()], [MESSAGES + 1, MESSAGES]);
    assert_eq!(org.world.request(amina, ask::ListNeeds {}).unwrap().len(), 2);
    assert!(!org.world.look(amina, |tx| tx.downloading().is_done()));
    let packed = org.pack(amina, 12);
    let carried = org.carry(driver, &[packed]);
    org.open(amina, &carried[0]);
    assert!(org.world.look(amina, |tx| tx.downloading().is_done()));
}

/// Returns how many times as long as their bytes need it took to carry the files of so many workers.
fn time_for_bytes(workers: usize, mebibytes: u32, link: LinkSpec) -> f64 {
    let (mut org, [driver]) = Org::of(4669, 4);
    let camp = Vec::from_iter((0..workers).map(|_| device(&mut org.world)));
    camp.iter().for_each(|worker| org.try_sync(*worker));
    let mut packed = Vec::new();
    for (place, &worker) in camp.iter().enumerate() {
        for number in 0..20 {
            let to = org.world.address(camp[(place + number % 5 + 1) % workers]).0;
            let message =
                if number == 0 { file_of(&mut org.world, SCAN_BYTES) } else { Message::text("all is well") };
            org.world.command(worker, |tx| tx.post(&to, message, None)).unwrap();
        }
        packed.push(org.pack(worker, mebibytes));
    }
    org.world.set_profile(driver, link);
    let began = org.world.time();
    let carried = org.carry(driver, &packed);
    let took = (org.world.time() - began).as_secs_f64();
    let bytes = [packed.iter().map(Bytes::len).sum::<usize>(), carried.iter().map(Vec::len).sum()];
    // Spare routes are never sent, and reads go up while replies come down. So only the scans count on the way up.
    let needed =
        8.0 / 1000.0 * ((workers * SCAN_BYTES) as f64 / link.up_kbit + bytes[1] as f64 / link.down_kbit);
    let traffic = org.world.traffic(driver);
    let on_link = (traffic.up_bytes + traffic.down_bytes) as f64 / (bytes[0] + bytes[1]) as f64;
    println!("{bytes:?} bytes need {needed:.0} s, and took {took:.0} s and {on_link:.3} times as many bytes");
    for (worker, file) in camp.into_iter().zip(carried) {
        let opened = org.open(worker, &file);
        assert_eq!((opened.saved, opened.received, opened.unanswered), (20, 20, 0));
    }
    took / needed
}

#[test]
fn carrying_takes_little_more_than_the_files_bytes_need() {
    let ratio = time_for_bytes(6, 2, swarmpost_radio::Profile::GEO.into());
    assert!(ratio <= 1.3, "{ratio}");
}

#[test]
#[ignore = "it takes minutes; docs/performance.md has its figures"]
fn carrying_fifty_default_files_takes_little_more_than_their_bytes_need() {
    let ratio = time_for_bytes(50, 8, swarmpost_radio::Profile::GEO.into());
    assert!(ratio <= 1.3, "{ratio}");
}

#[test]
fn a_link_that_is_cut_every_half_minute_still_carries_everything() {
    let (mut org, [amina, bosco, driver]) = Org::of(4672, 2);
    let scan = file_of(&mut org.world, 400_000);
    org.jot(amina, "Bosco", scan);
    let packed = [amina, bosco].map(|worker| org.pack(worker, 2));
    org.world.set_profile(driver, swarmpost_radio::Profile::GEO);
    let (began, mut trip) = (org.world.time(), Trip::begin(&mut org.world, driver, &packed, Vec::new()));
    while !trip.run(&mut org.world, Duration::from_secs(30)) {
        assert!(org.world.time() < began + Duration::from_mins(10));
        org.world.cut_links(driver);
    }
    println!("it took {:?}", org.world.time() - began);
    let carried = trip.end(&mut org.world);
    let [sender, reader] =
        [(amina, &carried[0]), (bosco, &carried[1])].map(|(worker, file)| org.open(worker, file));
    assert_eq!((sender.saved, reader.received, sender.unanswered + reader.unanswered), (1, 1, 0));
}

#[test]
#[ignore = "it takes minutes; docs/performance.md has its figures"]
fn carrying_fifty_default_files_on_a_fast_link_does_too() {
    let link = LinkSpec {
        up_kbit: 5000.0,
        down_kbit: 20_000.0,
        loss: 0.001,
        ..swarmpost_radio::Profile::MOBILE.into()
    };
    let ratio = time_for_bytes(50, 8, link);
    assert!(ratio <= 1.3, "{ratio}");
}
