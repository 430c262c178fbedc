//! The network that a device is on, and addresses as it reads and shows them.
//!
//! An address has two forms, with and without a check of its network. Programs compare addresses as text, so a device
//! shows each in the form in which it first met it.

use swarmpost_base::NetworkId;
use swarmpost_envelope::{Address, WrittenAddress};
use swarmpost_map::{Invite, WorkerMap};
use swarmpost_store::Setting;

use crate::input_error::InputError;
use crate::{Error, Result, Tx};

const MAP: Setting<Vec<u8>> = Setting::new("map");
/// For a device whose invite does not name its network. Reading the whole map for each address would be slow.
const NETWORK: Setting<Option<NetworkId>> = Setting::new("network");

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
        Ok(address.written(self.network_to_write(address)?).to_string())
    }

    /// The address that the worker gives out.
    pub fn own_address_text(&self) -> Result<String> {
        self.address_text(&self.identity().address())
    }

    /// Takes an address that the worker typed.
    pub(crate) fn accept_address(&self, written: WrittenAddress) -> Result<Address> {
        if self.network()?.is_some_and(|ours| written.is_foreign(ours)) {
            return Err(InputError::ForeignAddress.into());
        }
        if !written.has_check() && self.is_writing()? {
            self.write_plainly_if_new(&written.address)?;
        }
        Ok(written.address)
    }

    /// A look-up that only reads must not wait for the store's write lock.
    pub(crate) fn is_writing(&self) -> Result<bool> {
        Ok(self.db.is_writing()?)
    }

    pub(crate) fn is_written_with_check(&self, address: &Address) -> Result<bool> {
        Ok(self.network_to_write(address)?.is_some())
    }

    pub(crate) fn write_plainly_if_new(&self, address: &Address) -> Result<()> {
        Ok(self.db.plain_addresses().add_if_new(&address.0)?)
    }

    /// A home whose invite names no network has shown only plain addresses so far, its own among them.
    pub(crate) fn keep_known_addresses_plain(&self) -> Result<()> {
        Ok(self.db.plain_addresses().add_all_known(&self.identity().address().0)?)
    }

    /// Someone who is known only from a group's list is taken to write theirs as this worker does.
    fn network_to_write(&self, address: &Address) -> Result<Option<NetworkId>> {
        let is_plain = self.db.plain_addresses().contains(&address.0, &self.identity().address().0)?;
        if is_plain { Ok(None) } else { self.network() }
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
