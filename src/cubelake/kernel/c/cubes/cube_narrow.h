/* Decodes the usual cube of 16-bit values with AVX-512, a cell's 32 steps in one vector. That is a
 * full tile in a full layer, predicted, with no sparse step. See journal/cold-calls.md. */
#pragma once

#include "cube_decoder.h"

#define WIDEST_NARROW_FIELD 15 /* so that a row's fields lie within one vector */
/* Sums are right modulo 2^16 in any case. A prediction's divisions are right as long as each step's
 * values lie this close together, since no dividend is over 2.5 times their span. */
#define WIDEST_NARROW_SPAN 13000

typedef uint16_t Steps __attribute__((vector_size(64), may_alias));
typedef int16_t SignedSteps __attribute__((vector_size(64)));

#define ON_STEPS(instruction, a, b) (Steps) _mm512_##instruction((__m512i)(a), (__m512i)(b))

LANE_CODE Steps steps_from(const Lanes *parts) {
    const __m512i low = _mm512_castsi256_si512(_mm512_cvtepi32_epi16((__m512i)parts[0]));
    return (Steps)_mm512_inserti64x4(low, _mm512_cvtepi32_epi16((__m512i)parts[1]), 1);
}

/* Each lane plus all before it: within fours, and then by the totals of those. */
LANE_CODE Steps sum_steps(Steps steps) {
    steps += (Steps)_mm512_slli_epi64((__m512i)steps, 16);
    steps += (Steps)_mm512_slli_epi64((__m512i)steps, 32);
    const __m512i lasts = _mm512_set4_epi64(0x0F0E0F0E0F0E0F0E, 0x0706070607060706,
                                            0x0F0E0F0E0F0E0F0E, 0x0706070607060706);
    const Steps own = ON_STEPS(shuffle_epi8, steps, lasts);
    Steps totals = own + (Steps)_mm512_alignr_epi64((__m512i)own, (__m512i){0}, 7);
    totals += (Steps)_mm512_alignr_epi64((__m512i)totals, (__m512i){0}, 6);
    totals += (Steps)_mm512_alignr_epi64((__m512i)totals, (__m512i){0}, 4);
    return steps - own + totals;
}

typedef struct {
    Steps widths, others, starts, masks; /* `others` is 16 less the widths */
    size_t length;
} NarrowFields;

LANE_CODE NarrowFields narrow_fields(Steps widths) {
    const Steps ends = sum_steps(widths), ones = (Steps){0} + 1;
    return (NarrowFields){widths, 16 - widths, ends - widths, ON_STEPS(sllv_epi16, ones, widths) - 1,
                          ends[CUBE_STEPS - 1]};
}

/* `ends` are those of its unary codes, after the end of the one before. */
LANE_CODE Steps take_narrow_row(CubeReader *reader, const NarrowFields *fields,
                                const uint8_t *ends) {
    const __m256i counts = _mm256_add_epi8(_mm256_loadu_si256((const __m256i *)(ends + 1)),
                                           ~_mm256_loadu_si256((const __m256i *)ends));
    const __m512i quotients = _mm512_cvtepu8_epi16(counts);
    const __m512i words = _mm512_loadu_si512(next_byte(reader));
    const Steps starts = fields->starts + (uint16_t)(reader->bit % 8), places = starts >> 4;
    const Steps low = (Steps)_mm512_shrdv_epi16(
        _mm512_permutexvar_epi16((__m512i)places, words),
        _mm512_permutexvar_epi16((__m512i)(places + 1), words), (__m512i)starts);
    reader->bit += fields->length;
    const Steps code = ON_STEPS(sllv_epi16, quotients, fields->widths) | (low & fields->masks);
    const Steps above = ON_STEPS(srlv_epi16, quotients, fields->others); /* A code has 17 bits. */
    return (Steps)_mm512_shrdi_epi16((__m512i)code, (__m512i)above, 1) ^ -(code & 1);
}

LANE_CODE Steps halved(Steps steps, unsigned times) { return (Steps)((SignedSteps)steps >> times); }

/* As predict(), with each division by 8 made in stages that keep the dividends small. */
LANE_CODE Steps predict_narrow(const Steps *rows, unsigned cell, unsigned width,
                               unsigned predictor) {
    const unsigned column = cell & (width - 1), weight = PREDICTORS[predictor].along_edge;
    if (cell < width || column == 0) {
        const unsigned back = to_neighbour(cell, width);
        const Steps near = rows[cell - back];
        if (cell == back || !weight) return near;
        return near + ON_STEPS(mulhrs_epi16, near - rows[cell - 2 * back],
                               _mm512_set1_epi16(weight << 12));
    }
    const Steps west = rows[cell - 1], north = rows[cell - width], corner = rows[cell - width - 1];
    if (predictor == FROM_WEST) return west;
    if (predictor == SMOOTH) return west + (north - corner);
    const Steps onward = rows[cell - width + (column + 1 < width)] - north, down = north - corner;
    if (predictor == ROUGH) return corner + halved(west - corner + down + halved(onward + 4, 2), 1);
    return west + down + halved(halved(corner + 4 - west, 1) + (onward - down), 2);
}

/* Returns false if the values lie too far apart to be sure of. */
LANE_CODE bool add_narrow_predictions(Steps *restrict rows, unsigned stop, unsigned width,
                                      unsigned predictor) {
    Steps least = rows[0], most = least;
#pragma GCC unroll 32
    for (unsigned cell = 1; cell < CUBE_CELLS; cell++) {
        if (cell >= stop) break;
        rows[cell] += predict_narrow(rows, cell, width, predictor);
        least = ON_STEPS(min_epu16, least, rows[cell]), most = ON_STEPS(max_epu16, most, rows[cell]);
    }
    const uint16_t span = predictor == SMOOTH ? INT16_MAX : WIDEST_NARROW_SPAN;
    return predictor == FROM_WEST ||
           !_mm512_cmpgt_epu16_mask((__m512i)(most - least), _mm512_set1_epi16(span));
}

TARGET static bool decode_narrow(const uint8_t *bytes, size_t length, CubeShape shape,
                                 unsigned stop, NarrowCube *cube) {
    const unsigned full_and_predicted = 0xB; /* all cells, all steps, not ragged, predicted */
    CubeReader reader = {bytes, length};
    if ((shape.cells & shape.steps) != UINT32_MAX || shape.width > 8 || !stop ||
        take_bits(&reader, 4) != full_and_predicted)
        return false;
    const size_t unary_start = take_bits(&reader, PLACE_BITS);
    const Coding coding = take_coding(&reader, ALL_STEPS);
    if (unary_start > length || coding.live != ALL_STEPS || coding.sparse) return false;

    uint8_t all_ends[UNARY_ROOM], quotients[2 * CUBE_STEPS];
    const uint8_t *ends = all_ends + coding.anchors_vary * CUBE_STEPS;
    if (!list_ends(bytes + unary_start, length - unary_start,
                   (coding.anchors_vary + stop - 1) * CUBE_STEPS, all_ends))
        return false;
    to_quotients(all_ends, CUBE_STEPS, quotients);
    Codes codes = {reader, quotients};
    Lanes anchors[PARTS], step_bits[PARTS];
    take_anchors(&codes, &coding, ALL_STEPS, anchors);
    take_step_bits(&codes, &coding, step_bits);

    const Steps usual = steps_from(step_bits), none = {0};
    const bool is_adjusted = coding.adjustments != SAME_FOR_ALL_CELLS;
    if (_mm512_cmpgt_epu16_mask((__m512i)usual,
                                _mm512_set1_epi16(WIDEST_NARROW_FIELD - 2 * is_adjusted)))
        return false;
    NarrowFields layouts[4];
    layouts[1] = narrow_fields(usual);
    if (is_adjusted) {
        layouts[0] = narrow_fields(ON_STEPS(subs_epu16, usual, none + 1));
        layouts[2] = narrow_fields(usual + 1), layouts[3] = narrow_fields(usual + 2);
    }
    Steps *rows = (Steps *)cube->values;
    rows[0] = steps_from(anchors) >> MIN(coding.shift, 15);
    for (unsigned cell = 1; cell < stop; cell++, ends += CUBE_STEPS)
        rows[cell] = take_narrow_row(&codes.fields, layouts + adjustment_of(&coding, cell) + 1, ends);
    for (unsigned cell = 1; coding.in_time && cell < stop; cell++) rows[cell] = sum_steps(rows[cell]);
    const bool is_sure = shape.width == 8
                             ? WITH_PREDICTOR(coding.predictor, add_narrow_predictions, rows, stop, 8)
                             : WITH_PREDICTOR(coding.predictor, add_narrow_predictions, rows, stop, 4);
    if (!is_sure || coding.shift > 15) return false;
    const Steps low_bits = steps_from(anchors) & (uint16_t)((1u << coding.shift) - 1);
    for (unsigned cell = 0; coding.shift && cell < stop; cell++)
        rows[cell] = rows[cell] << coding.shift | low_bits;
    return codes.fields.bit <= 8 * unary_start;
}
