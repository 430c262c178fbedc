//! One simulated network: a mailbox and its groups, the backlog, and all that happens once their readers wake.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use swarmpost_base::{MessageId, PublicKey, Random, ShardId};
use swarmpost_client::{Address, Event, Identity, Message, Receive, State};
use swarmpost_map::{Duty, NodeRole};
use swarmpost_radio::Direction;
use swarmpost_sim::{Layout, Worker, World};
use swarmpost_wire::peer::{Forward, PeerFrame};

use super::{
    Arguments, limits,
    watch::{Backlog, Figure, Figures, Watch},
};
use crate::{
    corpus::Corpus,
    plan::{Mailbox, Plan, PlannedSend, Strike},
    scenario::{self, Body, FaultAction, Target},
};

const NEWEST: usize = 50;
const STORAGE_NODES: usize = 10;
const SHARDS: u32 = 4;
const RELAYS_MAX: usize = 24;
/// A file's head is saved after the texts that were queued with it, so the backlog goes a little at a time.
const BATCH_MESSAGES: usize = 10;
const LOAD_TIME_MAX: Duration = Duration::from_secs(120);
const LOOK_GAP: Duration = Duration::from_millis(10);

pub struct Stage<'a> {
    plan: &'a Plan,
    corpus: &'a Corpus,
    arguments: &'a Arguments,
    world: World,
    /// The class's workers in the plan, and the one whose mail this is.
    peers: Range<usize>,
    model: usize,
    /// Whose home is copied, and who writes to it.
    owner: Worker,
    writer: Worker,
    groups: Vec<(usize, PublicKey)>,
    /// Apart from the world's, so that two builds meet the same links and faults.
    fate: Random,
}

/// Something that is due.
enum Cue<'a> {
    Wake(usize),
    Live(PublicKey, PlannedSend),
    Send(usize, PlannedSend),
    Strike(&'a Strike),
}

impl<'a> Stage<'a> {
    pub fn set(plan: &'a Plan, corpus: &'a Corpus, class: usize, arguments: &'a Arguments) -> Result<Self> {
        let (classes, rtt) = (&plan.scenario.workers, plan.scenario.fleet.rtt);
        let first = classes[..class].iter().map(|class| class.count).sum::<usize>();
        let peers = first..first + classes[class].count;
        let layout = Layout {
            relays: plan.fleet.with_role(NodeRole::Relay).count().min(RELAYS_MAX),
            storage: STORAGE_NODES,
            shards: SHARDS,
            segment_bytes: 1 << 20,
            node_delay: seconds(rtt.low / 2.0)..seconds(rtt.high / 2.0),
            ..Layout::default()
        };
        let mut world = World::new(plan.seed.0, layout);
        world.allow_groups();
        world.trust_disks();
        let mut fate = plan.seed.random("rehearsal", class);
        let (model, owner, writer) =
            (fate.random_range(peers.clone()), world.add_worker(), world.add_worker());
        world.set_receive(writer, Receive::Manual);
        let mut stage =
            Self { plan, corpus, arguments, world, peers, model, owner, writer, groups: Vec::new(), fate };
        stage.found_groups()?;
        Ok(stage)
    }

    fn found_groups(&mut self) -> Result<()> {
        let Self { world, owner, writer, .. } = self;
        let [member, admin] = [*owner, *writer].map(|worker| world.address(worker));
        world.command(*owner, |tx| tx.add_contact("admin", &admin))?;
        for &group in &self.plan.population.workers[self.model].groups {
            let key = world.command(*writer, |tx| tx.create_group(&format!("team {group}")))?;
            world.command(*writer, |tx| tx.add_members(&key, &[member]))?;
            self.groups.push((group, key));
        }
        world.sync(&[*writer]);
        world.sync(&[*writer, *owner]);
        if self.arguments.sibling {
            let sibling = world.restore_from_phrase(*owner);
            world.sync(&[sibling]);
            world.set_online(sibling, false);
            world.command(*owner, |tx| tx.groups().read_list_again())?;
            world.sync(&[*owner]);
            ensure!(world.look(*owner, |tx| tx.has_other_devices()), "the second device went unnoticed");
        }
        world.run(Duration::from_secs(30));
        world.set_online(*owner, false);
        Ok(())
    }

    fn write(&mut self, from: Worker, to: PublicKey, send: &PlannedSend) -> Result<(MessageId, usize)> {
        let (bytes, packed) = self.corpus.message(send, &send.tag[0].to_string())?;
        Ok((self.world.command(from, |tx| tx.entry(tx.post_packed(&to, packed, None)?))?.id, bytes))
    }

    /// Somebody in another swarm, as nearly everybody is in a real fleet. A send to one's own is put off on waking.
    fn far_address(&self) -> Address {
        let (map, mut random) = (&self.world.network().map, Random::seed_from_u64(0));
        let swarm = |address: &Address| map.placement(map.shard_of(&address.mailbox())).swarm;
        let own = swarm(&self.world.address(self.owner));
        let mut all = std::iter::repeat_with(|| Identity::generate(&mut random).address()).take(64);
        all.find(|address| swarm(address) != own).expect("there are two swarms")
    }

    fn write_text(&mut self, from: Worker) -> Result<MessageId> {
        let (to, text) =
            (self.far_address().0, Message::text("The bridge at the north crossing is open again."));
        Ok(self.world.command(from, |tx| tx.entry(tx.post(&to, text, None)?))?.id)
    }

    /// Also returns its size as it was written.
    fn load_backlog(&mut self) -> Result<(Backlog, usize)> {
        let (plan, own) = (self.plan, self.world.address(self.owner).0);
        let texts =
            plan.backlog(Mailbox::Worker(self.model)).take(self.arguments.backlog.unwrap_or(usize::MAX));
        let posts = self
            .groups
            .iter()
            .flat_map(|&(group, key)| plan.backlog(Mailbox::Group(group)).map(move |send| (key, send)));
        let mut backlog = Vec::from_iter(texts.map(|send| (own, send)).chain(posts));
        backlog.shuffle(&mut self.fate);
        let (mut waiting, mut urgent, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
        let (mut photos, mut sealed) = (BTreeSet::new(), BTreeMap::new());
        for batch in backlog.chunks(BATCH_MESSAGES) {
            for (to, send) in batch {
                let (id, size) = self.write(self.writer, *to, send)?;
                waiting.insert(id);
                sealed.insert(
                    id,
                    limits::sealed_bytes(&self.corpus.message(send, &send.tag[0].to_string())?.1)?,
                );
                photos.extend(matches!(send.body, Body::Photo | Body::Original).then_some(id));
                let figure = if *to == own { Figure::UrgentText } else { Figure::UrgentPost };
                urgent.extend(send.is_urgent.then_some((id, figure)));
                bytes += size;
            }
            let deadline = self.world.time() + LOAD_TIME_MAX;
            while !self.world.engine(self.writer).is_flushed()? {
                ensure!(self.world.time() < deadline, "the backlog was not saved");
                self.world.run(10 * LOOK_GAP);
            }
        }
        let mailbox = self.world.address(self.owner).mailbox();
        let saved = self.world.events(self.writer).iter().filter_map(|event| match event {
            Event::Outcome { id, mailbox: to, state: State::Saved, .. } if *to == mailbox => Some(*id),
            _ => None,
        });
        let own = Vec::from_iter(saved.filter(|id| waiting.contains(id)));
        let newest = BTreeSet::from_iter(own.into_iter().rev().take(NEWEST));
        let limit = |ids: &BTreeSet<MessageId>, stage: usize| {
            limits::seconds(
                &plan.population.class(self.model).link,
                ids.iter().map(|id| sealed[id][stage]).sum(),
            )
        };
        let limits = [
            (Figure::Newest50Limit, limit(&newest, 0)),
            (Figure::OverviewLimit, limit(&waiting, 0)),
            (Figure::LegibleLimit, limit(&waiting, 1)),
            (Figure::EverythingLimit, limit(&waiting, 2)),
        ];
        Ok((Backlog { newest, all: waiting, photos, urgent, limits }, bytes))
    }

    pub fn play(mut self) -> Result<Figures> {
        let (backlog, bytes) = self.load_backlog()?;
        let class = self.plan.population.class(self.model);
        // As in a run, the backlog is no longer live mail when its readers wake.
        self.world.run(seconds(class.wake_at.map_or(0.0, |at| at.low)));
        let home = self.world.back_up_new_device(self.owner);
        let workers = Vec::from_iter((0..self.arguments.workers).map(|_| self.world.restore_home(&home)));
        let failure = if self.arguments.calm { 0.0 } else { self.plan.scenario.fleet.hop_failure };
        let mut random = self.fate.fork();
        self.world.filter_frames(move |_, _, frame| {
            let is_request =
                matches!(frame, PeerFrame::Forward(_, Forward::Open { .. } | Forward::OpenSend { .. }));
            !is_request || !random.random_bool(failure)
        });
        for &worker in &workers {
            let mut random = self.fate.fork();
            self.world.set_profile(worker, class.link);
            self.world.link_of(worker).block_udp(Direction::Up, !class.udp);
            self.world.filter_onions(worker, move |_, _| !random.random_bool(failure));
            let receive = match class.receive {
                scenario::Receive::Poll(gap) => Receive::Poll(seconds(gap.draw(&mut self.fate))),
                _ => Receive::Push,
            };
            self.world.set_receive(worker, receive);
        }
        let floor = class.link.seconds_to_download(bytes) + 2.0 * class.link.rtt.low + 0.5;
        let is_push = class.receive == scenario::Receive::Push;
        let mut watch =
            Watch::new(self.plan.seed.0, &self.world, self.writer, backlog, floor, self.arguments.lone_sends);
        let (mut cues, start, mut woken) = (self.cues(), self.world.time(), 0);
        while (woken < workers.len() || !watch.is_over())
            && self.world.time() < start + seconds(self.arguments.seconds)
        {
            let now = (self.world.time() - start).as_secs_f64();
            while let Some((_, cue)) = cues.pop_if(|(due, _)| *due <= now) {
                match cue {
                    Cue::Wake(place) => {
                        watch.note_wake(place, workers[place], self.world.time());
                        if self.arguments.outbox {
                            let id = self.write_text(workers[place])?;
                            watch.note_send(place, id, 0, self.world.time(), Figure::FirstSend);
                        }
                        self.world.set_online(workers[place], true);
                        if self.arguments.sibling {
                            self.world.with_engine(workers[place], |engine, now| engine.fetch(now.moment));
                        }
                        woken += 1;
                    }
                    Cue::Live(to, send) => {
                        let (id, bytes) = self.write(self.writer, to, &send)?;
                        watch.note_live(id, bytes, is_push);
                    }
                    Cue::Send(place, send) if watch.is_catching_up(place) => {
                        let (id, bytes) = self.write(workers[place], self.far_address().0, &send)?;
                        watch.note_send(place, id, bytes, self.world.time(), Figure::SendMeanwhile);
                    }
                    Cue::Send(..) => {}
                    Cue::Strike(strike) => self.strike(strike),
                }
            }
            while let Some(place) = watch.take_lone_turn(self.world.time()) {
                let id = self.write_text(workers[place])?;
                watch.note_send(place, id, 0, self.world.time(), Figure::LoneSend);
            }
            self.world.run(LOOK_GAP);
            watch.look(&mut self.world);
        }
        Ok(watch.finish(&mut self.world))
    }

    /// By seconds after the class wakes, last first.
    fn cues(&mut self) -> Vec<(f64, Cue<'a>)> {
        let (plan, own) = (self.plan, self.world.address(self.owner).0);
        let wake_at = plan.population.class(self.model).wake_at.map_or(0.0, |at| at.low);
        let mut cues = Vec::new();
        for (place, peer) in (0..self.arguments.workers).zip(self.peers.clone().cycle()) {
            cues.push((self.fate.random::<f64>(), Cue::Wake(place)));
            cues.extend(
                plan.sends(peer).into_iter().map(|send| (send.due - wake_at, Cue::Send(place, send))),
            );
        }
        let sends = (0..plan.population.workers.len()).flat_map(|worker| plan.sends(worker));
        let texts = sends.filter(|send| send.to == Mailbox::Worker(self.model)).map(|send| (own, send));
        let posts = self
            .groups
            .iter()
            .flat_map(|&(group, key)| plan.posts(group).into_iter().map(move |post| (key, post.1)));
        cues.extend(texts.chain(posts).map(|(to, send)| (send.due - wake_at, Cue::Live(to, send))));
        let strikes = plan.strikes.iter().filter(|_| !self.arguments.calm);
        cues.extend(strikes.map(|strike| (strike.at - wake_at, Cue::Strike(strike))));
        cues.retain(|(due, _)| *due >= 0.0);
        cues.sort_by(|one, other| other.0.total_cmp(&one.0));
        cues
    }

    /// Only processes and their power are struck. Each node here is as likely to be hit as one in the whole fleet.
    fn strike(&mut self, strike: &Strike) {
        let (world, fleet) = (&mut self.world, &self.plan.fleet);
        let guards = |duty| Vec::from_iter(world.network().map.relays_with(duty).map(|(node, _)| node));
        let (nodes, among) = match strike.target {
            Some(Target::Guards) => (guards(Duty::Read), 0),
            Some(Target::SendGuards) => (guards(Duty::Send), 0),
            Some(Target::Leader) => (
                Vec::from_iter((0..SHARDS).filter_map(|shard| world.leader(ShardId(shard)))),
                fleet.shards as usize,
            ),
            Some(Target::AnyNode) => {
                ([NodeRole::Relay, NodeRole::Storage].map(|role| world.nodes(role)).concat(), fleet.founders)
            }
            _ => return,
        };
        let places = Vec::from_iter(0..among.max(nodes.len()));
        let struck = Vec::from_iter(places.sample(&mut self.fate, strike.count.of(places.len())));
        for &node in struck.into_iter().filter_map(|&place| nodes.get(place)) {
            match strike.action {
                FaultAction::Kill => world.kill(node),
                FaultAction::Restart => world.stop(node),
                FaultAction::PowerLoss => world.power_cut(node),
                FaultAction::Pause => world.set_paused(node, true),
                _ => continue,
            }
            if let Some(length) = strike.length {
                world.after(seconds(length), move |world| {
                    world.set_paused(node, false);
                    world.start(node);
                });
            }
        }
    }
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}
