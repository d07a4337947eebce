/* Two fixed rounds of the method in reductions/exact.py, which covers all other cases. */
#include "sums.h"

#include <math.h>

#include "lanes.h"

#define ACROSS(lanes, op) ((lanes)[0] op(lanes)[1] op(lanes)[2] op(lanes)[3])

/* Writes each value times its weight, or only the weight, with 0 for NaN cells. Returns the sum
 * of the magnitudes, roughly. */
INLINE double weigh(const double *values, const int32_t *at, const double *weights, size_t count,
                    bool weights_only, double *terms, bool *all_present) {
    Lanes bound = {0};
    Bits every = {-1, -1, -1, -1};
    size_t i = 0;
    for (; i + LANES <= count; i += LANES) {
        Lanes weight = *(const Lanes *)(weights + i);
        Lanes value = at ? (Lanes){values[at[i]], values[at[i + 1]], values[at[i + 2]],
                                   values[at[i + 3]]}
                         : *(const Lanes *)(values + i);
        Bits present = (Bits)(value == value);
        Bits term = (Bits)(weights_only ? weight : value * weight) & present;
        *(Bits *)(terms + i) = term;
        bound += (Lanes)(term & INT64_MAX);
        every &= present;
    }
    double total = ACROSS(bound, +);
    *all_present = ACROSS(every, &&);
    for (; i < count; i++) {
        double value = at ? values[at[i]] : values[i];
        *all_present &= !isnan(value);
        terms[i] = isnan(value) ? 0 : weights_only ? weights[i] : value * weights[i];
        total += fabs(terms[i]);
    }
    return total;
}

/* False unless `highs[r] + lows[r]` is the exact sum of each region's terms. */
INLINE bool add_up(const double *terms, const Entries *entries, int headroom, double bound,
                   double *highs, double *lows) {
    if (!(bound <= LARGEST)) return false;
    int exponent;
    frexp(bound, &exponent);
    /* The bound is the sum of magnitudes, so no partial sum passes a quarter of the pivot. */
    double coarse = ldexp(1, exponent + 2), fine = ldexp(coarse, headroom - 53);
    Bits left_over = {0};
    bool exact = true;
    for (size_t region = 0; region < entries->regions; region++) {
        int64_t i = entries->bounds[region], stop = entries->bounds[region + 1];
        Lanes high = {0}, low = {0};
        for (; i + LANES <= stop; i += LANES) {
            Lanes term = *(const Lanes *)(terms + i);
            Lanes top = (term + coarse) - coarse, rest = term - top;
            high += top;
            low += rest;
            left_over |= (Bits)(rest != (rest + fine) - fine);
        }
        double all_high = ACROSS(high, +), all_low = ACROSS(low, +);
        for (; i < stop; i++) {
            double top = (terms[i] + coarse) - coarse, rest = terms[i] - top;
            all_high += top;
            all_low += rest;
            exact &= rest == (rest + fine) - fine;
        }
        highs[region] = all_high;
        lows[region] = all_low;
    }
    return exact && !ACROSS(left_over, ||);
}

VECTORISED void region_sums(const double *values, size_t rows, size_t width,
                            const Entries *entries, double *scratch, double *totals, double *areas,
                            uint8_t *hard) {
    const int32_t *at = entries->columns;
    const double *weights = entries->weights, *whole_area = NULL;
    size_t regions = entries->regions, count = entries->bounds[regions], plane = rows * regions;
    int64_t longest = 0;
    for (size_t region = 0; region < regions; region++)
        longest = MAX(longest, entries->bounds[region + 1] - entries->bounds[region]);
    const int headroom = bit_length(longest + 1);
    for (size_t row = 0; row < rows; row++, values += width, totals += regions, areas += regions) {
        bool all_present;
        double bound = at ? weigh(values, at, weights, count, false, scratch, &all_present)
                          : weigh(values, NULL, weights, count, false, scratch, &all_present);
        bool exact = add_up(scratch, entries, headroom, bound, totals, totals + plane);
        if (all_present && whole_area) {
            memcpy(areas, whole_area, regions * sizeof *areas);
            memcpy(areas + plane, whole_area + plane, regions * sizeof *areas);
        } else {
            bound = weigh(values, at, weights, count, true, scratch, &all_present);
            exact &= add_up(scratch, entries, headroom, bound, areas, areas + plane);
            if (exact && all_present) whole_area = areas;
        }
        hard[row] = !exact;
    }
}

INLINE bool add_row(const double *restrict row, size_t width, bool squares, double *restrict high,
                    double *restrict middle, double *restrict low) {
    int64_t failed = 0;
    for (size_t i = 0; i < width; i++) {
        double value = row[i], term = squares ? value * value : value;
        double lost = fabs(add_to(low + i, add_to(middle + i, add_to(high + i, term))));
        if (squares) { /* what the square's rounding left out (Dekker) */
            double spread = value * (0x1p27 + 1), top = spread - (spread - value);
            double rest = value - top, error = ((top * top - term) + 2 * top * rest) + rest * rest;
            lost += fabs(add_to(low + i, add_to(middle + i, error)));
        }
        failed |= (lost > 0) | (fabs(term) > LARGEST);
    }
    return !failed;
}

VECTORISED bool group_sums(const double *values, size_t width, const int64_t *bounds, size_t runs,
                         bool squares, double *out) {
    size_t plane = runs * width;
    for (size_t run = 0; run < runs; run++, out += width) {
        double *middle = out + plane, *low = middle + plane;
        for (int64_t at = bounds[run]; at < bounds[run + 1]; at++) {
            const double *row = values + at * width;
            if (squares ? !add_row(row, width, true, out, middle, low)
                        : !add_row(row, width, false, out, middle, low))
                return false;
        }
        for (size_t i = 0; i < width; i++)
            if (isnan(out[i])) middle[i] = low[i] = 0;
    }
    return true;
}

#define HELD_COLUMNS 512 /* whose sums stay in the first cache */

INLINE bool add_terms(const double *restrict row, size_t width, double factor, double side,
                      double limit, bool is_excess, double *restrict high, double *restrict low) {
    int64_t failed = 0;
    for (size_t i = 0; i < width; i++) {
        double excess = side * (row[i] - limit);
        double term = factor * (!is_excess ? row[i] : excess < 0 ? 0 : excess);
        failed |= (fabs(add_to(low + i, add_to(high + i, term))) > 0) | (fabs(term) > LARGEST);
    }
    return !failed;
}

VECTORISED bool term_sums(const double *values, size_t width, const Terms *terms,
                          const int64_t *bounds, size_t runs, bool rounded, double *out) {
    const double side = terms->side, limit = terms->limit;
    for (size_t run = 0; run < runs; run++)
        for (size_t first = 0; first < width; first += HELD_COLUMNS) {
            const size_t count = MIN(HELD_COLUMNS, width - first);
            double high[HELD_COLUMNS], low[HELD_COLUMNS], *to = out + run * width + first;
            for (size_t i = 0; i < count; i++) high[i] = low[i] = 0;
            for (int64_t at = bounds[run]; at < bounds[run + 1]; at++) {
                const double *row = values + terms->rows[at] * width + first;
                const double factor = terms->factors[at];
                if (side ? !add_terms(row, count, factor, side, limit, true, high, low)
                         : !add_terms(row, count, factor, side, limit, false, high, low))
                    return false;
            }
            for (size_t i = 0; i < count; i++) {
                const double total = high[i] + low[i] * rounded;
                to[i] = total == total ? total : NAN;
            }
            for (size_t i = 0; !rounded && i < count; i++)
                to[runs * width + i] = low[i] == low[i] ? low[i] : 0;
        }
    return true;
}
