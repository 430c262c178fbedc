//! A crowd wakes whose mail is many seconds of the middles' uplinks.

use std::{cell::Cell, rc::Rc};

use swarmpost_base::{NodeId, PublicKey};
use swarmpost_wire::peer::{Back, PeerFrame};

use super::newest::shown;
use super::*;

/// What each middle can send in a second.
const RATE: u64 = 250_000;
const POLL: Receive = Receive::Poll(Duration::from_secs(300));

struct Morning {
    world: World,
    author: Worker,
    /// It is connected throughout.
    follower: Worker,
    crowd: Vec<Worker>,
    /// What each of the crowd has waiting.
    messages: usize,
    receive: Receive,
    /// What happens 5 s after the waking.
    trouble: fn(&mut World),
}

/// How the crowd was served.
#[derive(Debug)]
struct Service {
    /// Until the last had all its mail, over the time that the full links need for what the workers took.
    slowness: f64,
    /// What the members or the middles sent, if that is more, over what the workers took.
    amplification: f64,
    worst_push: Duration,
    /// The longest that a reader who lacked mail showed no progress, after which a command would give up.
    worst_stall: Duration,
}

fn letters(world: &mut World, bytes: usize) -> Message {
    Message::text(String::from_iter((0..bytes).map(|_| world.random().random_range('!'..='~'))))
}

impl Morning {
    fn new(seed: u64, readers: usize) -> Self {
        let mut world = world(seed, 6, 5);
        world.trust_disks();
        world.allow_groups();
        let (author, follower) = (writer(&mut world), world.add_worker());
        let crowd = Vec::from_iter((0..readers).map(|_| writer(&mut world)));
        Self { world, author, follower, crowd, messages: 0, receive: POLL, trouble: |_| {} }
    }

    fn with_posts(mut self, posts: usize, bytes: usize) -> Self {
        let Self { world, author, crowd, .. } = &mut self;
        let people = Vec::from_iter(crowd.iter().map(|&reader| world.address(reader)));
        let group = world.command(*author, |tx| tx.create_group("everyone")).unwrap();
        world.command(*author, |tx| tx.add_members(&group, &people)).unwrap();
        world.sync(&[*author]);
        world.sync(crowd);
        self.write(&[group], posts, bytes)
    }

    fn with_letters(mut self, count: usize, bytes: usize) -> Self {
        self.world.sync(&self.crowd);
        let people = Vec::from_iter(self.crowd.iter().map(|&reader| self.world.address(reader).0));
        self.write(&people, count, bytes)
    }

    fn write(mut self, recipients: &[PublicKey], count: usize, bytes: usize) -> Self {
        let Self { world, author, crowd, .. } = &mut self;
        crowd.iter().for_each(|&reader| world.set_online(reader, false));
        world.set_online(*author, true);
        for to in recipients {
            for _ in 0..count {
                let message = letters(world, bytes);
                world.command(*author, |tx| tx.post(to, message, None)).unwrap();
            }
            await_outbox(world, *author, 2 * MINUTE);
        }
        Self { messages: count, ..self }
    }

    /// Wakes the crowd behind middles with uplinks of this rate. The follower is sent a long text every 2 s meanwhile.
    fn wake(self, rate: u64) -> Service {
        let middles = middles(&self.world);
        self.wake_behind(&middles, rate)
    }

    fn wake_behind(self, full: &[NodeId], rate: u64) -> Service {
        let Self { mut world, author, follower, crowd, messages, receive, trouble } = self;
        full.iter().for_each(|&node| world.limit_uplink(node, rate));
        let from_members = count_members_replies(&mut world);
        let before = Vec::from_iter(crowd.iter().map(|&reader| delivered(&world, reader).len()));
        for &reader in &crowd {
            world.set_receive(reader, receive);
            world.set_online(reader, true);
        }
        let (began, mut pushes, mut worst_push) = (world.time(), Vec::new(), Duration::ZERO);
        let is_served = |world: &World| {
            crowd.iter().zip(&before).all(|(&reader, had)| delivered(world, reader).len() >= had + messages)
        };
        let (mut progress, mut worst_stall) = (vec![((0, 0), began); crowd.len()], Duration::ZERO);
        for step in 0.. {
            if is_served(&world) {
                break;
            }
            assert!(world.time() - began < 3 * MINUTE, "the crowd is never served");
            if step == 20 {
                trouble(&mut world);
            }
            if step % 8 == 0 {
                let (to, text) = (world.address(follower), letters(&mut world, 7000));
                pushes.push((world.queue(author, to, text), world.time()));
            }
            world.run(SECOND / 4);
            let readers = crowd.iter().zip(&before).zip(&mut progress);
            for ((&reader, had), (marks, since)) in readers.filter(|_| step % 8 == 0) {
                let now = (shown(&world, reader).len(), world.engine(reader).steps());
                if std::mem::replace(marks, now) != now || delivered(&world, reader).len() >= had + messages {
                    *since = world.time();
                }
                worst_stall = worst_stall.max(world.time() - *since);
            }
            let shown = shown(&world, follower);
            worst_push = pushes.iter().map(|&(_, at)| world.time() - at).fold(worst_push, Duration::max);
            pushes.retain(|(id, _)| !shown.contains(id));
        }
        let needed = Self::mail_bytes(&world, &crowd) + 7000.0 * (world.time() - began).as_secs_f64() / 2.0;
        let service = Service {
            slowness: (world.time() - began).as_secs_f64() * (rate * full.len() as u64) as f64 / needed,
            amplification: from_members.get().max(world.uplink_bytes()) as f64 / needed,
            worst_push,
            worst_stall,
        };
        println!("{:.1} MB in {:?}: {service:.2?}", needed / 1e6, world.time() - began);
        service
    }

    /// The least that the crowd's mail takes on a link.
    fn mail_bytes(world: &World, crowd: &[Worker]) -> f64 {
        let texts = crowd.iter().flat_map(|&reader| world.look(reader, |tx| tx.new_messages(u32::MAX)));
        texts.map(|entry| (entry.message.text.len() * 7 / 8 + 200) as f64).sum()
    }
}

fn middles(world: &World) -> Vec<NodeId> {
    world.network().map.relays_with(Duty::Middle).map(|(middle, _)| middle).collect()
}

fn count_members_replies(world: &mut World) -> Rc<Cell<u64>> {
    let (middles, bytes) = (middles(world), Rc::new(Cell::new(0)));
    let counted = bytes.clone();
    world.filter_frames(move |_, to, frame| {
        if let PeerFrame::Back(_, Back::Reply { sealed, .. }) = frame
            && middles.contains(&to)
        {
            counted.set(counted.get() + sealed.len() as u64);
        }
        true
    });
    bytes
}

#[track_caller]
fn assert_well_served(Service { slowness, amplification, worst_push, worst_stall }: Service) {
    assert!(worst_stall < 30 * SECOND, "a command would have given up, after {worst_stall:?}");
    assert!(slowness <= 2.0, "the crowd took {slowness:.1} times what its bytes need");
    assert!(amplification <= 1.3, "nodes sent {amplification:.1} times what was delivered");
    assert!(worst_push <= 5 * SECOND, "a connected follower waited {worst_push:?}");
}

#[test]
fn a_crowd_of_a_groups_readers_is_served_once_and_a_followers_long_texts_pass_it() {
    assert_well_served(Morning::new(6001, 150).with_posts(25, 5000).wake(RATE));
}

#[test]
fn so_is_a_crowd_that_reads_its_own_mailboxes() {
    assert_well_served(Morning::new(6002, 120).with_letters(20, 5000).wake(RATE));
}

#[test]
fn so_is_a_crowd_whose_backlogs_come_by_branches() {
    assert_well_served(Morning::new(6003, 30).with_posts(500, 1000).wake(RATE));
}

#[test]
fn so_is_a_crowd_of_followers_that_needs_over_a_minute() {
    let morning = Morning { receive: Receive::Push, ..Morning::new(6004, 150).with_posts(50, 5000) };
    assert_well_served(morning.wake(RATE));
}

#[test]
fn so_is_a_crowd_whose_middle_restarts_at_the_peak() {
    let trouble = |world: &mut World| {
        let middle = middles(world)[0];
        world.kill(middle);
        world.start(middle);
    };
    let service = Morning { trouble, ..Morning::new(6005, 100).with_posts(25, 5000) }.wake(RATE);
    // What waited at that middle, which is up to half of all, is sent to a middle twice.
    assert_well_served(Service { amplification: service.amplification - 0.5, ..service });
}
