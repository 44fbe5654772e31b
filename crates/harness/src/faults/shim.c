/* Injects network, clock and disk faults into one process, through LD_PRELOAD.
 *
 * The file that BULWARK_FAULT_CONTROL names is mapped as `struct control`; shim.rs writes it.
 * While no fault is active, each wrapper costs one load. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define CLIENT_PORT_COUNT 3
#define MAX_DESCRIPTOR_COUNT 65536
#define POLL_INTERVAL_US 2000
#define NS_PER_SECOND 1000000000

struct control {
    _Atomic int64_t is_isolated;
    _Atomic int64_t is_disk_full;
    _Atomic int64_t is_disk_stalled;
    _Atomic int64_t clock_offset_ms;
    _Atomic int64_t fsync_delay_ms;
    /* Connections on these ports lead to the load generator, and are never cut. */
    _Atomic int64_t client_ports[CLIENT_PORT_COUNT];
};

/* A socket's epoll registration. */
struct registration {
    bool is_registered;
    bool is_blocked;
    int epoll_descriptor;
    struct epoll_event event;
};

static struct control inactive_control;
static struct control *control = &inactive_control;
static struct registration registrations[MAX_DESCRIPTOR_COUNT];
static pthread_mutex_t registration_lock = PTHREAD_MUTEX_INITIALIZER;
static _Atomic bool has_blocked_sockets;

/* Evaluates to the C library's function `name`. */
#define GET_ORIGINAL(name)                                           \
    ({                                                               \
        static __typeof__(&name) _Atomic original;                   \
        if (!original)                                               \
            original = (__typeof__(&name))dlsym(RTLD_NEXT, #name);   \
        original;                                                    \
    })

static bool is_client_port(const struct sockaddr_in6 *address) {
    /* The port has the same offset in IPv4 and IPv6 addresses. */
    for (int index = 0; index < CLIENT_PORT_COUNT; index++)
        if (control->client_ports[index] == ntohs(address->sin6_port))
            return true;
    return false;
}

static bool is_peer_socket(int descriptor) {
    struct sockaddr_in6 local = {0}, remote = {0};
    socklen_t local_length = sizeof local, remote_length = sizeof remote;
    return getsockname(descriptor, (struct sockaddr *)&local, &local_length) == 0 &&
           (local.sin6_family == AF_INET || local.sin6_family == AF_INET6) &&
           getpeername(descriptor, (struct sockaddr *)&remote, &remote_length) == 0 &&
           !is_client_port(&local) && !is_client_port(&remote);
}

/* Returns whether a transfer on `descriptor` must fail with EAGAIN. As in a real partition, TCP
 * data is delayed and neither side gets an error. */
static bool block_transfer(int descriptor) {
    if (!control->is_isolated || descriptor >= MAX_DESCRIPTOR_COUNT || !is_peer_socket(descriptor))
        return false;
    pthread_mutex_lock(&registration_lock);
    registrations[descriptor].is_blocked = true;
    has_blocked_sockets = true;
    pthread_mutex_unlock(&registration_lock);
    errno = EAGAIN;
    return true;
}

/* Returns whether a write to `descriptor` must fail with ENOSPC. The log, on standard output and
 * error, is exempt. */
static bool reject_file_write(int descriptor) {
    struct stat status;
    if (!control->is_disk_full || descriptor <= STDERR_FILENO || fstat(descriptor, &status) != 0 ||
        !S_ISREG(status.st_mode))
        return false;
    errno = ENOSPC;
    return true;
}

static void wait_for_disk(void) {
    if (control->fsync_delay_ms > 0)
        usleep(control->fsync_delay_ms * 1000);
    while (control->is_disk_stalled)
        usleep(POLL_INTERVAL_US);
}

#define WRAP(type, name, is_failure, parameters, ...) \
    type name parameters { return (is_failure) ? -1 : GET_ORIGINAL(name)(__VA_ARGS__); }

WRAP(ssize_t, read, block_transfer(fd), (int fd, void *data, size_t size), fd, data, size)
WRAP(ssize_t, readv, block_transfer(fd), (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(ssize_t, recv, block_transfer(fd), (int fd, void *data, size_t size, int flags), fd, data, size, flags)
WRAP(ssize_t, recvmsg, block_transfer(fd), (int fd, struct msghdr *message, int flags), fd, message, flags)
WRAP(ssize_t, send, block_transfer(fd), (int fd, const void *data, size_t size, int flags), fd, data, size, flags)
WRAP(ssize_t, sendmsg, block_transfer(fd), (int fd, const struct msghdr *message, int flags), fd, message, flags)
WRAP(ssize_t, write, block_transfer(fd) || reject_file_write(fd),
     (int fd, const void *data, size_t size), fd, data, size)
WRAP(ssize_t, writev, block_transfer(fd) || reject_file_write(fd),
     (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(ssize_t, pwrite64, reject_file_write(fd),
     (int fd, const void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(int, fsync, (wait_for_disk(), false), (int fd), fd)
WRAP(int, fdatasync, (wait_for_disk(), false), (int fd), fd)

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = GET_ORIGINAL(clock_gettime)(clock, time);
    int64_t offset_ms = control->clock_offset_ms;
    if (result == 0 && offset_ms != 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t time_ns = (int64_t)time->tv_sec * NS_PER_SECOND + time->tv_nsec + offset_ms * 1000000;
        time->tv_sec = time_ns / NS_PER_SECOND;
        time->tv_nsec = time_ns % NS_PER_SECOND;
    }
    return result;
}

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, struct epoll_event *event) {
    pthread_mutex_lock(&registration_lock);
    int result = GET_ORIGINAL(epoll_ctl)(epoll_descriptor, operation, descriptor, event);
    if (result == 0 && descriptor < MAX_DESCRIPTOR_COUNT) {
        struct registration *registration = &registrations[descriptor];
        registration->is_registered = operation != EPOLL_CTL_DEL;
        registration->epoll_descriptor = epoll_descriptor;
        if (registration->is_registered)
            registration->event = *event;
    }
    pthread_mutex_unlock(&registration_lock);
    return result;
}

/* After EAGAIN, an edge-triggered poller waits for an edge that has already passed. Registering
 * the socket again makes epoll report its current readiness. */
static void rearm_blocked_sockets(void) {
    pthread_mutex_lock(&registration_lock);
    has_blocked_sockets = false;
    for (int descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++) {
        struct registration *registration = &registrations[descriptor];
        if (!registration->is_blocked)
            continue;
        registration->is_blocked = false;
        if (registration->is_registered)
            GET_ORIGINAL(epoll_ctl)(registration->epoll_descriptor, EPOLL_CTL_MOD, descriptor, &registration->event);
    }
    pthread_mutex_unlock(&registration_lock);
}

static void *watch_isolation(void *argument) {
    for (;;) {
        usleep(has_blocked_sockets ? POLL_INTERVAL_US : 10 * POLL_INTERVAL_US);
        if (has_blocked_sockets && !control->is_isolated)
            rearm_blocked_sockets();
    }
    return argument;
}

__attribute__((constructor)) static void map_control(void) {
    const char *path = getenv("BULWARK_FAULT_CONTROL");
    int descriptor = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void *mapping = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) {
        perror("fault shim: cannot map the file that BULWARK_FAULT_CONTROL names");
        abort();
    }
    close(descriptor);
    control = mapping;
    pthread_t thread;
    if (pthread_create(&thread, NULL, watch_isolation, NULL) != 0)
        abort();
}
