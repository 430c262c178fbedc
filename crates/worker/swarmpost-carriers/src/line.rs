//! What passes between the links and the browser. A line is one connection, or one try at one.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

/// Never reused.
pub type LineId = u32;

/// How a line reaches its guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// A session with a stream for each of the link's.
    WebTransport,
    /// A data channel over TCP, which carries slices as its stream 0.
    WebRtc,
}

/// Something for the browser to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Connects, and accepts only a guard that proves one of the certificates.
    Connect {
        /// How.
        way: Way,
        /// Where.
        address: SocketAddr,
        /// All of one length, in DER.
        certificates: Vec<Vec<u8>>,
        /// Whether to pass a crowded guard's line, which only WebRTC can ask before its handshake.
        is_returning: bool,
        /// Whether it is to a read guard, which a page may have dialled while it started.
        is_reading: bool,
    },
    /// Asks for a [`News::Heard`]: as of a STUN server by UDP, or by beginning as WebRTC does by TCP.
    Knock {
        /// Where.
        address: SocketAddr,
        /// How.
        tcp: bool,
    },
    /// Writes to a stream, which this opens if it is new.
    Write {
        /// The stream.
        stream: u64,
        /// What to write.
        bytes: Bytes,
        /// Whether to end the stream.
        last: bool,
        /// The lowest goes first.
        rank: u8,
    },
    /// Abandons a stream.
    Cancel(u64),
    /// Sends a datagram that the guard answers.
    Probe,
    /// Tells the guard how many bytes a second the link brings.
    Rate(u64),
    /// Hangs up. No more news of the line is wanted.
    Close,
}

/// Something that happened on a line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// Something came that means no more than that.
    Heard,
    /// The line had been dialled ahead, and its handshake took this long. [`News::Up`] follows at once.
    Took(Duration),
    /// The guard has proved its key.
    Up,
    /// A stream's next bytes.
    Data(u64, Bytes),
    /// The guard has ended a stream, or given it up.
    End(u64),
    /// The guard has all of a stream.
    Delivered(u64),
    /// The guard has answered a probe.
    Echo,
    /// A data channel has sent what it was given.
    Room,
    /// The line has failed or ended.
    Closed,
}

/// Orders that have yet to be carried out.
#[derive(Default)]
pub(crate) struct Orders {
    pub all: Vec<(LineId, Order)>,
    last_line: LineId,
}

impl Orders {
    /// Gives a new line its first order.
    pub fn begin(&mut self, order: Order) -> LineId {
        self.last_line += 1;
        self.all.push((self.last_line, order));
        self.last_line
    }

    pub fn give(&mut self, line: LineId, order: Order) {
        self.all.push((line, order));
    }
}
