#include "scaling.h"

/* Repeated division rounds differently from pow(), and ecCodes divides. */
static double decimal_factor(int scale) {
    double factor = 1;
    for (; scale > 0 && factor != 0; scale--) factor /= 10;
    for (; scale < 0 && !isinf(factor); scale++) factor *= 10;
    return factor;
}

Factors factors_of(const Scaling *scaling) {
    if (scaling->floats) return (Factors){NAN, NAN, NAN};
    /* Adding -0.0 changes no number, not even the sign of a zero. */
    if (scaling->constant) return (Factors){-0.0, scaling->reference, 1};
    return (Factors){ldexp(1, scaling->binary_scale), scaling->reference,
                     decimal_factor(scaling->decimal_scale)};
}

VECTORISED void scale_values(const Scaling *scaling, uint32_t base, const uint32_t *integers,
                             size_t count, double *out) {
    double reference = scaling->reference;
    if (scaling->constant) {
        for (size_t i = 0; i < count; i++) out[i] = reference;
        return;
    }
    if (scaling->floats) {
        for (size_t i = 0; i < count; i++) out[i] = float_in(integers[i] + base);
        return;
    }
    Factors factors = factors_of(scaling);
    for (size_t i = 0; i < count; i++) {
        /* AVX2 converts only signed integers. The detour is exact. */
        double integer = (int32_t)(integers[i] + base + 0x80000000u) + 2147483648.0;
        out[i] = SCALED(&factors, integer);
    }
}

void spread_values(const uint8_t *mask, size_t present, size_t cells, double *values) {
    /* Backwards, so that nothing is overwritten before it has moved. */
    while (cells > present) {
        if (cells % 8 == 0 && mask[cells / 8 - 1] == 255) {
            cells -= 8, present -= 8;
            memmove(values + cells, values + present, 8 * sizeof *values);
        } else {
            cells--;
            values[cells] = mask_has(mask, cells) ? values[--present] : NAN;
        }
    }
}

VECTORISED size_t count_present(const uint8_t *mask, size_t cells) {
    size_t present = 0;
    for (; cells >= 64; mask += 8, cells -= 64) {
        uint64_t word;
        memcpy(&word, mask, 8);
        present += __builtin_popcountll(word);
    }
    for (; cells >= 8; cells -= 8) present += __builtin_popcount(*mask++);
    return cells ? present + __builtin_popcount(*mask >> (8 - cells)) : present;
}
