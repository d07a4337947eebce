/* What coding and decoding share. A row is one cell's 32 steps, in PARTS vectors.
 *
 * This file and those that include it are compiled once for each instruction set. The including
 * file first defines LANES, TARGET, the types Lanes, Signed and Floats, and these functions:
 *
 *   least, most                  of two Signed
 *   least_unsigned, most_unsigned
 *   pick(from, places)           from[places[i]] in each lane i
 *   running_sum(lanes)           each lane plus all before it
 *   earlier(lanes, before)       each lane moved up by one, after the last lane of `before`
 *   widen(bytes)                 a byte in each lane
 *   bits_of(truths)              a bit for each lane of all ones
 *   bits_at(bytes, starts)       at least WIDEST_FIELD bits from each start on
 *   list_ones(word, first, out)  writes `first` plus the place of each one, modulo 256, and
 *                                gives their count; it may write 64 bytes in any case
 */
#pragma once

#include "cube_head.h"

#define PARTS (CUBE_STEPS / LANES)
#define EACH_PART _Pragma("GCC unroll 8") for (unsigned part = 0; part < PARTS; part++)
#define LANE_CODE INLINE TARGET

/* A Cube need not be aligned. */
typedef Lanes LooseLanes __attribute__((aligned(4), may_alias));
typedef LooseLanes Row[PARTS];

LANE_CODE Lanes all(uint32_t value) { return (Lanes){0} + value; }

LANE_CODE Lanes choose(Lanes truths, Lanes yes, Lanes no) {
    return (yes & truths) | (no & ~truths);
}

LANE_CODE Lanes last_of(Lanes lanes) { return pick(lanes, all(LANES - 1)); }

/* All ones in the lanes of these steps. */
LANE_CODE Lanes lanes_of(uint32_t steps, unsigned part) {
    static const uint32_t BITS[] = {1,   2,   4,    8,    16,   32,   64,    128,
                                    256, 512, 1024, 2048, 4096, 8192, 16384, 32768};
    return (Lanes)((all(steps >> part * LANES) & *(const LooseLanes *)BITS) != 0);
}

/* Numbers residuals in the order 0, -1, 1, -2, ... */
LANE_CODE Lanes fold(Lanes residual) { return residual << 1 ^ (Lanes)((Signed)residual >> 31); }

LANE_CODE Lanes unfold(Lanes code) { return code >> 1 ^ -(code & 1); }

LANE_CODE Lanes eighths(Lanes sum) { return (Lanes)((Signed)(sum + 4) >> 3); }

/* How far back the cell lies that stands in for an absent one: to the west, or else the north. */
INLINE unsigned to_neighbour(unsigned cell, unsigned width) {
    return cell & (width - 1) ? 1 : width;
}

/* From the rows before `cell`, which is not the first. */
LANE_CODE Lanes predict(const Row *rows, unsigned cell, unsigned part, unsigned width,
                        unsigned predictor) {
    Predictor weights = PREDICTORS[predictor];
    unsigned column = cell & (width - 1);
    if (cell < width || column == 0) {
        unsigned back = to_neighbour(cell, width);
        Lanes near = rows[cell - back][part];
        if (cell == back || !weights.along_edge) return near;
        return near + eighths((near - rows[cell - 2 * back][part]) * (uint32_t)weights.along_edge);
    }
    Lanes west = rows[cell - 1][part], north = rows[cell - width][part];
    Lanes corner = rows[cell - width - 1][part];
    if (predictor == FROM_WEST) return west;
    if (predictor == SMOOTH) return west + north - corner;
    Lanes north_east = rows[cell - width + (column + 1 < width)][part];
    return corner + eighths((west - corner) * (uint32_t)weights.west +
                            (north - corner) * (uint32_t)weights.north +
                            (north_east - north) * (uint32_t)weights.north_east);
}

/* Calls `function(..., predictor)` with a constant, so that each predictor has its own loop. */
#define WITH_PREDICTOR(predictor, function, ...) \
    ((predictor) == FROM_WEST ? function(__VA_ARGS__, FROM_WEST) \
     : (predictor) == SMOOTH  ? function(__VA_ARGS__, SMOOTH) \
     : (predictor) == DAMPED  ? function(__VA_ARGS__, DAMPED) \
                              : function(__VA_ARGS__, ROUGH))

LANE_CODE Lanes adjusted(Lanes low_bits, int adjustment) {
    Signed bits = most((Signed)low_bits + adjustment, (Signed){0});
    return (Lanes)least(bits, (Signed)all(WIDEST_FIELD));
}
