/* What is made of a sheet's records: tiles, sums over regions, and the messages' own bits. */
#pragma once

#include "cubes/cube_cut.h"
#include "sheet_cut.h"
#include "sheet_read.h"
#include "sums/lanes.h"
#include "tiles/tile.h"

typedef struct {
    Reading reading;
    bool floats; /* A tile is of float64, however many its cells. */
    bool words;  /* The cells are words of doubles, which are otherwise ONLY_WHOLE. */
    bool has_floats; /* Some row has been of KIND_FLOATS. */
    bool as_series;  /* A tile of float64 becomes one of series, if that is shorter. */
    Growing strips, lanes;
    size_t cells;
    uint8_t *at;
    uint8_t *part, *lengths; /* where the job's rows start, and its strips' lengths */
    size_t strip, column;    /* the next ones */
    uint32_t rows;
    bool mixed; /* The codings of the job's rows differ. */

    /* For columns: the job's scalings, whether any row has a bitmap, and what PieceCut gives. */
    double binary[CUT_ROWS], reference[CUT_ROWS], decimal[CUT_ROWS];
    bool masked;
    Growing integers, missing;
    CubeCut cubes;
} Tiling;

/* Cells that have just been cut: for each, the integers of all of a job's rows. */
typedef struct {
    const uint32_t *integers;
    const bool *missing; /* NULL if no row has a bitmap */
    size_t stride;       /* from one to the next */
    size_t start, stop;  /* among all the wanted cells */
} Columns;

/* Ranges are ascending and disjoint. */
void choose_cells(Tiling *tiling, const Range *ranges, size_t count);

/* Once the jobs are made. Returns the most that the tile may take. A sheet that lacks some of the
 * cells is left to ecCodes, since an older release may have taken its grid for a smaller one. */
size_t plan_tile(Tiling *tiling);

/* It lies in `room`. Its rows are those of the SERVED parts, in order. */
Bytes make_tile(Tiling *tiling, uint8_t *room);

void tiling_free(Tiling *tiling);

/* The parts of a Taker that works on columns: the integers of one cell in all of a job's rows. */
size_t next_wanted_piece(Reading *reading, const Job *job, size_t piece, size_t *hint);
void open_columns(Tiling *tiling, const Job *job);

/* Of a sheet of records. `integers` is NULL for a record that makes no sense. */
Columns cut_columns(Tiling *tiling, const Job *job, size_t piece, const Bytes *records);

/* Of a sheet of cubes, in a ColumnSink. */
Columns columns_of(const Tiling *tiling, const OwnStrip *strips, size_t count);

/* A plane's integers are given as they are. */
INLINE const SheetRow *table_of(const Reading *reading, const Job *job) {
    static const SheetRow unscaled = {.coding = {KIND_SIMPLE, 32}};
    return reading->plane ? &unscaled : job->held->rows + job->sheet->first_row;
}

INLINE const SheetRow *row_of_job(const Reading *reading, const Job *job, size_t i) {
    return table_of(reading, job) + reading->rows[i] * !reading->plane;
}

typedef struct {
    Lanes binary, reference, decimal;
} RowFactors;

INLINE RowFactors factors_from(const Tiling *tiling, size_t row) {
    return (RowFactors){*(Lanes *)(tiling->binary + row), *(Lanes *)(tiling->reference + row),
                        *(Lanes *)(tiling->decimal + row)};
}

/* As in model/ranges.py. A weight has at most 24 bits. */
typedef struct {
    int64_t region, start, stop;
    double weight;
} Segment;

#define SUM_TERMS 4 /* two of value * weight, and two of the weights of the missing cells */

typedef struct {
    Tiling tiling;
    size_t regions, capacity; /* `out` is [SUM_TERMS][regions][capacity] */
    double *out;
    Segment *segments; /* by their first columns */
    Segment **open;    /* those that reach into the next piece */
    size_t count, next, open_count;
    double most_weight; /* of any region */
    size_t most_cells;
    double coarse[CUT_ROWS];
    int64_t inexact[CUT_ROWS];
} Summing;

/* Segments are of cells, in any order, and none is empty. */
void choose_segments(Summing *summing, const Segment *segments, size_t count);

/* As plan_tile. Returns the bytes of `out`. */
size_t plan_sums(Summing *summing);

/* Rows are as in a tile. One whose sums two terms cannot hold has NaN as its very first. */
void make_sums(Summing *summing, double *out);

void summing_free(Summing *summing);

/* Where a field's bits go: addresses, with SLACK after each section. */
typedef struct {
    int64_t bitmap; /* of the first piece that is asked for */
    int64_t data, limit;
    int64_t bits; /* that `data` has already. It is moved on if the field is served. */
    int64_t encoder; /* ENCODER_BYTES, zero at first, if cubes are restored a range at a time */
} Destination;

#define ENCODER_BYTES 2112

typedef struct RowOutput RowOutput;

typedef struct {
    Layers *layers;
    Growing outputs;           /* for each of the job's rows */
    Range held;                /* the cells that have been gathered, and not yet encoded */
    size_t room, stride;       /* in cells */
    Growing integers, present; /* [row][cell], and for each run of steps a bit for each */
    Growing coded;
} CubeRestoring;

extern const Taker cube_restorer;
void cube_restoring_free(CubeRestoring *own);

typedef struct {
    Reading reading;
    Range cells;               /* whole pieces of records, and whole bytes of a bitmap */
    Destination *destinations; /* by row of the answer */
    bool plain;                /* Any cells of cubes, in simple packing, padded to whole bytes. */
    BitWriter writers[MOST_ROWS];
    Destination *own[MOST_ROWS];
    CubeRestoring cubes;
} Restoring;

void restore_fields(Restoring *restoring);

/* Adds integers that were restored `plain` to the first destination, in their row's own coding.
 * False if it has no room for them. */
bool recode_plain(Restoring *restoring, Coding coding, const uint8_t *plain, size_t count,
                  bool last);

void restoring_free(Restoring *restoring);
