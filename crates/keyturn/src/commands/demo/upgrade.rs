//! The demo on a network that starts on an older build, and has to be upgraded for the last act.

use keyturn_chain::control::Change;
use keyturn_crypto::ProtocolVersion;

use crate::failure::Result;
use crate::localnet::{Builds, Localnet};
use crate::operator::Terms;
use crate::output::progress;

/// Starts the validators that are to run another build, and returns them.
pub fn start_other_build(localnet: &Localnet, builds: &Builds) -> Result<Vec<usize>> {
    let mut others = localnet.all();
    others.retain(|&index| builds.other(index).is_some());
    let Some(program) = others.first().and_then(|&index| builds.other(index)) else {
        return Ok(others);
    };
    progress(format_args!("Validators {others:?} run {}", program.display()));
    localnet.clone().with_binary(program).start(&others)
}

/// Restarts `others` on this build, one at a time, and then raises the protocol version.
pub async fn to_this_build(localnet: &Localnet, others: &[usize]) -> Result<()> {
    for &index in others {
        progress(format_args!("Validator {index} restarts on this build"));
        let network = localnet.clone();
        // These two block, and the load goes on meanwhile.
        let restart = move || network.stop(&[index]).and_then(|_| network.start(&[index]));
        tokio::task::spawn_blocking(restart).await??;
        localnet.wait_until_voting(&[index]).await?;
    }
    let newest = ProtocolVersion::usual();
    if localnet.genesis()?.version < newest {
        progress(format_args!("The operators agree to move to protocol version {newest}"));
        localnet.enact(Change::Version(newest), Terms::default()).await?;
    }
    Ok(())
}
