/* Holds each process to 2,000 disk reads a second, of at most 1 MiB each. Linux 6.5 or later.
 *     cc -O2 -shared -fPIC cap.c -o cap.so; LD_PRELOAD=$PWD/cap.so COMMAND
 * A read waits for its turn before it is issued, so the disk's queue is not modelled. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define CACHESTAT 451
#ifndef A_READ
#define A_READ 500000 /* ns. For a hard disk: -DA_READ=6666667 */
#endif
#define BURST 20000000 /* ns of reads that can be saved up */

static void take_turns(int64_t bytes) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static int64_t next;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t earliest = time.tv_sec * 1000000000 + time.tv_nsec - BURST;
    pthread_mutex_lock(&lock);
    int64_t own = next = (next > earliest ? next : earliest) + A_READ * ((bytes + 0xfffff) >> 20);
    pthread_mutex_unlock(&lock);
    time = (struct timespec){own / 1000000000, own % 1000000000};
    if (own > earliest + BURST) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static void before_reading(int fd, uint64_t offset, uint64_t length) {
    uint64_t range[] = {offset, length}, found[5] = {0};
    int64_t pages = (offset + length + 4095) / 4096 - offset / 4096;
    if (!length || (!(fcntl(fd, F_GETFL) & O_DIRECT) && syscall(CACHESTAT, fd, range, found, 0)))
        return;
    if (pages > (int64_t)found[0]) take_turns((pages - found[0]) * 4096);
}

int posix_fadvise64(int fd, off64_t offset, off64_t length, int advice) {
    if (advice == POSIX_FADV_WILLNEED) before_reading(fd, offset, length);
    return syscall(SYS_fadvise64, fd, offset, length, advice) != 0;
}

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    before_reading(fd, offset, length);
    return syscall(SYS_pread64, fd, to, length, offset);
}

ssize_t preadv64v2(int fd, const struct iovec *to, int count, off64_t offset, int flags) {
    before_reading(fd, offset, to->iov_len);
    return syscall(SYS_preadv2, fd, to, count, offset, 0, flags);
}
