/* Taking the wanted cells of one piece from the records of many rows. */
#pragma once

#include "sheet_record.h"
#include "tiles/record.h"

typedef struct {
    Decoder *decoder;
    const Bytes *records;
    const SheetRow *table;
    const uint16_t *rows;
    size_t row_count, row_step; /* a step of 0 gives every row the table's first coding */
    bool mixed;                 /* The rows' codings differ. */
    size_t needed;              /* of the piece's cells, from its first on */
    size_t count;               /* of the strips that are wanted */
    uint16_t places[MOST_PIECE_CELLS / STRIP_CELLS]; /* their first cells in the piece */
    CellSet wanted[MOST_PIECE_CELLS / STRIP_CELLS];
    uint8_t *ends[MOST_PIECE_CELLS / STRIP_CELLS];   /* of each strip's records so far */
    uint32_t *integers; /* [wanted cell][row], or NULL to make records */
    bool *missing;      /* likewise */
} PieceCut;

INLINE const SheetRow *row_at(const PieceCut *cut, size_t i) {
    return cut->table + cut->rows[i] * cut->row_step;
}

/* Removes the first cell of a set, and returns it. */
INLINE unsigned take_cell(CellSet *set) {
    unsigned cell = __builtin_clz(*set) - 16;
    return *set ^= 0x8000 >> cell, cell;
}

#define CUT_ROWS (MOST_ROWS + 32) /* for each cell of `integers`, with room for a last batch */

/* False for a record that makes no sense. */
bool cut_piece(PieceCut *cut);

/* Whether row `other` can join a batch that starts with row `first`, whose record is open. */
INLINE bool are_alike(const PieceCut *cut, size_t first, size_t other, Opening opening) {
    return !memcmp(&row_at(cut, other)->coding, &cut->decoder->coding, sizeof(Coding)) &&
           (!opening.bit ||
            opens_alike(cut->records[cut->rows[first]], cut->records[cut->rows[other]], opening));
}

#ifdef X86_DISPATCH
#define MOST_LOW_BITS 13
#define NO_END 255 /* for a unary code that ends too far on */

/* At most 16 bits: simple, or predicted CCSDS in usual blocks.
 * Returns the rows taken, or 0 for a record that makes no sense. */
size_t cut_batch_avx2(PieceCut *cut, size_t first, Opening opening);
size_t cut_batch_avx512(PieceCut *cut, size_t first, Opening opening);
#endif
