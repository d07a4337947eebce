/* Writing sheets of cubes: fields' integers, then a layer's cubes, then chunks. */
#pragma once

#include "cube.h"
#include "fields/extract.h"
#include "sheets/sheet.h"

/* Some consecutive cells of up to 32 fields. */
typedef struct {
    Range cells;
    size_t rows, stride;
    uint32_t *integers; /* [row][cell], 0 where missing. It has whole eights of rows, and SLACK. */
    uint32_t *present;  /* a bit for each row that has the cell */
} Layer;

/* Fills the layer from the batch's fields, and sets their statuses. False without memory. */
bool read_layer(Batch *batch, Layer *layer);

/* For each row and each block of SUMMED_CELLS that the cells touch: the sum of their integers, and
 * after all those how many are missing. Also raises each row's greatest integer. */
void sum_layer(const Layer *layer, uint32_t *sums, uint32_t *greatest);

/* Appends the cubes of these tiles, each after its length in two bytes, and notes the lengths with
 * those two. False without memory. */
bool encode_layer(const TileMap *map, Range tiles, const Layer *layer, Growing *out,
                  uint16_t *lengths);

/* Cubes as encode_layer() left them. */
typedef struct {
    const uint8_t *cubes;
    const uint16_t *lengths;
} CodedLayer;

/* Lays out the chunks of `pieces`, from each layer's cubes of just those, and notes where each
 * run ends in its chunk. */
void write_cube_chunks(const Sheet *sheet, uint32_t seed, Range pieces, CodedLayer *layers,
                       uint32_t *run_ends, uint8_t *out);

/* Notes where the cubes of `tiles` lie in the chunks of `pieces`. `places` has room for those of
 * each layer, or NULL if it is not wanted. False if a wanted run is damaged. */
bool find_cubes(const Sheet *sheet, uint32_t seed, Range pieces, const Bytes *chunks, Range tiles,
                const uint8_t **const *places);

/* As write_cube_chunks(), from cubes that lie anywhere, into chunks that do. `cubes` and `lengths`
 * are [layer][tile]. False if a cube or a chunk has another length than was given. */
bool copy_cubes(const Sheet *sheet, uint32_t seed, Range pieces, const uint8_t *const *cubes,
                const uint16_t *lengths, const Bytes *chunks);
