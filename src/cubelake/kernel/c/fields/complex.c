#include "complex.h"

#include <math.h>

#include "common/bitpack.h"

enum { GRID = 3, REPRESENTATION = 5, BITMAP, DATA };
enum { PLAIN = 2, DIFFERENCED = 3 };
enum { REFERENCES, WIDTHS, LENGTHS, TABLES };
#define NO_BITMAP 255

typedef struct {
    const uint8_t *data;
    uint64_t bit, limit;       /* of the packed values */
    uint64_t tables[TABLES];   /* where each starts */
    unsigned bits[TABLES];     /* of an entry of each */
    uint64_t group, groups;    /* the next, and how many there are */
    uint64_t least_width, least_length, length_step, last_length;
    bool marks_missing;        /* by a number of all ones */
    unsigned order, seen;      /* of the differences; values so far, up to that many */
    uint64_t starts[2], least; /* the first values, and the least difference */

    uint64_t left, reference, width, absent; /* of the present group */
    uint64_t value, step;
    bool is_missing;
} Values;

/* Octets count from 1, as in GRIB's tables. At most four. */
static uint32_t number_at(const uint8_t *section, size_t octet, unsigned octets) {
    return read_bits(section + octet - 1, 0, 8 * octets);
}

static int64_t signed_at(const uint8_t *section, size_t octet, unsigned octets) {
    int64_t number = number_at(section, octet, octets), sign = 1ll << (8 * octets - 1);
    return number & sign ? sign - number : number;
}

static uint64_t entry_of(const Values *own, unsigned table) {
    return read_bits(own->data, own->tables[table] + own->group * own->bits[table],
                     own->bits[table]);
}

static bool open_group(Values *own) {
    if (own->group == own->groups) return false;
    own->reference = entry_of(own, REFERENCES);
    own->width = own->least_width + entry_of(own, WIDTHS);
    own->left = own->least_length + own->length_step * entry_of(own, LENGTHS);
    if (++own->group == own->groups) own->left = own->last_length;
    bool marked = own->width || own->reference == (1ull << own->bits[REFERENCES]) - 1;
    own->absent = own->marks_missing && marked ? (1ull << own->width % 64) - 1 : UINT64_MAX;
    return own->width < 32 && own->bit + own->left * own->width <= own->limit;
}

/* Leaves the last of the next `count` values in `value`, unless that one `is_missing`. */
VECTORISED static bool advance(Values *values, uint64_t count) {
    Values own = *values;
    while (count) {
        if (!own.left && !open_group(&own)) return false;
        uint64_t now = MIN(count, own.left);
        for (count -= now, own.left -= now; now--; own.bit += own.width) {
            uint64_t packed = read_bits(own.data, own.bit, own.width);
            if ((own.is_missing = packed == own.absent)) continue;
            packed += own.reference + own.least;
            if (__builtin_expect(own.seen < own.order, 0))
                own.step = own.starts[own.seen++] - own.value;
            else
                own.step = packed + (own.order == 2 ? own.step : own.order ? 0 : -own.value);
            own.value += own.step;
        }
    }
    return *values = own, true;
}

static bool open_values(const uint8_t *five, const uint8_t *seven, Values *own, Scaling *scaling) {
    unsigned template = number_at(five, 10, 2), length = number_at(five, 1, 4);
    if (template == PLAIN ? length < 47 : template != DIFFERENCED || length < 49) return false;
    float reference;
    memcpy(&reference, &(uint32_t){number_at(five, 12, 4)}, sizeof reference);
    *scaling = (Scaling){reference + 0.0, signed_at(five, 16, 2), signed_at(five, 18, 2)};
    *own = (Values){
        .data = seven,
        .bit = 8 * 5,
        .limit = 8ull * number_at(seven, 1, 4),
        .bits = {number_at(five, 20, 1), number_at(five, 37, 1), number_at(five, 47, 1)},
        .groups = number_at(five, 32, 4),
        .least_width = number_at(five, 36, 1),
        .least_length = number_at(five, 38, 4),
        .length_step = number_at(five, 42, 1),
        .last_length = number_at(five, 43, 4),
        .marks_missing = number_at(five, 23, 1),
    };
    if ((reference && !isnormal(reference)) || abs(scaling->binary_scale) > 100 ||
        abs(scaling->decimal_scale) > 100 || !own->bits[REFERENCES] || number_at(five, 23, 1) > 1)
        return false;
    if (template == DIFFERENCED) {
        unsigned order = own->order = number_at(five, 48, 1), octets = number_at(five, 49, 1);
        if (order < 1 || order > 2 || octets < 1 || octets > 4) return false;
        for (unsigned i = 0; i < order; i++)
            own->starts[i] = number_at(seven, 6 + i * octets, octets);
        own->least = signed_at(seven, 6 + order * octets, octets);
        own->bit += 8 * (order + 1) * octets;
    }
    for (unsigned table = 0; table < TABLES; table++) {
        if (own->bits[table] >= 32) return false;
        own->tables[table] = own->bit;
        own->bit += 8 * divide_up(own->groups * own->bits[table], 8);
    }
    return own->bit <= own->limit;
}

static bool find_sections(const uint8_t *message, size_t length, const uint8_t **sections) {
    for (size_t at = 16; !sections[DATA];) {
        if (at + 5 > length || message[7] != 2) return false;
        size_t size = number_at(message + at, 1, 4), number = message[at + 4];
        if (size < 5 || size > length - at || number > DATA) return false;
        sections[number] = message + at, at += size;
    }
    return sections[GRID] && sections[REPRESENTATION] && sections[BITMAP];
}

bool cut_complex(const uint8_t *message, size_t length, const Range *ranges, size_t count,
                 uint32_t *integers, uint8_t *mask, Row *row) {
    const uint8_t *sections[DATA + 1] = {0};
    Values values;
    if (!find_sections(message, length, sections) ||
        !open_values(sections[REPRESENTATION], sections[DATA], &values, &row->scaling))
        return false;
    const uint8_t *six = sections[BITMAP], *bitmap = six[5] == NO_BITMAP ? NULL : six + 6;
    uint64_t cells = number_at(sections[GRID], 7, 4), passed = 0, column = 0;
    if (bitmap && (six[5] || 6 + divide_up(cells, 8) > number_at(six, 1, 4))) return false;
    uint64_t present = bitmap ? count_present(bitmap, cells) : cells;
    if (present != number_at(sections[REPRESENTATION], 6, 4)) return false;
    row->present = 0;
    for (const Range *range = ranges; range < ranges + count; passed = range++->stop) {
        if (range->stop > cells) return false;
        uint64_t first = passed - passed % 8, skipped = range->start - passed;
        if (bitmap)
            skipped = count_present(bitmap + first / 8, range->start - first) -
                      count_present(bitmap + first / 8, passed - first);
        if (!advance(&values, skipped)) return false;
        for (uint64_t cell = range->start; cell < range->stop; cell++, column++) {
            if (bitmap && !mask_has(bitmap, cell)) continue;
            if (!advance(&values, 1)) return false;
            if (values.is_missing) continue;
            if (values.value > UINT32_MAX) return false;
            integers[row->present++] = values.value, mask[column / 8] |= 128 >> column % 8;
        }
    }
    return true;
}
