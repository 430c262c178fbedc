//! The newest mail first, live mail next, and the backlog behind.

use rand::{RngExt, SeedableRng};
use swarmpost_base::{NodeId, Random};
use swarmpost_wire::holdings::{Holdings, RANGES_MAX, Range};
use swarmpost_wire::mail::{CatchUp, Cursor, Fetch, Op, Page, Refusal, Reply};
use swarmpost_wire::peer::Forward;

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

fn catch_up(fleet: &mut Fleet, owner: &Owner, member: NodeId, catch_up: CatchUp) -> Vec<Reply> {
    let circuit = fleet.begin(member, owner, Op::CatchUp(catch_up));
    fleet.replies(circuit)
}

#[test]
fn the_newest_come_first_and_live_mail_overtakes_the_backlog() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=2000));
    fleet.streams.stalled = true;
    let fetch = Fetch { follow: true, ..Fetch::default() };
    let circuit = fleet.begin(FOLLOWER, &ada, Op::CatchUp(CatchUp { newest: 50, ..fetch.into() }));
    fleet.store(LEADER, &ada, &[text(2001)]);
    fleet.streams.stalled = false;
    fleet.forward(circuit, Forward::Credit(1 << 20));
    fleet.run_for(SECOND);
    fleet.store(LEADER, &ada, &[text(2002)]);

    let pages = pages(&fleet.stream(circuit).replies);
    let mut sent = numbers(&pages);
    let live = sent.iter().position(|&number| number == 2001).unwrap();
    assert!((50..1000).contains(&live), "it waits only for the window that was in flight: {live}");
    sent.remove(live);
    assert!(sent.into_iter().eq((1951..=2000).chain(1..=1950).chain([2002])));
    assert!(pages.iter().all(|page| page.end == (page.remaining == 0)));
}

#[test]
fn ranges_are_skipped_and_gone_items_are_counted_only_outside_them() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=10));
    assert_eq!(fleet.drop(LEADER, &ada, 2), Reply::Dropped);
    fleet.age(DAY * 10);
    fleet.store(LEADER, &ada, &texts(11..=20));
    let have = [(4, 6), (9, 12), (17, 19)]
        .map(|(after, through)| Range { after, through: fleet.cursor(&ada, through) });
    fleet.age(DAY * 5);
    let pages = pages(&catch_up(
        &mut fleet,
        &ada,
        FOLLOWER,
        CatchUp { newest: 5, have: have.into(), ..CatchUp::default() },
    ));
    assert_eq!(numbers(&pages), [16, 17, 20, 13, 14, 15]);
    let gone: Vec<_> =
        pages.iter().map(|page| (page.after, page.dropped, page.expired, page.remaining)).collect();
    assert_eq!(gone, [(15, 0, 0, 4), (19, 0, 0, 3), (0, 2, 2, 3), (6, 0, 3, 3), (12, 0, 0, 0)]);
}

#[test]
fn a_reader_whose_streams_keep_being_cut_gets_every_item_once() {
    for seed in 0..10 {
        let (mut fleet, ada, mut random) = (Fleet::new(5), Owner::new(1), Random::seed_from_u64(seed));
        let (mut holdings, mut sent, mut stored) = (Holdings::default(), Vec::new(), 0);
        for round in (0..=20).rev() {
            let count = random.random_range(1..80);
            fleet.store(LEADER, &ada, &texts(stored + 1..=stored + count));
            stored += count;
            let limit = (round > 0).then(|| random.random_range(0..50));
            let fetch = Fetch { cursor: holdings.cursor(), limit, ..Fetch::default() };
            let newest = if holdings.ranges().len() < RANGES_MAX { random.random_range(0..40) } else { 0 };
            let asked = CatchUp { newest, have: holdings.ranges().to_vec(), ..fetch.into() };
            let pages = pages(&catch_up(&mut fleet, &ada, NodeId(random.random_range(1..=5)), asked));
            sent.extend(numbers(&pages));
            for page in pages {
                holdings.add(page.range());
                assert_eq!(page.end, holdings.cursor().number == u64::from(stored));
            }
        }
        sent.sort_unstable();
        assert!(sent.into_iter().eq(1..=stored), "seed {seed}");
    }
}

#[test]
fn a_range_of_another_history_or_a_ninth_is_refused() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=5));
    let range = Range { after: 2, through: fleet.cursor(&ada, 4) };
    for (have, refusal) in [
        (vec![Range { through: Cursor { number: 3, ..range.through }, ..range }], Refusal::Diverged),
        (vec![Range { through: Cursor { number: 6, ..range.through }, ..range }], Refusal::Diverged),
        (vec![range; RANGES_MAX + 1], Refusal::Malformed),
    ] {
        let replies = catch_up(&mut fleet, &ada, FOLLOWER, CatchUp { have, ..CatchUp::default() });
        assert_eq!(replies, [Reply::Declined(refusal)]);
    }
}
