//! What an organisation adds to a returning worker's bytes.

use swarmpost_client::social::testing::hear_request;

use super::*;

/// The heads, previews and photos of three days.
const CATCH_UP_BYTES: u64 = 8_353_000;
/// Three working days of a registrar who syncs three times in each.
const SYNCS: usize = 9;

pub(super) fn enrol(org: &mut Org, places: std::ops::Range<usize>) {
    for place in places {
        let person = Identity::of_new_account(org.world.random());
        org.world
            .command(org.registrar, |tx| hear_request(tx, person.account().unwrap(), &place.to_string()))
            .unwrap();
    }
    org.world.set_online(org.registrar, true);
    while !org.world.engine(org.registrar).is_flushed().unwrap() {
        org.world.run(Duration::from_secs(1));
    }
    org.settle(&[]);
}

fn bytes_of_sync(org: &mut Org, worker: Worker) -> u64 {
    let total = |org: &mut Org| org.world.traffic(worker).up_bytes + org.world.traffic(worker).down_bytes;
    let before = total(org);
    org.try_sync(worker);
    org.world.run(Duration::from_secs(5));
    total(org) - before
}

/// `STAFF=60000` measures another size. A quarter of the staff leave each year, and as many join.
#[test]
fn three_days_of_comings_and_goings_add_under_two_percent_to_a_catch_up() {
    let staff: usize = std::env::var("STAFF").map_or(300, |count| count.parse().unwrap());
    let each = (3 * staff).div_ceil(4 * 365 * SYNCS);
    let (mut org, [worker]) = Org::of(20, 3);
    let outsider = device(&mut org.world);
    let row =
        |place| format!("{place},Firstname Surname{place},Office {},team {}\n", place % 40, place / 200);
    org.sheet.extend((1..staff + each * SYNCS).map(row));
    org.import();
    (1..staff).step_by(2000).for_each(|first| enrol(&mut org, first..staff.min(first + 2000)));
    [worker, outsider].into_iter().for_each(|one| org.world.set_profile(one, swarmpost_sim::Profile::GEO));
    let started = org.world.time();
    let first = bytes_of_sync(&mut org, worker);
    println!("{staff} people: the first sync takes {first} bytes and {:?}", org.world.time() - started);
    bytes_of_sync(&mut org, outsider);
    let (quiet, bare) = (bytes_of_sync(&mut org, worker), bytes_of_sync(&mut org, outsider));

    for round in 0..SYNCS {
        for leaver in (round * each..).take(each).map(|number| 1 + number * (staff - 1) / (each * SYNCS)) {
            org.world.command(org.registrar, |tx| tx.revoke_staff(&leaver.to_string())).unwrap();
        }
        enrol(&mut org, staff + round * each..staff + (round + 1) * each);
    }
    let busy = bytes_of_sync(&mut org, worker);
    println!(
        "a sync takes {bare} with no organisation, {quiet} with no change, and {busy} after {} have left and joined",
        each * SYNCS
    );
    assert_eq!(org.world.look(worker, |tx| tx.colleagues("", usize::MAX)).len(), staff + each * SYNCS);
    assert!(50 * (busy - bare) < CATCH_UP_BYTES);
}
