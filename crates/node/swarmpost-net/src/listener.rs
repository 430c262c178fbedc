//! A node's one TCP port.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use swarmpost_base::SigningKey;
use swarmpost_wire::peer::Channel;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::LazyConfigAcceptor;

use crate::lobby::Lobby;
use crate::rtc::{self, RtcStream};
use crate::tcp::Tcp;
use crate::tls::{self, Identity, Purpose};
use crate::{Calls, PeerLinks, WebIdentity, WorkerLinks, level, peer, violation};

const BACKLOG: u32 = 4096;
/// The wait after `accept` fails, as it does when file handles run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A bound port.
pub struct Listener(TcpListener);

/// Who takes each kind of connection. A kind without a taker is turned away.
pub struct Services {
    /// Other nodes.
    pub peers: PeerLinks,
    /// Workers, on a relay.
    pub workers: Option<WorkerLinks>,
    /// One-off calls.
    pub calls: Option<Calls>,
}

impl Listener {
    /// Binds `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG).map(Self)
    }

    /// The bound address.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Accepts for ever, with at most `greetings_max` connections that have yet to say who they are.
    pub async fn serve(self, key: SigningKey, services: Services, greetings_max: usize) {
        let identity = Identity::new(&key);
        let offers = [Purpose::Live, Purpose::Copy, Purpose::Who, Purpose::Level]
            .into_iter()
            .chain(services.workers.is_some().then_some(Purpose::Worker))
            .chain(services.calls.is_some().then_some(Purpose::Call))
            .map(|purpose| (purpose, identity.server_config(purpose)))
            .collect();
        let rtc = services.workers.is_some().then(|| Arc::new(rtc::Settings::new(&WebIdentity::new(&key))));
        let door = Arc::new(Door { offers, rtc, services });
        let lobby = Lobby::new(greetings_max);
        loop {
            match self.0.accept().await {
                Ok((stream, _)) => {
                    lobby.enter(door.clone().greet(stream));
                    // Lets an evicted connection give its handle back before the next is taken.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

struct Door {
    offers: Vec<(Purpose, Arc<ServerConfig>)>,
    rtc: Option<Arc<rtc::Settings>>,
    services: Services,
}

impl Door {
    async fn greet(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        if let Some((workers, settings)) = self.services.workers.as_ref().zip(self.rtc.as_ref()) {
            let mut first = [!rtc::FIRST_BYTE];
            stream.peek(&mut first).await?;
            if first == [rtc::FIRST_BYTE] {
                swarmpost_link::tune_for_bad_links(&stream)?;
                let from = stream.peer_addr()?;
                let mut stream = RtcStream::new(stream, from, settings.clone());
                stream.begin(workers).await?;
                return workers.greet_tcp(from.ip(), stream).await;
            }
        }
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), Tcp::new(stream)).await?;
        let (purpose, config) = start
            .client_hello()
            .alpn()
            .into_iter()
            .flatten()
            .find_map(|asked| {
                self.offers.iter().find(|(purpose, _)| purpose.names().iter().any(|name| name == asked))
            })
            .ok_or_else(|| violation("this node offers no such protocol"))?;
        let stream = match self.services.workers.as_ref().filter(|_| *purpose == Purpose::Worker) {
            Some(workers) => workers.accept_tls(start).await?,
            None => start.into_stream(config.clone()).await?,
        };
        let (Tcp { stream: socket, .. }, session) = stream.get_ref();
        match (purpose, &self.services) {
            (Purpose::Worker, Services { workers: Some(workers), .. }) => {
                swarmpost_link::tune_for_bad_links(socket)?;
                workers.greet_tcp(socket.peer_addr()?.ip(), stream).await
            }
            (Purpose::Call, Services { calls: Some(calls), .. }) => {
                calls.serve(tls::proven_key(session)?, stream).await
            }
            (Purpose::Level, _) => level::tell(stream).await,
            (Purpose::Who, Services { peers, .. }) => peers.introduce(stream).await,
            (_, Services { peers, .. }) => {
                peer::keep_alive(socket, *purpose)?;
                let channel = if *purpose == Purpose::Live { Channel::Live } else { Channel::Copy };
                peers.greet(tls::proven_key(session)?, channel, Box::new(stream.into())).await
            }
        }
    }
}
