//! Links over real loopback sockets, and over an emulated bad link on a simulated clock.

mod appointments;
mod arrears;
mod bad_link;
mod beats;
mod controller;
mod copies;
mod crowd;
mod guard;
mod handshakes;
mod hostile;
mod lanes;
mod leavers;
mod peers;
mod pulses;
mod watched;
mod workers;

use std::time::Duration;

use swarmpost_base::SigningKey;
use tokio::sync::mpsc;

fn key(number: u8) -> SigningKey {
    SigningKey::from_seed([number; 32])
}

async fn next<T>(events: &mut mpsc::Receiver<T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), events.recv()).await.expect("an event is due").unwrap()
}
