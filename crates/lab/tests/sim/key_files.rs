//! Faults of the files of accounts' keys cost time, and never a right answer.

use keyturn_crypto::Suite;
use keyturn_lab::sim::{Setup, Simulation};
use keyturn_storage::{ChainReader, ChainWriter, KeyDisk, MemoryKeys, named_files};

use crate::running_with;

const ALL: [usize; 4] = [0, 1, 2, 3];

/// One that the newest snapshot of `machine` names.
fn named_file(network: &Simulation, machine: usize) -> Option<u32> {
    let disk = network.chain_of(machine);
    named_files(&disk.load_snapshot_part(disk.snapshots().pop()?, 1).unwrap()?).pop_first()
}

#[test]
fn a_power_cut_that_costs_every_node_keys_of_its_snapshots_needs_no_operator() {
    let harms: [fn(&MemoryKeys, u32); 2] =
        [|keys, file| keys.remove(file).unwrap(), |keys, file| keys.harm(file, Vec::clear)];
    for (seed, harm) in (0..4).zip(harms.iter().cycle()) {
        let setup = Setup::new(4);
        let mut network = running_with(seed, setup);
        let rekey = network.rekey_to(Suite::LATTICE, 0, 0);
        network.wait_for(|it| it.outcome_of(rekey).is_some());
        network.set_load(100);
        network.wait_for(|it| ALL.iter().all(|&at| named_file(it, at).is_some()));
        network.cut_power(ALL);
        for at in ALL {
            harm(&network.chain_of(at).keys(), named_file(&network, at).unwrap());
        }
        network.start(ALL);
        network.wait_until_voting(ALL);
        network.run_until(network.height() + 2 * network.genesis().window_blocks);
        network.audit();
    }
}
