//! The chat page, and the loopback server behind it.
//!
//! It shows what a [`Handle`] holds and passes on what the worker does. It knows nothing of onions, keys or the
//! store's layout. The page's files are in `page/`, and are built into the binary.

mod api;
mod assets;
mod gate;
mod sending;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use axum::{Router, middleware};
use swarmpost_client::Handle;
use tokio::net::TcpListener;

use crate::gate::Gate;

/// A server that has its port, and is not yet answering.
pub struct Server {
    listener: TcpListener,
    gate: Arc<Gate>,
}

impl Server {
    /// Takes `port` on 127.0.0.1, or any free one for 0. There is no way to listen on another address.
    pub async fn bind(port: u16) -> io::Result<Self> {
        let listener = TcpListener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port))).await?;
        let gate = Arc::new(Gate::new(listener.local_addr()?));
        Ok(Self { listener, gate })
    }

    /// The link to open. It is new for each server, and only the first browser to open it gets in.
    pub fn url(&self) -> String {
        self.gate.url()
    }

    /// Answers until the future is dropped. `folder` is that of the client's home.
    pub async fn serve(self, client: Handle, folder: &Path) -> io::Result<()> {
        let (api, counting) = api::routes(client.clone(), folder.to_owned());
        let page = assets::routes().merge(api);
        // Around the router rather than inside it, so that the secret is checked and removed before any routing.
        let gated = Router::new()
            .fallback_service(page)
            .layer(middleware::from_fn_with_state(self.gate, gate::admit));
        tokio::select! {
        served = axum::serve(self.listener, gated).into_future() => served,
        () = counting => Ok(()),
        () = sending::keep_queueing(client) => Ok(()),
        }
    }
}
