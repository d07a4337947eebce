/* Cutting 32 rows at once with AVX-512. Each row's block is unpacked into samples, and those are
 * transposed so that a vector has one cell of every row. Undoing the prediction, which is a chain
 * along the cells, and finding each record's base and width then take one instruction for all.
 * The records passed their checksums and were decoded when sealed, so only bounds are checked. */
#include "common/ccsds_wide.h"
#include "sheet_cut.h"

#ifdef X86_DISPATCH
#define MOST_LOW_BITS 13

/* For a width and a first bit: how to bring each sample's low bits to the top of its lane. */
static struct {
    uint8_t picks[64], shifts[64];
} __attribute__((aligned(64))) low_unpackers[MOST_LOW_BITS + 1][8];

__attribute__((constructor)) static void make_low_unpackers(void) {
    for (unsigned width = 0; width <= MOST_LOW_BITS; width++)
        for (unsigned phase = 0; phase < 8; phase++)
            for (unsigned byte = 0; byte < 64; byte++) {
                unsigned four = phase + byte / 8 * 4 * width; /* where its word's samples start */
                unsigned top = 64 - four % 8 - byte % 8 / 2 * width;
                low_unpackers[width][phase].picks[byte] = four / 8 + 7 - byte % 8;
                low_unpackers[width][phase].shifts[byte] = (top - 16 + byte % 2 * 8) % 64;
            }
}

typedef struct {
    __m512i samples[BATCH_ROWS]; /* by row */
    __m512i values[WIDE_BLOCK];  /* by cell */
    uint16_t last[BATCH_ROWS];
    uint8_t ends[BATCH_ROWS][128]
        __attribute__((aligned(64))); /* of unary codes, from byte 32 on */
    const uint8_t *data[BATCH_ROWS];
    uint32_t bit[BATCH_ROWS], limit[BATCH_ROWS];
    uint8_t zero_blocks[BATCH_ROWS];
    uint32_t in_runs; /* a bit for each row that is owed zero blocks */
} Rows;

WIDE static bool take_unusual(Rows *rows, unsigned row, const CcsdsOptions *options,
                              unsigned block) {
    uint32_t samples[WIDE_BLOCK + SLACK / 4];
    uint16_t *last = rows->last + row;
    CcsdsState state = {rows->bit[row], *last, 0, block};
    if (!ccsds_take_samples(options, &state, rows->data[row], rows->limit[row] / 8, samples))
        return false;
    rows->bit[row] = state.bit, rows->zero_blocks[row] = state.zero_blocks,
    *last = state.last_value;
    rows->in_runs |= (uint32_t)(state.zero_blocks > 0) << row;
    rows->samples[row] = _mm512_inserti64x4(
        _mm512_castsi256_si512(_mm512_cvtepi32_epi16(_mm512_loadu_si512(samples))),
        _mm512_cvtepi32_epi16(_mm512_loadu_si512(samples + 16)), 1);
    return true;
}

#define EACH_ROW(row, set) \
    for (uint32_t left = set, row; row = _tzcnt_u32(left), left; left &= left - 1)

/* Two short loops, since the processor overlaps their turns far better than those of a long one. */
WIDE INLINE bool take_samples(Rows *rows, uint32_t all, const CcsdsOptions *options,
                              unsigned block) {
    const unsigned option_bits = options->option_bits, splits = block ? split_options(options) : 0;
    const __m512i numbers = _mm512_add_epi8(byte_numbers(), _mm512_set1_epi8(1));
    const __m512i later = _mm512_add_epi8(numbers, _mm512_set1_epi8(64)),
                  none = _mm512_set1_epi8(-1);
    uint32_t coded = all & ~rows->in_runs, unusual = 0;
    EACH_ROW(row, rows->in_runs) {
        rows->samples[row] = _mm512_setzero_si512();
        rows->in_runs ^= (uint32_t)!--rows->zero_blocks[row] << row;
    }
    /* Each block is taken for a split one, and the ends of its unary codes are listed. */
    EACH_ROW(row, coded) {
        unsigned start = rows->bit[row] + option_bits;
        __m128i reversed = reversed_bits(rows->data[row] + start / 8);
        uint64_t first = reversed[0] & -1ull << start % 8;
        uint8_t *ends = rows->ends[row] + 32;
        ends[-1] = start % 8;
        _mm256_storeu_si256((__m256i *)ends, _mm512_castsi512_si256(_mm512_mask_compress_epi8(
                                                 numbers, first, numbers)));
        _mm256_storeu_si256((__m256i *)(ends + __builtin_popcountll(first)), _mm512_castsi512_si256(
                                _mm512_mask_compress_epi8(none, reversed[1], later)));
    }
    EACH_ROW(row, coded) {
        const uint8_t *ends = rows->ends[row] + 32, *data = rows->data[row];
        unsigned bit = rows->bit[row], low_bits = (bits_from(data, bit) >> (64 - option_bits)) - 1;
        unsigned lows = ((bit + option_bits) & ~7u) + ends[31], stop = lows + WIDE_BLOCK * low_bits;
        if (__builtin_expect(low_bits >= splits || ends[31] > 128 || stop > rows->limit[row], 0)) {
            unusual |= 1u << row;
            continue;
        }
        rows->bit[row] = stop;
        __m256i before = _mm256_loadu_si256((const __m256i *)(ends - 1));
        __m256i highs = _mm256_add_epi8(_mm256_loadu_si256((const __m256i *)ends), ~before);
        const __m512i *unpacker = (const __m512i *)&low_unpackers[low_bits][lows % 8];
        __m512i words = _mm512_permutexvar_epi8(unpacker[0], _mm512_loadu_si512(data + lows / 8));
        rows->samples[row] = _mm512_shldv_epi16(_mm512_cvtepu8_epi16(highs),
                                                _mm512_multishift_epi64_epi8(unpacker[1], words),
                                                _mm512_set1_epi16(low_bits));
    }
    EACH_ROW(row, unusual) if (!take_unusual(rows, row, options, block)) return false;
    return true;
}

/* Within each 128-bit lane. */
WIDE INLINE void transpose_eights(__m512i *eight) {
#pragma GCC unroll 3
    for (unsigned round = 0; round < 3; round++) {
        __m512i next[8];
#pragma GCC unroll 4
        for (unsigned i = 0; i < 4; i++) {
            next[2 * i] = _mm512_unpacklo_epi16(eight[i], eight[i + 4]);
            next[2 * i + 1] = _mm512_unpackhi_epi16(eight[i], eight[i + 4]);
        }
#pragma GCC unroll 8
        for (unsigned i = 0; i < 8; i++) eight[i] = next[i];
    }
}

/* Fills the values of at least the first `cells` cells. */
WIDE INLINE void undo_prediction(Rows *rows, unsigned bits, size_t cells) {
    __m512i value = _mm512_loadu_si512(rows->last), largest = _mm512_set1_epi16((1 << bits) - 1);
    for (size_t first = 0; first < cells; first += 8) {
        __m512i eight[8];
#pragma GCC unroll 8
        for (unsigned row = 0; row < 8; row++) {
            const __m128i *own = (const __m128i *)(rows->samples + row) + first / 8;
            __m512i four = _mm512_inserti32x4(_mm512_castsi128_si512(own[0]), own[32], 1);
            eight[row] = _mm512_inserti32x4(_mm512_inserti32x4(four, own[64], 2), own[96], 3);
        }
        transpose_eights(eight);
#pragma GCC unroll 8
        for (unsigned cell = 0; cell < 8; cell++) {
            /* A step that would have no room on one side counts from that end of the range. */
            __m512i sample = eight[cell], size = _mm512_avg_epu16(sample, _mm512_setzero_si512());
            __mmask32 down = _mm512_test_epi16_mask(sample, _mm512_set1_epi16(1));
            __mmask32 low = _mm512_cmplt_epu16_mask(value, size);
            __mmask32 high = _mm512_cmpgt_epu16_mask(value, _mm512_sub_epi16(largest, size));
            value = _mm512_mask_sub_epi16(_mm512_add_epi16(value, size), down, value, size);
            value = _mm512_mask_sub_epi16(_mm512_mask_mov_epi16(value, low, sample), high, largest,
                                          sample);
            rows->values[first + cell] = value;
        }
    }
    _mm512_storeu_si512(rows->last, value);
}

WIDE INLINE __m512i bit_lengths(__m512i words) {
    __m512i even = _mm512_lzcnt_epi32(words & _mm512_set1_epi32(0xFFFF));
    __m512i odd = _mm512_lzcnt_epi32(_mm512_srli_epi32(words, 16));
    return _mm512_sub_epi16(_mm512_set1_epi16(32), even | _mm512_slli_epi32(odd, 16));
}

/* Each 128-bit lane has eight values at the tops of its words, the first in the highest. */
WIDE INLINE __m512i close_up(__m512i values, __m512i widths32, __m512i widths64) {
    __m512i twice = _mm512_add_epi64(widths64, widths64), four = _mm512_add_epi64(twice, twice);
    values = (values & _mm512_set1_epi32(0xFFFF0000)) |
             _mm512_srlv_epi32(_mm512_slli_epi32(values, 16), widths32);
    values = (values & _mm512_set1_epi64(0xFFFFFFFF00000000)) |
             _mm512_srlv_epi64(_mm512_slli_epi64(values, 32), twice);
    __m512i lower = _mm512_unpacklo_epi64(values, values);
    values = _mm512_mask_sllv_epi64(values | _mm512_srlv_epi64(lower, four), 0x55, lower,
                                    _mm512_sub_epi64(_mm512_set1_epi64(64), four));
    return _mm512_shuffle_epi8(values,
                               _mm512_set4_epi32(0x00010203, 0x04050607, 0x08090A0B, 0x0C0D0E0F));
}

/* A record for each of `count` rows, of the `wanted` among 16 cells. */
WIDE INLINE uint8_t *write_records(const __m512i *values, CellSet wanted, size_t count,
                                   uint8_t *to) {
    const __m512i *chosen[STRIP_CELLS];
    __m512i base = _mm512_set1_epi16(-1), most = _mm512_setzero_si512(), packed[2][8];
    unsigned cells = 0;
    for (unsigned left = wanted; left; cells++) {
        unsigned cell = _lzcnt_u32(left) - 16;
        left ^= 0x8000 >> cell;
        chosen[cells] = values + cell;
        base = _mm512_min_epu16(base, values[cell]), most = _mm512_max_epu16(most, values[cell]);
    }
    __m512i width = bit_lengths(_mm512_sub_epi16(most, base)),
            rounded = base & _mm512_set1_epi16(0xFF00);
    __m512i beyond = _mm512_srlv_epi16(_mm512_sub_epi16(most, rounded), width);
    __mmask32 fine = _mm512_test_epi16_mask(beyond, beyond); /* The base needs its low byte. */
    base = _mm512_mask_mov_epi16(rounded, fine, base);
    __m512i spare = _mm512_sub_epi16(_mm512_set1_epi16(16), width);
    for (unsigned half = 0; half < (cells + 7) / 8; half++) {
        __m512i eight[8];
#pragma GCC unroll 8
        for (unsigned i = 0; i < 8; i++) {
            unsigned cell = 8 * half + i;
            __m512i own = cell < cells ? *chosen[cell] : base;
            eight[7 - i] = _mm512_sllv_epi16(_mm512_sub_epi16(own, base), spare);
        }
        transpose_eights(eight);
#pragma GCC unroll 8
        for (unsigned row = 0; row < 8; row++) {
            __m512i widths = _mm512_shuffle_epi8(width, _mm512_set1_epi32(0x80808000 + 2 * row));
            packed[half][row] = close_up(eight[row], widths, _mm512_srli_epi64(widths, 32));
        }
    }
    if (cells <= 8) memcpy(packed[1], packed[0], sizeof packed[0]); /* written, then written over */

    uint16_t firsts[BATCH_ROWS], bases[BATCH_ROWS], starts[BATCH_ROWS], seconds[BATCH_ROWS],
        ends[BATCH_ROWS];
    __m512i start = _mm512_mask_mov_epi16(_mm512_set1_epi16(2), fine, _mm512_set1_epi16(3));
    __m512i bits =
        _mm512_add_epi16(_mm512_mullo_epi16(width, _mm512_set1_epi16(cells)), _mm512_set1_epi16(7));
    _mm512_storeu_si512(
        firsts, _mm512_mask_add_epi16(width, fine, width, _mm512_set1_epi16(SHORT_BASE << 6)));
    _mm512_storeu_si512(bases, _mm512_mask_mov_epi16(_mm512_srli_epi16(base, 8), fine, base));
    _mm512_storeu_si512(starts, start);
    _mm512_storeu_si512(seconds, _mm512_add_epi16(start, width));
    _mm512_storeu_si512(ends, _mm512_add_epi16(start, _mm512_srli_epi16(bits, 3)));
    for (size_t row = 0; row < count; to += ends[row++]) {
        const __m128i *own = (const __m128i *)(packed[0] + row % 8) + row / 8;
        *to = firsts[row];
        memcpy(to + 1, bases + row, 2);
        memcpy(to + starts[row], own, 16);
        memcpy(to + seconds[row], own + 32, 16);
    }
    return to;
}

WIDE bool cut_batch_of_rows(PieceCut *cut, size_t first, size_t count) {
    const CcsdsOptions options = cut->decoder->ccsds;
    uint32_t all = _bzhi_u32(-1, count), in_runs = 0;
    Rows rows;
    for (size_t row = 0; row < count; row++) {
        Bytes record = cut->records[cut->rows[first + row]];
        CcsdsState state = take_state(record.at, 0, options.bits, 0);
        rows.data[row] = record.at, rows.limit[row] = 8 * record.length, rows.bit[row] = state.bit;
        rows.zero_blocks[row] = state.zero_blocks, rows.last[row] = state.last_value;
        in_runs |= (uint32_t)(state.zero_blocks > 0) << row;
    }
    for (size_t row = count; row < BATCH_ROWS; row++)
        rows.samples[row] = _mm512_setzero_si512(), rows.last[row] = 0;
    rows.in_runs = in_runs;

    unsigned block = cut->decoder->block;
    for (size_t cell = 0, n = 0; cell < cut->needed; cell += WIDE_BLOCK) {
        if (!take_samples(&rows, all, &options, block)) return false;
        undo_prediction(&rows, options.bits, MIN(WIDE_BLOCK, cut->needed - cell));
        if (++block == options.interval) block = 0;
        for (; n < cut->count && cut->places[n] < cell + WIDE_BLOCK; n++) {
            const __m512i *values = rows.values + (cut->places[n] - cell);
            if (!cut->integers) {
                cut->ends[n] = write_records(values, cut->wanted[n], count, cut->ends[n]);
                continue;
            }
            uint32_t *to = cut->integers + n * CUT_ROWS + first;
            _mm512_storeu_si512(to, _mm512_cvtepu16_epi32(_mm512_castsi512_si256(*values)));
            _mm512_storeu_si512(to + 16,
                                _mm512_cvtepu16_epi32(_mm512_extracti64x4_epi64(*values, 1)));
        }
    }
    return true;
}
#endif
