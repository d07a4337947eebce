#define _GNU_SOURCE
#define _FILE_OFFSET_BITS 64
#include "disk.h"

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#ifdef __linux__
#include <linux/magic.h>
#include <sys/vfs.h>
#endif

#define MOST_READS 256 /* of a turn */
#define MOST_DISKS 256
#define LONGEST_JOINED (1 << 20)
#define TRANSFER_BYTES (4 << 20) /* as in scheduling/disk_queue.py */

DiskTurns disk_turns;
_Thread_local DiskUse *out_of_turn;
static _Thread_local enum { UNKNOWN, QUICK, SLOW } own_disk;

bool is_disk_slow(void) {
    return !out_of_turn && (own_disk ? own_disk == SLOW : disk_turns.is_slow);
}

static double now(void) {
    struct timespec time = {0};
    if (!disk_turns.hides_cache) clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

void *take_turn(size_t *reads, uint64_t bytes) {
    if (out_of_turn) return out_of_turn->seconds -= now(), out_of_turn->reads += *reads, NULL;
    bool is_slow = false;
    void *turn = disk_turns.take ? disk_turns.take(reads, bytes, &is_slow) : NULL;
    disk_turns.is_slow = is_slow, own_disk = is_slow ? SLOW : QUICK;
    return turn;
}

void end_turn(void *turn) {
    if (out_of_turn) out_of_turn->seconds += now();
    if (turn) disk_turns.end(turn);
}

void read_in_turns(DiskTurns turns) { disk_turns = turns, own_disk = UNKNOWN; }

bool is_in_memory(int fd) {
#ifdef __linux__
    struct statfs system;
    return !fstatfs(fd, &system) && system.f_type == TMPFS_MAGIC;
#else
    return false;
#endif
}

bool is_kept_field(int fd) {
#ifdef F_GET_SEALS
    int seals = fcntl(fd, F_GET_SEALS);
    return seals > 0 && seals & F_SEAL_WRITE;
#else
    return false;
#endif
}

Cached ask_cache(int fd, uint64_t offset) {
#if defined(__linux__) && (defined(__x86_64__) || defined(__aarch64__))
    const long cachestat = 451;
    uint64_t range[] = {offset, 1}, counts[5];
    if (!syscall(cachestat, fd, range, counts, 0)) return counts[0] ? CACHED : NOT_CACHED;
#endif
    return CANNOT_TELL;
}

/* The bytes that the page cache had. If -1, errno is EOPNOTSUPP where the system cannot tell. */
static ssize_t read_without_waiting(int fd, uint64_t offset, size_t length, void *to) {
    if (disk_turns.hides_cache || (is_disk_slow() && ask_cache(fd, offset) == NOT_CACHED))
        return 0;
#ifdef RWF_NOWAIT
    ssize_t got = preadv2(fd, &(struct iovec){to, length}, 1, offset, RWF_NOWAIT);
    if (got >= 0 || errno != EOPNOTSUPP) return got;
    if (is_kept_field(fd)) return pread(fd, to, length, offset);
#endif
    return errno = EOPNOTSUPP, -1;
}

bool read_cached(int fd, uint64_t offset, size_t length, void *to) {
    return read_without_waiting(fd, offset, length, to) == (ssize_t)length;
}

bool read_now(int fd, uint64_t offset, size_t length, void *to) {
    for (uint8_t *at = to; length;) {
        ssize_t got = pread(fd, at, length, offset);
        if (got < 0 && errno == EINTR) continue;
        if (got <= 0) return false;
        at += got, offset += got, length -= got;
    }
    return true;
}

int64_t read_direct(int fd, uint64_t offset, size_t length, void *to) {
    size_t done = 0;
    while (done < length) {
        size_t count = divide_up(length - done, TRANSFER_BYTES);
        void *turn = take_turn(&count, length - done);
        size_t part = MIN(length - done, count * TRANSFER_BYTES);
        ssize_t got = pread(fd, (uint8_t *)to + done, part, offset + done);
        end_turn(turn);
        if (got < 0) return -1;
        done += got;
        if ((size_t)got < part) break;
    }
    return done;
}

bool read_fully(int fd, uint64_t offset, size_t length, void *to) {
    for (uint8_t *at = to; length;) {
        size_t part = MIN(length, TRANSFER_BYTES), one = 1;
        ssize_t got = read_without_waiting(fd, offset, part, at);
        if (got < 0 && errno == EOPNOTSUPP) return read_now(fd, offset, length, at);
        if (got <= 0) {
            void *turn = take_turn(&one, part);
            bool sound = read_now(fd, offset, got = part, at);
            end_turn(turn);
            if (!sound) return false;
        }
        at += got, offset += got, length -= got;
    }
    return true;
}

/* Ranges that lie close together, as one read. */
typedef struct {
    int64_t fd, start, stop;
    size_t stop_range;
} Joined;

static size_t join(const FileRange *ranges, size_t count, int64_t block, int64_t least_gap,
                   Joined *reads) {
    size_t joined = 0;
    for (size_t i = 0; i < count; i++) {
        const FileRange *one = ranges + i;
        int64_t start = one->offset / block * block;
        int64_t stop = divide_up(one->offset + one->length, block) * block;
        int64_t gap = MAX(least_gap, one->length > SMALL_GAP ? CHUNK_GAP : SMALL_GAP);
        Joined *last = joined ? reads + joined - 1 : NULL;
        if (last && one->fd == last->fd && start >= last->start && start <= last->stop + gap &&
            stop <= last->start + LONGEST_JOINED)
            last->stop = MAX(last->stop, stop), last->stop_range = i + 1;
        else if (joined < MOST_READS)
            reads[joined++] = (Joined){one->fd, start, stop, i + 1};
        else
            break;
    }
    return joined;
}

#ifdef POSIX_FADV_WILLNEED
/* Consecutive fields share pages, and threads that bring in the same ones at once spin on a lock.
 * So they take turns, by a lock for each disk, since a hung one may keep its own. May give NULL. */
static pthread_mutex_t *lock_to_announce(int fd) {
    static struct {
        dev_t device;
        pthread_mutex_t lock;
    } disks[MOST_DISKS];
    static size_t known;
    static pthread_mutex_t looking = PTHREAD_MUTEX_INITIALIZER;
    struct stat file;
    if (fstat(fd, &file)) return NULL;
    pthread_mutex_lock(&looking);
    size_t at = 0;
    while (at < known && disks[at].device != file.st_dev) at++;
    if (at == known && known < MOST_DISKS) {
        disks[known++].device = file.st_dev;
        pthread_mutex_init(&disks[at].lock, NULL);
    }
    pthread_mutex_unlock(&looking);
    return at < MOST_DISKS ? &disks[at].lock : NULL;
}
#endif

/* Takes a turn, and tells the disk of as many reads as that allows, so that they overlap. */
static void *announce(const Joined *reads, size_t *count) {
    uint64_t bytes = 0;
    for (size_t i = 0; i < *count; i++) bytes += reads[i].stop - reads[i].start;
    void *turn = take_turn(count, bytes);
#ifdef POSIX_FADV_WILLNEED
    pthread_mutex_t *lock = *count == MOST_READS ? lock_to_announce(reads->fd) : NULL;
    if (lock) pthread_mutex_lock(lock);
    for (const Joined *one = reads; one < reads + *count; one++)
        if (one->stop > one->start)
            posix_fadvise(one->fd, one->start, one->stop - one->start, POSIX_FADV_WILLNEED);
    if (lock) pthread_mutex_unlock(lock);
#endif
    return turn;
}

size_t bring_in(const FileRange *ranges, size_t count) {
    Joined reads[MOST_READS];
    size_t allowed = join(ranges, count, 1, is_disk_slow() * SLOW_DISK_GAP, reads);
    if (!allowed) return 0;
    void *turn = announce(reads, &allowed);
    uint8_t last; /* A failure shows when the range itself is read. */
    for (size_t i = 0; i < allowed; i++) read_now(reads[i].fd, reads[i].stop - 1, 1, &last);
    end_turn(turn);
    return reads[allowed - 1].stop_range;
}

void read_ahead(int fd, uint64_t offset, size_t length, uint64_t end) {
    uint8_t last;
    if (!is_disk_slow() || disk_turns.hides_cache || !length || offset >= end) return;
    if (read_cached(fd, offset + length - 1, 1, &last)) return;
    end = MIN(end, offset + MAX(length, TRANSFER_BYTES));
    size_t one = 1;
    void *turn = take_turn(&one, end - offset);
#ifdef POSIX_FADV_WILLNEED
    for (; offset < end; offset += LONGEST_JOINED)
        posix_fadvise(fd, offset, MIN(LONGEST_JOINED, end - offset), POSIX_FADV_WILLNEED);
#endif
    read_now(fd, end - 1, 1, &last);
    end_turn(turn);
}

void bring_all_in(const FileRange *range, size_t count) {
    const FileRange *end = range + count;
    uint8_t first;
    while (range < end && read_cached(range->fd, range->offset, 1, &first)) range++;
    while (range < end) range += bring_in(range, end - range);
}

bool read_ranges(const FileRange *range, size_t count, uint8_t *out, int64_t ahead) {
    const FileRange *end = range + count;
    for (; range + 1 < end && read_cached(range->fd, range->offset, range->length, out); range++)
        out += range->length;
    bool sound = true;
    while (sound && range < end) {
        if (range + 1 == end || range->length > TRANSFER_BYTES) {
            sound = read_fully(range->fd, range->offset, range->length, out);
            out += range++->length;
            continue;
        }
        Joined reads[MOST_READS];
        size_t allowed = join(range, end - range, MAX(ahead, 1), 0, reads);
        void *turn = announce(reads, &allowed);
        for (const FileRange *stop = range + reads[allowed - 1].stop_range; sound && range < stop;
             out += range++->length)
            sound = read_now(range->fd, range->offset, range->length, out);
        end_turn(turn);
    }
    return sound;
}
