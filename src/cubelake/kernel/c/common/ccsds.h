/* A decoder for CCSDS 121.0-B (adaptive Rice coding) that can resume at any block. */
#pragma once

#include "machine.h"

#define CCSDS_LARGEST_BLOCK 256
#define USUAL_BLOCK 32
#define CCSDS_RUN_BITS 6 /* holds CcsdsState.zero_blocks */
#define SEGMENT_BLOCKS 64 /* no zero run is longer */
#define REST_OF_SEGMENT 4 /* the run code that means "to the end of the segment" */

typedef struct {
    unsigned bits;
    unsigned block_size;
    unsigned interval; /* blocks from one reference sample to the next */
    unsigned option_bits;
    bool predicted;
} CcsdsOptions;

/* All that is carried from one block to the next. */
typedef struct {
    uint64_t bit;
    uint32_t last_value;
    unsigned zero_blocks; /* still owed by a run that has been read */
    unsigned block;       /* within its interval */
} CcsdsState;

void ccsds_init(void);

/* From GRIB's keys. False for options that are left to ecCodes. */
bool ccsds_options(unsigned bits, unsigned flags, unsigned block_size, unsigned interval,
                   CcsdsOptions *options);

/* False if the data are corrupt or end early. `data` and `out` need SLACK. */
bool ccsds_decode(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                  size_t length, size_t blocks, uint32_t *out);

/* The same without AVX-512. */
bool ccsds_decode_narrow(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                         size_t length, size_t blocks, uint32_t *out);

/* One predicted block of the usual size, with AVX2, whose prediction is not undone. A reference
 * becomes the last value. */
bool ccsds_take_samples(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                        size_t length, uint32_t *out);
