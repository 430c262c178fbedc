//! A node's folder and its `node.toml`.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use serde::Deserialize;
use swarmpost_agent::expect_cached_role;
use swarmpost_base::{PublicKey, SigningKey};
use swarmpost_disk::RealDisk;
use swarmpost_map::{Contact, Genesis, NodeCard, NodeRole};

use crate::clock::Clock;
use crate::files::{self, NETWORK_FILE};
use crate::{logging, owner, runtime_folder};

const CONFIG_FILE: &str = "node.toml";
const KEY_FILE: &str = "node.key";
const CARD_FILE: &str = "card";
const FORMAT: u32 = 1;

/// One node's settings. Relative paths start at [`Config::folder`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The folder that holds `node.toml` and the node's key.
    #[serde(skip)]
    pub folder: PathBuf,
    format: u32,
    /// What the node does.
    pub role: NodeRole,
    /// The name of its failure domain.
    pub host: String,
    /// The data centre that its host stands in.
    pub site: Option<String>,
    /// Where other nodes dial it.
    pub address: SocketAddr,
    /// Where workers dial a relay, if not at `address`.
    pub public_address: Option<SocketAddr>,
    /// Where else workers may dial a relay, such as by the other IP version.
    #[serde(default)]
    pub more_addresses: Vec<SocketAddr>,
    /// What to bind, if not `address`.
    pub listen: Option<SocketAddr>,
    /// Where to serve metrics and health checks, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// The network file, if not `network.toml`.
    pub network: Option<PathBuf>,
    /// The data folder, if not `data`.
    pub data: Option<PathBuf>,
    /// A memory-backed folder of this node's own, if not the default.
    pub runtime: Option<PathBuf>,
    /// What to log, unless `RUST_LOG` is set.
    #[serde(default = "default_log")]
    pub log: String,
}

fn default_log() -> String {
    "info".to_owned()
}

impl Config {
    /// The default settings.
    pub fn new(folder: PathBuf, role: NodeRole, host: String, address: SocketAddr) -> Self {
        Self {
            folder,
            format: FORMAT,
            role,
            host,
            site: None,
            address,
            public_address: None,
            more_addresses: Vec::new(),
            listen: None,
            metrics: None,
            network: None,
            data: None,
            runtime: None,
            log: default_log(),
        }
    }

    /// Reads the settings in `folder`.
    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let path = folder.join(CONFIG_FILE);
        ensure!(!is_missing(&path), "{} is missing; `swarmpost node init` writes one", path.display());
        let config = Self::parse(&files::read_text(&path)?);
        Ok(Self {
            folder: folder.to_owned(),
            ..config.with_context(|| format!("{} is not usable", path.display()))?
        })
    }

    /// Reads settings that are not in a folder here.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let config: Self = toml::from_str(text)?;
        config.check_values()?;
        Ok(config)
    }

    fn check_values(&self) -> anyhow::Result<()> {
        ensure!(
            self.format == FORMAT,
            "format {} is not supported; this release reads {FORMAT}",
            self.format
        );
        ensure!(
            self.public_address.is_none() && self.more_addresses.is_empty() || self.role == NodeRole::Relay,
            "only a relay has a `public_address` or `more_addresses`, since workers dial no other node"
        );
        ensure!(self.metrics != Some(self.listen_address()), "`metrics` needs a port of its own");
        logging::parse_filter(&self.log).map(drop)
    }

    /// Whether `folder` has settings to [load](Config::load).
    pub fn exists(folder: &Path) -> bool {
        files::is_written(&folder.join(CONFIG_FILE))
    }

    /// Writes whichever of a node's key, settings and card are missing. It contacts nobody, and replaces nothing.
    ///
    /// `new_key` is used only if the folder has never had one.
    pub fn create(&self, new_key: &SigningKey) -> anyhow::Result<NodeCard> {
        self.check_values()?;
        let [key_file, config_file, card_file] =
            [KEY_FILE, CONFIG_FILE, CARD_FILE].map(|name| self.folder.join(name));
        if Self::exists(&self.folder) && Self::load(&self.folder)? != *self {
            bail!("{} already holds a node, with other settings", self.folder.display());
        }
        if !files::is_written(&key_file) {
            ensure!(
                !card_file.exists() && !self.keys_folder().exists(),
                "{} is missing from a folder that has held a node; restore it, or set a new node up in another folder",
                key_file.display()
            );
            self.card(new_key.public())?;
            files::write_key(&key_file, new_key)?;
        }
        let card = self.card(self.key()?.public())?;
        for (path, text) in [(config_file, self.to_toml()), (card_file, format!("{card}\n"))] {
            if !files::is_written(&path) {
                files::write_text(&path, &text)?;
            }
        }
        Ok(card)
    }

    /// Checks all that [`crate::run`] reads before it starts, and returns the node's card.
    pub fn check(&self) -> anyhow::Result<NodeCard> {
        // A start and a `config check` may both find new settings, and must make one card of them.
        let turn = File::open(self.folder.join(CONFIG_FILE))?;
        turn.lock()?;
        let card = self.card(self.key()?.public())?;
        let genesis = self.genesis()?;
        if let Some(first) = genesis.nodes.iter().find(|first| first.contact.key == card.contact.key) {
            ensure!(first.role == card.role, "the network file has this node as {}, for good", first.role);
        }
        owner::check(self, &genesis, card.contact.key)?;
        // A node that was admitted later is only in the map. A check must not create the folders.
        for folder in [self.data_folder(), self.keys_folder()].iter().filter(|folder| folder.is_dir()) {
            expect_cached_role(&RealDisk::new(folder)?, &genesis, card.contact.key, card.role)?;
        }
        runtime_folder::check(self, card.contact.key)?;
        self.keep_card(&card)?;
        Ok(card)
    }

    /// [`Config::card`] by the settings alone, which is to say without its serial.
    pub fn draft_card(&self, key: PublicKey) -> NodeCard {
        NodeCard {
            site: self.site.clone(),
            public_address: self.public_address,
            more_addresses: self.more_addresses.clone(),
            ..NodeCard::new(self.role, &self.host, Contact { key, address: self.address })
        }
    }

    /// What the operator needs to admit the node that holds `key`.
    pub fn card(&self, key: PublicKey) -> anyhow::Result<NodeCard> {
        let card = self.draft_card(key);
        card.check().map_err(|reason| anyhow!(reason))?;
        let last = self.last_card();
        let mut card = card.after(last.as_ref(), Clock::new(Default::default(), self.role).now().wall);
        if last.is_none() {
            // The clock may have been fast when the admitted card was made.
            card.serial =
                card.serial.max(self.admitted_serial(key).map_or(0, |serial| serial.saturating_add(1)));
        }
        Ok(card)
    }

    /// By the maps that the node has cached.
    fn admitted_serial(&self, key: PublicKey) -> Option<u64> {
        let genesis = self.genesis().ok()?;
        let folders = [self.data_folder(), self.keys_folder()].into_iter().filter(|folder| folder.is_dir());
        let maps = folders
            .filter_map(|folder| swarmpost_agent::cached_network(&RealDisk::new(folder).ok()?, &genesis));
        maps.filter_map(|map| Some(map.roster.nodes[&map.node_with(key)?].serial)).max()
    }

    fn last_card(&self) -> Option<NodeCard> {
        files::read_text(&self.folder.join(CARD_FILE)).ok()?.parse().ok()
    }

    /// Keeps `card`, so that the next one gets a higher serial, and the folder never offers an old one.
    fn keep_card(&self, card: &NodeCard) -> anyhow::Result<()> {
        if self.last_card().as_ref() == Some(card) {
            return Ok(());
        }
        files::rewrite_text(&self.folder.join(CARD_FILE), &format!("{card}\n"))
    }

    /// Reads the node's key.
    pub fn key(&self) -> anyhow::Result<SigningKey> {
        files::read_key(&self.folder.join(KEY_FILE))
    }

    /// Reads the network file.
    pub fn genesis(&self) -> anyhow::Result<Genesis> {
        let path = self.network_file();
        ensure!(!is_missing(&path), "{} is missing; copy it from the operator's folder", path.display());
        files::read_network(&path)
    }

    /// Where the network file is.
    pub fn network_file(&self) -> PathBuf {
        self.folder.join(self.network.as_deref().unwrap_or(NETWORK_FILE.as_ref()))
    }

    /// Where mail and the cached map are.
    pub fn data_folder(&self) -> PathBuf {
        self.folder.join(self.data.as_deref().unwrap_or("data".as_ref()))
    }

    /// Where onion keys are.
    pub fn keys_folder(&self) -> PathBuf {
        self.folder.join("keys")
    }

    /// Where the node that holds `key` keeps what must not outlive a reboot. Removing it is like rebooting.
    pub fn runtime_folder(&self, key: PublicKey) -> PathBuf {
        match &self.runtime {
            Some(folder) => self.folder.join(folder),
            None => runtime_folder::default_for(key),
        }
    }

    pub(crate) fn listen_address(&self) -> SocketAddr {
        self.listen.unwrap_or(self.address)
    }

    /// The text of `node.toml`.
    pub fn to_toml(&self) -> String {
        let address = |address: Option<SocketAddr>| address.map(|address| address.to_string());
        let path = |path: &Option<PathBuf>| path.as_ref().map(|path| path.to_string_lossy().into_owned());
        let settings = [
            ("role", Some(self.role.to_string()), "", "relay, storage or directory. It never changes."),
            (
                "host",
                Some(self.host.clone()),
                "",
                "What fails together. Nodes on one host never share a swarm, and a host relays or stores, not both.",
            ),
            (
                "site",
                self.site.clone(),
                "nairobi",
                "The data centre that the host stands in. With three or more, any one can be lost.",
            ),
            (
                "address",
                address(Some(self.address)),
                "",
                "Where other nodes dial this one, by TCP. To change it, admit the card that `config check` prints.",
            ),
            (
                "public_address",
                address(self.public_address),
                "203.0.113.7:443",
                "Relays only: where workers dial, by UDP and TCP. It must lead to `listen`. Default: `address`.",
            ),
            ("listen", address(self.listen), "0.0.0.0:7400", "What to bind. Default: `address`."),
            (
                "metrics",
                address(self.metrics),
                "127.0.0.1:7401",
                "Serves /metrics, /healthz and /readyz to anyone who can reach it, so keep it private. Default: off.",
            ),
            (
                "network",
                path(&self.network),
                NETWORK_FILE,
                "The network file. Paths start at this file's folder.",
            ),
            ("data", path(&self.data), "data", "Mail and the cached map."),
            (
                "runtime",
                path(&self.runtime),
                "/run/swarmpost-node",
                "A memory-backed folder of this node's own, which tells a restart from a reboot. Default: in /dev/shm.",
            ),
            (
                "log",
                Some(self.log.clone()),
                "",
                "error, warn, info, debug or trace. No level shows a worker or a mailbox.",
            ),
        ];
        let mut text = format!(
            "# One Swarmpost node. Check changes with `swarmpost config check`.\nformat = {FORMAT}\n"
        );
        for (name, value, example, comment) in settings {
            let lead = if value.is_some() { "" } else { "# " };
            let value = toml::Value::from(value.as_deref().unwrap_or(example));
            text += &format!("\n# {comment}\n{lead}{name} = {value}\n");
        }
        let more: Vec<_> = self.more_addresses.iter().map(ToString::to_string).collect();
        text += "\n# Relays only: up to three more addresses at which workers may dial. Each must lead to `listen`.\n";
        text += &match more.is_empty() {
            true => "# more_addresses = [\"[2001:db8::7]:443\"]\n".to_owned(),
            false => format!("more_addresses = {}\n", toml::Value::from(more)),
        };
        text
    }
}

/// A path that cannot be looked at just now is not missing.
fn is_missing(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn relay(folder: &Path) -> Config {
        Config::new(folder.to_owned(), NodeRole::Relay, "rack-1".into(), "10.0.0.1:7400".parse().unwrap())
    }

    #[test]
    fn what_is_written_is_read_back_and_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config { data: Some("odd \"name\"\\".into()), ..relay(folder.path()) };
        config.create(&SigningKey::from_seed([1; 32])).unwrap();
        config.create(&SigningKey::from_seed([2; 32])).unwrap();
        assert!(relay(folder.path()).create(&SigningKey::from_seed([2; 32])).is_err());
        assert_eq!(Config::load(folder.path()).unwrap(), config);
        assert_eq!(config.key().unwrap().seed(), &[1; 32]);
    }

    #[test]
    fn files_saved_on_windows_are_read() {
        let folder = tempfile::tempdir().unwrap();
        let config = relay(folder.path());
        let text = format!("\u{feff}{}", config.to_toml().replace('\n', "\r\n"));
        let little = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let big = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
        for bytes in [text.clone().into_bytes(), little, big] {
            fs::write(folder.path().join(CONFIG_FILE), bytes).unwrap();
            assert_eq!(Config::load(folder.path()).unwrap(), config);
        }
    }

    #[test]
    fn a_mistake_is_named() {
        let good = relay(Path::new("")).to_toml();
        let cases = [
            (good.replace("# listen =", "lisen ="), "lisen"),
            (good.replace("10.0.0.1:7400", "10.0.0.1"), "address"),
            (good.replace("\"info\"", "\"loud\""), "loud"),
            (good.replace("format = 1", "format = 2"), "format 2"),
        ];
        for (text, named) in cases {
            let error = format!("{:#}", Config::parse(&text).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_damaged_file_is_refused_or_reads_back_the_same(at in 0..1000usize, junk in ".{0,6}") {
            let mut text = relay(Path::new("")).to_toml();
            text.insert_str(at, &junk);
            if let Ok(config) = Config::parse(&text) {
                prop_assert_eq!(Config::parse(&config.to_toml()).unwrap(), config);
            }
        }
    }
}
