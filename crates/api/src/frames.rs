//! Binary streams: each item is its length in four bytes, little-endian, and then its encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Rejection, decode, encode};

use crate::limits::MAX_FRAME_BYTES;

const PREFIX_BYTES: usize = 4;

/// What goes in front of an item whose encoding has `length` bytes.
pub fn prefix(length: usize) -> [u8; PREFIX_BYTES] {
    u32::try_from(length).expect("no item comes near 4 GiB").to_le_bytes()
}

pub fn frame(item: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&([0_u8; PREFIX_BYTES], item));
    let length = prefix(bytes.len() - PREFIX_BYTES);
    bytes[..PREFIX_BYTES].copy_from_slice(&length);
    bytes
}

/// Cuts a stream into items, however its bytes arrive.
#[derive(Debug, Default)]
pub struct FrameReader {
    buffer: Vec<u8>,
    consumed: usize,
}

impl FrameReader {
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.drain(..self.consumed);
        self.consumed = 0;
        self.buffer.extend_from_slice(bytes);
    }

    /// The next item, or `None` until all of it has been pushed.
    pub fn pop<T: BorshDeserialize>(&mut self) -> Result<Option<T>, Rejection> {
        let Some((length, rest)) = self.buffer[self.consumed..].split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Rejection::Malformed(format!("a frame of {length} bytes is too long")));
        }
        let Some(item) = rest.get(..length) else { return Ok(None) };
        self.consumed += PREFIX_BYTES + length;
        decode(item).map(Some)
    }

    /// Whether no bytes are left over. If some are when the stream ends, it was cut short.
    pub fn is_empty(&self) -> bool {
        self.consumed == self.buffer.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_survive_any_cutting_of_the_stream() {
        let items = vec![String::new(), "one".to_owned(), "x".repeat(300)];
        let stream: Vec<u8> = items.iter().flat_map(frame).collect();
        for chunk_bytes in 1..=stream.len() {
            let (mut reader, mut read) = (FrameReader::default(), Vec::<String>::new());
            for chunk in stream.chunks(chunk_bytes) {
                reader.push(chunk);
                read.extend(std::iter::from_fn(|| reader.pop().unwrap()));
            }
            assert_eq!(read, items);
            assert!(reader.is_empty());
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_prefix() {
        let mut reader = FrameReader::default();
        reader.push(&prefix(MAX_FRAME_BYTES + 1));
        assert!(matches!(reader.pop::<u8>(), Err(Rejection::Malformed(_))));
    }
}
