//! Decodes the protobuf messages in which a node stores its state.

/// Decodes what prost has encoded, and fails if `M` lacks one of its fields.
///
/// prost skips unknown fields, and the next save would lose them. Its encoding is canonical, so a
/// skipped field at any depth shows as a shorter encoding.
pub fn decode_stored_message<M: prost::Message + Default>(bytes: &[u8]) -> Result<M, String> {
    let message = M::decode(bytes).map_err(|error| error.to_string())?;
    match message.encoded_len() {
        known_bytes if known_bytes == bytes.len() => Ok(message),
        known_bytes => Err(format!(
            "this build knows only {known_bytes} of its {} bytes; run the build that wrote it",
            bytes.len()
        )),
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::{Cutover, TenantLayout};

    #[test]
    fn unknown_field_is_refused_at_any_depth() {
        let layout = TenantLayout {
            version: 1,
            ..TenantLayout::default()
        };
        // Field 1 of a cutover is its layout.
        let wrap_layout = |bytes: &[u8]| [&[0x0a, bytes.len() as u8], bytes].concat();
        let (known, unknown_field) = (layout.encode_to_vec(), [0xf8, 0x07, 0x01]);
        let cutover = decode_stored_message::<Cutover>(&wrap_layout(&known));
        assert_eq!(cutover.unwrap().layout, Some(layout));
        for bytes in [
            [&wrap_layout(&known)[..], &unknown_field].concat(),
            wrap_layout(&[&known[..], &unknown_field].concat()),
        ] {
            assert!(Cutover::decode(&*bytes).is_ok());
            assert!(decode_stored_message::<Cutover>(&bytes).is_err());
        }
    }
}
