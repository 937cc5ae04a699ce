/* Preloaded into the nodes. It delays fsync and fdatasync, SQLite's included, while the symbolic link
 * DELAY_DIRECTORY/PID exists. The link's target is the delay in microseconds. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define POLL_MICROSECONDS 10000

static long read_delay_microseconds(void) {
    char path[4096], target[32] = {0};
    snprintf(path, sizeof path, "%s/%d", DELAY_DIRECTORY, getpid());
    return readlink(path, target, sizeof target - 1) > 0 ? atol(target) : 0;
}

static int run_delayed(long syscall_number, int descriptor) {
    for (long waited = 0; waited < read_delay_microseconds(); waited += POLL_MICROSECONDS)
        usleep(POLL_MICROSECONDS);
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_delayed(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_delayed(SYS_fdatasync, descriptor); }
