#include "crc32c.h"

#define POLYNOMIAL 0x82F63B78u

/* after_zeros[n][b] is the checksum of byte b followed by n zero bytes. */
static uint32_t after_zeros[8][256];

/* What carries 16 bytes over the 64, or 128, that follow: powers of x, modulo the polynomial. */
static uint64_t carriers[2][2];

/* The same for a checksum, over so many words of 8 bytes. */
#define MOST_THIRD 128 /* words */
static uint32_t over_words[2 * MOST_THIRD + 1];

#define ONE 0x80000000u

static uint32_t times_x(uint32_t power, unsigned exponent) {
    while (exponent--) power = power >> 1 ^ (power & 1 ? POLYNOMIAL : 0);
    return power;
}

void crc32c_init(void) {
    for (unsigned i = 0, bits = 512; i < 2; i++, bits *= 2)
        carriers[i][0] = times_x(ONE, bits + 31), carriers[i][1] = times_x(ONE, bits - 33);
    for (unsigned i = 1; i <= 2 * MOST_THIRD; i++)
        over_words[i] = i > 1 ? times_x(over_words[i - 1], 64) : times_x(ONE, 64 - 33);
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int zeros = 0; zeros < 8; zeros++) {
            for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? POLYNOMIAL : 0);
            after_zeros[zeros][byte] = crc;
        }
    }
}

INLINE uint64_t word_at(const uint8_t *data) {
    uint64_t word;
    return memcpy(&word, data, sizeof word), word;
}

static uint32_t with_tables(uint32_t crc, const uint8_t *data, size_t length) {
    for (; length >= 8; data += 8, length -= 8) {
        uint64_t word = word_at(data) ^ crc;
        crc = 0;
        for (int i = 0; i < 8; i++) crc ^= after_zeros[7 - i][word >> 8 * i & 255];
    }
    while (length--) crc = crc >> 8 ^ after_zeros[0][(crc ^ *data++) & 255];
    return crc;
}

#ifdef X86_DISPATCH
__attribute__((target("sse4.2")))
static uint32_t with_instructions(uint64_t crc, const uint8_t *data, size_t length) {
    for (; length >= 8; data += 8, length -= 8) crc = _mm_crc32_u64(crc, word_at(data));
    while (length--) crc = _mm_crc32_u8(crc, *data++);
    return crc;
}

#define WORTH_FOLDING 256

/* One checksum waits three cycles for each word, so three thirds are taken side by side. */
AVX2 static uint32_t by_thirds(uint64_t crc, const uint8_t *data, size_t length) {
    for (size_t words; (words = MIN(length / 24, MOST_THIRD)) > 1;) {
        uint64_t crcs[] = {crc, 0, 0};
        for (size_t at = 0; at < words; at++)
            for (size_t i = 0; i < 3; i++)
                crcs[i] = _mm_crc32_u64(crcs[i], word_at(data + 8 * (i * words + at)));
        __m128i both = {crcs[0], crcs[1]}, by = {over_words[2 * words], over_words[words]};
        both = _mm_clmulepi64_si128(both, by, 0x00) ^ _mm_clmulepi64_si128(both, by, 0x11);
        crc = _mm_crc32_u64(0, both[0]) ^ crcs[2];
        data += 24 * words, length -= 24 * words;
    }
    return with_instructions(crc, data, length);
}

WIDE INLINE __m512i fold(__m512i folded, const uint64_t *carrier, __m512i next) {
    __m512i by = _mm512_broadcast_i32x4(_mm_loadu_si128((const __m128i *)carrier));
    return _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(folded, by, 0x00),
                                     _mm512_clmulepi64_epi128(folded, by, 0x11), next, 0x96);
}

/* Folds all whole vectors, in two chains, into one that has the same checksum. */
WIDE static uint32_t by_folding(uint32_t crc, const uint8_t *data, size_t length) {
    __m512i folded = _mm512_loadu_si512(data) ^ _mm512_zextsi128_si512(_mm_cvtsi32_si128(crc));
    __m512i other = _mm512_loadu_si512(data + 64);
    for (data += 128, length -= 128; length >= 128; data += 128, length -= 128) {
        folded = fold(folded, carriers[1], _mm512_loadu_si512(data));
        other = fold(other, carriers[1], _mm512_loadu_si512(data + 64));
    }
    folded = fold(folded, carriers[0], other);
    if (length >= 64)
        folded = fold(folded, carriers[0], _mm512_loadu_si512(data)), data += 64, length -= 64;
    uint8_t bytes[64];
    _mm512_storeu_si512(bytes, folded);
    return with_instructions(with_instructions(0, bytes, 64), data, length);
}
#endif

uint32_t crc32c(uint32_t crc, const void *data, size_t length) {
#ifdef X86_DISPATCH
    if (length >= WORTH_FOLDING && has_wide()) return by_folding(crc, data, length);
    if (has_avx2()) return by_thirds(crc, data, length);
    if (__builtin_cpu_supports("sse4.2")) return with_instructions(crc, data, length);
#endif
    return with_tables(crc, data, length);
}
