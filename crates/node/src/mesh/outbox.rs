//! What waits to be written to one link.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, Bytes};

use super::frame::{Encoded, Kind};
use super::limits::PIECE_BYTES;

/// The most frames that share one write.
const GROUP: usize = 16;
/// The most plaintext that one write takes, so that a stalled link holds little ciphertext.
const GROUP_BYTES: usize = 64 << 10;

/// Two queues, each in order. Bulk messages go out only while no other waits.
#[derive(Default)]
pub struct Outbox {
    urgent: Queue,
    bulk: Queue,
}

#[derive(Default)]
struct Queue {
    items: VecDeque<Bytes>,
    bytes: usize,
}

impl Outbox {
    /// Takes the message unless its queue already holds `limit` bytes.
    pub fn push(&mut self, message: &Encoded, limit: usize) -> bool {
        let queue = if message.bulk { &mut self.bulk } else { &mut self.urgent };
        let has_room = queue.bytes + queue.items.len() * size_of::<[Bytes; 2]>() < limit;
        if has_room {
            queue.bytes += message.bytes.len();
            queue.items.push_back(message.bytes.clone());
        }
        has_room
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.items.is_empty() && self.bulk.items.is_empty()
    }

    pub fn bulk_bytes(&self) -> usize {
        self.bulk.bytes
    }

    /// Hands the next frames to `sink`, which must take all that it is given. Past the first, they
    /// stop at `enough` bytes.
    pub fn write_next(&mut self, sink: &mut impl Write, enough: usize) -> io::Result<()> {
        if !self.urgent.items.is_empty() {
            let (mut slices, mut room) = ([IoSlice::new(&[]); GROUP], GROUP_BYTES);
            for (slice, frame) in slices.iter_mut().zip(&self.urgent.items) {
                *slice = IoSlice::new(&frame[..frame.len().min(room)]);
                room -= slice.len();
                if GROUP_BYTES - room >= enough {
                    break;
                }
            }
            let written = sink.write_vectored(&slices[..self.urgent.items.len().min(GROUP)])?;
            self.urgent.advance(written);
        } else if let Some(rest) = self.bulk.items.front() {
            let piece = &rest[..rest.len().min(PIECE_BYTES)];
            let kind = if piece.len() == rest.len() { Kind::LastPiece } else { Kind::Piece };
            let (head, length) = (kind.head(piece.len()), piece.len());
            let written = sink.write_vectored(&[IoSlice::new(&head), IoSlice::new(piece)])?;
            assert_eq!(written, head.len() + length, "the sink takes a whole piece");
            self.bulk.advance(length);
        }
        Ok(())
    }
}

impl Queue {
    fn advance(&mut self, mut bytes: usize) {
        self.bytes -= bytes;
        while let Some(front) = self.items.front_mut() {
            if front.len() > bytes {
                return front.advance(bytes);
            }
            bytes -= front.len();
            self.items.pop_front();
        }
        self.items.shrink_to(GROUP);
    }
}
