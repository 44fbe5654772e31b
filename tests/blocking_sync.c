/* Through LD_PRELOAD, blocks each fdatasync of a path that contains $STALL_PATTERN while the file $STALL_FILE exists. */

#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("STALL_PATTERN")))
        while (access(getenv("STALL_FILE"), F_OK) == 0)
            usleep(10000);
    return syscall(SYS_fdatasync, descriptor);
}
