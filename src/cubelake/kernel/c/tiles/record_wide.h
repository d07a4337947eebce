/* Writing a record with AVX-512, where no cell is missing. */
#pragma once

#include "record.h"

#ifdef X86_DISPATCH
#define WIDEST_WIDE_RECORD 24 /* bits of the integers, so that a base takes at most 3 bytes */

/* For each width: where each pair of offsets starts in its first byte, and from which byte of
 * which pair each byte of the record's offsets comes. */
typedef struct {
    uint64_t phases[8];
    uint8_t picks[64];
} __attribute__((aligned(64))) PairPacking;

extern PairPacking pair_packings[WIDEST_BY_PAIRS + 1];

/* It writes 64 bytes, whatever the width. */
WIDE INLINE void pack_sixteen(__m512i offsets, unsigned width, uint8_t *to) {
    const PairPacking *packing = pair_packings + width;
    __m512i widths = _mm512_set1_epi64(width), left = _mm512_load_si512(packing->phases);
    __m512i pairs = _mm512_sllv_epi64(offsets & _mm512_set1_epi64(UINT32_MAX), widths) |
                    _mm512_srli_epi64(offsets, 32);
    left = _mm512_sub_epi64(_mm512_set1_epi64(64), left);
    __m512i words = _mm512_sllv_epi64(pairs, left - widths - widths) |
                    _mm512_sllv_epi64(_mm512_alignr_epi64(pairs, pairs, 7), left);
    _mm512_storeu_si512(to, _mm512_permutexvar_epi8(_mm512_load_si512(packing->picks), words));
}

WIDE INLINE uint8_t *write_wide_record(const uint32_t *integers, CellSet wanted, uint8_t *to) {
    __mmask16 lanes = _mm256_test_epi16_mask(
        _mm256_set1_epi16(wanted), _mm256_setr_epi16(INT16_MIN, 16384, 8192, 4096, 2048, 1024, 512,
                                                     256, 128, 64, 32, 16, 8, 4, 2, 1));
    __m512i values = _mm512_loadu_si512(integers), ones = _mm512_set1_epi32(-1);
    /* One search finds the least value and the least of the complements. */
    __m512i lows = _mm512_mask_mov_epi32(ones, lanes, values);
    __m512i highs = _mm512_mask_xor_epi32(ones, lanes, values, ones);
    __m512i both =
        _mm512_min_epu32(_mm512_unpacklo_epi32(lows, highs), _mm512_unpackhi_epi32(lows, highs));
    __m256i half =
        _mm256_min_epu32(_mm512_castsi512_si256(both), _mm512_extracti64x4_epi64(both, 1));
    __m128i quarter =
        _mm_min_epu32(_mm256_castsi256_si128(half), _mm256_extracti128_si256(half, 1));
    uint64_t found = _mm_min_epu32(quarter, _mm_unpackhi_epi64(quarter, quarter))[0];
    uint32_t base = found, most = ~(found >> 32);

    unsigned width = 32 - _lzcnt_u32(most - base);
    width = MAX(width, NARROWEST_BY_PAIRS * (width > 0));
    unsigned coarse = !((most - (base & 0xFF00)) >> width | base >> 16);
    unsigned form = 1 - coarse + (base >> 16 > 0), stored = base >> 8 * coarse;
    memcpy(to, &(uint32_t){stored << 8 | form << 6 | width}, 4);
    to += 2 + form;

    __m512i offsets = _mm512_sub_epi32(values, _mm512_set1_epi32(stored << 8 * coarse));
    pack_sixteen(_mm512_maskz_compress_epi32(lanes, offsets), width, to);
    return to + (__builtin_popcount(wanted) * width + 7) / 8;
}
#endif
