//! The nodes that workers' packets do not reach. A machine's faults list them in a file, which its worker processes watch.

use std::{
    collections::BTreeSet,
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    pin::Pin,
    sync::{PoisonError, RwLock},
    task::{Context, Poll, ready},
    thread,
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::sleep,
};

const FILE: &str = "unreachable.json";
const LOOK_GAP: Duration = Duration::from_millis(50);

static ADDRESSES: RwLock<BTreeSet<SocketAddr>> = RwLock::new(BTreeSet::new());

/// Replaces the list in the run's folder `out`.
pub fn publish(out: &Path, addresses: &BTreeSet<SocketAddr>) -> io::Result<()> {
    fs::write(out.join(FILE), serde_json::to_vec(addresses)?)
}

/// Has this process follow the list from now on.
pub fn watch(out: PathBuf) {
    thread::spawn(move || {
        loop {
            // A list that is half written does not parse.
            if let Ok(Ok(addresses)) = fs::read(out.join(FILE)).map(|list| serde_json::from_slice(&list)) {
                *ADDRESSES.write().unwrap_or_else(PoisonError::into_inner) = addresses;
            }
            thread::sleep(LOOK_GAP);
        }
    });
}

pub fn is_unreachable(address: SocketAddr) -> bool {
    ADDRESSES.read().unwrap_or_else(PoisonError::into_inner).contains(&address)
}

pub async fn until_reachable(address: SocketAddr) {
    while is_unreachable(address) {
        sleep(LOOK_GAP).await;
    }
}

type Wait = Pin<Box<dyn Future<Output = ()> + Send>>;

/// A connection that carries nothing while its far end is unreachable.
pub struct Stream {
    inner: TcpStream,
    address: SocketAddr,
    /// Of the reader, and of the writer.
    waits: [Option<Wait>; 2],
}

impl Stream {
    pub fn new(inner: TcpStream, address: SocketAddr) -> Self {
        Self { inner, address, waits: [None, None] }
    }

    fn poll_reachable(&mut self, side: usize, cx: &mut Context) -> Poll<Pin<&mut TcpStream>> {
        if is_unreachable(self.address) {
            ready!(
                self.waits[side]
                    .get_or_insert_with(|| Box::pin(until_reachable(self.address)))
                    .as_mut()
                    .poll(cx)
            );
        }
        self.waits[side] = None;
        Poll::Ready(Pin::new(&mut self.inner))
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.poll_reachable(0, cx)).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_reachable(1, cx)).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}
