//! A caller has at most one order standing in a group, and an order that does not stand is shown as standing nowhere.

use swarmpost_client::social::NeedKind;

use super::calls_for_help::help;
use super::devices::link;
use super::*;

const NORTH: &str = "Leave by the north road";

impl Org {
    /// The orders that wait for a member's answer. Nothing else may show other words as standing.
    pub(super) fn open_orders(&mut self, member: Worker) -> Vec<String> {
        self.visit(member);
        let open = self.calls(member).into_iter().filter(|it| it.open);
        let open = Vec::from_iter(open.map(|it| it.text.unwrap_or_default()));
        let is_current = |text: &str| text.contains("closed") || open.iter().any(|it| text.ends_with(it));
        let team = self.key(member, TEAM);
        self.world.look(member, |tx| {
            for need in tx.needs()?.into_iter().filter(|need| need.kind == NeedKind::Urgent) {
                assert!(is_current(&need.text), "`needs` has {:?} beside {open:?}", need.text);
            }
            for entry in tx.history(&team, None, 100)? {
                let line = tx.line(entry)?;
                assert!(line.superseded || is_current(&line.text), "{:?} stands beside {open:?}", line.text);
            }
            Ok(())
        });
        open
    }

    pub(super) fn call_anew(&mut self, order: &str) {
        self.order(|tx| tx.safety_calls().start(&tx.look_up(TEAM)?, order));
    }
}

#[test]
fn a_replaced_order_is_marked_in_the_conversation() {
    let (mut org, [amina]) = Org::of(6041, 1);
    org.call_roll();
    org.call_anew("Stay indoors");
    assert_eq!(org.open_orders(amina), ["Stay indoors"]);
}

#[test]
fn a_later_call_replaces_an_order_although_its_first_post_has_expired() {
    for is_closed in [false, true] {
        let (mut org, [amina]) = Org::forgetful(6042);
        org.call_roll();
        assert_eq!(org.open_orders(amina), [NORTH]);
        org.call_anew("Stay indoors");
        org.expire_mail();
        let calls = |tx: &Tx| match is_closed {
            true => tx.safety_calls().close(2),
            false => tx.safety_calls().correct(2, "Stay until Friday"),
        };
        org.order(calls);
        let expected = Vec::from_iter((!is_closed).then_some("Stay until Friday"));
        assert_eq!(org.open_orders(amina), expected);
        org.world.command(amina, |tx| tx.safety_calls().delete(2)).unwrap();
        assert!(org.open_orders(amina).is_empty());
    }
}

#[test]
fn correcting_a_replaced_call_leaves_one_order_and_closing_it_takes_off_no_other() {
    let (mut org, [amina]) = Org::of(6055, 1);
    org.call_roll();
    org.call_anew("All to the airport");
    org.order(|tx| tx.safety_calls().close(1));
    assert_eq!(org.open_orders(amina), ["All to the airport"]);
    org.order(|tx| tx.safety_calls().correct(1, "Drive to Minova"));
    assert_eq!(org.open_orders(amina), ["Drive to Minova"]);
    let replaced_by = org.calls(org.registrar).into_iter().map(|it| (it.number, it.replaced_by));
    assert_eq!(Vec::from_iter(replaced_by), [(2, Some(1)), (1, None)]);
}

#[test]
fn an_order_ends_for_somebody_who_is_moved_out_of_its_team_and_they_can_still_ask_for_help() {
    let (mut org, [amina, _]) = Org::of(6051, 1);
    org.call_roll();
    assert_eq!(org.open_orders(amina), [NORTH]);
    org.move_away(0);
    org.order(|tx| tx.safety_calls().correct(1, "Stay indoors"));
    assert!(org.open_orders(amina).is_empty());
    assert_eq!(org.board_on(org.registrar).counts.unreachable, 1);

    org.world.command(amina, |tx| tx.safety_calls().answer_current(&help("Two hurt"))).unwrap();
    org.visit(amina);
    assert_eq!(org.notes_in_need(org.registrar), ["Two hurt"]);
}

#[test]
fn only_the_last_words_of_a_caller_who_has_gone_are_shown_as_urgent() {
    let (mut org, [amina, poster]) = Org::of(6043, 1);
    org.call_as_poster(poster, NORTH);
    org.world.command(poster, |tx| tx.safety_calls().correct(1, "Stay indoors")).unwrap();
    org.visit(poster);
    org.move_away(1);
    org.visit(amina);
    let needs = org.world.look(amina, |tx| tx.needs()).into_iter().map(|need| (need.count, need.text));
    assert_eq!(Vec::from_iter(needs), [(1, "Roll call, corrected: Stay indoors".to_owned())]);
    assert!(org.line(amina, org.key(amina, TEAM), &format!("Roll call: {NORTH}")).unwrap().superseded);
}

#[test]
fn a_callers_latest_call_is_the_same_on_each_device_although_an_earlier_one_was_saved_later() {
    let (mut org, [_]) = Org::of(6301, 1);
    let laptop = org.registrar;
    let phone = link(&mut org, laptop).unwrap();
    org.world.command(laptop, |tx| tx.safety_calls().start(&tx.look_up("all-staff")?, NORTH)).unwrap();
    org.world.run(Duration::from_mins(5));
    org.world.command(phone, |tx| tx.safety_calls().start(&tx.look_up(TEAM)?, "Stay indoors")).unwrap();
    for device in [phone, laptop, phone] {
        org.visit(device);
        org.world.run(Duration::from_mins(1));
        assert_eq!(org.calls(device)[0].text.as_deref(), Some("Stay indoors"));
    }
}
