/* Taking the wanted cells of one piece from the records of many rows. */
#pragma once

#include "tiles/record.h"
#include "sheet_record.h"

typedef struct {
    Decoder *decoder;
    const Bytes *records;
    const SheetRow *table;
    const uint16_t *rows;
    size_t row_count, row_step; /* a step of 0 gives every row the table's first coding */
    size_t needed;              /* of the piece's cells, from its first on */
    size_t count;               /* of the cells, or the strips, that are wanted */
    uint16_t places[MOST_PIECE_CELLS / STRIP_CELLS]; /* their first cells in the piece */
    CellSet wanted[MOST_PIECE_CELLS / STRIP_CELLS];
    uint8_t *ends[MOST_PIECE_CELLS / STRIP_CELLS];   /* of each strip's records so far */
    uint32_t *integers; /* [cell][row], or NULL to make records */
    bool *missing;      /* likewise */
} PieceCut;

INLINE const SheetRow *row_at(const PieceCut *cut, size_t i) {
    return cut->table + cut->rows[i] * cut->row_step;
}

#define BATCH_ROWS 32
#define CUT_ROWS (MOST_ROWS + BATCH_ROWS) /* for each cell of `integers` */

/* False for a record that makes no sense. */
bool cut_piece(PieceCut *cut);

#ifdef X86_DISPATCH
/* Up to BATCH_ROWS rows from `first` on: CCSDS that suits_wide(), of at most 16 bits, no bitmap. */
bool cut_batch_of_rows(PieceCut *cut, size_t first, size_t count);
#endif
