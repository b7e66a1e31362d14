//! The way out of lattices, with a forger of ML-DSA-65 from its retirement on.

use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Keys, Scheme, Suite};
use keyturn_lab::sim::{Seed, Setup, Simulation};

/// The judge fails the run if any block holds a forged order or control message.
#[test]
fn a_forger_of_a_retired_scheme_gains_no_seat_and_no_money() {
    for seed in 0..8 {
        let setup = Setup::new(5);
        let mut network = Simulation::with(Seed(seed), setup);
        network.leave_lattices();
        network.start(5);
        network.set_min_ready(0.7);
        network.set_load(60);
        network.register_keys(0..5, Scheme::ML_DSA_65);
        // Validator 4 registers no key of the new scheme, so its seat is the forger's best chance.
        network.register_keys(0..4, Scheme::SLH_DSA_128F);
        network.run_until(Height(160));

        let mut committees = (0..160).map(|height| network.committee_at(Height(height)));
        let retiring = committees.find(|it| it.retired().contains(&Scheme::ML_DSA_65)).unwrap();
        assert_eq!(retiring.suite, Suite::LATTICE_AND_HASH);
        assert_eq!(retiring.member(ValidatorId(4)).unwrap().keys, Keys::default());
        // Its true operator has come back by a grant.
        assert_eq!(
            network.committee_at(Height(160)).signer(ValidatorId(4)).unwrap().keys,
            network.signer_of(4).keys()
        );
        assert_eq!(network.suite_at(Height(160)), Suite::HASH_BASED);
        assert!(network.is_forger_at_work());
        network.audit();
    }
}
