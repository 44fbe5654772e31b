/* The shim's network faults: isolation, delay and a rate limit, for non-blocking TCP sockets.
 *
 * A send copies its data into the socket's delay queue and returns. A thread passes the data to the
 * kernel when it is due, so many sends are in flight at once. Under a rate limit, all sockets share
 * one link in each direction, and use it round-robin for QUANTUM_NS each. */

#include "shim.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/param.h>

#define MAX_DESCRIPTOR_COUNT 65536
#define POLL_INTERVAL_NS ((int64_t)POLL_INTERVAL_US * 1000)
#define QUANTUM_NS (2 * NS_PER_MS)
#define MIN_QUANTUM_LENGTH 1500
/* Linux's default maximum for a TCP send buffer. */
#define MAX_QUEUE_LENGTH (4 << 20)

enum direction { SEND, RECEIVE, DIRECTION_COUNT };

struct socket_state {
    bool is_registered;
    int epoll_descriptor;
    struct epoll_event event;
    /* When to report the socket's readiness again, or 0. */
    int64_t rearm_time_ns;
    /* When the link has carried the socket's previous transfer. */
    int64_t transfer_end_ns[DIRECTION_COUNT];
};

/* The data of one send. A `length` of 0 stands for shutdown(SHUT_WR). */
struct segment {
    struct segment *next;
    int64_t due_time_ns;
    size_t offset, length;
    char data[];
};

/* The unsent segments of one socket. `descriptor` is a duplicate, so a close follows the data. */
struct delay_queue {
    struct delay_queue *next;
    ino_t inode;
    int descriptor;
    size_t length;
    struct segment *first, *last;
};

/* Guards the variables below. */
static pthread_mutex_t state_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t wake_condition = PTHREAD_COND_INITIALIZER;
static int64_t wake_time_ns = INT64_MAX;
static struct socket_state sockets[MAX_DESCRIPTOR_COUNT];
static int max_blocked_descriptor;
static int64_t link_free_time_ns[DIRECTION_COUNT];
static struct delay_queue *_Atomic delay_queues;

static int64_t get_time_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (int64_t)time.tv_sec * NS_PER_SECOND + time.tv_nsec;
}

/* Returns whether `descriptor` is a connected IP socket with `port` at neither end. */
static bool is_connected_without_port(int descriptor, int64_t port) {
    /* The port has the same offset in IPv4 and IPv6 addresses. */
    struct sockaddr_in6 local = {0}, remote = {0};
    socklen_t local_length = sizeof local, remote_length = sizeof remote;
    return getsockname(descriptor, (struct sockaddr *)&local, &local_length) == 0 &&
           (local.sin6_family == AF_INET || local.sin6_family == AF_INET6) &&
           getpeername(descriptor, (struct sockaddr *)&remote, &remote_length) == 0 &&
           ntohs(local.sin6_port) != port && ntohs(remote.sin6_port) != port;
}

static bool is_isolated(int descriptor) {
    bool result = control->is_isolated;
    for (int index = 0; result && index < CLIENT_PORT_COUNT; index++)
        result = is_connected_without_port(descriptor, control->client_ports[index]);
    return result;
}

bool has_network_fault(int descriptor) {
    return (control->is_isolated || control->network_delay_ms || control->network_bytes_per_second || delay_queues) &&
           descriptor < MAX_DESCRIPTOR_COUNT && is_connected_without_port(descriptor, control->admin_port);
}

static void schedule_wake(int64_t time_ns) {
    if (time_ns < wake_time_ns) {
        wake_time_ns = time_ns;
        pthread_cond_signal(&wake_condition);
    }
}

/* After EAGAIN or a short transfer, an edge-triggered poller waits for an edge that has already
 * passed. Registering the socket again at `time_ns` makes epoll report its current readiness. */
static void schedule_rearm(int descriptor, int64_t time_ns) {
    int64_t *rearm_time_ns = &sockets[descriptor].rearm_time_ns;
    *rearm_time_ns = *rearm_time_ns ? MIN(*rearm_time_ns, time_ns) : time_ns;
    max_blocked_descriptor = MAX(max_blocked_descriptor, descriptor);
    schedule_wake(time_ns);
}

/* Returns how many bytes `descriptor` may transfer now. As in a real partition, isolation delays
 * TCP data and neither side gets an error. */
static size_t get_allowed_length(int descriptor, enum direction direction) {
    int64_t rate = control->network_bytes_per_second;
    if (is_isolated(descriptor))
        return 0;
    if (rate == 0)
        return SIZE_MAX;
    if (sockets[descriptor].transfer_end_ns[direction] > get_time_ns() + QUANTUM_NS)
        return 0;
    return MAX(MIN_QUANTUM_LENGTH, rate / (NS_PER_SECOND / QUANTUM_NS));
}

/* Accounts for `length` bytes on the link, and returns when the last of them has passed. */
static int64_t reserve_link(int descriptor, enum direction direction, size_t length) {
    int64_t rate = control->network_bytes_per_second, time_ns = get_time_ns();
    if (rate == 0)
        return time_ns;
    link_free_time_ns[direction] = MAX(time_ns, link_free_time_ns[direction]) + length * NS_PER_SECOND / rate;
    return sockets[descriptor].transfer_end_ns[direction] = link_free_time_ns[direction];
}

/* Unlocks `state_lock`, and returns `result`. If `is_limited`, a fault cut the transfer short. */
static ssize_t finish_transfer(int descriptor, enum direction direction, ssize_t result, bool is_limited) {
    if (is_limited) {
        int64_t retry_time_ns = get_time_ns() + (result < 0 ? POLL_INTERVAL_NS / 2 : 0);
        int64_t link_time_ns = sockets[descriptor].transfer_end_ns[direction] - QUANTUM_NS;
        schedule_rearm(descriptor, MAX(retry_time_ns, link_time_ns));
        errno = EAGAIN;
    }
    pthread_mutex_unlock(&state_lock);
    return result;
}

/* Returns the delay queue of the socket `descriptor`, or NULL if no descriptor is free. */
static struct delay_queue *open_delay_queue(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) != 0)
        return NULL;
    for (struct delay_queue *queue = delay_queues; queue; queue = queue->next)
        if (queue->inode == status.st_ino)
            return queue;
    int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
    if (duplicate < 0)
        return NULL;
    struct delay_queue *queue = malloc(sizeof *queue);
    *queue = (struct delay_queue){.next = delay_queues, .inode = status.st_ino, .descriptor = duplicate};
    return delay_queues = queue;
}

/* Appends the first `length` bytes of `parts`, which `descriptor` sends, to `queue`. */
static void push_segment(struct delay_queue *queue, int descriptor, const struct iovec *parts, size_t length) {
    struct segment *segment = malloc(sizeof *segment + length);
    int64_t due_time_ns = reserve_link(descriptor, SEND, length) + control->network_delay_ms * NS_PER_MS;
    *segment = (struct segment){.due_time_ns = due_time_ns, .length = length};
    for (size_t offset = 0; offset < length; offset += parts++->iov_len)
        memcpy(segment->data + offset, parts->iov_base, MIN(parts->iov_len, length - offset));
    *(queue->first ? &queue->last->next : &queue->first) = segment;
    queue->last = segment;
    queue->length += length;
    schedule_wake(due_time_ns);
}

ssize_t send_with_faults(int descriptor, const struct iovec *parts, size_t part_count) {
    size_t total_length = 0;
    for (size_t index = 0; index < part_count; index++)
        total_length += parts[index].iov_len;
    if (total_length == 0)
        return 0;
    pthread_mutex_lock(&state_lock);
    size_t length = get_allowed_length(descriptor, SEND);
    if (length == 0)
        return finish_transfer(descriptor, SEND, -1, true);
    struct delay_queue *queue = open_delay_queue(descriptor);
    if (!queue)
        return finish_transfer(descriptor, SEND, -1, false);
    length = MIN(MIN(length, total_length), MAX_QUEUE_LENGTH - queue->length);
    if (length > 0)
        push_segment(queue, descriptor, parts, length);
    return finish_transfer(descriptor, SEND, length > 0 ? (ssize_t)length : -1, length < total_length);
}

ssize_t receive_with_faults(int descriptor, const struct iovec *parts, size_t part_count, int flags) {
    pthread_mutex_lock(&state_lock);
    size_t allowed_length = get_allowed_length(descriptor, RECEIVE);
    if (allowed_length == 0)
        return finish_transfer(descriptor, RECEIVE, -1, true);
    struct iovec allowed_parts[part_count + 1];
    size_t remaining_length = allowed_length;
    for (size_t index = 0; index < part_count; index++) {
        allowed_parts[index] = (struct iovec){parts[index].iov_base, MIN(parts[index].iov_len, remaining_length)};
        remaining_length -= allowed_parts[index].iov_len;
    }
    struct msghdr message = {.msg_iov = allowed_parts, .msg_iovlen = part_count};
    ssize_t result = GET_ORIGINAL(recvmsg)(descriptor, &message, flags | MSG_DONTWAIT);
    if (result > 0)
        reserve_link(descriptor, RECEIVE, result);
    return finish_transfer(descriptor, RECEIVE, result, result > 0 && (size_t)result == allowed_length);
}

int shutdown(int descriptor, int how) {
    if (how == SHUT_RD || !has_network_fault(descriptor))
        return GET_ORIGINAL(shutdown)(descriptor, how);
    pthread_mutex_lock(&state_lock);
    struct delay_queue *queue = open_delay_queue(descriptor);
    if (queue)
        push_segment(queue, descriptor, NULL, 0);
    return finish_transfer(descriptor, SEND, queue ? 0 : -1, false);
}

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, struct epoll_event *event) {
    pthread_mutex_lock(&state_lock);
    int result = GET_ORIGINAL(epoll_ctl)(epoll_descriptor, operation, descriptor, event);
    if (result == 0 && descriptor < MAX_DESCRIPTOR_COUNT) {
        struct socket_state *socket = &sockets[descriptor];
        socket->is_registered = operation != EPOLL_CTL_DEL;
        socket->epoll_descriptor = epoll_descriptor;
        if (socket->is_registered)
            socket->event = *event;
    }
    pthread_mutex_unlock(&state_lock);
    return result;
}

/* Returns false if the kernel's buffer is full. After an error the segment counts as sent, and the
 * process's next read reports the closed connection. */
static bool send_segment(int descriptor, struct segment *segment) {
    if (segment->length == 0)
        GET_ORIGINAL(shutdown)(descriptor, SHUT_WR);
    while (segment->offset < segment->length) {
        ssize_t result = GET_ORIGINAL(send)(descriptor, segment->data + segment->offset,
                                            segment->length - segment->offset, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (result < 0)
            return errno != EAGAIN;
        segment->offset += result;
    }
    return true;
}

/* Sends the segments of `queue` that are due at `time_ns`. */
static void flush_queue(struct delay_queue *queue, int64_t time_ns) {
    for (struct segment *segment; (segment = queue->first); free(segment)) {
        if (segment->due_time_ns > time_ns)
            return schedule_wake(segment->due_time_ns);
        if (is_isolated(queue->descriptor) || !send_segment(queue->descriptor, segment))
            return schedule_wake(time_ns + POLL_INTERVAL_NS);
        queue->first = segment->next;
        queue->length -= segment->length;
    }
}

static void flush_queues(int64_t time_ns) {
    struct delay_queue *remaining_queues = NULL;
    for (struct delay_queue *queue = delay_queues, *next; queue; queue = next) {
        next = queue->next;
        flush_queue(queue, time_ns);
        if (queue->first) {
            queue->next = remaining_queues;
            remaining_queues = queue;
        } else {
            close(queue->descriptor);
            free(queue);
        }
    }
    delay_queues = remaining_queues;
}

static void rearm_sockets(int64_t time_ns) {
    for (int descriptor = 0; descriptor <= max_blocked_descriptor; descriptor++) {
        struct socket_state *socket = &sockets[descriptor];
        if (socket->rearm_time_ns == 0)
            continue;
        if (socket->rearm_time_ns > time_ns || is_isolated(descriptor)) {
            schedule_wake(socket->rearm_time_ns > time_ns ? socket->rearm_time_ns : time_ns + POLL_INTERVAL_NS);
            continue;
        }
        socket->rearm_time_ns = 0;
        if (socket->is_registered)
            GET_ORIGINAL(epoll_ctl)(socket->epoll_descriptor, EPOLL_CTL_MOD, descriptor, &socket->event);
    }
}

static void *run_network_thread(void *argument) {
    pthread_mutex_lock(&state_lock);
    for (;;) {
        struct timespec deadline = {wake_time_ns / NS_PER_SECOND, wake_time_ns % NS_PER_SECOND};
        pthread_cond_clockwait(&wake_condition, &state_lock, CLOCK_MONOTONIC, &deadline);
        int64_t time_ns = get_time_ns();
        if (time_ns < wake_time_ns)
            continue;
        wake_time_ns = INT64_MAX;
        flush_queues(time_ns);
        rearm_sockets(time_ns);
    }
    return argument;
}

void start_network_thread(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_network_thread, NULL) != 0)
        abort();
}
