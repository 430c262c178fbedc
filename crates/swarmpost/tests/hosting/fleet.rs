//! A network of one swarm, and workers on it.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swarmpost_base::{MessageId, NodeId};
use swarmpost_client::{Client, Draft, Event, Identity, Message, Options, State};
use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::NodeRole;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::PROGRAM;

pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Fleet {
    pub network: LocalNetwork,
    pub folder: TempDir,
}

pub fn person(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

pub fn id(number: u8) -> MessageId {
    MessageId([number; 16])
}

pub fn letter(to: &Identity, number: u8) -> Draft {
    Draft::to(to.address(), Message::text(format!("letter {number}"))).with_id(id(number))
}

pub async fn save(sender: &Client, draft: &Draft) {
    let row = sender.send(draft).unwrap();
    assert_eq!(sender.wait_saved(row, PATIENCE).await.unwrap(), State::Saved);
}

impl Fleet {
    pub fn create(log: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let plan = Plan { log: log.to_owned(), ..Plan::new(9) };
        Self { network: LocalNetwork::create(folder.path(), PROGRAM.as_ref(), &plan).unwrap(), folder }
    }

    pub async fn start() -> Self {
        let mut fleet = Self::create("info");
        fleet.network.up().await.unwrap();
        fleet
    }

    pub fn client(&self, who: &Identity) -> Client {
        Client::in_memory(who.clone(), &self.network.invite(), Options::default()).unwrap()
    }

    /// A new device for `who`, with no cursor.
    pub fn reader(&self, who: &Identity) -> Reader {
        let served = Arc::new(Mutex::new(Vec::new()));
        let record = served.clone();
        let observer = Arc::new(move |event: &Event| {
            if let Event::Page(page) = event {
                assert!(page.messages.iter().all(|(_, digest)| digest.is_some()), "a message is unreadable");
                record.lock().unwrap().extend(page.messages.iter().map(|(id, _)| *id));
            }
        });
        let options = Options { observer: Some(observer), ..Options::default() };
        Reader { client: Client::in_memory(who.clone(), &self.network.invite(), options).unwrap(), served }
    }

    /// The members of the swarm, starting with the one that leads `who`'s shard.
    pub async fn members(&mut self, who: &Identity) -> Vec<NodeId> {
        let shard = self.network.operator.network().await.unwrap().map.shard_of(&who.mailbox()).0 as usize;
        let status = self.network.wait_until(|status| status.shards[shard].leader.is_some()).await.unwrap();
        let mut members = self.network.nodes_with(NodeRole::Storage);
        members.sort_by_key(|member| Some(*member) != status.shards[shard].leader);
        members
    }

    /// The whole HTTP response from a node's private port.
    pub fn page(&mut self, node: NodeId, path: &str) -> String {
        get(self.network.node(node).config().metrics.unwrap(), path).unwrap()
    }

    pub fn metric(&mut self, node: NodeId, name: &str) -> u64 {
        let page = self.page(node, "/metrics");
        let line = page.lines().find(|line| line.starts_with(&format!("swarmpost_{name}{{"))).unwrap();
        line.rsplit(' ').next().unwrap().parse().unwrap()
    }
}

pub struct Reader {
    pub client: Client,
    served: Arc<Mutex<Vec<MessageId>>>,
}

impl Reader {
    /// Fetches to the end, and returns every ID that the swarm has served so far, before any de-duplication.
    pub async fn fetch(&self) -> Vec<MessageId> {
        timeout(PATIENCE, self.client.fetch()).await.expect("the fetch finishes").unwrap();
        self.served.lock().unwrap().clone()
    }
}

/// The whole HTTP response.
pub fn get(address: SocketAddr, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nConnection: close\r\nHost: node\r\n\r\n").as_bytes())?;
    io::read_to_string(stream)
}

pub async fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect(what);
}
