//! What it costs a member of staff to come back: onions, and round trips in a row.

use swarmpost_base::NodeId;
use swarmpost_client::Event;
use swarmpost_client::social::{ColleagueState, testing::book_mailbox};
use swarmpost_core::requests as ask;
use swarmpost_map::Duty;
use swarmpost_sim::{Profile, Sighted};
use swarmpost_wire::peer::{Forward, PeerFrame};

use super::costs::enrol;
use super::*;

const TEAMS: [&str; 5] = ["water", "health", "food", "shelter", "roads"];
/// On a link that has no limit but this, so that only round trips take time.
const ROUND_TRIP: Duration = Duration::from_millis(300);
const LOOK_GAP: Duration = Duration::from_millis(10);
const COLLEAGUES: usize = 20;

/// The requests that each program makes of the core when it starts.
#[derive(Clone, Copy, Debug)]
enum Program {
    Sync,
    Fetch,
    Page,
    /// The page, in an app that has just come to the front.
    WebApp,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    None,
    /// Somebody has joined all-staff and each team.
    Enrolment,
    /// Somebody has also left all-staff, which so has a new key.
    Revocation,
}

#[derive(Debug, PartialEq)]
struct Cost {
    onions: usize,
    /// Until the last text or post is stored, with the handshake.
    round_trips: u32,
}

struct Morning {
    org: Org,
    sleeper: Worker,
    writer: Worker,
    rows: usize,
}

impl Morning {
    /// Two people are in all-staff and five teams. The other colleagues are in no team.
    fn new(seed: u64) -> Self {
        let link_delay = ROUND_TRIP / 2..ROUND_TRIP / 2 + Duration::from_millis(1);
        let (mut org, [sleeper, writer]) =
            Org::with_layout(seed, 3, Layout { link_delay, ..World::layout_for_groups() });
        org.sheet = org.sheet.replace(TEAM, &TEAMS.join(";"));
        org.sheet.extend((2..COLLEAGUES).map(|place| format!("{place},Colleague {place},Goma,\n")));
        org.import();
        enrol(&mut org, 2..COLLEAGUES);
        org.settle(&[sleeper, writer]);
        Self { org, sleeper, writer, rows: COLLEAGUES }
    }

    /// Returns the members of the list's swarm too.
    fn with_book_and_list_apart() -> (Self, Vec<NodeId>) {
        let apart = |morning: Self| {
            let (world, map) = (&morning.org.world, &morning.org.world.network().map);
            let mailboxes =
                world.look(morning.sleeper, |tx| Ok([book_mailbox(tx)?, tx.all_staff_mailbox()?]));
            let [of_book, of_list] =
                mailboxes.map(|mailbox| map.members(map.shard_of(&mailbox.unwrap())).to_vec());
            (of_book != of_list).then_some((morning, of_list))
        };
        (34..).map(Self::new).find_map(apart).unwrap()
    }

    /// Returns how many texts and posts wait.
    fn night(&mut self, change: Change) -> usize {
        let Self { org, sleeper, writer, rows } = self;
        if !matches!(change, Change::None) {
            org.sheet += &format!("{rows},Colleague {rows},Goma,{}\n", TEAMS.join(";"));
            org.import();
            enrol(org, *rows..*rows + 1);
            *rows += 1;
        }
        if matches!(change, Change::Revocation) {
            org.order(|tx| tx.revoke_staff(&(*rows - COLLEAGUES + 1).to_string()));
        }
        org.settle(&[*writer]);
        let teams = TEAMS.map(|team| (*writer, org.key(*writer, team)));
        let others =
            [(*writer, org.world.address(*sleeper).0), (org.registrar, org.key(org.registrar, "all-staff"))];
        let letters = Vec::from_iter(teams.into_iter().chain(others).flat_map(|letter| [letter; 3]));
        for (from, to) in &letters {
            org.world.command(*from, |tx| tx.post(to, Message::text("the road is open"), None)).unwrap();
        }
        org.settle(&[*writer]);
        letters.len()
    }

    fn wake(&mut self, program: Program, waiting: usize) -> Cost {
        let (world, worker) = (&mut self.org.world, self.sleeper);
        world.crash_worker(worker);
        world.watch_relays();
        let (start, seen) = (world.time(), world.events(worker).len());
        let is_following = matches!(program, Program::Page | Program::WebApp);
        world.set_receive(worker, if is_following { Receive::Push } else { Receive::Manual });
        if matches!(program, Program::Sync) {
            world.request(worker, ask::WatchList {}).unwrap();
        }
        world.set_online(worker, true);
        match program {
            Program::Sync => world.request(worker, ask::Retry {}).unwrap(),
            Program::WebApp => world.with_engine(worker, |engine, _| engine.hurry()),
            _ => {}
        }
        let (mut ticket, mut is_fetching, mut stored_after) = (None, !is_following, None);
        while world.time() < start + Duration::from_secs(10) {
            match is_fetching.then(|| world.request(worker, ask::Fetch { ticket }).unwrap()) {
                Some(ask::Step::UnderWay(next)) => ticket = Some(next),
                Some(ask::Step::Done(())) => {
                    is_fetching = false;
                    if matches!(program, Program::Fetch) {
                        world.request(worker, ask::Retry {}).unwrap();
                    }
                }
                None => {}
            }
            world.run(LOOK_GAP);
            if stored(world, worker, seen) == waiting {
                stored_after.get_or_insert(world.time() - start);
            }
        }
        assert!(!is_fetching && world.request(worker, ask::IsFlushed {}).unwrap());
        world.set_online(worker, false);
        Cost {
            onions: onions(world, worker),
            round_trips: stored_after.expect("all mail comes").div_duration_f64(ROUND_TRIP).round() as u32,
        }
    }

    fn check_book(&self) {
        let [theirs, true_one] = [self.sleeper, self.org.registrar].map(|device| {
            let all = self.org.world.look(device, |tx| tx.colleagues("", usize::MAX));
            // Only the registrar is shown those who have yet to enrol.
            let shown = all.into_iter().filter(|it| it.state != ColleagueState::Invited);
            Vec::from_iter(shown.map(|it| (it.id, it.state)))
        });
        assert_eq!(theirs, true_one);
    }
}

fn onions(world: &World, worker: Worker) -> usize {
    world.sightings().iter().filter(|it| it.what == Sighted::RequestFrom(worker)).count()
}

#[test]
fn a_waking_takes_one_onion_for_each_mailbox_and_reads_the_book_only_once() {
    let mut morning = Morning::new(31);
    // The worker's own mailbox, all-staff and five teams; and but for the page, the worker's list.
    for (program, least) in
        [(Program::Sync, 8), (Program::Fetch, 8), (Program::Page, 7), (Program::WebApp, 8)]
    {
        // A new key is learnt before it can fetch. Among so few colleagues, all keep the lock of the revoked.
        let (book, new_key, lock) = (1, 1, 1);
        for (change, onions, round_trips) in [
            (Change::None, least + usize::from(!matches!(program, Program::Page)), 2),
            (Change::Enrolment, least + book, 2),
            (Change::Revocation, least + book + new_key + lock, 3),
        ] {
            let waiting = morning.night(change);
            assert_eq!(
                morning.wake(program, waiting),
                Cost { onions, round_trips },
                "{program:?}, {change:?}"
            );
            morning.check_book();
        }
    }
}

#[test]
fn an_import_that_the_books_log_has_no_room_for_costs_one_more_request() {
    let mut morning = Morning::new(38);
    let org = &mut morning.org;
    org.sheet.extend((1000..1300).map(|place| format!("{place},Colleague {place},Goma,\n")));
    org.import();
    for requests_for_book in [2, 1] {
        let waiting = morning.night(Change::Enrolment);
        assert_eq!(
            morning.wake(Program::Sync, waiting),
            Cost { onions: 8 + requests_for_book, round_trips: 2 }
        );
        morning.check_book();
    }
}

#[test]
fn a_new_key_costs_one_request_however_slow_the_first_answers_made_the_link_look() {
    let mut morning = Morning::new(37);
    let mut waiting = morning.night(Change::Revocation);
    let Org { world, registrar, .. } = &mut morning.org;
    let (registrar, worker) = (*registrar, morning.sleeper);
    let texts =
        Vec::from_iter((0..24).map(|_| Identity::of_new_account(world.random()).address().to_string()));
    let list = morning.org.key(registrar, "all-staff");
    for _ in 0..15 {
        let post = Message::text(texts.concat());
        morning.org.world.command(registrar, |tx| tx.post(&list, post, None)).unwrap();
        waiting += 1;
    }
    morning.org.settle(&[]);
    let world = &mut morning.org.world;
    let (mailbox, seen) =
        (world.look(worker, |tx| tx.all_staff_mailbox()).unwrap(), world.events(worker).len());
    // A crowd makes any link look this slow.
    world.set_profile(worker, Profile { loss: 0.0, down_kbit: 256, ..Profile::MOBILE });
    morning.wake(Program::Sync, waiting);
    let is_read = |event: &&Event| matches!(event, Event::Path { mailbox: read, .. } if *read == mailbox);
    assert_eq!(morning.org.world.events(worker)[seen..].iter().filter(is_read).count(), 2);
}

#[test]
fn a_waking_after_a_week_renews_only_the_leases_that_no_post_has_renewed() {
    let mut morning = Morning::new(35);
    let mut week_later = |has_posts: bool| {
        morning.org.world.leap(Duration::from_hours(8 * 24));
        morning.org.world.settle();
        morning.org.world.run(Duration::from_secs(60));
        let waiting = if has_posts { morning.night(Change::None) } else { 0 };
        let seen = morning.org.world.events(morning.sleeper).len();
        morning.wake(Program::Sync, waiting);
        let events = &morning.org.world.events(morning.sleeper)[seen..];
        events.iter().filter(|event| matches!(event, Event::Path { duty: Duty::Send, .. })).count()
    };
    // The worker's list has no posts.
    assert_eq!([week_later(true), week_later(false)], [1, 1 + 6]);
}

#[test]
fn a_first_sync_shows_mail_long_before_it_has_a_large_book() {
    let (mut org, [writer]) = Org::of(36, 2);
    org.sheet.extend((1..4000).map(|place| format!("{place},Colleague {place},Goma,{TEAM}\n")));
    org.import();
    let newcomer = org.join(1);
    org.world.sync(&[newcomer]);
    org.world.disconnect_workers();
    org.settle(&[writer]);
    let (to, team) = (org.world.address(newcomer).0, org.key(writer, TEAM));
    org.write(writer, to, "welcome");
    org.write(writer, team, "the road is open");
    org.write(org.registrar, org.key(org.registrar, "all-staff"), "good morning");

    let Org { world, .. } = &mut org;
    let (start, seen) = (world.time(), world.events(newcomer).len());
    world.set_profile(newcomer, Profile { loss: 0.0, ..Profile::EDGE });
    world.set_online(newcomer, true);
    world.request(newcomer, ask::Fetch { ticket: None }).unwrap();
    world.wait_for("the mail", PATIENCE, |world| stored(world, newcomer, seen) == 3);
    let mail = world.time() - start;
    world.wait_for("the book", PATIENCE, |world| world.look(newcomer, |tx| tx.colleagues("", 1)).len() == 1);
    let book = world.time() - start;
    assert!(
        mail < Duration::from_secs(6) && book > 5 * mail,
        "mail after {mail:?}, and the book after {book:?}"
    );
}

#[test]
fn a_follower_keeps_every_subscription_when_somebody_joins() {
    let mut morning = Morning::new(32);
    let (world, follower) = (&mut morning.org.world, morning.sleeper);
    world.set_receive(follower, Receive::Push);
    world.set_online(follower, true);
    world.run(Duration::from_secs(5));
    let team = morning.org.key(morning.org.registrar, TEAMS[0]);
    let Org { world, registrar, .. } = &mut morning.org;
    // A guest's joining would change the key.
    let (seen, newcomer) =
        (world.events(follower).len(), Address(world.look(*registrar, |tx| tx.look_up("Colleague 2"))));
    world.watch_relays();
    world.command(*registrar, |tx| tx.add_members(&team, &[newcomer])).unwrap();
    world.sync(&[*registrar]);
    // Longer than any timer of a read.
    world.run(Duration::from_secs(30));
    world.command(*registrar, |tx| tx.post(&team, Message::text("welcome"), None)).unwrap();
    world.sync(&[*registrar]);
    world.run(ROUND_TRIP);
    assert_eq!((stored(world, follower, seen), onions(world, follower)), (1, 0));
    assert!(world.look(follower, |tx| tx.members(&team, 10)).contains(&newcomer));
}

#[test]
fn a_fetch_checks_senders_until_the_list_has_said_whether_the_book_has_changed() {
    let mut morning = Morning::new(33);
    morning.night(Change::Revocation);
    let (world, worker) = (&mut morning.org.world, morning.sleeper);
    world.set_online(worker, true);
    world.request(worker, ask::Fetch { ticket: None }).unwrap();
    let deadline = world.time() + PATIENCE;
    while world.request(worker, ask::IsCheckingSenders {}).unwrap() {
        assert!(world.time() < deadline);
        world.run(Duration::from_millis(1));
    }
    morning.check_book();
}

#[test]
fn a_fetch_reads_the_book_while_the_swarm_of_the_list_is_down() {
    let (mut morning, of_list) = Morning::with_book_and_list_apart();
    morning.night(Change::Enrolment);
    let (world, worker) = (&mut morning.org.world, morning.sleeper);
    of_list.into_iter().for_each(|node| world.power_cut(node));
    world.set_online(worker, true);
    world.request(worker, ask::Fetch { ticket: None }).unwrap();
    world.run(Duration::from_secs(10));
    morning.check_book();
}

#[test]
fn a_sync_distrusts_a_revoked_device_though_its_registrar_was_cut_off_before_it_changed_the_list() {
    let (mut morning, of_list) = Morning::with_book_and_list_apart();
    morning.night(Change::None);
    let Morning { org, sleeper, writer, .. } = &mut morning;
    org.settle(&[*sleeper]);
    let (leaver, reader) = (org.world.address(*writer), org.world.address(*sleeper).0);
    org.world.filter_frames(move |_, to, frame| {
        !of_list.contains(&to) || !matches!(frame, PeerFrame::Forward(_, Forward::OpenSend { .. }))
    });
    org.world.command(org.registrar, |tx| tx.revoke_staff("1")).unwrap();
    org.world.set_online(org.registrar, true);
    org.world.run(Duration::from_secs(10));
    org.world.set_online(org.registrar, false);
    org.world.run(Duration::from_secs(10));
    org.world.filter_frames(|_, _, _| true);
    org.write(*writer, reader, "send the cash");
    let sleeper = *sleeper;
    morning.wake(Program::Sync, 1);
    assert!(morning.org.line(sleeper, leaver.0, "send the cash").unwrap().doubt.is_some());
}

fn stored(world: &World, worker: Worker, seen: usize) -> usize {
    world.events(worker)[seen..].iter().filter(|event| matches!(event, Event::Delivered { .. })).count()
}
