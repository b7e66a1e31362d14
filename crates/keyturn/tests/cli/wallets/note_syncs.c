// Preloaded into a command, it prints each sync of a file, with the length that the output has then.
// If KILL_AT names the file, that sync kills the command.

#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int note(long call, int file) {
    char link[64], path[4096] = {0};
    struct stat out = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && stat("in", &out) == 0)
        fprintf(stderr, "synced %s, %s\n", strrchr(path, '/'), out.st_size ? "with lines" : "empty");
    if (getenv("KILL_AT") && strstr(path, getenv("KILL_AT"))) raise(SIGKILL);
    return syscall(call, file);
}

int fsync(int file) { return note(SYS_fsync, file); }
int fdatasync(int file) { return note(SYS_fdatasync, file); }
