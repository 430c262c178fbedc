//! A search gives the same answer with its index and without, and the index outlives no text.

use super::*;

/// Every hit, latest first, and how many segments had to be indexed.
fn search(device: &Device, words: &str) -> (Vec<Hit>, usize) {
    let (mut hits, mut indexed, mut before) = (Vec::new(), 0, None);
    loop {
        let found = device.with(|tx| tx.search(words, before, 700));
        device.with(|tx| tx.index(&found.unindexed));
        hits.extend(found.hits);
        (indexed, before) = (indexed + found.unindexed.len(), found.next);
        if before.is_none() {
            return (hits, indexed);
        }
    }
}

fn rows(device: &Device, words: &str) -> Vec<i64> {
    search(device, words).0.iter().map(|hit| hit.line.row.0).collect()
}

fn fill(device: &Device, count: usize) -> Vec<(i64, String)> {
    let texts = (0..count).map(|number| format!("reading {} of pump{}", number * 7919 % 10_007, number % 13));
    let queue = |tx: &Tx, text: &str| tx.queue(&Draft::to(peer().address(), Message::text(text)));
    device.with(|tx| texts.map(|text| Ok((queue(tx, &text)?.0, text))).collect())
}

#[test]
fn spellings_of_any_script_are_found_with_and_without_the_index() {
    let cases = [
        ("The BRIDGE is down", "“bridge” Down?", "BRIDGE"),
        ("Évacuez l’école", "L'ECOLE", "l’école"),
        ("Cafe\u{301}s", "cafés", "Cafe\u{301}s"),
        ("Hauptstraße 4", "STRASSE", "straße"),
        ("ΟΔΌΣ", "οδος", "ΟΔΌΣ"),
        ("DİYARBAKIR", "diyarbakır", "DİYARBAKIR"),
        ("وصل أَحْمـــد", "احمد", "أَحْمـــد"),
        ("في المدرسة", "مدرسه", "مدرسة"),
        ("مستشفى", "مستشفی", "مستشفى"),
        ("خيمة ك٤٢", "ک42", "ك٤٢"),
        ("北边的桥断了", "桥", "桥"),
        ("สะพานพังแล้ว", "พัง", "พัง"),
        ("ｶﾞｿﾘﾝがない", "ガソリン", "ｶﾞｿﾘﾝ"),
        ("다리가 무너졌다", "다리", "다리"),
        ("पुल टूट गया", "पुल", "पुल"),
        ("100% ⛽\u{fe0f}", "⛽", "⛽"),
    ];
    let device = Device::new();
    let sent = cases.map(|(text, ..)| device.queue(Message::text(text)));
    for filling in [0, 2048] {
        fill(&device, filling);
        for absent in ["bridge école", "पल", "カソ", "닥", "_", "*"] {
            assert_eq!(rows(&device, absent), [0; 0], "{absent}");
        }
        for ((_, words, marked), row) in cases.iter().zip(sent) {
            let (hits, indexed) = search(&device, words);
            let hits = Vec::from_iter(hits.iter().map(|hit| (hit.line.row, &hit.excerpt[1][..])));
            assert_eq!((hits, indexed), (vec![(row, *marked)], 0), "{words}");
        }
    }
    for words in ["", " \u{301}", &"a".repeat(1001)] {
        assert!(matches!(device.refusal(|tx| tx.search(words, None, 1)), Error::Input(_)));
    }
}

#[test]
fn the_index_agrees_with_reading_everything_even_when_damaged() {
    let device = Device::new();
    let texts = fill(&device, 4500);
    assert_eq!(search(&device, "absent").1, 2);
    for damage in ["", "UPDATE search_slices SET body = x'00'", "DELETE FROM search_slices"] {
        device.with(|tx| Ok(tx.db.sql().execute_batch(damage)?));
        for words in ["reading", "7", "77", "123", "7919", "pump12 9", "ump1", "gof"] {
            let wanted =
                texts.iter().rev().filter(|(_, text)| words.split(' ').all(|word| text.contains(word)));
            assert_eq!(rows(&device, words), Vec::from_iter(wanted.map(|(row, _)| *row)), "{words}");
        }
        assert_eq!(search(&device, "absent").1, 0);
    }
}

#[test]
fn a_deletion_destroys_the_key_to_its_words_and_a_changed_record_is_found_by_its_new_ones() {
    let device = Device::new();
    let [secret, order] = ["hideout", "go north"].map(|text| device.queue(Message::text(text)));
    fill(&device, 2048);
    let keys = || device.with(|tx| Ok(tx.db.value::<i64>("SELECT count(*) FROM search_segments", [])?));
    assert_eq!((rows(&device, "hideout"), keys()), (vec![secret.0], 1));
    device.with(|tx| tx.delete(secret));
    assert_eq!((keys(), rows(&device, "hideout"), keys()), (0, vec![], 1));
    device.with(|tx| {
        let mut record = tx.listed(order)?.record;
        let swarmpost_store::Body::Chat { text, .. } = &mut record.body else { panic!("it is a chat") };
        *text = "go south".into();
        Ok(tx.db.messages().put(order, &record)?)
    });
    assert_eq!((rows(&device, "south"), rows(&device, "north")), (vec![order.0], vec![]));
}

#[test]
fn received_mail_is_found_by_a_files_name_unless_its_sender_is_blocked() {
    let device = Device::new();
    device.receive(0, &[device.letter(1, &photo()).pop().unwrap()]);
    let long = device.queue(Message::text(format!("{} Névé.jpg", "é 0123456789 ".repeat(20_000))));
    fill(&device, 2048);
    assert_eq!(search(&device, "neve").0[0].excerpt[1], "Névé");
    for (blocked, wanted) in [(true, vec![long.0]), (false, vec![long.0, 1])] {
        device.with(|tx| tx.set_blocked(&peer().address(), blocked));
        assert_eq!(rows(&device, "JPG"), wanted);
    }
}

#[test]
fn a_backups_older_mail_is_found_after_the_newer_mail_that_a_device_had_before_it() {
    let [old, new] = [(); 2].map(|()| Device::new());
    old.receive(0, &old.letter(1, &Message::text("day 1")));
    new.wall.set(WallTime(60_000));
    new.queue(Message::text("day 2"));
    new.take_backup_of(&old);
    let first = new.with(|tx| tx.search("day", None, 1));
    let second = new.with(|tx| tx.search("day", first.next, 1));
    assert_eq!([first, second].map(|found| found.hits[0].line.text.clone()), ["day 2", "day 1"]);
}
