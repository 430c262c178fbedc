//! The file in which an operator lists sites, hosts and duties.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use swarmpost_base::limits::{RELAY_HOSTS_MIN, SWARM_MEMBERS_MIN};
use swarmpost_map::{DIRECTORY_NODES_MAX, DIRECTORY_NODES_MIN, Duty, NodeRole};
use swarmpost_node::files;
use toml::Spanned;

use crate::exit::Exit;
use crate::operator::words;

/// A host's nodes take so many ports at most, and their metrics as many after those.
pub const PORTS: u16 = 100;
const NODES_MAX: usize = 40;
/// How far a network can outgrow the size that it expected.
const GROWTH_MAX: usize = 4;

pub struct Inventory {
    pub path: PathBuf,
    /// In the file's order.
    pub hosts: Vec<Host>,
    /// With its line.
    expect_nodes: Option<(usize, usize)>,
}

#[derive(Debug, PartialEq)]
pub struct Host {
    pub line: usize,
    pub name: String,
    pub site: String,
    pub address: IpAddr,
    pub work: Work,
    /// How many nodes do that work.
    pub nodes: usize,
    /// Whether it has a directory node besides.
    pub directory: bool,
    /// What `ssh` is given.
    pub ssh: String,
    // What the file leaves out, a node keeps as it is.
    pub port: Option<u16>,
    pub public: Option<IpAddr>,
    pub metrics: Option<bool>,
    /// `None` for the program that is running.
    pub program: Option<PathBuf>,
}

/// A host's `duty` in the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Work {
    Storage,
    Relay(Duty),
    Directory,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    ssh_user: Option<Spanned<String>>,
    program: Option<PathBuf>,
    metrics: Option<bool>,
    expect_nodes: Option<Spanned<usize>>,
    #[serde(default)]
    site: BTreeMap<Spanned<String>, BTreeMap<Spanned<String>, Line>>,
}

#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = r#"a host, such as NAME = { address = "10.0.1.1", duty = "storage" }"#
)]
struct Line {
    address: Address,
    duty: Work,
    nodes: Option<usize>,
    #[serde(default)]
    directory: bool,
    ssh: Option<String>,
    port: Option<u16>,
    public: Option<Address>,
    metrics: Option<bool>,
    program: Option<PathBuf>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
struct Address(IpAddr);

/// What is wrong, and on which line if it is on one.
type Mistake = (Option<usize>, String);

impl Inventory {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = files::read_text(path).map_err(|error| Exit::BadInput.because(error))?;
        Self::parse(path, &text).map_err(|(line, reason)| mistake(path, line, reason))
    }

    /// Refuses the file because of `host`'s line.
    pub fn refuse(&self, host: &Host, reason: impl Display) -> anyhow::Error {
        mistake(&self.path, Some(host.line), reason)
    }

    pub fn host(&self, name: &str) -> Option<&Host> {
        self.hosts.iter().find(|host| swarmpost_map::Host::same_name(&host.name, name))
    }

    /// What a new network is to expect. That cannot be changed later, so it must allow for the nodes that are listed.
    pub fn expect_nodes(&self) -> anyhow::Result<Option<usize>> {
        let Some((count, line)) = self.expect_nodes else { return Ok(None) };
        let listed: usize = self.hosts.iter().map(|host| host.wants(NodeRole::Storage)).sum();
        if listed > GROWTH_MAX * count {
            let reason = format!(
                "a network can have {GROWTH_MAX} times `expect_nodes` at most, and {listed} storage nodes are listed"
            );
            return Err(mistake(&self.path, Some(line), reason));
        }
        Ok(Some(count))
    }

    /// Each site's name and number of hosts, in the file's order.
    pub fn sites(&self) -> Vec<(&str, usize)> {
        let sites = self.hosts.chunk_by(|one, next| one.site == next.site);
        sites.map(|hosts| (hosts[0].site.as_str(), hosts.len())).collect()
    }

    fn parse(path: &Path, text: &str) -> Result<Self, Mistake> {
        let line_at = |offset: usize| 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let file: File = toml::from_str(text).map_err(|error| {
            let line = error.span().map(|span| line_at(span.start));
            let quoted = line.and_then(|line| text.lines().nth(line - 1)).unwrap_or_default();
            let reason = hint(quoted, error.message()).unwrap_or(error.message().trim());
            (line, format!("{reason}\n    {:.200}", quoted.trim()))
        })?;
        if let Some(user) = file.ssh_user.as_ref().filter(|user| !is_destination(user.get_ref())) {
            return Err((Some(line_at(user.span().start)), "that is no user's name".to_owned()));
        }
        let expect_nodes = file.expect_nodes.map(|count| (*count.get_ref(), line_at(count.span().start)));
        if let Some((_, line)) =
            expect_nodes.filter(|(count, _)| !(1..=swarmpost_map::NODES_MAX).contains(count))
        {
            return Err((Some(line), format!("`expect_nodes` is 1 to {}", swarmpost_map::NODES_MAX)));
        }
        let mut hosts = Vec::new();
        for (site, lines) in &file.site {
            swarmpost_map::check_site_name(site.get_ref())
                .map_err(|reason| (Some(line_at(site.span().start)), reason.to_owned()))?;
            for (name, given) in lines {
                let ssh = given.ssh.clone().unwrap_or(given.address.0.to_string());
                let program = given.program.as_ref().or(file.program.as_ref());
                let host = Host {
                    line: line_at(name.span().start),
                    name: name.get_ref().clone(),
                    site: site.get_ref().clone(),
                    address: given.address.0,
                    work: given.duty,
                    nodes: given.nodes.unwrap_or(1),
                    directory: given.directory && given.duty != Work::Directory,
                    ssh: match &file.ssh_user {
                        Some(user) if !ssh.contains('@') && is_destination(&ssh) => format!("{user}@{ssh}"),
                        _ => ssh,
                    },
                    port: given.port,
                    public: given.public.map(|public| public.0),
                    metrics: given.metrics.or(file.metrics),
                    program: program.map(|program| path.with_file_name("").join(program)),
                };
                host.check().map_err(|reason| (Some(host.line), reason))?;
                hosts.push(host);
            }
        }
        hosts.sort_by_key(|host| host.line);
        check_apart(&hosts)?;
        check_enough(&hosts)?;
        Ok(Self { path: path.to_owned(), hosts, expect_nodes })
    }
}

impl Host {
    /// How many nodes it is to have in `role`.
    pub fn wants(&self, role: NodeRole) -> usize {
        match role {
            _ if role == self.work.role() => self.nodes,
            NodeRole::Directory => self.directory.into(),
            _ => 0,
        }
    }

    fn check(&self) -> Result<(), String> {
        swarmpost_map::check_host_name(&self.name)?;
        let last_port = u16::MAX - 2 * PORTS;
        Err(if !(1..=NODES_MAX).contains(&self.nodes) {
            format!("`nodes` is 1 to {NODES_MAX}. To remove a host, delete its line")
        } else if self.work == Work::Directory && self.nodes > 1 {
            "a host has one directory node at most".to_owned()
        } else if self.public.is_some() && self.work.role() != NodeRole::Relay {
            "only a relay has a `public` address, since workers dial no other node".to_owned()
        } else if self.port.is_some_and(|port| !(1..=last_port).contains(&port)) {
            format!("`port` is 1 to {last_port}")
        } else if !is_destination(&self.ssh) {
            "`ssh` is a machine's name or address, with `USER@` before it if need be. Options belong in ~/.ssh/config"
                .to_owned()
        } else {
            return Ok(());
        })
    }
}

impl AsRef<Host> for Host {
    fn as_ref(&self) -> &Host {
        self
    }
}

/// Plainer words for slips that TOML reads as something else.
fn hint(line: &str, message: &str) -> Option<&'static str> {
    let (key, value) = line.split_once('=')?;
    let is_unknown_host = message.starts_with("unknown field") && value.trim_start().starts_with('{');
    if is_unknown_host && message.contains("`ssh_user`") {
        Some("a host's line goes under its site's heading, such as [site.nairobi]")
    } else if is_unknown_host && key.contains('.') && !key.contains(['"', '\'']) {
        Some("put a name that has a dot in quotes")
    } else {
        message.starts_with("invalid float").then_some("put an address in quotes")
    }
}

/// ssh may put a name into the commands in its own settings, and would take one with a leading dash for an option.
fn is_destination(text: &str) -> bool {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:".contains(letter);
    text.splitn(2, '@').all(|part| !part.is_empty() && !part.starts_with('-') && part.chars().all(is_plain))
}

/// One machine under two names would pass for two that fail apart, and might see both ends of a message.
fn check_apart(hosts: &[Host]) -> Result<(), Mistake> {
    let mut seen = BTreeMap::new();
    for host in hosts {
        let addresses = [host.address].into_iter().chain(host.public).map(|ip| format!("the address {ip}"));
        for claim in [format!("the name {}", host.name.to_ascii_lowercase())].into_iter().chain(addresses) {
            if let Some(first) = seen.insert(claim.clone(), host).filter(|first| !std::ptr::eq(*first, host))
            {
                return Err((
                    Some(host.line),
                    format!("line {} has {claim} too. A machine has one line", first.line),
                ));
            }
        }
    }
    Ok(())
}

fn check_enough(hosts: &[Host]) -> Result<(), Mistake> {
    let directory = Vec::from_iter(hosts.iter().filter(|host| host.wants(NodeRole::Directory) > 0));
    if let Some(extra) = directory.get(DIRECTORY_NODES_MAX) {
        return Err((Some(extra.line), format!("a directory has at most {DIRECTORY_NODES_MAX} nodes")));
    }
    let with = |work| hosts.iter().filter(|host| host.work == work).count();
    let relays = Duty::ALL.map(|duty| (Work::Relay(duty), RELAY_HOSTS_MIN / Duty::ALL.len()));
    let duties = [(Work::Storage, SWARM_MEMBERS_MIN)].into_iter().chain(relays);
    let needs = duties.map(|(work, least)| (format!("duty = \"{work}\""), least, with(work)));
    let needs = needs.chain([("directory = true".to_owned(), DIRECTORY_NODES_MIN, directory.len())]);
    let lacking = needs.filter(|(_, least, count)| count < least);
    let lacking = lacking.map(|(what, least, count)| format!("{least} hosts with `{what}` (it has {count})"));
    match Vec::from_iter(lacking) {
        lacking if lacking.is_empty() => Ok(()),
        lacking => Err((None, format!("a network needs at least {}", lacking.join(", ")))),
    }
}

fn mistake(path: &Path, line: Option<usize>, reason: impl Display) -> anyhow::Error {
    let line = line.map(|line| format!(", line {line}")).unwrap_or_default();
    Exit::BadInput.because(format!("{}{line}: {reason}", path.display()))
}

impl Work {
    pub fn role(self) -> NodeRole {
        match self {
            Self::Storage => NodeRole::Storage,
            Self::Relay(_) => NodeRole::Relay,
            Self::Directory => NodeRole::Directory,
        }
    }

    pub fn duty(self) -> Option<Duty> {
        if let Self::Relay(duty) = self { Some(duty) } else { None }
    }
}

impl Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(duty) => f.write_str(duty.to_string().split(' ').next().unwrap_or_default()),
            _ => self.role().fmt(f),
        }
    }
}

impl TryFrom<String> for Work {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.trim().to_ascii_lowercase().as_str() {
            "storage" => Ok(Self::Storage),
            "directory" => Ok(Self::Directory),
            other => words::duty(other).map(Self::Relay).map_err(|_| {
                format!("the duty {text:?} is none of storage, read, send, middle and directory")
            }),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let ip = text.trim().parse().ok().map(|ip: IpAddr| ip.to_canonical());
        ip.filter(|ip| !ip.is_unspecified() && !ip.is_multicast() && !ip.is_loopback()).map(Self).ok_or(
            format!(
                "{text:?} is no machine's IP address. A name to log in by goes in `ssh`, and a port in `port`"
            ),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../../deploy/fleet.toml");

    fn parse(text: &str) -> Result<Vec<Host>, Mistake> {
        Inventory::parse(Path::new("ops/fleet.toml"), text).map(|inventory| inventory.hosts)
    }

    #[test]
    fn hosts_come_in_the_files_order_with_its_defaults() {
        let text = EXAMPLE.replace("\"read\" }", "\" Read \", ssh = \"me@gate\", program = \"/arm\" }");
        let hosts = parse(&format!("ssh_user = \"ops\"\nprogram = \"x86\"\n{text}")).unwrap();
        let seen = |host: &Host| (host.line, host.work, host.ssh.clone(), host.program.clone().unwrap());
        assert_eq!(seen(&hosts[0]), (6, Work::Storage, "ops@10.0.1.1".into(), "ops/x86".into()));
        assert_eq!(seen(&hosts[2]), (8, Work::Relay(Duty::Read), "me@gate".into(), "/arm".into()));
        assert_eq!((hosts.len(), hosts[14].site.as_str()), (15, "amman"));
    }

    #[test]
    fn a_file_saved_on_windows_reads_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let (path, text) =
            (folder.path().join("fleet.toml"), format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n")));
        for bytes in [text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(Inventory::read(&path).unwrap().hosts, parse(EXAMPLE).unwrap());
        }
    }

    #[test]
    fn a_mistake_names_its_line() {
        let good = r#"gom-read    = { address = "10.0.2.3", duty = "read" }"#;
        let with = |more: &str| good.replace(" }", &format!(", {more} }}"));
        let cases = [
            (good.replace("\"read\"", "\"raed\""), "none of storage"),
            (good.replace("\"read\"", "“read”"), "“read”"),
            (good.replace("address", "adress"), "adress"),
            (good.replace(", duty = \"read\"", ""), "missing field `duty`"),
            (good.replace("10.0.2.3", "10.0.2.3:7400"), "no machine's IP address"),
            (good.replace("10.0.2.3", "10.0.1.1"), "line 4 has the address 10.0.1.1"),
            (good.replace("10.0.2.3", "::ffff:10.0.1.1"), "line 4 has the address 10.0.1.1"),
            (good.replace("gom-read", "NBO-read"), "line 6 has the name nbo-read"),
            (good.replace("gom-read", "gom-store-1"), "duplicate"),
            (good.replace("gom-read", "\"$(reboot)\""), "a host name has"),
            (good.replace("10.0.2.3", "127.0.0.1"), "no machine's IP address"),
            (good.replace("\"10.0.2.3\"", "10.0.2.3"), "an address in quotes"),
            (good.replace("gom-read", "read.goma.example"), "a dot in quotes"),
            (with("public = \"10.0.1.2\""), "line 5 has the address"),
            (with("nodes = 0"), "delete its line"),
            (with("port = 65535"), "`port`"),
            (with("ssh = \"-oProxyCommand=x\""), "`ssh`"),
            (with("ssh = \"a@b;c\""), "`ssh`"),
            ("metrics = true".to_owned(), "expected a host"),
            ("[site.\"a b\"]".to_owned(), "a site's name"),
        ];
        for (bad, named) in cases {
            let (line, reason) = parse(&EXAMPLE.replace(good, &bad)).unwrap_err();
            assert!(line == Some(13) && reason.contains(named), "{bad}: {line:?}: {reason}");
        }
    }

    #[test]
    fn a_host_above_every_heading_is_told_where_it_goes() {
        let (line, reason) = parse(&EXAMPLE.replace("[site.nairobi]", "")).unwrap_err();
        assert!(line.is_some_and(|line| line < 9) && reason.contains("site's heading"), "{line:?}: {reason}");
    }

    #[test]
    fn a_size_that_no_network_has_is_refused() {
        for count in [0, 6_000_000] {
            let (line, reason) = parse(&format!("\nexpect_nodes = {count}\n{EXAMPLE}")).unwrap_err();
            assert_eq!((line, reason.as_str()), (Some(2), "`expect_nodes` is 1 to 25000"));
        }
    }

    #[test]
    fn a_new_network_must_expect_a_quarter_of_its_storage_nodes() {
        let hosts = EXAMPLE.replace("\"storage\"", "\"storage\", nodes = 10");
        let expected = |count| {
            let text = format!("expect_nodes = {count}\n{hosts}");
            Inventory::parse(Path::new("fleet.toml"), &text).unwrap().expect_nodes()
        };
        assert_eq!(expected(15).unwrap(), Some(15));
        assert!(expected(14).unwrap_err().to_string().starts_with("fleet.toml, line 1: "));
    }

    #[test]
    fn a_file_that_was_cut_short_says_what_it_lacks() {
        let (_, reason) = parse(EXAMPLE.split("[site.amman]").next().unwrap()).unwrap_err();
        assert_eq!(reason, "a network needs at least 5 hosts with `duty = \"storage\"` (it has 4)");
    }
}
