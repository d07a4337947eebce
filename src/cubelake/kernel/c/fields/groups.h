/* Predicts the packed bits of a message in complex packing from its values. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef struct {
    int64_t reference, width, length;
} Group;

typedef struct {
    double reference, decimal, binary; /* an integer is (value * decimal - reference) * binary */
    long long least;                   /* of the differences */
    int order;                         /* of the differences: 0 to 2 */
} GroupCoding;

/* Applies the prediction to `bits` by exclusive or. The groups must fit `values` and `bits`.
 * False if some value is so far from an integer that another machine might round it otherwise. */
bool toggle_groups(uint8_t *bits, const double *values, const Group *groups, size_t count,
                   GroupCoding coding);
