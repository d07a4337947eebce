#include "layer_write.h"

#include "common/transpose.h"

VECTORISED static void add_row(void *context, size_t number, const Row *row) {
    Layer *layer = context;
    const size_t cells = layer->cells.stop - layer->cells.start;
    uint32_t *to = layer->integers + number * layer->stride, *present = layer->present;
    const uint32_t *from = row->integers, bit = 1u << number;
    if (row->scaling.constant) memset(to, 0, cells * sizeof *to);
    if (row->present == cells) {
        if (!row->scaling.constant) memcpy(to, from, cells * sizeof *to);
        for (size_t cell = 0; cell < cells; cell++) present[cell] |= bit;
        return;
    }
    for (size_t cell = 0; cell < cells; cell++) {
        uint32_t has = mask_has(row->mask, cell);
        present[cell] |= -has & bit;
        if (!row->scaling.constant) to[cell] = -has & *from, from += has;
    }
}

bool read_layer(Batch *batch, Layer *layer) {
    batch->ranges = &layer->cells, batch->range_count = 1, batch->words = true;
    batch->cells = layer->cells.stop - layer->cells.start;
    memset(layer->present, 0, batch->cells * sizeof *layer->present);
    batch->reads_on = true;
    memset(batch->statuses, STATUS_DAMAGED, batch->fields);
    return cut_batch(batch, add_row, layer) != EXTRACT_NO_MEMORY;
}

/* A sum may wrap, which the row's greatest integer then shows. */
VECTORISED void sum_layer(const Layer *layer, uint32_t *sums, uint32_t *greatest) {
    const Range cells = layer->cells;
    const size_t blocks = divide_up(cells.stop, SUMMED_CELLS) - cells.start / SUMMED_CELLS;
    uint32_t *missing = sums + layer->rows * blocks;
    for (size_t row = 0; row < layer->rows; row++) {
        const uint32_t *values = layer->integers + row * layer->stride, *present = layer->present;
        uint32_t most = greatest[row];
        for (uint64_t cell = cells.start, count; cell < cells.stop; cell += count) {
            count = MIN(SUMMED_CELLS - cell % SUMMED_CELLS, cells.stop - cell);
            uint32_t sum = 0, found = 0;
            for (size_t i = 0; i < count; i++)
                sum += values[i], most = MAX(most, values[i]), found += present[i] >> row & 1;
            *sums++ = sum, *missing++ = count - found;
            values += count, present += count;
        }
        greatest[row] = most;
    }
}

INLINE void fill_cube(const Layer *layer, const Tile *tile, Cube *cube) {
    memset(cube->present, 0, sizeof cube->present);
    for (unsigned run = 0; run < tile->runs; run++) {
        const size_t first = tile->starts[run] - layer->cells.start;
        const uint8_t *slots = tile->slots[run];
        for (unsigned i = 0; i < tile->counts[run]; i++)
            cube->present[slots[i]] = layer->present[first + i];
        for (size_t row = 0; row < layer->rows; row += 8) {
            Eight square[8];
            for (size_t i = 0; i < 8; i++) {
                const uint32_t *from = layer->integers + (row + i) * layer->stride + first;
                __builtin_prefetch(from + 64);
                square[i] = *(const Eight *)from;
            }
            transpose_eights(square);
            for (unsigned i = 0; i < 8; i++)
                if (i < tile->counts[run]) *(Eight *)(cube->values[slots[i]] + row) = square[i];
        }
    }
}

VECTORISED bool encode_layer(const TileMap *map, Range tiles, const Layer *layer, Growing *out,
                             uint16_t *lengths) {
    _Alignas(64) Cube cube = {0};
    for (size_t number = tiles.start; number < tiles.stop; number++) {
        Tile tile = tile_at(map, number);
        uint8_t *to = room_in(out, sizeof(uint16_t) + CUBE_MOST_BYTES);
        if (!to) return false;
        fill_cube(layer, &tile, &cube);
        CubeShape shape = {map->width, tile.used, UINT32_MAX >> (LAYER_ROWS - layer->rows)};
        uint16_t length = cube_encode(&cube, shape, to + sizeof length);
        memcpy(to, &length, sizeof length);
        out->length += *lengths++ = sizeof length + length;
    }
    return true;
}

/* Puts the header before a run's cubes, and returns the run's end. */
INLINE uint8_t *end_run(const Sheet *sheet, uint32_t seed, size_t piece, size_t number, uint8_t *run,
                        size_t length) {
    RunHeader header = {.length = length};
    memcpy(run, &header, sizeof header);
    header.checksum = sealed_run_checksum(seed, sheet, piece, number, run, length);
    return append(run, &header, sizeof header) + length;
}

void write_cube_chunks(const Sheet *sheet, uint32_t seed, Range pieces, CodedLayer *layers,
                       uint32_t *run_ends, uint8_t *out) {
    for (size_t piece = pieces.start; piece < pieces.stop; piece++) {
        const Range tiles = tiles_in(sheet, piece);
        const uint8_t *chunk = out;
        for (size_t number = 0; number < runs_in(sheet); number++) {
            CodedLayer *layer = layers + number;
            size_t length = 0;
            for (size_t tile = tiles.start; tile < tiles.stop; tile++) length += *layer->lengths++;
            memcpy(out + sizeof(RunHeader), layer->cubes, length);
            out = end_run(sheet, seed, piece, number, out, length), layer->cubes += length;
            *run_ends++ = out - chunk;
        }
        const size_t padding = padding_after(out - chunk);
        out = (uint8_t *)memset(out, 0, padding) + padding, run_ends[-1] += padding;
    }
}

/* With its own two bytes. */
INLINE size_t cube_length(const uint8_t *cube) {
    uint16_t length;
    return memcpy(&length, cube, sizeof length), sizeof length + length;
}

static bool find_in_run(Bytes rest, Range held, Range wanted, const uint8_t **places) {
    for (size_t tile = held.start, length; tile < held.stop; tile++) {
        if (rest.length < sizeof(uint16_t) || (length = cube_length(rest.at)) > rest.length)
            return false;
        if (tile >= wanted.start && tile < wanted.stop) places[tile - wanted.start] = rest.at;
        rest.at += length, rest.length -= length;
    }
    return !rest.length;
}

bool find_cubes(const Sheet *sheet, uint32_t seed, Range pieces, const Bytes *chunks, Range tiles,
                const uint8_t **const *places) {
    for (size_t piece = pieces.start; piece < pieces.stop; piece++) {
        Bytes rest = *chunks++;
        for (size_t number = 0; number < runs_in(sheet); number++) {
            RunHeader header;
            if (rest.length < sizeof header) return false;
            memcpy(&header, rest.at, sizeof header);
            if (header.length > rest.length - sizeof header) return false;
            const uint8_t *run = rest.at;
            const Bytes cubes = {run + sizeof header, header.length};
            rest = (Bytes){cubes.at + cubes.length, rest.length - sizeof header - cubes.length};
            if (!places[number]) continue;
            if (header.checksum != sealed_run_checksum(seed, sheet, piece, number, run, cubes.length))
                return false;
            if (!find_in_run(cubes, tiles_in(sheet, piece), tiles, places[number])) return false;
        }
    }
    return true;
}

bool copy_cubes(const Sheet *sheet, uint32_t seed, Range pieces, const uint8_t *const *cubes,
                const uint16_t *lengths, const Bytes *chunks) {
    const size_t first = tiles_in(sheet, pieces.start).start;
    const size_t each = tiles_in(sheet, pieces.stop - 1).stop - first;
    for (size_t piece = pieces.start; piece < pieces.stop; piece++, chunks++) {
        const Range tiles = tiles_in(sheet, piece);
        uint8_t *out = (uint8_t *)chunks->at, *const end = out + chunks->length;
        for (size_t number = 0; number < runs_in(sheet); number++) {
            size_t filled = sizeof(RunHeader);
            for (size_t tile = tiles.start; tile < tiles.stop; tile++) {
                const size_t at = number * each + tile - first, length = lengths[at];
                if (length != cube_length(cubes[at]) || filled + length > (size_t)(end - out))
                    return false;
                memcpy(out + filled, cubes[at], length), filled += length;
            }
            out = end_run(sheet, seed, piece, number, out, filled - sizeof(RunHeader));
        }
        if (out + padding_after(out - chunks->at) != end) return false;
        memset(out, 0, end - out);
    }
    return true;
}
