//! One worker and one guard, joined in memory by a bad link.

use std::net::SocketAddr;

use rand::SeedableRng;
use swarmpost_base::Random;
use swarmpost_link::Dialer;
use swarmpost_link::transport::quic::Port;
use swarmpost_map::{Contact, Duty};
use swarmpost_net::WorkerLinks;
use swarmpost_radio::{Link, LinkSpec, MemoryNetwork, Profile};
use tokio::sync::mpsc;

use crate::guard::{self, PASS, Worker};
use crate::key;

pub const MOBILE: LinkSpec = Profile::MOBILE.spec();
pub const GEO: LinkSpec = Profile::GEO.spec();
pub const EDGE: LinkSpec = Profile::EDGE.spec();
pub const AWFUL: LinkSpec = Profile::AWFUL.spec();

pub fn start(spec: LinkSpec, seed: u64) -> (Link, Worker) {
    start_for(Duty::Read, false, spec, seed)
}

pub fn start_for(duty: Duty, twice: bool, spec: LinkSpec, seed: u64) -> (Link, Worker) {
    let (link, dial) = start_guard(spec, seed);
    (link, dial(duty, twice))
}

/// Returns the link, and what dials over it. The guard answers by QUIC alone.
pub fn start_guard(spec: LinkSpec, seed: u64) -> (Link, impl Fn(Duty, bool) -> Worker) {
    let (network, mut random) = (MemoryNetwork::default(), Random::seed_from_u64(seed));
    let (address, (sender, events)) = (SocketAddr::from(([127, 0, 0, 1], 1)), mpsc::channel(64));
    let port = Port::new(&key(1), network.host().listen(address).0, random.fork()).unwrap();
    guard::serve(WorkerLinks::on_port(port, 0, sender), events);
    let link = Link::new(spec, true, random.fork());
    link.set_plugged(true);
    let dialer = Dialer::with_random(link.before(network.host()), random);
    (link, move |duty, twice| {
        Worker::dial_for(duty, twice, &dialer, Contact { key: key(1).public(), address }, PASS)
    })
}
