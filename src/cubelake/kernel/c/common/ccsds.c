#include "ccsds.h"

#include "ccsds_wide.h"

/* GRIB's ccsdsFlags. */
enum {
    THREE_BYTE_OUTPUT = 2,
    BIG_ENDIAN_OUTPUT = 4,
    PREDICTED = 8,
    RESTRICTED = 16,
    ANY_EVEN_BLOCK = 64,
};

#define LONGEST_INTERVAL 4096
#define LARGEST_PAIR_CODE 90 /* ecCodes refuses larger second-extension codes */
#define LONGEST_SCAN (1u << 28) /* bytes; keeps bit counts within 32 bits */

typedef uint32_t Eight __attribute__((vector_size(32)));

/* For each byte: how many ones it has, and the number of bits up to and including each. */
static uint8_t ones_in[256];
static Eight ends_in[256];

/* The two samples of each second-extension code, which numbers pairs diagonal by diagonal. */
static uint32_t pair_of[LARGEST_PAIR_CODE + 1][2];

void ccsds_init(void) {
    for (unsigned byte = 0; byte < 256; byte++) {
        unsigned ones = 0;
        for (unsigned bit = 0; bit < 8; bit++)
            if (byte & 128 >> bit) ends_in[byte][ones++] = bit + 1;
        ones_in[byte] = ones;
    }
    for (unsigned code = 0; code <= LARGEST_PAIR_CODE; code++) {
        unsigned second = code, sum = 0;
        while (second > sum) second -= ++sum;
        pair_of[code][0] = sum - second, pair_of[code][1] = second;
    }
}

bool ccsds_options(unsigned bits, unsigned flags, unsigned block_size, unsigned interval,
                   CcsdsOptions *options) {
    unsigned known = THREE_BYTE_OUTPUT | BIG_ENDIAN_OUTPUT | PREDICTED | RESTRICTED | ANY_EVEN_BLOCK;
    if (flags & ~known || bits < 1 || bits > 32 || interval < 1 || interval > LONGEST_INTERVAL)
        return false;
    if (block_size < 2 || block_size > CCSDS_LARGEST_BLOCK || block_size % 2) return false;
    unsigned option_bits = bits > 16 ? 5 : bits > 8 ? 4 : 3;
    if (flags & RESTRICTED && bits <= 8) {
        if (bits > 4) return false;
        option_bits = bits > 2 ? 2 : 1;
    }
    *options = (CcsdsOptions){bits, block_size, interval, option_bits, flags & PREDICTED};
    return true;
}

typedef struct {
    const uint8_t *data;
    uint64_t bit;
    uint64_t limit; /* in bits */
} Stream;

INLINE uint32_t take(Stream *stream, unsigned width) {
    uint32_t value = read_bits(stream->data, stream->bit, width);
    stream->bit += width;
    return value;
}

INLINE bool take_fixed(Stream *stream, unsigned width, unsigned count, uint32_t *out) {
    uint64_t start = stream->bit;
    stream->bit += width * count;
    if (stream->bit > stream->limit) return false;
    unpack_bits(stream->data, start, width, count, out);
    return true;
}

/* Unary codes: n zeros and a one mean n. A byte at a time, since most codes are 1 to 3 bits. */
INLINE bool take_unary(Stream *stream, unsigned count, uint32_t *out) {
    uint32_t ends[1 + CCSDS_LARGEST_BLOCK + 8];
    uint64_t at = stream->bit / 8, stop = MIN(stream->limit / 8, at + LONGEST_SCAN);
    unsigned phase = stream->bit % 8, found = 0, mask = 255 >> phase;
    Eight passed = (Eight){0} - phase;
    for (; found < count; at++, passed += 8, mask = 255) {
        if (at >= stop) return false;
        unsigned byte = stream->data[at] & mask;
        Eight here = ends_in[byte] + passed;
        memcpy(ends + 1 + found, &here, sizeof here);
        found += ones_in[byte];
    }
    ends[0] = 0;
    for (size_t i = 0; i < count; i += 8) {
        Eight before, after;
        memcpy(&before, ends + i, sizeof before);
        memcpy(&after, ends + i + 1, sizeof after);
        after -= before + 1;
        memcpy(out + i, &after, sizeof after);
    }
    stream->bit += ends[count];
    return true;
}

/* Each sample's high part in unary, then each one's `low_bits` as they are. */
INLINE bool take_split(Stream *stream, unsigned low_bits, uint32_t largest, unsigned count,
                       uint32_t *out) {
    uint32_t low[CCSDS_LARGEST_BLOCK + SLACK / 4], all_high = 0, all_low = 0;
    if (!take_unary(stream, count, out) || !take_fixed(stream, low_bits, count, low)) return false;
    for (size_t i = 0; i < count; i++) {
        all_high |= out[i];
        all_low |= low[i];
        out[i] = out[i] << low_bits | low[i];
    }
    return all_high <= largest >> low_bits && all_low <= largest;
}

/* The second extension: one code stands for a pair of samples. */
INLINE bool take_pairs(Stream *stream, uint32_t largest, unsigned pairs, uint32_t *out) {
    uint32_t codes[CCSDS_LARGEST_BLOCK / 2 + 8];
    if (!take_unary(stream, pairs, codes)) return false;
    for (size_t i = 0; i < pairs; i++) {
        if (codes[i] > LARGEST_PAIR_CODE) return false;
        const uint32_t *pair = pair_of[codes[i]];
        if (MAX(pair[0], pair[1]) > largest) return false;
        memcpy(out + 2 * i, pair, sizeof pair_of[0]);
    }
    return true;
}

INLINE bool take_zero_run(Stream *stream, const CcsdsOptions *options, CcsdsState *state) {
    uint32_t code[8];
    if (!take_unary(stream, 1, code)) return false;
    unsigned left = options->interval - state->block;
    unsigned blocks = code[0] < REST_OF_SEGMENT ? code[0] + 1 : code[0];
    if (code[0] == REST_OF_SEGMENT)
        blocks = MIN(left, SEGMENT_BLOCKS - state->block % SEGMENT_BLOCKS);
    state->zero_blocks = blocks;
    return blocks <= MIN(left, SEGMENT_BLOCKS);
}

/* Samples code the step from the last value as 0, -1, +1, -2, ... until one side runs out of
 * room; larger samples count from that end of the range. */
INLINE uint32_t add_steps(uint32_t value, uint32_t largest, unsigned count, uint32_t *samples) {
    for (size_t i = 0; i < count; i++) {
        uint32_t sample = samples[i], room = MIN(value, largest - value);
        if (__builtin_expect(sample <= 2 * room, 1))
            value += sample >> 1 ^ -(sample & 1);
        else
            value = room == value ? sample : largest - sample;
        samples[i] = value;
    }
    return value;
}

#ifdef X86_DISPATCH
/* Takes eight samples for plain steps and sums them, then checks that each had room. */
__attribute__((target("avx2")))
static uint32_t add_steps_by_eights(uint32_t value, uint32_t largest, unsigned count,
                                    uint32_t *samples) {
    __m256i last = _mm256_set1_epi32(value);
    for (uint32_t *at = samples; at < samples + count; at += 8) {
        Eight codes = (Eight)_mm256_loadu_si256((__m256i *)at), steps = codes >> 1 ^ -(codes & 1);
        __m256i sums = _mm256_add_epi32((__m256i)steps, _mm256_slli_si256((__m256i)steps, 4));
        sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 8));
        __m256i half_totals = _mm256_shuffle_epi32(sums, 0xFF);
        sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256(half_totals, half_totals, 0x08));

        __m256i values = _mm256_add_epi32(sums, last);
        Eight before = (Eight)values - steps;
        Eight room = (Eight)_mm256_min_epu32((__m256i)before, (__m256i)(largest - before));
        if (_mm256_movemask_epi8((__m256i)(codes > 2 * room))) {
            last = _mm256_set1_epi32(add_steps(_mm256_extract_epi32(last, 0), largest, 8, at));
        } else {
            _mm256_storeu_si256((__m256i *)at, values);
            last = _mm256_add_epi32(last, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
        }
    }
    return _mm256_extract_epi32(last, 0);
}
#endif

INLINE uint32_t undo_prediction(uint32_t value, uint32_t largest, unsigned count,
                                uint32_t *samples) {
#ifdef X86_DISPATCH
    if (count % 8 == 0 && __builtin_cpu_supports("avx2"))
        return add_steps_by_eights(value, largest, count, samples);
#endif
    return add_steps(value, largest, count, samples);
}

INLINE bool decode_block(Stream *stream, const CcsdsOptions *options, CcsdsState *state,
                         bool as_samples, uint32_t *out) {
    unsigned size = options->block_size, uncoded = (1u << options->option_bits) - 1;
    uint32_t largest = UINT32_MAX >> (32 - options->bits);
    /* The first sample of an interval is the value itself. */
    unsigned references = options->predicted && state->block == 0;

    if (state->zero_blocks == 0) {
        unsigned option = take(stream, options->option_bits);
        bool paired = option == 0 && take(stream, 1);
        if (references) state->last_value = take(stream, options->bits);
        bool valid;
        if (paired)
            valid = take_pairs(stream, largest, size / 2, out);
        else if (option == 0)
            valid = take_zero_run(stream, options, state);
        else if (option == uncoded)
            valid = take_fixed(stream, options->bits, size - references, out + references);
        else
            valid = take_split(stream, option - 1, largest, size - references, out + references);
        if (!valid) return false;
    }
    if (state->zero_blocks) {
        state->zero_blocks--;
        uint32_t same = as_samples ? 0 : state->last_value; /* 0 unless predicted */
        for (size_t i = 0; i < size; i++) out[i] = same;
    } else if (options->predicted) {
        if (references) out[0] = 0;
        if (!as_samples) state->last_value = undo_prediction(state->last_value, largest, size, out);
    }
    if (++state->block == options->interval) state->block = 0;
    return true;
}

VECTORISED bool ccsds_decode_narrow(const CcsdsOptions *options, CcsdsState *state,
                                    const uint8_t *data, size_t length, size_t blocks,
                                    uint32_t *out) {
    Stream stream = {data, state->bit, 8 * (uint64_t)length};
    if (stream.bit > stream.limit) return false;
    for (; blocks--; out += options->block_size)
        if (!decode_block(&stream, options, state, false, out)) return false;
    state->bit = stream.bit;
    return true;
}

#ifdef X86_DISPATCH
AVX2 bool ccsds_take_samples(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                             size_t length, uint32_t *out) {
    Stream stream = {data, state->bit, 8 * (uint64_t)length};
    CcsdsOptions known = *options;
    known.block_size = USUAL_BLOCK, known.predicted = true;
    if (stream.bit > stream.limit || !decode_block(&stream, &known, state, true, out)) return false;
    state->bit = stream.bit;
    return true;
}

WIDE static bool decode_wide(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                             size_t length, size_t blocks, uint32_t *out) {
    CcsdsOptions own = *options; /* which no store to `out` can change */
    return ccsds_decode_wide(&own, state, data, length, blocks, out);
}
#endif

bool ccsds_decode(const CcsdsOptions *options, CcsdsState *state, const uint8_t *data,
                  size_t length, size_t blocks, uint32_t *out) {
#ifdef X86_DISPATCH
    if (has_wide() && suits_wide(options))
        return decode_wide(options, state, data, length, blocks, out);
#endif
    return ccsds_decode_narrow(options, state, data, length, blocks, out);
}
