//! The length-prefixed framing of gRPC messages.

pub const GRPC_FRAME_HEADER_BYTES: usize = 5;

/// Finds the headers of the messages in the chunks of a body.
#[derive(Default)]
pub struct MessageFraming {
    header: [u8; GRPC_FRAME_HEADER_BYTES],
    header_length: usize,
    /// Of the current message.
    remaining_bytes: usize,
}

impl MessageFraming {
    /// Advances `data` past the next header, and returns the length that it declares.
    pub fn find_next_length(&mut self, data: &mut &[u8]) -> Option<usize> {
        let skipped_bytes = self.remaining_bytes.min(data.len());
        self.remaining_bytes -= skipped_bytes;
        *data = &data[skipped_bytes..];
        while self.header_length < GRPC_FRAME_HEADER_BYTES {
            self.header[self.header_length] = *data.split_off_first()?;
            self.header_length += 1;
        }
        let [_, length @ ..] = self.header;
        (self.header_length, self.remaining_bytes) = (0, u32::from_be_bytes(length) as usize);
        Some(self.remaining_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_are_found_in_chunks_of_any_size() {
        let body = [0, 0, 0, 0, 2, 9, 9, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 9];
        for chunk_bytes in 1..=body.len() {
            let (mut framing, mut lengths) = (MessageFraming::default(), Vec::new());
            for mut chunk in body.chunks(chunk_bytes) {
                lengths.extend(std::iter::from_fn(|| framing.find_next_length(&mut chunk)));
            }
            assert_eq!(lengths, [2, 0, 256]);
        }
    }
}
