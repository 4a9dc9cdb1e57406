// Preloaded into a validator. Each fault is active while its file exists in FAULT_DIRECTORY.

#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// A suspend advances the wall clock and the uptime, but not CLOCK_MONOTONIC.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if ((clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) &&
        access(FAULT_DIRECTORY "/suspend", F_OK) == 0) {
        time->tv_sec += SUSPEND_DURATION_S;
    }
    return result;
}

int fdatasync(int descriptor) {
    while (access(FAULT_DIRECTORY "/blocked-sync", F_OK) == 0) {
        usleep(10000);
    }
    if (access(FAULT_DIRECTORY "/slow-sync", F_OK) == 0) {
        usleep(60000);
    }
    return syscall(SYS_fdatasync, descriptor);
}

// The result for a range with an unreadable sector. The subdirectory shows that a call has failed.
ssize_t copy_file_range(int source, off_t *source_offset, int destination, off_t *destination_offset,
                        size_t length, unsigned flags) {
    if (source >= 0 && access(FAULT_DIRECTORY "/failed-copy", F_OK) == 0) {
        mkdir(FAULT_DIRECTORY "/failed-copy/called", 0700);
        errno = EIO;
        return -1;
    }
    return syscall(SYS_copy_file_range, source, source_offset, destination, destination_offset, length, flags);
}

// The result for an unprivileged process if tcp_allowed_congestion_control lacks the algorithm.
int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP && name == TCP_CONGESTION &&
        access(FAULT_DIRECTORY "/forbidden-congestion-control", F_OK) == 0) {
        errno = EPERM;
        return -1;
    }
    return syscall(SYS_setsockopt, descriptor, level, name, value, length);
}
