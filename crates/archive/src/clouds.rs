//! Clients for the stores of S3, Google Cloud and Azure, set up by each one's usual variables.
//!
//! Given no credentials, the library would ask the cloud's metadata address for some. Nobody has
//! told it to, so each function here first requires a source of credentials.

use std::collections::BTreeMap;
use std::io;
use std::str::FromStr;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Aws, Checksum};
use object_store::azure::{AzureConfigKey as Azure, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey as Google};
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use crate::patient::Patient;

/// Variables of the environment, by name.
pub type Variables = BTreeMap<String, String>;

/// A store, and the texts that no message may repeat.
pub(crate) type Client = (Box<dyn ObjectStore>, Vec<String>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cloud {
    S3,
    Google,
    Azure,
}

impl Cloud {
    pub(crate) const ALL: [Self; 3] = [Self::S3, Self::Google, Self::Azure];

    pub(crate) fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3",
            Self::Google => "gs",
            Self::Azure => "az",
        }
    }

    /// It sends no request.
    pub(crate) fn connect(self, bucket: &str, variables: &Variables) -> io::Result<Client> {
        match self {
            Self::S3 => s3(bucket, variables),
            Self::Google => google(bucket, variables),
            Self::Azure => azure(bucket, variables),
        }
    }
}

fn s3(bucket: &str, variables: &Variables) -> io::Result<Client> {
    let settings = Settings::<Aws>::read("AWS_", variables);
    let sources: [&[_]; _] = [
        &[Aws::AccessKeyId],
        &[Aws::WebIdentityTokenFile, Aws::RoleArn],
        &[Aws::ContainerCredentialsRelativeUri],
        &[Aws::ContainerCredentialsFullUri, Aws::ContainerAuthorizationTokenFile],
        &[Aws::MetadataEndpoint],
    ];
    if !settings.has_any(&sources) && !settings.is_true(Aws::SkipSignature) {
        return Err(no_credentials(
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT",
        ));
    }
    let secrets = [Aws::AccessKeyId, Aws::SecretAccessKey, Aws::Token];
    let endpoint = settings.get(&Aws::S3Endpoint).or(settings.get(&Aws::Endpoint));
    let endpoint = Endpoint::parse("AWS_ENDPOINT_URL", endpoint)?;
    // A bucket with Object Lock refuses a write that has no checksum.
    let builder = AmazonS3Builder::new().with_checksum_algorithm(Checksum::SHA256);
    let builder = settings.apply(builder, AmazonS3Builder::with_config);
    let builder =
        builder.with_allow_http(endpoint.is_plain).with_retry(retry()).with_http_connector(Patient);
    Ok((Box::new(builder.with_bucket_name(bucket).build()?), settings.secrets(&secrets, endpoint)))
}

fn google(bucket: &str, variables: &Variables) -> io::Result<Client> {
    let settings = Settings::<Google>::read("GOOGLE_", variables);
    let sources: [&[_]; _] = [
        &[Google::ApplicationCredentials],
        &[Google::ServiceAccount],
        &[Google::ServiceAccountKey],
        &[Google::BearerToken],
    ];
    let is_told_to_ask = variables.contains_key("GCE_METADATA_HOST");
    if !settings.has_any(&sources) && !is_told_to_ask && !settings.is_true(Google::SkipSignature) {
        return Err(no_credentials("GOOGLE_APPLICATION_CREDENTIALS, or GCE_METADATA_HOST"));
    }
    let secrets = [Google::ServiceAccountKey, Google::BearerToken];
    let endpoint = Endpoint::parse("GOOGLE_BASE_URL", settings.get(&Google::BaseUrl))?;
    let builder = GoogleCloudStorageBuilder::new();
    let builder = settings.apply(builder, GoogleCloudStorageBuilder::with_config);
    let plain = Google::Client(ClientConfigKey::AllowHttp);
    let builder = builder
        .with_config(plain, endpoint.is_plain.to_string())
        .with_retry(retry())
        .with_http_connector(Patient);
    Ok((Box::new(builder.with_bucket_name(bucket).build()?), settings.secrets(&secrets, endpoint)))
}

fn azure(container: &str, variables: &Variables) -> io::Result<Client> {
    let settings = Settings::<Azure>::read("AZURE_", variables);
    let sources: [&[_]; _] = [
        &[Azure::AccessKey],
        &[Azure::SasKey],
        &[Azure::Token],
        &[Azure::ClientId, Azure::AuthorityId, Azure::ClientSecret],
        &[Azure::ClientId, Azure::AuthorityId, Azure::FederatedTokenFile],
        &[Azure::MsiEndpoint],
    ];
    if !settings.has_any(&sources) && !settings.is_true(Azure::SkipSignature) {
        return Err(no_credentials("AZURE_STORAGE_ACCOUNT_KEY, or AZURE_MSI_ENDPOINT"));
    }
    let secrets = [Azure::AccessKey, Azure::SasKey, Azure::Token, Azure::ClientSecret];
    let endpoint = Endpoint::parse("AZURE_STORAGE_ENDPOINT", settings.get(&Azure::Endpoint))?;
    let builder = settings.apply(MicrosoftAzureBuilder::new(), MicrosoftAzureBuilder::with_config);
    let builder =
        builder.with_allow_http(endpoint.is_plain).with_retry(retry()).with_http_connector(Patient);
    let store = builder.with_container_name(container).build()?;
    Ok((Box::new(store), settings.secrets(&secrets, endpoint)))
}

/// The library's own repeats, which take about a second. [`Repeats`](crate::repeats::Repeats) go on after them.
fn retry() -> RetryConfig {
    RetryConfig { max_retries: 5, retry_timeout: Duration::from_secs(10), ..RetryConfig::default() }
}

fn no_credentials(remedy: &str) -> io::Error {
    let cause = format!("the archive has no credentials: set {remedy} for the machine's role");
    io::Error::new(io::ErrorKind::InvalidInput, cause)
}

/// The library's settings that the variables with one prefix name.
struct Settings<'a, Key>(Vec<(Key, &'a str)>);

impl<'a, Key: FromStr + PartialEq + Copy> Settings<'a, Key> {
    fn read(prefix: &str, variables: &'a Variables) -> Self {
        let own = variables.iter().filter(|(name, _)| name.starts_with(prefix));
        let known = own.filter_map(|(name, value)| {
            Some((name.to_ascii_lowercase().parse().ok()?, value.as_str()))
        });
        Self(known.collect())
    }

    /// Of two names for one setting, the last counts, as it does in [`Self::apply`].
    fn get(&self, key: &Key) -> Option<&'a str> {
        self.0.iter().rfind(|(given, _)| given == key).map(|&(_, value)| value)
    }

    fn is_true(&self, key: Key) -> bool {
        self.get(&key) == Some("true")
    }

    fn has_any(&self, groups: &[&[Key]]) -> bool {
        groups.iter().any(|group| group.iter().all(|key| self.get(key).is_some()))
    }

    fn apply<Builder>(
        &self,
        builder: Builder,
        set: fn(Builder, Key, &'a str) -> Builder,
    ) -> Builder {
        self.0.iter().fold(builder, |builder, &(key, value)| set(builder, key, value))
    }

    fn secrets(&self, keys: &[Key], endpoint: Endpoint<'_>) -> Vec<String> {
        let texts = keys.iter().filter_map(|key| self.get(key)).chain([endpoint.host]);
        texts.filter(|text| !text.is_empty()).map(str::to_owned).collect()
    }
}

/// The server that takes the place of the cloud's own.
#[derive(Clone, Copy, Default)]
struct Endpoint<'a> {
    host: &'a str,
    /// Whether it is reached without TLS.
    is_plain: bool,
}

impl<'a> Endpoint<'a> {
    fn parse(variable: &str, url: Option<&'a str>) -> io::Result<Self> {
        let Some(url) = url else { return Ok(Self::default()) };
        let Some((scheme @ ("http" | "https"), host)) = url.split_once("://") else {
            let cause = format!("{variable} must start with https:// or http://");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        };
        Ok(Self { host: host.trim_end_matches('/'), is_plain: scheme == "http" })
    }
}
