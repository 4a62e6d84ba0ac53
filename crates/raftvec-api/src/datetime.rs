//! The datetime formats of Qdrant: RFC 3339, with an optional time, seconds and offset.

use std::borrow::Cow;

use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;

const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
const DATE_LENGTH: usize = "2000-01-01".len();
const MAX_LENGTH: usize = 64;

/// Returns the microseconds since the Unix epoch. A text without an offset is in UTC.
///
/// Replicas evaluate the conditions of writes, so the accepted formats belong to the cluster version.
pub(crate) fn parse_datetime(text: &str) -> Option<i64> {
    // Pieces also accepts ISO 8601's basic format, an hour alone and annotations. Qdrant does not.
    let bytes = text.as_bytes();
    let has_minutes = bytes.get(DATE_LENGTH + "T00".len()) == Some(&b':');
    if bytes.get("2000".len()) != Some(&b'-')
        || !(bytes.len() == DATE_LENGTH || has_minutes)
        || bytes.len() > MAX_LENGTH
        || text.ends_with(']')
    {
        return None;
    }
    let text = match text.rsplit_once(' ') {
        Some((local, "UTC")) => Cow::Borrowed(local),
        Some((local, offset)) if offset.starts_with(['+', '-']) => [local, offset].concat().into(),
        _ => text.into(),
    };
    let pieces = Pieces::parse(text.as_bytes()).ok()?;
    let local = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let offset_s = pieces
        .to_numeric_offset()
        .map_or(0, |offset| offset.seconds());
    // A jiff::Timestamp ends before 9999-12-31, which often stands for "never".
    let local_us = local
        .duration_since(UNIX_EPOCH)
        .as_nanos()
        .div_euclid(1_000);
    Some(local_us as i64 - i64::from(offset_s) * 1_000_000)
}

/// Removes the fractional digits after the ninth, which [`parse_datetime`] refuses.
pub(crate) fn truncate_fraction(text: &str) -> Cow<'_, str> {
    const NANOSECOND_LENGTH: usize = "2000-01-01T00:00:00.000000000".len();
    match text.split_at_checked(NANOSECOND_LENGTH) {
        Some((head, tail))
            if tail.starts_with(is_digit)
                && head.trim_end_matches(is_digit).len() == NANOSECOND_LENGTH - 9 =>
        {
            [head, tail.trim_start_matches(is_digit)].concat().into()
        }
        _ => text.into(),
    }
}

/// Converts the further forms that Qdrant accepts to those of [`parse_datetime`]: it gives a month,
/// day, hour, minute or second of one digit a leading zero, and [truncates](truncate_fraction).
pub(crate) fn normalize_datetime(text: &str) -> Cow<'_, str> {
    const SEPARATORS: [&[char]; 5] = [&['-'], &['-'], &['T', 't', ' '], &[':'], &[':']];
    let (mut text, mut offset) = (Cow::Borrowed(text), "2000".len());
    for separators in SEPARATORS {
        let Some(rest) = text
            .get(offset..)
            .and_then(|rest| rest.strip_prefix(separators))
        else {
            break;
        };
        if text.len() <= MAX_LENGTH && rest.len() - rest.trim_start_matches(is_digit).len() == 1 {
            text.to_mut().insert(offset + 1, '0');
        }
        offset += "-01".len();
    }
    match text {
        Cow::Borrowed(text) => truncate_fraction(text),
        Cow::Owned(text) => truncate_fraction(&text).into_owned().into(),
    }
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_are_those_of_qdrant() {
        let midnight_us = 1_718_409_600_000_000;
        for (text, expected) in [
            ("2024-06-15", Some(midnight_us)),
            ("2024-06-15T00:00", Some(midnight_us)),
            ("2024-06-15 00:00:00 UTC", Some(midnight_us)),
            ("2024-06-15T00:00:00.0000019z", Some(midnight_us + 1)),
            ("2024-06-15T02:30:00+02:30", Some(midnight_us)),
            ("2024-06-15 02:00:00 +0200", Some(midnight_us)),
            ("2024-06-14T23:00:00-01", Some(midnight_us)),
            ("1969-12-31T23:59:59.9999999Z", Some(-1)),
            ("9999-12-31T23:59:59Z", Some(253_402_300_799_000_000)),
            ("20240615", None),
            ("2024-06-15T12", None),
            ("2024-02-30", None),
            ("2024-06-15T00:00:00[UTC]", None),
            ("2024-06-15T00:00:00 é", None),
        ] {
            assert_eq!(parse_datetime(text), expected, "{text}");
            assert_eq!(
                parse_datetime(&normalize_datetime(text)),
                expected,
                "{text}"
            );
        }
    }

    #[test]
    fn numbers_may_lack_a_leading_zero() {
        for (text, expected) in [
            ("2024-6-5", "2024-06-05"),
            ("2024-06-15 9:05:00", "2024-06-15 09:05:00"),
            ("2024-6-15T9:5:7.5+02:00", "2024-06-15T09:05:07.5+02:00"),
            ("2024-06-15T9:05+02:00", "2024-06-15T09:05+02:00"),
            (
                "2024-6-15T00:00:00.1234567891Z",
                "2024-06-15T00:00:00.123456789Z",
            ),
            ("202é-6-5", "202é-6-5"),
        ] {
            assert_eq!(normalize_datetime(text), expected);
        }
    }
}
