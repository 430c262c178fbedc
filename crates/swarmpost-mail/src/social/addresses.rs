//! The network that a device is on, and addresses as it reads and shows them.
//!
//! An address has two forms, with and without a check of its network. Programs compare addresses as text, so a device
//! shows each in the form in which it first met it.

use rusqlite::TransactionState;
use swarmpost_base::NetworkId;
use swarmpost_envelope::{Address, WrittenAddress};
use swarmpost_map::{Invite, WorkerMap};

use super::InputError;
use crate::{Error, Result, Tx};

const MAP: &str = "map";
/// For a device whose invite does not name its network. Reading the whole map for each address would be slow.
const NETWORK: &str = "network";

impl Tx<'_> {
    /// The stored map's bytes. Any relay can replace a damaged map, so that counts as none.
    pub fn stored_map(&self) -> Result<Option<Vec<u8>>> {
        match self.setting(MAP) {
            Err(Error::Damaged(_)) => Ok(None),
            stored => stored,
        }
    }

    /// Keeps a map for the next run.
    pub fn store_map(&self, map: &WorkerMap) -> Result<()> {
        self.set_setting(NETWORK, &map.network_id())?;
        self.set_setting(MAP, &map.to_bytes())
    }

    /// Whether `invite` is for this device's network. `None` if it takes a map to tell.
    pub fn is_own_network(&self, invite: &Invite) -> Result<Option<bool>> {
        let ours = self.invite()?.signers.keys;
        let shares_a_key = invite.signers.keys.iter().any(|key| ours.contains(key));
        Ok(self
            .network()?
            .zip(invite.network)
            .map(|(ours, theirs)| ours == theirs)
            .or(shares_a_key.then_some(true)))
    }

    /// An address as this device shows it.
    pub fn address_text(&self, address: &Address) -> Result<String> {
        let network = if self.is_written_with_check(address)? { self.network()? } else { None };
        Ok(address.written(network).to_string())
    }

    /// The address that the worker gives out.
    pub fn own_address_text(&self) -> Result<String> {
        self.address_text(&self.identity().address())
    }

    /// Gives a new store its invite. Its owner's address has a check from then on, if the invite names its network.
    pub fn join(&self, invite: &Invite) -> Result<()> {
        self.set_invite(invite)?;
        invite.network.map_or(Ok(()), |_| self.write_with_check_if_new(&self.identity().address()))
    }

    /// Takes an address that the worker typed.
    pub(super) fn accept_address(&self, written: WrittenAddress) -> Result<Address> {
        if self.network()?.is_some_and(|ours| written.is_foreign(ours)) {
            return Err(InputError::ForeignAddress.into());
        }
        // A look-up that only reads must not wait for the store's write lock.
        if written.has_check() && self.db.sql().transaction_state(None::<&str>)? == TransactionState::Write {
            self.write_with_check_if_new(&written.address)?;
        }
        Ok(written.address)
    }

    pub(crate) fn is_written_with_check(&self, address: &Address) -> Result<bool> {
        self.value("SELECT EXISTS (SELECT 1 FROM checked_addresses WHERE key = ?)", [address.as_bytes()])
    }

    pub(crate) fn write_with_check_if_new(&self, address: &Address) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO checked_addresses SELECT ?1
                   WHERE NOT EXISTS (SELECT 1 FROM conversations WHERE key = ?1)
                   AND NOT EXISTS (SELECT 1 FROM sequences WHERE outgoing = 0 AND sender = ?1)";
        self.execute(sql, [address.as_bytes()]).map(drop)
    }

    fn network(&self) -> Result<Option<NetworkId>> {
        Ok(match self.invite()?.network {
            None => self.setting(NETWORK)?.flatten(),
            named => named,
        })
    }

    /// Version 0.1.0 kept the network only inside the map.
    pub(crate) fn note_network_of_stored_map(&self) -> Result<()> {
        let map = self.stored_map()?.and_then(|bytes| WorkerMap::from_bytes(&bytes).ok());
        map.map_or(Ok(()), |map| self.store_map(&map))
    }
}
