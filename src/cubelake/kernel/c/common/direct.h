/* Reading past the page cache, many ranges at once. Filling fresh pages and copying out of them
 * takes five to ten times the processor time: see journal/read-cpu.md. */
#pragma once

#include "disk.h"

#define MOST_DIRECT_READS 128
#define DIRECT_BYTES (4 << 20) /* that are read at a time */
#define DIRECT_BLOCK 4096

typedef struct DirectRoom DirectRoom;

/* Whether the page cache has this byte. Unlike a read that must not wait, asking starts no read. */
bool is_cached(int fd, int64_t offset);

/* Whether this was noted lately. It may forget, and very seldom mistakes one for another. */
bool was_read_lately(uint32_t key);
void note_read(uint32_t key);
void forget_read(uint32_t key);

/* The same file, open for direct reads, or -1. `*kept` starts as -1, and its owner closes it. */
int direct_fd(int fd, _Atomic int *kept);

/* Reads the first of these in one turn, and returns how many. Their files are open for direct
 * reads. `found` is then where each lies in `*room`, with SLACK, or NULL if it could not be read in
 * this way. `*room` starts as NULL. */
size_t read_past_cache(DirectRoom **room, const FileRange *ranges, size_t count,
                       const uint8_t **found);

void leave_room(DirectRoom **room);

/* Since the process started. */
typedef struct {
    _Atomic uint64_t reads, bytes;
} DirectCounts;

extern DirectCounts direct_counts;
