//! People give a hold a time, and the chain counts blocks.

use std::time::Duration;

use keyturn_chain::Hold;
use keyturn_client::Light;

use crate::{Error, Result};

/// The blocks of a hold that lasts for at least `time`, at the newest block time that `light` knows.
pub fn hold_blocks(light: &Light, time: Duration) -> Result<u32> {
    let most = u32::try_from(Hold::max_blocks(light.genesis().window_blocks)).unwrap_or(u32::MAX);
    let blocks = u32::try_from(time.as_nanos().div_ceil(light.block_time().as_nanos())).ok();
    blocks.filter(|blocks| (1..=most).contains(blocks)).ok_or_else(|| {
        let longest = (light.block_time() * most).as_secs();
        Error::BadInput(format!("a hold lasts for more than 0 and at most {longest} seconds"))
    })
}
