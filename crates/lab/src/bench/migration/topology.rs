//! Who takes part in a migration run: operators, weights, regions and waves.

use std::path::Path;

use keyturn::failure::{BAD_INPUT, Result, failure};
use keyturn::files;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const REGIONS: usize = 4;
pub const WAVES: usize = 3;
/// The least and the most of the weight that a wave holds.
const WAVE_SHARE: (f64, f64) = (0.28, 0.30);

#[derive(Debug, Clone)]
pub struct Member {
    pub operator: usize,
    pub weight: u64,
    /// The wave in which it goes down, if any.
    pub wave: Option<usize>,
}

impl Member {
    pub fn region(&self) -> usize {
        self.operator % REGIONS
    }
}

/// The validators, by index.
#[derive(Debug, Clone)]
pub struct Topology(pub Vec<Member>);

impl Topology {
    /// Forty operators of unequal sizes to 150 validators. The seed draws only the weights, so one
    /// set of machines serves every seed.
    pub fn draw(validators: usize, seed: u64) -> Result<Self> {
        if !(4..=1024).contains(&validators) {
            return Err(failure(BAD_INPUT, "a migration run needs 4 to 1,024 validators"));
        }
        let wave_len = ((validators * 29 + 50) / 100).min((validators - 1) / WAVES);
        let operators_below = |index: usize| (index * 40 + 75) / 150;
        let member = |index: usize| {
            let wave = (index / wave_len).min(WAVES);
            let (first, end) =
                (wave * wave_len, if wave < WAVES { (wave + 1) * wave_len } else { validators });
            let place = ((index - first) as f64 / (end - first) as f64).sqrt();
            let own = (place * (operators_below(end) - operators_below(first)) as f64) as usize;
            let operator = if validators < 40 { index } else { operators_below(first) + own };
            Member { operator, weight: 0, wave: (wave < WAVES).then_some(wave) }
        };
        let (mut topology, mut random) =
            (Self((0..validators).map(member).collect()), StdRng::seed_from_u64(seed));
        let mut least = WAVE_SHARE.0;
        while !topology.shares().iter().all(|share| (least..=WAVE_SHARE.1).contains(share)) {
            topology.0.iter_mut().for_each(|member| member.weight = random.random_range(50..=200));
            // A handful of validators may not divide so finely.
            least -= if validators < 40 { 1e-5 } else { 0.0 };
        }
        Ok(topology)
    }

    fn weight(&self, counts: impl Fn(&Member) -> bool) -> u64 {
        self.0.iter().filter(|member| counts(member)).map(|member| member.weight).sum()
    }

    fn members(&self, belongs: impl Fn(&Member) -> bool) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| belongs(&self.0[index])).collect()
    }

    pub fn wave(&self, wave: usize) -> Vec<usize> {
        self.members(|member| member.wave == Some(wave))
    }

    /// Those who lack the lattice key, in a run that has laggards in place of waves.
    pub fn laggards(&self) -> Vec<usize> {
        self.wave(0)
    }

    pub fn region(&self, region: usize) -> Vec<usize> {
        self.members(|member| member.region() == region)
    }

    /// A validator that never goes down, and so holds every body.
    pub fn witness(&self) -> usize {
        self.0.iter().position(|member| member.wave.is_none()).expect("the waves leave some out")
    }

    pub fn share(&self, members: &[usize]) -> f64 {
        let weight: u64 = members.iter().map(|&index| self.0[index].weight).sum();
        weight as f64 / self.weight(|_| true) as f64
    }

    /// Takes `candidates` in order, and skips those that would outweigh a wave.
    pub fn up_to_a_wave(&self, candidates: Vec<usize>) -> Vec<usize> {
        let mut taken = Vec::new();
        for index in candidates {
            if self.share(&taken) + self.share(&[index]) <= WAVE_SHARE.1 {
                taken.push(index);
            }
        }
        taken
    }

    /// Others, of which any quorum without `absent` has one.
    pub fn fewest_needed_beside(&self, absent: &[usize]) -> Vec<usize> {
        let (mut taken, witness) = (Vec::new(), self.witness());
        let mut others = (0..self.0.len()).filter(|it| !absent.contains(it) && *it != witness);
        while self.share(absent) + self.share(&taken) < 1.0 / 3.0 {
            taken.push(others.next().expect("two waves are over a third"));
        }
        taken
    }

    /// Those that no wave takes down.
    pub fn rest(&self) -> Vec<usize> {
        self.members(|member| member.wave.is_none())
    }

    /// Each wave's share of the weight.
    pub fn shares(&self) -> Vec<f64> {
        (0..WAVES).map(|wave| self.share(&self.wave(wave))).collect()
    }

    /// Writes the file that `localnet init --weights` reads.
    pub fn write(&self, path: &Path) -> Result<()> {
        let mut text = "validator,operator,weight,region,wave\n".to_owned();
        for (index, member @ Member { operator, weight, wave }) in self.0.iter().enumerate() {
            let (region, wave) = (member.region(), wave.map(|n| n.to_string()).unwrap_or_default());
            text += &format!("{index},operator-{operator},{weight},region-{region},{wave}\n");
        }
        files::replace(path, text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waves_are_whole_operators_with_28_to_30_percent() {
        for seed in 0..20 {
            let topology = Topology::draw(150, seed).unwrap();
            assert!(topology.shares().iter().all(|share| (0.28..=0.30).contains(share)), "{seed}");
            let split = |a: &Member| {
                topology.0.iter().any(|b| a.operator == b.operator && a.wave != b.wave)
            };
            assert!(!topology.0.iter().any(split), "{seed}");
            assert_eq!(topology.0.chunk_by(|a, b| a.operator == b.operator).count(), 40);
        }
        for validators in 4..60 {
            let shares = Topology::draw(validators, 1).unwrap().shares();
            assert!(shares.iter().all(|share| (0.15..=0.30).contains(share)), "{validators}");
        }
    }
}
