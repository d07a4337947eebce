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

void write_cube_chunks(const Sheet *sheet, uint32_t seed, Range pieces, CodedLayer *layers,
                       uint32_t *run_ends, uint8_t *out) {
    for (size_t piece = pieces.start; piece < pieces.stop; piece++) {
        const Range tiles = tiles_in(sheet, piece);
        const uint8_t *chunk = out;
        for (size_t number = 0; number < runs_in(sheet); number++) {
            CodedLayer *layer = layers + number;
            RunHeader header = {0};
            for (size_t tile = tiles.start; tile < tiles.stop; tile++)
                header.length += *layer->lengths++;
            memcpy(append(out, &header, sizeof header), layer->cubes, header.length);
            header.checksum = sealed_run_checksum(seed, sheet, piece, number, out, header.length);
            memcpy(out, &header, sizeof header);
            out += sizeof header + header.length, layer->cubes += header.length;
            *run_ends++ = out - chunk;
        }
        const size_t padding = padding_after(out - chunk);
        out = (uint8_t *)memset(out, 0, padding) + padding, run_ends[-1] += padding;
    }
}

static bool has_lengths(const uint8_t *cubes, size_t size, const uint16_t *lengths, size_t count) {
    for (const uint16_t *end = lengths + count; lengths < end; lengths++) {
        if (*lengths > size || *lengths < sizeof *lengths ||
            load_little(cubes, sizeof *lengths) + sizeof *lengths != *lengths)
            return false;
        cubes += *lengths, size -= *lengths;
    }
    return !size;
}

bool read_cube_chunks(const Sheet *sheet, uint32_t seed, Range pieces, Bytes chunks,
                      LayerRoom *layers) {
    for (size_t piece = pieces.start; piece < pieces.stop; piece++) {
        const Range tiles = tiles_in(sheet, piece);
        const uint8_t *chunk = chunks.at;
        for (size_t number = 0; number < runs_in(sheet); number++) {
            RunHeader header;
            if (chunks.length < sizeof header) return false;
            memcpy(&header, chunks.at, sizeof header);
            const uint8_t *run = chunks.at, *cubes = run + sizeof header;
            if (header.length > chunks.length - sizeof header) return false;
            chunks = (Bytes){cubes + header.length, chunks.length - sizeof header - header.length};
            LayerRoom *layer = layers + number;
            if (!layer->cubes) continue;
            if (header.checksum != sealed_run_checksum(seed, sheet, piece, number, run, header.length) ||
                !has_lengths(cubes, header.length, layer->lengths, tiles.stop - tiles.start))
                return false;
            layer->cubes = append(layer->cubes, cubes, header.length);
            layer->lengths += tiles.stop - tiles.start;
        }
        const size_t padding = padding_after(chunks.at - chunk);
        if (padding > chunks.length) return false;
        chunks.at += padding, chunks.length -= padding;
    }
    return !chunks.length;
}
