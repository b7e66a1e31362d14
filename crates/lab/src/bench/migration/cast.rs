//! Who takes part in a migration run: operators, weights, regions and waves.

use std::path::Path;

use keyturn::failure::{BAD_INPUT, Result, failure};
use keyturn::files;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

const REGIONS: usize = 4;
pub const WAVES: usize = 3;
/// A wave holds this share of the weight, or as near below it as whole operators allow.
const WAVE_PERCENT: (u64, u64) = (28, 30);

#[derive(Debug, Clone)]
pub struct Part {
    pub operator: usize,
    pub weight: u64,
    /// The wave in which it goes down, if any.
    pub wave: Option<usize>,
}

/// The validators, by index.
#[derive(Debug, Clone)]
pub struct Cast(pub Vec<Part>);

impl Cast {
    /// Forty operators to 150 validators, of unequal sizes and weights.
    pub fn draw(validators: usize, seed: u64) -> Result<Self> {
        if !(4..=1024).contains(&validators) {
            return Err(failure(BAD_INPUT, "a migration run needs 4 to 1,024 validators"));
        }
        let mut random = StdRng::seed_from_u64(seed);
        let operators = (validators * 40 / 150).max(validators.min(10));
        let mut owners: Vec<_> = (0..operators).collect();
        owners.extend((operators..validators).map(|_| random.random_range(0..operators)));
        owners.sort();
        // Few validators must weigh nearly alike, or one alone would be a third.
        let weights = if validators < 10 { 95..=105 } else { 50..=200 };
        let part =
            |operator| Part { operator, weight: random.random_range(weights.clone()), wave: None };
        let mut cast = Self(owners.into_iter().map(part).collect());
        (0..WAVES).for_each(|wave| cast.fill(wave, operators, &mut random));
        Ok(cast)
    }

    /// Tries random orders of the free operators, and keeps the heaviest wave that fits.
    fn fill(&mut self, wave: usize, operators: usize, random: &mut StdRng) {
        let total = self.weight(|_| true);
        let (enough, most) = (total * WAVE_PERCENT.0 / 100, total * WAVE_PERCENT.1 / 100);
        let free = |operator| self.weight(|part| part.operator == operator && part.wave.is_none());
        let mut free: Vec<_> = (0..operators).map(|operator| (operator, free(operator))).collect();
        free.retain(|&(_, weight)| weight > 0);
        let mut best = (0, Vec::new());
        for _ in 0..200 {
            free.shuffle(random);
            let mut tried = (0, Vec::new());
            for &(operator, weight) in &free {
                if tried.0 + weight <= most {
                    tried.0 += weight;
                    tried.1.push(operator);
                }
            }
            if best.0 <= enough {
                best = best.max(tried);
            }
        }
        let chosen = self.0.iter_mut().filter(|part| best.1.contains(&part.operator));
        chosen.for_each(|part| part.wave = Some(wave));
    }

    fn weight(&self, counts: impl Fn(&Part) -> bool) -> u64 {
        self.0.iter().filter(|part| counts(part)).map(|part| part.weight).sum()
    }

    pub fn wave(&self, wave: usize) -> Vec<usize> {
        (0..self.0.len()).filter(|&index| self.0[index].wave == Some(wave)).collect()
    }

    /// Each wave's share of the weight.
    pub fn shares(&self) -> Vec<f64> {
        let share = |wave| {
            self.weight(|part| part.wave == Some(wave)) as f64 / self.weight(|_| true) as f64
        };
        (0..WAVES).map(share).collect()
    }

    /// Writes the file that `localnet init --weights` reads.
    pub fn write(&self, path: &Path) -> Result<()> {
        let mut text = "validator,operator,weight,region,wave\n".to_owned();
        for (index, Part { operator, weight, wave }) in self.0.iter().enumerate() {
            let (region, wave) =
                (operator % REGIONS, wave.map(|n| n.to_string()).unwrap_or_default());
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
            let cast = Cast::draw(150, seed).unwrap();
            assert!(cast.shares().iter().all(|share| (0.28..=0.30).contains(share)), "{seed}");
            let split =
                |a: &Part| cast.0.iter().any(|b| a.operator == b.operator && a.wave != b.wave);
            assert!(!cast.0.iter().any(split), "{seed}");
        }
    }
}
