//! The fields of a TCP segment in an IPv4 packet.

use std::net::Ipv4Addr;

const MIN_HEADER_LENGTH: usize = 20;
const TCP_PROTOCOL: u8 = 6;
const SYN_FLAG: u8 = 0x02;
const IP_CHECKSUM_OFFSET: usize = 10;
const TCP_CHECKSUM_OFFSET: usize = 16;
/// The source address, and then the destination address.
const ADDRESS_RANGE: std::ops::Range<usize> = 12..20;

pub(super) struct Packet {
    bytes: Vec<u8>,
    /// The offset of the TCP header.
    tcp_offset: usize,
}

impl Packet {
    /// `None` unless `bytes` is an IPv4 packet with a TCP header.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let tcp_offset = usize::from(bytes.first()? & 0x0f) * 4;
        let has_headers = tcp_offset >= MIN_HEADER_LENGTH && bytes.len() >= tcp_offset + MIN_HEADER_LENGTH;
        (has_headers && bytes[0] >> 4 == 4 && bytes[9] == TCP_PROTOCOL)
            .then(|| Self { bytes: bytes.to_vec(), tcp_offset })
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// The length with all headers.
    pub fn length(&self) -> usize {
        self.bytes.len()
    }

    pub fn destination(&self) -> Ipv4Addr {
        self.read_field::<4>(ADDRESS_RANGE.start + 4).into()
    }

    /// The source port and the destination port.
    pub fn ports(&self) -> [u16; 2] {
        [0, 2].map(|offset| u16::from_be_bytes(self.read_field(self.tcp_offset + offset)))
    }

    pub fn is_syn(&self) -> bool {
        self.bytes[self.tcp_offset + 13] & SYN_FLAG != 0
    }

    /// The sequence number of the first byte of the payload.
    pub fn payload_start(&self) -> u32 {
        u32::from_be_bytes(self.read_field(self.tcp_offset + 4)).wrapping_add(self.is_syn().into())
    }

    pub fn payload_length(&self) -> u32 {
        let header_length = usize::from(self.bytes[self.tcp_offset + 12] >> 4) * 4;
        self.bytes.len().saturating_sub(self.tcp_offset + header_length) as u32
    }

    /// Replaces both addresses, and updates both checksums as in RFC 1624.
    pub fn set_addresses(&mut self, source: Ipv4Addr, destination: Ipv4Addr) {
        let removed_sum: u32 = self.list_address_words().map(|word| u32::from(!word)).sum();
        self.bytes[ADDRESS_RANGE].copy_from_slice([source.octets(), destination.octets()].as_flattened());
        let added_sum: u32 = self.list_address_words().map(u32::from).sum();
        for offset in [IP_CHECKSUM_OFFSET, self.tcp_offset + TCP_CHECKSUM_OFFSET] {
            let mut sum = u32::from(!u16::from_be_bytes(self.read_field(offset))) + removed_sum + added_sum;
            while sum > 0xffff {
                sum = (sum & 0xffff) + (sum >> 16);
            }
            self.bytes[offset..offset + 2].copy_from_slice(&(!(sum as u16)).to_be_bytes());
        }
    }

    fn list_address_words(&self) -> impl Iterator<Item = u16> {
        ADDRESS_RANGE.step_by(2).map(|offset| u16::from_be_bytes(self.read_field(offset)))
    }

    fn read_field<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        std::array::from_fn(|index| self.bytes[offset + index])
    }
}

#[cfg(test)]
pub(super) fn build_packet(
    destination: Ipv4Addr,
    ports: [u16; 2],
    is_syn: bool,
    sequence_number: u32,
    length: usize,
) -> Vec<u8> {
    let mut bytes = vec![0; length];
    (bytes[0], bytes[9], bytes[32], bytes[33]) = (0x45, TCP_PROTOCOL, 0x50, u8::from(is_syn) * SYN_FLAG);
    bytes[16..20].copy_from_slice(&destination.octets());
    bytes[20..24].copy_from_slice(ports.map(u16::to_be_bytes).as_flattened());
    bytes[24..28].copy_from_slice(&sequence_number.to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ones' complement sum that a receiver verifies.
    fn sum_words(bytes: &[u8]) -> u32 {
        bytes.chunks(2).map(|pair| u32::from(u16::from_be_bytes([pair[0], pair[1]]))).sum::<u32>() % 0xffff
    }

    proptest::proptest! {
        #[test]
        fn new_addresses_preserve_both_checksums(addresses: [u32; 3], checksums: [[u8; 2]; 2]) {
            let mut bytes = build_packet(addresses[0].into(), [1, 2], false, 3, 60);
            bytes[10..12].copy_from_slice(&checksums[0]);
            bytes[36..38].copy_from_slice(&checksums[1]);
            let mut packet = Packet::parse(&bytes).unwrap();
            packet.set_addresses(addresses[1].into(), addresses[2].into());
            assert_eq!(packet.destination(), Ipv4Addr::from(addresses[2]));
            let actual = packet.into_bytes();
            for range in [0..20, 12..60] {
                assert_eq!(sum_words(&actual[range.clone()]), sum_words(&bytes[range]));
            }
        }
    }
}
