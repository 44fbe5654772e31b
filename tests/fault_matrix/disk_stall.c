/* Blocks a process's file reads or writes, through LD_PRELOAD.
 *
 * A call blocks while the file that STALLED_READS_FILE or STALLED_WRITES_FILE names exists, if its
 * descriptor is on the same file system. It first appends the descriptor's path to that file. The
 * log, on standard output and error, is exempt. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define POLL_INTERVAL_US 20000

static void record_path(const char *control_file, int fd) {
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    int output = open(control_file, O_WRONLY | O_APPEND | O_CLOEXEC);
    if (length > 0) {
        path[length] = '\n';
        syscall(SYS_write, output, path, length + 1);
    }
    close(output);
}

static void wait_for_disk(const char *variable, int fd) {
    const char *control_file = getenv(variable);
    int saved_errno = errno;
    struct stat control_status, status;
    if (fd > STDERR_FILENO && stat(control_file, &control_status) == 0 && fstat(fd, &status) == 0 &&
        status.st_dev == control_status.st_dev) {
        record_path(control_file, fd);
        while (access(control_file, F_OK) == 0)
            usleep(POLL_INTERVAL_US);
    }
    errno = saved_errno;
}

#define WRAP(kind, type, name, parameters, ...)        \
    type name parameters {                             \
        wait_for_disk("STALLED_" #kind "_FILE", fd);   \
        return syscall(SYS_##name, __VA_ARGS__);       \
    }

WRAP(READS, ssize_t, read, (int fd, void *data, size_t size), fd, data, size)
WRAP(READS, ssize_t, readv, (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(READS, ssize_t, pread64, (int fd, void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(WRITES, ssize_t, write, (int fd, const void *data, size_t size), fd, data, size)
WRAP(WRITES, ssize_t, writev, (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(WRITES, ssize_t, pwrite64, (int fd, const void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(WRITES, int, fsync, (int fd), fd)
WRAP(WRITES, int, fdatasync, (int fd), fd)
