/* Encodes one CCSDS block, whatever the options. */
#pragma once

#include "bitpack.h"
#include "ccsds_write.h"

#define LONGEST_WRITE 56 /* bits */

INLINE void write_unary(BitWriter *writer, uint32_t zeros) {
    for (; zeros >= LONGEST_WRITE; zeros -= LONGEST_WRITE) write_bits(writer, 0, LONGEST_WRITE);
    write_bits(writer, 1, zeros + 1);
}

INLINE void end_zero_run(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                         bool ends_segment) {
    unsigned blocks = state->zero_blocks;
    if (!blocks) return;
    write_bits(writer, 0, options->option_bits + 1);
    if (state->run_has_reference) write_bits(writer, state->run_reference, options->bits);
    if (blocks <= REST_OF_SEGMENT)
        write_unary(writer, blocks - 1);
    else
        write_unary(writer, ends_segment ? REST_OF_SEGMENT : blocks);
    state->zero_blocks = 0;
}

INLINE void count_block(const CcsdsOptions *options, CcsdsWriter *state) {
    if (++state->block == options->interval) state->block = 0;
}

INLINE void add_to_zero_run(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                            uint32_t value) {
    if (!state->zero_blocks++) {
        state->run_has_reference = options->predicted && state->block == 0;
        state->run_reference = value;
    }
    count_block(options, state);
    if (state->block % SEGMENT_BLOCKS == 0) end_zero_run(writer, options, state, true);
}

/* Steps from the last value are numbered 0, -1, +1, -2, ... until one side runs out of room. */
INLINE uint32_t sample_of(uint32_t value, uint32_t last, uint32_t largest) {
    uint32_t room = MIN(last, largest - last), distance = MAX(value, last) - MIN(value, last);
    return distance > room ? distance + room : 2 * distance - (value < last);
}

INLINE uint64_t split_length(const uint32_t *samples, unsigned size, unsigned count,
                             unsigned low_bits) {
    uint64_t length = count * (low_bits + 1);
    for (size_t i = 0; i < size; i++) length += samples[i] >> low_bits;
    return length;
}

/* The length is convex in `low_bits`. Of equally good choices, the nearest to the last one wins. */
INLINE uint64_t choose_split(const CcsdsOptions *options, CcsdsWriter *state,
                             const uint32_t *samples, unsigned count) {
    if (options->option_bits == 1) return UINT64_MAX;
    unsigned size = options->block_size, most = (1u << options->option_bits) - 3;
    unsigned bits = state->low_bits;
    uint64_t best = split_length(samples, size, count, bits), next;
    while (bits < most && (next = split_length(samples, size, count, bits + 1)) < best)
        best = next, bits++;
    if (bits == state->low_bits)
        while (bits && (next = split_length(samples, size, count, bits - 1)) < best)
            best = next, bits--;
    state->low_bits = bits;
    return best;
}

INLINE uint64_t pair_code(const uint32_t *pair) {
    uint64_t sum = (uint64_t)pair[0] + pair[1];
    return sum * (sum + 1) / 2 + pair[1];
}

/* The second extension's length, or any number above `limit`. */
INLINE uint64_t pairs_length(const uint32_t *samples, unsigned size, uint64_t limit) {
    uint64_t length = 1;
    for (size_t i = 0; i < size && length <= limit; i += 2)
        length += (samples[i] | samples[i + 1]) >> 16 ? limit : pair_code(samples + i) + 1;
    return length;
}

INLINE void write_low_bits(BitWriter *writer, const uint32_t *samples, unsigned count,
                           unsigned width) {
    uint32_t mask = UINT32_MAX >> (32 - width);
    for (size_t i = 0; i < count; i++) write_bits(writer, samples[i] & mask, width);
}

/* A block that is not all zeros. If it has a reference, that is in place of its first sample. */
INLINE void write_samples(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                          const uint32_t *samples, bool has_reference, uint32_t reference) {
    unsigned size = options->block_size, count = size - has_reference;
    uint64_t plain = count * options->bits, split = choose_split(options, state, samples, count);
    uint64_t paired = pairs_length(samples, size, MIN(plain, split));
    bool is_paired = split < plain ? paired <= split : paired < plain;
    if (is_paired)
        write_bits(writer, 1, options->option_bits + 1);
    else
        write_bits(writer, split < plain ? state->low_bits + 1u : (1u << options->option_bits) - 1,
                   options->option_bits);
    if (has_reference) write_bits(writer, reference, options->bits);
    if (is_paired) {
        for (size_t i = 0; i < size; i += 2) write_unary(writer, pair_code(samples + i));
    } else if (split < plain) {
        unsigned low_bits = state->low_bits;
        for (size_t i = has_reference; i < size; i++) write_unary(writer, samples[i] >> low_bits);
        if (low_bits) write_low_bits(writer, samples + has_reference, count, low_bits);
    } else {
        write_low_bits(writer, samples + has_reference, count, options->bits);
    }
}

INLINE void write_block(BitWriter *writer, const CcsdsOptions *options, CcsdsWriter *state,
                        const uint32_t *values) {
    unsigned size = options->block_size;
    uint32_t samples[CCSDS_LARGEST_BLOCK], largest = UINT32_MAX >> (32 - options->bits), any = 0;
    bool has_reference = options->predicted && state->block == 0;
    uint32_t first = values[0] & largest;
    if (options->predicted) {
        samples[0] = has_reference ? 0 : sample_of(first, state->last_value, largest);
        for (size_t i = 1; i < size; i++)
            samples[i] = sample_of(values[i] & largest, values[i - 1] & largest, largest);
        state->last_value = values[size - 1] & largest;
    } else {
        for (size_t i = 0; i < size; i++) samples[i] = values[i] & largest;
    }
    for (size_t i = 0; i < size; i++) any |= samples[i];
    if (any) {
        count_block(options, state);
        end_zero_run(writer, options, state, false);
        write_samples(writer, options, state, samples, has_reference, first);
    } else {
        add_to_zero_run(writer, options, state, first);
    }
}
