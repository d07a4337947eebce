/* Encodes predicted CCSDS blocks of 32 values with AVX2. */
#pragma once

#include "ccsds_write_block.h"

#ifdef X86_DISPATCH
#define BLOCKS_AT_A_TIME 16
#define WIDEST_USUAL 27 /* a block's samples then add up within 32 bits */

typedef uint32_t Eight __attribute__((vector_size(32)));
typedef uint64_t Four __attribute__((vector_size(32)));

typedef struct {
    Eight samples[4];
    uint32_t sum;
    uint32_t fewest_bits;   /* the best number of low bits is this, or one or two more */
    uint32_t quotient_sums; /* a byte for each of those three */
} UsualBlock;

INLINE bool are_usual(const CcsdsOptions *options) {
    return options->block_size == USUAL_BLOCK && options->predicted && options->option_bits >= 3 &&
           options->bits <= WIDEST_USUAL;
}

INLINE AVX2 uint32_t sum_of(Eight lanes) {
    __m128i sums = _mm_add_epi32(_mm256_castsi256_si128((__m256i)lanes),
                                 _mm256_extracti128_si256((__m256i)lanes, 1));
    sums = _mm_add_epi32(sums, _mm_shuffle_epi32(sums, 0x4E));
    return _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_shuffle_epi32(sums, 0xB1)));
}

INLINE AVX2 Eight smaller(Eight a, Eight b) { return (Eight)_mm256_min_epu32((__m256i)a, (__m256i)b); }

/* As `sample_of`, whose two cases are the smaller of the two. */
INLINE AVX2 Eight samples_of(Eight values, Eight before, uint32_t largest) {
    values &= largest, before &= largest;
    __m256i steps = (__m256i)(values - before);
    Eight distance = (Eight)_mm256_abs_epi32(steps), room = smaller(before, largest - before);
    return distance + smaller(room, distance + (Eight)_mm256_srai_epi32(steps, 31));
}

INLINE AVX2 void find_samples(const uint32_t *values, uint32_t last, uint32_t largest,
                              UsualBlock *block) {
    Eight sums = {0};
    for (unsigned i = 0; i < 4; i++) {
        __m256i own = _mm256_loadu_si256((const __m256i *)(values + 8 * i)), before;
        if (i) {
            before = _mm256_loadu_si256((const __m256i *)(values + 8 * i - 1));
        } else {
            before = _mm256_permutevar8x32_epi32(own, _mm256_setr_epi32(0, 0, 1, 2, 3, 4, 5, 6));
            before = _mm256_blend_epi32(before, _mm256_set1_epi32(last), 1);
        }
        sums += block->samples[i] = samples_of((Eight)own, (Eight)before, largest);
    }
    block->sum = sum_of(sums);
}

/* One more low bit costs 32 bits, and saves half of the quotients' sum, give or take 16. So the best
 * number is within one of the logarithm of the mean, and there the quotients add up to under 128. */
INLINE AVX2 void sum_quotients(UsualBlock *block) {
    unsigned fewest = block->fewest_bits = bit_length(block->sum >> 7);
    Eight sums = {0};
    for (unsigned i = 0; i < 4; i++) {
        Eight quotients = block->samples[i] >> fewest;
        sums += quotients + (quotients >> 1 << 8) + (quotients >> 2 << 16);
    }
    block->quotient_sums = sum_of(sums);
}

/* As `choose_split`, but for its limit on the low bits. */
INLINE unsigned best_low_bits(const UsualBlock *block, unsigned last) {
    uint32_t sums = block->quotient_sums, savings = sums - (sums >> 8);
    unsigned first = savings & 255, second = savings >> 8 & 255;
    unsigned lowest = block->fewest_bits + (first > USUAL_BLOCK) + (second > USUAL_BLOCK);
    unsigned highest = block->fewest_bits + (first >= USUAL_BLOCK) + (second >= USUAL_BLOCK);
    return MIN(MAX(last, lowest), highest);
}

INLINE AVX2 Four widened_half(Eight lanes, bool upper) {
    __m256i whole = (__m256i)lanes;
    return (Four)_mm256_cvtepu32_epi64(upper ? _mm256_extracti128_si256(whole, 1)
                                             : _mm256_castsi256_si128(whole));
}

/* Joins the unary codes of each four samples in a lane, and writes them eight at a time. */
INLINE AVX2 void write_quotients(BitWriter *writer, const Eight *samples, unsigned low_bits) {
    __m256i quotients[4];
    for (unsigned i = 0; i < 4; i++) quotients[i] = (__m256i)(samples[i] >> low_bits);
    Eight lengths = 0x01010101 + (Eight)_mm256_packus_epi16(
                                     _mm256_packus_epi32(quotients[0], quotients[1]),
                                     _mm256_packus_epi32(quotients[2], quotients[3]));
    lengths += lengths >> 8; /* from each code to the end of its four */
    lengths += lengths >> 16;
    Eight total = lengths & 255, one = (Eight){0} + 1;
    if (__builtin_expect(_mm256_movemask_epi8((__m256i)(total > LONGEST_WRITE / 2)), 0)) {
        for (unsigned i = 0; i < USUAL_BLOCK; i++) write_unary(writer, samples[i / 8][i % 8] >> low_bits);
        return;
    }
    Eight codes = one | one << (lengths >> 24) | one << (lengths >> 16 & 255) | one << (lengths >> 8 & 255);
    Four later = widened_half(total, true), widths = widened_half(total, false) + later;
    Four words = widened_half(codes, false) << later | widened_half(codes, true);
    for (unsigned i = 0; i < 4; i++) write_bits(writer, words[i], widths[i]);
}

INLINE AVX2 Four joined_pairs(Eight lanes, unsigned width) {
    return ((Four)lanes & UINT32_MAX) << width | (Four)lanes >> 32;
}

INLINE AVX2 void write_remainders(BitWriter *writer, const Eight *samples, unsigned width) {
    uint32_t mask = (1u << width) - 1;
    if (4 * width > LONGEST_WRITE) {
        for (unsigned i = 0; i < 4; i++) {
            Four pairs = joined_pairs(samples[i] & mask, width);
            for (unsigned j = 0; j < 4; j++) write_bits(writer, pairs[j], 2 * width);
        }
        return;
    }
    for (unsigned i = 0; i < 4; i += 2) {
        __m256i halves = _mm256_packus_epi32((__m256i)(samples[i] & mask), (__m256i)(samples[i + 1] & mask));
        Eight pairs = (Eight)_mm256_madd_epi16(halves, _mm256_set1_epi32(1 << 16 | 1 << width));
        Four fours = joined_pairs(pairs, 2 * width);
        write_bits(writer, fours[0], 4 * width), write_bits(writer, fours[2], 4 * width);
        write_bits(writer, fours[1], 4 * width), write_bits(writer, fours[3], 4 * width);
    }
}

/* Writes the second extension if it takes at most `limit` bits, which is under 64. */
INLINE AVX2 bool try_pairs(BitWriter *writer, const CcsdsOptions *options, const Eight *samples,
                           unsigned limit) {
    Eight lengths[2];
    for (unsigned i = 0; i < 2; i++) {
        __m256 low = (__m256)samples[2 * i], high = (__m256)samples[2 * i + 1];
        Eight second = (Eight)_mm256_shuffle_ps(low, high, 0xDD);
        Eight sum = (Eight)_mm256_shuffle_ps(low, high, 0x88) + second;
        lengths[i] = (Eight)_mm256_permute4x64_epi64((__m256i)(sum * (sum + 1) / 2 + second + 1), 0xD8);
    }
    unsigned length = 1 + sum_of(lengths[0] + lengths[1]);
    if (length > limit) return false;
    uint64_t word = 1;
    for (unsigned i = 0; i < USUAL_BLOCK / 2; i++) word = word << lengths[i / 8][i % 8] | 1;
    write_bits(writer, word >> 16, options->option_bits + length - 16);
    write_bits(writer, word & 0xFFFF, 16);
    return true;
}

/* As `write_samples`, for a block with no reference. */
INLINE AVX2 void write_usual_samples(BitWriter *writer, const CcsdsOptions *options,
                                     CcsdsWriter *state, const UsualBlock *block) {
    unsigned uncoded = (1u << options->option_bits) - 1;
    unsigned low_bits = state->low_bits = MIN(best_low_bits(block, state->low_bits), uncoded - 2);
    /* At that limit the quotients' sum may be unknown, but then it is too large in any case. */
    unsigned beyond = low_bits - block->fewest_bits, plain = USUAL_BLOCK * options->bits;
    unsigned split = beyond > 2 ? plain
                                : USUAL_BLOCK * (low_bits + 1) + (block->quotient_sums >> 8 * beyond & 255);
    /* Pairs cannot win with a larger sum. */
    if (block->sum < USUAL_BLOCK && try_pairs(writer, options, block->samples, MIN(split, plain - 1)))
        return;
    write_bits(writer, split < plain ? low_bits + 1 : uncoded, options->option_bits);
    if (split < plain) write_quotients(writer, block->samples, low_bits);
    unsigned width = split < plain ? low_bits : options->bits;
    if (width) write_remainders(writer, block->samples, width);
}

/* Each stage runs over several blocks, so that the processor can overlap their sums. */
AVX2 static void write_usual_blocks(BitWriter *stream, CcsdsOptions options, CcsdsWriter *state,
                                    const uint32_t *values, size_t count) {
    BitWriter writer = *stream; /* which no store of bytes can change */
    uint32_t largest = UINT32_MAX >> (32 - options.bits), last = state->last_value;
    options.block_size = USUAL_BLOCK, options.predicted = true;
    for (size_t taken; (taken = MIN(count, BLOCKS_AT_A_TIME)); count -= taken) {
        UsualBlock blocks[BLOCKS_AT_A_TIME];
        for (size_t i = 0; i < taken; last = values[++i * USUAL_BLOCK - 1])
            find_samples(values + i * USUAL_BLOCK, last, largest, blocks + i);
        for (size_t i = 0; i < taken; i++) sum_quotients(blocks + i);
        for (size_t i = 0; i < taken; i++, values += USUAL_BLOCK) {
            if (state->block == 0) {
                write_block(&writer, &options, state, values);
            } else if (blocks[i].sum == 0) {
                add_to_zero_run(&writer, &options, state, 0);
            } else {
                count_block(&options, state);
                end_zero_run(&writer, &options, state, false);
                write_usual_samples(&writer, &options, state, blocks + i);
            }
        }
    }
    state->last_value = last & largest;
    *stream = writer;
}
#endif
