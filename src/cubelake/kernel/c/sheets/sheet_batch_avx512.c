/* Batches of 32 rows. */
#include "common/ccsds_wide.h"
#include "sheet_cut.h"
#include "tiles/strip_write.h"

#ifdef X86_DISPATCH
#define ROWS 32
#define TARGET WIDE
#define CUT_BATCH cut_batch_avx512
#define WRITE_NARROW write_narrow_avx512
#define WRITE_NARROW_STRIP write_narrow_strip_avx512
#define IN_ORDER(packed) V(permutexvar_epi64)(_mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), packed)
#define V(instruction) _mm512_##instruction
#define IF_GREATER(a, b, yes, no)                                                          \
    (Words) V(mask_mov_epi16)((Vector)(no), V(cmpgt_epi16_mask)((Vector)(a), (Vector)(b)), \
                              (Vector)(yes))
#define SIGNS(numbers) V(movepi32_mask)((Vector)(numbers))
typedef __m512i Vector;

/* For a width and a first bit: how to bring each sample's low bits to the top of its word. */
static struct {
    uint8_t picks[64], shifts[64];
} __attribute__((aligned(64))) unpackers[MOST_LOW_BITS + 1][8];

__attribute__((constructor)) static void make_unpackers(void) {
    for (unsigned width = 0; width <= MOST_LOW_BITS; width++)
        for (unsigned phase = 0; phase < 8; phase++)
            for (unsigned byte = 0; byte < 64; byte++) {
                unsigned four = phase + byte / 8 * 4 * width; /* where its word's samples start */
                unsigned top = 64 - four % 8 - byte % 8 / 2 * width;
                unpackers[width][phase].picks[byte] = four / 8 + 7 - byte % 8;
                unpackers[width][phase].shifts[byte] = (top - 16 + byte % 2 * 8) % 64;
            }
}

WIDE INLINE void list_ends(const uint8_t *data, unsigned phase, uint8_t *ends) {
    const Vector numbers = V(add_epi8)(byte_numbers(), V(set1_epi8)(1));
    __m128i reversed = reversed_bits(data);
    uint64_t first = reversed[0] & -1ull << phase;
    Vector early = V(mask_compress_epi8)(numbers, first, numbers);
    Vector late = V(mask_compress_epi8)(V(set1_epi8)(NO_END), reversed[1],
                                        V(add_epi8)(numbers, V(set1_epi8)(64)));
    _mm256_storeu_si256((__m256i *)ends, V(castsi512_si256)(early));
    _mm256_storeu_si256((__m256i *)(ends + __builtin_popcountll(first)), V(castsi512_si256)(late));
}

WIDE INLINE void join_parts(__m256i highs, const uint8_t *lows, const Vector *unpacker,
                            size_t width, size_t count, uint16_t *samples) {
    Vector words = V(permutexvar_epi8)(unpacker[0], V(loadu_si512)(lows));
    Vector low = V(multishift_epi64_epi8)(unpacker[1], words);
    *(Vector *)samples = V(shldv_epi16)(V(cvtepu8_epi16)(highs), low, V(set1_epi16)(width));
}

/* Eight samples of a row, and those of every eighth row after it. */
WIDE INLINE Vector eights_of(const uint16_t *samples) {
    const __m128i *own = (const __m128i *)samples;
    Vector two = V(inserti32x4)(V(castsi128_si512)(own[0]), own[USUAL_BLOCK], 1);
    return V(inserti32x4)(V(inserti32x4)(two, own[2 * USUAL_BLOCK], 2), own[3 * USUAL_BLOCK], 3);
}

#include "sheet_batch.h"
#endif
