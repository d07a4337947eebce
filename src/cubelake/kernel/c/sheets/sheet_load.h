/* Getting the bytes that a job has planned to read: from the page cache, from the disk, or from
 * what the caller has fetched. */
#pragma once

#include "sheet_read.h"

#define MANY_RANGES 1024

#define ORDER_BY(field) \
    if (one->field != other->field) return one->field < other->field ? -1 : 1

/* One read: whole chunks that adjoin, or some runs of one. */
typedef struct {
    int64_t start, length;
    size_t first_piece, pieces;
    bool is_brought_in, joins_last;
    const uint8_t *bytes; /* once it has been read past the cache */
} Extent;

INLINE void add(Reading *reading, Growing *array, const void *item, size_t size) {
    reading->out_of_memory |= !push(array, item, size);
}

INLINE bool is_local(const SealedVolume *held, Extent extent) {
    return held->start <= extent.start && extent.start + extent.length <= held->stop;
}

INLINE int64_t offset_of(const SealedVolume *held, Extent extent) {
    return extent.start - held->start + held->offset;
}

INLINE FileRange range_of(const SealedVolume *held, Extent extent) {
    return (FileRange){held->fd, offset_of(held, extent), extent.length};
}

INLINE Extent *extents_of(const Reading *reading) { return reading->extents.at; }

/* Whether it lies in the local file, and has not come from elsewhere. */
bool is_on_disk(const Reading *reading, const Job *job, Extent extent);

/* Has the job wait for it. */
void want(Reading *reading, Job *job, Extent extent, bool damaged);

/* Wants it unless it is in the local file, or has come from elsewhere. */
void require(Reading *reading, Job *job, Extent extent);

/* Of one that was required. `number` is its place among the extents, or SIZE_MAX for a table.
 * Returns where it lies, which is `to` unless the disk has put it elsewhere. It is wanted again if
 * the disk fails. */
const uint8_t *load(Reading *reading, Job *job, Extent extent, size_t number, void *to);

/* About the next chunk after this one of an extent, if the disk has put both into memory. */
Bytes bytes_after(const Reading *reading, const Job *job, size_t number, Bytes chunk);
