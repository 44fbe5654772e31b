/* Injects network, clock and disk faults into one process, through LD_PRELOAD.
 *
 * The file that BULWARK_FAULT_CONTROL names is mapped as `struct control`; shim.rs writes it.
 * While no fault is active, each wrapper costs a few loads. */

#include "shim.h"

#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>

static struct control inactive_control;
struct control *control = &inactive_control;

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

/* Like WRAP, but evaluates `transfer` instead if the parameter `fd` is a socket under a fault. */
#define WRAP_TRANSFER(name, transfer, is_failure, parameters, ...)                                         \
    ssize_t name parameters {                                                                              \
        return has_network_fault(fd) ? (transfer) : (is_failure) ? -1 : GET_ORIGINAL(name)(__VA_ARGS__);   \
    }
#define ONE_PART(data, size) &(struct iovec){(void *)(data), (size)}, 1

WRAP_TRANSFER(read, receive_with_faults(fd, ONE_PART(data, size), 0), false,
              (int fd, void *data, size_t size), fd, data, size)
WRAP_TRANSFER(readv, receive_with_faults(fd, parts, count, 0), false,
              (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP_TRANSFER(recv, receive_with_faults(fd, ONE_PART(data, size), flags), false,
              (int fd, void *data, size_t size, int flags), fd, data, size, flags)
WRAP_TRANSFER(recvmsg, receive_with_faults(fd, message->msg_iov, message->msg_iovlen, flags), false,
              (int fd, struct msghdr *message, int flags), fd, message, flags)
WRAP_TRANSFER(send, send_with_faults(fd, ONE_PART(data, size)), false,
              (int fd, const void *data, size_t size, int flags), fd, data, size, flags)
WRAP_TRANSFER(sendmsg, send_with_faults(fd, message->msg_iov, message->msg_iovlen), false,
              (int fd, const struct msghdr *message, int flags), fd, message, flags)
WRAP_TRANSFER(write, send_with_faults(fd, ONE_PART(data, size)), reject_file_write(fd),
              (int fd, const void *data, size_t size), fd, data, size)
WRAP_TRANSFER(writev, send_with_faults(fd, parts, count), reject_file_write(fd),
              (int fd, const struct iovec *parts, int count), fd, parts, count)
WRAP(ssize_t, pwrite64, reject_file_write(fd),
     (int fd, const void *data, size_t size, off64_t offset), fd, data, size, offset)
WRAP(int, fsync, (wait_for_disk(), false), (int fd), fd)
WRAP(int, fdatasync, (wait_for_disk(), false), (int fd), fd)

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = GET_ORIGINAL(clock_gettime)(clock, time);
    int64_t offset_ms = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? control->clock_offset_ms
                        : clock == CLOCK_MONOTONIC ? control->monotonic_offset_ms : 0;
    if (result == 0 && offset_ms != 0) {
        int64_t time_ns = (int64_t)time->tv_sec * NS_PER_SECOND + time->tv_nsec + offset_ms * NS_PER_MS;
        time->tv_sec = time_ns / NS_PER_SECOND;
        time->tv_nsec = time_ns % NS_PER_SECOND;
    }
    return result;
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
    /* nftables can match a socket's group ID, but not its process ID. See benchmarks/outages.py. */
    if (getenv("BULWARK_FAULT_SET_GROUP_ID") && setgid(control->admin_port) != 0) {
        perror("fault shim: BULWARK_FAULT_SET_GROUP_ID needs root");
        abort();
    }
    start_network_thread();
}
