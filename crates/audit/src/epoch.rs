//! The checks of one epoch that need no other epoch, and so run in parallel.

use std::ops::Range;

use keyturn_chain::{Body, CheckedRun, Header, Height, Schedule};
use keyturn_crypto::Hash;
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::{Depth, Failure, Fault, Meter, Options, Source, Stream};

/// An epoch whose headers its last certificate covers.
pub(crate) struct Epoch {
    pub run: CheckedRun,
    /// What its headers claim of the chain before it.
    pub parent: Hash,
    /// The time of its first block.
    pub first_time: u64,
    /// Its whole headers, if the depth, the checkpoint or an end of the range needs them.
    pub headers: Vec<Header>,
    /// At depth `certificates`, the first block of the range whose own certificate does not commit it.
    pub uncertified: Option<Failure>,
}

impl Epoch {
    pub fn check(
        source: &dyn Source,
        schedule: &Schedule,
        options: Options,
        meter: &Meter<'_>,
        epoch: u64,
    ) -> Result<Self, Fault> {
        let unchecked =
            source.run(epoch).map_err(|fault| fault.of(format_args!("epoch {epoch}")))?;
        let run = unchecked.verify(schedule).map_err(|rejection| {
            Fault::from(rejection).of(format_args!("the headers and seal of epoch {epoch}"))
        })?;
        let epochs = schedule.epochs();
        let ends =
            options.range.into_iter().flat_map(|it| [Some(it.from.back(1)), Some(it.from), it.to]);
        let mut named = ends.flatten().chain(options.checkpoints().map(|it| it.height));
        let mut headers = Vec::new();
        if named.any(|height| epochs.of(height) == epoch) || options.depth != Depth::Seals {
            unchecked.expand(epochs, run.last().committee, |header, _| headers.push(header));
        }
        // The slowest check of a depth counts the blocks.
        let count_certified = || {
            if options.depth == Depth::Certificates {
                meter.count(1);
            }
        };
        let mut uncertified = None;
        if options.depth.includes(Depth::Certificates) {
            // The run's certificate is the last block's own.
            count_certified();
            let (from, to) = options.range.map_or((Height::GENESIS, None), |it| (it.from, it.to));
            let others = &headers[..headers.len() - 1];
            let others = &others[others.partition_point(|it| it.height < from)..];
            let others =
                &others[..others.partition_point(|it| to.is_none_or(|to| it.height <= to))];
            uncertified = first_uncertified(source, schedule, &count_certified, others);
        } else if options.depth == Depth::Seals {
            meter.count(unchecked.headers.len() as u64);
        }
        let (parent, first_time) = (unchecked.parent, unchecked.headers[0].time_ms);
        Ok(Self { run, parent, first_time, headers, uncertified })
    }

    pub fn header(&self, height: Height) -> Option<&Header> {
        self.headers.iter().find(|header| header.height == height)
    }
}

/// The blocks of `epochs` that are among `heights`. Nothing has checked their bodies.
pub(crate) fn blocks<'a>(
    source: &'a dyn Source,
    epochs: &'a [Epoch],
    heights: Range<Height>,
) -> impl Iterator<Item = (&'a Header, Result<Body, Fault>)> + Send {
    epochs.iter().flat_map(move |Epoch { headers, .. }| {
        let below = |height| headers.partition_point(|header| header.height < height);
        let headers = &headers[below(heights.start.min(heights.end))..below(heights.end)];
        let ends = headers.first().zip(headers.last());
        let bodies = ends.map(|(first, last)| source.bodies(first.height..=last.height));
        bodies.into_iter().flat_map(|bodies| paired(headers, bodies))
    })
}

/// Pairs each header with the stream's next value, and ends with the first that it lacks.
fn paired<'a, T>(
    headers: &'a [Header],
    mut stream: Stream<'a, T>,
) -> impl Iterator<Item = (&'a Header, Result<T, Fault>)> + Send {
    let mut has_ended = false;
    headers.iter().map_while(move |header| {
        let next = || stream.next().unwrap_or_else(|| Err(Fault::missing("the source lacks it")));
        let value = (!has_ended).then(next)?;
        has_ended = value.is_err();
        Some((header, value))
    })
}

fn first_uncertified(
    source: &dyn Source,
    schedule: &Schedule,
    count: &(dyn Fn() + Sync),
    headers: &[Header],
) -> Option<Failure> {
    let certificates = source.certificates(headers.first()?.height..=headers.last()?.height);
    let failures =
        paired(headers, certificates).par_bridge().filter_map(|(header, certificate)| {
            let verdict = certificate.and_then(|own| Ok(schedule.verify_commit(header, &own)?));
            count();
            let what = format_args!("the certificate of block {}", header.height);
            Some(verdict.err()?.of(what).at(header.height))
        });
    failures.min_by_key(|failure| failure.first_bad_height)
}
