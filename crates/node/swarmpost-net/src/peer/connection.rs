//! Opening one connection to a peer, and moving frames over it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::task::ready;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use swarmpost_base::limits::PEER_FRAME_BYTES_MAX;
use swarmpost_service::Event;
use swarmpost_wire::peer::{Forward, PeerFrame};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::sync::SemaphorePermit;

use super::process::{DISPLACED_WAIT, Process, Remote};
use super::{Link, Local, Queue, batch};
use crate::frame::{self, Deframer};
use crate::tcp::Tcp;
use crate::tls::{self, Purpose};
use crate::{lock, within};

pub const GREETING_BYTES_MAX: usize = 64;
/// Enough to fill TLS's buffer, which looks at every piece that it is offered.
const PIECES_MAX: usize = 128;
/// A peer has been admitted, so its word is taken for the length of a usual frame.
const TRUSTED_BYTES: usize = 256 * 1024;
const CONNECT_WAIT: Duration = Duration::from_secs(3);
/// A dial that nothing has answered for this long gives up its turn, so that the living do not queue behind the dead.
const TURN_WAIT: Duration = Duration::from_millis(250);
const HANDSHAKE_WAIT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(30);
const KEEP_ALIVE_GAP: Duration = Duration::from_secs(5);
/// How long sent bytes may go unacknowledged. It caps TCP's back-off, by which a connection stays dead after a
/// partition for up to as long again.
#[cfg(target_os = "linux")]
const LIVE_UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);
/// No request waits on a copy, and its reader may pause for its disk.
#[cfg(target_os = "linux")]
const COPY_UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(15);
/// What waits in the kernel cannot be overtaken, and a member's sixty connections to middles may share one full uplink.
#[cfg(target_os = "linux")]
const LIVE_UNSENT_BYTES_MAX: u32 = 32 * 1024;
#[cfg(target_os = "linux")]
const COPY_UNSENT_BYTES_MAX: u32 = 256 * 1024;

pub type Stream = tokio_rustls::TlsStream<Tcp>;

/// A stream that is read and written at once. `tokio::io::split` would hide its read buffer.
pub struct Shared(pub Mutex<Box<Stream>>);

/// A point in one process's run of dials. The dialler opens with its own, and gets a [`Reception`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    process: Process,
    dials: u64,
}

impl Stamp {
    /// Whether `dial` had begun by this point, and so has since been abandoned or lost.
    pub fn covers(self, dial: Self) -> bool {
        self.process == dial.process && dial.dials <= self.dials
    }
}

/// The answer to a dial.
#[derive(Serialize, Deserialize)]
pub enum Reception {
    Accepted(Stamp),
    /// The other end is dialling too, and has the right of way.
    Crossed,
    /// It keeps another process with the dialler's key. This is the key's address in its roster.
    Displaced(SocketAddr),
}

/// An open connection.
pub struct Open {
    /// How far the peer's dials had got when it opened.
    pub stamp: Stamp,
    pub remote: Remote,
    pub stream: Box<Stream>,
}

impl Open {
    /// `dialled` is the address that this node dialled, if it did.
    pub fn new(stamp: Stamp, stream: Box<Stream>, dialled: Option<SocketAddr>) -> io::Result<Self> {
        let from = stream.get_ref().0.stream.peer_addr()?.ip();
        Ok(Self { stamp, remote: Remote { process: stamp.process, from, answered_at: dialled }, stream })
    }
}

impl Local {
    pub(super) fn stamp(&self) -> Stamp {
        Stamp { process: self.process, dials: self.dials.load(Ordering::Relaxed) }
    }
}

/// Has the kernel notice a machine that vanished without closing its connections, and keep its queue short.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn keep_alive(socket: &TcpStream, purpose: Purpose) -> io::Result<()> {
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(if purpose == Purpose::Live {
        LIVE_UNACKNOWLEDGED_MAX
    } else {
        COPY_UNACKNOWLEDGED_MAX
    }))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(if purpose == Purpose::Live {
        LIVE_UNSENT_BYTES_MAX
    } else {
        COPY_UNSENT_BYTES_MAX
    })?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE_AFTER).with_interval(KEEP_ALIVE_GAP))
}

impl Link {
    /// `None` if the peer is dialling too, and has the right of way.
    pub(super) async fn dial(
        &self,
        purpose: Purpose,
        mut turn: Option<SemaphorePermit<'_>>,
    ) -> io::Result<Option<Open>> {
        self.local.dials.fetch_add(1, Ordering::Relaxed);
        let stamp = self.local.stamp();
        let (mut stream, address) = self.connect(purpose, &mut turn).await?;
        let greeting = async {
            frame::write(&mut stream, &stamp).await?;
            frame::read(&mut stream, GREETING_BYTES_MAX).await
        };
        match within(HANDSHAKE_WAIT, greeting).await? {
            Reception::Accepted(stamp) => Open::new(stamp, stream, Some(address)).map(Some),
            Reception::Crossed => Ok(None),
            Reception::Displaced(kept) => {
                self.note_displaced(kept);
                tokio::time::sleep(DISPLACED_WAIT).await;
                Err(io::Error::other("the peer keeps another process with this node's key"))
            }
        }
    }

    /// The process that answers at the peer's address, if one does.
    pub(super) async fn who_answers(&self) -> Option<Process> {
        // Boxed, so that an idle link does not carry a handshake's memory.
        let (mut stream, _) = Box::pin(self.connect(Purpose::Who, &mut None)).await.ok()?;
        within(HANDSHAKE_WAIT, frame::read(&mut stream, GREETING_BYTES_MAX)).await.ok()
    }

    /// Connects to whichever process proves the peer's key at its address in the roster.
    async fn connect(
        &self,
        purpose: Purpose,
        turn: &mut Option<SemaphorePermit<'_>>,
    ) -> io::Result<(Box<Stream>, SocketAddr)> {
        let contact = lock(&self.wishes).contact.ok_or_else(not_admitted)?;
        let mut connecting = pin!(within(CONNECT_WAIT, TcpStream::connect(contact.address)));
        let socket = match tokio::time::timeout(TURN_WAIT, &mut connecting).await {
            Ok(socket) => socket?,
            Err(_) => {
                *turn = None;
                connecting.await?
            }
        };
        socket.set_nodelay(true)?;
        keep_alive(&socket, purpose)?;
        let config = tls::client_config(purpose, Some(&self.local.identity), contact.key);
        let stream = within(HANDSHAKE_WAIT, crate::level::connect(config, Tcp::new(socket))).await?;
        Ok((Box::new(stream.into()), contact.address))
    }

    /// Writes what is queued, as one batch.
    pub(super) async fn write_batch(&self, queue: &Queue, stream: &Shared) -> io::Result<()> {
        let batch = queue.take();
        let mut pieces = batch.pieces();
        let mut rest = pieces.as_mut_slice();
        poll_fn(|cx| {
            let mut stream = lock(&stream.0);
            while !rest.is_empty() {
                let some = &rest[..rest.len().min(PIECES_MAX)];
                let written = ready!(Pin::new(&mut *stream).poll_write_vectored(cx, some))?;
                IoSlice::advance_slices(&mut rest, written);
            }
            Pin::new(&mut *stream).poll_flush(cx)
        })
        .await?;
        queue.written();
        self.local.sent_bytes.fetch_add(batch.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Turns frames into events until the connection ends. It decodes in TLS's own buffer, so an idle link holds none.
    pub(super) async fn read_frames(&self, stream: &Shared) -> io::Result<()> {
        let (mut deframer, stalls) = (Deframer::trusting(TRUSTED_BYTES), self.local.stalls.count());
        loop {
            let mut frames = Vec::new();
            poll_fn(|cx| {
                let mut stream = lock(&stream.0);
                deframer.poll_cut(cx, &mut *stream, PEER_FRAME_BYTES_MAX, |bytes| {
                    batch::decode(bytes).map(|frame| frames.push(frame))
                })
            })
            .await?;
            // A send that waited in the socket may since have been saved another way, and expired or been dropped.
            if self.local.stalls.count() != stalls {
                return Err(io::Error::other("this node stalled, and what waited is stale"));
            }
            for frame in frames {
                if let PeerFrame::Forward(circuit, Forward::Close) = frame {
                    self.live.forget(circuit);
                }
                self.report(Event::Peer(self.peer, frame)).await;
            }
        }
    }

    pub(super) async fn report(&self, event: Event) {
        // The receiver goes only when the process is ending.
        self.local.events.send(event).await.ok();
    }
}

pub fn not_admitted() -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, "the node is not admitted")
}
