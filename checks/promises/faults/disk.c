/* Preloaded into a node, makes reads, writes and syncs of the files under $DISK_FOLDER hang or fail.
 * The number in the mapped file $DISK_STATE_FILE says which: it is a DiskState of disks.py.
 * With 256 times N added, it holds only for the folder disk-N there.
 * A call that hangs waits for a lock on that file, so that it uses no CPU, as on a real disk. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { SOUND, HUNG, HUNG_READS, FAILING };
static const volatile int64_t *state;
static char folder[4096];

__attribute__((constructor)) static void set_up(void) {
    snprintf(folder, sizeof folder, "%s/", getenv("DISK_FOLDER"));
    int file = open(getenv("DISK_STATE_FILE"), O_RDONLY);
    state = mmap(NULL, sizeof *state, PROT_READ, MAP_SHARED, file, 0);
    if (state == MAP_FAILED) abort();
    close(file);
}

static int is_on_the_disk(int fd) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) <= 0 || strncmp(path, folder, strlen(folder))) return 0;
    int disk = 0, ailing = *state >> 8;
    return !ailing || (sscanf(path + strlen(folder), "disk-%d", &disk) == 1 && disk == ailing);
}

/* Returns once the call may go on, or must fail. */
static int fails(int fd, int reads) {
    if (!state || *state == SOUND || !is_on_the_disk(fd)) return 0;
    if ((*state & 255) == HUNG || ((*state & 255) == HUNG_READS && reads)) {
        int gate = open(getenv("DISK_STATE_FILE"), O_RDONLY | O_CLOEXEC);
        while (flock(gate, LOCK_SH) && errno == EINTR) continue;
        close(gate);
    }
    return (*state & 255) == FAILING ? errno = EIO : 0;
}

#define GUARD(type, name, reads, parameters, ...)         \
    type name parameters {                                \
        static type(*real) parameters;                    \
        if (!real) real = dlsym(RTLD_NEXT, #name);        \
        return fails(fd, reads) ? -1 : real(__VA_ARGS__); \
    }

GUARD(ssize_t, read, 1, (int fd, void *to, size_t size), fd, to, size)
GUARD(ssize_t, pread, 1, (int fd, void *to, size_t size, off_t at), fd, to, size, at)
GUARD(ssize_t, pread64, 1, (int fd, void *to, size_t size, off64_t at), fd, to, size, at)
GUARD(ssize_t, preadv64, 1, (int fd, const struct iovec *to, int n, off64_t at), fd, to, n, at)
GUARD(ssize_t, write, 0, (int fd, const void *from, size_t size), fd, from, size)
GUARD(ssize_t, pwrite, 0, (int fd, const void *from, size_t size, off_t at), fd, from, size, at)
GUARD(ssize_t, pwrite64, 0, (int fd, const void *from, size_t size, off64_t at), fd, from, size, at)
GUARD(int, fsync, 0, (int fd), fd)
GUARD(int, fdatasync, 0, (int fd), fd)

/* A read that must not wait never hangs. It finds nothing cached, and the next one meets the disk. */
ssize_t preadv64v2(int fd, const struct iovec *to, int n, off64_t at, int flags) {
    static ssize_t (*real)(int, const struct iovec *, int, off64_t, int);
    if (!real) real = dlsym(RTLD_NEXT, "preadv64v2");
    if (flags & RWF_NOWAIT && state && *state != SOUND && is_on_the_disk(fd))
        return errno = EAGAIN, -1;
    return fails(fd, 1) ? -1 : real(fd, to, n, at, flags);
}

/* Direct reads have no function of their own. Those of one call may be of several disks. */
long syscall(long number, ...) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    long a[6];
    va_list given;
    va_start(given, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(given, long);
    va_end(given);
    for (long i = 0; number == SYS_io_submit && i < a[1]; i++)
        if (fails(((struct iocb **)a[2])[i]->aio_fildes, 1)) return -1;
    return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
