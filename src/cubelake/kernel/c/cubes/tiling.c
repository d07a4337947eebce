#include "tiling.h"

static const uint8_t in_order[TILE_CELLS] = {0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10,
                                             11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21,
                                             22, 23, 24, 25, 26, 27, 28, 29, 30, 31};

/* The even bits of a nested cell's number are its column, and the odd bits its row. */
static const uint8_t from_nested[TILE_CELLS] = {0,  1,  8,  9,  2,  3,  10, 11, 16, 17, 24,
                                                25, 18, 19, 26, 27, 4,  5,  12, 13, 6,  7,
                                                14, 15, 20, 21, 28, 29, 22, 23, 30, 31};

TileMap tile_map(TileOrder order, uint64_t cells, const uint32_t *table) {
    if (order != TILES_OF_ROWS) {
        unsigned width = order == TILES_NESTED ? 8 : TILE_CELLS;
        return (TileMap){order, cells, width, TILE_CELLS / width};
    }
    unsigned width = table[0], height = TILE_CELLS / width;
    size_t rows = table[1];
    return (TileMap){order,     cells,           width, height, rows, divide_up(rows, height),
                     table + 2, table + 3 + rows};
}

/* The last of `count` ascending starts that is not past `wanted`. */
static size_t last_at_most(const uint32_t *starts, size_t count, uint64_t wanted) {
    size_t low = 0;
    while (count > 1) {
        size_t half = count / 2;
        low += starts[low + half] <= wanted ? half : 0;
        count -= half;
    }
    return low;
}

static void add_run(Tile *tile, uint64_t start, unsigned count, const uint8_t *slots) {
    if (!count) return;
    tile->starts[tile->runs] = start, tile->counts[tile->runs] = count;
    tile->slots[tile->runs++] = slots;
    for (unsigned i = 0; i < count; i++) tile->used |= 1u << slots[i];
}

Tile tile_at(const TileMap *map, size_t number) {
    Tile tile = {0};
    if (map->order != TILES_OF_ROWS) {
        const uint8_t *slots = map->order == TILES_NESTED ? from_nested : in_order;
        uint64_t first = number * TILE_CELLS, stop = MIN(first + TILE_CELLS, map->cells);
        for (uint64_t cell = first; cell < stop; cell += 8)
            add_run(&tile, cell, MIN(8, stop - cell), slots + (cell - first));
        tile.belt = (Range){first, stop}, tile.stop_tile = number + 1;
        return tile;
    }
    size_t belt = last_at_most(map->belt_tiles, map->belts, number);
    size_t first_row = belt * map->height, rows = MIN(map->height, map->rows - first_row);
    const uint32_t *starts = map->row_starts + first_row;
    uint64_t place = number - map->belt_tiles[belt];
    uint64_t tiles = map->belt_tiles[belt + 1] - map->belt_tiles[belt];
    for (size_t row = 0; row < rows; row++) {
        uint64_t length = starts[row + 1] - starts[row];
        uint64_t first = place * length / tiles, stop = (place + 1) * length / tiles;
        add_run(&tile, starts[row] + first, stop - first, in_order + row * map->width);
    }
    tile.belt = (Range){starts[0], starts[rows]}, tile.stop_tile = map->belt_tiles[belt + 1];
    return tile;
}

Range tiles_over(const TileMap *map, Range cells) {
    if (map->order != TILES_OF_ROWS)
        return (Range){cells.start / TILE_CELLS, divide_up(cells.stop, TILE_CELLS)};
    size_t first = last_at_most(map->row_starts, map->rows, cells.start) / map->height;
    size_t last = last_at_most(map->row_starts, map->rows, cells.stop - 1) / map->height;
    return (Range){map->belt_tiles[first], map->belt_tiles[last + 1]};
}

size_t tile_of(const TileMap *map, TileFinder *finder, uint64_t cell) {
    if (map->order != TILES_OF_ROWS) return cell / TILE_CELLS;
    if (cell >= map->row_starts[finder->row + 1])
        finder->row += last_at_most(map->row_starts + finder->row, map->rows - finder->row, cell);
    const uint32_t *start = map->row_starts + finder->row;
    const uint32_t *first_tile = map->belt_tiles + belt_of(map, finder);
    uint64_t tiles = first_tile[1] - first_tile[0];
    return first_tile[0] + ((cell - start[0] + 1) * tiles - 1) / (start[1] - start[0]);
}
