//! The demo on a network that starts on an older build, and is upgraded before the last act.

use crate::failure::Result;
use crate::localnet::{Builds, Localnet};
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

/// Restarts `others` on this build, one at a time.
pub async fn to_this_build(localnet: &Localnet, others: &[usize]) -> Result<()> {
    for &index in others {
        progress(format_args!("Validator {index} restarts on this build"));
        let network = localnet.clone();
        // These two block, and the load goes on meanwhile.
        let restart = move || network.stop(&[index]).and_then(|_| network.start(&[index]));
        tokio::task::spawn_blocking(restart).await??;
        localnet.wait_until_voting(&[index]).await?;
    }
    Ok(())
}
