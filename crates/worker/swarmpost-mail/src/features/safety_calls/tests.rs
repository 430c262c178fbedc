use data_encoding::HEXLOWER;
use rand::SeedableRng;
use swarmpost_base::{MessageId, Random, WallTime, codec};
use swarmpost_envelope::Identity;
use swarmpost_map::testing::TestNetwork;

use super::replies::{Answers, Given, Word};
use super::*;
use crate::Store;

const NOON: WallTime = WallTime(1_800_000_000_000);
const GOMA: Option<Position> = Some(Position { latitude: -1.68, longitude: 29.23 });

fn after(known: &[&Given], needs_help: bool, name: u32, at: u64) -> Given {
    let known = Answers(known.iter().copied().cloned().collect());
    known.next(&Answer { needs_help, ..Answer::default() }, name, WallTime(at)).unwrap()
}

/// Whether help is needed, and whether that is disputed. Every order of arrival must agree.
fn outcome(all: [&Given; 3]) -> (bool, bool) {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]].map(|order| {
        let mut answers = Answers::default();
        order.iter().chain(&order).for_each(|place| answers.add(Given::clone(all[*place])));
        answers
    });
    assert!(orders.iter().all(|answers| *answers == orders[0]));
    (orders[0].needs_help(), orders[0].is_disputed())
}

#[test]
fn only_an_answer_that_knew_of_a_call_for_help_ends_it_whatever_the_clocks_say() {
    let help = after(&[], true, 1, 500);
    let safe_since = after(&[&help], false, 2, 100);
    assert_eq!(outcome([&help, &safe_since, &help]), (false, false));
    assert_eq!(outcome([&help, &safe_since, &after(&[&safe_since], true, 3, 100)]), (true, false));

    let unaware = after(&[], false, 4, 9000);
    assert_eq!(outcome([&help, &unaware, &after(&[&unaware], false, 5, 9001)]), (true, true));
    assert_eq!(outcome([&help, &unaware, &after(&[&help, &unaware], false, 6, 1)]), (false, false));
    // The device was put back to a day before it had answered, and its clock too.
    assert_eq!(outcome([&help, &safe_since, &after(&[], true, 7, 1)]), (true, true));
}

#[test]
fn whoever_guesses_an_answers_note_and_position_cannot_make_its_reply_again() {
    let (invite, me) = (TestNetwork::new(4, 1, 5, 1).invite, Identity::from_seed([1; 32]));
    let store = Store::in_memory(me, &invite, &mut Random::seed_from_u64(1)).unwrap();
    let answer = Answer { needs_help: true, note: "church".into(), position: GOMA };
    let given = Answers::default().next(&answer, 1, NOON).unwrap();
    let twice = |tx: &Tx| {
        let (calls, caller) = (tx.safety_calls(), Identity::from_seed([2; 32]).address());
        let call = calls.new_call((caller, CallId([9; 16])), caller.0, NOON)?;
        let queue = || {
            calls.queue_reply(&call, Some(given.clone()))?;
            Ok::<_, Error>(codec::encode(&calls.unsent(&call)?.unwrap().reply))
        };
        Ok::<_, Error>([queue()?, queue()?])
    };
    let ([one, other], _) = store.write(NOON, twice).unwrap();
    assert_ne!(one, other);
}

#[test]
fn a_position_or_note_past_the_limits_is_refused() {
    let give = |note: &str, latitude, longitude| {
        let (note, position) = (note.into(), Some(Position { latitude, longitude }));
        Answers::default().next(&Answer { needs_help: true, note, position }, 1, NOON).err()
    };
    assert_eq!(give(&"é".repeat(250), -90.0, 180.0), None);
    assert_eq!(give(&"é".repeat(251), 0.0, 0.0), Some(SafetyCallError::LongNote));
    for (latitude, longitude) in [(90.1, 0.0), (0.0, -180.1), (f64::NAN, 0.0), (0.0, -1e300)] {
        assert_eq!(give("", latitude, longitude), Some(SafetyCallError::BadPosition));
    }
}

#[test]
fn a_position_may_have_decimal_commas_and_one_number_is_none() {
    for text in
        ["-1.68,29.23", " −1.68, 29.23", "-1.68 , 29.23", "-1,68 29,23", "-1,68, 29,23", "-1,68;29,23"]
    {
        assert_eq!(text.parse().ok(), GOMA, "{text}");
    }
    for text in ["-1, 29", "-1.0,29", "-1 29"] {
        assert_eq!(text.parse(), Ok(Position { latitude: -1.0, longitude: 29.0 }), "{text}");
    }
    for text in ["-1,68", "-1,68,", "-1.68", "", "-1,68,29,23", "-1.68,29,23", "1 2 3", "-1,68,1 29", "north"]
    {
        assert_eq!(text.parse::<Position>(), Err(SafetyCallError::BadPosition), "{text}");
    }
}

#[test]
fn a_reply_is_as_published_and_its_size_does_not_show_what_it_says() {
    let correction = Version(NOON.0 << 16 | 1);
    let under = |version, answer: Option<Answer>| Reply {
        call: CallId([9; 16]),
        word: match answer.map(|answer| Answers::default().next(&answer, u32::MAX, NOON).unwrap()) {
            Some(given) if given.has_details() => Word::Salted(given.under(version), [7; 8]),
            given => given.map_or(Word::HasFirst, Word::Answer),
        },
    };
    let reply = |answer| under(Version::FIRST, answer);
    let help = |note: &str| Some(Answer { needs_help: true, note: note.into(), position: GOMA });
    let published = include_str!("../../../../../../docs/protocol/roll-call.md");
    let bytes = HEXLOWER.encode(&codec::encode(&under(correction, help("hurt"))));
    assert!(published.contains(&bytes), "{bytes}");

    let (invite, me) = (TestNetwork::new(4, 1, 5, 1).invite, Identity::from_seed([1; 32]));
    let store = Store::in_memory(me.clone(), &invite, &mut Random::seed_from_u64(1)).unwrap();
    let sizes = [None, Some(Answer::default()), help(""), help(&"x".repeat(50))].map(|answer| {
        let seal = |tx: &Tx| tx.groups().seal_safety_reply(me.address(), MessageId([1; 16]), reply(answer));
        store.read(NOON, seal).unwrap().body.len()
    });
    assert_eq!(sizes, [256; 4]);
    let seal = |tx: &Tx| {
        tx.groups().seal_safety_reply(
            me.address(),
            MessageId([1; 16]),
            under(correction, help(&"x".repeat(44))),
        )
    };
    assert_eq!(store.read(NOON, seal).unwrap().body.len(), 256);
}
