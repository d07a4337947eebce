/* Preloaded into a site's processes, to count what a hard disk would have to seek for.
 *
 * A read, a write or an announcement counts if the kernel says that it moved blocks: once for each
 * 4 MiB, to the nearest. Writes into the page cache count as well, when they dirty a clean page.
 * A sync counts twice more, for the file system's journal and the flush. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

#define TRANSFER_BLOCKS 8192

enum { READS, WRITES, SYNCS };
static _Atomic long unshared[3], *counts = unshared;

__attribute__((constructor)) static void share_counts(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("COUNT_OPERATIONS_IN"), getpid());
    const int fd = open(path, O_RDWR | O_CREAT, 0600);
    if (fd < 0 || ftruncate(fd, sizeof unshared)) return;
    counts = mmap(NULL, sizeof unshared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static long blocks(int kind) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return kind == READS ? usage.ru_inblock : usage.ru_oublock;
}

static void count(int kind, long moved) {
    const long transfers = (moved + TRANSFER_BLOCKS / 2) / TRANSFER_BLOCKS;
    counts[kind] += kind == SYNCS ? 2 : transfers ? transfers : moved > 0;
}

#define COUNTED(kind, type, name, parameters, ...) \
    type name parameters { \
        static type(*plain) parameters; \
        if (!plain) plain = dlsym(RTLD_NEXT, #name); \
        const long before = blocks(kind); \
        const type result = plain(__VA_ARGS__); \
        count(kind, blocks(kind) - before); \
        return result; \
    }

typedef const struct iovec *Parts;
COUNTED(READS, ssize_t, pread, (int f, void *b, size_t n, off_t at), f, b, n, at)
COUNTED(READS, ssize_t, pread64, (int f, void *b, size_t n, off_t at), f, b, n, at)
COUNTED(READS, ssize_t, preadv64v2, (int f, Parts b, int n, off_t at, int how), f, b, n, at, how)
COUNTED(READS, int, posix_fadvise64, (int f, off_t at, off_t n, int how), f, at, n, how)
COUNTED(WRITES, ssize_t, pwrite64, (int f, const void *b, size_t n, off_t at), f, b, n, at)
COUNTED(SYNCS, int, fsync, (int f), f)
COUNTED(SYNCS, int, fdatasync, (int f), f)
