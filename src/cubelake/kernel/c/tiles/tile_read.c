#include "common/bitpack.h"
#include "tile_input.h"

/* Values unpacked at a time: whole bytes at any width, and within the first-level cache. */
#define STRIDE 1024

static const uint8_t *take_holes(Input *input, size_t cells, uint8_t *mask) {
    uint8_t holes;
    if (!take(input, &holes, sizeof holes)) return NULL;
    memset(mask, 255, divide_up(cells, 8));
    while (holes--) {
        uint16_t cell;
        if (!take(input, &cell, sizeof cell) || cell >= cells) return NULL;
        mask[cell / 8] &= ~(128 >> cell % 8);
    }
    return mask;
}

static bool take_values(Input *input, const Scaling *scaling, uint32_t base, unsigned width,
                        size_t count, double *out) {
    uint32_t integers[STRIDE + SLACK / 4];
    uint8_t padded[STRIDE * 4 + SLACK];
    for (size_t done = 0; done < count; done += STRIDE) {
        size_t now = MIN(STRIDE, count - done), length = divide_up(now * width, 8);
        const uint8_t *bytes = skip(input, length);
        if (!bytes) return false;
        if (input->end - input->at < SLACK) bytes = memcpy(padded, bytes, length);
        unpack_bits(bytes, 0, width, now, integers);
        scale_values(scaling, base, integers, now, out + done);
    }
    return true;
}

static bool take_packed_row(Input *input, size_t cells, uint8_t *spare_mask, double *out) {
    RowHeader header;
    Scaling scaling;
    uint32_t base = 0;
    if (!take_scaling(input, &header, &scaling)) return false;
    if (header.flags & ROW_BASE && !take(input, &base, sizeof base)) return false;

    const uint8_t *mask = NULL;
    size_t present = cells;
    if (header.flags & (ROW_MASK | ROW_HOLES)) {
        mask = header.flags & ROW_MASK ? skip(input, divide_up(cells, 8))
                                       : take_holes(input, cells, spare_mask);
        if (!mask) return false;
        present = count_present(mask, cells);
    }
    if (!take_values(input, &scaling, base, header.width, present, out)) return false;
    spread_values(mask, present, cells, out);
    return true;
}

static DecodeResult decode_floats(Input *input, const Matrix *out, const Span *spans,
                                  size_t span_count) {
    size_t together; /* rows */
    for (const Span *span = spans; span < spans + span_count; span++)
        for (int64_t row = span->first; row < span->first + span->count; row += together) {
            together = out->stride == out->cells ? span->count : 1;
            if (!take(input, out->values + row * out->stride,
                      together * out->cells * sizeof(double)))
                return TILE_DAMAGED;
        }
    return DECODED;
}

static DecodeResult decode_packed(Input *input, const Matrix *out, const Span *spans,
                                  size_t span_count) {
    uint8_t *spare_mask = malloc(out->cells / 8 + 1);
    if (!spare_mask) return DECODE_NO_MEMORY;
    bool valid = true;
    for (const Span *span = spans; span < spans + span_count; span++)
        for (int64_t row = span->first; valid && row < span->first + span->count; row++)
            valid = take_packed_row(input, out->cells, spare_mask, out->values + row * out->stride);
    free(spare_mask);
    return valid ? DECODED : TILE_DAMAGED;
}

static bool fits(const TileHeader *header, const Matrix *out, const Span *spans, size_t count) {
    uint64_t rows = 0;
    for (const Span *span = spans; span < spans + count; span++) {
        uint64_t first = span->first, length = span->count; /* negative ones become huge */
        if (first > out->rows || length > out->rows - first) return false;
        rows += length;
    }
    return rows == header->rows && out->cells == header->cells;
}

DecodeResult tile_decode(const uint8_t *tile, size_t length, const Matrix *out, const Span *spans,
                         size_t span_count) {
    Input input = {tile, tile + length};
    TileHeader header;
    if (!take(&input, &header, sizeof header)) return TILE_DAMAGED;
    if (!fits(&header, out, spans, span_count)) return SHAPE_DISAGREES;
    DecodeResult result;
    switch (header.encoding) {
    case TILE_FLOAT: result = decode_floats(&input, out, spans, span_count); break;
    case TILE_PACKED + WITH_FLOATS:
    case TILE_PACKED: result = decode_packed(&input, out, spans, span_count); break;
    case TILE_STRIPS + WITH_FLOATS:
    case TILE_STRIPS: result = decode_strips(&input, out, spans, header.rows); break;
    case TILE_SERIES: result = decode_series(&input, out, spans, header.rows); break;
    default: return UNKNOWN_ENCODING;
    }
    return result == DECODED && input.at != input.end ? TILE_DAMAGED : result;
}
