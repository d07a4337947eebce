#define _GNU_SOURCE
#define _FILE_OFFSET_BITS 64
#include "direct.h"

#define NOTED_READS (1 << 16)

DirectCounts direct_counts;
static _Atomic uint32_t noted[NOTED_READS];

bool was_read_lately(uint32_t key) { return noted[key % NOTED_READS] == key; }
void note_read(uint32_t key) { noted[key % NOTED_READS] = key; }
void forget_read(uint32_t key) { noted[key % NOTED_READS] = 0; }

#ifdef __linux__
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define MOST_ROOMS 128 /* for all of a node's disks */
#define HUGE_PAGE (2 << 20) /* The kernel pins one as quickly as a small page. */

/* Rooms are kept for good, since the kernel takes long to make and to end a queue. */
struct DirectRoom {
    aio_context_t queue;
    uint8_t *bytes;
    long unfinished; /* reads that the disk may yet put here, even if nobody waits for them */
    size_t count;
    int64_t lacking[MOST_DIRECT_READS]; /* the bytes that each read has yet to give */
    DirectRoom *next;
};

static pthread_mutex_t rooms_lock = PTHREAD_MUTEX_INITIALIZER;
static DirectRoom rooms[MOST_ROOMS], *free_rooms;
static size_t rooms_made;

static DirectRoom *make_room(void) {
    DirectRoom *room = rooms + rooms_made;
    if (syscall(SYS_io_setup, MOST_DIRECT_READS, &room->queue)) return NULL;
    if (posix_memalign((void **)&room->bytes, HUGE_PAGE, DIRECT_BYTES + SLACK)) {
        syscall(SYS_io_destroy, room->queue);
        return room->queue = 0, NULL;
    }
    madvise(room->bytes, DIRECT_BYTES, MADV_HUGEPAGE);
    return rooms_made++, room;
}

/* Waits for all, if at all, since one at a time would wake this thread for each. */
static bool collect(DirectRoom *room, bool waits) {
    struct io_event events[MOST_DIRECT_READS];
    const long ended = syscall(SYS_io_getevents, room->queue, waits ? room->unfinished : 0L,
                               room->unfinished, events, waits ? NULL : &(struct timespec){0});
    for (long i = 0; i < ended; i++, room->unfinished--)
        if (events[i].res >= room->lacking[events[i].data]) room->lacking[events[i].data] = 0;
    return ended >= 0 || errno == EINTR;
}

static bool is_settled(DirectRoom *room) {
    if (room->unfinished) collect(room, false);
    return !room->unfinished;
}

static DirectRoom *take_room(void) {
    pthread_mutex_lock(&rooms_lock);
    DirectRoom **link = &free_rooms;
    while (*link && !is_settled(*link)) link = &(*link)->next;
    DirectRoom *room = *link;
    if (room)
        *link = room->next;
    else if (rooms_made < MOST_ROOMS)
        room = make_room();
    pthread_mutex_unlock(&rooms_lock);
    return room;
}

void leave_room(DirectRoom **room) {
    if (!*room) return;
    pthread_mutex_lock(&rooms_lock);
    (*room)->next = free_rooms, free_rooms = *room, *room = NULL;
    pthread_mutex_unlock(&rooms_lock);
}

bool is_cached(int fd, int64_t offset) {
    const Cached answer = ask_cache(fd, offset);
    if (answer != CANNOT_TELL) return answer == CACHED;
    const long size = sysconf(_SC_PAGESIZE);
    void *page = mmap(NULL, size, PROT_READ, MAP_SHARED, fd, offset - offset % size);
    unsigned char state = 1;
    if (page != MAP_FAILED) mincore(page, size, &state), munmap(page, size);
    return state & 1;
}

int direct_fd(int fd, _Atomic int *kept) {
    if (*kept >= 0) return *kept;
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int opened = open(path, O_RDONLY | O_DIRECT | O_CLOEXEC), none = -1;
    if (opened >= 0 && !atomic_compare_exchange_strong(kept, &none, opened)) close(opened);
    return *kept;
}

INLINE FileRange in_blocks(FileRange range) {
    int64_t skipped = range.offset % DIRECT_BLOCK;
    return (FileRange){range.fd, range.offset - skipped,
                       divide_up(skipped + range.length, DIRECT_BLOCK) * DIRECT_BLOCK};
}

static size_t count_fitting(const FileRange *ranges, size_t count, size_t *bytes) {
    size_t fitting = 0;
    while (fitting < count && *bytes + in_blocks(ranges[fitting]).length <= DIRECT_BYTES)
        *bytes += in_blocks(ranges[fitting++]).length;
    return fitting;
}

static void submit(DirectRoom *room, const FileRange *ranges, size_t count, const uint8_t **found) {
    struct iocb orders[MOST_DIRECT_READS], *given[MOST_DIRECT_READS];
    uint8_t *to = room->bytes;
    for (size_t i = 0; i < count; to += orders[i++].aio_nbytes) {
        const FileRange blocks = in_blocks(ranges[i]);
        const size_t skipped = ranges[i].offset % DIRECT_BLOCK;
        *(given[i] = orders + i) = (struct iocb){
            .aio_data = i, .aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = blocks.fd,
            .aio_buf = (uintptr_t)to, .aio_nbytes = blocks.length, .aio_offset = blocks.offset};
        found[i] = to + skipped, room->lacking[i] = skipped + ranges[i].length;
    }
    const long started = syscall(SYS_io_submit, room->queue, count, given);
    room->count = count, room->unfinished = MAX(started, 0);
    for (long i = 0; i < started; i++)
        direct_counts.bytes += orders[i].aio_nbytes;
    direct_counts.reads += room->unfinished;
}

size_t read_past_cache(DirectRoom **room, const FileRange *ranges, size_t count,
                       const uint8_t **found) {
    size_t bytes = 0, fitting = count_fitting(ranges, count, &bytes);
    memset(found, 0, count * sizeof *found);
    if (!fitting) return 1;
    leave_room(room); /* for whoever has a turn meanwhile */
    void *turn = take_turn(&fitting, bytes);
    if ((*room = take_room())) {
        submit(*room, ranges, fitting, found);
        while ((*room)->unfinished && collect(*room, true)) continue;
        for (size_t i = 0; i < fitting; i++)
            if ((*room)->lacking[i]) found[i] = NULL;
    }
    end_turn(turn);
    return fitting;
}
#else
bool is_cached(int fd, int64_t offset) { return true; }
int direct_fd(int fd, _Atomic int *kept) { return -1; }
void leave_room(DirectRoom **room) {}

size_t read_past_cache(DirectRoom **room, const FileRange *ranges, size_t count,
                       const uint8_t **found) {
    return memset(found, 0, count * sizeof *found), count;
}
#endif
