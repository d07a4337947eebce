/* Cutting the wanted cells from a sheet of cubes, as columns: a cell's integers in all of a job's
 * rows. Columns are handed on a belt at a time, in the order of their cells. */
#pragma once

#include "cube_runs.h"
#include "tiles/record.h"

/* The cells to take from 16 neighbours. */
typedef struct {
    uint32_t number;
    CellSet cells;
} WantedStrip;

/* One that this node cuts. */
typedef struct {
    WantedStrip strip;
    uint32_t index;  /* among all that are wanted */
    uint32_t column; /* of its first cell, among those of this node's strips */
} OwnStrip;

/* Starts zeroed, and ends with cube_cut_free(). */
typedef struct {
    Layers *layers;
    Growing strips, tiles, marks;
    size_t next_tile;  /* in `tiles` */
    size_t next_strip; /* The first column held is this strip's. */
    size_t stride;     /* from one column to the next */
    bool masked;       /* whether `missing` is kept */
    bool has_16_bits;  /* No row has more. */
    bool narrow;       /* `integers` then may have 16 bits and not 32, unless it is masked. */
    Growing integers, missing;
} CubeCut;

/* Lists this node's strips and their tiles. A strip belongs to the shard of its first cell. */
void list_tiles(CubeCut *cut, Reading *reading, const Job *job, const WantedStrip *strips,
                size_t count);

/* As Taker.next_piece, after list_tiles(). */
size_t next_cube_piece(const CubeCut *cut, const Sheet *sheet, size_t piece, size_t *hint);

/* After list_tiles(). `bits` are the most of any row. */
void open_cube_cut(CubeCut *cut, Reading *reading, const Job *job, unsigned bits, bool masked,
                   bool may_be_narrow);

/* It is called with strips whose columns are complete, and are the first that the cut holds. */
typedef bool (*ColumnSink)(Reading *reading, const Job *job, const OwnStrip *strips, size_t count);

bool cut_cubes(CubeCut *cut, Reading *reading, const Job *job, size_t piece, const Bytes *runs,
               ColumnSink sink);

void cube_cut_free(CubeCut *cut);
