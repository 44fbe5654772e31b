/* Through LD_PRELOAD, fails each read of a journal segment that overlaps the bytes $FIRST_BAD_BYTE to $LAST_BAD_BYTE. */

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/journal/0") &&
        offset <= atol(getenv("LAST_BAD_BYTE")) && offset + (off64_t)size > atol(getenv("FIRST_BAD_BYTE"))) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, data, size, offset);
}
