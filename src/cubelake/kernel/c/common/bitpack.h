/* Integers of 0 to 32 bits, end to end, most significant bit first. All buffers need SLACK. */
#pragma once

#include "machine.h"

/* A pair of values then fills the byte in which the next pair starts, and fits a word with it. */
#define NARROWEST_BY_PAIRS 3
#define WIDEST_BY_PAIRS 28

/* At least 57 bits from `bit` on, at the top of a word. */
INLINE uint64_t bits_from(const uint8_t *data, uint64_t bit) {
    uint64_t word;
    memcpy(&word, data + bit / 8, 8);
    return __builtin_bswap64(word) << bit % 8;
}

INLINE uint32_t read_bits(const uint8_t *data, uint64_t bit, unsigned width) {
    return bits_from(data, bit) >> 32 >> (32 - width);
}

typedef struct {
    uint8_t *at;
    uint64_t pending;
    unsigned pending_bits;
} BitWriter;

/* Takes 1 to 56 bits. */
INLINE void write_bits(BitWriter *writer, uint64_t value, unsigned width) {
    writer->pending = writer->pending << width | value;
    writer->pending_bits += width;
    uint64_t word = __builtin_bswap64(writer->pending << (64 - writer->pending_bits));
    memcpy(writer->at, &word, 8);
    writer->at += writer->pending_bits / 8;
    writer->pending_bits %= 8;
}

/* The widest value that fits a 32-bit lane wherever in a byte it starts. */
#define WIDEST_IN_LANE 25

#ifdef X86_DISPATCH
/* Eight values take `width` whole bytes, so one shuffle serves every group of eight. */
typedef struct {
    __m256i shuffle, left, right;
    size_t upper; /* the byte in which the fifth value starts */
} Unpacker;

__attribute__((target("avx2"))) INLINE Unpacker unpacker_for(unsigned phase, unsigned width) {
    unsigned upper = phase + 4 * width;
    __m256i starts = _mm256_add_epi32(
        _mm256_mullo_epi16(_mm256_set1_epi32(width), _mm256_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3)),
        _mm256_set_m128i(_mm_set1_epi32(upper % 8), _mm_set1_epi32(phase)));
    __m256i shuffle = _mm256_add_epi32(
        _mm256_mullo_epi32(_mm256_srli_epi32(starts, 3), _mm256_set1_epi32(0x01010101)),
        _mm256_set1_epi32(0x00010203));
    return (Unpacker){shuffle, _mm256_and_si256(starts, _mm256_set1_epi32(7)),
                      _mm256_set1_epi32(32 - width), upper / 8};
}

__attribute__((target("avx2"))) INLINE __m256i unpack_eight(const Unpacker *unpacker,
                                                            const uint8_t *data) {
    __m256i bytes = _mm256_set_m128i(_mm_loadu_si128((const __m128i *)(data + unpacker->upper)),
                                     _mm_loadu_si128((const __m128i *)data));
    __m256i words = _mm256_shuffle_epi8(bytes, unpacker->shuffle);
    return _mm256_srlv_epi32(_mm256_sllv_epi32(words, unpacker->left), unpacker->right);
}
#endif

void unpack_bits(const uint8_t *data, uint64_t bit, unsigned width, size_t count, uint32_t *out);

/* Packs each value less `base`, and returns the end of the last byte. */
uint8_t *pack_bits(const uint32_t *values, size_t count, uint32_t base, unsigned width,
                   uint8_t *out);
