/* Codes a cube. See cube_rows.h for how this file is compiled. */
#pragma once

#include "common/bitpack.h"
#include "cube_choices.h"

/* The anchors, the steps' low bits, and every cell but the first. */
#define MOST_FIELDS ((CUBE_CELLS + 1) * CUBE_STEPS)

/* Fields of 0 to WIDEST_FIELD bits on their way into a stream, two to a word. */
typedef struct {
    uint64_t bits[MOST_FIELDS / 2], widths[MOST_FIELDS / 2];
    size_t count;
    Lanes lengths; /* which add up to the stream's */
} __attribute__((aligned(64))) Stream;

typedef uint64_t Pairs __attribute__((vector_size(4 * LANES), may_alias));

LANE_CODE void add_fields(Stream *stream, Lanes bits, Lanes widths) {
    Pairs first_widths = (Pairs)widths & UINT32_MAX;
    *(Pairs *)(stream->bits + stream->count) =
        ((Pairs)bits & UINT32_MAX) | (Pairs)bits >> 32 << first_widths;
    *(Pairs *)(stream->widths + stream->count) = first_widths + ((Pairs)widths >> 32);
    stream->count += LANES / 2;
    stream->lengths += widths;
}

/* Joins neighbours for as long as they fit, since each word takes a write of its own. */
LANE_CODE void put_stream(CubeWriter *writer, Stream *stream) {
    uint64_t spare[2][MOST_FIELDS / 4], *bits = stream->bits, *widths = stream->widths;
    uint64_t *joined_bits = spare[0], *joined_widths = spare[1];
    size_t count = stream->count, length = total_of(stream->lengths);
    /* A count starts as a multiple of 16. */
    for (unsigned turn = 0; turn < 4 && length * 2 <= count * LONGEST_PUT; turn++) {
        uint64_t too_long = 0;
#pragma GCC ivdep
        for (size_t i = 0; i < count / 2; i++) {
            joined_bits[i] = bits[2 * i] | bits[2 * i + 1] << widths[2 * i];
            joined_widths[i] = widths[2 * i] + widths[2 * i + 1];
            too_long |= joined_widths[i];
        }
        if (too_long >= 64) break;
        uint64_t *free_bits = bits, *free_widths = widths;
        bits = joined_bits, widths = joined_widths, count /= 2;
        joined_bits = free_bits, joined_widths = free_widths;
    }
    CubeWriter own = *writer; /* which no store of bytes can change */
    for (size_t i = 0; i < count; i++) {
        if (__builtin_expect(widths[i] <= LONGEST_PUT, 1)) {
            put_bits(&own, bits[i], widths[i]);
        } else {
            put_bits(&own, (uint32_t)bits[i], 32);
            put_bits(&own, bits[i] >> 32, widths[i] - 32);
        }
    }
    *writer = own;
}

typedef struct {
    Stream fields, unary;
} Streams;

LANE_CODE void add_codes(Streams *streams, Lanes code, Lanes low_bits, Lanes coded, Lanes sparse) {
    Lanes has_field = coded & ~(sparse & (Lanes)(code == 0));
    code = (code + sparse) & has_field;
    Lanes zeros = ((code >> low_bits) - sparse) & has_field;
    add_fields(&streams->fields, code & ~(all(UINT32_MAX) << low_bits), low_bits & has_field);
    add_fields(&streams->unary, -coded << zeros, (zeros + 1) & coded);
}

LANE_CODE void fill_streams(const Draft *draft, Streams *streams) {
    const Coding coding = draft->coding;
    streams->fields.count = streams->unary.count = 0;
    streams->fields.lengths = streams->unary.lengths = all(0);
    if (coding.anchors_vary)
        EACH_PART add_codes(streams, draft->anchor_codes[part], all(coding.anchor_bits),
                            lanes_of(draft->presence.steps, part), all(-coding.anchors_sparse));
    if (!coding.live) return;
    Lanes live[PARTS], sparse[PARTS];
    EACH_PART {
        live[part] = lanes_of(coding.live, part), sparse[part] = lanes_of(coding.sparse, part);
        add_fields(&streams->fields, (draft->step_bits[part] - coding.fewest_bits) & live[part],
                   coding.spread_bits & live[part]);
    }
    for (unsigned cell = draft->first; cell < draft->stop; cell++)
        EACH_PART add_codes(streams, draft->codes[cell][part],
                            adjusted(draft->step_bits[part], adjustment_of(&coding, cell)),
                            draft->present[cell][part] & live[part], sparse[part]);
}

/* Gives the end of the cube, or NULL if it would take `limit` bits from here on or more. */
LANE_CODE uint8_t *put_predicted(CubeWriter writer, Draft *draft, const uint8_t *start,
                                 size_t limit) {
    Streams streams;
    choose_coding(draft);
    fill_streams(draft, &streams);
    uint8_t head[32];
    CubeWriter trial = {head};
    put_coding(&trial, &draft->coding, draft->presence.steps);
    size_t bits = 1 + PLACE_BITS + 8 * (trial.at - head) + trial.pending_bits +
                  total_of(streams.fields.lengths);
    if (bits + total_of(streams.unary.lengths) >= limit) return NULL;
    put_bits(&writer, 1, 1);
    put_bits(&writer, writer.at - start + divide_up(writer.pending_bits + bits - 1, 8), PLACE_BITS);
    put_coding(&writer, &draft->coding, draft->presence.steps);
    put_stream(&writer, &streams.fields);
    end_bits(&writer);
    put_stream(&writer, &streams.unary);
    return end_bits(&writer);
}

LANE_CODE uint8_t *put_plain(CubeWriter writer, const Cube *cube, uint32_t base, unsigned width) {
    put_bits(&writer, 0, 1);
    put_number(&writer, base);
    put_bits(&writer, width, 6);
    uint32_t values[CUBE_CELLS * CUBE_STEPS + SLACK / 4], count = 0;
    for (unsigned cell = 0; width && cell < CUBE_CELLS; cell++) {
        uint32_t steps = cube->present[cell], *row = values + count;
        memcpy(row, cube->values[cell], sizeof(Row));
        if (steps & (steps + 1))
            for (; steps; steps &= steps - 1) values[count++] = row[__builtin_ctz(steps)];
        else
            count += __builtin_popcount(steps);
    }
    return count ? pack_bits(values, count, base, width, end_bits(&writer)) : end_bits(&writer);
}

/* A step's anchor is its first value. A step without values repeats its neighbour's. */
INLINE void find_anchors(const Cube *cube, Presence presence, uint32_t *anchors) {
    unsigned first = __builtin_ctz(presence.cells);
    memcpy(anchors, cube->values[first], sizeof cube->values[first]);
    uint32_t lacking = presence.steps & ~cube->present[first];
    for (unsigned cell = first; lacking; lacking &= ~cube->present[cell++])
        for (uint32_t found = lacking & cube->present[cell]; found; found &= found - 1)
            anchors[__builtin_ctz(found)] = cube->values[cell][__builtin_ctz(found)];
    for (uint32_t empty = ~presence.steps; empty; empty &= empty - 1) {
        unsigned step = __builtin_ctz(empty);
        anchors[step] = anchors[step ? step - 1 : (unsigned)__builtin_ctz(presence.steps)];
    }
}

typedef struct {
    uint32_t low, high;
} Extent;

/* Copies the values, and fills in those that are absent as a decoder will. */
LANE_CODE Extent start_draft(const Cube *cube, Draft *draft) {
    uint32_t anchors[CUBE_STEPS];
    find_anchors(cube, draft->presence, anchors);
    memcpy(draft->anchors, anchors, sizeof anchors);
    Lanes low = all(UINT32_MAX), high = {0}, any = {0};
    draft->has_gaps = false;
    for (unsigned cell = 0; cell < draft->stop; cell++) {
        uint32_t steps = cube->present[cell];
        draft->has_gaps |= (steps & (steps + (steps & -steps))) != 0;
        const LooseLanes *other = draft->anchors;
        if (cell >= draft->first) other = draft->values[cell - to_neighbour(cell, draft->width)];
        EACH_PART {
            Lanes present = draft->present[cell][part] = lanes_of(steps, part);
            Lanes value = choose(present, ((const Row *)cube->values)[cell][part], other[part]);
            draft->values[cell][part] = value;
            low = least_unsigned(low, value), high = most_unsigned(high, value);
            any |= value ^ draft->anchors[part];
        }
    }
    uint32_t lowest = UINT32_MAX, highest = 0, ones = 0;
    for (unsigned lane = 0; lane < LANES; lane++)
        lowest = MIN(lowest, low[lane]), highest = MAX(highest, high[lane]), ones |= any[lane];
    unsigned shift = ones ? __builtin_ctz(ones) : 0;
    draft->coding = (Coding){.shift = shift, .adjustments = SAME_FOR_ALL_CELLS};
    for (unsigned cell = 0; shift && cell < draft->stop; cell++)
        EACH_PART draft->values[cell][part] >>= shift;
    return (Extent){lowest, highest};
}

TARGET static size_t encode(const Cube *cube, CubeShape shape, uint8_t *out) {
    CubeWriter writer = {out};
    Draft draft;
    Presence presence = draft.presence = presence_of(cube);
    put_presence(&writer, cube, presence, shape);
    if (!presence.cells) return end_bits(&writer) - out;

    draft.width = shape.width;
    draft.first = __builtin_ctz(presence.cells) + 1, draft.stop = bit_length(presence.cells);
    Extent extent = start_draft(cube, &draft);
    unsigned width = bit_length(extent.high - extent.low);
    size_t plain_bits = 12 + bit_length(extent.low);
    for (unsigned cell = 0; cell < CUBE_CELLS; cell++)
        plain_bits += width * __builtin_popcount(cube->present[cell]);
    uint8_t *end = width ? put_predicted(writer, &draft, out, plain_bits) : NULL;
    return (end ? end : put_plain(writer, cube, extent.low, width)) - out;
}
