//! Parity for a link's first answer and a backlog's end, so that a lost packet does not cost a long round trip. In between,
//! it is sent again while later ones keep the link busy.
//!
//! It is the XOR of a few sealed packets, in a datagram beside QUIC. QUIC checks a mended packet like any other.

use std::collections::VecDeque;

use bytes::BytesMut;

/// The start of a long header, with no version that QUIC has.
const MARK: [u8; 2] = [0xc1, 0xff];
/// How many packets are covered at first, which is the newest 50 of most mailboxes and a backlog's marks, and by each datagram.
const COVERED_PACKETS: usize = 30;
const ROW_PACKETS: usize = 10;
/// The mark, the XOR of the packets' lengths, their number, and the last two bytes of each.
pub const HEADER_BYTES: usize = 5 + 2 * ROW_PACKETS;
/// A worker keeps its last few packets.
const KEPT_PACKETS: usize = 3 * ROW_PACKETS;

/// The guard's end.
#[derive(Default)]
pub struct Parity {
    /// `None` until it has begun, which it does once.
    packets_left: Option<usize>,
    is_near_end: bool,
    names: Vec<u8>,
    sum: Sum,
}

/// The worker's end.
#[derive(Default)]
pub struct Mender {
    kept: VecDeque<Vec<u8>>,
}

#[derive(Default)]
struct Sum {
    len: u16,
    bytes: Vec<u8>,
}

impl Sum {
    fn add(&mut self, packet: &[u8]) {
        self.len ^= packet.len() as u16;
        self.bytes.resize(self.bytes.len().max(packet.len()), 0);
        self.bytes.iter_mut().zip(packet).for_each(|(sum, byte)| *sum ^= byte);
    }
}

impl Parity {
    /// Has the next packets covered, unless some have been.
    pub fn begin(&mut self) {
        self.packets_left.get_or_insert(COVERED_PACKETS);
    }

    /// Has all packets covered while a backlog `is_near_end`. Gives the datagram of a row that is left short.
    pub fn set_near_end(&mut self, is_near_end: bool) -> Option<Vec<u8>> {
        let has_ended = std::mem::replace(&mut self.is_near_end, is_near_end) && !is_near_end;
        (!self.names.is_empty() && (has_ended || !self.is_on())).then(|| self.end_row())
    }

    /// Whether the next packet is to be covered.
    pub fn is_on(&self) -> bool {
        self.packets_left > Some(0) || self.is_near_end
    }

    /// Takes a packet that has left, and gives the datagram that is to follow it, of `bytes_max` at most.
    pub fn cover(&mut self, packet: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
        if !self.is_on() || HEADER_BYTES + packet.len() > bytes_max {
            return None;
        }
        self.packets_left = self.packets_left.map(|left| left.saturating_sub(1));
        self.names.extend(packet.last_chunk::<2>()?);
        self.sum.add(packet);
        (self.names.len() == 2 * ROW_PACKETS).then(|| self.end_row())
    }

    fn end_row(&mut self) -> Vec<u8> {
        let (names, sum) = (std::mem::take(&mut self.names), std::mem::take(&mut self.sum));
        [&MARK[..], &sum.len.to_le_bytes(), &[(names.len() / 2) as u8], &names, &sum.bytes].concat()
    }
}

impl Mender {
    /// What QUIC is to get for a datagram: itself, or for parity the one packet of its row that has not come.
    pub fn pass(&mut self, datagram: BytesMut) -> Option<BytesMut> {
        if let Some(parity) = datagram.strip_prefix(&MARK) {
            return self.mend(parity);
        }
        let is_full = self.kept.len() == KEPT_PACKETS;
        let mut copy = self.kept.pop_back_if(|_| is_full).unwrap_or_default();
        datagram[..].clone_into(&mut copy);
        self.kept.push_front(copy);
        Some(datagram)
    }

    fn mend(&self, parity: &[u8]) -> Option<BytesMut> {
        let (&[low, high, count], rest) = parity.split_first_chunk()?;
        let (names, bytes) = rest.split_at_checked(2 * usize::from(count))?;
        let find = |name| self.kept.iter().find(|packet| packet.ends_with(name));
        let found = Vec::from_iter(names.chunks(2).take(ROW_PACKETS).filter_map(find));
        if found.len() + 1 != usize::from(count) {
            return None;
        }
        let mut sum = Sum { len: u16::from_le_bytes([low, high]), bytes: bytes.to_vec() };
        found.into_iter().for_each(|packet| sum.add(packet));
        sum.bytes.get(..sum.len.into()).map(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row() -> (Vec<Vec<u8>>, Vec<u8>) {
        let packets = Vec::from_iter((0..ROW_PACKETS).map(|n| vec![n as u8 + 1; 1175 - 120 * n]));
        let mut parity = Parity::default();
        parity.begin();
        assert_eq!(parity.cover(&[9; 1176], 1200), None);
        let datagram = packets.iter().find_map(|packet| parity.cover(packet, 1200)).unwrap();
        assert_eq!(datagram.len(), 1200);
        (packets, datagram)
    }

    fn after_losing(lost: &[usize]) -> Mender {
        let mut mender = Mender::default();
        for (_, packet) in row().0.iter().enumerate().filter(|(place, _)| !lost.contains(place)) {
            assert_eq!(mender.pass(packet[..].into()).unwrap(), packet);
        }
        mender
    }

    #[test]
    fn one_lost_packet_of_a_row_is_mended_and_nothing_else_is_made_up() {
        let (packets, datagram) = row();
        let mended = |lost: &[usize]| after_losing(lost).pass(datagram[..].into());
        (0..ROW_PACKETS).for_each(|lost| assert_eq!(mended(&[lost]).unwrap(), packets[lost]));
        assert_eq!((mended(&[]), mended(&[1, 2])), (None, None));
    }

    #[test]
    fn a_short_last_row_is_mended_however_much_came_before() {
        let ((packets, _), mut parity, mut mender) = (row(), Parity::default(), Mender::default());
        (0..200).for_each(|_| drop(mender.pass([0; 1200][..].into())));
        assert_eq!(parity.set_near_end(true), None);
        assert!(packets[..3].iter().all(|packet| parity.cover(packet, 1200).is_none()));
        let datagram = parity.set_near_end(false).unwrap();
        [0, 2].into_iter().for_each(|place| drop(mender.pass(packets[place][..].into())));
        assert_eq!(mender.pass(datagram[..].into()).unwrap(), packets[1]);
        assert!(!parity.is_on());
    }

    #[test]
    fn parity_that_is_cut_short_gives_nothing() {
        let ((_, datagram), mut mender) = (row(), after_losing(&[0]));
        assert!((MARK.len()..datagram.len()).all(|len| mender.pass(datagram[..len].into()).is_none()));
    }
}
