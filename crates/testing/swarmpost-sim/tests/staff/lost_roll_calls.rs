//! After a loss, a device sends again the answer and the order that are in force, and nothing that they have replaced.

use std::collections::BTreeMap;

use rand::RngExt;
use swarmpost_base::NodeId;
use swarmpost_client::social::testing::{backup_of, take_backup};
use swarmpost_client::social::{Answer, AnswerState, Position, Safety, Wording};
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::{NodeRole, Policy};

use super::calls_for_help::help;
use super::devices::link;
use super::*;

const NORTH: &str = "Leave by the north road";
const SOUTH: &str = "Go south";

impl Org {
    /// Burns the one swarm, and has the registrar mend the groups.
    fn lose_all_mail(&mut self) {
        self.world.run(Duration::from_secs(5));
        self.world.burn_swarm(swarmpost_base::ShardId(0));
        self.world.run(Duration::from_secs(30));
        self.vouch();
    }

    /// The same, but for one member that is only switched off.
    fn lose_all_but_one(&mut self) -> NodeId {
        let (world, shard) = (&mut self.world, swarmpost_base::ShardId(0));
        world.run(Duration::from_secs(5));
        let members = world.network().map.members(shard).to_vec();
        world.kill(members[0]);
        members[1..].iter().for_each(|node| world.destroy(*node));
        self.accept_loss_of(&members);
        members[0]
    }

    fn accept_loss_of(&mut self, members: &[NodeId]) {
        let world = &mut self.world;
        members.iter().for_each(|_| _ = world.join(NodeRole::Storage));
        world.insist(Order::DeclareLost(members.into()));
        let stranded = world.await_stranded(swarmpost_base::ShardId(0));
        world.give_up(&stranded, &[]);
        world.insist(Order::AcceptLoss(stranded));
        world.run(Duration::from_secs(30));
        self.vouch();
    }

    fn bring_back(&mut self, survivor: NodeId) {
        self.world.start(survivor);
        self.world.run(Duration::from_mins(3));
    }

    fn state_of_first(&mut self) -> Safety {
        self.board_on(self.registrar).people[0].state
    }

    fn correct_aloud(&mut self, text: &str) {
        let start = include_bytes!("../../../../worker/swarmpost-pack/tests/samples/chromium.webm");
        let voice = [&start[..300], &vec![7; 60_000]].concat();
        self.order(|tx| tx.safety_calls().correct(1, Wording { text, voice: Some(&voice) }));
    }

    fn send_file(&mut self, from: Worker, to: Worker, bytes: usize) {
        let data = Vec::from_iter((0..bytes).map(|_| self.world.random().random::<u8>()));
        let to = self.world.address(to).0;
        let row = self.world.command(from, |tx| tx.post(&to, Message::file("a", data), None)).unwrap();
        self.try_sync(from);
        assert_eq!(self.state(from, row), State::Saved);
    }
}

/// `LOST_ANSWER_SEEDS=0..500` runs more.
#[test]
fn after_a_loss_no_board_goes_back_to_an_answer_that_the_returning_device_knows_to_be_replaced() {
    let seeds = std::env::var("LOST_ANSWER_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(play);
}

/// Each answer's note is its turn, and each is given in knowledge of those before.
fn play(seed: u64) {
    let (mut org, [laptop]) = Org::of(6300 + seed, 1);
    let devices = [laptop, link(&mut org, laptop).unwrap()];
    org.call_roll();
    let (mut last, mut told) = (None, format!("seed {seed}"));
    for turn in 0..8 {
        let [who, kind] = [2, 6].map(|end| org.world.random().random_range(0..end));
        told += &format!("; {kind} on {who}");
        [0, 1, 0, 1].into_iter().for_each(|place| org.visit(devices[place]));
        if kind < 4 {
            let answer = Answer { needs_help: kind < 2, ..help(&turn.to_string()) };
            org.say(devices[who], 1, last.insert(answer));
            continue;
        }
        org.lose_all_mail();
        // This device has only what comes back.
        let caller = org.restore(org.registrar);
        for (returned, device) in [devices[who], devices[1 - who]].into_iter().enumerate() {
            org.visit(device);
            let Some(last) = &last else { continue };
            let shown = org.board_on(caller).people.remove(0);
            let is_last = shown.note == last.note && (shown.state == Safety::NeedsHelp) == last.needs_help;
            let may_be_silent = returned == 0 && !last.needs_help;
            assert!(is_last || may_be_silent && shown.answered_at.is_none(), "{shown:?}: {told}");
        }
    }
}

#[test]
fn a_laptop_that_said_safe_sends_the_phones_later_call_for_help() {
    let (mut org, [laptop]) = Org::of(6030, 1);
    let phone = link(&mut org, laptop).unwrap();
    org.call_roll();
    org.answer(laptop, false);
    [laptop, phone].into_iter().for_each(|device| org.visit(device));
    org.say(phone, 1, &help("Two hurt"));
    [phone, laptop].into_iter().for_each(|device| org.visit(device));
    org.lose_all_mail();
    org.visit(laptop);
    assert_eq!(org.notes_in_need(org.registrar), ["Two hurt"]);
}

#[test]
fn a_device_that_is_restored_from_a_backup_sends_its_lost_call_for_help() {
    let (mut org, [amina]) = Org::of(6031, 1);
    org.call_roll();
    org.visit(amina);
    org.say(amina, 1, &help("Two hurt"));
    let backup = org.world.command(amina, backup_of).unwrap();
    org.lose_all_mail();
    let restored = org.world.restore_from_phrase(amina);
    org.world.command(restored, |tx| take_backup(tx, &backup)).unwrap();
    org.visit(restored);
    assert_eq!(org.notes_in_need(org.registrar), ["Two hurt"]);
}

#[test]
fn a_lost_call_for_help_is_not_shown_as_saved_until_its_caller_is_reinstated() {
    let (mut org, [caller, hurt]) = Org::of(6032, 1);
    org.call_as_poster(caller, "Are you safe?");
    org.visit(hurt);
    org.say(hurt, 1, &help("Two hurt"));
    org.order(|tx| tx.revoke_staff("0"));
    org.lose_all_mail();
    org.visit(hurt);
    assert_ne!(org.calls(hurt)[0].answer.as_ref().unwrap().state, AnswerState::Saved);
    org.order(|tx| tx.reinstate_staff("0"));
    [caller, hurt, hurt, caller].into_iter().for_each(|worker| org.visit(worker));
    assert_eq!(org.notes_in_need(caller), ["Two hurt"]);
}

#[test]
fn a_mailbox_that_is_past_its_quota_takes_a_lost_call_for_help_and_a_lost_text() {
    let policy = Policy { mailbox_bytes_max: 400_000, ..World::layout_for_groups().policy };
    let (mut org, [reporter, hurt, colleague]) = Org::with_policy(6035, 1, policy);
    let (registrar, to) = (org.registrar, org.world.address(org.registrar).0);
    org.call_roll();
    org.visit(hurt);
    org.say(hurt, 1, &help("Two hurt"));
    org.write(colleague, to, "good morning");
    (0..4).for_each(|_| org.send_file(reporter, registrar, 85_000));
    org.lose_all_mail();
    org.visit(reporter);
    org.send_file(reporter, registrar, 85_000);

    org.visit(hurt);
    assert_eq!(org.state_of_first(), Safety::NeedsHelp);
    let row = org.write(colleague, to, "Come now");
    assert_eq!(org.state(colleague, row), State::Saved);
}

#[test]
fn a_lost_correction_whose_recording_was_deleted_still_takes_the_first_words_off() {
    for text in [SOUTH, ""] {
        let (mut org, [early, late]) = Org::of(6033, 1);
        org.call_roll();
        org.visit(early);
        org.correct_aloud(text);
        let row = org.calls(org.registrar)[0].row.unwrap();
        org.order(|tx| tx.delete_file(row));
        org.lose_all_mail();
        org.visit(org.registrar);
        for member in [early, late] {
            let open = org.open_orders(member);
            assert!(open.len() == 1 && open[0] != NORTH && open[0].starts_with(text), "{open:?}");
        }
    }
}

#[test]
fn a_lost_spoken_correction_waits_behind_no_lost_files_in_low_data_mode() {
    let (mut org, [early, late, office]) = Org::of(6034, 1);
    let caller = org.registrar;
    org.world.command(caller, |tx| tx.set_low_data(true)).unwrap();
    (0..10).for_each(|_| org.send_file(caller, office, 120_000));
    org.call_roll();
    org.visit(early);
    org.correct_aloud(SOUTH);
    org.lose_all_mail();
    org.visit(caller);
    assert_eq!([early, late].map(|member| org.open_orders(member)), [[SOUTH]; 2]);
    // The first words neither go again nor count as a failure.
    let (team, first) = (org.key(caller, TEAM), format!("Roll call: {NORTH}"));
    assert!(org.line(late, team, &first).is_none());
    assert_eq!(org.line(caller, team, &first).unwrap().resend, None);
}

#[test]
fn a_former_posters_correction_stands_whether_they_send_it_again_or_a_node_hands_it_over() {
    for is_handed_over in [false, true] {
        let (mut org, [poster, early, late]) = Org::of(6036, 1);
        let theirs = org.world.address(poster);
        org.call_as_poster(poster, NORTH);
        org.visit(early);
        org.world.command(poster, |tx| tx.safety_calls().correct(1, SOUTH)).unwrap();
        org.visit(poster);
        org.order(|tx| tx.remove_posters(&tx.look_up(TEAM)?, &[theirs]));
        let survivor = org.lose_all_but_one();
        if is_handed_over {
            org.bring_back(survivor);
        } else {
            [poster, poster].into_iter().for_each(|device| org.visit(device));
        }
        org.visit(early);
        assert_eq!([early, late].map(|member| org.open_orders(member)), [[SOUTH]; 2], "{is_handed_over}");

        // What they write after the loss is only a post.
        let (team, label) = (org.key(poster, TEAM), format!("roll-call-{}", "7".repeat(32)));
        org.world.command(poster, |tx| tx.post(&team, Message::text("where?"), Some(&label))).unwrap();
        [poster, late].into_iter().for_each(|worker| org.visit(worker));
        assert!(org.line(late, team, "where?").is_some() && org.calls(late).len() == 1);
    }
}

/// The two sides of the cut run in turn.
#[test]
fn what_a_removed_poster_saves_at_a_cut_off_site_is_not_shown_when_the_site_hands_it_over() {
    let (mut org, [poster, member]) = Org::of(6029, 1);
    let (theirs, shard) = (org.world.address(poster), swarmpost_base::ShardId(0));
    org.call_as_poster(poster, "Stay indoors");
    org.world.run(Duration::from_secs(5));
    let map = org.world.network().map.clone();
    let members = &map.members(shard)[..3];
    let relays = BTreeMap::from_iter(map.relays.iter().map(|(id, relay)| (relay.duty, *id)));
    let site = Vec::from_iter(members.iter().copied().chain(relays.into_values()));
    site.iter().for_each(|node| org.world.kill(*node));
    org.accept_loss_of(members);
    org.order(|tx| tx.remove_members(&tx.look_up(TEAM)?, &[theirs]));

    let mut rest = org.world.all_nodes();
    rest.retain(|node| org.world.is_running(*node));
    rest.iter().for_each(|node| org.world.kill(*node));
    site.iter().for_each(|node| org.world.start(*node));
    org.world.command(poster, |tx| tx.safety_calls().correct(1, "Come to the bridge")).unwrap();
    let row = org.calls(poster)[0].row.unwrap();
    org.world.set_online(poster, true);
    let is_saved = |world: &mut World| world.look(poster, |tx| tx.entry(row)).state == State::Saved;
    org.world.wait_for("the site to save it", PATIENCE, is_saved);
    org.world.set_online(poster, false);

    rest.iter().for_each(|node| org.world.start(*node));
    org.world.run(Duration::from_mins(5));
    (0..2).for_each(|_| org.visit(member));
    let shown = ["Roll call: Stay indoors", "Roll call, corrected: Come to the bridge"];
    assert_eq!(shown.map(|text| org.line(member, org.key(member, TEAM), text).is_some()), [true, false]);
}

#[test]
fn a_lost_order_goes_again_although_a_correction_of_it_waited_and_was_cancelled() {
    let (mut org, [caller, member]) = Org::of(6371, 1);
    org.call_as_poster(caller, NORTH);
    org.world.run(Duration::from_secs(5));
    org.world.burn_swarm(swarmpost_base::ShardId(0));
    org.world.command(caller, |tx| tx.safety_calls().correct(1, SOUTH)).unwrap();
    // Its group's record is lost, so nothing can leave.
    org.world.set_online(caller, true);
    org.world.run(Duration::from_secs(20));
    org.world.set_online(caller, false);
    let row = org.calls(caller)[0].row.unwrap();
    assert!(!org.world.command(caller, |tx| tx.cancel_unsent(row)).unwrap());
    org.vouch();
    [caller, caller, member].into_iter().for_each(|worker| org.visit(worker));
    assert_eq!(org.open_orders(member), [NORTH]);
}

#[test]
fn a_lost_call_for_help_comes_back_with_the_position_that_its_last_words_lacked() {
    let (mut org, [amina]) = Org::of(6372, 1);
    org.call_roll();
    org.visit(amina);
    let at = |latitude| Answer { position: Some(Position { latitude, longitude: 29.0 }), ..help("") };
    for (answers, recalled) in [
        (vec![at(1.0), Answer::default(), help("Flat tyre")], vec![]),
        (vec![at(2.0), help("Two hurt")], vec![at(2.0)]),
    ] {
        answers.iter().for_each(|answer| org.say(amina, 1, answer));
        org.lose_all_mail();
        org.visit(amina);
        let entry = org.board_on(org.registrar).people.remove(0);
        assert_eq!((&entry.note, entry.earlier), (&answers[answers.len() - 1].note, recalled));
    }
}
