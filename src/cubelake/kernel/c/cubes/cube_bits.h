/* A cube's streams of bits, which start at the least significant bit of each byte. */
#pragma once

#include "common/machine.h"

#define LONGEST_PUT 56 /* bits */

typedef struct {
    uint8_t *at;
    uint64_t pending;
    unsigned pending_bits;
} CubeWriter;

/* A reader may be moved past its end. It then reads nonsense, but only from its bytes and SLACK. */
typedef struct {
    const uint8_t *bytes;
    size_t length, bit;
} CubeReader;

INLINE void put_bits(CubeWriter *writer, uint64_t value, unsigned width) {
    writer->pending |= value << writer->pending_bits;
    writer->pending_bits += width;
    memcpy(writer->at, &writer->pending, 8);
    writer->at += writer->pending_bits / 8;
    writer->pending >>= writer->pending_bits & ~7u;
    writer->pending_bits %= 8;
}

/* Fills the last byte with zeros, and gives its end. */
INLINE uint8_t *end_bits(CubeWriter *writer) {
    put_bits(writer, 0, -writer->pending_bits % 8);
    return writer->at;
}

INLINE const uint8_t *next_byte(const CubeReader *reader) {
    return reader->bytes + MIN(reader->bit / 8, reader->length);
}

INLINE uint32_t take_bits(CubeReader *reader, unsigned width) {
    uint64_t word;
    memcpy(&word, next_byte(reader), 8);
    word >>= reader->bit % 8;
    reader->bit += width;
    return word & ((1ull << width) - 1);
}

/* A number after its length in bits. */
INLINE void put_number(CubeWriter *writer, uint32_t number) {
    unsigned width = bit_length(number | 1);
    put_bits(writer, (uint64_t)number << 5 | (width - 1), 5 + width);
}

INLINE uint32_t take_number(CubeReader *reader) {
    return take_bits(reader, take_bits(reader, 5) + 1);
}

/* Some members of `set`: a 1 for all, or 0 0 for none, or 0 1 and a bit for each member. */
INLINE void put_subset(CubeWriter *writer, uint32_t subset, uint32_t set) {
    put_bits(writer, subset == set, 1);
    if (subset == set) return;
    put_bits(writer, subset != 0, 1);
    if (!subset) return;
    uint64_t listed = 0;
    unsigned count = 0;
    for (; set; set &= set - 1) listed |= (uint64_t)((subset & set & -set) != 0) << count++;
    put_bits(writer, listed, count);
}

INLINE uint32_t take_subset(CubeReader *reader, uint32_t set) {
    if (take_bits(reader, 1)) return set;
    if (!take_bits(reader, 1)) return 0;
    uint32_t listed = take_bits(reader, __builtin_popcount(set)), subset = 0;
    if (set == UINT32_MAX) return listed;
    for (; set; set &= set - 1, listed >>= 1) subset |= set & -set & -(listed & 1);
    return subset;
}
