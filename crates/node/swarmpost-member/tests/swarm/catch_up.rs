//! One stream for the newest mail and live mail, and another for the backlog.

use rand::{RngExt, SeedableRng};
use swarmpost_base::{NodeId, Random};
use swarmpost_wire::mail::{Cursor, Fetch, Op, Page, Range, Refusal, Reply, Span};

use crate::fleet::{DAY, Fleet, SECOND};
use crate::worker::{Owner, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);

fn pages(replies: &[Reply]) -> Vec<Page> {
    let page = |reply: &Reply| if let Reply::Page(page) = reply { page.clone() } else { panic!("{reply:?}") };
    replies.iter().map(page).collect()
}

/// The numbers of the items, in the order sent. Each test stores text `n` as item `n`.
fn numbers(pages: &[Page]) -> Vec<u32> {
    let numbered = pages.iter().flat_map(|page| ((page.after + page.gone()) as u32 + 1..).zip(&page.items));
    numbered.inspect(|(number, item)| assert_eq!(**item, text(*number))).map(|(number, _)| number).collect()
}

fn read(fleet: &mut Fleet, owner: &Owner, member: NodeId, fetch: Fetch) -> Vec<Reply> {
    let circuit = fleet.begin(member, owner, Op::Fetch(fetch));
    fleet.replies(circuit)
}

#[test]
fn one_stream_brings_only_the_newest_and_live_mail_and_another_only_the_backlog() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=2000));
    let fetch = Fetch { follow: true, span: Span::Newest(50), ..Fetch::default() };
    let circuit = fleet.begin(FOLLOWER, &ada, Op::Fetch(fetch));
    fleet.store(LEADER, &ada, &[text(2001)]);
    fleet.run_for(SECOND);
    let newest = pages(&fleet.stream(circuit).replies);
    assert!(numbers(&newest).into_iter().eq(1951..=2001));
    assert!(newest.iter().all(|page| page.end == (page.remaining == 0)));

    let fetch = Fetch { span: Span::Before(newest[0].range()), ..Fetch::default() };
    let backlog = pages(&read(&mut fleet, &ada, LEADER, fetch));
    assert!(numbers(&backlog).into_iter().eq(1..=1950));
    assert!(backlog.iter().all(|page| !page.end && page.remaining == 1950 - page.next()));
}

#[test]
fn gone_items_are_counted_only_outside_what_is_held() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=10));
    assert_eq!(fleet.drop(LEADER, &ada, 2), Reply::Dropped);
    fleet.age(DAY * 10);
    fleet.store(LEADER, &ada, &texts(11..=20));
    let [low, middle, high] = [(4, 6), (9, 12), (17, 19)]
        .map(|(after, through)| Range { after, through: fleet.cursor(&ada, through) });
    fleet.age(DAY * 5);
    for (cursor, span, gone, items) in [
        (Cursor::default(), Span::Before(low), (0, 2, 2), vec![]),
        (low.through, Span::Before(middle), (6, 0, 3), vec![]),
        (middle.through, Span::Before(high), (12, 0, 0), (13..=17).collect()),
        (high.through, Span::Newest(5), (19, 0, 0), vec![20]),
        (Cursor::default(), Span::Newest(15), (0, 2, 8), (11..=20).collect()),
    ] {
        let pages = pages(&read(&mut fleet, &ada, FOLLOWER, Fetch { cursor, span, ..Fetch::default() }));
        assert_eq!(numbers(&pages), items);
        let seen: Vec<_> = pages.iter().map(|page| (page.after, page.dropped, page.expired)).collect();
        assert_eq!((seen, pages[0].remaining), (vec![gone], 0));
    }
}

#[test]
fn a_reader_whose_streams_keep_being_cut_gets_every_item_once() {
    for seed in 0..10 {
        let (mut fleet, ada, mut random) = (Fleet::new(5), Owner::new(1), Random::seed_from_u64(seed));
        let (mut held, mut sent, mut stored) = (vec![Page::default().range()], Vec::new(), 0);
        for round in (0..=20).rev() {
            let count = random.random_range(1..80);
            fleet.store(LEADER, &ada, &texts(stored + 1..=stored + count));
            stored += count;
            let newest = (held[held.len() - 1].through, Span::Newest(random.random_range(0..40)));
            let mut asked = Some(newest);
            while let Some((cursor, span)) = asked {
                let limit = (round > 0).then(|| random.random_range(1..50));
                let fetch = Fetch { cursor, span, limit, ..Fetch::default() };
                let pages = pages(&read(&mut fleet, &ada, NodeId(random.random_range(1..=5)), fetch));
                assert!(pages.iter().all(|page| page.end == (page.next() == u64::from(stored))));
                sent.extend(numbers(&pages));
                held.extend(pages.iter().map(Page::range));
                held.sort_by_key(|range| range.after);
                let gap = held.windows(2).find(|pair| pair[0].through.number < pair[1].after);
                let goes_on = round == 0 || (cursor, span) == newest;
                asked = gap.filter(|_| goes_on).map(|pair| (pair[0].through, Span::Before(pair[1])));
            }
        }
        sent.sort_unstable();
        assert!(sent.into_iter().eq(1..=stored), "seed {seed}");
    }
}

#[test]
fn a_range_of_another_history_or_out_of_order_is_refused() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=5));
    let range = Range { after: 2, through: fleet.cursor(&ada, 4) };
    for (held, refusal) in [
        (Range { through: Cursor { number: 3, ..range.through }, ..range }, Refusal::Diverged),
        (Range { through: Cursor { number: 6, ..range.through }, ..range }, Refusal::Diverged),
        (Range { after: 0, ..range }, Refusal::Malformed),
        (Range { after: 9, ..range }, Refusal::Malformed),
    ] {
        let replies =
            read(&mut fleet, &ada, FOLLOWER, Fetch { span: Span::Before(held), ..Fetch::default() });
        assert_eq!(replies, [Reply::Declined(refusal)]);
    }
}

/// Returns the numbers that come, and the one before the lowest, as the first page foretells it.
fn latest(fleet: &mut Fleet, owner: &Owner, cursor: Cursor, count: u16, behind: u32) -> (Vec<u32>, u64) {
    let span = Span::Latest { count, behind_bytes: behind * text(1).body.len() as u32 };
    let pages = pages(&read(fleet, owner, FOLLOWER, Fetch { cursor, span, ..Fetch::default() }));
    assert!(pages.iter().rev().enumerate().all(|(place, page)| page.end == (place == 0)));
    let floor = (pages[0].next() - pages[0].after + pages[0].remaining).saturating_sub(count.into());
    let floor = if pages[0].after > cursor.number { pages[0].after - floor } else { cursor.number };
    assert_eq!(pages.iter().map(|page| page.after).min(), Some(floor));
    (numbers(&pages), floor)
}

#[test]
fn the_newest_are_followed_by_the_nearest_behind_them_and_then_by_the_rest_that_fits() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=300));
    let nearest = 1280 / text(1).body.len() as u32;
    let in_turn =
        |floor: u32| Vec::from_iter((251..=300).chain(251 - nearest..=250).chain(floor + 1..=250 - nearest));
    assert_eq!(latest(&mut fleet, &ada, Cursor::default(), 50, 30), (in_turn(220), 220));
    assert_eq!(latest(&mut fleet, &ada, Cursor::default(), 50, 0), ((251..=300).collect(), 250));
    for (cursor, numbers) in [(230, in_turn(230)), (250, (251..=300).collect()), (300, vec![])] {
        let cursor = fleet.cursor(&ada, cursor);
        assert_eq!(latest(&mut fleet, &ada, cursor, 50, 30), (numbers, cursor.number));
    }
    // What fits one frame comes in order.
    let cursor = fleet.cursor(&ada, 297);
    assert_eq!(latest(&mut fleet, &ada, cursor, 1, 30), (vec![298, 299, 300], 297));
}

#[test]
fn a_stream_that_reaches_back_to_what_is_gone_counts_that_too() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=10));
    fleet.age(DAY * 10);
    fleet.store(LEADER, &ada, &texts(11..=70));
    fleet.age(DAY * 5);
    let (mut numbers, floor) = latest(&mut fleet, &ada, Cursor::default(), 20, 100);
    numbers.sort_unstable();
    assert_eq!((numbers, floor), ((11..=70).collect(), 0));
}
