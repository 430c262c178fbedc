//! Linking a device. The new one makes an identity for one use, and shows a **code**: its address, and a secret. The old
//! one mails the worker's keys there, with that secret.

use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, codec};
use swarmpost_envelope::{Address, Identity};
use swarmpost_group::account::{Fact, Presence};
use swarmpost_store::Setting;
use swarmpost_wire::lock::Rank;

use super::{DeviceError, Devices};
use crate::Result;
use crate::social::{InputError, StaffError, TaskName, Urgency};

const PREFIX: &str = "LINK";
/// The codes that have yet to be answered, each with the key that was in force when it was given.
const ASKED: Setting<Vec<(Code, PublicKey)>> = Setting::new("links asked");
const GRANT: Setting<Grant> = Setting::new("grant");

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Code {
    address: [u8; 32],
    /// A storage node sees the address, and could otherwise hand the new device an identity of its own.
    secret: [u8; 10],
    /// The start of a hash of the network's ID, or zeros if the invite has none.
    network: [u8; 1],
}

/// All that makes a device the worker's. It has the phrase only if that is the key itself, as it was up to 0.4.0.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    /// The worker.
    pub identity: Identity,
    secret: [u8; 10],
    device: [u8; 8],
    seeds: Vec<[u8; 32]>,
    rank: Rank,
}

impl Code {
    pub(super) fn text(&self) -> String {
        let bytes = codec::encode(self);
        let letters = BASE32_NOPAD.encode(&[&bytes[..], &check(&bytes)].concat());
        letters
            .as_bytes()
            .chunks(5)
            .fold(PREFIX.to_owned(), |all, some| all + "-" + &String::from_utf8_lossy(some))
    }

    /// Ignores case, spaces and punctuation, and takes a digit that is not in the alphabet for the letter like it.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let letters =
            String::from_iter(text.chars().filter(|c| c.is_alphanumeric()).take(200)).to_uppercase();
        let letters = letters.replace('0', "O").replace('1', "I").replace('8', "B");
        let bytes = BASE32_NOPAD.decode(letters.strip_prefix(PREFIX)?.as_bytes()).ok()?;
        let (bytes, sum) = bytes.split_last_chunk()?;
        codec::decode(bytes)
            .ok()
            .filter(|it: &Self| *sum == check(bytes) && it.address().sealing_key().is_some())
    }

    fn address(&self) -> Address {
        Address(PublicKey(self.address))
    }

    fn device(&self) -> [u8; 8] {
        *blake3::derive_key("swarmpost 5 linked device", &self.secret)
            .first_chunk()
            .expect("a hash has 32 bytes")
    }
}

fn check(bytes: &[u8]) -> [u8; 3] {
    *blake3::derive_key("swarmpost 5 link code", bytes).first_chunk().expect("a hash has 32 bytes")
}

impl Devices<'_> {
    /// For a store that only waits to be linked: what to give the other device.
    pub fn code(self) -> Result<String> {
        Ok(self.own_code()?.text())
    }

    /// That device's answer, once it has come.
    pub fn grant(self) -> Result<Option<Grant>> {
        self.0.setting(GRANT)
    }

    pub(crate) fn hear_grant(self, from: Address, grant: &Grant) -> Result<()> {
        let is_answer = grant.secret == self.own_code()?.secret && from == grant.identity.address();
        if is_answer && self.grant()?.is_none() { self.0.set_setting(GRANT, grant) } else { Ok(()) }
    }

    /// Starts a new store from a grant.
    pub fn note_linked(self, grant: &Grant) -> Result<()> {
        self.0.locks().take_granted(grant.seeds.clone(), grant.rank)?;
        self.await_history()?;
        self.0.groups().note_new_device(Some(grant.device))
    }

    /// Gives the device that shows `code` the worker's keys. It can then do all that this one can without the phrase.
    pub fn link(self, code: &str) -> Result<()> {
        let (tx, code) = (self.0, Code::parse(code).ok_or(DeviceError::BadCode)?);
        let networks = [code.network, self.own_code()?.network];
        if networks[0] != networks[1] && !networks.contains(&[0]) {
            return Err(DeviceError::OtherNetwork.into());
        }
        tx.check_access()?;
        match tx.locks().own_lock()? {
            // A device without the phrase could otherwise lock the mailbox against it.
            None if self.withholds_phrase() && tx.identity().account().is_some() => tx.pin_phrase()?,
            Some(_) if !tx.is_lock_open()? && !tx.is_phrase_pinned()? => {
                return Err(InputError::from(StaffError::Taken).into());
            }
            _ => tx.check_lock()?,
        }
        let (mut asked, key) = (tx.setting(ASKED)?.unwrap_or_default(), self.key()?);
        if asked.contains(&(code, key)) {
            return Ok(());
        }
        asked.push((code, key));
        tx.set_setting(ASKED, &asked)?;
        let (id, now) = (code.device(), tx.wall());
        tx.share([Fact::Presence(Presence { key, id, seen_at: now, added_at: now })])?;
        tx.timers().list_all()?;
        self.owe_history(id).and_then(|()| self.review())
    }

    /// Gives a link up, unless its keys have been queued. Returns whether it has.
    pub fn cancel_link(self, code: &str) -> Result<bool> {
        let (tx, code) = (self.0, Code::parse(code));
        let mut asked = tx.setting(ASKED)?.unwrap_or_default();
        let was_waiting = asked.extract_if(.., |(it, _)| Some(*it) == code).count() > 0;
        if asked.is_empty() {
            tx.db.remove_setting(ASKED)?
        } else {
            tx.set_setting(ASKED, &asked)?
        }
        Ok(was_waiting && !tx.groups().has_unsent_grant()?)
    }

    /// Whether a link waits for the lock, the list or the history. They go first, so that the new device finds them.
    pub fn is_linking(self) -> Result<bool> {
        Ok(self.0.setting(ASKED)?.is_some())
    }

    /// Takes the links that wait as far as they can go. The list `is_written` if it has no request to make.
    pub(crate) fn tend_links(self, is_list_written: bool) -> Result<Option<(TaskName, Urgency)>> {
        let tx = self.0;
        let Some(asked) = tx.setting(ASKED)? else { return Ok(None) };
        if tx.is_lock_open()? {
            return Ok(None);
        }
        if self.has_peers()? && (!self.withholds_phrase() || tx.is_phrase_pinned()?) {
            if self.owes_copies()? || !is_list_written {
                return Ok(self.owes_copies()?.then_some((TaskName::WriteCopies, Urgency::Plain)));
            }
            let identity = tx.identity().without_phrase().unwrap_or_else(|| tx.identity().clone());
            let (key, rank) = (self.key()?, tx.locks().own_lock()?.map(|it| it.rank()).unwrap_or_default());
            // A sign-out since then was meant for that device too.
            for (code, _) in asked.into_iter().filter(|(_, then)| *then == key) {
                let (identity, seeds) = (identity.clone(), tx.locks().seeds()?);
                let grant = Grant { identity, secret: code.secret, device: code.device(), seeds, rank };
                tx.groups().send_grant(code.address(), grant)?;
            }
        }
        Ok(tx.db.remove_setting(ASKED).map(|()| None)?)
    }

    fn withholds_phrase(self) -> bool {
        self.0.identity().without_phrase().is_some()
    }

    fn own_code(self) -> Result<Code> {
        let me = self.0.identity();
        let secret =
            *me.derive_secret("swarmpost 5 link secret", &[]).first_chunk().expect("it has 32 bytes");
        let network = self.0.invite()?.network.map_or(0, |id| check(&codec::encode(&id))[0].max(1));
        Ok(Code { address: me.address().0.0, secret, network: [network] })
    }
}
