//! How a node or an operator learns that the node which it dials speaks another level of the protocol.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{self, AtomicU8};

use rustls::ClientConfig;
use swarmpost_wire::LEVEL;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::client::TlsStream;

use crate::{tls, violation};

/// The last level that the log has named. Dials are repeated for as long as the difference lasts.
static LOGGED: AtomicU8 = AtomicU8::new(LEVEL);

/// Makes the handshake with a node of this level. Any other is an error that says which end to update.
pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
    config: Arc<ClientConfig>,
    stream: S,
) -> io::Result<TlsStream<S>> {
    let mut stream = tls::connect(config, stream).await.map_err(|error| match error.kind() {
        kind @ io::ErrorKind::UnexpectedEof => io::Error::new(
            kind,
            "the node hung up at once, as it does if it still runs Swarmpost 0.6.0 or earlier",
        ),
        _ => error,
    })?;
    if stream.get_ref().1.alpn_protocol() != Some(tls::LEVEL_NAME) {
        return Ok(stream);
    }
    let level = stream.read_u8().await?;
    let advice = match level.cmp(&LEVEL) {
        Ordering::Equal => return Err(violation("that node offers no such protocol")),
        Ordering::Greater => "update this program",
        Ordering::Less => "update that node",
    };
    let words =
        format!("a node speaks level {level} of the protocol, and this program level {LEVEL}: {advice}");
    if LOGGED.swap(level, atomic::Ordering::Relaxed) != level {
        tracing::warn!("{words}");
    }
    Err(io::Error::new(io::ErrorKind::Unsupported, words))
}

/// The other end of that.
pub async fn tell(mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
    stream.write_u8(LEVEL).await?;
    stream.shutdown().await
}

#[cfg(test)]
mod tests {
    use swarmpost_base::SigningKey;
    use tokio_rustls::TlsAcceptor;

    use super::*;
    use crate::tls::{Identity, Purpose};

    #[tokio::test]
    async fn the_dialler_is_told_which_end_to_update() {
        let identity = Identity::new(&SigningKey::from_seed([1; 32]));
        for (level, advice) in [(LEVEL + 1, "update this program"), (LEVEL - 1, "update that node")] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let node = async {
                let mut stream =
                    TlsAcceptor::from(identity.server_config(Purpose::Level)).accept(far).await.unwrap();
                stream.write_u8(level).await.unwrap();
                stream.flush().await.unwrap();
                stream
            };
            let dial = connect(tls::client_config(Purpose::Live, Some(&identity), None), near);
            let error = tokio::join!(dial, node).0.unwrap_err().to_string();
            assert!(error.ends_with(advice), "{error}");
        }
    }
}
