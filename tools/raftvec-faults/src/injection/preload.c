// Preloaded into a node process to fill or slow its disk, shift its clocks, and hold a thread at
// a chosen file operation. It affects only that process. preload.rs writes the control block.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Must match `Breakpoint` and `ControlBlock` in preload.rs.
enum breakpoint { NO_BREAKPOINT, SNAPSHOT_WRITE, SNAPSHOT_TRIM, TRANSFER_WRITE };

struct control_block {
    _Atomic int64_t is_disk_full;
    _Atomic int64_t sync_delay_ms;
    _Atomic int64_t realtime_offset_s;
    _Atomic int64_t monotonic_offset_s;
    _Atomic int64_t breakpoint;
    _Atomic int64_t reached_breakpoint;
};

static struct control_block inactive_control;
static struct control_block *control = &inactive_control;
static const char *data_directory;

// Declares `next` as the C library's definition of the function `name`.
#define RESOLVE_NEXT(name)                     \
    static __typeof__(name) *_Atomic next;     \
    if (!next) next = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_control_block(void) {
    const char *path = getenv("RAFTVEC_FAULTS_CONTROL_FILE");
    data_directory = getenv("RAFTVEC_FAULTS_DATA_DIRECTORY");
    if (!path || !data_directory) abort();
    int descriptor = open(path, O_RDWR | O_CLOEXEC);
    void *mapping = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) abort();
    close(descriptor);
    control = mapping;
}

// Stores the path of `descriptor`, and returns whether it is in the data directory.
static bool resolve_data_path(int descriptor, char path[PATH_MAX]) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = '\0';
    return strncmp(path, data_directory, strlen(data_directory)) == 0;
}

static bool is_snapshot_file(const char *path, const char *extension) {
    const char *actual_extension = strrchr(path, '.');
    return strstr(path, "/snapshots/") && actual_extension && !strcmp(actual_extension, extension);
}

static void wait_at_breakpoint(enum breakpoint breakpoint) {
    while (control->breakpoint == breakpoint) {
        control->reached_breakpoint = breakpoint;
        usleep(1000);
    }
}

// Returns false, with errno set, if a write to `descriptor` must fail.
static bool admit_write(int descriptor) {
    char path[PATH_MAX];
    if (!control->is_disk_full && control->breakpoint == NO_BREAKPOINT) return true;
    if (!resolve_data_path(descriptor, path)) return true;
    if (is_snapshot_file(path, ".tmp")) wait_at_breakpoint(SNAPSHOT_WRITE);
    if (is_snapshot_file(path, ".partial")) wait_at_breakpoint(TRANSFER_WRITE);
    if (!control->is_disk_full) return true;
    errno = ENOSPC;
    return false;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    RESOLVE_NEXT(write);
    return admit_write(descriptor) ? next(descriptor, buffer, length) : -1;
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) {
    return pwrite64(descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    RESOLVE_NEXT(pwrite64);
    return admit_write(descriptor) ? next(descriptor, buffer, length, offset) : -1;
}

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
    RESOLVE_NEXT(fallocate);
    return admit_write(descriptor) ? next(descriptor, mode, offset, length) : -1;
}

static void delay_sync(void) {
    int64_t delay_ms = control->sync_delay_ms;
    if (delay_ms) usleep(delay_ms * 1000);
}

int fsync(int descriptor) {
    RESOLVE_NEXT(fsync);
    delay_sync();
    return next(descriptor);
}

int fdatasync(int descriptor) {
    RESOLVE_NEXT(fdatasync);
    delay_sync();
    return next(descriptor);
}

// A save removes an obsolete manifest after it publishes the new one and before it trims the log.
int unlink(const char *path) {
    RESOLVE_NEXT(unlink);
    int result = next(path);
    if (result == 0 && is_snapshot_file(path, ".manifest")) wait_at_breakpoint(SNAPSHOT_TRIM);
    return result;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    RESOLVE_NEXT(clock_gettime);
    int result = next(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += control->realtime_offset_s;
    if (clock == CLOCK_MONOTONIC) time->tv_sec += control->monotonic_offset_s;
    return result;
}

// Rust's timed waits pass a deadline on the shifted monotonic clock, which the kernel lacks.
long syscall(long number, ...) {
    RESOLVE_NEXT(syscall);
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);

    struct timespec deadline;
    if (number == SYS_futex && (int)arguments[1] == FUTEX_WAIT_BITSET_PRIVATE && arguments[3]) {
        deadline = *(struct timespec *)arguments[3];
        deadline.tv_sec -= control->monotonic_offset_s;
        if (deadline.tv_sec < 0) deadline.tv_sec = 0;
        arguments[3] = (long)&deadline;
    }
    return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                arguments[5]);
}
