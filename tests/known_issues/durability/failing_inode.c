// LD_PRELOAD disk fault: reads of the inode FAILING_INODE get EIO, and so do its fsyncs if FAIL_FSYNC is set.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int inject_error(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
    if (status.st_ino != strtoull(getenv("FAILING_INODE"), NULL, 10)) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *buffer, size_t count) {
    return inject_error(descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, count);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    return inject_error(descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, count, offset);
}

int fsync(int descriptor) {
    return getenv("FAIL_FSYNC") && inject_error(descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return getenv("FAIL_FSYNC") && inject_error(descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
