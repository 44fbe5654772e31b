/* Through LD_PRELOAD, blocks each write to the open segment of an agent's journal while the file $STALL_FILE exists. */

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".open"))
        while (access(getenv("STALL_FILE"), F_OK) == 0)
            usleep(10000);
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
