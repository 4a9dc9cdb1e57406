// Preloaded into one command. Each fault is active if its environment variable is set.

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *offset_s = getenv("CLOCK_OFFSET_S");
    if (clock == CLOCK_REALTIME && offset_s) {
        time->tv_sec += atol(offset_s);
    }
    // The monotonic clock runs MONOTONIC_RATE times as fast.
    const char *rate = getenv("MONOTONIC_RATE");
    if (clock == CLOCK_MONOTONIC && rate) {
        long long time_ns = (long long)time->tv_nsec * atol(rate);
        time->tv_sec = time->tv_sec * atol(rate) + time_ns / 1000000000;
        time->tv_nsec = time_ns % 1000000000;
    }
    return result;
}

// Reads fail for each file whose path contains UNREADABLE_PATH.
ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    const char *pattern = getenv("UNREADABLE_PATH");
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (pattern && readlink(link, path, sizeof path - 1) > 0 && strstr(path, pattern)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
