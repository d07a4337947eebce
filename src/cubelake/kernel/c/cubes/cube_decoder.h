/* Decodes a cube. See cube_rows.h for how this file is compiled. */
#pragma once

#include "common/bitpack.h"
#include "cube_rows.h"

#define MOST_CODES (CUBE_CELLS * CUBE_STEPS)
#define UNARY_ROOM (1 + MOST_CODES + 2 * SLACK)

/* Each value is a unary code in one stream and a field in another. */
typedef struct {
    CubeReader fields;
    const uint8_t *unary; /* the next codes, a byte each */
} Codes;

INLINE Row *rows_of(Cube *cube) { return (Row *)cube->values; }

/* Where each of the first `count` unary codes ends, modulo 256, after where none does. */
LANE_CODE bool list_ends(const uint8_t *bytes, size_t length, unsigned count, uint8_t *ends) {
    ends[0] = 255;
    for (size_t at = 0, found = 0; found < count; at += 8) {
        if (at >= length) return false;
        uint64_t word;
        memcpy(&word, bytes + at, 8);
        if (length - at < 8) word &= (1ull << 8 * (length - at)) - 1;
        found += list_ones(word, 8 * at, ends + 1 + found);
    }
    return true;
}

/* n zeros and a one mean n. */
LANE_CODE void to_quotients(const uint8_t *ends, unsigned count, uint8_t *out) {
    typedef uint8_t Bytes __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
    for (size_t i = 0; i < count; i += sizeof(Bytes))
        *(Bytes *)(out + i) = *(const Bytes *)(ends + i + 1) - *(const Bytes *)(ends + i) - 1;
}

/* Where the fields of some lanes lie, from the first one's start. */
typedef struct {
    Lanes widths, starts, masks;
    size_t length;
} Fields;

LANE_CODE Fields fields_of(Lanes widths) {
    Lanes ends = running_sum(widths);
    return (Fields){widths, ends - widths, ~(all(UINT32_MAX) << widths), ends[LANES - 1]};
}

LANE_CODE Lanes take_fields(CubeReader *reader, const Fields *fields) {
    Lanes bits = bits_at(next_byte(reader), fields->starts + (uint32_t)(reader->bit % 8));
    reader->bit += fields->length;
    return bits & fields->masks;
}

/* Which lanes of a row are coded, and how. */
typedef struct {
    uint32_t steps;
    Lanes coded[PARTS], sparse[PARTS];
    Lanes places[PARTS]; /* of each coded lane among those of its part */
} Selection;

LANE_CODE void select_steps(Selection *selection, uint32_t steps, uint32_t sparse) {
    selection->steps = steps;
    EACH_PART {
        Lanes coded = selection->coded[part] = lanes_of(steps, part);
        selection->sparse[part] = lanes_of(sparse | ~steps, part);
        selection->places[part] = running_sum(-coded) + coded;
    }
}

LANE_CODE unsigned count_in(uint32_t steps, unsigned part) {
    return __builtin_popcount(steps >> part * LANES & ((1u << LANES) - 1));
}

LANE_CODE Lanes take_quotients(Codes *codes, const Selection *selection, unsigned part) {
    Lanes quotients = widen(codes->unary);
    codes->unary += count_in(selection->steps, part);
    if (selection->steps == ALL_STEPS) return quotients;
    return pick(quotients, selection->places[part]) & selection->coded[part];
}

/* A lane that is not coded reads as the code for zero in a sparse step. */
LANE_CODE Lanes take_selected(Codes *codes, const Selection *selection, unsigned part,
                              Lanes low_bits) {
    Lanes sparse = selection->sparse[part];
    Lanes quotients = take_quotients(codes, selection, part) + sparse;
    Lanes nonzero = ~(Lanes)((Signed)quotients >> 31);
    Fields fields = fields_of(low_bits & nonzero);
    return unfold((quotients << fields.widths | take_fields(&codes->fields, &fields)) - sparse);
}

LANE_CODE void add_up_in_time(Lanes *row) {
    EACH_PART row[part] = running_sum(row[part]) + (part ? last_of(row[part - 1]) : all(0));
}

LANE_CODE void take_anchors(Codes *codes, const Coding *coding, uint32_t steps, Lanes *anchors) {
    EACH_PART anchors[part] = all(0);
    if (coding->anchors_vary) {
        Selection selection;
        select_steps(&selection, steps, -(uint32_t)coding->anchors_sparse);
        EACH_PART anchors[part] = take_selected(codes, &selection, part, all(coding->anchor_bits));
        if (coding->anchors_in_time) add_up_in_time(anchors);
    }
    EACH_PART anchors[part] += coding->base;
}

LANE_CODE void take_step_bits(Codes *codes, const Coding *coding, Lanes *step_bits) {
    EACH_PART {
        Fields fields = fields_of(lanes_of(coding->live, part) & coding->spread_bits);
        step_bits[part] = coding->fewest_bits + take_fields(&codes->fields, &fields);
    }
}

/* Without sparse or ragged steps, all cells with the same adjustment have the same fields. */
LANE_CODE void take_even_rows(Codes *codes, const Coding *coding, const Lanes *step_bits,
                              uint32_t live, unsigned first, unsigned stop, Cube *cube) {
    Selection selection;
    select_steps(&selection, live, 0);
    Fields layouts[4][PARTS];
    for (int adjustment = -1; adjustment < 3; adjustment++)
        if (!adjustment || coding->adjustments != SAME_FOR_ALL_CELLS)
            EACH_PART layouts[adjustment + 1][part] =
                fields_of(adjusted(step_bits[part], adjustment) & selection.coded[part]);
    for (unsigned cell = first; cell < stop; cell++) {
        if (!cube->present[cell]) continue;
        const Fields *fields = layouts[adjustment_of(coding, cell) + 1];
        EACH_PART {
            Lanes high = take_quotients(codes, &selection, part) << fields[part].widths;
            rows_of(cube)[cell][part] = unfold(high | take_fields(&codes->fields, fields + part));
        }
    }
}

LANE_CODE void take_uneven_rows(Codes *codes, const Coding *coding, const Lanes *step_bits,
                                unsigned first, unsigned stop, Cube *cube) {
    Selection selection;
    select_steps(&selection, coding->live, coding->sparse);
    for (unsigned cell = first; cell < stop; cell++) {
        if (!cube->present[cell]) continue;
        uint32_t steps = cube->present[cell] & coding->live;
        if (steps != selection.steps) select_steps(&selection, steps, coding->sparse);
        EACH_PART rows_of(cube)[cell][part] = take_selected(
            codes, &selection, part, adjusted(step_bits[part], adjustment_of(coding, cell)));
    }
}

/* Leaves the residuals of the cells from `first` to `stop` in the place of their values. */
LANE_CODE void take_residuals(Codes *codes, const Coding *coding, bool is_ragged, unsigned first,
                              unsigned stop, Cube *cube) {
    Lanes step_bits[PARTS];
    take_step_bits(codes, coding, step_bits);
    if (is_ragged || coding->sparse)
        take_uneven_rows(codes, coding, step_bits, first, stop, cube);
    else if (coding->live == ALL_STEPS) /* the usual case, which the compiler can then shorten */
        take_even_rows(codes, coding, step_bits, ALL_STEPS, first, stop, cube);
    else
        take_even_rows(codes, coding, step_bits, coding->live, first, stop, cube);
    for (unsigned cell = first; coding->in_time && cell < stop; cell++) {
        Lanes row[PARTS];
        EACH_PART row[part] = rows_of(cube)[cell][part];
        add_up_in_time(row);
        EACH_PART rows_of(cube)[cell][part] = row[part];
    }
}

/* Unrolled, with a constant width, so that the neighbours stay in registers. */
LANE_CODE void add_to_full_tile(Row *rows, unsigned stop, unsigned width, unsigned predictor) {
#pragma GCC unroll 1
    for (unsigned part = 0; part < PARTS; part++) {
#pragma GCC unroll 32
        for (unsigned cell = 1; cell < CUBE_CELLS; cell++) {
            if (cell >= stop) break;
            rows[cell][part] += predict(rows, cell, part, width, predictor);
        }
    }
}

LANE_CODE void add_predictions(Cube *cube, Presence presence, unsigned first, unsigned stop,
                               unsigned width, unsigned predictor) {
    Row *rows = rows_of(cube);
    bool is_full = presence.cells == UINT32_MAX && !presence.is_ragged;
    if (is_full && width == 8) return add_to_full_tile(rows, stop, 8, predictor);
    if (is_full && width == 4) return add_to_full_tile(rows, stop, 4, predictor);
    for (unsigned cell = first; cell < stop; cell++) {
        EACH_PART rows[cell][part] += predict(rows, cell, part, width, predictor);
        uint32_t absent = presence.steps & ~cube->present[cell];
        if (!absent) continue;
        LooseLanes *own = rows[cell], *neighbour = rows[cell - to_neighbour(cell, width)];
        EACH_PART own[part] = choose(lanes_of(absent, part), neighbour[part], own[part]);
    }
}

LANE_CODE bool take_predicted(CubeReader reader, Presence presence, unsigned width, unsigned stop,
                              Cube *cube) {
    size_t unary_start = take_bits(&reader, PLACE_BITS);
    Coding coding = take_coding(&reader, presence.steps);
    if (unary_start > reader.length) return false;

    unsigned first = MIN(__builtin_ctz(presence.cells) + 1u, stop);
    unsigned count = coding.anchors_vary ? __builtin_popcount(presence.steps) : 0;
    if (presence.is_ragged || presence.cells != UINT32_MAX)
        for (unsigned cell = first; cell < stop; cell++)
            count += __builtin_popcount(cube->present[cell] & coding.live);
    else
        count += (stop - first) * __builtin_popcount(coding.live);
    uint8_t ends[UNARY_ROOM], unary[MOST_CODES + SLACK];
    if (!list_ends(reader.bytes + unary_start, reader.length - unary_start, count, ends))
        return false;
    to_quotients(ends, count, unary);

    Codes codes = {reader, unary};
    Lanes anchors[PARTS];
    take_anchors(&codes, &coding, presence.steps, anchors);
    Row *rows = rows_of(cube);
    for (unsigned cell = 0; cell < (coding.live ? first : stop); cell++)
        EACH_PART rows[cell][part] = anchors[part] >> coding.shift;
    if (coding.live) {
        take_residuals(&codes, &coding, presence.is_ragged, first, stop, cube);
        WITH_PREDICTOR(coding.predictor, add_predictions, cube, presence, first, stop, width);
    }
    for (unsigned cell = 0; coding.shift && cell < stop; cell++)
        EACH_PART rows[cell][part] =
            rows[cell][part] << coding.shift | (anchors[part] & ((1u << coding.shift) - 1));
    return codes.fields.bit <= 8 * unary_start;
}

/* Moves the first values of a row to the steps that are present. */
INLINE void spread_out(uint32_t *row, uint32_t steps) {
    for (unsigned count = __builtin_popcount(steps); steps & (steps + 1);) {
        unsigned step = bit_length(steps) - 1;
        row[step] = row[--count];
        steps ^= 1u << step;
    }
}

LANE_CODE bool take_plain(CubeReader reader, Presence presence, unsigned stop, Cube *cube) {
    uint32_t base = take_number(&reader);
    unsigned width = take_bits(&reader, 6);
    size_t bit = 8 * divide_up(reader.bit, 8);
    if (width > 32 || bit > 8 * reader.length) return false;
    bool is_full = !presence.is_ragged && (presence.cells & presence.steps) == UINT32_MAX;
    /* Unpacking may run on into the next row, so the last one goes through a spare row. */
    for (unsigned cell = 0, rows; cell < stop; cell += rows) {
        uint32_t spare[CUBE_STEPS + SLACK / 4] = {0};
        rows = is_full && cell + 1 < stop ? stop - 1 : 1;
        size_t count = rows * __builtin_popcount(cube->present[cell]);
        if (bit + count * width > 8 * reader.length) return false;
        unpack_bits(reader.bytes, bit, width, count, rows > 1 ? cube->values[cell] : spare);
        bit += count * width;
        if (rows > 1) continue;
        spread_out(spare, cube->present[cell]);
        memcpy(cube->values[cell], spare, sizeof cube->values[cell]);
    }
    for (unsigned cell = 0; base && cell < stop; cell++)
        EACH_PART rows_of(cube)[cell][part] += base;
    return true;
}

TARGET static bool decode(const uint8_t *bytes, size_t length, CubeShape shape,
                          unsigned cells_needed, Cube *cube) {
    CubeReader reader = {bytes, length};
    Presence presence = take_presence(&reader, shape, cube);
    if (!presence.cells) return reader.bit <= 8 * length;
    unsigned stop = MIN(cells_needed, bit_length(presence.cells));
    if (take_bits(&reader, 1)) return take_predicted(reader, presence, shape.width, stop, cube);
    return take_plain(reader, presence, stop, cube);
}
