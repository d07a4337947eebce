/* Writing a sheet, a slab of pieces at a time. */
#pragma once

#include "fields/extract.h"
#include "sheet.h"

/* How far a row's message has been read. It starts zeroed. */
typedef struct {
    uint64_t rank;     /* values that earlier pieces had */
    uint64_t bits;     /* of the data section, that earlier pieces had */
    uint64_t greatest; /* kept only with block sums */
    uint64_t block_bit, last_value, zero_blocks; /* at the block that has the next value */
} Cursor;

typedef struct {
    const Sheet *sheet;
    uint32_t seed;
    size_t first_piece, pieces;
    uint32_t *run_ends; /* [piece][run], counted from the start of each chunk */
    uint32_t *sums;     /* NULL, or [sum or missing][row][small block] */

    Growing records;   /* row by row, each after its length. It may be lent from the last slab. */
    size_t *row_starts;
    Growing source, mask;
} Slab;

/* Fills the statuses, and the headers of those that are not damaged. */
void read_headers(Batch *batch, IndexHeader *headers);

/* These two make the records, and return false without memory. A damaged field gets that status. */
bool slab_of_fields(Slab *slab, Batch *batch, const IndexHeader *headers, Cursor *cursors);
bool slab_of_integers(Slab *slab, const uint32_t *integers, size_t cells);

size_t slab_length(const Slab *slab);

/* Lays the records out as chunks. `out` needs SLACK. */
void write_chunks(Slab *slab, uint8_t *out);

/* All but the records. */
void slab_free(Slab *slab);
