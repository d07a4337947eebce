/* Exact weighted sums over regions and over runs of rows, as a few terms each. */
#pragma once

#include "common/machine.h"

/* The cells of some regions. Those of region r are entries bounds[r] to bounds[r + 1]. */
typedef struct {
    const int32_t *columns; /* of each entry; NULL if entry i is column i */
    const double *weights;
    const int64_t *bounds;
    size_t regions;
} Entries;

/* For each row of `values` and each region, sums value * weight into `totals` and the weights into
 * `areas`, where the value is not NaN. Both are [2][rows][regions]. `hard` marks each row that two
 * terms cannot hold. `scratch` has room for a double for each entry. */
void region_sums(const double *values, size_t rows, size_t width, const Entries *entries,
                 double *scratch, double *totals, double *areas, uint8_t *hard);

#define RUN_TERMS 3

/* Sums the rows from each of `bounds` up to the next, or their squares, into `out`, which is
 * [RUN_TERMS][runs][width] and zeroed. NaN spreads. False if so few terms cannot hold some sum. */
bool group_sums(const double *values, size_t width, const int64_t *bounds, size_t runs, bool squares,
              double *out);

/* Input i is row `rows[i]` of the values, or its excess over the limit, times `factors[i]`. */
typedef struct {
    const int64_t *rows;
    const double *factors;
    double side, limit; /* 1 for an excess above the limit, -1 below it, and 0 for the values */
} Terms;

/* As group_sums(), in two planes that need not be zeroed, or with `rounded` in one. */
bool term_sums(const double *values, size_t width, const Terms *terms, const int64_t *bounds,
               size_t runs, bool rounded, double *out);
