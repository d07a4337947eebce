/* A record: up to 16 neighbouring cells of one field, as offsets from a base. Tiles of strips
 * carry them. All buffers need SLACK. */
#pragma once

#include "common/bitpack.h"

#define STRIP_CELLS 16
#define RECORD_FRAME 7 /* the most bytes before the offsets */
#define LARGEST_RECORD (RECORD_FRAME + STRIP_CELLS * 4)

/* A record's first byte is `form << 6 | width`. The base then takes `form + 1` bytes. */
enum { COARSE_BASE, SHORT_BASE, LONG_BASE, MASKED };
#define ALL_MISSING 255

/* Which of a record's cells are meant: the first cell is the most significant bit. */
typedef uint16_t CellSet;

typedef struct {
    uint32_t base;
    unsigned width; /* over 32 only in damaged data */
    CellSet present;
    const uint8_t *offsets; /* of the present cells */
    const uint8_t *end;
} Record;

INLINE CellSet first_cells(unsigned count) { return 0xFFFF0000u >> count; }

INLINE Record parse_record(const uint8_t *at, unsigned cells) {
    unsigned form = *at >> 6;
    Record record = {0, *at & 63, first_cells(cells), at + 2 + form, NULL};
    memcpy(&record.base, at + 1, sizeof record.base);
    if (__builtin_expect(form != MASKED, 1)) {
        static const uint32_t kept[] = {0xFF00, 0xFFFF, 0xFFFFFF};
        record.base = record.base << 8 * (form == COARSE_BASE) & kept[form];
    } else if (*at == ALL_MISSING) {
        return (Record){0, 0, 0, at + 1, at + 1};
    } else {
        record.present &= at[5] << 8 | at[6];
        record.offsets = at + RECORD_FRAME;
        cells = __builtin_popcount(record.present);
    }
    record.end = record.offsets + (cells * record.width + 7) / 8;
    return record;
}

/* `integers` are those of the present cells. Returns where the new record ends. */
uint8_t *write_record(const uint32_t *integers, CellSet present, unsigned cells, uint8_t *to);

INLINE bool has_cell(CellSet set, unsigned cell) { return set & 0x8000 >> cell; }
