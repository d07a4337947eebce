/* Integers of 0 to 32 bits, end to end, most significant bit first. All buffers need SLACK. */
#pragma once

#include "machine.h"

INLINE uint32_t read_bits(const uint8_t *data, uint64_t bit, unsigned width) {
    uint64_t word;
    memcpy(&word, data + bit / 8, 8);
    return __builtin_bswap64(word) << bit % 8 >> 32 >> (32 - width);
}

void unpack_bits(const uint8_t *data, uint64_t bit, unsigned width, size_t count, uint32_t *out);

/* Packs each value less `base`, and returns the end of the last byte. */
uint8_t *pack_bits(const uint32_t *values, size_t count, uint32_t base, unsigned width,
                   uint8_t *out);
