/* From packed integers to the float64 values that ecCodes gives, bit for bit. */
#pragma once

#include <math.h>

#include "machine.h"

typedef struct {
    double reference;
    int16_t binary_scale;
    int16_t decimal_scale;
    bool constant; /* a field of 0 bits: the reference itself, without the decimal scale */
    bool floats;   /* Each integer is a float32's bits, and nothing is scaled. */
} Scaling;

/* A scaling, ready to apply. */
typedef struct {
    double binary, reference, decimal;
} Factors;

/* Those of a constant field give its reference for the integer 0. Those of floats are NaN. */
Factors factors_of(const Scaling *scaling);

INLINE bool are_floats(const Factors *factors) { return isnan(factors->binary); }

INLINE double float_in(uint32_t bits) {
    float value;
    return memcpy(&value, &bits, sizeof value), value;
}

/* Of one double, or of a vector of them. */
#define SCALED(factors, integer) \
    (((integer) * (factors)->binary + (factors)->reference) * (factors)->decimal)

INLINE double scale_value(const Factors *factors, uint32_t integer) {
    return are_floats(factors) ? float_in(integer) : SCALED(factors, (double)integer);
}

void scale_values(const Scaling *scaling, uint32_t base, const uint32_t *integers, size_t count,
                  double *out);

/* Moves the first `present` values to the cells whose mask bit is set. The others become NaN. */
void spread_values(const uint8_t *mask, size_t present, size_t cells, double *values);

/* Masks are laid out as GRIB's bitmaps: most significant bit first, 1 for present. */
INLINE bool mask_has(const uint8_t *mask, size_t cell) { return mask[cell / 8] & 128 >> cell % 8; }

size_t count_present(const uint8_t *mask, size_t cells);
