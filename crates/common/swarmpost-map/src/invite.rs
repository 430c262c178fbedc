//! How a worker gets in.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use swarmpost_base::{NetworkId, NodeId, PublicKey, SigningKey, codec};

use crate::web_key::INVITED_WEB_KEYS;
use crate::{Contact, Duty, Extras, FORMAT, Map, Relay, Signers, TextError, text};

const KIND: &str = "invite";
/// Begins an encoded invite. Format 1 began with the signers' epoch, and workers' homes hold it with no version byte.
const MARK: u32 = u32::MAX;

/// All that a new worker needs. As text it is one checksummed line, and a secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invite {
    /// The directory's keys, which every map must trace back to.
    pub signers: Signers,
    /// Guards to ask for the first map.
    pub relays: Vec<InvitedRelay>,
    /// What guards ask for.
    pub pass: Pass,
    /// The network that it is for. An invite of format 1 does not say.
    pub network: Option<NetworkId>,
    /// See [`crate::About::operator`].
    pub operator: Option<PublicKey>,
    /// See [`crate::About::history_start`].
    pub history_start: u64,
    /// See [`crate::About::dns_name`].
    pub dns_name: Option<String>,
    /// See [`Extras`].
    pub extras: Extras,
}

/// A guard that an invite lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitedRelay {
    /// Where workers dial it.
    pub contact: Contact,
    /// See [`Relay::more_addresses`].
    pub more_addresses: Vec<SocketAddr>,
    /// What it guards. An invite of format 1 does not say, but lists only guards.
    pub duty: Option<Duty>,
}

impl Invite {
    /// The most relays that an invite lists.
    pub const RELAYS_MAX: usize = 6;

    /// An invite that lists a few guards of each duty, on hosts and in sites of their own. A middle must meet no worker.
    pub fn new(signers: Signers, map: &Map, pass: Pass) -> Self {
        let mut listed = Vec::<(NodeId, &Relay)>::new();
        for duty in Duty::GUARDS {
            let first = listed.len();
            for _ in 0..Self::RELAYS_MAX / Duty::GUARDS.len() {
                let alike = || listed[first..].iter().map(|(_, other)| *other);
                let free = map.relays_with(duty).filter(|(_, relay)| alike().all(|it| it.host != relay.host));
                // A worker may have only one version of IP.
                let next = free.min_by_key(|(_, relay)| {
                    (!relay.adds_ip_version(alike()), alike().any(|it| it.shares_site(relay)))
                });
                listed.extend(next);
            }
        }
        listed.sort_by_key(|(node, _)| *node);
        let (web_keys, mut extras) =
            (Vec::from_iter(listed.iter().map(|(_, relay)| relay.web_key())), Extras::default());
        if web_keys.iter().any(Option::is_some) {
            extras.set(INVITED_WEB_KEYS, &web_keys);
        }
        let invited = |(_, relay): (_, &Relay)| InvitedRelay {
            contact: relay.contact,
            more_addresses: relay.more_addresses.clone(),
            duty: Some(relay.duty),
        };
        Self {
            signers,
            relays: listed.into_iter().map(invited).collect(),
            pass,
            network: Some(map.network_id()),
            operator: map.about.operator,
            history_start: map.about.history_start(),
            dns_name: map.about.dns_name.clone(),
            extras,
        }
    }
}

impl Serialize for Invite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { signers, relays, pass, network, operator, history_start, dns_name, extras } = self;
        (MARK, (signers, relays, pass, network, operator, history_start, dns_name, extras))
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Invite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, EitherFormat)
    }
}

struct EitherFormat;

impl<'de> Visitor<'de> for EitherFormat {
    type Value = Invite;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an invite")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Invite, A::Error> {
        let short = || de::Error::custom("the invite is cut short");
        let epoch = parts.next_element()?.ok_or_else(short)?;
        if epoch == MARK {
            let (signers, relays, pass, network, operator, history_start, dns_name, extras) =
                parts.next_element()?.ok_or_else(short)?;
            return Ok(Invite { signers, relays, pass, network, operator, history_start, dns_name, extras });
        }
        let (keys, contacts, pass): (_, Vec<_>, _) = parts.next_element()?.ok_or_else(short)?;
        let invited = |contact| InvitedRelay { contact, more_addresses: Vec::new(), duty: None };
        let relays = contacts.into_iter().map(invited).collect();
        Ok(Invite { relays, network: None, ..Invite::new(Signers { epoch, keys }, &Map::default(), pass) })
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(KIND, codec::encode_versioned(FORMAT, self)))
    }
}

impl FromStr for Invite {
    type Err = TextError;

    fn from_str(invite: &str) -> Result<Self, TextError> {
        let invite: Self = text::decode(KIND, &text::find(KIND, invite)?.1)?;
        let usable = !invite.relays.is_empty() && !invite.signers.keys.is_empty();
        usable.then_some(invite).ok_or(TextError::Damaged(KIND))
    }
}

/// The secret in an invite. All workers share it, so it identifies nobody.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(pub [u8; 16]);

impl Pass {
    /// The pass of one epoch. Only the operator's key can work it out, so no node stores it.
    pub fn derive(operator: &SigningKey, epoch: u32) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("swarmpost pass 1");
        let hash = hasher.update(operator.seed()).update(&epoch.to_le_bytes()).finalize();
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// What a worker shows to a relay that it does not know. No other relay accepts it, and it buys only the map.
    pub fn for_relay(&self, relay: PublicKey) -> Self {
        Self::of_digest(&self.digest(), relay)
    }

    pub(crate) fn of_digest(digest: &[u8; 32], relay: PublicKey) -> Self {
        Self(*blake3::keyed_hash(digest, &relay.0).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        blake3::derive_key("swarmpost pass digest 1", &self.0)
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}

/// What nodes hold of a pass: enough to check it, but not to present it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassRecord {
    /// Counts from 1.
    pub epoch: u32,
    /// A hash of the pass.
    pub digest: [u8; 32],
}

impl PassRecord {
    /// The record of [`Pass::derive`].
    pub fn derive(operator: &SigningKey, epoch: u32) -> Self {
        Self { epoch, digest: Pass::derive(operator, epoch).digest() }
    }
}
