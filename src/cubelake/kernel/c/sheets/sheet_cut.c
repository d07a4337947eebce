#include "sheet_cut.h"

#include "common/ccsds_wide.h"
#include "tiles/record_wide.h"

#define WORTH_A_BATCH 6 /* rows */

INLINE void add_integers(PieceCut *cut, size_t to, const uint32_t *integers, const uint8_t *mask) {
    for (size_t n = 0, rank = 0, counted = 0; n < cut->count; n++) {
        size_t first = cut->places[n];
        rank = mask ? rank + count_present(mask + counted / 8, first - counted) : first;
        CellSet present = mask ? mask[first / 8] << 8 | mask[first / 8 + 1] : UINT16_MAX;
        for (CellSet left = cut->wanted[n]; left; to += CUT_ROWS) {
            unsigned cell = take_cell(&left);
            if (has_cell(present, cell))
                cut->integers[to] =
                    integers[rank + __builtin_popcount(present & first_cells(cell))];
            else
                cut->missing[to] = true;
        }
        counted = first;
    }
}

/* `integers` are those of the strip's `present` cells. */
INLINE uint8_t *add_record(const uint32_t *integers, CellSet present, CellSet wanted, uint8_t *to) {
    if ((present & wanted) == UINT16_MAX) return write_record(integers, present, STRIP_CELLS, to);
    uint32_t chosen[STRIP_CELLS + SLACK / 4];
    unsigned cells = 0, count = 0;
    CellSet kept = 0;
    for (; wanted; cells++) {
        unsigned cell = take_cell(&wanted);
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
INLINE bool is_usual(const Decoder *decoder, unsigned most_bits) {
    Coding coding = decoder->coding;
    return coding.kind == KIND_CCSDS && coding.bits && coding.bits <= most_bits &&
           suits_wide(&decoder->ccsds);
}

INLINE bool starts_batch(const PieceCut *cut, size_t i, Opening *opening) {
    Coding coding = cut->decoder->coding;
    bool suits = coding.kind == KIND_CCSDS ? is_usual(cut->decoder, 16)
                                           : coding.bits && coding.bits <= 16 && !cut->integers;
    if (i + WORTH_A_BATCH > cut->row_count || !suits || !has_avx2() ||
        !open_record_of(cut->decoder, cut->records[cut->rows[i]], opening))
        return false;
    for (size_t next = i + 1; (cut->mixed || opening->bit) && next < i + WORTH_A_BATCH; next++)
        if (!are_alike(cut, i, next, *opening)) return false;
    return true;
}

WIDE static bool take_wide_row(PieceCut *cut, size_t i) {
    const CcsdsOptions options = cut->decoder->ccsds;
    uint32_t *room = cut->decoder->room;
    Bytes record = cut->records[cut->rows[i]];
    CcsdsState state = take_state(record.at, 0, options.bits, cut->decoder->block);
    if (!ccsds_decode_wide(&options, &state, record.at, record.length,
                           divide_up(cut->needed, USUAL_BLOCK), room))
        return false;
    if (cut->integers) return add_integers(cut, i, room, NULL), true;
    for (size_t n = 0, count = cut->count; n < count; n++)
        cut->ends[n] = write_wide_record(room + cut->places[n], cut->wanted[n], cut->ends[n]);
    return true;
}
#endif

VECTORISED bool cut_piece(PieceCut *cut) {
    Decoder *decoder = cut->decoder;
    for (size_t i = 0, taken; i < cut->row_count; i += taken) {
        Bytes record = cut->records[cut->rows[i]];
        if (!use_coding(decoder, row_at(cut, i)->coding)) return false;
        taken = 1;
#ifdef X86_DISPATCH
        Opening opening;
        if (starts_batch(cut, i, &opening)) {
            bool is_wide = has_wide() && cut->row_count - i > 16;
            taken = (is_wide ? cut_batch_avx512 : cut_batch_avx2)(cut, i, opening);
            if (!taken) return false;
            continue;
        }
        if (has_wide() && is_usual(decoder, WIDEST_WIDE_RECORD) && !decoder->coding.has_bitmap) {
            if (!take_wide_row(cut, i)) return false;
            continue;
        }
#endif
        if (!decode_piece(decoder, record, cut->needed)) return false;
        if (cut->integers)
            add_integers(cut, i, decoder->integers, decoder->mask);
        else
            add_records(cut);
    }
    return true;
}
