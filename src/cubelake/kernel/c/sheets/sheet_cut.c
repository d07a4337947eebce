#include "sheet_cut.h"

#include "common/ccsds_wide.h"
#include "tiles/record_wide.h"

#define WORTH_A_BATCH 8 /* rows */

static void add_integers(PieceCut *cut, size_t i) {
    const Decoder *decoder = cut->decoder;
    for (size_t n = 0; n < cut->count; n++) {
        size_t cell = cut->places[n], to = n * CUT_ROWS + i;
        if (!decoder->mask)
            cut->integers[to] = decoder->integers[cell];
        else if (mask_has(decoder->mask, cell))
            cut->integers[to] = decoder->integers[count_present(decoder->mask, cell)];
        else
            cut->integers[to] = 0, cut->missing[to] = true;
    }
}

/* `integers` are those of the strip's `present` cells. */
INLINE uint8_t *add_record(const uint32_t *integers, CellSet present, CellSet wanted, uint8_t *to) {
    if ((present & wanted) == UINT16_MAX) return write_record(integers, present, STRIP_CELLS, to);
    uint32_t chosen[STRIP_CELLS + SLACK / 4];
    unsigned cells = 0, count = 0;
    CellSet kept = 0;
    for (unsigned left = wanted; left; cells++) {
        unsigned cell = __builtin_clz(left) - 16;
        left ^= 0x8000 >> cell;
        if (!has_cell(present, cell)) continue;
        chosen[count++] = integers[__builtin_popcount(present & first_cells(cell))];
        kept |= 0x8000 >> cells;
    }
    return write_record(chosen, kept, cells, to);
}

VECTORISED static void add_records(PieceCut *cut) {
    const uint8_t *mask = cut->decoder->mask;
    for (size_t n = 0, rank = 0, counted = 0; n < cut->count; n++) {
        size_t cell = cut->places[n];
        rank = mask ? rank + count_present(mask + counted / 8, cell - counted) : cell;
        CellSet present = mask ? mask[cell / 8] << 8 | mask[cell / 8 + 1] : UINT16_MAX;
        cut->ends[n] =
            add_record(cut->decoder->integers + rank, present, cut->wanted[n], cut->ends[n]);
        counted = cell;
    }
}

#ifdef X86_DISPATCH
INLINE bool is_usual(const Decoder *decoder) {
    Coding coding = decoder->coding;
    return coding.kind == KIND_CCSDS && coding.bits && coding.bits <= WIDEST_WIDE_RECORD &&
           !coding.has_bitmap && suits_wide(&decoder->ccsds);
}

WIDE static bool take_wide_row(PieceCut *cut, size_t i) {
    const CcsdsOptions options = cut->decoder->ccsds;
    uint32_t *room = cut->decoder->room;
    Bytes record = cut->records[cut->rows[i]];
    CcsdsState state = take_state(record.at, 0, options.bits, cut->decoder->block);
    if (!ccsds_decode_wide(&options, &state, record.at, record.length,
                           divide_up(cut->needed, WIDE_BLOCK), room))
        return false;
    for (size_t n = 0, count = cut->count; n < count; n++)
        if (cut->integers)
            cut->integers[n * CUT_ROWS + i] = room[cut->places[n]];
        else
            cut->ends[n] = write_wide_record(room + cut->places[n], cut->wanted[n], cut->ends[n]);
    return true;
}

/* How many rows from `i` on make a batch with the decoder's coding. */
static size_t count_alike(const PieceCut *cut, size_t i) {
    size_t count = 1, most = MIN(BATCH_ROWS, cut->row_count - i);
    Coding coding = cut->decoder->coding;
    while (count < most &&
           !memcmp(&cut->table[cut->rows[i + count]].coding, &coding, sizeof coding))
        count++;
    return count;
}
#endif

bool cut_piece(PieceCut *cut) {
    for (size_t i = 0; i < cut->row_count;) {
        if (!use_coding(cut->decoder, row_at(cut, i)->coding)) return false;
#ifdef X86_DISPATCH
        if (has_wide() && is_usual(cut->decoder)) {
            size_t alike = cut->decoder->coding.bits <= 16 ? count_alike(cut, i) : 1;
            if (alike < WORTH_A_BATCH) alike = 1;
            if (!(alike > 1 ? cut_batch_of_rows(cut, i, alike) : take_wide_row(cut, i)))
                return false;
            i += alike;
            continue;
        }
#endif
        if (!decode_piece(cut->decoder, cut->records[cut->rows[i]], cut->needed)) return false;
        if (cut->integers)
            add_integers(cut, i);
        else
            add_records(cut);
        i++;
    }
    return true;
}
