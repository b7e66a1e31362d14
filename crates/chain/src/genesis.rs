//! The genesis of a network.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, ProtocolVersion, Rule, Signable, Signatures, Signer, Suite,
};
use serde::{Deserialize, Serialize};

use crate::committee::Terms;
use crate::control::BlockSettings;
use crate::{
    Access, Amount, Committee, Epochs, Format, Height, Lineage, Member, Rejection, Roster,
    ValidatorId, Weight,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format: Format,
    pub name: String,
    /// Milliseconds since 1970.
    pub time_ms: u64,
    pub epoch_blocks: u64,
    pub block_ms: u32,
    /// How far ahead a transfer may expire, and for how long its reference is then held.
    pub window_blocks: u64,
    /// The most bytes of batches that a proposal may name.
    pub max_block_bytes: u32,
    pub version: ProtocolVersion,
    pub suite: Suite,
    /// A founder's id is its place in this list.
    pub validators: Vec<Founder>,
    pub accounts: Allocation,
    /// It is open before protocol version 7, whose encoding has no place for it.
    #[serde(default, skip_serializing_if = "Access::is_open")]
    pub access: Access,
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            format,
            name,
            time_ms,
            epoch_blocks,
            block_ms,
            window_blocks,
            max_block_bytes,
            version,
            suite,
            validators,
            accounts,
            access,
        } = self;
        let settings = (time_ms, epoch_blocks, block_ms, window_blocks, max_block_bytes);
        borsh::to_writer(
            &mut *writer,
            &(format, name, settings, version, suite, validators, accounts),
        )?;
        if version.has(Rule::Closure) { borsh::to_writer(writer, access) } else { Ok(()) }
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (format, name, settings, version, suite, validators, accounts): (
            _,
            _,
            _,
            ProtocolVersion,
            _,
            _,
            _,
        ) = BorshDeserialize::deserialize_reader(reader)?;
        let (time_ms, epoch_blocks, block_ms, window_blocks, max_block_bytes) = settings;
        let access = version.has(Rule::Closure).then(|| Access::deserialize_reader(reader));
        let access = access.transpose()?.unwrap_or_default();
        Ok(Self {
            format,
            name,
            time_ms,
            epoch_blocks,
            block_ms,
            window_blocks,
            max_block_bytes,
            version,
            suite,
            validators,
            accounts,
            access,
        })
    }
}

/// A validator of the first committee.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub operator: String,
    pub weight: Weight,
    pub keys: Keys,
    /// By `keys`, over the network's name, `operator`, `weight` and `keys`.
    pub proof: Signatures,
}

/// The first accounts. Genesis holds only their root, so it stays small with millions of them.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    pub count: u64,
    pub supply: Amount,
    pub root: Hash,
}

#[derive(BorshSerialize)]
struct Founding<'a>(&'a str, Weight, &'a Keys);

impl Signable for Founding<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/founder");
}

/// Proofs inside genesis cannot bind its hash, so they bind this.
fn name_hash(network_name: &str) -> Hash {
    Hash::of(Domain::new("keyturn/1/name"), network_name)
}

impl Founder {
    pub fn sign(network_name: &str, operator: String, weight: Weight, signer: &Signer) -> Self {
        let keys = signer.keys();
        let proof = signer.sign(&name_hash(network_name), &Founding(&operator, weight, &keys));
        Self { operator, weight, keys, proof }
    }

    pub fn verify(&self, network_name: &str) -> Result<(), keyturn_crypto::SignatureError> {
        let founding = Founding(&self.operator, self.weight, &self.keys);
        self.keys.verify(&name_hash(network_name), &founding, &self.proof)
    }
}

impl Genesis {
    /// An open, classical network on the protocol version of new ones, with default settings.
    pub fn new(name: String, time_ms: u64, validators: Vec<Founder>, accounts: Allocation) -> Self {
        Self {
            format: Format,
            name,
            time_ms,
            epoch_blocks: 7200,
            block_ms: 500,
            window_blocks: 1200,
            max_block_bytes: 32 << 20,
            version: ProtocolVersion::usual(),
            suite: Suite::CLASSICAL,
            validators,
            accounts,
            access: Access::OPEN,
        }
    }

    pub fn hash(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/genesis"), self)
    }

    pub fn epochs(&self) -> Epochs {
        Epochs(self.epoch_blocks)
    }

    /// The block time and size that the network started with.
    pub fn first_block_settings(&self) -> BlockSettings {
        BlockSettings { block_ms: self.block_ms, max_block_bytes: self.max_block_bytes }
    }

    /// The block time and size at `committee`'s heights.
    pub fn block_settings(&self, committee: &Committee) -> BlockSettings {
        committee.block_settings(self.first_block_settings())
    }

    pub fn committee(&self) -> Committee {
        let member = |(id, founder): (u32, &Founder)| Member {
            id: ValidatorId(id),
            operator: founder.operator.clone(),
            weight: founder.weight,
            keys: founder.keys.clone(),
        };
        let roster = Roster {
            number: 0,
            first_height: Height::GENESIS,
            version: self.version,
            suite: self.suite,
            members: (0..).zip(&self.validators).map(member).collect(),
        };
        let terms = Terms { blocks: self.first_block_settings(), late_keys_until: None };
        Committee::after(self.version, roster, terms, Lineage::default())
            .with_access(self.access.clone())
    }

    pub fn check(&self) -> Result<(), Rejection> {
        let wide = |range: RangeInclusive<u32>| (*range.start()).into()..=(*range.end()).into();
        for (field, value, allowed) in [
            ("epoch_blocks", self.epoch_blocks, 10..=100_000),
            ("block_ms", self.block_ms.into(), wide(BlockSettings::BLOCK_MS)),
            ("window_blocks", self.window_blocks, 10..=100_000),
            ("max_block_bytes", self.max_block_bytes.into(), wide(BlockSettings::MAX_BLOCK_BYTES)),
            ("the number of validators", self.validators.len() as u64, 1..=1024),
        ] {
            if !allowed.contains(&value) {
                let (least, most) = allowed.into_inner();
                let range = format!("{field} is {value}, and must be from {least} to {most}");
                return Err(Rejection::Genesis(range));
            }
        }
        if !Member::is_name(&self.name) {
            return Err(Rejection::Genesis(
                "name must be 1 to 64 bytes of printable text".to_owned(),
            ));
        }
        if !self.access.is_open() && !self.version.has(Rule::Closure) {
            let cause = "only a network of protocol version 7 can be closed or have readers";
            return Err(Rejection::Genesis(cause.to_owned()));
        }
        let committee = self.committee();
        committee.check()?;
        for (member, founder) in committee.members.iter().zip(&self.validators) {
            committee.signer(member.id)?;
            founder.keys.check(self.version).map_err(|error| Rejection::Key(member.id, error))?;
            founder.verify(&self.name).map_err(|error| Rejection::Signature(member.id, error))?;
        }
        Ok(())
    }
}
