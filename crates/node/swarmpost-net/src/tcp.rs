//! A TCP socket that reads in large steps while much is coming. TLS asks for 4 KiB at a time, which is a system call for each.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const STEP_BYTES: usize = 64 * 1024;

/// It holds no buffer while it is quiet, as most of a relay's are.
pub struct Tcp {
    pub stream: TcpStream,
    ahead: BytesMut,
    /// Whether the last read got all that it had room for.
    is_flowing: bool,
}

impl Tcp {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, ahead: BytesMut::new(), is_flowing: false }
    }
}

impl AsyncRead for Tcp {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, ahead, is_flowing } = self.get_mut();
        if ahead.is_empty() {
            if !std::mem::take(is_flowing) {
                ready!(Pin::new(stream).poll_read(cx, buffer))?;
                *is_flowing = buffer.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut step = BytesMut::with_capacity(STEP_BYTES);
            *is_flowing = ready!(pin!(stream.read_buf(&mut step)).poll(cx))? >= STEP_BYTES;
            *ahead = step;
        }
        let count = ahead.len().min(buffer.remaining());
        buffer.put_slice(&ahead[..count]);
        ahead.advance(count);
        if ahead.is_empty() {
            *ahead = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
