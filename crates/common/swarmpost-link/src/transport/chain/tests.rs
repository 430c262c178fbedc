use std::future::ready;
use std::sync::{Arc, Mutex};

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_map::Duty;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::*;
use crate::gauge::Gauge;
use crate::lock;
use crate::transport::{Class, End, MuxEvent, TcpMux, Wire};

const TOKEN: Token = [7; 16];
const RTT: Duration = Duration::from_millis(100);

/// The guard's verdict on a connection that begins so, and the worker's end of it.
async fn open(chains: &Chains, bytes: &[u8]) -> (io::Result<Option<Wire>>, DuplexStream) {
    let (mut near, far) = duplex(1 << 20);
    near.write_all(bytes).await.unwrap();
    (chains.receive(BufReader::new(far), &Arc::new(Semaphore::new(1))).await, near)
}

#[tokio::test(start_paused = true)]
async fn only_a_link_that_is_welcome_can_be_joined_and_by_so_many() {
    let (chains, join) = (Chains::default(), |number| Opening::Join { token: TOKEN, number }.encode());
    let (wire, _near) = open(&chains, &Opening::Begin { token: TOKEN, rtt: RTT }.encode()).await;
    assert!(open(&chains, &join(1)).await.0.is_err());
    let mut wire = wire.unwrap().unwrap();
    wire.mux.welcome();
    for number in 1..=SPARES_MAX as u64 + 1 {
        assert_eq!(open(&chains, &join(number)).await.0.is_ok(), number <= SPARES_MAX as u64);
    }
    drop(wire);
    assert!(open(&chains, &join(1)).await.0.is_err());
}

#[tokio::test(start_paused = true)]
async fn filler_has_a_limit_and_a_guard_that_is_behind_sends_none() {
    let asked = Opening::Measure { up_bytes: 0, down_bytes: u32::MAX }.encode();
    let (_, mut near) = open(&Chains::default(), &asked).await;
    assert_eq!(near.read_to_end(&mut Vec::new()).await.unwrap(), FILLER_BYTES_MAX as usize);
    let chains = Chains::default();
    chains.note_backlog();
    assert_eq!(open(&chains, &asked).await.1.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

/// Sends so many bytes up and down a read link whose flows are capped, and returns how many spares it dialled.
async fn cross_capped_link(up_bytes: usize, down_bytes: usize, pipe_bytes: usize) -> usize {
    let (chains, device, dials) =
        (Chains::default(), Arc::<Mutex<Gauge>>::default(), Arc::new(Mutex::new(0)));
    (0..2).for_each(|_| lock(&device).caps.note_tcp_death(Instant::now(), 20_000));
    let (guard_side, counted, handles) =
        (chains.clone(), dials.clone(), Arc::new(Semaphore::new(SPARES_MAX)));
    let redial: worker::Redial = Box::new(move || {
        let ((near, far), chains, handles) = (duplex(pipe_bytes), guard_side.clone(), handles.clone());
        *lock(&counted) += 1;
        tokio::spawn(async move { chains.receive(BufReader::new(far), &handles).await.unwrap().is_none() });
        Box::pin(ready(Ok(Box::new(BufReader::new(near)) as Box<dyn Connection>)))
    });
    let (near, far) = duplex(pipe_bytes);
    let [up, down] =
        [up_bytes, down_bytes].map(|bytes| Vec::from_iter((0..bytes).map(|place| (place % 251) as u8)));
    let chain =
        Chain::at_worker(Box::new(BufReader::new(near)), RTT, Spares::new(TOKEN, Duty::Read, device, redial));
    let exchange = async |mut wire: Wire, said: &Vec<u8>, expected: &Vec<u8>| {
        wire.outbox.push(1, Class::Part, said, 0);
        let mut heard = Vec::new();
        while let Ok(events) = timeout(RTT, wire.next_events()).await {
            for event in events.unwrap() {
                heard.extend(if let MuxEvent::Data(1, bytes) = event { bytes } else { Bytes::new() });
            }
        }
        assert!(heard == frame::encode(expected), "{} bytes came", heard.len());
        wire
    };
    let guard = async {
        let mut wire =
            chains.receive(BufReader::new(far), &Arc::new(Semaphore::new(0))).await.unwrap().unwrap();
        wire.mux.welcome();
        exchange(wire, &down, &up).await
    };
    tokio::join!(exchange(Wire::new(TcpMux::new(chain, End::Worker, RTT)), &up, &down), guard);
    *lock(&dials)
}

#[tokio::test(start_paused = true)]
async fn data_crosses_whole_both_ways_at_once_on_as_many_connections_as_it_takes() {
    const BYTES: usize = 300_000;
    let dials = cross_capped_link(BYTES, BYTES, 1024).await;
    // A read link's connection carries a twelfth of the cap upwards.
    assert!((BYTES / 1800..BYTES / 1000).contains(&dials), "{dials:?}");
}

#[tokio::test(start_paused = true)]
async fn a_worker_may_fill_its_first_connection_before_the_guard_has_spoken() {
    cross_capped_link(5000, 100, 1 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn any_pieces_and_noise_end_the_link_at_once_or_when_it_falls_silent() {
    for mut random in (0..500).map(Random::seed_from_u64) {
        let rtt = if random.random() { Duration::ZERO } else { Duration::MAX };
        let mut bytes = Opening::Begin { token: TOKEN, rtt }.encode();
        for _ in 0..random.random_range(0..80) {
            let number = if random.random() { random.random_range(0..3000) } else { u64::MAX };
            match random.random_range(0..40) {
                0 => bytes.extend(random.random::<[u8; 3]>()),
                1..4 => frame::append(&Piece::Next, &mut bytes),
                4..12 => frame::append(&Piece::Allow(number), &mut bytes),
                12..20 => frame::append(&Piece::Share(Some(number)), &mut bytes),
                // A ping.
                _ => frame::append(&Piece::Data(vec![1, 2].into()), &mut bytes),
            }
        }
        let (wire, _near) = open(&Chains::default(), &bytes).await;
        let mut wire = wire.unwrap().unwrap();
        timeout(Duration::from_secs(600), async { while wire.next_events().await.is_ok() {} }).await.unwrap();
    }
}
