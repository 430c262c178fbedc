//! Which machine runs which nodes and workers, and where each listens.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::system_random;
use swarmpost_map::NodeRole;

use super::Fleet;

/// The machines of a run. One machine that does everything is the usual case.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machines {
    addresses: Vec<IpAddr>,
    /// The checker listens here, and each machine's nodes on the ports above.
    first_port: u16,
    pub checker: usize,
    directory: Vec<usize>,
    relays: Vec<usize>,
    nodes: Vec<usize>,
    pub workers: Vec<usize>,
}

impl Machines {
    /// This machine alone, on a loopback address of its own, so that runs beside it never want its ports.
    pub fn local(nodes: usize) -> Result<Self> {
        let mut random = system_random();
        for _ in 0..20 {
            let address = Ipv4Addr::new(
                127,
                random.random_range(64..255),
                random.random(),
                random.random_range(1..255),
            );
            let first_port: u16 = random.random_range(2000..12_000);
            let is_free =
                |port| TcpListener::bind((address, port)).is_ok() && UdpSocket::bind((address, port)).is_ok();
            if (first_port..).take(nodes + 1).all(is_free) {
                let addresses = vec![address.into()];
                return Ok(Self {
                    addresses,
                    first_port,
                    checker: 0,
                    directory: vec![0],
                    relays: vec![0],
                    nodes: vec![0],
                    workers: vec![0],
                });
            }
        }
        bail!("found no {} free ports in a row", nodes + 1)
    }

    /// Reads one line for each machine: its name or address, then any of `check`, `directory`, `relays`, `nodes` and `workers`.
    pub fn parse(text: &str, first_port: u16) -> Result<Self> {
        let (mut addresses, mut check, mut directory, mut relays, mut nodes, mut workers) =
            <(Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
        for line in text.lines().map(|line| line.split('#').next().unwrap_or_default()) {
            let mut words = line.split_whitespace();
            let Some(name) = words.next() else { continue };
            for duty in words {
                match duty {
                    "check" => &mut check,
                    "directory" => &mut directory,
                    "relays" => &mut relays,
                    "nodes" => &mut nodes,
                    "workers" => &mut workers,
                    _ => bail!("{duty:?} is not check, directory, relays, nodes or workers"),
                }
                .push(addresses.len());
            }
            let mut found =
                (name, 0).to_socket_addrs().with_context(|| format!("cannot look {name:?} up"))?;
            addresses.push(
                found
                    .find(SocketAddr::is_ipv4)
                    .with_context(|| format!("{name:?} has no IPv4 address"))?
                    .ip(),
            );
        }
        ensure!(check.len() == 1, "exactly one machine must `check`");
        ensure!(
            !nodes.is_empty() && !workers.is_empty(),
            "one machine at least must run `nodes`, and one `workers`"
        );
        if directory.is_empty() {
            directory.clone_from(&nodes);
        }
        Ok(Self { addresses, first_port, checker: check[0], directory, relays, nodes, workers })
    }

    pub fn count(&self) -> usize {
        self.addresses.len()
    }

    pub fn address(&self, machine: usize) -> IpAddr {
        self.addresses[machine]
    }

    pub fn checker_address(&self) -> SocketAddr {
        SocketAddr::new(self.addresses[self.checker], self.first_port)
    }

    /// Each node's machine and address. A host is never split between machines.
    pub fn place(&self, fleet: &Fleet) -> Result<Vec<(usize, SocketAddr)>> {
        let mut last_ports = vec![self.first_port; self.count()];
        let place = |(index, node): (usize, &super::PlannedNode)| {
            let machine = match node.role {
                NodeRole::Directory => self.directory[index % self.directory.len()],
                NodeRole::Relay if !self.relays.is_empty() => self.relays[node.host % self.relays.len()],
                NodeRole::Relay | NodeRole::Storage => self.nodes[node.host % self.nodes.len()],
            };
            last_ports[machine] =
                last_ports[machine].checked_add(1).context("a machine has run out of ports")?;
            Ok((machine, SocketAddr::new(self.addresses[machine], last_ports[machine])))
        };
        fleet.nodes.iter().enumerate().map(place).collect()
    }

    /// The workers, of `count` in all, that `machine` runs.
    pub fn workers_of(&self, machine: usize, count: usize) -> Vec<usize> {
        (0..count).filter(|worker| self.workers[worker % self.workers.len()] == machine).collect()
    }

    /// Where to listen so as to be reached at `address`. Loopback "machines" share one kernel, so each keeps to its own.
    pub fn listen_address(address: SocketAddr) -> SocketAddr {
        if address.ip().is_loopback() { address } else { (Ipv4Addr::UNSPECIFIED, address.port()).into() }
    }
}
