/* Through LD_PRELOAD, kills the process at its fsync with the number $FATAL_SYNC_NUMBER, from 1. */

#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int sync_count;

int fsync(int descriptor) {
    if (++sync_count == atoi(getenv("FATAL_SYNC_NUMBER")))
        raise(SIGKILL);
    return syscall(SYS_fsync, descriptor);
}
