//! A network namespace whose only way out is a tun device.
//!
//! The namespace has no name, so the kernel removes it with its last process, however that ends.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::{process, thread};

use anyhow::Context;
use keyturn::failure::{Result, failure};
use nix::errno::Errno;
use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{DeviceBuilder, SyncDevice, VIRTIO_NET_HDR_LEN, VirtioNetHdr};

use super::wire::Packet;

/// From the block that is set aside for benchmarks, which no real host has.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(198, 18, 0, 1).to_bits();
/// Packets that the device holds between two visits of the relay.
const DEVICE_QUEUE: u32 = 20_000;
/// The longest run of segments that the kernel hands over as one packet, with its description.
pub const MAX_PACKET: usize = VIRTIO_NET_HDR_LEN + (1 << 16);
/// Ethernet's header, checksum, preamble and gap.
const FRAME_BYTES: usize = 38;
/// The IPv4 and TCP headers of a segment, with timestamps.
const SEGMENT_HEADER_BYTES: usize = 52;

pub struct Machine {
    namespace: File,
    device: SyncDevice,
}

pub fn address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS + index as u32)
}

impl Machine {
    /// A network stack that knows of no connection.
    pub fn boot(index: usize, mtu: u16) -> Result<Self> {
        let boot = move || {
            unshare(CloneFlags::CLONE_NEWNET).map_err(|error| match error {
                Errno::EPERM => failure("not_root", "emulated regions need root, for namespaces"),
                other => anyhow::Error::new(other).context("cannot make a network namespace"),
            })?;
            // With offload nobody computes checksums, and a run of segments is copied in one piece.
            let device = DeviceBuilder::new().offload(true).tx_queue_len(DEVICE_QUEUE).mtu(mtu);
            let device = device.ipv4(address(index), 16, None).build_sync();
            let device = device.context("cannot make a device with /dev/net/tun")?;
            device.set_nonblocking(true)?;
            Ok(Self { namespace: File::open("/proc/thread-self/ns/net")?, device })
        };
        thread::spawn(boot).join().expect("booting does not panic")
    }

    /// Moves this thread here, with the threads and processes that it starts from now on.
    pub fn enter(&self) -> Result<()> {
        setns(&self.namespace, CloneFlags::CLONE_NEWNET).context("cannot enter a namespace")
    }

    pub fn namespace_file(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.namespace.as_raw_fd()).into()
    }

    /// The next IPv4 packet that it has sent, and the index of the machine that it is for.
    pub fn take(&self, buffer: &mut [u8]) -> io::Result<Option<(usize, Packet)>> {
        loop {
            let length = match self.device.recv(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                length => length?,
            };
            if let Some(addressed) = parse(&buffer[..length]) {
                return Ok(Some(addressed));
            }
        }
    }

    pub fn give(&self, packet: &Packet) -> io::Result<()> {
        self.device.send(&packet.bytes).map(drop)
    }
}

fn parse(bytes: &[u8]) -> Option<(usize, Packet)> {
    let ip = bytes.get(VIRTIO_NET_HDR_LEN..).filter(|ip| ip.len() >= 20 && ip[0] >> 4 == 4)?;
    let to = u32::from_be_bytes(*ip[16..].first_chunk()?).checked_sub(FIRST_ADDRESS)?;
    let segments = match VirtioNetHdr::decode(bytes).ok()?.gso_size {
        0 => 1,
        size => ip.len().saturating_sub(SEGMENT_HEADER_BYTES).div_ceil(size.into()).max(1),
    };
    let link_bytes = ip.len() + segments * FRAME_BYTES + (segments - 1) * SEGMENT_HEADER_BYTES;
    Some((to as usize, Packet { bytes: bytes.to_vec(), link_bytes }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_segments_pays_for_every_header() {
        let mut bytes = vec![0; VIRTIO_NET_HDR_LEN + SEGMENT_HEADER_BYTES + 3 * 1448];
        VirtioNetHdr { gso_size: 1448, ..VirtioNetHdr::default() }.encode(&mut bytes).unwrap();
        assert!(parse(&bytes).is_none(), "it is not IPv4 yet");
        bytes[VIRTIO_NET_HDR_LEN] = 0x45;
        bytes[VIRTIO_NET_HDR_LEN + 16..][..4].copy_from_slice(&address(300).octets());
        let (to, packet) = parse(&bytes).unwrap();
        assert_eq!((to, packet.link_bytes), (300, 3 * 1538));
    }
}
