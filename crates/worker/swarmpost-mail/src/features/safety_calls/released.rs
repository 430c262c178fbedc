//! Boards as they were kept up to version 8 of `mail.db`: what had been made of the replies, without their dates.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;

use super::heard::{Heard, Origin, Said};
use super::replies::{Answers, Word};
use super::{CALLS, CallId, Reply, SafetyCalls};
use crate::Result;
use crate::table::{Kind, Table};

/// Within a call, by person.
const HEARD: Table<Judged> = Table::new(Kind::HeardReply);
/// Likewise. Its other parts have replaced calls for help, and those from signed-out devices.
const IN_NEED: Table<Judged> = Table::new(Kind::InNeed);
/// Calls for help that were taken back, and when that was heard.
const TAKEN_BACK: Table<(Judged, WallTime)> = Table::new(Kind::NeedTakenBack);
/// By sender: replies that waited for a lock's dates.
const WAITING: Table<(Address, Vec<Waiting>)> = Table::new(Kind::UndatedReplies);

#[derive(Serialize, Deserialize)]
pub(crate) struct Judged {
    person: Address,
    was_called: bool,
    has_it: bool,
    answers: Answers,
}

/// With when it was saved, its endorser, and whether it was new.
type Waiting = (MessageId, WallTime, Option<PublicKey>, bool, Reply);

impl Judged {
    /// Each answer is dated `heard_at`, or else by its sender.
    pub(super) fn upgraded(self, origin: Origin, heard_at: Option<WallTime>) -> Heard {
        let receipt = (self.has_it && self.answers.0.is_empty()).then_some((WallTime(0), Word::HasFirst));
        let all = self.answers.0.into_iter().map(|given| (heard_at.unwrap_or(given.at), Word::Answer(given)));
        let replies = all.chain(receipt).map(|(saved_at, word)| Said { saved_at, word, origin }).collect();
        Heard { person: self.person, was_called: self.was_called, replies }
    }
}

impl SafetyCalls<'_> {
    pub(crate) fn has_released_boards(self) -> Result<bool> {
        Ok(!(HEARD.is_empty(self.0)? && IN_NEED.is_empty(self.0)? && WAITING.is_empty(self.0)?))
    }

    pub(crate) fn adopt_boards(self) -> Result<()> {
        let tx = self.0;
        CALLS.all(tx)?.iter().try_for_each(|call| self.adopt_board(call.id))?;
        for (from, all) in WAITING.all(tx)? {
            for (_, saved_at, endorser, is_new, reply) in all {
                self.hear(from, reply, saved_at, endorser, is_new)?;
            }
        }
        WAITING.clear(tx)
    }

    /// Replies that overtook their call are found only once that comes, since the tables' keys are blinded.
    pub(super) fn adopt_board(self, id: CallId) -> Result<()> {
        let tx = self.0;
        let taken_back = TAKEN_BACK.within(tx, &id.0);
        let part = |name: &[u8]| IN_NEED.within(tx, &[&id.0[..], name].concat());
        for (table, origin) in [
            (HEARD.within(tx, &id.0), Origin::Counted),
            (part(b""), Origin::Counted),
            (part(b"earlier"), Origin::Replaced),
            (part(b"signed out"), Origin::SignedOut),
        ] {
            for judged in table.all(tx)? {
                let ended_at = taken_back.get(tx, judged.person.as_bytes())?.map(|(_, at)| at);
                self.merge_heard(id, judged.upgraded(origin, ended_at))?;
            }
            table.clear(tx)?;
        }
        for (judged, _) in taken_back.all(tx)? {
            self.merge_heard(id, judged.upgraded(Origin::Replaced, None))?;
        }
        taken_back.clear(tx)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;
    use swarmpost_envelope::Identity;
    use swarmpost_map::testing::TestNetwork;

    use super::super::Answer;
    use super::*;
    use crate::{Store, Tx};

    #[test]
    fn an_earlier_programs_board_is_adopted_whole() {
        let (invite, me) = (TestNetwork::new(4, 1, 5, 1).invite, Identity::from_seed([1; 32]));
        let store = Store::in_memory(me.clone(), &invite, &mut Random::seed_from_u64(1)).unwrap();
        let people = [2, 3, 4, 5, 6].map(|seed| Identity::from_seed([seed; 32]).address());
        let [safe, hurt, signed_out, waiting, has_it] = people;
        let help = Answer { needs_help: true, note: "bridge".into(), position: None };
        let need = Answers(vec![Answers::default().next(&help, 1, WallTime(5)).unwrap()]);
        let ended = Answers(vec![need.next(&Answer::default(), 2, WallTime(6)).unwrap()]);
        let adopt = |tx: &Tx| {
            let (calls, id) = (tx.safety_calls(), tx.safety_calls().sealed([7; 16]));
            calls.put(&calls.new_call((me.address(), id), PublicKey([9; 32]), WallTime(1))?)?;
            let old = |person, all: &Answers| Judged {
                person,
                was_called: true,
                has_it: true,
                answers: all.clone(),
            };
            for (person, answers) in [(safe, &ended), (hurt, &need), (has_it, &Answers::default())] {
                HEARD.within(tx, &id.0).put(tx, person.as_bytes(), &old(person, answers))?;
            }
            IN_NEED.within(tx, &id.0).put(tx, hurt.as_bytes(), &old(hurt, &need))?;
            TAKEN_BACK.within(tx, &id.0).put(tx, safe.as_bytes(), &(old(safe, &need), WallTime(77)))?;
            let apart = IN_NEED.within(tx, &[&id.0[..], b"signed out"].concat());
            apart.put(tx, signed_out.as_bytes(), &old(signed_out, &need))?;
            let reply = Reply { call: id, word: Word::Answer(need.0[0].clone()) };
            let all = vec![(MessageId([1; 16]), WallTime(8), None, true, reply)];
            WAITING.put(tx, waiting.as_bytes(), &(waiting, all))?;

            assert!(calls.has_released_boards()?);
            calls.adopt_boards()?;
            assert!(!calls.has_released_boards()?);
            let board = calls.board(1, "", 9)?;
            assert_eq!((board.call.in_need, board.counts.safe, board.counts.has_it), (3, 1, 1));
            assert_eq!(board.people.iter().filter(|it| it.note == "bridge" && !it.signed_out).count(), 2);
            let kept = calls.heard_from(id, safe)?;
            assert!(
                kept.replies
                    .iter()
                    .any(|it| it.origin == Origin::Replaced && it.word.given() == need.in_force())
            );
            assert_eq!(kept.replies.last().unwrap().saved_at, WallTime(77));
            Ok::<_, crate::Error>(())
        };
        store.write(WallTime(100), adopt).unwrap();
    }
}
