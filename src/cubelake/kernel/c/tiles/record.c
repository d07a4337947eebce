#include "record_wide.h"

#ifdef X86_DISPATCH
PairPacking pair_packings[WIDEST_BY_PAIRS + 1];

__attribute__((constructor)) static void make_pair_packings(void) {
    for (unsigned width = 0; width <= WIDEST_BY_PAIRS; width++)
        for (unsigned pair = 0, start = 0; pair < 8; pair++, start += 2 * width) {
            pair_packings[width].phases[pair] = start % 8;
            for (unsigned byte = 0; byte < 8; byte++)
                pair_packings[width].picks[start / 8 + byte] = 8 * pair + 7 - byte;
        }
}
#endif

INLINE uint8_t *encode_record(const uint32_t *integers, CellSet present, unsigned cells,
                              uint8_t *to) {
    if (!present) {
        *to = ALL_MISSING;
        return to + 1;
    }
    unsigned count = __builtin_popcount(present), form;
    uint32_t base = UINT32_MAX, most = 0;
    for (unsigned i = 0; i < count; i++) {
        base = MIN(base, integers[i]);
        most = MAX(most, integers[i]);
    }
    unsigned width = bit_length(most - base);
    if (count < cells || base >> 24)
        form = MASKED;
    else if (base > UINT16_MAX)
        form = LONG_BASE;
    else /* The base's low byte can go if that widens no offset. */
        form = bit_length(most - (base & 0xFF00)) == width ? COARSE_BASE : SHORT_BASE;

    unsigned dropped = 8 * (form == COARSE_BASE);
    uint32_t stored = base >> dropped;
    to[0] = form << 6 | width;
    memcpy(to + 1, &stored, sizeof stored);
    to[5] = present >> 8, to[6] = present;
    to += form == MASKED ? RECORD_FRAME : 2 + form;
    return pack_bits(integers, count, stored << dropped, width, to);
}

VECTORISED uint8_t *write_record(const uint32_t *integers, CellSet present, unsigned cells,
                                 uint8_t *to) {
    /* The usual case, compiled apart so that its loops have a known length. */
    if (present == UINT16_MAX) return encode_record(integers, UINT16_MAX, STRIP_CELLS, to);
    return encode_record(integers, present, cells, to);
}
