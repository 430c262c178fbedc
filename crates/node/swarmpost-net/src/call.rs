//! One request and one answer on a connection of their own.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{PublicKey, SigningKey};
use swarmpost_map::Contact;
use swarmpost_service::{CallId, Event};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

use crate::tls::{self, Identity, Purpose};
use crate::{ByteStream, frame, lock, violation, within};

/// The operator's largest request.
pub const REQUEST_BYTES_MAX: usize = 1 << 20;
/// Anyone else's. Whoever can reach the port may call, thousands of times at once.
pub const OTHERS_REQUEST_BYTES_MAX: usize = 1024;
/// The largest answer.
pub const ANSWER_BYTES_MAX: usize = 16 << 20;
/// What framing adds to either.
const LENGTH_BYTES: usize = 4;
const CONNECT_WAIT: Duration = Duration::from_secs(5);
const ANSWER_WAIT: Duration = Duration::from_secs(20);

/// Asks the node at `contact`, as the holder of `key`.
pub async fn call(key: &SigningKey, contact: Contact, request: Bytes) -> io::Result<Bytes> {
    call_at(key, contact.address, Some(contact.key), request).await
}

/// As [`call`]. With no `expected` key, it asks whoever is at `address`.
pub async fn call_at(
    key: &SigningKey,
    address: SocketAddr,
    expected: Option<PublicKey>,
    request: Bytes,
) -> io::Result<Bytes> {
    if request.len() > REQUEST_BYTES_MAX {
        return Err(violation("the request is over 1 MiB"));
    }
    let config = tls::client_config(Purpose::Call, Some(&Identity::new(key)), expected);
    let mut stream = within(CONNECT_WAIT, async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        crate::level::connect(config, socket).await
    })
    .await?;
    within(ANSWER_WAIT, async {
        frame::write(&mut stream, &request).await?;
        frame::read(&mut stream, ANSWER_BYTES_MAX + LENGTH_BYTES).await
    })
    .await
}

/// The calls that a node has yet to answer.
#[derive(Clone)]
pub struct Calls {
    operator: Arc<Mutex<PublicKey>>,
    events: mpsc::Sender<Event>,
    open: Arc<Mutex<OpenCalls>>,
}

#[derive(Default)]
struct OpenCalls {
    last: u64,
    answers: HashMap<CallId, oneshot::Sender<Bytes>>,
}

impl Calls {
    /// Each call becomes an [`Event::Called`].
    pub fn new(operator: PublicKey, events: mpsc::Sender<Event>) -> Self {
        Self { operator: Arc::new(Mutex::new(operator)), events, open: Arc::default() }
    }

    /// Follows a replacement of the operator's key.
    pub fn set_operator(&self, operator: PublicKey) {
        *lock(&self.operator) = operator;
    }

    /// Answers `call`, if its caller is still waiting.
    pub fn answer(&self, call: CallId, answer: Bytes) {
        if let Some(caller) = lock(&self.open).answers.remove(&call) {
            caller.send(answer).ok();
        }
    }

    pub(crate) async fn serve(&self, caller: PublicKey, mut stream: impl ByteStream) -> io::Result<()> {
        let bytes_max =
            if caller == *lock(&self.operator) { REQUEST_BYTES_MAX } else { OTHERS_REQUEST_BYTES_MAX };
        let request = frame::read(&mut stream, bytes_max + LENGTH_BYTES).await?;
        let (sender, answer) = oneshot::channel();
        let call = {
            let mut open = lock(&self.open);
            open.last += 1;
            let call = CallId(open.last);
            open.answers.retain(|_, caller| !caller.is_closed());
            open.answers.insert(call, sender);
            call
        };
        self.events.send(Event::Called { call, caller, request }).await.ok();
        frame::write(&mut stream, &answer.await.map_err(io::Error::other)?).await?;
        stream.shutdown().await
    }
}
