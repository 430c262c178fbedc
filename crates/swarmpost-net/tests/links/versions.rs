//! Where one end still speaks wire version 1.

use std::net::SocketAddr;
use std::sync::Arc;

use swarmpost_link::quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use swarmpost_link::quinn::{ClientConfig, Endpoint, ServerConfig};
use swarmpost_link::tls::{self, Identity, Purpose};
use swarmpost_link::{Dialer, GuardEvent};
use swarmpost_map::Contact;
use swarmpost_wire::link::Obstacle;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::guard::{PASS, Worker};
use crate::workers::{Detour, start_guard};
use crate::{key, next};

const ANY_PORT: ([u8; 4], u16) = ([127, 0, 0, 1], 0);
/// Version 1's hello, with the good pass and map 300.
const HELLO: &[u8] = b"\x12\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\xac\x02";

#[tokio::test]
async fn a_first_version_client_is_told_that_its_pass_is_bad_over_quic() {
    let (guard, ..) = start_guard();
    let crypto = QuicClientConfig::try_from(tls::client_config(Purpose::FirstWorker, None, guard.key));
    let config = ClientConfig::new(Arc::new(crypto.unwrap()));
    let endpoint = Endpoint::client(ANY_PORT.into()).unwrap();
    let connection = endpoint.connect_with(config, guard.address, "0.0.0.0").unwrap().await.unwrap();
    let (mut send, mut receive) = connection.open_bi().await.unwrap();
    send.write_all(HELLO).await.unwrap();
    assert_eq!(receive.read_to_end(100).await.unwrap(), b"\x01\x02");
}

#[tokio::test]
async fn a_first_version_client_is_told_that_its_pass_is_bad_over_tcp() {
    let (guard, address, _) = start_guard();
    let config = tls::client_config(Purpose::FirstWorker, None, guard.key);
    let mut stream = tls::connect(config, TcpStream::connect(address).await.unwrap()).await.unwrap();
    stream.write_all(&[b"\x17\x00\x00\x00\x13", HELLO].concat()).await.unwrap();
    let mut answer = [0; 10];
    stream.read_exact(&mut answer).await.unwrap();
    // One slice has been read, and stream 0 ends with the notice.
    assert_eq!(&answer, b"\x02\x04\x01\x06\x00\x00\x01\x02\x01\x02");
}

#[tokio::test]
async fn a_worker_says_so_when_its_guard_knows_only_the_first_version() {
    let config = Identity::new(&key(1)).server_config(Purpose::FirstWorker);
    let crypto = Arc::new(QuicServerConfig::try_from(config.clone()).unwrap());
    let endpoint = Endpoint::server(ServerConfig::with_crypto(crypto), ANY_PORT.into()).unwrap();
    let listener = TcpListener::bind(SocketAddr::from(ANY_PORT)).await.unwrap();
    let (address, tcp) = (endpoint.local_addr().unwrap(), listener.local_addr().unwrap());
    tokio::spawn(async move {
        let _by_quic = endpoint.accept().await.unwrap().await;
        tokio_rustls::TlsAcceptor::from(config).accept(listener.accept().await.unwrap().0).await
    });
    for udp_allowed in [true, false] {
        let dialer = Dialer::new(Arc::new(Detour { udp_allowed, tcp }));
        let mut worker = Worker::dial(&dialer, Contact { key: key(1).public(), address }, PASS);
        let GuardEvent::Closed(error) = next(&mut worker.events).await.1 else { panic!("it came up") };
        assert_eq!(error, Obstacle::OlderNetwork);
    }
}
