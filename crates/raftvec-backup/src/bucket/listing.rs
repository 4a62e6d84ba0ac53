//! Hides the keys of other programs for which `object_store` would fail a whole listing.

use object_store::path::Path;

/// Removes the entries of a `ListObjectsV2` response whose key is no valid [`Path`], such as `a//b`.
pub(super) fn remove_invalid_keys(document: &str) -> String {
    let document = remove_entries(document, "Contents", "Key");
    remove_entries(&document, "CommonPrefixes", "Prefix")
}

/// Text cannot have an unescaped `<`, so each match is a tag.
fn remove_entries(document: &str, entry_tag: &str, key_tag: &str) -> String {
    let (entry_start, entry_end) = (format!("<{entry_tag}>"), format!("</{entry_tag}>"));
    let key_start = format!("<{key_tag}>");
    let is_valid = |entry: &str| {
        let (_, key) = entry.split_once(&key_start)?;
        let key = quick_xml::escape::unescape(key.split('<').next()?);
        Some(key.is_ok_and(|key| Path::parse(key).is_ok()))
    };
    let parts = document.split_inclusive(&entry_end);
    let parts = parts.map(|part| match part.split_once(&entry_start) {
        Some((preceding_text, entry)) if is_valid(entry) == Some(false) => preceding_text,
        _ => part,
    });
    parts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_invalid_keys_are_removed() {
        let format_listing = |keys: &[&str], prefixes: &[&str]| {
            let keys = (keys.iter()).map(|key| format!("<Contents><Key>{key}</Key></Contents>"));
            let prefixes = (prefixes.iter())
                .map(|text| format!("<CommonPrefixes><Prefix>{text}</Prefix></CommonPrefixes>"));
            let entries = String::from_iter(keys.chain(prefixes));
            format!("<Result><Prefix>p/</Prefix>{entries}<KeyCount>7</KeyCount></Result>")
        };
        let listing = format_listing(
            &["p/&#x1;", "p/a&amp;b", "p/..", "p/c"],
            &["p//", "p/./", "p/d/"],
        );
        assert_eq!(
            remove_invalid_keys(&listing),
            format_listing(&["p/a&amp;b", "p/c"], &["p/d/"])
        );
    }
}
