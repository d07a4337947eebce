/* Decoding a tile of strips: row by row, with a place kept in each strip. */
#include <math.h>

#include "record.h"
#include "tile_input.h"

typedef struct {
    const uint8_t *cells; /* of each strip */
    Input *records;       /* what is left of each strip */
    size_t count;
} Strips;

static void decode_record(const Record *record, const Factors *factors, unsigned cells,
                          double *out) {
    uint32_t offsets[STRIP_CELLS + SLACK / 4], *next = offsets;
    unpack_bits(record->offsets, 0, record->width, __builtin_popcount(record->present), offsets);
    for (unsigned cell = 0; cell < cells; cell++)
        out[cell] = has_cell(record->present, cell) ? scale_value(factors, record->base + *next++)
                                                    : NAN;
}

#ifdef X86_DISPATCH
static Unpacker unpackers[WIDEST_IN_LANE + 1];

__attribute__((target("avx2"))) static void make_unpackers(void) {
    for (unsigned width = 0; width <= WIDEST_IN_LANE; width++)
        unpackers[width] = unpacker_for(0, width);
}

/* Writes all 16 values, however few cells the record has. */
__attribute__((target("avx2"))) static inline void
decode_sixteen(const Record *record, const Factors *factors, double *out) {
    __m256d base = _mm256_set1_pd(record->base);
    for (unsigned half = 0; half < 2; half++, out += 8) {
        __m256i offsets = unpack_eight(unpackers + record->width,
                                       record->offsets + half * record->width);
        __m256d low = _mm256_cvtepi32_pd(_mm256_castsi256_si128(offsets));
        __m256d high = _mm256_cvtepi32_pd(_mm256_extracti128_si256(offsets, 1));
        _mm256_storeu_pd(out, SCALED(factors, low + base));
        _mm256_storeu_pd(out + 4, SCALED(factors, high + base));
    }
}

__attribute__((target("avx2"))) static inline void
decode_sixteen_floats(const Record *record, const Factors *factors, double *out) {
    for (unsigned half = 0; half < 2; half++, out += 8) {
        __m256i offsets = unpack_eight(unpackers + record->width,
                                       record->offsets + half * record->width);
        __m256 floats = (__m256)_mm256_add_epi32(offsets, _mm256_set1_epi32(record->base));
        _mm256_storeu_pd(out, _mm256_cvtps_pd(_mm256_castps256_ps128(floats)));
        _mm256_storeu_pd(out + 4, _mm256_cvtps_pd(_mm256_extractf128_ps(floats, 1)));
    }
}
#endif

typedef void (*WideDecoder)(const Record *record, const Factors *factors, double *out);

INLINE bool decode_row_with(WideDecoder wide, Strips strips, Factors factors, double *out,
                            const double *end) {
    for (size_t i = 0; i < strips.count; i++) {
        Input *input = strips.records + i;
        unsigned cells = strips.cells[i];
        __builtin_prefetch(input->at + 128);
        Record record = parse_record(input->at, cells);
        if (record.end > input->end || record.width > 32) return false;
        input->at = record.end;
        if (wide && record.present == first_cells(cells) && record.width <= WIDEST_IN_LANE &&
            end - out >= STRIP_CELLS) {
            wide(&record, &factors, out);
        } else { /* Copies, so that the usual case keeps the originals in registers. */
            Record rare = record;
            Factors same = factors;
            decode_record(&rare, &same, cells, out);
        }
        out += cells;
    }
    return true;
}

#ifdef X86_DISPATCH
__attribute__((target("avx2"))) static bool decode_row_avx2(Strips strips, Factors factors,
                                                            double *out, const double *end) {
    if (are_floats(&factors))
        return decode_row_with(decode_sixteen_floats, strips, factors, out, end);
    return decode_row_with(decode_sixteen, strips, factors, out, end);
}
#endif

/* May spoil the values up to `end`. */
static bool decode_row(Strips strips, Factors factors, double *out, const double *end) {
#ifdef X86_DISPATCH
    if (__builtin_cpu_supports("avx2")) return decode_row_avx2(strips, factors, out, end);
#endif
    return decode_row_with(NULL, strips, factors, out, end);
}

void strips_init(void) {
#ifdef X86_DISPATCH
    if (__builtin_cpu_supports("avx2")) make_unpackers();
#endif
}

/* Finds the scalings and the strips of a part with this many rows. */
static bool open_part(Input *input, uint32_t rows, Input *scalings, Strips strips) {
    const uint8_t *lengths = skip(input, strips.count * sizeof(uint32_t));
    RowHeader header;
    Scaling scaling;
    if (!lengths) return false;
    *scalings = *input;
    while (rows--)
        if (!take_scaling(input, &header, &scaling)) return false;
    for (size_t i = 0; i < strips.count; i++) {
        strips.records[i].at = skip(input, load_little(lengths + i * sizeof(uint32_t), 4));
        strips.records[i].end = input->at;
        if (!strips.records[i].at) return false;
    }
    return true;
}

static bool decode_parts(Input *input, Strips strips, const Matrix *out, const Span *span,
                         size_t rows) {
    int64_t done = 0; /* rows of the span */
    for (uint32_t part; rows; rows -= part) {
        Input scalings;
        if (!take(input, &part, sizeof part) || part > rows ||
            !open_part(input, part, &scalings, strips))
            return false;
        for (uint32_t i = 0; i < part; i++, done++) {
            RowHeader header;
            Scaling scaling;
            while (done == span->count) span++, done = 0;
            double *row = out->values + (span->first + done) * out->stride;
            size_t own = out->stride == out->cells ? span->count - done : 1; /* rows to spoil */
            if (!take_scaling(&scalings, &header, &scaling) ||
                !decode_row(strips, factors_of(&scaling), row, row + own * out->cells))
                return false;
        }
        for (size_t i = 0; i < strips.count; i++)
            if (strips.records[i].at != strips.records[i].end) return false;
    }
    return true;
}

DecodeResult decode_strips(Input *input, const Matrix *out, const Span *spans, size_t rows) {
    uint32_t count;
    if (input->end - input->at < STRIPS_PADDING) return TILE_DAMAGED;
    input->end -= STRIPS_PADDING;
    if (!take(input, &count, sizeof count)) return TILE_DAMAGED;
    Strips strips = {skip(input, count), NULL, count};
    if (!strips.cells) return TILE_DAMAGED;
    size_t cells = 0;
    for (size_t i = 0; i < count; cells += strips.cells[i++])
        if (strips.cells[i] > STRIP_CELLS) return TILE_DAMAGED;
    if (cells != out->cells) return TILE_DAMAGED;

    if (!(strips.records = malloc(count * sizeof(Input) + 1))) return DECODE_NO_MEMORY;
    bool valid = decode_parts(input, strips, out, spans, rows);
    free(strips.records);
    return valid ? DECODED : TILE_DAMAGED;
}
