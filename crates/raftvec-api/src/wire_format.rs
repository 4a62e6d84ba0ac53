//! Reads protobuf fields without decoding their message.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// Returns the number and the value of the next length-delimited field.
pub fn take_delimited_field<'a>(message: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    while !message.is_empty() {
        let (number, wire_type) = decode_key(message).ok()?;
        if wire_type == WireType::LengthDelimited {
            let length = usize::try_from(decode_varint(message).ok()?).ok()?;
            return Some((number, message.split_off(..length)?));
        }
        skip_field(wire_type, number, message, DecodeContext::default()).ok()?;
    }
    None
}
