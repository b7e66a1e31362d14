//! A disk that can be made slow while its nodes run, with no privileges.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use fs_err as fs;
use keyturn::failure::Result;

/// About what a sync takes on a volume that is held to 50 operations a second.
const DELAY_MS: u32 = 200;

/// Finds its library and its program by its own path, so that no path is quoted in a script.
const LAUNCHER: &str =
    "#!/bin/sh\nLD_PRELOAD=\"${0%/*}/slow_sync.so\" exec \"$0.program\" \"$@\"\n";

pub struct SlowDisk {
    dir: PathBuf,
}

impl SlowDisk {
    /// Compiles the library that delays syncs into `dir`.
    pub fn build(dir: &Path) -> Result<Self> {
        let disk = Self { dir: dir.to_owned() };
        let source = dir.join("slow_sync.c");
        fs::write(&source, include_str!("slow_sync.c"))?;
        let mut command = Command::new("cc");
        command.args(["-shared", "-fPIC", "-o"]).arg(source.with_extension("so")).arg(&source);
        command.args([format!("-DFLAG={:?}", disk.flag()), format!("-DDELAY_MS={DELAY_MS}")]);
        let status = command.status().context("slow disks need a C compiler, `cc`")?;
        ensure!(status.success(), "cannot compile {}", source.display());
        Ok(disk)
    }

    /// A program that runs `program` on this disk, for the validator `index`.
    pub fn launcher(&self, index: usize, program: &Path) -> Result<PathBuf> {
        let launcher = self.dir.join(format!("launch-{index}"));
        fs::os::unix::fs::symlink(fs::canonicalize(program)?, launcher.with_extension("program"))?;
        fs::write(&launcher, LAUNCHER)?;
        fs::set_permissions(&launcher, Permissions::from_mode(0o700))?;
        Ok(launcher)
    }

    pub fn set_slow(&self, is_slow: bool) -> Result<()> {
        Ok(if is_slow { fs::write(self.flag(), "") } else { fs::remove_file(self.flag()) }?)
    }

    fn flag(&self) -> PathBuf {
        self.dir.join("slow")
    }
}
