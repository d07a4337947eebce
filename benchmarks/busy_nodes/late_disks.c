/* Preloaded, this makes each read that misses the page cache take 1 to 4 ms, as a disk behind a
 * network does. Reads that are given to the disk together also end together. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CACHESTAT 451
#define REAL(name) ({ static typeof(name) *own; own ? own : (own = dlsym(RTLD_NEXT, #name)); })

static __thread int64_t announced_until; /* nanoseconds */

/* A queue of direct reads. */
typedef struct {
    long name;
    int64_t due;
} Queue;

static Queue queues[1024];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static int64_t in_nanoseconds(const struct timespec *time) {
    return time->tv_sec * 1000000000ll + time->tv_nsec;
}

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return in_nanoseconds(&time);
}

static int64_t end_of_a_read(void) {
    const int64_t began = now();
    return began + 1000000 + (uint64_t)began * 2654435761u % 3000017;
}

static void sleep_until(int64_t end) {
    const struct timespec time = {end / 1000000000, end % 1000000000};
    while (now() < end) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static bool is_cold(int fd, uint64_t offset) {
    uint64_t range[] = {offset, 1}, counts[5];
    return !REAL(syscall)(CACHESTAT, fd, range, counts, 0) && !counts[0];
}

/* When the queue's reads end. With `given`, new ones begin. */
static int64_t due_of(long name, const struct iocb *given) {
    pthread_mutex_lock(&lock);
    Queue *own = queues;
    while (own->name && own->name != name) own++;
    if (given) *own = (Queue){name, end_of_a_read()};
    const int64_t due = own->due;
    pthread_mutex_unlock(&lock);
    return due;
}

long syscall(long number, ...) {
    long a[6];
    va_list given;
    va_start(given, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(given, long);
    va_end(given);
    if (number == SYS_io_submit) due_of(a[0], *(struct iocb **)a[2]);
    if (number == SYS_io_getevents) {
        const int64_t limit = a[4] ? now() + in_nanoseconds((void *)a[4]) : INT64_MAX;
        const int64_t due = due_of(a[0], NULL);
        if (limit < due) return sleep_until(limit), 0;
        sleep_until(due);
    }
    return REAL(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

int posix_fadvise64(int fd, off64_t offset, off64_t length, int advice) {
    if (advice == POSIX_FADV_WILLNEED && is_cold(fd, offset)) announced_until = end_of_a_read();
    return REAL(posix_fadvise64)(fd, offset, length, advice);
}

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    sleep_until(announced_until);
    if (is_cold(fd, offset)) sleep_until(end_of_a_read());
    return REAL(pread64)(fd, to, length, offset);
}
