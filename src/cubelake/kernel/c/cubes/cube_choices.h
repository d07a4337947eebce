/* Chooses how to code a cube. See cube_rows.h for how this file is compiled.
 *
 * Every instruction set must choose alike. So floats are only ever added within their own lane,
 * and totals across lanes are taken of integers. */
#pragma once

#include "cube_rows.h"

#define QUOTIENTS (WIDEST_FIELD - 2) /* leaves room for the code for zero, and for rounding */
#define TRIAL_STRIDE 3 /* predictors are compared on every third cell */
#define WORTH_SPARSE 128 /* bits that sparse steps must save, since they are slower to decode */
#define WORTH_ADJUSTING 80 /* bits that adjustments must save; they take 64 */

/* A cube on its way to being coded. */
typedef struct {
    Row values[CUBE_CELLS];  /* with absent ones filled in, and shifted */
    Row present[CUBE_CELLS]; /* all ones or all zeros */
    Row codes[CUBE_CELLS];   /* folded residuals, which are zero where there is no value */
    Row step_bits;           /* the low bits of each step */
    Row anchors, anchor_codes;
    Presence presence;
    unsigned width, first, stop; /* the cells from `first` to `stop` are predicted */
    bool has_gaps;               /* a cell lacks a step between two that it has */
    Coding coding;
} __attribute__((aligned(64))) Draft;

LANE_CODE uint32_t total_of(Lanes lanes) { return running_sum(lanes)[LANES - 1]; }

LANE_CODE Floats floats_of(Lanes small) { return __builtin_convertvector((Signed)small, Floats); }

LANE_CODE Floats size_of(Lanes code) { return __builtin_convertvector(code, Floats); }

/* The whole part of the logarithm to base 2. */
LANE_CODE Lanes exponent_of(Floats number) { return ((Lanes)number >> 23) - 127; }

/* There are at least so many that the unary code of the `peak` is no wider than a field. */
LANE_CODE Lanes low_bits_for(Floats mean, Floats peak) {
    Signed usual = (Signed)exponent_of(mean + 0.7f);
    Signed needed = (Signed)exponent_of(peak / QUOTIENTS) + 1;
    return adjusted((Lanes)most(usual, needed), 0);
}

/* Each lane less the one before it. */
LANE_CODE void subtract_in_time(Lanes *row) {
    for (unsigned part = PARTS; part--;)
        row[part] -= earlier(row[part], part ? row[part - 1] : all(0));
}

LANE_CODE void residuals_of(const Draft *draft, unsigned cell, unsigned predictor, Lanes *row) {
    EACH_PART {
        Lanes predicted = predict(draft->values, cell, part, draft->width, predictor);
        row[part] = (draft->values[cell][part] - predicted) & draft->present[cell][part];
    }
}

/* Grows with the bits that a residual takes, since a float's bits are nearly its logarithm. */
LANE_CODE Lanes cost_of(Lanes residual) {
    return (Lanes)((Floats)((Lanes)floats_of(residual) & INT32_MAX) + 0.5f) >> 15;
}

/* Keeps the predictor if it beats the `best` cost so far, with or without the last step. */
LANE_CODE void try_predictor(Draft *draft, uint32_t *best, unsigned predictor) {
    Lanes alone = {0}, in_time = {0};
    for (unsigned cell = draft->first; cell < draft->stop; cell += TRIAL_STRIDE) {
        Lanes row[PARTS];
        residuals_of(draft, cell, predictor, row);
        EACH_PART alone += cost_of(row[part]);
        subtract_in_time(row);
        EACH_PART in_time += cost_of(row[part] & draft->present[cell][part]);
    }
    uint32_t cost = total_of(alone), timed = draft->has_gaps ? UINT32_MAX : total_of(in_time);
    if (MIN(cost, timed) >= *best) return;
    *best = MIN(cost, timed);
    draft->coding.predictor = predictor, draft->coding.in_time = timed < cost;
}

LANE_CODE void find_codes(Draft *draft, unsigned predictor) {
    for (unsigned cell = draft->first; cell < draft->stop; cell++) {
        Lanes row[PARTS];
        residuals_of(draft, cell, predictor, row);
        if (draft->coding.in_time) subtract_in_time(row);
        EACH_PART draft->codes[cell][part] = fold(row[part]) & draft->present[cell][part];
    }
}

LANE_CODE void choose_predictor(Draft *draft) {
    uint32_t best = UINT32_MAX;
#pragma GCC unroll 8
    for (unsigned predictor = 0; predictor < PREDICTOR_COUNT; predictor++)
        try_predictor(draft, &best, predictor);
    WITH_PREDICTOR(draft->coding.predictor, find_codes, draft);
}

/* The codes of each step in one part, as if no cell had an adjustment. */
typedef struct {
    Floats sum, peak, count, nonzero;
} Tally;

LANE_CODE Tally tally_of(const Draft *draft, unsigned part) {
    static const float SCALES[] = {2, 1, 0.5f, 0.25f};
    Floats sum = {0};
    Signed peak = {0}; /* Positive floats are in the order of their bits. */
    Lanes count = {0}, nonzero = {0};
    for (unsigned cell = draft->first; cell < draft->stop; cell++) {
        Lanes code = draft->codes[cell][part];
        Floats size = size_of(code) * SCALES[adjustment_of(&draft->coding, cell) + 1];
        sum += size, peak = most(peak, (Signed)size);
        count -= draft->present[cell][part];
        nonzero += least_unsigned(code, all(1));
    }
    return (Tally){sum, (Floats)peak, floats_of(count), floats_of(nonzero)};
}

/* Some cells, such as those on a coast or the tile's edge, are harder to predict in every step.
 * They get more low bits if that saves more than it takes to say so. */
LANE_CODE uint64_t choose_adjustments(const Draft *draft, const Tally *tallies) {
    Floats scales[PARTS];
    uint32_t steps = 0;
    EACH_PART { /* A step of mostly zeros tells little. */
        Lanes counts = (Lanes)(tallies[part].nonzero * 2 > tallies[part].count);
        Floats scale = 16 * tallies[part].count / (tallies[part].sum + 1);
        scales[part] = (Floats)((Lanes)scale & counts);
        steps += __builtin_popcount(bits_of(counts));
    }
    uint64_t adjustments = SAME_FOR_ALL_CELLS;
    int saved = 0; /* in sixteenths of a bit */
    for (unsigned cell = draft->first; cell < draft->stop; cell++) {
        Signed sizes = {0};
        EACH_PART {
            Floats relative = size_of(draft->codes[cell][part]) * scales[part];
            sizes += __builtin_convertvector(relative, Signed);
        }
        /* At a relative size r, the unary codes take about 1.5 r bits beyond their ones. */
        int size = total_of((Lanes)sizes) * 3 / 2, bit = 16 * steps;
        int adjustment = (size > 2 * bit) + (size > 4 * bit) - (size < bit);
        if (!(draft->presence.cells >> cell & 1)) continue;
        saved += size - (2 * size >> (adjustment + 1)) - adjustment * bit;
        adjustments += (uint64_t)adjustment << 2 * cell;
    }
    return saved > 16 * WORTH_ADJUSTING ? adjustments : SAME_FOR_ALL_CELLS;
}

/* The bits of each code, where `sparse` is all ones or all zeros. */
LANE_CODE Lanes length_of(Lanes code, Lanes low_bits, Lanes sparse) {
    Lanes is_short = sparse & (Lanes)(code == 0);
    return 1 + ((((code + sparse) >> low_bits) + low_bits - sparse) & ~is_short);
}

LANE_CODE Lanes step_lengths(const Draft *draft, unsigned part, Lanes step_bits, Lanes sparse) {
    Lanes lengths = {0};
    for (unsigned cell = draft->first; cell < draft->stop; cell++) {
        Lanes low_bits = adjusted(step_bits, adjustment_of(&draft->coding, cell));
        Lanes length = length_of(draft->codes[cell][part], low_bits, sparse);
        lengths += length & draft->present[cell][part];
    }
    return lengths;
}

/* Takes each step's low bits from its mean, and gives it a code for zero if that is shorter.
 * Gives the bits that those codes save. */
LANE_CODE uint32_t choose_step_bits(Draft *draft, unsigned part, Tally tally, bool may_be_sparse) {
    Lanes live = (Lanes)(tally.nonzero > 0);
    Lanes bits = low_bits_for(tally.sum / tally.count, tally.peak) & live;
    Lanes has_zeros = live & (Lanes)(tally.nonzero * 4 < tally.count * 3);
    uint32_t saved = 0;
    if (may_be_sparse && bits_of(has_zeros)) {
        Lanes sparse_bits = low_bits_for(tally.sum / tally.nonzero - 0.7f, tally.peak) & live;
        Lanes plain = step_lengths(draft, part, bits, all(0));
        Lanes sparse = step_lengths(draft, part, sparse_bits, all(UINT32_MAX));
        Lanes is_better = has_zeros & (Lanes)((Signed)sparse + 1 < (Signed)plain);
        saved = total_of((plain - sparse) & is_better);
        bits = choose(is_better, sparse_bits, bits);
        draft->coding.sparse |= bits_of(is_better) << part * LANES;
    }
    draft->step_bits[part] = bits;
    draft->coding.live |= bits_of(live) << part * LANES;
    return saved;
}

LANE_CODE void choose_low_bits(Draft *draft) {
    Coding *coding = &draft->coding;
    Tally tallies[PARTS];
    EACH_PART tallies[part] = tally_of(draft, part);
    coding->adjustments = choose_adjustments(draft, tallies);
    if (coding->adjustments != SAME_FOR_ALL_CELLS) EACH_PART tallies[part] = tally_of(draft, part);
    uint32_t saved = 0;
    for (unsigned part = 0; part < PARTS; part++)
        saved += choose_step_bits(draft, part, tallies[part], true);
    if (coding->sparse && saved < WORTH_SPARSE) {
        coding->sparse = 0;
        EACH_PART choose_step_bits(draft, part, tallies[part], false);
    }
    uint32_t fewest = WIDEST_FIELD, greatest = 0, bits[CUBE_STEPS];
    memcpy(bits, draft->step_bits, sizeof bits);
    for (unsigned step = 0; step < CUBE_STEPS; step++) {
        fewest = MIN(fewest, bits[step] | ((coding->live >> step & 1) - 1));
        greatest = MAX(greatest, bits[step]);
    }
    coding->fewest_bits = fewest, coding->spread_bits = bit_length(greatest - fewest);
}

/* Keeps this way of coding the anchors if it is shorter than the `best` so far. */
LANE_CODE void try_anchors(Draft *draft, uint32_t base, bool in_time, uint32_t *best) {
    Lanes codes[PARTS], sizes = {0}, nonzero = {0}, peak = {0};
    EACH_PART codes[part] = draft->anchors[part] - base;
    if (in_time) subtract_in_time(codes);
    EACH_PART codes[part] = fold(codes[part]) & lanes_of(draft->presence.steps, part);
    EACH_PART peak = most_unsigned(peak, codes[part]);
    bool vary = bits_of((Lanes)(peak != 0));
    unsigned shift = bits_of((Lanes)(peak >> 26 != 0)) ? 6 : 0; /* so that the sum fits */
    EACH_PART sizes += codes[part] >> shift, nonzero += least_unsigned(codes[part], all(1));
    uint64_t sum = (uint64_t)total_of(sizes) << shift;
    unsigned counts[] = {__builtin_popcount(draft->presence.steps), MAX(total_of(nonzero), 1)};
    for (unsigned sparse = 0; sparse < 2; sparse++) {
        unsigned low_bits = bit_length(sum / counts[sparse] | 1) - 1;
        while (bits_of((Lanes)(peak >> low_bits >= QUOTIENTS))) low_bits++;
        Lanes lengths = {0};
        EACH_PART lengths += length_of(codes[part], all(low_bits), all(-sparse)) &
                             lanes_of(draft->presence.steps, part);
        uint32_t length = total_of(lengths);
        if (length >= *best) continue;
        *best = length;
        Coding *coding = &draft->coding;
        coding->base = base, coding->anchor_bits = low_bits, coding->anchors_vary = vary;
        coding->anchors_in_time = in_time, coding->anchors_sparse = sparse;
        EACH_PART draft->anchor_codes[part] = codes[part];
    }
}

LANE_CODE void choose_anchors(Draft *draft) {
    uint32_t anchors[CUBE_STEPS], best = UINT32_MAX, votes = 0, commonest = 0;
    uint64_t sum = 0;
    memcpy(anchors, draft->anchors, sizeof anchors);
    for (unsigned step = 0; step < CUBE_STEPS; step++) {
        sum += anchors[step];
        if (!votes) commonest = anchors[step];
        votes += anchors[step] == commonest ? 1 : -1;
    }
    try_anchors(draft, anchors[0], true, &best);
    try_anchors(draft, votes > 2 ? commonest : sum / CUBE_STEPS, false, &best);
}

LANE_CODE void choose_coding(Draft *draft) {
    choose_anchors(draft);
    choose_predictor(draft);
    choose_low_bits(draft);
}
