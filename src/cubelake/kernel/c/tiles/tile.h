/* Tiles: rows of values as they travel. docs/kernel.md describes the format. */
#pragma once

#include "common/growing.h"
#include "common/scaling.h"

typedef enum { TILE_FLOAT = 1, TILE_PACKED = 2, TILE_STRIPS = 3, TILE_SERIES = 4 } Encoding;

/* Added to the encoding of a tile that may have rows with ROW_FLOATS, which older clients lack. */
#define WITH_FLOATS 8

/* Zeros that end a tile of strips, so that its last records can be read by whole vectors. */
#define STRIPS_PADDING SLACK

typedef struct __attribute__((packed)) {
    uint8_t encoding;
    uint32_t rows;
    uint32_t cells;
} TileHeader;

/* A packed row starts with this. Its flags say what follows. */
typedef struct __attribute__((packed)) {
    uint8_t flags;
    uint8_t width;
    int16_t binary_scale;
    int16_t decimal_scale;
} RowHeader;

enum {
    ROW_WIDE_REFERENCE = 1,
    ROW_BASE = 2,
    ROW_MASK = 4,
    ROW_HOLES = 8,
    ROW_CONSTANT = 16,
    ROW_FLOATS = 32,
    ROW_ALL_FLAGS = 63,
};

/* The cells cut from one field. */
typedef struct {
    Scaling scaling;
    const uint32_t *integers; /* of the present cells; unused in a constant field */
    size_t present;
    const uint8_t *mask; /* unused if all cells are present */
} Row;

typedef struct {
    TileHeader header;
    uint8_t *start, *at;
} TileWriter;

size_t tile_capacity(size_t rows, size_t cells);
TileWriter tile_start(uint8_t *buffer, size_t cells);
void tile_add(TileWriter *tile, const Row *row);
size_t tile_finish(TileWriter *tile);

/* Writes a row's header and reference, and returns where they end. */
INLINE uint8_t *add_scaling(uint8_t *start, const Scaling *scaling) {
    float narrow = scaling->reference;
    bool is_wide = narrow != scaling->reference;
    uint8_t form = scaling->constant * ROW_CONSTANT | scaling->floats * ROW_FLOATS;
    RowHeader header = {is_wide * ROW_WIDE_REFERENCE | form, 0, scaling->binary_scale, scaling->decimal_scale};
    uint8_t *at = append(start, &header, sizeof header);
    return is_wide ? append(at, &scaling->reference, sizeof scaling->reference)
                   : append(at, &narrow, sizeof narrow);
}

/* Makes a tile of series from a whole tile of floats, and returns its length. */
size_t series_capacity(const TileHeader *header);
size_t write_series(const uint8_t *floats, uint8_t *tile);

/* Consecutive rows of a matrix. */
typedef struct {
    int64_t first, count;
} Span;

typedef struct {
    double *values;
    size_t rows, cells, stride; /* The stride is larger for a band of a wider matrix. */
} Matrix;

typedef enum {
    DECODED,
    DECODE_NO_MEMORY,
    UNKNOWN_ENCODING,
    SHAPE_DISAGREES,
    TILE_DAMAGED,
} DecodeResult;

typedef struct {
    const uint8_t *bytes;
    size_t length;
    const Span *spans;
    size_t span_count;
} PlacedTile;

/* Bytes of a joined tile that stay where they are. They follow so many of the copied ones. */
typedef struct {
    size_t after, tile, start, stop; /* With a `tile` of SIZE_MAX it ends one, and has its spans. */
} Excerpt;

typedef struct {
    Growing copied, excerpts, spans;
    size_t bytes, spans_at; /* of the present tile */
} Joined;

/* Returns false unless the tiles make a whole. A joined one ends once it has `most` bytes. */
bool join_tiles(const PlacedTile *tiles, size_t count, size_t most, Joined *joined);

void strips_init(void);

DecodeResult tile_decode(const uint8_t *tile, size_t length, const Matrix *out, const Span *spans,
                         size_t span_count);
