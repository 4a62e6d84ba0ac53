// Preloaded into a node. FAULT_CONTROL_FILE holds three int64 values that the injector changes:
// the offset of the wall clock in seconds, the delay of a sync in microseconds, and its errno.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define POLL_INTERVAL_US 10000

static int64_t defaults[3];
static volatile int64_t *control = defaults;
static int (*get_real_time)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_control_file(void) {
    get_real_time = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("FAULT_CONTROL_FILE");
    int descriptor = path ? open(path, O_RDONLY) : -1;
    if (descriptor >= 0) {
        control = mmap(NULL, sizeof defaults, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
    }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = get_real_time ? get_real_time(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += control[0];
    return result;
}

static int sync_file(long call, int descriptor) {
    // A stall ends when the injector removes the delay.
    for (int64_t elapsed_us = 0; elapsed_us < control[1]; elapsed_us += POLL_INTERVAL_US)
        usleep(POLL_INTERVAL_US);
    if (control[2]) {
        errno = control[2];
        return -1;
    }
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
