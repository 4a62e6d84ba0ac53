use proptest::prelude::*;
use raftvec_api::SessionToken;

fn generate_token() -> impl Strategy<Value = SessionToken> {
    (
        "[0-9a-f-]{36}",
        prop::collection::btree_map(0..1_024_u32, any::<u64>(), 0..50),
    )
        .prop_map(|(collection_uuid, positions)| SessionToken {
            collection_uuid,
            positions,
            ..SessionToken::default()
        })
}

proptest! {
    #![proptest_config(crate::create_seeded_config())]

    #[test]
    fn text_form_round_trips_and_fits_a_header(token in generate_token()) {
        let text = token.to_string();
        prop_assert!(text.bytes().all(|byte| byte.is_ascii_graphic() && byte != b','));
        prop_assert_eq!(text.parse(), Ok(token));
    }

    #[test]
    fn truncated_or_altered_text_is_refused(
        token in generate_token(),
        offset: prop::sample::Index,
        replacement in ".",
    ) {
        let text = token.to_string();
        let offset = offset.index(text.len());
        prop_assert!(text[..offset].parse::<SessionToken>().is_err());
        let altered = format!("{}{replacement}{}", &text[..offset], &text[offset + 1..]);
        prop_assert_eq!(altered.parse::<SessionToken>().is_ok(), altered == text);
    }
}
