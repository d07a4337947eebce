/* Reading a record: one piece of one row of a sheet. */
#pragma once

#include "sheet.h"

/* Decodes the records of one piece, whichever rows they are of. */
typedef struct {
    size_t first_cell, cells;
    Coding coding; /* that the next three are for */
    CcsdsOptions ccsds;
    unsigned skipped, block;

    const uint8_t *mask; /* NULL if every cell is present */
    const uint32_t *integers;
    uint32_t room[MOST_PIECE_CELLS + 2 * CCSDS_LARGEST_BLOCK + SLACK / 4];
} Decoder;

void start_piece(Decoder *decoder, const Sheet *sheet, size_t piece);

/* False for a coding that no sheet can have. */
bool change_coding(Decoder *decoder, Coding coding);

INLINE bool use_coding(Decoder *decoder, Coding coding) {
    return !memcmp(&coding, &decoder->coding, sizeof coding) || change_coding(decoder, coding);
}

/* Sets the mask, and the integers of those present among the first `needed` cells. These two
 * return false for a record that makes no sense. */
bool decode_piece(Decoder *decoder, Bytes record, size_t needed);

/* Sets the mask, and appends the bits that the message has for this piece, up to `limit`. */
bool restore_piece(Decoder *decoder, Bytes record, BitWriter *writer, const uint8_t *limit);

/* What a record has before its state or its groups, which start at `bit`. */
typedef struct {
    unsigned bit, block;
    unsigned skipped; /* values of its first block that belong to earlier pieces */
} Opening;

/* Sets the mask. False if the record has no values, or makes no sense. */
bool open_record_of(Decoder *decoder, Bytes record, Opening *opening);

/* Whether the other lacks the same cells, so that their values line up. */
INLINE bool opens_alike(Bytes opened, Bytes other, Opening opening) {
    size_t bytes = opening.bit / 8;
    return other.length > bytes && !memcmp(opened.at, other.at, bytes) &&
           !((opened.at[bytes] ^ other.at[bytes]) >> (8 - opening.bit % 8));
}

/* The state that a CCSDS record opens with, from `bit` on. */
INLINE CcsdsState take_state(const uint8_t *record, uint64_t bit, unsigned bits, unsigned block) {
    uint64_t word = bits_from(record, bit);
    bool in_run = word >> (63 - bits) & 1;
    return (CcsdsState){bit + bits + 1 + in_run * CCSDS_RUN_BITS, word >> (64 - bits),
                        in_run ? word << (bits + 1) >> (64 - CCSDS_RUN_BITS) : 0, block};
}

/* The next `count` values of a simple record. `out` has room for a whole group. */
INLINE bool take_group(Bytes record, uint32_t *bit, unsigned bits, size_t count, uint32_t *out) {
    unsigned size = bit_length(bits), width = read_bits(record.at, *bit, size);
    unsigned base_bits = read_bits(record.at, *bit + size, size);
    uint32_t start = *bit + 2 * size + base_bits;
    if (width > bits || base_bits > bits || start + count * width > 8 * record.length) return false;
    uint32_t base = read_bits(record.at, *bit + 2 * size, base_bits);
    unpack_bits(record.at, start, width, count, out);
    for (size_t i = 0; i < GROUP_VALUES; i++) out[i] += base;
    *bit = start + count * width;
    return true;
}
