#include "bitpack.h"

#ifdef X86_DISPATCH
__attribute__((target("avx2")))
static void unpack_eights(const uint8_t *data, unsigned phase, unsigned width, size_t count,
                          uint32_t *out) {
    Unpacker unpacker = unpacker_for(phase, width);
    for (size_t i = 0; i < count; i += 8, data += width)
        _mm256_storeu_si256((__m256i *)(out + i), unpack_eight(&unpacker, data));
}

/* Each pair is stored as a word, which begins with the bits that the pair before left over. */
__attribute__((target("avx2")))
static uint8_t *pack_eights(const uint32_t *values, size_t count, uint32_t base, unsigned width,
                            uint8_t *out) {
    __m256i widths = _mm256_set1_epi64x(width), swap = _mm256_setr_epi8(
        7, 6, 5, 4, 3, 2, 1, 0, 15, 14, 13, 12, 11, 10, 9, 8,
        7, 6, 5, 4, 3, 2, 1, 0, 15, 14, 13, 12, 11, 10, 9, 8);
    __m256i phases = _mm256_mul_epu32(widths, _mm256_setr_epi64x(0, 2, 4, 6)) & 7;
    for (size_t i = 0; i < count; i += 8, out += width) {
        __m256i eight = _mm256_sub_epi32(_mm256_loadu_si256((const __m256i *)(values + i)),
                                         _mm256_set1_epi32(base));
        __m256i pairs = _mm256_sllv_epi64(eight & UINT32_MAX, widths) | _mm256_srli_epi64(eight, 32);
        __m256i words = _mm256_sllv_epi64(pairs, 64 - phases - widths - widths) |
                        _mm256_sllv_epi64(_mm256_permute4x64_epi64(pairs, 0x90), 64 - phases);
        words = _mm256_shuffle_epi8(words, swap);
        for (unsigned pair = 0; pair < 4; pair++)
            memcpy(out + pair * width / 4, &(uint64_t){words[pair]}, 8);
    }
    return out;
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

uint8_t *pack_bits(const uint32_t *values, size_t count, uint32_t base, unsigned width,
                   uint8_t *out) {
    if (width == 0) return out;
    size_t i = 0;
#ifdef X86_DISPATCH
    if (width >= NARROWEST_BY_PAIRS && width <= WIDEST_BY_PAIRS && __builtin_cpu_supports("avx2"))
        out = pack_eights(values, i = count / 8 * 8, base, width, out);
#endif
    BitWriter writer = {out, 0, 0};
    for (; 2 * width <= 56 && i + 2 <= count; i += 2) {
        uint64_t pair = (uint64_t)(values[i] - base) << width | (values[i + 1] - base);
        write_bits(&writer, pair, 2 * width);
    }
    for (; i < count; i++) write_bits(&writer, values[i] - base, width);
    return writer.at + (writer.pending_bits > 0);
}
