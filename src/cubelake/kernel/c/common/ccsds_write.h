/* An encoder for CCSDS 121.0-B that takes its values a few at a time. Where the standard leaves a
 * choice, it chooses as ecCodes does, so that a GRIB message comes back byte for byte. */
#pragma once

#include "ccsds.h"

/* All that is carried from one call to the next. A stream starts with all of it zero. */
typedef struct {
    uint32_t last_value;
    uint32_t run_reference;   /* the value with which the zero run's interval starts */
    uint16_t block;           /* within its interval */
    uint16_t waiting;         /* how many values `unfinished` holds */
    uint8_t low_bits;         /* of the last block, which settles ties in the next */
    uint8_t zero_blocks;      /* in a run that has not ended */
    uint8_t run_has_reference;
    uint8_t pending, pending_bits; /* the unfinished byte */
    uint32_t unfinished[CCSDS_LARGEST_BLOCK];
} CcsdsWriter;

/* The most that one call with `count` values can write. */
size_t ccsds_most_bytes(const CcsdsOptions *options, size_t count);

/* Gives the number of bytes written. The `last` call ends the stream. Bits of a value beyond
 * `options->bits` are ignored. `out` needs SLACK. */
size_t ccsds_write(const CcsdsOptions *options, CcsdsWriter *state, const uint32_t *values,
                   size_t count, bool last, uint8_t *out);
