//! What corrections, replies and receipts cost: in a large store, and in a backlog's bytes.

use rand::RngExt;

use super::revisions::{author, reader, reader_key, urgent};
use super::*;

fn cpu_microseconds() -> u64 {
    // The count is brought up to date when a thread yields.
    std::thread::yield_now();
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    counts.split(' ').next().unwrap().parse::<u64>().unwrap() / 1000
}

fn time<T>(what: &str, count: u64, mut work: impl FnMut(i64) -> T) {
    let before = cpu_microseconds();
    (0..count as i64).for_each(|turn| drop(work(turn)));
    println!("{what}: {} µs", (cpu_microseconds() - before) / count);
}

#[test]
#[ignore = "it only prints, and takes a minute"]
fn cpu_time_in_a_store_of_100_000_messages() {
    let (author, reader) = (author(), reader());
    let write = |turn| {
        let text = |place| urgent(&format!("Report {turn} of the pump at well {place}"));
        author.with(|tx| (0..100).try_for_each(|place| tx.post(&reader_key(), text(place), None).map(drop)));
        author.heads_sent()
    };
    let mut pages = Vec::new();
    time("queue, seal and save 100", 1000, |turn| pages.push(write(turn)));
    time("take a page of 100", 1000, |turn| reader.get(&pages[turn as usize]));
    reader.with(|tx| tx.mark_read(&reader.other(), Row(100_000)));
    let show = |what| [&author, &reader].map(|device| time(what, 100, |_| device.lines()));
    show("99 plain lines, as their author and then their reader");

    let row = |turn| Row(99_900 + turn);
    time("send", 100, |_| author.write(Message::text("yes")));
    time("correct", 100, |turn| author.with(|tx| tx.correct(row(turn), "south")));
    time("withdraw", 100, |turn| author.with(|tx| tx.withdraw(Row(50_000 + turn))));
    reader.get(&author.heads_sent());
    show("99 withdrawals");
    time("got it", 100, |turn| reader.with(|tx| tx.acknowledge(Row(1000 + turn))));
    let reply = |tx: &Tx, turn| -> Result<_> {
        Ok(Message { about: Some(tx.reply_to(&reader.other(), row(turn))?), ..urgent("yes") })
    };
    time("reply", 100, |turn| reader.with(|tx| tx.post(&reader.other(), reply(tx, turn)?, None)));
    author.get(&reader.heads_sent());
    show("99 replies to corrected messages");
    let delivered = |tx: &Tx| {
        tx.history(&reader_key(), Some(Row(70_000)), 99)?.into_iter().try_for_each(|it| tx.line(it).map(drop))
    };
    time("99 delivered lines", 100, |_| author.with(delivered));
}

/// The worst backlog: only short texts, each from a correspondent who has a receipt to give.
#[test]
fn receipts_add_under_2_percent_to_a_backlog_of_short_texts() {
    let bytes = |has_read: bool| {
        let (mut random, mut bytes) = (Random::seed_from_u64(1), 0);
        for _ in 0..40 {
            let (away, colleague) = (author(), reader());
            [&away, &colleague].iter().for_each(|it| it.wall.set(WallTime(1_800_000_000_000)));
            away.write(Message::text("I leave today"));
            colleague.get(&away.heads_sent()[..usize::from(has_read)]);
            // Three days, with three messages on each, which leave together.
            for turn in 1..=9 {
                let text = data_encoding::HEXLOWER
                    .encode(&swarmpost_base::testing::noise(random.random(), random.random_range(5..150)));
                colleague.write(Message::text(text));
                if turn % 3 == 0 {
                    bytes += colleague.heads_sent().iter().map(|head| head.body.len()).sum::<usize>();
                }
                colleague.wall.set(colleague.wall.get() + std::time::Duration::from_hours(8));
            }
        }
        bytes
    };
    let [without, with] = [false, true].map(bytes);
    println!("{without} bytes without receipts, and {with} with");
    assert!(without < with && with * 100 < without * 102, "{without}, {with}");
}
