/* Preloaded into a node: while the file FLAG exists, each sync to disk takes DELAY_MS longer. */
#include <sys/syscall.h>
#include <unistd.h>

static int delayed(long call, int file) {
    if (access(FLAG, F_OK) == 0) {
        usleep(DELAY_MS * 1000);
    }
    return syscall(call, file);
}

int fsync(int file) { return delayed(SYS_fsync, file); }
int fdatasync(int file) { return delayed(SYS_fdatasync, file); }
