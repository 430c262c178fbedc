//! Uplinks with a rate. A node's live connections take turns on it, one write each, and their replies wait as real ones do.

use std::collections::BTreeMap;
use std::{mem, time::Duration};

use bytes::Bytes;
use swarmpost_base::{NodeId, codec};
use swarmpost_net::Aside;
use swarmpost_service::Event;
use swarmpost_wire::peer::{Back, Forward, PeerFrame};

use crate::{World, copies::Witness, network::Way};

#[derive(Default)]
pub(crate) struct Uplink {
    bytes_per_second: u64,
    busy_until: Duration,
    sent_bytes: u64,
    writers: BTreeMap<Way, Writer>,
}

#[derive(Default)]
struct Writer {
    next_write: Vec<(PeerFrame, Option<Witness>)>,
    next_write_bytes: usize,
    aside: Aside,
    /// Those of the replies that wait aside.
    witnesses: BTreeMap<Bytes, Witness>,
    is_writing: bool,
    is_clogged: bool,
}

impl World {
    /// Limits what `node` sends to other nodes from now on. No node has a limit until it is given one.
    pub fn limit_uplink(&mut self, node: NodeId, bytes_per_second: u64) {
        self.wires.uplinks.entry(node).or_default().bytes_per_second = bytes_per_second;
    }

    /// What has crossed the uplinks that have a limit.
    pub fn uplink_bytes(&self) -> u64 {
        self.wires.uplinks.values().map(|uplink| uplink.sent_bytes).sum()
    }

    pub(crate) fn queue_for_uplink(&mut self, way: Way, frame: PeerFrame, witness: Option<Witness>) {
        let writer = self.uplink(way).writers.entry(way).or_default();
        if writer.aside.keeps(&frame, writer.next_write_bytes) {
            writer.witnesses.extend(sealed_of(&frame).cloned().zip(witness));
        } else {
            writer.next_write_bytes += codec::encoded_len(&frame);
            writer.next_write.push((frame, witness));
        }
        let shed = writer.aside.shed();
        writer.next_write.extend(shed.map(|circuit| (PeerFrame::Back(circuit, Back::Reset), None)));
        let clogs = writer.is_writing && writer.aside.is_clogging(writer.next_write_bytes);
        let has_clogged = clogs && !mem::replace(&mut writer.is_clogged, true);
        if !mem::replace(&mut writer.is_writing, true) {
            self.after(Duration::ZERO, move |world| world.write_to_uplink(way));
        }
        if has_clogged {
            self.tell_of_clog(way, true);
        }
        if let Some(circuit) = shed {
            self.deliver(way.0, Event::Peer(way.1, PeerFrame::Forward(circuit, Forward::Close)), None);
        }
    }

    /// `frame` has come from the far end of `way`.
    pub(crate) fn drop_closed_replies(&mut self, way: Way, frame: &PeerFrame) {
        if let PeerFrame::Forward(circuit, Forward::Close) = *frame
            && let Some(writer) = self.wires.uplinks.get_mut(&way.0).and_then(|it| it.writers.get_mut(&way))
        {
            writer.aside.forget(circuit);
        }
    }

    fn write_to_uplink(&mut self, way: Way) {
        let (now, is_open) = (self.elapsed, self.is_open(way));
        let uplink = self.uplink(way);
        let Some(writer) = uplink.writers.get_mut(&way).filter(|_| is_open) else {
            return drop(uplink.writers.remove(&way));
        };
        let has_cleared =
            !writer.aside.is_clogging(writer.next_write_bytes) && mem::take(&mut writer.is_clogged);
        let mut frames = mem::take(&mut writer.next_write);
        writer.aside.take(now, |frame| {
            let witness = sealed_of(&frame).and_then(|sealed| writer.witnesses.remove(sealed));
            frames.push((frame, witness));
        });
        (writer.next_write_bytes, writer.is_writing) = (0, !frames.is_empty());
        if frames.is_empty() {
            writer.witnesses.clear();
        }
        let mut sent_at = uplink.busy_until.max(now);
        if has_cleared {
            self.tell_of_clog(way, false);
        }
        if frames.is_empty() {
            return;
        }
        for (frame, witness) in frames {
            let (uplink, bytes) = (self.uplink(way), codec::encoded_len(&frame) as u64);
            uplink.sent_bytes += bytes;
            sent_at += Duration::from_secs_f64(bytes as f64 / uplink.bytes_per_second as f64);
            self.after(sent_at - now, move |world| world.send_now(way, frame, witness));
        }
        self.uplink(way).busy_until = sent_at;
        self.after(sent_at - now, move |world| world.write_to_uplink(way));
    }

    fn tell_of_clog(&mut self, (node, peer, _): Way, is_clogged: bool) {
        self.after_in(node, Duration::ZERO, move |world| {
            world.deliver(node, Event::PeerClogged(peer, is_clogged), None)
        });
    }

    fn uplink(&mut self, (node, ..): Way) -> &mut Uplink {
        self.wires.uplinks.get_mut(&node).expect("a limit is never taken away")
    }
}

fn sealed_of(frame: &PeerFrame) -> Option<&Bytes> {
    if let PeerFrame::Back(_, Back::Reply { sealed, .. }) = frame { Some(sealed) } else { None }
}
