/* A segment of the series copy: consecutive steps of one variable, stored strip by strip. A strip
 * is a record for each step, in runs that are checksummed apart. */
#pragma once

#include "crc32c.h"
#include "extract.h"
#include "record.h"

#define RUN_STEPS 256
#define BLOCK_CELLS 64
#define MOST_STEPS 4096 /* of a segment */

/* The directory has one for each run, strip by strip. */
typedef struct __attribute__((packed)) {
    uint64_t offset;
    uint32_t length;
    uint32_t checksum;
} RunEntry;

/* The seed is new for each build, so a run is valid only at its own place in its own segment. */
INLINE uint32_t run_checksum(uint32_t seed, uint64_t place, const uint8_t *bytes, size_t length) {
    return crc32c(crc32c(seed, &place, sizeof place), bytes, length);
}

/* Reads only the fields' headers. Fills the batch's statuses, and these where that is OK. */
void survey_fields(Batch *batch, Scaling *scalings, int64_t *cells);

/* Some strips of a segment in the making. */
typedef struct {
    uint32_t seed;
    uint64_t offset; /* where `bytes` will lie in the file */
    uint8_t *bytes;  /* of band_capacity() */
    RunEntry *entries;
    uint32_t *blocks; /* [sum, missing cells or greatest][step][block], zeroed; or NULL */
    size_t length;
} Band;

size_t band_capacity(size_t steps, size_t cells);

/* The batch has a field a step, and one range that starts a strip. A field that is not OK is
 * stored as all missing. */
ExtractResult write_band(Batch *batch, Band *band);

/* Stores integers[step][cell] as the strips from `first_strip` on. False without memory. */
bool write_integers(const uint32_t *integers, size_t steps, size_t cells, uint64_t first_strip,
                    Band *band);

/* The steps to take from one segment. */
typedef struct {
    int fd;
    uint32_t seed;
    uint64_t directory; /* its offset in the file */
    const Scaling *scalings;
    size_t steps; /* in the segment */
    size_t first, count, stride;
} Slice;

/* The cells to take from one strip. */
typedef struct {
    int64_t number;
    int64_t cells; /* a CellSet */
} Strip;

typedef struct {
    const Slice *slices;
    size_t slice_count;
    const Strip *strips; /* ascending */
    size_t strip_count;
    size_t cells; /* in all strips */

    uint8_t *statuses; /* of each slice */
    uint8_t *tile;     /* of gather_capacity() bytes */
    size_t tile_length;
    uint64_t read_bytes;
} Gather;

size_t gather_capacity(const Gather *gather);

/* Makes a tile of the OK slices. False without memory. */
bool gather_slices(Gather *gather);

/* Of runs that lie end to end in `bytes`. `place` is the number of the first one. */
bool runs_are_intact(uint32_t seed, uint64_t place, const RunEntry *entries, size_t count,
                     const uint8_t *bytes, size_t length);
