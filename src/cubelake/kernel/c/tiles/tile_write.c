#include "common/bitpack.h"
#include "tile.h"

/* From here on a packed row is never larger than its float64 values. */
#define FEWEST_PACKED_CELLS 4

static Encoding encoding_for(size_t cells) {
    return cells < FEWEST_PACKED_CELLS ? TILE_FLOAT : TILE_PACKED;
}

size_t tile_capacity(size_t rows, size_t cells) {
    size_t row = cells * sizeof(double);
    if (encoding_for(cells) == TILE_PACKED)
        row = sizeof(RowHeader) + sizeof(double) + divide_up(cells, 8) + cells * sizeof(uint32_t);
    return sizeof(TileHeader) + rows * row + SLACK;
}

TileWriter tile_start(uint8_t *buffer, size_t cells) {
    return (TileWriter){{encoding_for(cells), 0, cells}, buffer, buffer + sizeof(TileHeader)};
}

static uint8_t *add_floats(uint8_t *at, const Row *row, size_t cells) {
    double values[FEWEST_PACKED_CELLS];
    scale_values(&row->scaling, 0, row->integers, row->present, values);
    spread_values(row->mask, row->present, cells, values);
    return append(at, values, cells * sizeof *values);
}

/* Neighbouring cells span a small part of a field's range, so a base often saves bits. */
VECTORISED static unsigned choose_width(const uint32_t *integers, size_t count, uint32_t *base) {
    uint32_t least = UINT32_MAX, most = 0;
    for (size_t i = 0; i < count; i++) {
        least = MIN(least, integers[i]);
        most = MAX(most, integers[i]);
    }
    unsigned plain = bit_length(most), based = bit_length(most - least);
    if (count == 0 || (plain - based) * count <= 8 * sizeof *base) return plain;
    *base = least;
    return based;
}

static uint8_t *add_missing(uint8_t *at, const Row *row, size_t cells, RowHeader *header) {
    size_t holes = cells - row->present, mask_bytes = divide_up(cells, 8);
    if (holes > UINT8_MAX || cells > UINT16_MAX || 1 + 2 * holes >= mask_bytes) {
        header->flags |= ROW_MASK;
        return append(at, row->mask, mask_bytes);
    }
    header->flags |= ROW_HOLES;
    *at++ = holes;
    for (uint16_t cell = 0; cell < cells; cell++)
        if (!mask_has(row->mask, cell)) at = append(at, &cell, sizeof cell);
    return at;
}

static uint8_t *add_packed(uint8_t *start, const Row *row, size_t cells) {
    uint8_t *at = add_scaling(start, &row->scaling);
    RowHeader header;
    memcpy(&header, start, sizeof header);
    uint32_t base = 0;
    if (!row->scaling.constant) header.width = choose_width(row->integers, row->present, &base);
    if (base) {
        header.flags |= ROW_BASE;
        at = append(at, &base, sizeof base);
    }
    if (row->present < cells) at = add_missing(at, row, cells, &header);
    append(start, &header, sizeof header);
    return pack_bits(row->integers, row->present, base, header.width, at);
}

void tile_add(TileWriter *tile, const Row *row) {
    size_t cells = tile->header.cells;
    tile->at = tile->header.encoding == TILE_FLOAT ? add_floats(tile->at, row, cells)
                                                   : add_packed(tile->at, row, cells);
    if (row->scaling.floats && tile->header.encoding == TILE_PACKED)
        tile->header.encoding += WITH_FLOATS;
    tile->header.rows++;
}

size_t tile_finish(TileWriter *tile) {
    append(tile->start, &tile->header, sizeof tile->header);
    return tile->at - tile->start;
}
