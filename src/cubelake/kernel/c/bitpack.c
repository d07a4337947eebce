#include "bitpack.h"

#ifdef X86_DISPATCH
/* The widest value that fits a 32-bit lane wherever in a byte it starts. */
#define WIDEST_IN_LANE 25

/* Eight values take `width` whole bytes, so one shuffle serves every group of eight. */
__attribute__((target("avx2")))
static void unpack_eights(const uint8_t *data, unsigned phase, unsigned width, size_t count,
                          uint32_t *out) {
    unsigned upper = phase + 4 * width;
    __m256i starts = _mm256_add_epi32(
        _mm256_mullo_epi16(_mm256_set1_epi32(width), _mm256_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3)),
        _mm256_set_m128i(_mm_set1_epi32(upper % 8), _mm_set1_epi32(phase)));
    __m256i shuffle = _mm256_add_epi32(
        _mm256_mullo_epi32(_mm256_srli_epi32(starts, 3), _mm256_set1_epi32(0x01010101)),
        _mm256_set1_epi32(0x00010203));
    __m256i left = _mm256_and_si256(starts, _mm256_set1_epi32(7));
    __m256i right = _mm256_set1_epi32(32 - width);
    for (size_t i = 0; i < count; i += 8, data += width) {
        __m256i bytes = _mm256_set_m128i(_mm_loadu_si128((const __m128i *)(data + upper / 8)),
                                         _mm_loadu_si128((const __m128i *)data));
        __m256i words = _mm256_sllv_epi32(_mm256_shuffle_epi8(bytes, shuffle), left);
        _mm256_storeu_si256((__m256i *)(out + i), _mm256_srlv_epi32(words, right));
    }
}
#endif

void unpack_bits(const uint8_t *data, uint64_t bit, unsigned width, size_t count, uint32_t *out) {
#ifdef X86_DISPATCH
    if (width <= WIDEST_IN_LANE && __builtin_cpu_supports("avx2")) {
        unpack_eights(data + bit / 8, bit % 8, width, count, out);
        return;
    }
#endif
    for (size_t i = 0; i < count; i++, bit += width) out[i] = read_bits(data, bit, width);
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

uint8_t *pack_bits(const uint32_t *values, size_t count, uint32_t base, unsigned width,
                   uint8_t *out) {
    if (width == 0) return out;
    BitWriter writer = {out, 0, 0};
    size_t i = 0;
    for (; 2 * width <= 56 && i + 2 <= count; i += 2) {
        uint64_t pair = (uint64_t)(values[i] - base) << width | (values[i + 1] - base);
        write_bits(&writer, pair, 2 * width);
    }
    for (; i < count; i++) write_bits(&writer, values[i] - base, width);
    return writer.at + (writer.pending_bits > 0);
}
