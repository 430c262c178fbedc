//! Roll calls.

use std::time::Instant;

use swarmpost_client::Event;
use swarmpost_client::social::Safety::{self, HasIt, NeedsHelp, Safe, Silent, Unreachable};
use swarmpost_client::social::testing::{
    add_unlisted_contact, backup_of, hear_notice, safety_reply, take_backup,
};
use swarmpost_client::social::{Answer, AnswerState, Board, SafetyCall};

use super::devices::link;
use super::*;

const ORDER: &str = "Leave by the north road";
const HELP: Answer = Answer { needs_help: true, note: String::new(), position: None };

impl Org {
    pub(super) fn call_roll(&mut self) {
        self.order(|tx| tx.safety_calls().start(&tx.look_up(TEAM)?, ORDER));
    }

    pub(super) fn calls(&self, worker: Worker) -> Vec<SafetyCall> {
        self.world.look(worker, |tx| tx.safety_calls().list())
    }

    /// What `swarmpost sync` does.
    pub(super) fn visit(&mut self, worker: Worker) {
        self.try_sync(worker);
        self.world.command(worker, |tx| tx.safety_calls().send_now()).unwrap();
        self.try_sync(worker);
    }

    fn give(&mut self, worker: Worker, needs_help: bool) {
        self.world.command(worker, |tx| tx.safety_calls().answer(1, &Answer { needs_help, ..HELP })).unwrap();
    }

    pub(super) fn answer(&mut self, worker: Worker, needs_help: bool) {
        self.try_sync(worker);
        self.give(worker, needs_help);
        self.visit(worker);
    }

    pub(super) fn board_on(&mut self, device: Worker) -> Board {
        self.try_sync(device);
        self.world.look(device, |tx| tx.safety_calls().board(1, "", 100))
    }

    /// By each person's initial.
    fn board(&mut self) -> Vec<(char, Safety)> {
        initials(self.board_on(self.registrar))
    }

    /// How many requests a worker has made of the registrar's mailbox.
    fn replies(&self, worker: Worker) -> usize {
        let theirs = self.world.address(self.registrar).mailbox();
        let is_reply = |event: &&Event| matches!(event, Event::Path { mailbox, .. } if *mailbox == theirs);
        self.world.events(worker).iter().filter(is_reply).count()
    }

    /// Has the registrar's swarm save replies from people who have no device.
    fn put_replies<'a>(
        &mut self,
        label: &str,
        all: impl IntoIterator<Item = (&'a Identity, Option<Answer>)>,
    ) {
        let mailbox = self.world.address(self.registrar).mailbox();
        let items: Vec<_> = self.world.look(self.registrar, |tx| {
            all.into_iter().map(|(from, answer)| safety_reply(tx, from, label, answer.as_ref())).collect()
        });
        for some in items.chunks(256) {
            let leader = self.world.leader(self.world.network().map.shard_of(&mailbox)).unwrap();
            let exchange = self.world.ask(leader, Request { mailbox, op: Op::Send(some.into()) }, None);
            assert!(matches!(self.world.finish(exchange).pop(), Some(Reply::Sent { rest: None, .. })));
        }
    }

    fn label(&self) -> String {
        let row = self.calls(self.registrar)[0].row.unwrap();
        self.world.look(self.registrar, |tx| tx.entry(row)).message.label.unwrap()
    }
}

fn initials(board: Board) -> Vec<(char, Safety)> {
    board.people.into_iter().map(|one| (one.name.unwrap().remove(0), one.state)).collect()
}

#[test]
fn a_board_tells_the_silent_from_those_who_have_it_and_a_reminder_spares_those_who_answered() {
    let (mut org, [amina, bosco, chantal, dede, esther]) = Org::of(80, 2);
    org.call_roll();
    org.answer(amina, false);
    org.visit(bosco);
    org.answer(esther, true);
    assert_eq!(org.board(), [('E', NeedsHelp), ('C', Silent), ('D', Silent), ('B', HasIt), ('A', Safe)]);
    assert_eq!(org.calls(org.registrar)[0].in_need, 1);
    assert!(org.world.look(org.registrar, |tx| tx.new_messages(9)).is_empty());
    assert!(org.world.command(amina, |tx| tx.safety_calls().board(1, "", 9)).is_err());

    org.order(|tx| tx.safety_calls().remind(1));
    for (worker, posts, is_open) in [(amina, 1, false), (bosco, 2, true), (chantal, 2, true)] {
        org.visit(worker);
        assert_eq!(org.world.look(worker, |tx| tx.rows_of(&tx.look_up(TEAM)?)).len(), posts);
        let [call] = &org.calls(worker)[..] else { panic!("a reminder is no new call") };
        assert_eq!((call.open, call.text.as_deref()), (is_open, Some(ORDER)));
    }
    org.answer(esther, false);
    org.answer(amina, true);
    org.answer(dede, false);
    org.write(chantal, org.world.address(org.registrar).0, "my screen is broken");
    assert_eq!(org.board(), [('A', NeedsHelp), ('C', HasIt), ('B', HasIt), ('D', Safe), ('E', Safe)]);
    assert_eq!(org.calls(org.registrar)[0].in_need, 1);
}

#[test]
fn an_answer_to_an_order_that_is_over_ten_minutes_old_does_not_wait() {
    let (mut org, all) = Org::of::<3>(82, 1);
    org.call_roll();
    org.world.run(Duration::from_mins(11));
    for worker in all {
        org.world.set_receive(worker, Receive::Push);
        org.world.set_online(worker, true);
    }
    let has_it = |world: &World, worker| !world.look(worker, |tx| tx.safety_calls().list()).is_empty();
    org.world.wait_for("the order", PATIENCE, |world| all.iter().all(|worker| has_it(world, *worker)));
    all.iter().for_each(|worker| org.give(*worker, false));
    org.world.run(Duration::from_secs(10));
    let states = all.map(|worker| org.calls(worker)[0].answer.as_ref().unwrap().state);
    assert_eq!(states, [AnswerState::Saved; 3]);
}

#[test]
fn a_call_for_help_leaves_at_once_and_other_replies_are_spread_over_ten_minutes() {
    let (mut org, all) = Org::of::<6>(81, 1);
    org.call_roll();
    let before = all.map(|worker| org.replies(worker));
    for worker in all {
        org.world.set_receive(worker, Receive::Push);
        org.world.set_online(worker, true);
    }
    let has_it = |world: &World, worker| !world.look(worker, |tx| tx.safety_calls().list()).is_empty();
    org.world.wait_for("the order", PATIENCE, |world| all.iter().all(|worker| has_it(world, *worker)));
    all[..3].iter().for_each(|worker| org.give(*worker, false));
    org.give(all[0], true);
    // A clock that is set back a little must not add to the wait.
    org.world.run(Duration::from_secs(5));
    org.world.set_device_clock(all[1], WallTime(clock(&org.world).0 - 60_000));
    assert_eq!(org.calls(all[0])[0].answer.as_ref().unwrap().state, AnswerState::Saved);
    let sent_by_minute = Vec::from_iter((0..10).map(|_| {
        org.world.run(Duration::from_mins(1));
        all.iter().zip(before).filter(|(worker, before)| org.replies(**worker) > *before).count()
    }));
    assert!(sent_by_minute[0] < 6 && sent_by_minute[9] == 6, "{sent_by_minute:?}");
    assert_eq!(
        Vec::from_iter(org.board().iter().map(|one| one.1)),
        [NeedsHelp, HasIt, HasIt, HasIt, Safe, Safe]
    );
}

#[test]
fn both_ends_devices_agree_and_a_backup_keeps_a_board_whose_answers_were_dropped() {
    let (mut org, [laptop, bosco]) = Org::of(82, 1);
    let (phone, registrar) = (link(&mut org, laptop).unwrap(), org.registrar);
    org.call_roll();
    org.visit(phone);
    org.answer(laptop, true);
    [laptop, phone].into_iter().for_each(|device| org.visit(device));
    assert!(!org.calls(phone)[0].open);
    org.answer(phone, false);
    org.answer(bosco, true);
    let tablet = link(&mut org, bosco).unwrap();
    [bosco, tablet].into_iter().for_each(|device| org.visit(device));
    assert!(!org.calls(tablet)[0].open);
    let expected = [('B', NeedsHelp), ('A', Safe)];
    assert_eq!(org.board(), expected);

    // It reads the answers before it has heard of the group.
    let second = link(&mut org, registrar).unwrap();
    assert_eq!(initials(org.board_on(second)), expected);

    let backup = org.world.command(registrar, backup_of).unwrap();
    org.world.set_online(registrar, true);
    org.world.with_engine(registrar, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(registrar).is_dropped().unwrap());
    let restored = org.world.restore_from_phrase(registrar);
    org.world.command(restored, |tx| take_backup(tx, &backup)).unwrap();
    assert_eq!(initials(org.board_on(restored)), expected);
}

#[test]
fn an_outsiders_call_for_help_is_marked_and_their_safe_is_not_listed_and_only_an_admin_calls() {
    let (mut org, [amina, bosco, chantal]) = Org::of(83, 1);
    let (registrar, team, outsider) = (org.registrar, org.key(amina, TEAM), Identity::from_seed([7; 32]));
    org.call_roll();
    org.answer(amina, true);
    let (label, [her, him]) = (org.label(), [amina, bosco].map(|it| org.world.address(it)));
    org.put_replies(&label, [(&outsider, Some(Answer::default()))]);
    org.order(|tx| tx.remove_members(&team, &[her, him]));
    assert_eq!(org.board(), [('A', NeedsHelp), ('C', Silent), ('B', Unreachable)]);
    let board = org.board_on(registrar);
    assert_eq!((board.call.in_need, board.people[0].member), (1, false));
    // This device reads the order after the removal.
    let second = link(&mut org, registrar).unwrap();
    assert_eq!(initials(org.board_on(second)), [('A', NeedsHelp), ('C', Silent), ('B', Unreachable)]);
    org.put_replies(&label, [(&outsider, Some(HELP))]);
    org.answer(chantal, true);
    let people =
        org.board_on(registrar).people.into_iter().map(|one| (one.state, one.member, one.name.is_some()));
    assert_eq!(
        Vec::from_iter(people),
        [
            (NeedsHelp, true, true),
            (NeedsHelp, false, true),
            (NeedsHelp, false, false),
            (Unreachable, false, true)
        ]
    );
    org.try_sync(registrar);

    let guessed = format!("roll-call-{}", "7".repeat(32));
    let stored = |tx: &Tx| Ok(tx.tables().people().count_under(&[])?);
    let before = org.world.look(registrar, stored);
    org.put_replies(&guessed, [(&outsider, Some(HELP))]);
    org.try_sync(registrar);
    assert_eq!(org.world.look(registrar, stored), before);

    assert!(org.world.command(chantal, |tx| tx.safety_calls().start(&team, ORDER)).is_err());
    org.world.command(chantal, |tx| tx.post(&team, Message::text("where are you?"), Some(&guessed))).unwrap();
    [chantal, registrar].into_iter().for_each(|worker| org.visit(worker));
    assert!(org.line(registrar, team, "where are you?").is_some() && org.calls(registrar).len() == 1);
}

#[test]
fn a_strangers_call_gets_no_receipt_and_is_not_put_on_top() {
    let (mut org, [amina]) = Org::of(84, 1);
    let (stranger, her) = (device(&mut org.world), org.world.address(amina));
    let group = org.world.command(stranger, |tx| tx.create_group("HQ")).unwrap();
    org.world.command(stranger, |tx| tx.add_members(&group, &[her])).unwrap();
    org.world.command(stranger, |tx| tx.safety_calls().start(&group, "Where are you?")).unwrap();
    [stranger, amina, amina].into_iter().for_each(|worker| org.visit(worker));
    assert!(!org.calls(amina)[0].open);
    assert_eq!(org.board_on(stranger).people[0].state, Silent);
}

#[test]
fn a_call_for_help_outlasts_a_loss_a_timer_and_a_deletion_at_either_end() {
    let (mut org, [amina, bosco, chantal]) = Org::of(85, 1);
    org.order(|tx| tx.set_timer(&tx.look_up(TEAM)?, 30));
    org.call_roll();
    let swarms = org.world.back_up_swarms();
    org.answer(amina, true);
    org.world.restore_swarms(&swarms);
    org.world.run(Duration::from_mins(1));
    org.visit(amina);
    assert_eq!(org.board(), [('A', NeedsHelp), ('B', Silent), ('C', Silent)]);
    assert_eq!(org.calls(org.registrar)[0].text, None);

    org.order(|tx| tx.safety_calls().delete(1));
    org.answer(bosco, false);
    org.settle(&[chantal]);
    assert!(org.calls(org.registrar).is_empty());
    org.give(chantal, true);
    org.world.command(chantal, |tx| tx.delete_conversation(&tx.look_up(TEAM)?)).unwrap();
    org.visit(chantal);
    assert!(org.calls(chantal).is_empty());
    assert_eq!(org.board(), [('C', NeedsHelp)]);
}

#[test]
fn a_call_for_help_reaches_each_board_that_says_safe_and_is_taken_back_from_them_together() {
    let (mut org, [amina]) = Org::of(87, 1);
    (0..2).for_each(|_| org.call_roll());
    org.try_sync(amina);
    for (number, needs_help, in_need) in [(1, false, 0), (2, false, 0), (1, true, 1), (2, false, 0)] {
        org.world
            .command(amina, |tx| tx.safety_calls().answer(number, &Answer { needs_help, ..HELP }))
            .unwrap();
        [amina, org.registrar].into_iter().for_each(|worker| org.visit(worker));
        assert_eq!(Vec::from_iter(org.calls(org.registrar).iter().map(|call| call.in_need)), [in_need; 2]);
    }
}

#[test]
fn a_revoked_device_cannot_take_a_call_for_help_back_even_if_it_is_heard_first() {
    let (mut org, [amina]) = Org::of(88, 1);
    org.call_roll();
    org.answer(amina, true);
    let thief = org.seize(amina);
    org.answer(thief, false);
    assert_eq!(org.board(), [('A', Safe)]);
    org.order(|tx| tx.revoke_staff("0"));
    let Board { call, people, .. } = org.board_on(org.registrar);
    assert_eq!((call.in_need, people[0].state, people[0].disputed), (1, NeedsHelp, true));
}

#[test]
fn after_a_drop_the_callers_other_devices_hear_of_calls_for_help_and_say_that_answers_may_be_missing() {
    let (mut org, [amina, bosco]) = Org::of(89, 1);
    let registrar = org.registrar;
    let earlier = link(&mut org, registrar).unwrap();
    org.call_roll();
    org.answer(amina, true);
    org.answer(bosco, false);
    org.try_sync(registrar);
    org.world.set_online(registrar, true);
    org.world.with_engine(registrar, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(registrar).is_dropped().unwrap());
    assert!(!org.board_on(registrar).incomplete);
    for device in [Some(earlier), None] {
        let device = device.or_else(|| link(&mut org, registrar)).unwrap();
        [registrar, device].into_iter().for_each(|device| org.visit(device));
        let board = org.board_on(device);
        assert_eq!((board.incomplete, initials(board)), (true, vec![('A', NeedsHelp), ('B', Silent)]));
    }
}

#[test]
fn a_thief_cannot_remove_a_true_note_and_made_up_people_cannot_flood_a_board() {
    let (mut org, [amina]) = Org::of(90, 1);
    org.call_roll();
    let (label, her) = (org.label(), org.world.engine(amina).store().identity().clone());
    let help = |note: &str| Some(Answer { note: note.into(), ..HELP });
    let made_up = Vec::from_iter((1..=50).map(|seed| Identity::from_seed([seed; 32])));
    org.put_replies(&label, made_up.iter().map(|person| (person, help(""))));
    org.try_sync(amina);
    for note in ["true", "ambush"] {
        org.world.command(amina, |tx| tx.safety_calls().answer(1, &help(note).unwrap())).unwrap();
        org.visit(amina);
    }
    org.try_sync(org.registrar);
    org.order(|tx| tx.revoke_staff("0"));
    org.put_replies(&label, [(&her, help("later"))]);
    let Board { call, people, unknown_left_out, .. } = org.board_on(org.registrar);
    assert_eq!((call.in_need, people.len(), unknown_left_out), (21, 21, 30));
    assert_eq!((people[0].revoked, &people[0].earlier), (true, &Vec::from_iter(help("true"))));
}

#[test]
fn a_colleagues_call_is_open_although_whoever_added_the_worker_has_been_revoked() {
    let (mut org, [amina, bosco, chantal]) = Org::of(91, 1);
    let [him, her] = [bosco, chantal].map(|worker| org.world.address(worker));
    let group = org.world.command(amina, |tx| tx.create_group("camp")).unwrap();
    org.world
        .command(amina, |tx| tx.add_members(&group, &[him, her]).and_then(|()| tx.add_admins(&group, &[him])))
        .unwrap();
    [amina, bosco, chantal].into_iter().for_each(|worker| org.visit(worker));
    org.order(|tx| tx.revoke_staff("0"));
    [bosco, chantal].into_iter().for_each(|worker| org.visit(worker));
    org.world.command(bosco, |tx| tx.safety_calls().start(&group, ORDER)).unwrap();
    [bosco, chantal].into_iter().for_each(|worker| org.visit(worker));
    assert!(org.calls(chantal)[0].open);
}

/// `STAFF=60000` times another size.
#[test]
fn a_board_counts_everybody_and_lists_as_many_as_asked() {
    let staff: u32 = std::env::var("STAFF").map_or(300, |count| count.parse().unwrap());
    let (mut org, [_]) = Org::of(86, 1);
    let registrar = org.registrar;
    let people =
        Vec::from_iter((1..=staff).map(|place| (place, Identity::of_new_account(org.world.random()))));
    let addresses = Vec::from_iter(people.iter().map(|(_, person)| person.address()));
    let group = org.world.command(registrar, |tx| tx.create_announcement_group("everybody")).unwrap();
    org.world.command(registrar, |tx| tx.add_members(&group, &addresses)).unwrap();
    org.world.set_online(registrar, true);
    while !org.world.engine(registrar).is_flushed().unwrap() {
        org.world.run(Duration::from_secs(1));
        // Nobody would read the invitations.
        org.world.command(registrar, |tx| Ok(tx.tables().execute("DELETE FROM notices", [])?)).unwrap();
    }
    let began = Instant::now();
    org.order(|tx| tx.safety_calls().start(&group, ORDER));
    println!("{staff} people, the call: {:?}", began.elapsed());
    let answer = |place| {
        (!(10..30).contains(&(place % 100))).then_some(Answer { needs_help: place % 100 == 0, ..HELP })
    };
    let replying = people.iter().filter(|(place, _)| !(1..10).contains(&(place % 100)));
    org.put_replies(&org.label(), replying.map(|(place, person)| (person, answer(*place))));
    let began = Instant::now();
    org.settle(&[]);
    println!("{staff} people, fetching the replies: {:?}", began.elapsed());
    let name = |tx: &Tx| {
        people.iter().try_for_each(|(id, it)| {
            add_unlisted_contact(tx, format!("Firstname Surname{id}"), &it.address())
        })
    };
    org.world.command(registrar, name).unwrap();

    let timed = |what: &str, work: &dyn Fn(&Tx) -> Result<(), Error>| {
        let began = Instant::now();
        org.world.look(registrar, work);
        println!("{staff} people, {what}: {:?}", began.elapsed());
    };
    timed("what needs me", &|tx| tx.needs().map(|needs| assert_eq!(needs[0].count, staff / 100)));
    timed("the board", &|tx| {
        let Board { counts, people, left_out, .. } = tx.safety_calls().board(1, "", 2)?;
        let counts = [counts.needs_help, counts.silent, counts.has_it, counts.safe];
        assert_eq!(
            (counts, people.len(), left_out),
            ([1, 9, 20, 70].map(|it| it * staff / 100), 8, staff - 8)
        );
        Ok(())
    });
    timed("a search", &|tx| {
        let found = tx.safety_calls().board(1, &format!("SURNAME{}", staff - 1), 2)?.people;
        assert_eq!(Vec::from_iter(found.iter().map(|one| one.state)), [Safe]);
        Ok(())
    });
    timed("the CSV", &|tx| {
        tx.safety_calls().export(1).map(|it| assert_eq!(it.lines().count(), people.len() + 1))
    });
}

fn help_at(note: &str) -> Answer {
    Answer { note: note.into(), ..HELP }
}

/// Bosco calls the team's roll, and Amina fetches it.
fn called_by_bosco(seed: u64) -> (Org, [Worker; 2]) {
    let (mut org, [amina, bosco]) = Org::of(seed, 1);
    let him = org.world.address(bosco);
    org.order(|tx| tx.add_admins(&tx.look_up(TEAM)?, &[him]));
    org.visit(bosco);
    org.world.command(bosco, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, ORDER)).unwrap();
    [bosco, amina].into_iter().for_each(|worker| org.visit(worker));
    (org, [amina, bosco])
}

#[test]
fn a_call_for_help_to_one_caller_leaves_another_the_note_that_they_were_given() {
    let (mut org, [amina, bosco]) = called_by_bosco(92);
    let own =
        org.world.command(org.registrar, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, ORDER)).unwrap();
    [org.registrar, amina].into_iter().for_each(|worker| org.visit(worker));
    let mut boards_after = |number, answer: Answer| {
        org.world.command(amina, |tx| tx.safety_calls().answer(number, &answer)).unwrap();
        [amina, bosco, org.registrar].into_iter().for_each(|worker| org.visit(worker));
        [(bosco, 1), (org.registrar, own)].map(|(caller, number)| {
            org.world.look(caller, |tx| tx.safety_calls().board(number, "Amina", 9)).people.remove(0)
        })
    };
    assert_eq!(boards_after(1, help_at("bridge")).map(|it| it.note), ["bridge", ""]);
    assert_eq!(boards_after(2, help_at("two hurt")).map(|it| it.note), ["bridge", "two hurt"]);
    assert_eq!(boards_after(2, Answer::default()).map(|it| it.state), [Safe; 2]);
}

#[test]
fn answers_that_were_saved_before_a_revocation_count_when_they_are_fetched_after_it() {
    for (last, state) in [(help_at("bridge"), NeedsHelp), (Answer::default(), Safe)] {
        let (mut org, [amina]) = Org::of(93, 1);
        org.call_roll();
        org.try_sync(amina);
        if last.needs_help {
            org.answer(amina, true);
        }
        org.world.command(amina, |tx| tx.safety_calls().answer(1, &last)).unwrap();
        org.visit(amina);
        org.world.run(Duration::from_secs(5));
        org.world.set_device_clock(org.registrar, clock(&org.world));
        org.order(|tx| tx.revoke_staff("0"));
        let Board { people, incomplete, .. } = org.board_on(org.registrar);
        let shown = Vec::from_iter(people.into_iter().map(|it| (it.state, it.note, it.revoked)));
        assert_eq!((shown, incomplete), (vec![(state, last.note, true)], false));
    }
}

#[test]
fn a_lost_phones_call_for_help_counts_after_its_sign_out_and_its_later_word_does_not() {
    let (mut org, [phone]) = Org::of(94, 1);
    let (laptop, registrar) = (link(&mut org, phone).unwrap(), org.registrar);
    org.call_roll();
    let (label, her) = (org.label(), org.world.engine(phone).store().identity().clone());
    org.try_sync(phone);
    org.world.command(phone, |tx| tx.safety_calls().answer(1, &help_at("bridge"))).unwrap();
    org.visit(phone);
    org.world.run(Duration::from_secs(5));
    assert!(org.sign_out(laptop, false));
    org.world.run(Duration::from_secs(5));
    org.put_replies(&label, [(&her, Some(help_at("trap")))]);

    // Word of the sign-out overtakes the replies, as it does behind a backlog.
    let moved = [2, 6, 2, 0];
    org.world.command(registrar, |tx| hear_notice(tx, her.address(), &moved)).unwrap();
    org.world.set_online(registrar, true);
    org.world.run(Duration::from_secs(20));
    assert_eq!(org.calls(registrar)[0].in_need, 0);

    let Board { people, incomplete, .. } = org.board_on(registrar);
    assert_eq!((people[0].state, people[0].note.as_str(), incomplete), (NeedsHelp, "bridge", false));
}

#[test]
fn a_call_for_help_does_not_spread_to_a_caller_who_has_been_revoked() {
    let (mut org, [amina, bosco]) = called_by_bosco(95);
    org.answer(amina, false);
    org.order(|tx| tx.revoke_staff("1"));
    org.call_roll();
    org.visit(amina);
    org.world.command(amina, |tx| tx.safety_calls().answer(2, &HELP)).unwrap();
    org.visit(amina);
    assert_eq!(org.world.look(amina, |tx| tx.owed(None)), []);

    org.order(|tx| tx.reinstate_staff("1"));
    [amina, bosco].into_iter().for_each(|worker| org.visit(worker));
    assert_eq!(org.board_on(bosco).counts.needs_help, 1);
}

#[test]
fn a_new_note_goes_to_those_last_answered_and_an_old_one_keeps_its_time() {
    let (mut org, [amina, bosco]) = called_by_bosco(96);
    let own =
        org.world.command(org.registrar, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, ORDER)).unwrap();
    [org.registrar, amina].into_iter().for_each(|worker| org.visit(worker));
    let mut check = |number: Option<u32>, note: &str, expected: [&str; 2]| {
        org.world.run(Duration::from_secs(5));
        let began = org.world.command(amina, |tx| Ok(tx.wall())).unwrap();
        let give = |tx: &Tx| match number {
            Some(number) => tx.safety_calls().answer(number, &help_at(note)),
            None => tx.safety_calls().answer_current(&help_at(note)).map(drop),
        };
        org.world.command(amina, give).unwrap();
        [amina, bosco, org.registrar].into_iter().for_each(|worker| org.visit(worker));
        let shown = [(bosco, 1), (org.registrar, own)].map(|(caller, number)| {
            let entry =
                org.world.look(caller, |tx| tx.safety_calls().board(number, "Amina", 9)).people.remove(0);
            (entry.note, entry.answered_at >= Some(began))
        });
        assert_eq!(shown, expected.map(|it| (it.to_owned(), it == note)));
    };
    check(None, "bridge", ["bridge"; 2]);
    check(None, "school", ["school"; 2]);
    check(Some(1), "church", ["church", "school"]);
    check(None, "market", ["market", "school"]);
}

#[test]
fn a_reminder_and_a_second_call_come_last_although_the_clock_was_set_back() {
    let (mut org, [amina]) = Org::of(97, 1);
    let registrar = org.registrar;
    let second = link(&mut org, registrar).unwrap();
    org.world.set_device_clock(registrar, clock(&org.world) + Duration::from_mins(5));
    org.call_roll();
    org.world.set_device_clock(registrar, clock(&org.world));
    org.order(|tx| tx.safety_calls().start(&tx.look_up(TEAM)?, "again"));
    assert_eq!(org.calls(registrar)[0].number, 2);
    let backup = org.world.command(registrar, backup_of).unwrap();
    let restored = org.world.restore_from_phrase(registrar);
    org.world.command(restored, |tx| take_backup(tx, &backup)).unwrap();
    for device in [second, restored] {
        org.try_sync(device);
        assert_eq!(org.calls(device)[0].text.as_deref(), Some("again"));
    }
    org.order(|tx| tx.safety_calls().correct(1, "not north"));
    for worker in [registrar, amina] {
        org.visit(worker);
        assert!(org.calls(worker).iter().any(|call| call.text.as_deref() == Some("not north")));
    }
}

#[test]
fn a_signed_out_devices_call_for_help_is_listed_with_a_remark_and_gives_way_to_a_true_one() {
    let (mut org, [phone]) = Org::of(98, 1);
    let (laptop, registrar) = (link(&mut org, phone).unwrap(), org.registrar);
    org.call_roll();
    let (label, her) = (org.label(), org.world.engine(phone).store().identity().clone());
    org.visit(phone);
    assert!(org.sign_out(laptop, false));
    org.world.run(Duration::from_secs(5));
    org.try_sync(registrar);
    org.put_replies(&label, [(&her, Some(help_at("two hurt")))]);
    let shown = |org: &mut Org| {
        let Board { call, mut people, .. } = org.board_on(registrar);
        (call.in_need, people[0].remarks().contains("signed-out"), people.remove(0).note)
    };
    assert_eq!(shown(&mut org), (1, true, "two hurt".into()));
    org.answer(laptop, true);
    assert_eq!(shown(&mut org), (1, false, String::new()));
}

#[test]
fn a_board_is_incomplete_after_a_loss() {
    let (mut org, [amina]) = Org::of(99, 1);
    org.call_roll();
    let swarms = org.world.back_up_swarms();
    org.answer(amina, true);
    org.world.restore_swarms(&swarms);
    org.world.run(Duration::from_mins(1));
    org.world.start_new_history();
    org.vouch();
    assert!(org.board_on(org.registrar).incomplete);
}

#[test]
fn an_answer_that_was_queued_before_its_callers_revocation_is_not_owed() {
    let (mut org, [amina, _]) = called_by_bosco(100);
    org.give(amina, true);
    org.order(|tx| tx.revoke_staff("1"));
    org.visit(amina);
    assert_eq!(org.calls(amina)[0].answer.as_ref().unwrap().state, AnswerState::Refused);
    assert_eq!(org.world.look(amina, |tx| tx.owed(None)), []);
}

/// Bosco calls the team's roll, and is demoted before Amina fetches it.
fn called_by_a_former_admin() -> (Org, [Worker; 2]) {
    let (mut org, [amina, bosco]) = Org::of(101, 1);
    let him = org.world.address(bosco);
    org.order(|tx| tx.add_admins(&tx.look_up(TEAM)?, &[him]));
    org.visit(bosco);
    org.world.command(bosco, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, ORDER)).unwrap();
    assert!(!org.board_on(bosco).incomplete);
    org.order(|tx| tx.remove_admins(&tx.look_up(TEAM)?, &[him]));
    org.visit(amina);
    (org, [amina, bosco])
}

#[test]
fn a_former_admins_board_is_incomplete_while_anybody_is_silent() {
    let (mut org, [_, bosco]) = called_by_a_former_admin();
    assert!(org.board_on(bosco).incomplete);
}

#[test]
fn a_call_can_be_answered_after_its_callers_demotion_and_none_can_be_made() {
    let (mut org, [amina, bosco]) = called_by_a_former_admin();
    org.answer(amina, true);
    assert_eq!(org.board_on(bosco).counts.needs_help, 1);
    let (team, label) = (org.key(bosco, TEAM), format!("roll-call-{}", "7".repeat(32)));
    org.world.command(bosco, |tx| tx.post(&team, Message::text("where?"), Some(&label))).unwrap();
    [bosco, amina].into_iter().for_each(|worker| org.visit(worker));
    assert!(org.line(amina, team, "where?").is_some() && org.calls(amina).len() == 1);
}

#[test]
fn a_copy_brings_a_deleted_board_back_only_by_a_call_for_help_that_was_not_deleted_with_it() {
    let (mut org, [amina, bosco]) = Org::of(89, 1);
    let laptop = org.registrar;
    let phone = link(&mut org, laptop).unwrap();
    org.call_roll();
    org.answer(amina, true);
    assert_eq!(org.board_on(phone).counts.needs_help, 1);
    org.world.command(phone, |tx| tx.safety_calls().delete(1)).unwrap();
    [laptop, phone].into_iter().for_each(|device| org.visit(device));
    assert!(org.calls(phone).is_empty());

    org.answer(bosco, true);
    org.try_sync(laptop);
    org.world.set_online(laptop, true);
    org.world.with_engine(laptop, |engine, _| engine.drop_fetched());
    org.world.wait_for("a drop", PATIENCE, |world| world.engine(laptop).is_dropped().unwrap());
    [laptop, phone].into_iter().for_each(|device| org.visit(device));
    assert!(initials(org.board_on(phone)).contains(&('B', NeedsHelp)));
}

#[test]
fn a_reminder_from_a_device_that_is_behind_leaves_the_later_words_in_force() {
    let (mut org, [amina]) = Org::of(110, 1);
    let registrar = org.registrar;
    org.call_roll();
    let phone = link(&mut org, registrar).unwrap();
    org.visit(phone);
    org.order(|tx| tx.safety_calls().correct(1, "not north"));
    org.world.set_device_clock(phone, clock(&org.world) + Duration::from_mins(5));
    org.world.command(phone, |tx| tx.safety_calls().remind(1)).unwrap();
    for device in [phone, registrar, amina] {
        org.visit(device);
        assert_eq!(org.calls(device)[0].text.as_deref(), Some("not north"));
    }
}
