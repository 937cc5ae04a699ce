/* Preloaded into the nodes. It delays fsync and fdatasync, SQLite's included, while the symbolic link
 * DELAY_DIRECTORY/PID exists. The link's target is the delay in microseconds. A link PID-lookup delays
 * getaddrinfo in the same way, except for numeric addresses. */
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define POLL_MICROSECONDS 10000

static long read_delay_microseconds(const char *suffix) {
    char path[4096], target[32] = {0};
    snprintf(path, sizeof path, "%s/%d%s", DELAY_DIRECTORY, getpid(), suffix);
    return readlink(path, target, sizeof target - 1) > 0 ? atol(target) : 0;
}

static void wait_for_delay(const char *suffix) {
    for (long waited = 0; waited < read_delay_microseconds(suffix); waited += POLL_MICROSECONDS)
        usleep(POLL_MICROSECONDS);
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (host && isalpha((unsigned char)host[0]) && !(hints && hints->ai_flags & AI_NUMERICHOST))
        wait_for_delay("-lookup");
    return ((__typeof__(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}

static int run_delayed(long syscall_number, int descriptor) {
    wait_for_delay("");
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_delayed(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_delayed(SYS_fdatasync, descriptor); }
