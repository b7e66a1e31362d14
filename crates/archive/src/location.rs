//! Where an archive is, and how to reach it.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, io};

use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;

use crate::clouds::{Client, Cloud, Variables};

/// A directory, or `s3://BUCKET/PREFIX`, with `gs` for Google Cloud and `az` for Azure.
#[derive(Clone, PartialEq, Eq)]
pub enum Location {
    Directory(PathBuf),
    Bucket { cloud: Cloud, bucket: String, prefix: object_store::path::Path },
}

#[derive(Debug, thiserror::Error)]
#[error(
    "an archive is a directory, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX, \
     with any credentials in variables of the environment"
)]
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
    pub(crate) fn prepare(&self) -> io::Result<()> {
        let Self::Directory(dir) = self else { return Ok(()) };
        keyturn_files::files::create_directory(dir, 0o777)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot create {self}: {error}")))
    }

    /// It sends no request.
    pub(crate) fn connect(&self, variables: &Variables) -> io::Result<Client> {
        match self {
            Self::Directory(dir) if !dir.is_dir() => {
                Err(io::Error::new(io::ErrorKind::NotFound, format!("{self} is not a directory")))
            }
            Self::Directory(dir) => {
                Ok((Box::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true)), Vec::new()))
            }
            Self::Bucket { cloud, bucket, prefix } => {
                let (store, secrets) = cloud.connect(bucket, variables)?;
                Ok((Box::new(PrefixStore::new(store, prefix.clone())), secrets))
            }
        }
    }
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        // As a directory, `s3:/history` would leave the only copy on the node's own disk.
        let names_cloud = text.split_once(':').is_some_and(|(start, _)| {
            Cloud::ALL.iter().any(|cloud| start.eq_ignore_ascii_case(cloud.scheme()))
        });
        match text.split_once("://") {
            None if !text.is_empty() && !names_cloud => Ok(Self::Directory(text.into())),
            Some((scheme, rest)) => {
                let cloud = Cloud::ALL.into_iter().find(|cloud| cloud.scheme() == scheme);
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_letter = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
                if bucket.is_empty() || !bucket.chars().all(is_letter) {
                    return Err(LocationError);
                }
                let prefix = object_store::path::Path::parse(prefix).map_err(|_| LocationError)?;
                Ok(Self::Bucket {
                    cloud: cloud.ok_or(LocationError)?,
                    bucket: bucket.to_owned(),
                    prefix,
                })
            }
            None => Err(LocationError),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(dir) => dir.display().fmt(f),
            Self::Bucket { cloud, bucket, prefix } => {
                write!(f, "{}://{bucket}/{prefix}", cloud.scheme())
            }
        }
    }
}

keyturn_crypto::serde_as_text!(Location);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_a_directory_or_a_bucket() {
        for text in
            ["files", "/var/a b", "s3://history/main/net", "s3://history/", "gs://b/c", "az://b/c"]
        {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "s3://",
            "s3:/b/c",
            "gs:b/c",
            "s3://key:secret@bucket",
            "s3://b/../c",
            "https://example/b",
        ] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }
}
