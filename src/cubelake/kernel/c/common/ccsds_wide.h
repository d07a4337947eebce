/* The usual CCSDS block with AVX-512: 32 predicted samples, each split into a unary high part
 * and plain low bits. Any other block goes to ccsds_decode_narrow(). */
#pragma once

#include "bitpack.h"
#include "ccsds.h"

#ifdef X86_DISPATCH
INLINE bool suits_wide(const CcsdsOptions *options) {
    return options->block_size == USUAL_BLOCK && options->predicted &&
           options->bits <= WIDEST_IN_LANE;
}

WIDE INLINE __m512i lane_numbers(void) {
    return _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}

WIDE INLINE __m512i byte_numbers(void) {
    return _mm512_add_epi8(_mm512_mullo_epi32(lane_numbers(), _mm512_set1_epi32(0x04040404)),
                           _mm512_set1_epi32(0x03020100));
}

/* Takes 16 samples for plain steps from `*last` and sums them. Then each that had no room to be
 * one, from the left, is put right with all that follow it. False if a sample is too large. */
WIDE INLINE bool add_sixteen_steps(__m512i samples, __m512i largest, __m512i *last, uint32_t *out) {
    __m512i zero = _mm512_setzero_si512();
    __m512i steps =
        _mm512_srli_epi32(samples, 1) ^ _mm512_srai_epi32(_mm512_slli_epi32(samples, 31), 31);
    __m512i sums = _mm512_add_epi32(steps, _mm512_slli_epi64(steps, 32));
    sums = _mm512_add_epi32(sums, _mm512_maskz_shuffle_epi32(0xCCCC, sums, 0x55));
    __m512i quarters = _mm512_shuffle_epi32(sums, 0xFF);
    __m512i earlier = _mm512_add_epi32(_mm512_alignr_epi32(quarters, zero, 12),
                                       _mm512_alignr_epi32(quarters, zero, 8));
    earlier = _mm512_add_epi32(earlier, _mm512_alignr_epi32(quarters, zero, 4));
    __m512i values = _mm512_add_epi32(_mm512_add_epi32(sums, *last), earlier);
    for (__mmask16 unchecked = 0xFFFF;;) {
        __m512i before = _mm512_sub_epi32(values, steps);
        __m512i room = _mm512_min_epu32(before, _mm512_sub_epi32(largest, before));
        unsigned wrong =
            _mm512_mask_cmpgt_epu32_mask(unchecked, samples, _mm512_add_epi32(room, room));
        if (__builtin_expect(!wrong, 1)) break;
        if (_mm512_cmpgt_epu32_mask(samples, largest)) return false;
        __m512i right = _mm512_mask_sub_epi32(samples, _mm512_cmpneq_epu32_mask(room, before),
                                              largest, samples);
        __m512i error = _mm512_permutexvar_epi32(_mm512_set1_epi32(__builtin_ctz(wrong)),
                                                 _mm512_sub_epi32(right, values));
        values = _mm512_mask_add_epi32(values, wrong | -wrong, values, error);
        unchecked = wrong ^ -wrong;
    }
    _mm512_storeu_si512(out, values);
    *last = _mm512_permutexvar_epi32(_mm512_set1_epi32(15), values);
    return true;
}

/* 16 bytes, in which the first bit of the stream is the lowest. */
WIDE INLINE __m128i reversed_bits(const uint8_t *data) {
    return _mm_gf2p8affine_epi64_epi8(_mm_loadu_si128((const __m128i *)data),
                                      _mm_set1_epi64x(0x8040201008040201), 0);
}

/* Where the parts of a split block lie. */
typedef struct {
    uint64_t first, second; /* the unary codes end at their set bits, from the lowest on */
    unsigned first_bits, in_first;
    unsigned low_bits;
    uint64_t lows, stop;
} Split;

/* False for a block of another kind, or with unary codes of over 120 bits. */
WIDE INLINE bool find_split(const uint8_t *data, uint64_t bit, unsigned option_bits,
                            unsigned options, Split *split) {
    split->low_bits = (bits_from(data, bit) >> (64 - option_bits)) - 1;
    if (split->low_bits >= options) return false;
    uint64_t start = bit + option_bits;
    __m128i reversed = reversed_bits(data + start / 8);
    split->first = (uint64_t)reversed[0] >> start % 8, split->second = reversed[1];
    split->first_bits = 64 - start % 8, split->in_first = __builtin_popcountll(split->first);
    uint64_t in_first = _pdep_u64(1u << 31, split->first);
    uint64_t in_second = _pdep_u64((1ull << 31) >> split->in_first % 64, split->second);
    uint64_t last = in_first | in_second;
    split->lows = start + 1 + _tzcnt_u64(last) + (split->first_bits & -(split->in_first < 32));
    split->stop = split->lows + USUAL_BLOCK * split->low_bits;
    return last;
}

INLINE unsigned split_options(const CcsdsOptions *options) {
    return MIN((1u << options->option_bits) - 2, options->bits);
}

/* False, with nothing changed but `out`, for a block that is not a usual one. */
WIDE INLINE bool take_wide_block(const CcsdsOptions *options, const uint8_t *data, uint64_t limit,
                                 uint64_t *bit, __m512i *last, uint32_t *out) {
    Split split;
    if (!find_split(data, *bit, options->option_bits, split_options(options), &split) ||
        split.stop > limit)
        return false;
    __m512i numbers = _mm512_add_epi8(byte_numbers(), _mm512_set1_epi8(1));
    __m512i later = _mm512_add_epi8(numbers, _mm512_set1_epi8(split.first_bits));
    __m512i ends = _mm512_mask_expand_epi8(_mm512_mask_compress_epi8(numbers, split.first, numbers),
                                           ~_bzhi_u64(-1, split.in_first),
                                           _mm512_mask_compress_epi8(later, split.second, later));
    __m512i before =
        _mm512_maskz_permutexvar_epi8(~1ull, _mm512_sub_epi8(numbers, _mm512_set1_epi8(2)), ends);
    __m512i highs = _mm512_sub_epi8(_mm512_sub_epi8(ends, _mm512_set1_epi8(1)), before);

    __m512i width = _mm512_set1_epi32(split.low_bits),
            largest = _mm512_set1_epi32((1u << options->bits) - 1);
    __m512i starts = _mm512_add_epi32(_mm512_mullo_epi16(lane_numbers(), width),
                                      _mm512_set1_epi32(split.lows % 8));
    __m512i firsts = _mm512_shuffle_epi8(_mm512_srli_epi32(starts, 3),
                                         _mm512_set4_epi32(0x0C0C0C0C, 0x08080808, 0x04040404, 0));
    __m512i picks = _mm512_add_epi32(firsts, _mm512_set1_epi32(0x00010203));
    __m512i phases = starts & _mm512_set1_epi32(7), value = *last;
#pragma GCC unroll 2
    for (unsigned half = 0; half < 2; half++) {
        __m512i bytes = _mm512_loadu_si512(data + split.lows / 8 + 2 * split.low_bits * half);
        __m512i low = _mm512_sllv_epi32(_mm512_permutexvar_epi8(picks, bytes), phases);
        __m512i high = _mm512_cvtepu8_epi32(half ? _mm512_extracti32x4_epi32(highs, 1)
                                                 : _mm512_castsi512_si128(highs));
        if (!add_sixteen_steps(_mm512_shldv_epi32(high, low, width), largest, &value,
                               out + 16 * half))
            return false;
    }
    *bit = split.stop, *last = value;
    return true;
}

/* As ccsds_decode(), for options that suit. */
WIDE INLINE bool ccsds_decode_wide(const CcsdsOptions *options, CcsdsState *state,
                                   const uint8_t *data, size_t length, size_t blocks,
                                   uint32_t *out) {
    __m512i last = _mm512_set1_epi32(state->last_value);
    uint64_t bit = state->bit;
    unsigned block = state->block, zero_blocks = state->zero_blocks;
    if (bit > 8 * length) return false;
    for (; blocks--; out += USUAL_BLOCK) {
        if (zero_blocks) {
            _mm512_storeu_si512(out, last), _mm512_storeu_si512(out + 16, last);
            zero_blocks--;
        } else if (!block || !take_wide_block(options, data, 8 * length, &bit, &last, out)) {
            CcsdsState own = {bit, _mm512_cvtsi512_si32(last), 0, block};
            if (!ccsds_decode_narrow(options, &own, data, length, 1, out)) return false;
            bit = own.bit, zero_blocks = own.zero_blocks, last = _mm512_set1_epi32(own.last_value);
        }
        if (++block == options->interval) block = 0;
    }
    *state = (CcsdsState){bit, _mm512_cvtsi512_si32(last), zero_blocks, block};
    return true;
}
#endif
