#include "chunk_table.h"

INLINE size_t chunks_from(const Sheet *sheet, size_t first_piece) {
    return MIN(SECTION_CHUNKS, pieces_in(sheet) - first_piece);
}

static uint32_t checksum_of(const Sheet *sheet, size_t first_piece, uint32_t seed, Bytes packed) {
    uint64_t chunk = sheet->first_chunk + first_piece;
    return crc32c(crc32c(seed, &chunk, sizeof chunk), packed.at + CHECKSUM_BYTES,
                  packed.length - CHECKSUM_BYTES);
}

/* Seven bits a byte, the lowest first. Each byte but the last has its top bit set. */
INLINE uint8_t *put_varint(uint8_t *to, uint64_t number) {
    for (; number >= 128; number >>= 7) *to++ = number | 128;
    *to = number;
    return to + 1;
}

INLINE uint64_t take_varint(const uint8_t **at) {
    uint64_t number = *(*at)++;
    for (unsigned shift = 7; __builtin_expect(number >> shift, 0); shift += 7)
        number = (number ^ 1ull << shift) | (uint64_t)*(*at)++ << shift;
    return number;
}

uint8_t *pack_section(const Sheet *sheet, size_t first_piece, uint32_t seed, const int64_t *starts,
                      const uint32_t *lengths, uint8_t *to) {
    const size_t count = chunks_from(sheet, first_piece);
    starts += sheet->first_chunk + first_piece, lengths += sheet->first_chunk + first_piece;
    uint32_t any = 1u << 31;
    for (size_t i = 0; i < count; i++) any |= lengths[i];
    const unsigned shift = to[CHECKSUM_BYTES] = __builtin_ctz(any);
    uint8_t *at = to + CHECKSUM_BYTES + 1;
    for (size_t i = 0; i < count; i++) {
        if (i && (first_piece + i) % sheet->band_pieces == 0)
            at = put_varint(at, starts[i] - starts[i - 1] - lengths[i - 1]);
        int64_t change = (int64_t)(lengths[i] >> shift) - (i ? lengths[i - 1] >> shift : 0);
        at = put_varint(at, (uint64_t)change << 1 ^ change >> 63);
    }
    uint32_t checksum = checksum_of(sheet, first_piece, seed, (Bytes){to, at - to});
    memcpy(to, &checksum, sizeof checksum);
    return at;
}

bool is_section(const Sheet *sheet, size_t first_piece, uint32_t seed, Bytes packed) {
    return load_little(packed.at, CHECKSUM_BYTES) == checksum_of(sheet, first_piece, seed, packed);
}

void unpack_section(const uint8_t *packed, int64_t start, Section *section) {
    const size_t count = chunks_from(section->sheet, section->first_piece);
    const size_t band = section->sheet->band_pieces;
    const unsigned shift = packed[CHECKSUM_BYTES];
    const uint8_t *at = packed + CHECKSUM_BYTES + 1;
    uint32_t units = 0;
    for (size_t i = 0, next_band = band - section->first_piece % band; i < count; i++) {
        if (i == next_band) start += take_varint(&at), next_band += band;
        uint64_t change = take_varint(&at);
        units += change >> 1 ^ -(change & 1);
        section->starts[i] = start, start += section->lengths[i] = units << shift;
    }
}
