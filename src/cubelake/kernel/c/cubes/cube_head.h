/* What a cube says before its values: which are present, and how they are coded. */
#pragma once

#include "cube.h"
#include "cube_bits.h"

#define ALL_STEPS UINT32_MAX

/* The cells and the steps that have any value. */
typedef struct {
    uint32_t cells, steps;
    bool is_ragged; /* some of those cells lack some of those steps */
} Presence;

/* Weights, in eighths, of the slopes among a cell's neighbours. */
typedef struct {
    int8_t west, north, north_east;
    int8_t along_edge;
} Predictor;

enum { FROM_WEST, SMOOTH, DAMPED, ROUGH, PREDICTOR_COUNT };

static const Predictor PREDICTORS[PREDICTOR_COUNT] = {
    [FROM_WEST] = {8, 0, 0, 0},
    [SMOOTH] = {8, 8, 0, 7},
    [DAMPED] = {7, 6, 2, 4},
    [ROUGH] = {4, 4, 1, 0},
};

#define WIDEST_FIELD 31
#define PLACE_BITS 13 /* hold the byte at which the unary codes start */
#define SAME_FOR_ALL_CELLS 0x5555555555555555 /* the adjustments that change nothing */

/* How a cube of predicted values is coded. */
typedef struct {
    uint32_t base; /* from which the anchors are counted */
    bool anchors_vary, anchors_in_time, anchors_sparse;
    unsigned anchor_bits;

    uint32_t live;   /* the steps that have any residual but zero */
    uint32_t sparse; /* those of them in which zero has a code of its own */
    unsigned shift;  /* so many low bits of every value are those of its anchor */
    unsigned predictor;
    bool in_time; /* the last step's residual is subtracted from each */
    unsigned fewest_bits; /* the low bits of a step are these and some more, */
    unsigned spread_bits; /* whose number has this width */
    uint64_t adjustments; /* 2 bits a cell: it has 1 low bit fewer than its step, to 2 more */
} Coding;

INLINE int adjustment_of(const Coding *coding, unsigned cell) {
    return (int)(coding->adjustments >> 2 * cell & 3) - 1;
}

INLINE Presence presence_of(const Cube *cube) {
    uint32_t cells = 0, steps = 0, common = ALL_STEPS;
    for (unsigned cell = 0; cell < CUBE_CELLS; cell++) {
        uint32_t own = cube->present[cell];
        cells |= (uint32_t)(own != 0) << cell;
        steps |= own;
        common &= own | -(uint32_t)(own == 0);
    }
    return (Presence){cells, steps, cells && common != steps};
}

INLINE void put_presence(CubeWriter *writer, const Cube *cube, Presence presence, CubeShape shape) {
    put_subset(writer, presence.cells, shape.cells);
    if (!presence.cells) return;
    put_subset(writer, presence.steps, shape.steps);
    put_bits(writer, presence.is_ragged, 1);
    if (!presence.is_ragged) return;
    uint32_t last = presence.steps;
    for (uint32_t left = presence.cells; left; left &= left - 1) {
        uint32_t own = cube->present[__builtin_ctz(left)];
        put_bits(writer, own != last, 1);
        if (own != last) put_subset(writer, last = own, presence.steps);
    }
}

INLINE Presence take_presence(CubeReader *reader, CubeShape shape, Cube *cube) {
    Presence presence = {take_subset(reader, shape.cells)};
    if (presence.cells) {
        presence.steps = take_subset(reader, shape.steps);
        presence.is_ragged = take_bits(reader, 1);
    }
    for (unsigned cell = 0; cell < CUBE_CELLS; cell++)
        cube->present[cell] = presence.steps & -(presence.cells >> cell & 1);
    uint32_t last = presence.steps;
    for (uint32_t left = presence.is_ragged ? presence.cells : 0; left; left &= left - 1) {
        if (take_bits(reader, 1)) last = take_subset(reader, presence.steps);
        cube->present[__builtin_ctz(left)] = last;
    }
    return presence;
}

INLINE void put_coding(CubeWriter *writer, const Coding *coding, uint32_t steps) {
    put_number(writer, coding->base);
    put_bits(writer, coding->anchors_vary, 1);
    if (coding->anchors_vary) {
        put_bits(writer, coding->anchors_in_time, 1);
        put_bits(writer, coding->anchors_sparse, 1);
        put_bits(writer, coding->anchor_bits, 5);
    }
    put_subset(writer, coding->live, steps);
    if (!coding->live) return;
    put_subset(writer, coding->sparse, coding->live);
    put_bits(writer, coding->shift != 0, 1);
    if (coding->shift) put_bits(writer, coding->shift, 5);
    put_bits(writer, coding->predictor, 2);
    put_bits(writer, coding->in_time, 1);
    put_bits(writer, coding->fewest_bits, 5);
    put_bits(writer, coding->spread_bits, 3);
    put_bits(writer, coding->adjustments != SAME_FOR_ALL_CELLS, 1);
    if (coding->adjustments == SAME_FOR_ALL_CELLS) return;
    put_bits(writer, (uint32_t)coding->adjustments, 32);
    put_bits(writer, coding->adjustments >> 32, 32);
}

INLINE Coding take_coding(CubeReader *reader, uint32_t steps) {
    Coding coding = {.base = take_number(reader), .adjustments = SAME_FOR_ALL_CELLS};
    coding.anchors_vary = take_bits(reader, 1);
    if (coding.anchors_vary) {
        coding.anchors_in_time = take_bits(reader, 1);
        coding.anchors_sparse = take_bits(reader, 1);
        coding.anchor_bits = take_bits(reader, 5);
    }
    coding.live = take_subset(reader, steps);
    if (!coding.live) return coding;
    coding.sparse = take_subset(reader, coding.live);
    coding.shift = take_bits(reader, 1) ? take_bits(reader, 5) : 0;
    coding.predictor = take_bits(reader, 2);
    coding.in_time = take_bits(reader, 1);
    coding.fewest_bits = take_bits(reader, 5);
    coding.spread_bits = take_bits(reader, 3);
    if (!take_bits(reader, 1)) return coding;
    coding.adjustments = take_bits(reader, 32);
    coding.adjustments |= (uint64_t)take_bits(reader, 32) << 32;
    return coding;
}
