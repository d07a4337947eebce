/* What every reader of cubes does with a job: it groups the rows by layer, and finds a tile's cube
 * in each layer's run. */
#pragma once

#include "cube.h"
#include "sheets/sheet_read.h"

#define MOST_LAYERS 64 /* A merged sheet has at most MOST_ROWS fields, but its layers may be short. */

/* Consecutive rows of a job that are also consecutive steps of one layer. */
typedef struct {
    uint16_t first, layer;
    uint8_t step, count;
} StepRun;

typedef struct {
    TileMap map;
    size_t count;
    StepRun runs[MOST_ROWS];     /* by layer */
    uint32_t steps[MOST_LAYERS]; /* that each layer has */
    Bytes rest[MOST_LAYERS];     /* of each layer's run, from the cube of `next_tile` */
    size_t next_tile;
} Layers;

INLINE TileMap map_of(const Job *job) {
    const Sheet *sheet = job->sheet;
    return tile_map(sheet->tile_order, sheet->cells, job->held->tile_tables + sheet->tile_table);
}

void open_layers(Layers *layers, const Reading *reading, const Job *job);

/* `runs` are those of this piece's chunk, by layer. */
void open_runs(Layers *layers, const Job *job, size_t piece, const Bytes *runs);

/* Moves on to a tile of the open piece. These two return false for bytes that make no sense. */
bool skip_to_tile(Layers *layers, size_t number);

bool decode_cube(const Layers *layers, size_t layer, const Tile *tile, unsigned cells_needed,
                 Cube *cube);

/* As cube_decode_narrow(). */
bool decode_narrow_cube(const Layers *layers, size_t layer, const Tile *tile, unsigned cells_needed,
                        NarrowCube *cube);
