/* Which cells of a grid share a tile. A belt is a run of consecutive cells that consecutive tiles
 * cover exactly: some rows of a grid in rows, or else a single tile. docs/cubes.md has the rules. */
#pragma once

#include "common/machine.h"
#include "fields/index.h"

#define TILE_CELLS 32
#define LAYER_ROWS 32

typedef enum { NO_TILES, TILES_IN_LINE, TILES_NESTED, TILES_OF_ROWS } TileOrder;

typedef struct {
    TileOrder order;
    uint64_t cells;
    unsigned width, height;     /* of a tile */
    size_t rows, belts;         /* These four are only for TILES_OF_ROWS. */
    const uint32_t *row_starts; /* and then the number of cells */
    const uint32_t *belt_tiles; /* the first of each belt, and then the number of tiles */
} TileMap;

/* `table` is a tile's width, the number of rows, `row_starts` and `belt_tiles`. */
TileMap tile_map(TileOrder order, uint64_t cells, const uint32_t *table);

/* A tile's cells, as runs of up to 8 consecutive ones. */
typedef struct {
    unsigned runs;
    uint32_t starts[8];
    uint8_t counts[8];
    const uint8_t *slots[8]; /* for each run, the places of its cells in a cube */
    uint32_t used;           /* a bit for each such place */
    Range belt;              /* its cells */
    size_t stop_tile;        /* the first of the next belt */
} Tile;

Tile tile_at(const TileMap *map, size_t number);

/* The tiles of the belts that have any of these cells. */
Range tiles_over(const TileMap *map, Range cells);

/* Finds the tiles of ascending cells without searching for each. Starts zeroed. */
typedef struct {
    size_t row;
} TileFinder;

size_t tile_of(const TileMap *map, TileFinder *finder, uint64_t cell);

INLINE size_t belt_of(const TileMap *map, const TileFinder *finder) {
    return finder->row / map->height;
}
