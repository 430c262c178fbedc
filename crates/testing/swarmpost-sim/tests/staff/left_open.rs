//! Known issues, whose tests are expected to fail.

use swarmpost_client::social::{Answer, AnswerState, Safety};

use super::cases::friends;
use super::*;

#[test]
#[should_panic(expected = "K40")]
fn open_k40_posts_go_on_after_a_sign_out_while_the_admin_is_away() {
    let (mut org, [amina, _, third], key) = friends(320);
    org.shut_out(amina, false);
    org.try_sync(third);
    let row = org.write(third, key, "hello");
    assert_eq!(org.state(third, row), State::Saved, "K40");
}

/// Whether the board counts a "safe" that was saved while its author's own swarm was down.
fn is_answer_counted(signs_out: bool) -> bool {
    let (mut org, people) = Org::of::<4>(80, 3);
    org.call_roll();
    let map = org.world.network().map.clone();
    let swarm = |worker| map.placement(map.shard_of(&org.world.address(worker).mailbox())).swarm;
    let one = people.into_iter().find(|&one| swarm(one) != swarm(org.registrar)).unwrap();
    let home = &map.swarms[&swarm(one)];
    // The caller reads the lock only of somebody who has signed out before.
    assert!(org.sign_out(one, true));
    org.settle(&[one]);
    org.visit(one);
    home.iter().for_each(|&node| org.world.kill(node));
    if signs_out {
        org.world.command(one, |tx| tx.sign_out_others(tx.identity().account())).unwrap();
    }
    let safe = Answer { needs_help: false, note: String::new(), position: None };
    org.world.command(one, |tx| tx.safety_calls().answer(1, &safe)).unwrap();
    org.world.command(one, |tx| tx.safety_calls().send_now()).unwrap();
    org.world.set_online(one, true);
    org.world.run(Duration::from_secs(30));
    assert_eq!(org.calls(one)[0].answer.as_ref().map(|it| &it.state), Some(&AnswerState::Saved));
    org.world.set_online(one, false);
    org.world.run(Duration::from_secs(30));
    home.iter().for_each(|&node| org.world.start(node));
    org.world.settle();
    // Until the middles have dialled those nodes again, the lock cannot be read, and the board must say so.
    let deadline = org.world.time() + Duration::from_secs(5);
    loop {
        let board = org.board_on(org.registrar);
        if !board.incomplete {
            return board.people.iter().any(|one| one.state == Safety::Safe && !one.signed_out);
        }
        assert!(org.world.time() < deadline, "the board is still incomplete");
        org.world.run(Duration::from_millis(500));
    }
}

#[test]
fn an_answer_that_leaves_while_its_devices_sign_out_cannot_is_counted() {
    assert!(is_answer_counted(false));
    assert!(is_answer_counted(true), "N1832");
}
