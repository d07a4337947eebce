#include "bitpack.h"

#ifdef X86_DISPATCH
__attribute__((target("avx2")))
static void unpack_eights(const uint8_t *data, unsigned phase, unsigned width, size_t count,
                          uint32_t *out) {
    Unpacker unpacker = unpacker_for(phase, width);
    for (size_t i = 0; i < count; i += 8, data += width)
        _mm256_storeu_si256((__m256i *)(out + i), unpack_eight(&unpacker, data));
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
    BitWriter writer = {out, 0, 0};
    size_t i = 0;
    for (; 2 * width <= 56 && i + 2 <= count; i += 2) {
        uint64_t pair = (uint64_t)(values[i] - base) << width | (values[i + 1] - base);
        write_bits(&writer, pair, 2 * width);
    }
    for (; i < count; i++) write_bits(&writer, values[i] - base, width);
    return writer.at + (writer.pending_bits > 0);
}
