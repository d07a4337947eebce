/* A tile of series: each cell's values along time, as offsets on the finest binary scale that a
 * block of them needs. A field's reference is a float32, so that is about 20 bits and not 64. */
#include <math.h>

#include "common/bitpack.h"
#include "tile_input.h"

#define BLOCK_ROWS 128
#define WIDEST_OFFSET 52
#define PLAIN 64         /* the width of a block of float64 */
#define HAS_MISSING 128  /* added to a width: the greatest offset then stands for NaN */
#define PADDING 8
#define SIGN (1ull << 63)
#define FRACTION ((1ull << 52) - 1)

typedef struct __attribute__((packed)) {
    uint8_t width;
    int8_t decimal_scale;
    int16_t binary_scale;
    double reference;
} BlockHeader;

INLINE uint64_t bits_of(double value) {
    uint64_t bits;
    return memcpy(&bits, &value, sizeof bits), bits;
}

INLINE double double_of(uint64_t bits) {
    double value;
    return memcpy(&value, &bits, sizeof value), value;
}

INLINE Factors factors_in(BlockHeader header) {
    return factors_of(&(Scaling){header.reference, header.binary_scale, header.decimal_scale});
}

/* A header under which each of these is an offset exactly, or else a plain one. */
VECTORISED static BlockHeader fit(const double *values, size_t count) {
    int64_t finest = INT64_MAX, least = INT64_MAX, most = INT64_MIN, missing = 0, odd = 0;
    for (size_t i = 0; i < count; i++) {
        uint64_t bits = bits_of(values[i]), size = bits & ~SIGN;
        int64_t absent = -(int64_t)(bits == bits_of(NAN));
        int64_t rank = bits ^ ((int64_t)bits < 0 ? ~SIGN : 0); /* ordered as the values are */
        uint64_t rest = size & FRACTION ? size & (size - 1) : 0;
        int64_t lowest_bit = bits_of(double_of(size) - double_of(rest));
        missing |= absent;
        odd |= ~absent & -(int64_t)((bits == SIGN) | ((int64_t)size >= (int64_t)bits_of(0x1p900)));
        finest = MIN(finest, lowest_bit | ((absent | -(int64_t)!size) & INT64_MAX));
        least = MIN(least, (rank & ~absent) | (absent & INT64_MAX));
        most = MAX(most, (rank & ~absent) | (absent & INT64_MIN));
    }
    if (least > most) return (BlockHeader){HAS_MISSING};
    if (odd || finest < (int64_t)bits_of(0x1p-900)) return (BlockHeader){PLAIN};
    double unit = finest == INT64_MAX ? 1 : double_of(finest);
    double low = double_of(least < 0 ? least ^ ~SIGN : (uint64_t)least);
    double span = (double_of(most < 0 ? most ^ ~SIGN : (uint64_t)most) - low) / unit + !!missing;
    if (!(span < (double)(1ull << WIDEST_OFFSET))) return (BlockHeader){PLAIN};
    return (BlockHeader){bit_length(span) | (missing & HAS_MISSING), 0, ilogb(unit), low};
}

/* A decimal scale fills every bit of a value. Dividing it out and rounding finds what it scaled. */
static bool unscale(const double *values, size_t count, int decimal_scale, double *unscaled) {
    double decimal = factors_of(&(Scaling){0, 0, decimal_scale}).decimal;
    for (size_t i = 0; i < count; i++) {
        unscaled[i] = isnan(values[i]) ? values[i]
                                       : double_of((bits_of(values[i] / decimal) + 128) & ~255ull);
        if (!isnan(values[i]) && bits_of(unscaled[i] * decimal) != bits_of(values[i])) return false;
    }
    return true;
}

VECTORISED static uint8_t *add_block(const double *values, size_t count, uint8_t *to) {
    static const int8_t decimal_scales[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, -1, -2, -3};
    double unscaled[BLOCK_ROWS];
    BlockHeader header = fit(values, count);
    for (size_t i = 0; header.width % HAS_MISSING > 40 && i < sizeof decimal_scales; i++) {
        if (!unscale(values, count, decimal_scales[i], unscaled)) continue;
        BlockHeader other = fit(unscaled, count);
        if (other.width % HAS_MISSING >= header.width % HAS_MISSING) continue;
        header = other, header.decimal_scale = decimal_scales[i], values = unscaled;
        break;
    }
    unsigned width = header.width % HAS_MISSING;
    if (width == PLAIN) return append(append(to, &header, 1), values, count * sizeof *values);
    BitWriter writer = {append(to, &header, sizeof header), 0, 0};
    double inverse = ldexp(1, -header.binary_scale);
    if (width < 32 && !(header.width & HAS_MISSING)) {
        uint32_t offsets[BLOCK_ROWS + SLACK / 4];
        for (size_t i = 0; i < count; i++)
            offsets[i] = (int32_t)((values[i] - header.reference) * inverse);
        return pack_bits(offsets, count, 0, width, writer.at);
    }
    for (size_t i = 0; width && i < count; i++)
        write_bits(&writer,
                   isnan(values[i]) ? (1ll << width) - 1
                                    : (int64_t)((values[i] - header.reference) * inverse),
                   width);
    return writer.at + (writer.pending_bits > 0);
}

size_t series_capacity(const TileHeader *header) {
    size_t blocks = divide_up(header->rows, BLOCK_ROWS) * header->cells;
    return sizeof *header + blocks * (sizeof(BlockHeader) + BLOCK_ROWS * sizeof(double)) + SLACK;
}

size_t write_series(const uint8_t *floats, uint8_t *tile) {
    TileHeader header;
    double values[BLOCK_ROWS];
    memcpy(&header, floats, sizeof header);
    header.encoding = TILE_SERIES;
    uint8_t *to = append(tile, &header, sizeof header);
    for (size_t cell = 0; cell < header.cells; cell++)
        for (size_t first = 0; first < header.rows; first += BLOCK_ROWS) {
            size_t count = MIN(BLOCK_ROWS, header.rows - first);
            const uint8_t *from = floats + sizeof header + (first * header.cells + cell) * 8;
            if (header.cells == 1)
                memcpy(values, from, 8 * count);
            else
                for (size_t i = 0; i < count; i++)
                    memcpy(values + i, from + i * header.cells * 8, 8);
            to = add_block(values, count, to);
        }
    return (uint8_t *)memset(to, 0, PADDING) + PADDING - tile;
}

VECTORISED static bool take_block(Input *input, size_t count, double *values) {
    BlockHeader header;
    if (input->at < input->end && *input->at == PLAIN)
        return input->at++, take(input, values, count * sizeof *values);
    if (!take(input, &header, sizeof header)) return false;
    unsigned width = header.width % HAS_MISSING;
    const uint8_t *offsets = skip(input, divide_up(count * width, 8));
    if (width > WIDEST_OFFSET || !offsets) return false;
    Factors factors = factors_in(header);
    if (header.width <= WIDEST_IN_LANE && input->end - input->at >= SLACK) {
        uint32_t integers[BLOCK_ROWS + SLACK / 4];
        unpack_bits(offsets, 0, width, count, integers);
        for (size_t i = 0; i < count; i++)
            values[i] = SCALED(&factors, (double)(int32_t)integers[i]);
        return true;
    }
    int64_t absent = header.width & HAS_MISSING ? (1ll << width) - 1 : -1;
    for (size_t i = 0; i < count; i++) {
        int64_t offset = bits_from(offsets, i * width) >> 1 >> (63 - width);
        values[i] = offset == absent ? NAN : SCALED(&factors, (double)offset);
    }
    return true;
}

DecodeResult decode_series(Input *input, const Matrix *out, const Span *spans, size_t rows) {
    double values[BLOCK_ROWS];
    if (input->end - input->at < PADDING) return TILE_DAMAGED;
    input->end -= PADDING;
    for (size_t cell = 0; rows && cell < out->cells; cell++) {
        const Span *span = spans;
        for (size_t first = 0, done = 0; first < rows; first += BLOCK_ROWS) {
            size_t count = MIN(BLOCK_ROWS, rows - first);
            if (!take_block(input, count, values)) return TILE_DAMAGED;
            for (size_t i = 0, now; i < count; i += now, done += now) {
                while (done == (size_t)span->count) span++, done = 0;
                now = MIN(count - i, span->count - done);
                double *to = out->values + (span->first + done) * out->stride + cell;
                for (size_t n = 0; n < now; n++) to[n * out->stride] = values[i + n];
            }
        }
    }
    return DECODED;
}
