//! An asset's register of banks.

use keyturn_api::{RegisterQuery, RegisterRecord, paths};
use keyturn_chain::{AssetId, Register};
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
            self.confirm(&node, &header, Duration::ZERO).await.map(|()| proof.register)
        };
        self.read(read).await
    }
}
