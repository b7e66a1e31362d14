//! How much memory this process uses.

#[derive(Debug, Clone, Copy)]
pub struct Memory {
    pub resident_bytes: u64,
    /// The most since the start.
    pub peak_bytes: u64,
}

impl Memory {
    /// Only Linux tells.
    pub fn of_this_process() -> Option<Self> {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let bytes = |field| {
            let line = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
            Some(line?.trim().parse::<u64>().ok()? * 1024)
        };
        Some(Self { resident_bytes: bytes("VmRSS:")?, peak_bytes: bytes("VmHWM:")? })
    }
}
