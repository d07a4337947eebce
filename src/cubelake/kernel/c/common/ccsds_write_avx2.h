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

INLINE AVX2 Eight smaller(Eight a, Eight b) {
    return (Eight)_mm256_min_epu32((__m256i)a, (__m256i)b);
}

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

/* One more low bit costs 32 bits, and saves half of the quotients' sum, give or take 16. So the
 * best number is within one of the mean's logarithm, where the quotients add up to under 128. */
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

/* For each lane, the sum of those after it. */
INLINE AVX2 Eight sums_after(Eight lanes) {
    Eight sums = lanes + (Eight)_mm256_srli_si256((__m256i)lanes, 4);
    sums += (Eight)_mm256_srli_si256((__m256i)sums, 8);
    __m256i halves = _mm256_shuffle_epi32((__m256i)sums, 0);
    return sums - lanes + (Eight)_mm256_permute2x128_si256(halves, halves, 0x81);
}

/* The unary codes of a block, end to end. With the best low bits they take 32 to 96 bits. */
INLINE AVX2 unsigned __int128 unary_codes(const Eight *samples, unsigned low_bits) {
    __m256i quotients[4], words[3] = {0};
    for (unsigned i = 0; i < 4; i++) quotients[i] = (__m256i)(samples[i] >> low_bits);
    __m256i bytes = _mm256_packus_epi16(_mm256_packus_epi32(quotients[0], quotients[1]),
                                        _mm256_packus_epi32(quotients[2], quotients[3]));
    bytes = _mm256_permutevar8x32_epi32(bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
    Eight lengths = (Eight)bytes + 0x01010101;
    lengths += lengths >> 8; /* from each code to the end of its lane */
    lengths += lengths >> 16;
    Eight later = sums_after(lengths & 255);
    Eight places[] = {later + (lengths >> 8 & 255), later + (lengths >> 16 & 255),
                      later + (lengths >> 24), later};
    /* The instruction gives zero for a place outside the word. */
    __m256i one = _mm256_set1_epi32(1);
    for (unsigned word = 0; word < 3; word++)
        for (unsigned i = 0; i < 4; i++)
            words[word] |= _mm256_sllv_epi32(one, (__m256i)(places[i] - 32 * word));
    __m256i sums = _mm256_hadd_epi32(_mm256_hadd_epi32(words[0], words[1]),
                                     _mm256_hadd_epi32(words[2], _mm256_setzero_si256()));
    return (unsigned __int128)(_mm256_castsi256_si128(sums) | _mm256_extracti128_si256(sums, 1));
}

/* Writes the block's option and its unary codes, which take `length` bits. */
INLINE AVX2 void write_quotients(BitWriter *writer, const CcsdsOptions *options,
                                 const Eight *samples, unsigned low_bits, unsigned length) {
    unsigned __int128 codes = unary_codes(samples, low_bits);
    unsigned tail = MIN(length, 48), head = length - tail;
    write_bits(writer, (uint64_t)(low_bits + 1) << head | (uint64_t)(codes >> tail),
               options->option_bits + head);
    write_bits(writer, (uint64_t)codes & ((1ull << tail) - 1), tail);
}

/* Four words of 8 to 56 bits. Each is stored after the bits that the one before left over. */
INLINE AVX2 void write_four(BitWriter *writer, Four words, unsigned width) {
    __m256i before = _mm256_blend_epi32(_mm256_permute4x64_epi64((__m256i)words, 0x90),
                                        _mm256_set1_epi64x(writer->pending), 3);
    Four starts = (Four)_mm256_mul_epu32(_mm256_set1_epi64x(width), _mm256_setr_epi64x(0, 1, 2, 3));
    Four room = 64 - ((starts + writer->pending_bits) & 7);
    Four joined = (Four)_mm256_sllv_epi64(before, (__m256i)room) | words << (room - width);
    __m256i swap = _mm256_setr_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f, 0x0001020304050607,
                                      0x08090a0b0c0d0e0f);
    joined = (Four)_mm256_shuffle_epi8((__m256i)joined, swap);
    for (unsigned i = 0; i < 4; i++)
        memcpy(writer->at + (writer->pending_bits + i * width) / 8, &(uint64_t){joined[i]}, 8);
    writer->at += width / 2; /* The width is even. */
    writer->pending = words[3];
}

INLINE AVX2 Four joined_pairs(Eight lanes, unsigned width) {
    return ((Four)lanes & UINT32_MAX) << (uint64_t)width | (Four)lanes >> 32;
}

INLINE AVX2 void write_remainders(BitWriter *writer, const Eight *samples, unsigned width) {
    uint32_t mask = (1u << width) - 1;
    if (width == 1) {
        uint32_t bits = 0;
        for (unsigned i = 0; i < 4; i++) {
            __m256i backwards = _mm256_setr_epi32(7, 6, 5, 4, 3, 2, 1, 0);
            __m256i reversed = _mm256_permutevar8x32_epi32((__m256i)(samples[i] << 31), backwards);
            bits = bits << 8 | _mm256_movemask_ps((__m256)reversed);
        }
        write_bits(writer, bits, USUAL_BLOCK);
    } else if (4 * width <= LONGEST_WRITE) {
        for (unsigned i = 0; i < 4; i += 2) {
            __m256i halves = _mm256_packus_epi32((__m256i)(samples[i] & mask),
                                                 (__m256i)(samples[i + 1] & mask));
            Eight pairs = (Eight)_mm256_madd_epi16(halves, _mm256_set1_epi32(1 << 16 | 1 << width));
            __m256i fours = (__m256i)joined_pairs(pairs, 2 * width);
            write_four(writer, (Four)_mm256_permute4x64_epi64(fours, 0xD8), 4 * width);
        }
    } else {
        for (unsigned i = 0; i < 4; i++)
            write_four(writer, joined_pairs(samples[i] & mask, width), 2 * width);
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
        Eight codes = sum * (sum + 1) / 2 + second;
        lengths[i] = (Eight)_mm256_permute4x64_epi64((__m256i)codes, 0xD8) + 1;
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
    unsigned uncoded = (1u << options->option_bits) - 1, plain = USUAL_BLOCK * options->bits;
    unsigned low_bits = state->low_bits = MIN(best_low_bits(block, state->low_bits), uncoded - 2);
    /* At that limit the quotients' sum may be unknown, but then it is too large in any case. */
    unsigned beyond = low_bits - block->fewest_bits;
    unsigned unary = beyond > 2 ? plain : USUAL_BLOCK + (block->quotient_sums >> 8 * beyond & 255);
    unsigned split = unary + USUAL_BLOCK * low_bits;
    bool may_pair = block->sum < USUAL_BLOCK; /* Pairs cannot win with a larger sum. */
    if (may_pair && try_pairs(writer, options, block->samples, MIN(split, plain - 1))) return;
    if (split < plain)
        write_quotients(writer, options, block->samples, low_bits, unary);
    else
        write_bits(writer, uncoded, options->option_bits);
    unsigned width = split < plain ? low_bits : options->bits;
    if (width) write_remainders(writer, block->samples, width);
}

/* Blocks with no reference. Each stage runs over all of them, so that the processor overlaps their
 * long chains of instructions. */
INLINE AVX2 void write_batch(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                             const uint32_t *values, size_t count) {
    UsualBlock blocks[BLOCKS_AT_A_TIME], *end = blocks + count;
    uint32_t largest = UINT32_MAX >> (32 - options->bits), last = state->last_value;
    for (size_t i = 0; i < count; last = values[++i * USUAL_BLOCK - 1])
        find_samples(values + i * USUAL_BLOCK, last, largest, blocks + i);
    state->last_value = last & largest;
    for (UsualBlock *block = blocks; block < end; block++) sum_quotients(block);
    for (UsualBlock *block = blocks; block < end; block++) {
        if (block->sum) {
            count_block(options, state);
            end_zero_run(writer, options, state, false);
            write_usual_samples(writer, options, state, block);
        } else {
            add_to_zero_run(writer, options, state, 0);
        }
    }
}

AVX2 static void write_usual_blocks(BitWriter *stream, CcsdsOptions options, CcsdsWriter *state,
                                    const uint32_t *values, size_t count) {
    BitWriter writer = *stream; /* which no store of bytes can change */
    options.block_size = USUAL_BLOCK, options.predicted = true;
    for (size_t taken; count; count -= taken, values += taken * USUAL_BLOCK) {
        if (state->block == 0) {
            taken = 1;
            write_block(&writer, &options, state, values);
        } else {
            taken = MIN(MIN(count, BLOCKS_AT_A_TIME), options.interval - state->block);
            write_batch(&writer, &options, state, values, taken);
        }
    }
    *stream = writer;
}
#endif
