/* The cube coder for each instruction set. All give the same bytes and values. */
#pragma once

#include "cube.h"

typedef struct {
    size_t (*encode)(const Cube *, CubeShape, uint8_t *);
    bool (*decode)(const uint8_t *, size_t, CubeShape, unsigned, Cube *);
    bool (*decode_narrow)(const uint8_t *, size_t, CubeShape, unsigned, NarrowCube *); /* or NULL */
} CubeCoder;

extern const CubeCoder cube_coder_portable;
#ifdef X86_DISPATCH
extern const CubeCoder cube_coder_avx2, cube_coder_avx512;
#endif

/* For each byte, the places of its ones, a byte each. */
extern uint64_t places_of_ones[256];

/* `list_ones` of cube_rows.h, for instruction sets that cannot compress a vector. */
INLINE unsigned list_ones_by_bytes(uint64_t word, uint8_t first, uint8_t *out) {
    const uint64_t each_byte = 0x0101010101010101;
    uint64_t passed = first * each_byte; /* a multiple of 64, so no sum carries */
    size_t count = 0;
#pragma GCC unroll 8
    for (unsigned i = 0; i < 8; i++, word >>= 8, passed += 8 * each_byte) {
        uint64_t places = places_of_ones[word & 255] + passed;
        memcpy(out + count, &places, 8);
        count += __builtin_popcount(word & 255);
    }
    return count;
}
