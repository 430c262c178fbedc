//! Connections by TCP that close while their handshakes wait in line.

use std::time::Duration;

use swarmpost_link::Door;
use swarmpost_link::tls::{self, Purpose};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::key;
use crate::workers::start_guard_with;

/// A browser's packet that is no check of ICE's, and so begins its handshake.
const BROWSERS_HELLO: &[u8] = b"\x00\x04\x16\xfe\xfd\x00";

fn workers_hello() -> Vec<u8> {
    let config = tls::client_config(Purpose::Worker, None, key(1).public());
    let mut connection = rustls::ClientConnection::new(config, "guard".try_into().unwrap()).unwrap();
    let mut hello = Vec::new();
    connection.write_tls(&mut hello).unwrap();
    hello
}

#[tokio::test]
async fn a_connection_that_has_closed_keeps_no_place() {
    for hello in [workers_hello(), BROWSERS_HELLO.to_vec()] {
        let mut door = None::<Door>;
        let (_, address, _endings) = start_guard_with(|links| door = Some(links.door().clone()));
        let door = door.unwrap();
        crate::appointments::crowd(door.clone(), 0);
        // These go first, and take minutes.
        let first = Vec::from_iter((0..2000).filter_map(|_| door.turn_for_onions(true)));
        let mut sockets = Vec::new();
        for _ in 0..10 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(&hello).await.unwrap();
            socket.shutdown().await.unwrap();
            sockets.push(socket);
        }
        for mut socket in sockets {
            let mut answer = Vec::new();
            let end = socket.read_to_end(&mut answer);
            timeout(Duration::from_secs(20), end)
                .await
                .expect("the guard keeps a closed connection in line")
                .ok();
            assert_eq!(answer, [0; 0], "the guard has made a handshake for nobody");
        }
        drop(first);
    }
}
