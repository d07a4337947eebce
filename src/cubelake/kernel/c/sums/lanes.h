/* A few doubles that are worked on together. */
#pragma once

#include "common/machine.h"

#define LARGEST 1e280 /* as in reductions/exact.py */
#define LANES 4

typedef double Lanes __attribute__((vector_size(8 * LANES), aligned(8)));
typedef int64_t Bits __attribute__((vector_size(8 * LANES), aligned(8)));
typedef int32_t Halves __attribute__((vector_size(4 * LANES), aligned(4)));

/* AVX2 converts only signed integers. The detour is exact. */
#define from_integers(at) \
    ({ \
        Halves own_ = *(const Halves *)(at) ^ INT32_MIN; \
        (Lanes){own_[0], own_[1], own_[2], own_[3]} + 0x1p31; \
    })

/* All bits for each of the flags that is not set. */
#define are_false(flags) \
    ({ \
        uint32_t own_; \
        memcpy(&own_, flags, sizeof own_); \
        (Bits)((((Bits){0} + own_) & (Bits){1, 1 << 8, 1 << 16, 1 << 24}) == 0); \
    })

/* Returns what the rounded sum lacks (Knuth). */
INLINE double add_to(double *restrict sum, double term) {
    double total = *sum + term, from_term = total - *sum;
    double error = (*sum - (total - from_term)) + (term - from_term);
    *sum = total;
    return error;
}
