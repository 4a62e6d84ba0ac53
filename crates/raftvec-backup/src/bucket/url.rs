//! The name of a bucket and a prefix in it.

use std::fmt;
use std::str::FromStr;

use raftvec_api::Error;

const SCHEME: &str = "s3://";
/// S3 allows keys of 1,024 bytes, and the names below the prefix take under 100.
const MAX_PREFIX_BYTES: usize = 900;

/// `s3://bucket/prefix`. It can name neither a host nor a credential.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketUrl {
    pub(super) bucket: String,
    /// Has no slash at either end, and may be empty.
    pub(super) prefix: String,
}

impl BucketUrl {
    /// Returns whether `text` has the scheme of a bucket.
    pub fn has_scheme(text: &str) -> bool {
        text.starts_with(SCHEME)
    }
}

impl FromStr for BucketUrl {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if text.contains(['@', '?']) {
            // The value may have a secret, so the message omits it.
            return Err(Error::invalid_argument(
                "the bucket URL has '@' or '?'; expected s3://BUCKET/PREFIX, with the credentials \
                 in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ));
        }
        let create_error = |expectation: &str| {
            Error::invalid_argument(format!(
                "the bucket URL is {text:.1000?}; expected {expectation}"
            ))
        };
        let path = (text.strip_prefix(SCHEME)).ok_or_else(|| create_error("s3://BUCKET/PREFIX"))?;
        let path = path.strip_suffix('/').unwrap_or(path);
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if !is_bucket_name(bucket) {
            return Err(create_error(
                "a bucket name of 3 to 63 lowercase letters, digits, '.' and '-'",
            ));
        }
        if prefix.len() > MAX_PREFIX_BYTES
            || (path.contains('/') && !prefix.split('/').all(is_prefix_part))
        {
            return Err(create_error(&format!(
                "a prefix of at most {MAX_PREFIX_BYTES} letters, digits, '/', '.', '_', '=' and \
                 '-', without an empty part, \".\" or \"..\""
            )));
        }
        Ok(Self {
            bucket: bucket.to_owned(),
            prefix: prefix.to_owned(),
        })
    }
}

/// The name can become a part of a host name, so it must not end that name.
fn is_bucket_name(name: &str) -> bool {
    let is_alphanumeric = |character| matches!(character, 'a'..='z' | '0'..='9');
    (3..=63).contains(&name.len())
        && name.starts_with(is_alphanumeric)
        && name.ends_with(is_alphanumeric)
        && (name.chars()).all(|character| is_alphanumeric(character) || ".-".contains(character))
}

fn is_prefix_part(part: &str) -> bool {
    !matches!(part, "" | "." | "..")
        && (part.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"._=-".contains(&byte))
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = if self.prefix.is_empty() { "" } else { "/" };
        let Self { bucket, prefix } = self;
        write!(formatter, "{SCHEME}{bucket}{separator}{prefix}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_names_only_a_bucket_and_a_prefix() {
        for (text, expected) in [
            ("s3://backups", "s3://backups"),
            ("s3://backups/", "s3://backups"),
            ("s3://my.b-1/a/B_c=1/", "s3://my.b-1/a/B_c=1"),
        ] {
            assert_eq!(text.parse::<BucketUrl>().unwrap().to_string(), expected);
        }
        for text in [
            "/var/backups",
            "file:///var/backups",
            "http://localhost/backups",
            "s3://",
            "s3://localhost:9000/backups",
            "s3://host#/backups",
            "s3://.../backups",
            "s3://backups/../other",
            "s3://backups/%2e%2e/other",
            "s3://backups//a",
            "s3://backups//",
            "s3://backups/a\nb",
            "s3://key:secret@backups/a",
            "s3://backups/a?secret",
        ] {
            let message = text.parse::<BucketUrl>().unwrap_err().message;
            assert!(!message.contains("secret") && !message.contains('\n'));
        }
    }
}
