#include "groups.h"

#include <math.h>

bool toggle_groups(uint8_t *bits, const double *values, const Group *groups, size_t count,
                   GroupCoding coding) {
    uint64_t last = 0, before = 0, pending = 0;
    int held = 0, unpredicted = coding.order;
    bool clear = true;
    for (const Group *group = groups; group < groups + count; group++) {
        int width = group->width;
        uint64_t ones = (1ull << width) - 1, base = coding.least + (uint64_t)group->reference;
        for (const double *end = values + group->length; values < end; values++) {
            uint64_t packed = ones; /* for a missing value */
            if (!isnan(*values)) {
                double exact = (*values * coding.decimal - coding.reference) * coding.binary;
                int64_t whole = fabs(exact) < 0x1p40 ? (int64_t)(exact + 0.5) : 0;
                uint64_t expected = coding.order == 2 ? 2 * last - before : coding.order * last;
                clear &= fabs(exact - whole) < 0.25;
                packed = unpredicted ? (unpredicted--, 0) : (whole - expected - base) & ones;
                before = last, last = whole;
            }
            pending = pending << width | packed, held += width;
            if (held >= 32)
                for (int stop = held - 32; held > stop;) *bits++ ^= pending >> (held -= 8);
        }
    }
    while (held >= 8) *bits++ ^= pending >> (held -= 8);
    if (held) *bits ^= pending << (8 - held);
    return clear;
}
