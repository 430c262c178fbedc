//! What lies beneath a link's frames: the pieces on a chain of TCP connections, and the datagrams beside QUIC.

use std::time::Duration;

use swarmpost_link::testing::{Mender, Parity, read_chain};
use swarmpost_link::transport::End;
use tokio::{runtime::Builder, time::timeout};

use super::links::frame;
use super::{Target, script, steps};

const WORDS: &[u8] = b"cut across two connections";

/// The bytes of each connection, for a guard and for a worker.
pub struct Chains;

impl Target for Chains {
    fn samples() -> Vec<Vec<u8>> {
        let (token, slice) = ([7u8; 16], frame(&(0u8, 1u64, false, WORDS)));
        let (data, allow, next) =
            (|bytes: &[u8]| frame(&(0u8, bytes)), frame(&(1u8, 99_000u64)), frame(&3u8));
        let first = [data(&slice[..9]), allow, next.clone()].concat();
        let second = [data(&slice[9..]), next].concat();
        let begin = [vec![0], frame(&(0u8, token, Duration::from_secs(1))), frame(&(2u8, Some(2000u64)))];
        let join = [vec![0], frame(&(1u8, token, 1u64)), second.clone()];
        vec![script(&[[&begin.concat()[..], &first].concat(), join.concat()]), script(&[first, second])]
    }

    fn run(input: &[u8]) -> bool {
        let (connections, _) = steps::<Vec<u8>>(input);
        let Some((first, others)) = connections.split_first() else { return false };
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let heard = [End::Guard, End::Worker].map(|end| {
            let reading =
                async { timeout(Duration::from_secs(600), read_chain(first, others.into(), end)).await };
            runtime.block_on(reading).expect("a silent link ends")
        });
        assert!(heard.iter().all(|bytes| bytes.len() <= input.len()));
        heard.contains(&WORDS.into())
    }
}

/// Datagrams at a worker's port, among which parity mends a lost one.
pub struct Parities;

fn packet(number: u8) -> Vec<u8> {
    vec![number; 20 + usize::from(number)]
}

impl Target for Parities {
    fn samples() -> Vec<Vec<u8>> {
        let (mut parity, mut datagrams) = (Parity::default(), Vec::from_iter((0..10).map(packet)));
        parity.begin();
        datagrams.extend(datagrams.iter().find_map(|packet| parity.cover(packet, 1200)));
        vec![script(&datagrams[1..])]
    }

    fn run(input: &[u8]) -> bool {
        let (mut mender, (datagrams, _)) = (Mender::default(), steps::<Vec<u8>>(input));
        let passed = Vec::from_iter(datagrams.iter().filter_map(|datagram| mender.pass(datagram[..].into())));
        assert!(passed.iter().map(|packet| packet.len()).max() <= datagrams.iter().map(Vec::len).max());
        passed.last().is_some_and(|last| *last == packet(0))
    }
}
