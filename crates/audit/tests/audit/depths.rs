use keyturn_audit::Depth::{All, Certificates, Seals, Transfers};
use keyturn_audit::Options;
use keyturn_audit::Problem::{Bad, Missing};
use keyturn_chain::{Amount, Checkpoint, Height, Witness, Witnesses};

use crate::support::{Network, verdict};

#[test]
fn a_true_history_passes_every_depth() {
    let mut network = Network::new(35);
    let archive = network.export();
    for (depth, certificates, transfers) in
        [(Seals, 4, 0), (Certificates, 35, 0), (Transfers, 4, 35), (All, 35, 35)]
    {
        let report = archive.report(Options { depth, ..Options::default() });
        assert!(report.ok && !report.anchored, "{report}");
        assert_eq!(
            (report.blocks, report.head_hash),
            (Height(35), network.block(35).header.hash())
        );
        assert_eq!(
            (report.certificates_checked, report.transfers_checked),
            (certificates, transfers)
        );
    }
}

#[test]
fn only_depth_certificates_finds_a_forged_certificate_inside_an_epoch() {
    let mut network = Network::new(35);
    network.block(14).certificate.signers[0].1.0[0] ^= 1;
    network.block(17).certificate = network.block(16).certificate.clone();
    let archive = network.export();
    assert_eq!((archive.verdict(Seals), archive.verdict(Transfers)), (None, None));
    for (depth, transfers) in [(Certificates, 0), (All, 13)] {
        let report = archive.report(Options { depth, ..Options::default() });
        assert_eq!((verdict(&report), report.transfers_checked), (Some((Bad, 14)), transfers));
        let head = &network.block(13).header;
        assert_eq!((report.head_hash, report.head_time), (head.hash(), head.time_ms));
    }
}

#[test]
fn a_report_names_what_was_there_and_was_not_checked() {
    let archive = Network::new(15).export();
    let unchecked = |depth| {
        let report = archive.report(Options { depth, ..Options::default() });
        assert_eq!(report.to_string().matches("NOT checked").count(), report.unchecked.len());
        report.unchecked
    };
    assert_eq!(unchecked(Seals), [Certificates, Transfers]);
    assert_eq!(unchecked(Certificates), [Transfers]);
    assert_eq!(unchecked(Transfers), [Certificates]);
    assert_eq!(unchecked(All), []);
    (0..2).for_each(|epoch| std::fs::remove_file(archive.path("certificates", epoch)).unwrap());
    assert_eq!(unchecked(Seals), [Transfers]);
}

#[test]
fn only_depth_transfers_finds_what_a_cheating_quorum_signed() {
    let cheats: [fn(&mut keyturn_chain::Body); 2] = [
        |body| {
            let Witnesses::Kept(kept) = &mut body.witnesses else { panic!("they are not kept") };
            let Witness::Single(signatures) = &mut kept[0] else { panic!("it is no single one") };
            signatures.0[0] ^= 1;
        },
        |body| body.postings[0].balance = Amount(1_000_000),
    ];
    for cheat in cheats {
        let network = Network::with(35, |height, body| {
            if height == Height(23) {
                cheat(body);
            }
        });
        let archive = network.export();
        assert_eq!((archive.verdict(Seals), archive.verdict(Certificates)), (None, None));
        assert_eq!([Transfers, All].map(|depth| archive.verdict(depth)), [Some((Bad, 23)); 2]);
    }
}

#[test]
fn a_body_that_its_header_does_not_name_is_bad_and_is_found_before_a_later_bad_seal() {
    let mut network = Network::new(35);
    network.block(12).body.clock_ms += 1;
    network.block(29).certificate.signers.clear();
    let archive = network.export();
    assert_eq!(archive.verdict(Transfers), Some((Bad, 12)));
    assert_eq!(archive.verdict(Seals), Some((Bad, 20)));
}

#[test]
fn a_well_signed_epoch_of_another_history_does_not_join() {
    let fork = Network::with(35, |_, body| body.clock_ms += 1).export();
    let archive = Network::new(35).export();
    let (own, other) = (archive.path("headers", 2), fork.path("headers", 2));
    std::fs::copy(&other, &own).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Bad, 20)));
    std::fs::rename(&own, own.with_file_name(other.file_name().unwrap())).unwrap();
    assert_eq!(archive.verdict(Seals), Some((Bad, 20)));
}

#[test]
fn a_checkpoint_anchors_the_true_history_and_refuses_a_forged_or_short_one() {
    let checkpoint = Some(Checkpoint::of(&Network::new(35).block(24).header));
    let anchored = |network: Network| {
        let report = network.export().report(Options {
            depth: Seals,
            checkpoint,
            earlier_checkpoint: None,
            range: None,
        });
        (report.anchored, verdict(&report))
    };
    assert_eq!(anchored(Network::new(35)), (true, None));
    assert_eq!(anchored(Network::new(24)), (true, None));
    assert_eq!(anchored(Network::new(23)), (false, Some((Missing, 24))));
    let forged = || Network::with(35, |_, body| body.clock_ms += 1);
    assert_eq!(anchored(forged()), (false, Some((Bad, 1))));
    let unanchored = forged().export().report(Options::default());
    assert!(
        unanchored.ok && !unanchored.anchored && unanchored.to_string().contains("Not anchored")
    );
}
