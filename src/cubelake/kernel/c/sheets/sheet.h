/* A sheet of the sealed form: fields of one grid, stored piece by piece. A piece's chunk has
 * runs of rows that are checksummed apart. A run has either a record for each of its rows, or a
 * cube for each tile of the piece. docs/sealed-form.md has the format. */
#pragma once

#include "common/bitpack.h"
#include "common/crc32c.h"
#include "common/growing.h"
#include "fields/index.h"
#include "common/scaling.h"
#include "cubes/tiling.h"

#define MOST_ROWS 1024
#define MOST_PIECE_CELLS 8192
#define GROUP_VALUES 32 /* share a base and a width, where a row is not CCSDS */
#define LONG_RECORD 255 /* in place of a record's length, which then follows in 4 bytes */
#define CHUNK_GRAIN 64
#define SUMMED_CELLS 64 /* in a small block of the block sums */

typedef struct {
    int64_t cells; /* 0 if only ecCodes can decode its fields */
    int64_t piece_cells, band_pieces;
    int64_t rows, run_rows;
    int64_t first_row, first_chunk; /* in the volume's tables */
    int64_t planes;                 /* of block sums: the sheets that follow this one */
    int64_t tile_order;             /* NO_TILES in a sheet of records */
    int64_t tile_table;             /* where that of its TileMap starts among the volume's */
    int64_t slots;                  /* what pieces divide: its cells, or 32 for each tile */
} Sheet;

/* How a row's records are coded. Rows are compared by these 8 bytes. */
typedef struct __attribute__((packed)) {
    uint8_t kind, bits, has_bitmap, ccsds_flags;
    uint16_t ccsds_block_size, ccsds_interval;
} Coding;

#define PLANE_CODING ((Coding){KIND_SIMPLE, 32})

typedef struct {
    double reference;
    int16_t binary_scale, decimal_scale;
    uint32_t greatest; /* of its integers, in a sheet with block sums */
    Coding coding;
} SheetRow;

typedef struct __attribute__((packed)) {
    uint32_t checksum; /* of the run's place, its length and its records */
    uint32_t length;
} RunHeader;

typedef struct {
    const uint8_t *at; /* with SLACK */
    size_t length;
} Bytes;

INLINE size_t runs_in(const Sheet *sheet) { return divide_up(sheet->rows, sheet->run_rows); }

INLINE size_t cells_in(const Sheet *sheet, size_t piece) {
    return MIN(sheet->piece_cells, sheet->cells - (int64_t)piece * sheet->piece_cells);
}

/* Of a sheet of cubes. */
INLINE Range tiles_in(const Sheet *sheet, size_t piece) {
    uint64_t first = piece * sheet->piece_cells;
    return (Range){first / TILE_CELLS,
                   MIN(first + sheet->piece_cells, (uint64_t)sheet->slots) / TILE_CELLS};
}

/* The zeros that end a chunk of cubes, so that the chunk table needs about a byte for it. */
INLINE size_t padding_after(size_t length) { return -length % CHUNK_GRAIN; }

/* `run` points at its header. */
INLINE uint32_t sealed_run_checksum(uint32_t seed, const Sheet *sheet, size_t piece, size_t number,
                                    const uint8_t *run, size_t length) {
    uint64_t place = (sheet->first_chunk + piece) * MOST_ROWS + number;
    return crc32c(crc32c(seed, &place, sizeof place), run + 4, 4 + length);
}

INLINE Scaling row_scaling(const SheetRow *row) {
    return (Scaling){row->reference, row->binary_scale, row->decimal_scale, !row->coding.bits,
                     row->coding.kind == KIND_FLOATS};
}

/* Appends bits `start` to `stop` of `data`. */
INLINE void copy_bits(BitWriter *writer, const uint8_t *data, uint64_t start, uint64_t stop) {
    BitWriter own = *writer;
    for (; start + 56 <= stop; start += 56) write_bits(&own, bits_from(data, start) >> 8, 56);
    if (start < stop)
        write_bits(&own, bits_from(data, start) >> (64 - (stop - start)), stop - start);
    *writer = own;
}
