// Preloaded into a validator. Each fault is active while its file exists in FAULT_DIRECTORY.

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
