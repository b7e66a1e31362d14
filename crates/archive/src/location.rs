//! Where an archive is, and how to reach it.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};

/// A throttled or failed request is repeated for this long. Callers have slower retries of their own.
const RETRY_FOR: Duration = Duration::from_secs(10);

/// With none of these the library would ask the cloud's metadata address for credentials, which
/// nobody has told it to do.
const SOURCES_OF_CREDENTIALS: [&[Setting]; 5] = [
    &[Setting::AccessKeyId],
    &[Setting::WebIdentityTokenFile, Setting::RoleArn],
    &[Setting::ContainerCredentialsRelativeUri],
    &[Setting::ContainerCredentialsFullUri, Setting::ContainerAuthorizationTokenFile],
    &[Setting::MetadataEndpoint],
];

/// A directory, or `s3://BUCKET/PREFIX`.
#[derive(Clone, PartialEq, Eq)]
pub enum Location {
    Directory(PathBuf),
    S3 { bucket: String, prefix: object_store::path::Path },
}

#[derive(Debug, thiserror::Error)]
#[error("an archive is a directory or s3://BUCKET/PREFIX, with credentials in the AWS_* variables")]
pub struct LocationError;

impl Location {
    /// Takes a relative directory to be inside `base`.
    pub fn within(&self, base: &Path) -> Self {
        match self {
            Self::Directory(dir) => Self::Directory(base.join(dir)),
            remote => remote.clone(),
        }
    }

    /// Makes the directory, if it is one. A bucket must exist.
    pub fn prepare(&self) -> io::Result<()> {
        let Self::Directory(dir) = self else { return Ok(()) };
        keyturn_files::files::create_directory(dir, 0o777)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot create {self}: {error}")))
    }

    /// The store, and the texts that no message may repeat. It sends no request.
    pub(crate) fn connect(&self) -> io::Result<(Box<dyn ObjectStore>, Vec<String>)> {
        match self {
            Self::Directory(dir) if !dir.is_dir() => {
                Err(io::Error::new(io::ErrorKind::NotFound, format!("{self} is not a directory")))
            }
            Self::Directory(dir) => {
                Ok((Box::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true)), Vec::new()))
            }
            Self::S3 { bucket, prefix } => {
                let (builder, secrets) = configure(AmazonS3Builder::from_env())?;
                let store = builder.with_bucket_name(bucket).build()?;
                Ok((Box::new(PrefixStore::new(store, prefix.clone())), secrets))
            }
        }
    }
}

fn configure(mut builder: AmazonS3Builder) -> io::Result<(AmazonS3Builder, Vec<String>)> {
    let refuse = |cause| Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
    let value = |setting: &Setting| builder.get_config_value(setting);
    let is_given = |source: &&[Setting]| source.iter().all(|setting| value(setting).is_some());
    let is_public = value(&Setting::SkipSignature).is_some_and(|skips| skips == "true");
    if !is_public && !SOURCES_OF_CREDENTIALS.iter().any(is_given) {
        return refuse(
            "the archive has no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
             or AWS_METADATA_ENDPOINT for the machine's role",
        );
    }
    let endpoint = value(&Setting::S3Endpoint).or(value(&Setting::Endpoint));
    let secrets = [Setting::AccessKeyId, Setting::SecretAccessKey, Setting::Token];
    let mut secrets: Vec<_> = secrets.iter().filter_map(value).collect();
    if let Some(endpoint) = endpoint {
        let Some((scheme @ ("http" | "https"), host)) = endpoint.split_once("://") else {
            return refuse("AWS_ENDPOINT_URL must start with https:// or http://");
        };
        builder = builder.with_allow_http(scheme == "http");
        secrets.push(host.trim_end_matches('/').to_owned());
    }
    secrets.retain(|secret| !secret.is_empty());
    let retry = RetryConfig { max_retries: 5, retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    Ok((builder.with_retry(retry), secrets))
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Directory(text.into())),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_letter = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
                if bucket.is_empty() || !bucket.chars().all(is_letter) {
                    return Err(LocationError);
                }
                let prefix = object_store::path::Path::parse(prefix).map_err(|_| LocationError)?;
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix })
            }
            _ => Err(LocationError),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(dir) => dir.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

keyturn_crypto::serde_as_text!(Location);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_a_directory_or_a_bucket() {
        for text in ["files", "/var/a b", "s3://history/main/net", "s3://history/"] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        for text in ["", "s3://", "s3://key:secret@bucket", "s3://b/../c", "https://example/b"] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }

    /// This only reads settings, and builds no client.
    #[test]
    fn credentials_are_never_looked_for_where_no_setting_points() {
        let half = AmazonS3Builder::new().with_config(Setting::RoleArn, "role");
        for builder in [AmazonS3Builder::new(), half] {
            assert!(configure(builder).unwrap_err().to_string().contains("no credentials"));
        }
    }
}
