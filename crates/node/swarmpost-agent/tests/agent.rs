//! One agent, with the test playing the directory and its peers.

use std::time::Duration;
use std::{cell::RefCell, sync::Arc};

use rand::SeedableRng;
use swarmpost_agent::Agent;
use swarmpost_base::{Moment, NodeId, Now, Random, ShardId, SigningKey, WallTime, codec};
use swarmpost_disk::MemoryDisk;
use swarmpost_map::{
    Duty,
    testing::{TestNetwork, node_key, node_record},
};
use swarmpost_map::{Genesis, NodeCard, NodeRole};
use swarmpost_service::{Action, CallId, Context, Disks, Event, Exit, LinkAction, LinkEvent, Role, Service};
use swarmpost_wire::link::{Hello, LinkId, Notice};
use swarmpost_wire::peer::{CircuitId, Forward, PeerFrame};
use swarmpost_wire::report::{
    Call, Control, CopyHealth, Enrolment, Order, RoleReport, ShardReport, Wait, encode_call,
};

const STORAGE: NodeId = NodeId(1);
const RELAY: NodeId = NodeId(6);
const DIRECTORY: NodeId = NodeId(20);

#[derive(Default)]
struct Recorder {
    built_as: Option<NodeId>,
    orders: Vec<Order>,
    health: RefCell<Vec<CopyHealth>>,
    frames: Vec<(NodeId, PeerFrame)>,
}

impl Role for Recorder {
    fn handle(&mut self, cx: &mut Context<'_>, event: Event) {
        match event {
            Event::Stop => cx.out.push(Action::Exit(Exit::Stopped)),
            Event::Peer(_, PeerFrame::Member(bytes)) if bytes == "start a job" => _ = cx.start_job(|| ()),
            Event::Peer(from, frame) => self.frames.push((from, frame)),
            _ => {}
        }
    }

    fn flush(&mut self, _: &mut Context<'_>) -> Moment {
        Moment(u64::MAX)
    }

    fn network_changed(&mut self, _: &mut Context<'_>) {}

    fn obey(&mut self, _: &mut Context<'_>, order: Order) {
        self.orders.push(order);
    }

    fn report(&self, _: Now) -> RoleReport {
        let copy = |(shard, health)| ShardReport {
            shard: ShardId(shard),
            leads_in_term: None,
            history: 0,
            synced: 0,
            last_usable: None,
            config_index: 1,
            voters: Vec::new(),
            learners: Vec::new(),
            joint: false,
            health,
            bytes: 0,
            requests_total: 0,
        };
        RoleReport {
            shards: (0..).zip(self.health.borrow().clone()).map(copy).collect(),
            ..RoleReport::default()
        }
    }
}

struct Rig {
    test: TestNetwork,
    me: NodeId,
    keys: MemoryDisk,
    data: MemoryDisk,
    agent: Agent<Recorder>,
    now: Moment,
}

fn open(test: &TestNetwork, key: SigningKey, keys: &MemoryDisk, data: &MemoryDisk) -> Agent<Recorder> {
    let card = |(&key, number)| {
        let mut contact = node_record(NodeId(number), NodeRole::Directory).contact;
        contact.key = key;
        NodeCard::new(NodeRole::Directory, "h", contact)
    };
    let cards = test.invite.signers.keys.iter().zip(DIRECTORY.0..).map(card).collect();
    let genesis = Genesis::new(&SigningKey::from_seed([1; 32]), test.network.map.salt, 1, cards).unwrap();
    let disks = Disks { keys: keys.shared(), data: data.shared(), runtime: MemoryDisk::new().shared() };
    let build = |cx: &mut Context<'_>| Ok(Recorder { built_as: Some(cx.me), ..Recorder::default() });
    Agent::open(key, &genesis, disks, Random::seed_from_u64(1), build).unwrap()
}

impl Rig {
    /// A node that has just enrolled in a network that is not yet founded.
    fn enrolled(me: NodeId) -> Self {
        let mut test = TestNetwork::new(4, 1, 5, 1);
        test.change(|_, roster| {
            roster.founded = false;
            roster
                .nodes
                .extend((20..23).map(NodeId).map(|node| (node, node_record(node, NodeRole::Directory))));
        });
        let (keys, data) = (MemoryDisk::new(), MemoryDisk::new());
        let mut rig =
            Self { agent: open(&test, node_key(me), &keys, &data), test, me, keys, data, now: Moment(0) };
        let [Action::Call(call, ..)] = rig.step(None)[..] else { panic!("a new node only calls") };
        let answer = encode_call(&Enrolment::Update(rig.test.network.update_for_node(0)));
        rig.step(Some(Event::Answered(call, Ok(answer))));
        rig
    }

    /// Handles `event`, flushes, and runs jobs. The next wake-up must be in the future, or the node would spin.
    fn step(&mut self, event: Option<Event>) -> Vec<Action> {
        let (now, mut out, mut rest) = (Now::new(self.now, WallTime(0)), Vec::new(), Vec::new());
        event.into_iter().for_each(|event| self.agent.handle(now, event, &mut out));
        assert!(self.agent.flush(now, &mut out) > self.now);
        for action in out {
            match action {
                Action::Job(job, work) => rest.extend(self.step(Some(Event::JobDone(job, work())))),
                action => rest.push(action),
            }
        }
        rest
    }

    fn tell(&mut self, from: NodeId, control: Control) -> Vec<Action> {
        self.step(Some(Event::Peer(from, control.frame())))
    }

    fn catch_up(&mut self) -> Vec<Action> {
        self.tell(NodeId(2), Control::Update(self.test.network.update_for_node(self.agent.network().version)))
    }

    fn found(&mut self) {
        self.test.change(|_, roster| roster.founded = true);
        self.catch_up();
    }

    fn wait(&mut self, time: Duration) -> Vec<Action> {
        let end = self.now + time;
        let mut actions = Vec::new();
        while self.now < end {
            self.now = self.now + Duration::from_millis(100);
            actions.extend(self.step(None));
        }
        actions
    }

    fn reboot(&mut self) {
        self.keys.power_cut();
        self.data.power_cut();
        self.agent = open(&self.test, node_key(self.me), &self.keys, &self.data);
        self.step(None);
    }
}

fn controls(actions: &[Action]) -> Vec<(NodeId, Control)> {
    let control = |action: &Action| match action {
        Action::Send(to, _, PeerFrame::Control(bytes)) => Some((*to, codec::decode(bytes).unwrap())),
        _ => None,
    };
    actions.iter().filter_map(control).collect()
}

#[test]
fn an_order_to_found_is_obeyed_only_from_the_directory_and_never_after_the_founding() {
    let mut rig = Rig::enrolled(STORAGE);
    let order = Control::Noted(vec![Order::Found { shards: vec![ShardId(0)], voters: vec![STORAGE] }]);
    rig.tell(NodeId(2), order.clone());
    rig.tell(DIRECTORY, order.clone());
    assert_eq!(rig.agent.role().unwrap().orders.len(), 1);
    rig.found();
    rig.data.wipe();
    rig.reboot();
    rig.tell(DIRECTORY, order);
    assert_eq!(rig.agent.role().unwrap().orders, []);
}

#[test]
fn a_loss_is_accepted_only_for_a_copy_that_is_stranded_when_the_order_arrives() {
    let mut rig = Rig::enrolled(STORAGE);
    let [full, stranded] = [Wait::DiskFull, Wait::Stranded].map(CopyHealth::Waiting);
    rig.agent.role().unwrap().health.replace(vec![
        CopyHealth::Current,
        CopyHealth::CatchingUp,
        full,
        stranded,
    ]);
    let orders: Vec<_> = (0..5).map(|shard| Order::AcceptLoss { shard: ShardId(shard) }).collect();
    rig.tell(DIRECTORY, Control::Noted(orders.clone()));
    assert_eq!(rig.agent.role().unwrap().orders, orders[3..4]);
}

#[test]
fn a_relay_sends_workers_away_until_the_network_is_founded() {
    let mut rig = Rig::enrolled(RELAY);
    let hello =
        Hello { pass: rig.test.invite.pass, duty: Duty::Read, map_version: Some(0), is_returning: false };
    let actions = rig.step(Some(Event::Link(LinkId(1), LinkEvent::Opened(hello))));
    assert!(matches!(
        actions[..],
        [Action::Link(_, LinkAction::Notice(Notice::GoAway { .. })), Action::Link(_, LinkAction::Close)]
    ));
    assert!(rig.agent.role().is_none());
    rig.found();
    assert!(rig.agent.role().is_some());
}

#[test]
fn a_restart_needs_no_directory_even_with_a_damaged_copy_of_the_map() {
    let mut rig = Rig::enrolled(STORAGE);
    rig.found();
    let spare = rig.test.network.clone();
    rig.test.change(|_, roster| roster.shards[0].config_index = 7);
    rig.catch_up();
    rig.wait(Duration::from_secs(3));
    rig.reboot();
    assert_eq!(rig.agent.network(), &rig.test.network);
    rig.data.flip_bit("map", 100);
    rig.reboot();
    assert_eq!(rig.agent.network(), &spare);
    assert!(rig.agent.role().is_some());
}

#[test]
fn a_node_among_many_newer_peers_asks_one_at_a_time_and_takes_nothing_unsigned() {
    let mut rig = Rig::enrolled(RELAY);
    let held = rig.agent.network().clone();
    let wants = |rig: &mut Rig| {
        let actions: Vec<_> = (1..=5).flat_map(|peer| rig.tell(NodeId(peer), Control::Have(9))).collect();
        controls(&actions).iter().filter(|(_, control)| *control == Control::Want(held.version)).count()
    };
    assert_eq!(wants(&mut rig), 1);
    let forged = held.next(held.map.clone(), Default::default(), None);
    rig.tell(NodeId(1), Control::Update(forged.update_for_node(held.version)));
    assert!(Arc::ptr_eq(rig.agent.network(), &held));
    rig.wait(Duration::from_secs(1));
    assert_eq!(wants(&mut rig), 1);
}

#[test]
fn a_silent_directory_is_tried_all_round_and_not_often() {
    let mut rig = Rig::enrolled(STORAGE);
    let sent = controls(&rig.wait(Duration::from_secs(600)));
    let reported: Vec<_> =
        sent.iter().filter(|(_, control)| matches!(control, Control::Report(..))).collect();
    assert!(reported.len() < 200, "{}", reported.len());
    assert!((20..23).all(|node| reported.iter().any(|(to, _)| to.0 == node)));
}

#[test]
fn reports_go_elsewhere_when_the_awaited_directory_node_leaves_the_roster() {
    let mut rig = Rig::enrolled(STORAGE);
    rig.tell(DIRECTORY, Control::Leading);
    rig.test.change(|_, roster| roster.nodes.retain(|node, _| *node != DIRECTORY));
    let mut actions = rig.catch_up();
    actions.extend(rig.wait(Duration::from_secs(3)));
    assert!(
        controls(&actions)
            .iter()
            .any(|(to, control)| *to != DIRECTORY && matches!(control, Control::Report(..)))
    );
}

#[test]
fn a_node_that_leaves_the_roster_stops_its_role_and_exits_as_retired() {
    let mut rig = Rig::enrolled(STORAGE);
    rig.test.change(|_, roster| roster.nodes.retain(|node, _| *node != STORAGE));
    assert!(rig.catch_up().iter().any(|action| matches!(action, Action::Exit(Exit::Retired))));
}

#[test]
fn a_directory_node_that_has_yet_to_enrol_keeps_no_caller_waiting() {
    let mut rig = Rig::enrolled(DIRECTORY);
    rig.keys.wipe();
    rig.data.wipe();
    rig.reboot();
    let called = Event::Called {
        call: CallId(7),
        caller: node_key(STORAGE).public(),
        request: encode_call(&Call::Enrol(0)),
    };
    assert!(matches!(rig.step(Some(called))[..], [Action::Answer(CallId(7), _)]));
}

#[test]
fn a_node_that_has_yet_to_enrol_calls_past_silent_directory_nodes_and_never_calls_itself() {
    let mut rig = Rig::enrolled(DIRECTORY);
    rig.keys.wipe();
    rig.data.wipe();
    let own_key = rig.test.invite.signers.keys[0];
    rig.agent = open(&rig.test, rig.test.directory[0].clone(), &rig.keys, &rig.data);
    let mut called = Vec::new();
    for _ in 0..15 {
        for action in rig.step(None) {
            if let Action::Call(_, contact, _) = action {
                called.push(contact.key);
            }
        }
        rig.now = rig.now + Duration::from_secs(1);
    }
    assert!(!called.contains(&own_key));
    assert!(rig.test.invite.signers.keys[1..].iter().all(|key| called.contains(key)));
}

#[test]
fn only_a_node_of_the_same_role_may_speak_raft_and_only_a_relay_may_bring_an_onion() {
    let (raft, member) = (PeerFrame::Replica("r".into()), PeerFrame::Member("m".into()));
    let onion = PeerFrame::Forward(CircuitId(1), Forward::Close);
    let (other_storage, other_relay, other_directory, stranger) =
        (NodeId(2), NodeId(7), NodeId(21), NodeId(99));
    let cases = [
        (
            STORAGE,
            vec![
                (other_storage, raft.clone()),
                (other_storage, member.clone()),
                (other_relay, onion.clone()),
            ],
        ),
        (RELAY, vec![(other_storage, member.clone()), (other_relay, onion.clone())]),
        (DIRECTORY, vec![(other_directory, raft.clone())]),
    ];
    for (me, heard) in cases {
        let mut rig = Rig::enrolled(me);
        rig.found();
        for from in [other_storage, other_relay, other_directory, stranger] {
            for frame in [&raft, &member, &onion] {
                rig.step(Some(Event::Peer(from, frame.clone())));
            }
        }
        let mut frames = rig.agent.role().unwrap().frames.clone();
        frames.retain(|(_, frame)| !matches!(frame, PeerFrame::Control(_)));
        assert_eq!(frames, heard);
    }
}

#[test]
fn a_node_whose_number_changes_stores_the_map_and_builds_its_role_again_before_it_handles_a_frame() {
    let (mut rig, renumbered) = (Rig::enrolled(STORAGE), NodeId(30));
    rig.found();
    let frame = || Event::Peer(NodeId(2), PeerFrame::Replica("r".into()));
    let (now, mut held) = (Now::new(rig.now, WallTime(0)), Vec::new());
    rig.agent.handle(now, Event::Peer(NodeId(2), PeerFrame::Member("start a job".into())), &mut held);
    rig.test.change(|_, roster| {
        let record = roster.nodes.remove(&STORAGE).unwrap();
        roster.nodes.insert(renumbered, record);
    });
    rig.data.fail_everything(true);
    rig.catch_up();
    rig.step(Some(frame()));
    assert!(rig.agent.role().is_none(), "it runs before the map is stored");

    rig.data.fail_everything(false);
    rig.wait(Duration::from_secs(3));
    assert!(rig.agent.role().is_none(), "it runs beside a job of the old role");
    let Some(Action::Job(job, work)) = held.pop() else { panic!("the role started no job") };
    rig.step(Some(Event::JobDone(job, work())));
    rig.step(Some(frame()));
    let role = rig.agent.role().unwrap();
    assert_eq!((role.built_as, role.frames.len()), (Some(renumbered), 1));
}

#[test]
fn the_map_that_outlives_the_data_folder_has_every_setting_and_every_accepted_loss() {
    let changes: [fn(&mut swarmpost_map::Roster); 4] = [
        |roster| roster.policy.retention *= 2,
        |roster| roster.nodes_admitted += 1,
        |roster| _ = roster.departed.insert([7; 8], swarmpost_map::Departure::Evicted),
        |roster| roster.shards[0].history += 1,
    ];
    let mut rig = Rig::enrolled(STORAGE);
    for change in changes {
        rig.test.change(|_, roster| change(roster));
        rig.catch_up();
        rig.data.wipe();
        rig.reboot();
        assert_eq!(rig.agent.network(), &rig.test.network);
    }
}

#[test]
fn a_founder_obeys_no_order_that_may_answer_a_report_of_its_last_process() {
    let mut rig = Rig::enrolled(STORAGE);
    rig.test.change(|_, roster| roster.shards[0].founder = Some(swarmpost_map::Founder::FromCopy(STORAGE)));
    rig.catch_up();
    rig.agent.role().unwrap().health.replace(vec![CopyHealth::CatchingUp]);
    let order = Control::Noted(vec![Order::AcceptLoss { shard: ShardId(0) }]);
    rig.tell(DIRECTORY, order.clone());
    rig.tell(DIRECTORY, Control::Leading);
    rig.tell(DIRECTORY, order.clone());
    assert_eq!(rig.agent.role().unwrap().orders, []);
    assert!(
        controls(&rig.wait(Duration::from_secs(1)))
            .iter()
            .any(|(_, sent)| matches!(sent, Control::Report(..)))
    );
    rig.tell(DIRECTORY, order);
    assert_eq!(rig.agent.role().unwrap().orders.len(), 1);
}

/// Storage nodes 1 to 5 and 31 to 330, and relays 6 to 9 and 331 to 420, of which 8 and 331 to 360 are middles.
fn grow(rig: &mut Rig) -> Vec<Action> {
    rig.test.change(|map, roster| {
        for node in (31..=420).map(NodeId) {
            let record = node_record(node, if node.0 <= 330 { NodeRole::Storage } else { NodeRole::Relay });
            let host = roster.hosts.entry(record.host).or_insert(swarmpost_map::Host::named("h"));
            host.take(&record.card(""), || if node.0 <= 360 { Duty::Middle } else { Duty::Read });
            map.onion_keys.insert(node, map.onion_keys[&STORAGE].clone());
            roster.nodes.insert(node, record);
        }
    });
    rig.catch_up()
}

fn warm(actions: Vec<Action>) -> Option<Vec<u32>> {
    actions.into_iter().find_map(|action| match action {
        Action::Peers(peers) => Some(peers.warm.iter().map(|node| node.0).collect()),
        _ => None,
    })
}

#[test]
fn a_relay_keeps_the_links_that_carry_mail_and_only_a_dozen_more() {
    let of_guard = warm(grow(&mut Rig::enrolled(RELAY))).unwrap();
    assert!((331..=360).chain([8]).all(|middle| of_guard.contains(&middle)));
    assert_eq!(of_guard.len(), 31 + 12);
    let of_middle = warm(grow(&mut Rig::enrolled(NodeId(8)))).unwrap();
    assert!((1..=7).chain(31..=330).chain(361..=420).chain([9]).all(|hop| of_middle.contains(&hop)));
    assert_eq!(of_middle.len(), 368 + 12);
}

#[test]
fn a_move_is_stored_and_linked_at_once_by_its_members_and_stored_later_by_others() {
    for (me, wait) in [(STORAGE, 0), (RELAY, 7)] {
        let mut rig = Rig::enrolled(me);
        grow(&mut rig);
        rig.wait(Duration::from_secs(2));
        rig.test.change(|_, roster| roster.shards[0].target[1] = NodeId(40));
        assert_eq!(warm(rig.catch_up()), (me == STORAGE).then(|| vec![2, 3, 4, 5, 40]));
        let stored = |rig: &Rig| rig.data.shared().read("map").unwrap().unwrap();
        assert_eq!(stored(&rig) == rig.test.network.update_for_node(0), wait == 0);
        rig.wait(Duration::from_secs(wait));
        assert_eq!(stored(&rig), rig.test.network.update_for_node(0));
    }
}
