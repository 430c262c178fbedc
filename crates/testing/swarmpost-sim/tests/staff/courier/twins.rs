//! One story, told twice: the camp has a link, or only a courier. Both must end with the same conversations and boards.

use std::collections::BTreeMap;

use rand::SeedableRng;
use swarmpost_base::Random;

use super::*;

const ROUNDS: usize = 6;
/// One to read a changed record or the news, one to send, and one for an answer to what the last has brought.
const LAST_TRIPS: usize = 3;
const PRIVATE: &str = "medics";

/// What each of two people has been shown by each author in each conversation, and the two boards.
type Ending = (BTreeMap<(usize, &'static str, String), Vec<String>>, Vec<Vec<(Option<String>, Safety)>>);

/// Amina is in camp. She administers a private group with Bosco, and may post to all the staff.
struct Story {
    org: Org,
    /// Apart from the world's, which the two tellings use differently.
    plot: Random,
    has_link: bool,
    amina: Worker,
    bosco: Worker,
    driver: Worker,
    /// Files that have come back, and have yet to be opened.
    unopened: Vec<Vec<u8>>,
    enrolled: usize,
}

impl Story {
    fn new(seed: u64, has_link: bool) -> Self {
        let (mut org, [amina, bosco, driver, _]) = Org::of(seed, 1);
        let (list, [her, him]) = (org.key(amina, ALL_STAFF), [amina, bosco].map(|it| org.world.address(it)));
        org.order(|tx| tx.add_posters(&list, &[her]));
        org.world.command(amina, |tx| tx.add_members(&tx.create_group(PRIVATE)?, &[him])).unwrap();
        org.settle(&[amina, bosco]);
        org.settle(&[amina, bosco]);
        let plot = Random::seed_from_u64(shifted(seed));
        Self { org, plot, has_link, amina, bosco, driver, unopened: Vec::new(), enrolled: 4 }
    }

    fn write(&mut self, from: Worker, conversations: &[&str], round: usize) {
        for number in 0..self.plot.random_range(0..4) {
            let to = conversations[self.plot.random_range(0..conversations.len())];
            let text = format!("round {round}, number {number}");
            let message = match self.plot.random_bool(0.2) {
                true => Message { text, ..file_of(&mut self.org.world, 40_000) },
                false => Message { urgent: self.plot.random_bool(0.3), ..Message::text(text) },
            };
            self.org.jot(from, to, message);
        }
    }

    fn change_something(&mut self) {
        let (org, seconds) = (&mut self.org, self.plot.random_range(100..200) * 86_400);
        match self.plot.random_range(0..5) {
            0 => org.churn(3),
            1 => {
                org.sheet += &format!("{0},Person {0},Goma,{TEAM}\n", self.enrolled);
                org.import();
                let newcomer = org.join(self.enrolled);
                org.world.sync(&[newcomer]);
                org.settle(&[newcomer]);
                self.enrolled += 1;
            }
            2 => org.world.command(self.amina, |tx| tx.set_timer(&tx.look_up(PRIVATE)?, seconds)).unwrap(),
            _ => {}
        }
    }

    /// Answers each roll call that is open for a worker.
    fn answer(&mut self, worker: Worker) {
        for call in self.org.calls(worker).into_iter().filter(|call| call.open) {
            let answer = Answer { needs_help: worker == self.amina, ..Answer::default() };
            self.org.world.command(worker, |tx| tx.safety_calls().answer(call.number, &answer)).unwrap();
        }
    }

    /// A sync, or a trip. Unless it `is_sure`, its file may be lost or come late.
    fn exchange(&mut self, is_sure: bool) {
        let (fate, is_packed_twice) = (self.plot.random_range(0..6), self.plot.random_bool(0.3));
        let (org, amina) = (&mut self.org, self.amina);
        if self.has_link {
            org.visit(amina);
        } else {
            if is_packed_twice {
                org.pack(amina, 2);
            }
            let packed = org.pack(amina, 8);
            let carried = org.carry(self.driver, &[packed]);
            self.unopened.extend(carried.into_iter().filter(|_| is_sure || fate > 0));
            while (is_sure || fate > 1)
                && let Some(file) = self.unopened.pop()
            {
                org.open(amina, &file);
            }
        }
        org.try_sync(self.bosco);
        [amina, self.bosco].into_iter().for_each(|worker| self.answer(worker));
        self.org.visit(self.bosco);
    }

    fn tell(mut self) -> Ending {
        let (amina, bosco, registrar) = (self.amina, self.bosco, self.org.registrar);
        let [towns_call, camps_call] = [(); 2].map(|()| self.plot.random_range(0..ROUNDS));
        for round in 0..ROUNDS {
            self.change_something();
            self.write(amina, &["Bosco", TEAM, ALL_STAFF, PRIVATE], round);
            self.write(bosco, &["Amina", TEAM, PRIVATE], round);
            self.write(registrar, &[TEAM, ALL_STAFF], round);
            if round == towns_call {
                self.org.call_roll();
            }
            if round == camps_call {
                let start = |tx: &Tx| tx.safety_calls().start(&tx.look_up(PRIVATE)?, "Report");
                self.org.world.command(amina, start).unwrap();
            }
            self.org.settle(&[bosco]);
            self.change_something();
            self.exchange(false);
        }
        (0..LAST_TRIPS).for_each(|_| self.exchange(true));
        assert_eq!(self.org.world.look(amina, |tx| tx.tables().outbox().count().map_err(Error::from)), 0);
        self.org.try_sync(registrar);
        (self.conversations(), [amina, registrar].map(|caller| self.board(caller)).into())
    }

    /// A file may be overtaken by texts, so those are listed apart.
    fn conversations(&self) -> BTreeMap<(usize, &'static str, String), Vec<String>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (place, (worker, other)) in [(self.amina, "Bosco"), (self.bosco, "Amina")].into_iter().enumerate()
        {
            for name in [other, TEAM, ALL_STAFF, PRIVATE] {
                let history = self.org.world.look(worker, |tx| tx.history(&tx.look_up(name)?, None, 1000));
                for entry in history.into_iter().filter(|entry| !entry.outgoing) {
                    let is_whole = self.org.world.look(worker, |tx| Ok(tx.content(entry.row).is_ok()));
                    let kind = format!("{} {:?} {is_whole}", entry.from, entry.message.file_name);
                    all.entry((place, name, kind)).or_default().push(entry.message.text);
                }
            }
        }
        all
    }

    /// Who has answered a caller's roll call, and how.
    fn board(&self, caller: Worker) -> Vec<(Option<String>, Safety)> {
        let number = self.org.calls(caller).into_iter().find(|call| call.yours).unwrap().number;
        let board = self.org.world.look(caller, |tx| tx.safety_calls().board(number, "", 100));
        let answered =
            board.people.into_iter().filter(|it| matches!(it.state, Safety::Safe | Safety::NeedsHelp));
        answered.map(|person| (person.name, person.state)).collect()
    }
}

#[test]
fn a_camp_with_a_courier_ends_with_the_conversations_and_boards_of_one_with_a_link() {
    for seed in 107..110 {
        let [linked, carried] = [true, false].map(|has_link| Story::new(seed, has_link).tell());
        assert!(linked.0.len() > 4 && linked.1.iter().all(|board| !board.is_empty()), "{seed}");
        assert_eq!(linked, carried, "{seed}");
    }
}
