/// A node frees on one thread much of what it allocates on another, which the C library's allocator
/// is slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    // A core dump would hold private keys. A limit on its size does not stop one that the kernel
    // pipes to a program, as it does under systemd.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)
        .expect("any process may forbid its own core dumps");
    keyturn::memory::forbid_huge_pages();
    let status = keyturn::output::main(keyturn::commands::Command::run);
    if keyturn_signer::has_used_a_token() {
        // All output is flushed, and this way out runs no library's clean-up.
        let code = (0..=u8::MAX).find(|&code| status == code.into());
        signal_hook::low_level::exit(code.unwrap_or(1).into());
    }
    status
}
