//! An asset's register of banks.

use keyturn_api::{RegisterQuery, RegisterRecord, paths};
use keyturn_chain::{AccountId, AssetId, Height, Register, RegisterProof, RegistersSummary};
use keyturn_crypto::Rule;
use tokio::time::Duration;

use super::{Light, behind};
use crate::{Error, Node, Result};

impl Light {
    /// All of the register of `asset`, proved at a height that is not below the present block's.
    pub async fn register(&self, asset: AssetId) -> Result<Register> {
        let floor = self.present().await?.height;
        if !self.version().has(Rule::Registers) {
            return Err(Error::Unfit("the register needs protocol version 7"));
        }
        Ok(self.register_from(asset, floor).await?.register)
    }

    /// The present register of `asset`, unless the chain has none or still has the `known` summary. That
    /// takes only a proof of any `account`, from the quicker half of the nodes.
    pub async fn changed_register(
        &self,
        account: AccountId,
        asset: AssetId,
        known: Option<RegistersSummary>,
    ) -> Result<Option<(RegistersSummary, Register)>> {
        let (proof, header) = self.quick_account(account).await?;
        if proof.state.registers().is_none_or(|it| Some(it) == known) {
            return Ok(None);
        }
        let RegisterProof { state, register, .. } =
            self.register_from(asset, header.height).await?;
        Ok(Some((state.registers().expect("the proof was checked"), register)))
    }

    async fn register_from(&self, asset: AssetId, floor: Height) -> Result<RegisterProof> {
        let read = async |node: Node| {
            let query = RegisterQuery { asset, stale: None };
            let RegisterRecord { proof, header, .. } = node.get(paths::REGISTER, &query).await?;
            let (proof, header) = (proof.0, header.0);
            if proof.asset != asset {
                return Err(node.bad_answer("it is the register of another asset"));
            } else if header.height < floor {
                return Err(behind(&node, floor));
            }
            proof.check(&header).map_err(|cause| node.bad_answer(cause))?;
            self.confirm(&node, &header, Duration::ZERO).await.map(|()| proof)
        };
        self.read(read).await
    }
}
