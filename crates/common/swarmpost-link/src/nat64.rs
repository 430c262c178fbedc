//! Reaching IPv4 addresses from a network that has only IPv6, through its translator.
//!
//! Phones do this themselves, and a laptop on a phone's hotspot does not. RFC 7050 says how to find the translator's prefix,
//! and RFC 6052 where an IPv4 address goes in it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock;

/// It has only these two addresses, so any IPv6 address that it seems to have is the translator's.
const PROBE_NAME: &str = "ipv4only.arpa:0";
const PROBE_ADDRESSES: [[u8; 4]; 2] = [[192, 0, 0, 170], [192, 0, 0, 171]];
/// For each length of prefix, the bytes that hold the IPv4 address.
const LAYOUTS: [[usize; 4]; 6] =
    [[12, 13, 14, 15], [9, 10, 11, 12], [7, 9, 10, 11], [6, 7, 9, 10], [5, 6, 7, 9], [4, 5, 6, 7]];
/// A look-up costs more than a knock, and the device may change networks.
const KEPT_FOR: Duration = Duration::from_secs(30);

static FOUND: Mutex<Option<(Prefix, Instant)>> = Mutex::new(None);

#[derive(Clone, Copy)]
struct Prefix {
    probe: Ipv6Addr,
    layout: [usize; 4],
}

impl Prefix {
    fn of(probe: IpAddr) -> Option<Self> {
        let IpAddr::V6(probe) = probe else { return None };
        let holds_probe =
            |layout: &[usize; 4]| PROBE_ADDRESSES.contains(&layout.map(|place| probe.octets()[place]));
        Some(Self { probe, layout: LAYOUTS.into_iter().find(holds_probe)? })
    }

    fn around(self, address: Ipv4Addr) -> Ipv6Addr {
        let mut bytes = self.probe.octets();
        self.layout.into_iter().zip(address.octets()).for_each(|(place, byte)| bytes[place] = byte);
        bytes.into()
    }
}

/// Puts the translator's address in place of each IPv4 one, if the network has a translator.
pub async fn translate(addresses: &mut [SocketAddr]) {
    let Some(prefix) = prefix().await else { return };
    for address in addresses {
        if let IpAddr::V4(own) = address.ip() {
            address.set_ip(prefix.around(own).into());
        }
    }
}

async fn prefix() -> Option<Prefix> {
    if let Some((prefix, _)) = lock(&FOUND).filter(|(_, at)| at.elapsed() < KEPT_FOR) {
        return Some(prefix);
    }
    let prefix = tokio::net::lookup_host(PROBE_NAME).await.ok()?.find_map(|found| Prefix::of(found.ip()))?;
    *lock(&FOUND) = Some((prefix, Instant::now()));
    Some(prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_of_prefix_gives_the_standards_example() {
        for (probe, translated) in [
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:c000:0:ab00::", "2001:db8:122:c000:2:2100::"),
            ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
            ("2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"),
            ("64:ff9b::192.0.0.171", "64:ff9b::192.0.2.33"),
        ] {
            let prefix = Prefix::of(probe.parse().unwrap()).unwrap();
            assert_eq!(Ok(prefix.around([192, 0, 2, 33].into())), translated.parse());
        }
        assert!(["192.0.0.170", "2001:db8::1"].iter().all(|it| Prefix::of(it.parse().unwrap()).is_none()));
    }
}
