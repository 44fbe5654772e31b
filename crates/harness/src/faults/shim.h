/* What the source files of the fault shim share. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define CLIENT_PORT_COUNT 2
#define POLL_INTERVAL_US 2000
#define NS_PER_MS 1000000
#define NS_PER_SECOND 1000000000
#define INTERNAL __attribute__((visibility("hidden")))

struct control {
    _Atomic int64_t is_isolated;
    _Atomic int64_t is_disk_full;
    _Atomic int64_t is_disk_stalled;
    _Atomic int64_t clock_offset_ms;
    _Atomic int64_t fsync_delay_ms;
    _Atomic int64_t network_delay_ms;
    /* 0 means no limit. */
    _Atomic int64_t network_bytes_per_second;
    /* No fault applies to connections on this port, which carry the benchmark's measurements. */
    _Atomic int64_t admin_port;
    /* Connections on these ports lead to the load generator, and isolation leaves them open. */
    _Atomic int64_t client_ports[CLIENT_PORT_COUNT];
    /* Only tests/promises/soak.py writes this. */
    _Atomic int64_t monotonic_offset_ms;
};

extern INTERNAL struct control *control;

/* Evaluates to the C library's function `name`. */
#define GET_ORIGINAL(name)                                           \
    ({                                                               \
        static __typeof__(&name) _Atomic original;                   \
        if (!original)                                               \
            original = (__typeof__(&name))dlsym(RTLD_NEXT, #name);   \
        original;                                                    \
    })

/* Returns whether transfers on `descriptor` must use send_with_faults and receive_with_faults. */
INTERNAL bool has_network_fault(int descriptor);
INTERNAL ssize_t send_with_faults(int descriptor, const struct iovec *parts, size_t part_count);
INTERNAL ssize_t receive_with_faults(int descriptor, const struct iovec *parts, size_t part_count, int flags);
INTERNAL void start_network_thread(void);
