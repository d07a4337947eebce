/* Reading files. Whatever would wait for a disk first takes a turn: see scheduling/disk_queue.py. */
#pragma once

#include "machine.h"

/* What a cold disk reads faster than it skips: between whole chunks, and between smaller ranges. */
#define CHUNK_GAP (48 << 10)
#define SMALL_GAP (8 << 10)
#define SLOW_DISK_GAP (256 << 10) /* A hard disk reads it in a fifth of a seek. */

typedef struct {
    int64_t fd, offset, length;
} FileRange;

/* The binding sets these. Until then, nothing waits for a turn. */
typedef struct {
    /* It may lower `reads`. NULL without a turn. */
    void *(*take)(size_t *reads, uint64_t bytes, bool *is_slow);
    void (*end)(void *turn);
    bool hides_cache; /* Every read takes a turn, so that a simulation repeats. */
    bool is_slow;     /* as of the last turn of any thread */
} DiskTurns;

extern DiskTurns disk_turns;
void read_in_turns(DiskTurns turns);

/* If a thread sets this, its reads take no turn, and are added up there. */
typedef struct {
    double seconds;
    unsigned long long reads;
} DiskUse;
extern _Thread_local DiskUse *out_of_turn;

/* By this thread's last turn, since a node may have both flash and hard disks. */
bool is_disk_slow(void);

void *take_turn(size_t *reads, uint64_t bytes);
void end_turn(void *turn);

bool is_in_memory(int fd);

/* Whether it is one that the node keeps in memory, closed to writes. It needs no disk's turn. */
bool is_kept_field(int fd);

/* Of one byte. Linux 6.5 and later can tell without starting a read. */
typedef enum { NOT_CACHED, CACHED, CANNOT_TELL } Cached;
Cached ask_cache(int fd, uint64_t offset);

/* False unless the page cache has all of it. */
bool read_cached(int fd, uint64_t offset, size_t length, void *to);

/* With no turn, for what was brought in or lies in memory. */
bool read_now(int fd, uint64_t offset, size_t length, void *to);

/* In turns, unless the page cache has it. */
bool read_fully(int fd, uint64_t offset, size_t length, void *to);

/* Of a file that is open for direct reads. Returns the bytes read, or -1. */
int64_t read_direct(int fd, uint64_t offset, size_t length, void *to);

/* Has the disk read the first of these into the page cache, in one turn. Returns how many. */
size_t bring_in(const FileRange *ranges, size_t count);

/* For one who reads on through a file, up to `end`. A slow disk that lacks the range is given a
 * long transfer in one turn. Otherwise the kernel reads ahead, if at all, with no turn. */
void read_ahead(int fd, uint64_t offset, size_t length, uint64_t end);

/* All of them, unless the page cache has them already. */
void bring_all_in(const FileRange *ranges, size_t count);

/* End to end. A cold disk gets many at once, each widened to whole blocks of `ahead` bytes. */
bool read_ranges(const FileRange *ranges, size_t count, uint8_t *out, int64_t ahead);
