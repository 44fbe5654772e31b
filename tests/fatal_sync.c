/* Through LD_PRELOAD, kills the process at its fsync with the number $FATAL_SYNC_NUMBER, from 1.
   It syncs nothing, since the page cache outlasts a killed process. */

#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int sync_count;

int fsync(int descriptor) {
    if (++sync_count == atoi(getenv("FATAL_SYNC_NUMBER")))
        raise(SIGKILL);
    return 0;
}
