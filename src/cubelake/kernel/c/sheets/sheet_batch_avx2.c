/* Batches of 16 rows. */
#include "common/ccsds_wide.h"
#include "sheet_cut.h"
#include "tiles/strip_write.h"

#ifdef X86_DISPATCH
#define ROWS 16
#define TARGET AVX2
#define CUT_BATCH cut_batch_avx2
#define WRITE_NARROW write_narrow_avx2
#define WRITE_NARROW_STRIP write_narrow_strip_avx2
#define IN_ORDER(packed) V(permute4x64_epi64)(packed, 0xD8)
#define V(instruction) _mm256_##instruction
#define IF_GREATER(a, b, yes, no) \
    (Words) V(blendv_epi8)((Vector)(no), (Vector)(yes), V(cmpgt_epi16)((Vector)(a), (Vector)(b)))
#define SIGNS(numbers) V(movemask_ps)((__m256)(numbers))
typedef __m256i Vector;

#define USUAL_UNARY_BYTES 12
#define MOST_UNARY_BYTES 31

/* For each byte, the number of bits up to and including each of its ones. */
static uint64_t ends_in[256];

/* For a width and a first bit: the three bytes that each of 8 low parts may touch, what lifts it to
 * the top of its word, and 2 to the width. */
typedef struct {
    uint8_t pairs[16], thirds[16];
    uint16_t lifts[8], scales[8];
} __attribute__((aligned(64))) LowsUnpacker;

static LowsUnpacker unpackers[MOST_LOW_BITS + 1][8];

__attribute__((constructor)) static void make_tables(void) {
    for (unsigned byte = 0; byte < 256; byte++)
        for (unsigned bit = 8; bit; bit--)
            if (byte & 256 >> bit) ends_in[byte] = ends_in[byte] << 8 | bit;
    for (unsigned width = 0; width <= MOST_LOW_BITS; width++)
        for (unsigned phase = 0; phase < 8; phase++)
            for (unsigned i = 0, bit = phase; i < 8; i++, bit += width) {
                LowsUnpacker *own = &unpackers[width][phase];
                own->pairs[2 * i] = bit / 8 + 1, own->pairs[2 * i + 1] = bit / 8;
                own->thirds[2 * i] = 128, own->thirds[2 * i + 1] = bit / 8 + 2;
                own->lifts[i] = 1 << bit % 8, own->scales[i] = 1 << width;
            }
}

AVX2 INLINE uint8_t *add_ends(uint8_t *ends, size_t byte, size_t at) {
    memcpy(ends, &(uint64_t){ends_in[byte] + at * 0x0808080808080808}, 8);
    return ends + __builtin_popcountll(byte);
}

AVX2 INLINE void list_ends(const uint8_t *data, unsigned phase, uint8_t *ends) {
    uint8_t *next = add_ends(ends, *data & 255 >> phase, 0);
    size_t at = 1;
#pragma GCC unroll 16
    for (; at < USUAL_UNARY_BYTES; at++) next = add_ends(next, data[at], at);
    for (; __builtin_expect(next < ends + USUAL_BLOCK, 0); at++) {
        if (at == MOST_UNARY_BYTES) return (void)(ends[USUAL_BLOCK - 1] = NO_END);
        next = add_ends(next, data[at], at);
    }
}

AVX2 INLINE void join_parts(__m256i highs, const uint8_t *lows, const LowsUnpacker *unpacker,
                            size_t width, size_t count, uint16_t *samples) {
#define TWICE(table) V(broadcastsi128_si256)(*(const __m128i *)unpacker->table)
    Vector pairs = TWICE(pairs), thirds = TWICE(thirds);
    Vector lifts = TWICE(lifts), scale = TWICE(scales);
#pragma GCC unroll 2
    for (size_t half = 0; half < 2; half++, lows += 2 * width) {
        if (half && count <= 16) break;
        Vector bytes = V(loadu2_m128i)((const __m128i *)(lows + width), (const __m128i *)lows);
        Vector low = V(mullo_epi16)(V(shuffle_epi8)(bytes, pairs), lifts) |
                     V(mulhi_epu16)(V(shuffle_epi8)(bytes, thirds), lifts);
        Vector high =
            V(cvtepu8_epi16)(half ? V(extracti128_si256)(highs, 1) : V(castsi256_si128)(highs));
        ((Vector *)samples)[half] = V(mullo_epi16)(high, scale) | V(mulhi_epu16)(low, scale);
    }
}

/* Eight samples of a row, and those of every eighth row after it. */
AVX2 INLINE Vector eights_of(const uint16_t *samples) {
    return V(loadu2_m128i)((const __m128i *)(samples + 8 * USUAL_BLOCK), (const __m128i *)samples);
}

#include "sheet_batch.h"
#endif
