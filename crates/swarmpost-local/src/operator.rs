//! The operator's folder: the key that administers a network, and the network file.

use std::path::Path;

use anyhow::ensure;
use swarmpost_base::{SigningKey, system_random};
use swarmpost_directory::admin::{self, AdminError, Request, Response, Status};
use swarmpost_map::{Contact, Genesis, Network, Pass, PassRecord};
use swarmpost_node::files::{self, NETWORK_FILE};

const KEY_FILE: &str = "operator.key";
const NEXT_KEY_FILE: &str = "operator.key.new";

/// Asks a network's directory, as its operator.
#[derive(Clone)]
pub struct Operator {
    /// The operator's key.
    pub key: SigningKey,
    /// How the network began.
    pub genesis: Genesis,
    /// The directory nodes to try, the last to answer first.
    directory: Vec<Contact>,
}

impl Operator {
    /// An operator with no folder.
    pub fn new(key: SigningKey, genesis: Genesis) -> Self {
        Self { directory: genesis.directory(), key, genesis }
    }

    /// Whether `folder` holds an operator's files, or part of them.
    pub fn exists(folder: &Path) -> bool {
        [KEY_FILE, NETWORK_FILE].iter().any(|name| folder.join(name).exists())
    }

    /// Writes the key and the network file into `folder`. It replaces nothing.
    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        ensure!(!Self::exists(folder), "{} already holds a network", folder.display());
        files::write_key(&folder.join(KEY_FILE), &self.key)?;
        files::write_text(&folder.join(NETWORK_FILE), &self.genesis.to_toml())
    }

    /// Reads what [`Operator::save`] wrote.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        ensure!(Self::exists(folder), "{} does not hold a network", folder.display());
        let genesis = files::read_network(&folder.join(NETWORK_FILE))?;
        Ok(Self::new(files::read_key(&folder.join(KEY_FILE))?, genesis))
    }

    /// The key for [`Operator::hand_over`]. It is on disk first, and the same until it is adopted, so no crash loses it.
    pub fn prepare_next_key(folder: &Path) -> anyhow::Result<SigningKey> {
        let path = folder.join(NEXT_KEY_FILE);
        if !path.exists() {
            files::write_key(&path, &SigningKey::generate(&mut system_random()))?;
        }
        files::read_key(&path)
    }

    /// Makes the prepared key the folder's own, once the network has been handed over to it.
    pub fn adopt_next_key(folder: &Path) -> anyhow::Result<()> {
        files::replace(&folder.join(NEXT_KEY_FILE), &folder.join(KEY_FILE))
    }

    /// Makes `key` the network's operator, and this one's key. It is safe to repeat, even if it has already worked.
    pub async fn hand_over(&mut self, key: &SigningKey) -> Result<(), AdminError> {
        let asked = async {
            let epoch = self.network().await?.roster.newest_pass_epoch().saturating_add(1);
            self.ask(&Request::ReplaceOperator { key: key.public(), pass: PassRecord::derive(key, epoch) })
                .await
        }
        .await;
        // The old key is refused once the change is made, so only the new one can learn whether it was.
        let mut successor = Self { key: key.clone(), ..self.clone() };
        match (successor.network().await, asked) {
            (Ok(network), _) if network.operator() == Some(key.public()) => {
                *self = successor;
                Ok(())
            }
            (Err(AdminError::Refused(_)), Err(error)) => Err(error),
            _ => Err(AdminError::Unavailable("it has not confirmed the new key".to_owned())),
        }
    }

    /// The pass that goes in new invites.
    pub fn newest_pass(&self, network: &Network) -> Pass {
        Pass::derive(&self.key, network.roster.newest_pass_epoch())
    }

    /// Tries each directory node once. After [`AdminError::Unavailable`] it is safe to ask again.
    pub async fn ask(&mut self, request: &Request) -> Result<Response, AdminError> {
        let key = &self.key;
        admin::ask(&mut self.directory, request, |contact, bytes| swarmpost_net::call(key, contact, bytes))
            .await
    }

    /// How the network stands, by reports that may be seconds old.
    pub async fn status(&mut self) -> Result<Status, AdminError> {
        self.ask_status(&Request::Status).await
    }

    /// How the network stands now. It costs a report from every node.
    pub async fn roll_call(&mut self) -> Result<Status, AdminError> {
        self.ask_status(&Request::RollCall).await
    }

    /// Asks something that a status answers.
    pub async fn ask_status(&mut self, request: &Request) -> Result<Status, AdminError> {
        match self.ask(request).await? {
            Response::Status(status) => Ok(*status),
            _ => Err(AdminError::Unavailable("the answer is not a status".to_owned())),
        }
    }

    /// The newest signed network, verified from the first keys.
    pub async fn network(&mut self) -> Result<Network, AdminError> {
        // Other nodes may lag, so find the leader first, if there is one.
        self.status().await.ok();
        let Response::Network(Some(update)) = self.ask(&Request::Network { from_version: 0 }).await? else {
            return Err(AdminError::Unavailable("no map has been signed yet".to_owned()));
        };
        let blank = Network::blank(self.genesis.signers());
        let updated = blank.updated(&update).map_err(|error| AdminError::Refused(error.to_string()))?;
        Ok(updated.unwrap_or(blank))
    }
}
