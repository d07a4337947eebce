#include "crc32c.h"

#define POLYNOMIAL 0x82F63B78u

/* after_zeros[n][b] is the checksum of byte b followed by n zero bytes. */
static uint32_t after_zeros[8][256];

void crc32c_init(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int zeros = 0; zeros < 8; zeros++) {
            for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? POLYNOMIAL : 0);
            after_zeros[zeros][byte] = crc;
        }
    }
}

static uint32_t with_tables(uint32_t crc, const uint8_t *data, size_t length) {
    for (; length >= 8; data += 8, length -= 8) {
        uint64_t word;
        memcpy(&word, data, 8);
        word ^= crc;
        crc = 0;
        for (int i = 0; i < 8; i++) crc ^= after_zeros[7 - i][word >> 8 * i & 255];
    }
    while (length--) crc = crc >> 8 ^ after_zeros[0][(crc ^ *data++) & 255];
    return crc;
}

#ifdef X86_DISPATCH
__attribute__((target("sse4.2")))
static uint32_t with_instructions(uint64_t crc, const uint8_t *data, size_t length) {
    for (; length >= 8; data += 8, length -= 8) {
        uint64_t word;
        memcpy(&word, data, 8);
        crc = _mm_crc32_u64(crc, word);
    }
    while (length--) crc = _mm_crc32_u8(crc, *data++);
    return crc;
}
#endif

uint32_t crc32c(uint32_t crc, const void *data, size_t length) {
#ifdef X86_DISPATCH
    if (__builtin_cpu_supports("sse4.2")) return with_instructions(crc, data, length);
#endif
    return with_tables(crc, data, length);
}
