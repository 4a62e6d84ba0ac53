//! The S3 client, which only the environment configures, and its errors.

use std::sync::Arc;
use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use raftvec_api::{Error, Result};

use super::transport::Transport;

/// No attempt starts later. It exceeds the timeout of an attempt, also of one that uploads a part.
const RETRY_TIMEOUT: Duration = Duration::from_secs(170);

/// The settings of each source of credentials, in the order in which `object_store` prefers them.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ]
};

/// Sends no request.
pub(super) fn build_client(bucket: &str, transport: Transport) -> Result<Arc<AmazonS3>> {
    let builder = AmazonS3Builder::from_env().with_http_connector(transport);
    check_credentials(&builder)?;
    let retry = RetryConfig {
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    let client = builder.with_bucket_name(bucket).with_retry(retry).build();
    client.map(Arc::new).map_err(|error| {
        Error::failed_precondition(format!(
            "the AWS_ environment variables are invalid: {}",
            remove_credentials(&error.to_string())
        ))
    })
}

/// Without any source, `object_store` would ask the address of EC2's metadata service, on any machine.
fn check_credentials(builder: &AmazonS3Builder) -> Result<()> {
    let is_set = |key| builder.get_config_value(key).is_some();
    if (CREDENTIAL_SOURCES.iter()).any(|keys| keys.iter().all(is_set)) {
        return Ok(());
    }
    Err(Error::failed_precondition(
        "the environment has no credentials for S3; set AWS_ACCESS_KEY_ID and \
         AWS_SECRET_ACCESS_KEY, the variables of a web identity or a container, or \
         AWS_METADATA_ENDPOINT for an instance's role",
    ))
}

/// Converts the error of a request.
pub(super) fn convert_error(error: object_store::Error) -> Error {
    let mut message = remove_credentials(&error.to_string());
    // Only the innermost error says why a connection failed.
    let causes = std::iter::successors(std::error::Error::source(&error), |cause| cause.source());
    if let Some(cause) = causes.last().filter(|cause| cause.is::<std::io::Error>()) {
        message = format!("{message}: {cause}");
    }
    match error {
        object_store::Error::NotFound { .. } => Error::not_found(message),
        _ => Error::failed_precondition(message),
    }
}

/// `object_store` has the status of a response only in its message.
pub(super) fn is_unimplemented(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotImplemented { .. })
        || error.to_string().contains("501 Not Implemented")
}

/// S3's error documents repeat the key id and the session token, so only their code is kept. The
/// query of a URL can have a web identity's token, and its authority a password.
fn remove_credentials(message: &str) -> String {
    let (text, document) = message.split_once('<').unwrap_or((message, ""));
    let code = (document.split_once("<Code>")).and_then(|(_, rest)| rest.split('<').next());
    let words = text.split_whitespace().chain(code).map(|word| {
        let word = word.split('?').next().unwrap_or_default();
        word.rsplit('@').next().unwrap_or_default()
    });
    Vec::from_iter(words).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_has_no_credential() {
        let message = "PUT http://user:SECRET@host/key?Token=SECRET failed: 403: <?xml?>\n<Error>\
                       <Code>InvalidAccessKeyId</Code><AWSAccessKeyId>SECRET</AWSAccessKeyId></Error>";
        assert_eq!(
            remove_credentials(message),
            "PUT host/key failed: 403: InvalidAccessKeyId"
        );
    }

    #[test]
    fn incomplete_source_of_credentials_is_refused() {
        let builder = AmazonS3Builder::new().with_access_key_id("id");
        assert!(check_credentials(&AmazonS3Builder::new()).is_err());
        assert!(check_credentials(&builder).is_err());
        assert!(check_credentials(&builder.with_secret_access_key("key")).is_ok());
    }
}
