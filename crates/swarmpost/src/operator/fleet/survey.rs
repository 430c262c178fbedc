//! What is on a host now. No command remembers what it did, so each begins with this.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, bail};
use data_encoding::BASE64;
use swarmpost_map::NodeCard;
use swarmpost_node::{Config, files};

use super::{inventory::Host, program::Release, ssh::Ssh};

/// Where a host keeps its nodes' folders.
pub const NODES_FOLDER: &str = "/var/lib/swarmpost";

#[derive(Default)]
pub struct Survey {
    /// The same for two names of one running machine.
    pub machine: String,
    pub unit: Option<String>,
    /// The checksums of the installed program, and of one that waits beside it.
    pub installed: Option<String>,
    pub staged: Option<String>,
    /// The installed program's.
    pub release: Option<Release>,
    pub nodes: Vec<Found>,
    /// The machine's own. Empty if it cannot tell.
    pub addresses: Vec<IpAddr>,
    /// Where any program listens.
    pub sockets: Vec<SocketAddr>,
}

/// A node's folder.
#[derive(Clone)]
pub struct Found {
    pub name: String,
    /// If `node.toml` is lost, as much as its card tells.
    pub config: Config,
    pub has_settings: bool,
    /// `None` if its making was interrupted.
    pub card: Option<NodeCard>,
    /// The salt in its network file, in hexadecimal.
    pub network: Option<String>,
    pub runs: Runs,
    pub is_enabled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Runs {
    Nothing,
    Installed,
    /// A program that has been replaced since, of this level.
    Another(u8),
}

impl Survey {
    pub async fn of(host: &Host, ssh: Ssh) -> anyhow::Result<Self> {
        let survey = Self::parse(&ssh.call(host, &["survey"], &[]).await?)?;
        anyhow::ensure!(!survey.machine.is_empty(), "its login does not run commands");
        Ok(survey)
    }

    pub fn parse(lines: &[String]) -> anyhow::Result<Self> {
        let mut survey = Self::default();
        for line in lines {
            match Vec::from_iter(line.split(','))[..] {
                ["machine", id] => survey.machine = id.to_owned(),
                ["address", ip] => survey.addresses.extend(ip.parse::<IpAddr>()),
                ["socket", text] => survey.sockets.extend(socket(text)),
                ["unit", unit] => survey.unit = text(unit),
                ["staged", checksum] => survey.staged = Some(checksum.to_owned()),
                ["program", checksum, version, level] => {
                    (survey.installed, survey.release) =
                        (Some(checksum.to_owned()), Release::parse(version, level))
                }
                ["node", name, settings, card, network, runs, state] if is_plain(name) => {
                    let card: Option<NodeCard> = text(card).and_then(|card| card.parse().ok());
                    let config = match &card {
                        Some(card) if settings.is_empty() => {
                            Config::new(PathBuf::new(), card.role, card.host.clone(), card.contact.address)
                        }
                        _ => Config::parse(&text(settings).unwrap_or_default())
                            .with_context(|| format!("{NODES_FOLDER}/{name}/node.toml is not usable"))?,
                    };
                    survey.nodes.push(Found {
                        name: name.to_owned(),
                        config,
                        has_settings: !settings.is_empty(),
                        card,
                        network: (!network.is_empty()).then(|| network.to_owned()),
                        runs: match runs {
                            "nothing" => Runs::Nothing,
                            "installed" => Runs::Installed,
                            level => Runs::Another(level.parse().context("a running node gave no level")?),
                        },
                        is_enabled: state == "enabled",
                    })
                }
                _ => bail!("its answer makes no sense: {line:.80}"),
            }
        }
        Ok(survey)
    }

    /// That of the program which `node` runs, if it runs.
    pub fn level_of(&self, node: &Found) -> Option<u8> {
        match node.runs {
            Runs::Nothing => None,
            Runs::Installed => Some(self.release.as_ref().map_or(0, |release| release.level)),
            Runs::Another(level) => Some(level),
        }
    }
}

pub fn text(encoded: &str) -> Option<String> {
    files::decode_text(&BASE64.decode(encoded.as_bytes()).ok()?)
}

/// As `ss` writes it: `10.0.1.1:22`, `[fe80::1]%eth0:546` or `*:22`.
fn socket(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.rsplit_once(':')?;
    let ip = match ip.split('%').next()?.trim_matches(['[', ']']) {
        "*" => Ipv6Addr::UNSPECIFIED.into(),
        ip => ip.parse::<IpAddr>().ok()?.to_canonical(),
    };
    Some(SocketAddr::new(ip, port.parse().ok()?))
}

/// The name goes back to the host, in a path and in a unit's name.
fn is_plain(name: &str) -> bool {
    !name.starts_with('.')
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter))
}
