#include "cube_runs.h"

static int compare_layers(const void *a, const void *b) {
    return ((const StepRun *)a)->layer - ((const StepRun *)b)->layer;
}

/* A merged sheet's layers may be short. The rows that they lack have no kind. */
static uint32_t steps_of(const Job *job, size_t layer) {
    const SheetRow *rows = job->held->rows + job->sheet->first_row + layer * LAYER_ROWS;
    size_t count = MIN(LAYER_ROWS, job->sheet->rows - layer * LAYER_ROWS);
    while (count > 1 && rows[count - 1].coding.kind == KIND_OPAQUE) count--;
    return UINT32_MAX >> (LAYER_ROWS - count);
}

void open_layers(Layers *layers, const Reading *reading, const Job *job) {
    StepRun *run = layers->runs;
    bool ascending = true;
    const uint16_t *rows = reading->rows;
    for (size_t i = 0, count; i < job->row_count; i += count) {
        const unsigned layer = rows[i] / LAYER_ROWS, step = rows[i] % LAYER_ROWS;
        const size_t most = MIN(LAYER_ROWS - step, job->row_count - i);
        for (count = 1; count < most && rows[i + count] == rows[i] + count;) count++;
        ascending &= !i || run[-1].layer <= layer;
        layers->steps[layer] = steps_of(job, layer);
        *run++ = (StepRun){i, layer, step, count};
    }
    layers->map = map_of(job), layers->count = run - layers->runs;
    if (!ascending) qsort(layers->runs, layers->count, sizeof *run, compare_layers);
}

INLINE bool starts_layer(const Layers *layers, size_t i) {
    return !i || layers->runs[i].layer != layers->runs[i - 1].layer;
}

void open_runs(Layers *layers, const Job *job, size_t piece, const Bytes *runs) {
    for (size_t i = 0; i < layers->count; i++)
        layers->rest[layers->runs[i].layer] = runs[layers->runs[i].layer];
    layers->next_tile = tiles_in(job->sheet, piece).start;
}

/* Of the first cube, with its own two bytes. 0 if the run is too short for it. */
INLINE size_t first_length(Bytes rest) {
    size_t length = sizeof(uint16_t) + load_little(rest.at, sizeof(uint16_t));
    return length <= rest.length ? length : 0;
}

bool skip_to_tile(Layers *layers, size_t number) {
    for (size_t i = 0; layers->next_tile < number && i < layers->count; i++) {
        if (!starts_layer(layers, i)) continue;
        Bytes *rest = layers->rest + layers->runs[i].layer;
        for (size_t tile = layers->next_tile, length; tile < number; tile++) {
            if (!(length = first_length(*rest))) return false;
            rest->at += length, rest->length -= length;
        }
    }
    layers->next_tile = number;
    return true;
}

/* Of the layer's next cube, after its own length. None if the run is too short for it. */
INLINE Bytes next_cube(const Layers *layers, size_t layer) {
    const size_t length = first_length(layers->rest[layer]);
    return length ? (Bytes){layers->rest[layer].at + sizeof(uint16_t), length - sizeof(uint16_t)}
                  : (Bytes){NULL};
}

INLINE CubeShape shape_of(const Layers *layers, size_t layer, const Tile *tile) {
    return (CubeShape){layers->map.width, tile->used, layers->steps[layer]};
}

bool decode_cube(const Layers *layers, size_t layer, const Tile *tile, unsigned cells_needed,
                 Cube *cube) {
    const Bytes own = next_cube(layers, layer);
    return own.at &&
           cube_decode(own.at, own.length, shape_of(layers, layer, tile), cells_needed, cube);
}

bool decode_narrow_cube(const Layers *layers, size_t layer, const Tile *tile, unsigned cells_needed,
                        NarrowCube *cube) {
    const Bytes own = next_cube(layers, layer);
    return own.at && cube_decode_narrow(own.at, own.length, shape_of(layers, layer, tile),
                                        cells_needed, cube);
}
