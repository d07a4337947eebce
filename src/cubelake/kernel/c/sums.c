/* Two fixed rounds of the method in reductions/exact.py, which covers all other cases. */
#include "sums.h"

#include <math.h>
#include <stdint.h>
#include <string.h>

#define LARGEST 1e280
#define LANES 2

typedef double Lanes __attribute__((vector_size(8 * LANES)));
typedef int64_t Bits __attribute__((vector_size(8 * LANES)));

/* Zeros stand for what lies past the end. */
static inline Lanes load(const double *from, size_t left) {
    Lanes lanes = {*from, 0};
    if (left >= LANES) memcpy(&lanes, from, sizeof lanes);
    return lanes;
}

static double exact_sum(const double *terms, size_t count, double bound) {
    if (!(bound <= LARGEST)) return NAN;
    int exponent, headroom = 64 - __builtin_clzll(count + 1);
    frexp(bound, &exponent);
    /* The bound is the sum of magnitudes, so no partial sum passes a quarter of the pivot. */
    double coarse = ldexp(1, exponent + 2), fine = ldexp(coarse, headroom - 53);
    Lanes high = {0}, low = {0};
    Bits left_over = {0};
    for (size_t i = 0; i < count; i += LANES) {
        Lanes term = load(terms + i, LANES);
        Lanes top = (term + coarse) - coarse, rest = term - top, bottom = (rest + fine) - fine;
        high += top;
        low += bottom;
        left_over |= (Bits)(rest != bottom);
    }
    return left_over[0] | left_over[1] ? NAN : (high[0] + high[1]) + (low[0] + low[1]);
}

/* Writes each value times its weight, or only the weight, with 0 for NaN cells. Returns the sum
 * of the magnitudes, roughly. */
static inline double weigh(const double *values, const double *weights, size_t cells,
                           int weights_only, double *terms, int *all_present) {
    Lanes bound = {0};
    Bits every = {-1, -1};
    for (size_t i = 0; i < cells; i += LANES) {
        Lanes value = load(values + i, cells - i), weight = load(weights + i, cells - i);
        Bits present = (Bits)(value == value);
        Bits term = (Bits)(weights_only ? weight : value * weight) & present;
        memcpy(terms + i, &term, sizeof term);
        bound += (Lanes)(term & INT64_MAX);
        every &= present;
    }
    *all_present = every[0] && every[1];
    return bound[0] + bound[1];
}

void weighted_sums(const double *values, size_t rows, const double *weights, size_t cells,
                   double *scratch, double *out) {
    int all_present;
    double bound = weigh(weights, weights, cells, 1, scratch, &all_present);
    double whole_area = exact_sum(scratch, cells, bound);
    for (size_t row = 0; row < rows; row++, values += cells, out += 2) {
        bound = weigh(values, weights, cells, 0, scratch, &all_present);
        out[0] = exact_sum(scratch, cells, bound);
        out[1] = whole_area;
        if (all_present) continue;
        bound = weigh(values, weights, cells, 1, scratch, &all_present);
        out[1] = exact_sum(scratch, cells, bound);
    }
}
