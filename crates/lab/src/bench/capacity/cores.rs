//! Gives each validator cores of its own, and leaves the others to the load.

use keyturn::failure::{BAD_INPUT, Result, failure};

#[derive(Debug, PartialEq, Eq)]
pub struct Cores {
    validators: Vec<Vec<usize>>,
    load: Vec<usize>,
}

impl Cores {
    /// Deals out the cores that this process may use.
    pub fn deal(validators: usize, each: usize) -> Result<Self> {
        Self::among(system::allowed()?, validators, each)
    }

    fn among(mut cores: Vec<usize>, validators: usize, each: usize) -> Result<Self> {
        let (needed, count) = (validators.saturating_mul(each), cores.len());
        if needed >= count {
            let cause = format!(
                "the validators need {needed} cores and the load at least one more, but there are \
                 {count}: lower --validators or --cores"
            );
            return Err(failure(BAD_INPUT, cause));
        }
        let load = cores.split_off(needed);
        Ok(Self { validators: cores.chunks(each).map(<[_]>::to_vec).collect(), load })
    }

    /// Takes `count` cores from the load, for whatever `start` starts.
    pub fn start_apart<T>(&mut self, count: usize, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let Self { validators: taken, load } = Self::among(self.load.clone(), 1, count)?;
        system::pin(&taken[0])?;
        self.load = load;
        start().and_then(|started| self.make_way().map(|()| started))
    }

    /// Keeps this thread, and all that it starts from now on, off the validators' cores.
    pub fn make_way(&self) -> Result<()> {
        system::pin(&self.load)
    }

    /// Starts each validator on its cores, which a process inherits from the thread that starts it.
    pub fn start(&self, start: impl Fn(usize) -> Result<()>) -> Result<()> {
        for (index, cores) in self.validators.iter().enumerate() {
            system::pin(cores)?;
            start(index)?;
        }
        self.make_way()
    }
}

#[cfg(target_os = "linux")]
mod system {
    use keyturn::failure::Result;
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn allowed() -> Result<Vec<usize>> {
        let set = sched_getaffinity(None)?;
        Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
    }

    pub fn pin(cores: &[usize]) -> Result<()> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use keyturn::failure::Result;

    pub fn allowed() -> Result<Vec<usize>> {
        anyhow::bail!("this benchmark keeps processes on chosen cores, which needs Linux")
    }

    pub fn pin(_: &[usize]) -> Result<()> {
        allowed().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_core_is_shared_and_the_load_gets_at_least_one() {
        let cores = Cores::among(vec![0, 1, 4, 5, 7], 2, 2).unwrap();
        assert_eq!(cores, Cores { validators: vec![vec![0, 1], vec![4, 5]], load: vec![7] });
        let refusal = Cores::among(vec![0, 1, 4, 5], 2, 2).unwrap_err().to_string();
        assert!(refusal.contains("need 4 cores"), "{refusal}");
    }
}
