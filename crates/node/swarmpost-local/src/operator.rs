//! The operator's folder: the key that administers a network, and the network file.

use std::path::{Path, PathBuf};
use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, ensure};
use swarmpost_agent::cached_network;
use swarmpost_base::{SigningKey, system_random};
use swarmpost_directory::admin::{AdminError, Inquiry, Request, Response, Status};
use swarmpost_disk::RealDisk;
use swarmpost_map::{Contact, Genesis, Network, NodeRole, Pass, Renumbering};
use swarmpost_node::Config;
use swarmpost_node::files::{self, NETWORK_FILE};
use swarmpost_wire::report::{Call, Description, decode_call, encode_call};
use tokio::task::JoinSet;

/// Gives the nodes that are listed first a start.
const KNOCK_GAP: Duration = Duration::from_millis(50);
const KEY_FILE: &str = "operator.key";
const FIRST_KEY_FILE: &str = "operator.key.first";
const NEXT_KEY_FILE: &str = "operator.key.new";
/// A network that is restored from before a key was replaced answers only that key.
const REPLACED_KEYS_FOLDER: &str = "replaced-keys";
/// How the names in that folder begin.
const USED: &str = "";
const UNUSED: &str = "unused-";

/// Asks a network's directory, as its operator.
#[derive(Clone)]
pub struct Operator {
    /// The operator's key.
    pub key: SigningKey,
    /// How the network began.
    pub genesis: Genesis,
    /// The directory nodes to try, the last to answer first.
    directory: Vec<Contact>,
    /// Unless a request has gone unanswered since.
    last_to_answer: Option<Contact>,
    /// Whether the last request reached no directory node at all.
    pub is_adrift: bool,
}

impl Operator {
    /// An operator with no folder.
    pub fn new(key: SigningKey, genesis: Genesis) -> Self {
        Self { directory: genesis.directory(), last_to_answer: None, is_adrift: false, key, genesis }
    }

    /// Whether `folder` holds an operator's files, or part of them. What a killed [`Operator::save`] left does not count.
    pub fn exists(folder: &Path) -> bool {
        let is_unfinished = || {
            let key = files::read_key(&folder.join(FIRST_KEY_FILE))?;
            anyhow::Ok(files::read_network(&folder.join(NETWORK_FILE))?.operator == key.public())
        };
        files::is_written(&folder.join(KEY_FILE))
            || files::is_written(&folder.join(NETWORK_FILE)) && !is_unfinished().unwrap_or(false)
    }

    /// Writes the key and the network file into `folder`. It replaces no network.
    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        RealDisk::new(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let _lock = files::lock_folder(folder)?;
        ensure!(!Self::exists(folder), "{} already holds a network", folder.display());
        let (draft, network_file) = (folder.join(FIRST_KEY_FILE), folder.join(NETWORK_FILE));
        for leftover in [&network_file, &draft] {
            std::fs::remove_file(leftover).ok();
        }
        // The key gets its name last. Alone, it would pass for a network whose file has been lost.
        files::write_key(&draft, &self.key)?;
        files::write_text(&network_file, &self.genesis.to_toml())?;
        files::replace(&draft, &folder.join(KEY_FILE))
    }

    /// Reads what [`Operator::save`] wrote.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        ensure!(Self::exists(folder), "{} does not hold a network", folder.display());
        let genesis = files::read_network(&folder.join(NETWORK_FILE))?;
        Ok(Self::new(files::read_key(&folder.join(KEY_FILE))?, genesis))
    }

    /// The key that an unfinished replacement left in `folder`.
    pub fn next_key(folder: &Path) -> anyhow::Result<Option<SigningKey>> {
        let path = folder.join(NEXT_KEY_FILE);
        files::is_written(&path).then(|| files::read_key(&path)).transpose()
    }

    /// A new key for [`Operator::hand_over`]. It is on disk first, so no crash loses it.
    ///
    /// One that is there already may be in a copy of the folder, and is not used. It is kept, since a request to take it may still be under way.
    pub fn prepare_next_key(folder: &Path) -> anyhow::Result<SigningKey> {
        let (path, key) = (folder.join(NEXT_KEY_FILE), SigningKey::generate(&mut system_random()));
        if let Some(unused) = Self::next_key(folder)? {
            keep_key(folder, UNUSED, &unused)?;
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        files::write_key(&path, &key)?;
        Ok(key)
    }

    /// Makes the prepared key the folder's own, once the network has been handed over to it.
    pub fn adopt_next_key(folder: &Path) -> anyhow::Result<()> {
        keep_key(folder, USED, &Self::read_key(folder)?)?;
        files::replace(&folder.join(NEXT_KEY_FILE), &folder.join(KEY_FILE))
    }

    /// The key in `folder`.
    pub fn read_key(folder: &Path) -> anyhow::Result<SigningKey> {
        files::read_key(&folder.join(KEY_FILE))
    }

    /// The other keys that the network of `folder` may answer: any that were never seen in use, and then the earlier ones, oldest first.
    pub fn replaced_keys(folder: &Path) -> anyhow::Result<Vec<SigningKey>> {
        Ok([kept_keys(folder, UNUSED)?, kept_keys(folder, USED)?].concat())
    }

    /// Asks whichever node is at `address` how its network began, and for its map.
    pub async fn describe(
        key: &SigningKey,
        address: SocketAddr,
    ) -> anyhow::Result<(Genesis, Option<Network>)> {
        let answer = swarmpost_net::call_at(key, address, None, encode_call(&Call::Describe)).await;
        let described: Option<Description> =
            decode_call(&answer.with_context(|| format!("no node answers at {address}"))?)?;
        let described = described
            .with_context(|| format!("the node at {address} does not know this key as its operator's"))?;
        let genesis = Genesis::from_toml(&described.network_file)?;
        let network = genesis.updated(&genesis.blank(), &described.update)?;
        Ok((genesis, network))
    }

    /// As [`Operator::describe`], from the folder of a node that need not be running.
    pub fn describe_folder(folder: &Path) -> anyhow::Result<(Genesis, Option<Network>)> {
        let config = Config::load(folder)?;
        let genesis = config.genesis()?;
        let maps = [config.data_folder(), config.keys_folder()].map(|folder| map_in(&folder, &genesis));
        Ok((genesis, maps.into_iter().flatten().max_by_key(|network| network.version)))
    }

    /// Gives one node new addresses, without the directory.
    pub async fn renumber(&self, node: Contact, list: Renumbering) -> anyhow::Result<()> {
        let answer = swarmpost_net::call(&self.key, node, encode_call(&Call::Renumber(list))).await?;
        decode_call::<Result<(), String>>(&answer)?.map_err(anyhow::Error::msg)
    }

    /// Tells a storage node of a loss that no directory is left to sign. Says whether it took that.
    pub async fn tell_of_loss(&self, node: Contact, call: &Call) -> bool {
        let answer = swarmpost_net::call(&self.key, node, encode_call(call)).await;
        answer.is_ok_and(|answer| decode_call(&answer) == Ok(true))
    }

    /// Asks at these directory nodes first from now on, and lists them in [`Operator::genesis`].
    pub fn learn_directory(&mut self, contacts: impl IntoIterator<Item = Contact>) {
        let contacts: Vec<_> = contacts.into_iter().collect();
        let is_first = |contact: &Contact| self.genesis.nodes.iter().any(|card| card.contact == *contact);
        self.genesis.later_directory =
            contacts.iter().copied().filter(|contact| !is_first(contact)).collect();
        self.last_to_answer = None;
        self.directory = contacts.into_iter().chain(self.genesis.directory()).collect();
    }

    /// Also asks at those of `contacts` that are other addresses of known directory nodes.
    pub fn expect_moves(&mut self, contacts: impl IntoIterator<Item = Contact>) {
        for contact in contacts {
            if self.directory.iter().any(|known| known.key == contact.key)
                && !self.directory.contains(&contact)
            {
                self.directory.push(contact);
            }
        }
    }

    /// Asks at no directory node but these, until it learns of more.
    pub fn keep_to(&mut self, contacts: Vec<Contact>) {
        (self.directory, self.last_to_answer) = (contacts, None);
    }

    /// As [`Operator::learn_directory`], with the directory of `network`.
    pub fn learn_directory_of(&mut self, network: &Network) {
        self.learn_directory(network.roster.with_role(NodeRole::Directory).map(|(_, record)| record.contact));
    }

    /// Whether any directory node answers, with a leader or without.
    pub async fn reaches_directory(&self) -> bool {
        let mut knocks = JoinSet::from_iter(self.directory.iter().map(|&contact| {
            let (key, knock) = (self.key.clone(), Request::Network { from_version: u64::MAX }.to_call());
            async move { swarmpost_net::call(&key, contact, knock).await.is_ok() }
        }));
        while let Some(knock) = knocks.join_next().await {
            if knock.unwrap_or(false) {
                return true;
            }
        }
        false
    }

    /// Asks one directory node, and no other.
    pub async fn ask_at(&self, node: Contact, request: &Request) -> Result<Response, AdminError> {
        let answer = swarmpost_net::call(&self.key, node, request.to_call()).await;
        Response::from_answer(&answer.map_err(|error| AdminError::Unavailable(error.to_string()))?)
    }

    /// The pass that goes in new invites.
    pub fn newest_pass(&self, network: &Network) -> Pass {
        Pass::derive(&self.key, network.roster.newest_pass_epoch())
    }

    /// Tries each directory node once. After [`AdminError::Unavailable`] it is safe to ask again.
    pub async fn ask(&mut self, request: &Request) -> Result<Response, AdminError> {
        if request.needs_warrant() {
            let network = self.network().await?;
            return self.inquire(&request.warranted(&self.key, &self.genesis.salt, &network)).await;
        }
        self.inquire(request).await
    }

    async fn inquire(&mut self, request: &Request) -> Result<Response, AdminError> {
        self.is_adrift = false;
        let (key, mut inquiry) = (&self.key, Inquiry::new(request));
        let call = |contact, bytes| swarmpost_net::call(key, contact, bytes);
        let mut answer = match self.last_to_answer.take() {
            Some(last) => inquiry.ask_from(last, call).await?,
            None => None,
        };
        // A machine that is off takes seconds to give up on, so they are all tried together, with a question that costs nothing.
        let mut knocks = JoinSet::new();
        for (place, &contact) in (0..).zip(&self.directory).filter(|_| answer.is_none()) {
            let (key, knock) = (key.clone(), Request::Network { from_version: u64::MAX }.to_call());
            knocks.spawn(async move {
                tokio::time::sleep(KNOCK_GAP * place).await;
                (contact, swarmpost_net::call(&key, contact, knock).await)
            });
        }
        while answer.is_none()
            && let Some(Ok((contact, knocked))) = knocks.join_next().await
        {
            match knocked {
                Ok(_) => answer = inquiry.ask_from(contact, call).await?,
                Err(error) => inquiry.note_silence(contact, &error),
            }
        }
        self.is_adrift = answer.is_none() && inquiry.is_unheard();
        let (contact, response) = answer.ok_or_else(|| inquiry.give_up())?;
        self.directory.retain(|known| *known != contact);
        self.directory.insert(0, contact);
        self.last_to_answer = Some(contact);
        Ok(response)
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
        self.inquire(&Request::Status).await.ok();
        let Response::Network(Some(update)) = self.inquire(&Request::Network { from_version: 0 }).await?
        else {
            return Err(AdminError::Unavailable("no map has been signed yet".to_owned()));
        };
        let blank = self.genesis.blank();
        let updated =
            self.genesis.updated(&blank, &update).map_err(|error| AdminError::Refused(error.to_string()))?;
        Ok(updated.unwrap_or(blank))
    }
}

fn kept_key_file(folder: &Path, kind: &str, number: usize) -> PathBuf {
    folder.join(REPLACED_KEYS_FOLDER).join(format!("{kind}{number}.key"))
}

fn kept_keys(folder: &Path, kind: &str) -> anyhow::Result<Vec<SigningKey>> {
    let paths = (1..).map(|number| kept_key_file(folder, kind, number));
    paths.take_while(|path| files::is_written(path)).map(|path| files::read_key(&path)).collect()
}

fn keep_key(folder: &Path, kind: &str, key: &SigningKey) -> anyhow::Result<()> {
    let kept = kept_keys(folder, kind)?;
    if kept.iter().all(|kept| kept.public() != key.public()) {
        files::write_key(&kept_key_file(folder, kind, kept.len() + 1), key)?;
    }
    Ok(())
}

fn map_in(folder: &Path, genesis: &Genesis) -> Option<Network> {
    // Opening a disk would create the folder.
    folder.is_dir().then(|| cached_network(&RealDisk::new(folder).ok()?, genesis))?
}
