/* Correctly rounded weighted sums of rows, for the values that GRIB usually holds. */
#pragma once

#include <stddef.h>

/* For each row, out gets the sum of value * weight and the sum of the weights, both over the
 * cells that are not NaN. A sum is NaN if its terms are too wide in range for this method.
 * `scratch` has room for a row and one more number. */
void weighted_sums(const double *values, size_t rows, const double *weights, size_t cells,
                   double *scratch, double *out);
