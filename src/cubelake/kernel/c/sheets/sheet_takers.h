/* The two things that are made of a sheet's records: tiles, and the messages' own bits. */
#pragma once

#include "tiles/record.h"
#include "sheet_read.h"
#include "tiles/tile.h"

/* The cells to take from 16 neighbours. */
typedef struct {
    uint32_t number;
    CellSet cells;
} WantedStrip;

typedef struct {
    Reading reading;
    Growing strips, lanes;
    size_t cells;
    uint8_t *tile, *at;
    uint8_t *part, *lengths; /* where the job's rows start, and its next strip's length goes */
    size_t strip, column;    /* the next ones */
    uint32_t rows;
} Tiling;

/* Ranges are ascending and disjoint. */
void choose_cells(Tiling *tiling, const Range *ranges, size_t count);

/* Once the jobs are made. Returns the most that the tile may take. A sheet that lacks some of the
 * cells is left to ecCodes, since an older release may have taken its grid for a smaller one. */
size_t plan_tile(Tiling *tiling);

/* Its rows are those of the SERVED parts, in order. Returns its length. */
size_t make_tile(Tiling *tiling, uint8_t *tile);

void tiling_free(Tiling *tiling);

/* Where a field's bits go: addresses, with SLACK after each section. */
typedef struct {
    int64_t bitmap; /* of the first piece that is asked for */
    int64_t data, limit;
    int64_t bits; /* that `data` has already. It is moved on if the field is served. */
} Destination;

typedef struct {
    Reading reading;
    Range cells;               /* whole pieces */
    Destination *destinations; /* by row of the answer */
    BitWriter writers[MOST_ROWS];
    Destination *own[MOST_ROWS];
} Restoring;

void restore_fields(Restoring *restoring);
