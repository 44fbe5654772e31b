/* Blocks a process's file reads, writes, syncs or log lines, through LD_PRELOAD.
 *
 * A call blocks while the file that STALLED_KIND_FILE names exists, if its descriptor is on the
 * same file system. It first appends the descriptor's path to that file.
 *
 * READS, WRITES: all but the log, on standard output and error. A sync counts as a write.
 * LOG: writes to the log, as to a full pipe.
 * SYNCS: syncs of the paths that match the glob STALLED_SYNCS_PATTERN. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define POLL_INTERVAL_US 20000

static void wait_for_disk(const char *variable, int fd, const char *pattern) {
    const char *control_file = getenv(variable);
    int saved_errno = errno;
    struct stat control_status, status;
    if (stat(control_file, &control_status) == 0 && fstat(fd, &status) == 0 &&
        status.st_dev == control_status.st_dev) {
        char link[32], path[PATH_MAX] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        ssize_t length = readlink(link, path, sizeof path - 1);
        if (length > 0 && fnmatch(pattern, path, 0) == 0) {
            int output = open(control_file, O_WRONLY | O_APPEND | O_CLOEXEC);
            path[length] = '\n';
            syscall(SYS_write, output, path, length + 1);
            close(output);
            while (access(control_file, F_OK) == 0)
                usleep(POLL_INTERVAL_US);
        }
    }
    errno = saved_errno;
}

static void wait_for_read(int fd) {
    if (fd > STDERR_FILENO)
        wait_for_disk("STALLED_READS_FILE", fd, "*");
}

static void wait_for_write(int fd) {
    wait_for_disk(fd > STDERR_FILENO ? "STALLED_WRITES_FILE" : "STALLED_LOG_FILE", fd, "*");
}

static void wait_for_sync(int fd) {
    wait_for_write(fd);
    wait_for_disk("STALLED_SYNCS_FILE", fd, getenv("STALLED_SYNCS_PATTERN"));
}

#define WRAP(kind, type, name, parameters, ...)  \
    type name parameters {                       \
        wait_for_##kind(fd);                     \
        return syscall(SYS_##name, __VA_ARGS__); \
    }

WRAP(read, ssize_t, read, (int fd, void *data, size_t size), fd, data, size)
WRAP(read, ssize_t, readv, (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(read, ssize_t, pread64, (int fd, void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(write, ssize_t, write, (int fd, const void *data, size_t size), fd, data, size)
WRAP(write, ssize_t, writev, (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(write, ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(sync, int, fsync, (int fd), fd)
WRAP(sync, int, fdatasync, (int fd), fd)
