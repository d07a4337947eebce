#include "sheet_record.h"

static const uint8_t no_cells[MOST_PIECE_CELLS / 8 + SLACK];
static const uint32_t zeros[MOST_PIECE_CELLS + SLACK / 4];

void start_piece(Decoder *decoder, const Sheet *sheet, size_t piece) {
    decoder->first_cell = piece * sheet->piece_cells;
    decoder->cells = cells_in(sheet, piece);
    decoder->coding = (Coding){KIND_SIMPLE};
}

bool change_coding(Decoder *decoder, Coding coding) {
    if (coding.kind == KIND_CCSDS && coding.bits) {
        if (!ccsds_options(coding.bits, coding.ccsds_flags, coding.ccsds_block_size,
                           coding.ccsds_interval, &decoder->ccsds))
            return false;
        decoder->skipped = decoder->first_cell % coding.ccsds_block_size;
        decoder->block = decoder->first_cell / coding.ccsds_block_size % coding.ccsds_interval;
    } else if (coding.bits > 32) {
        return false;
    }
    decoder->coding = coding;
    return true;
}

/* Moves past the mask. */
INLINE bool take_mask(Decoder *decoder, Bytes *record) {
    decoder->mask = NULL;
    if (!decoder->coding.has_bitmap) return true;
    if (!record->length) {
        decoder->mask = no_cells;
        return true;
    }
    size_t length = 1;
    if (*record->at) decoder->mask = record->at + 1, length += divide_up(decoder->cells, 8);
    if (length > record->length) return false;
    record->at += length, record->length -= length;
    return true;
}

INLINE size_t present_among(const Decoder *decoder, size_t cells) {
    return decoder->mask ? count_present(decoder->mask, cells) : cells;
}

/* Of a record that is past its mask. */
INLINE bool open_blocks(const Decoder *decoder, Bytes record, Opening *opening) {
    *opening = (Opening){0, decoder->block, decoder->skipped};
    if (decoder->coding.has_bitmap)
        *opening = (Opening){20, read_bits(record.at, 8, 12), read_bits(record.at, 0, 8)};
    return opening->skipped < decoder->ccsds.block_size && opening->block < decoder->ccsds.interval;
}

bool open_record_of(Decoder *decoder, Bytes record, Opening *opening) {
    Bytes rest = record;
    *opening = (Opening){0};
    if (!take_mask(decoder, &rest) || !rest.length ||
        (decoder->coding.kind == KIND_CCSDS && !open_blocks(decoder, rest, opening)))
        return false;
    opening->bit += 8 * (rest.at - record.at);
    return opening->bit < 8 * record.length;
}

/* `wanted` of the record's `count` values. */
static bool take_groups(Bytes record, unsigned bits, size_t count, size_t wanted, uint32_t *out) {
    uint32_t bit = 0;
    for (size_t done = 0; done < wanted; done += GROUP_VALUES)
        if (!take_group(record, &bit, bits, MIN(GROUP_VALUES, count - done), out + done))
            return false;
    return true;
}

VECTORISED bool decode_piece(Decoder *decoder, Bytes record, size_t needed) {
    if (!take_mask(decoder, &record)) return false;
    size_t wanted = present_among(decoder, needed);
    decoder->integers = zeros;
    if (!decoder->coding.bits || !wanted) return true;
    decoder->integers = decoder->room;
    if (decoder->coding.kind != KIND_CCSDS)
        return take_groups(record, decoder->coding.bits, present_among(decoder, decoder->cells),
                           wanted, decoder->room);
    Opening opening;
    if (!open_blocks(decoder, record, &opening)) return false;
    CcsdsState state = take_state(record.at, opening.bit, decoder->ccsds.bits, opening.block);
    unsigned skipped = opening.skipped, size = decoder->ccsds.block_size;
    decoder->integers += skipped;
    unsigned count = skipped + wanted + size - 1, blocks = size == 32 ? count / 32 : count / size;
    return ccsds_decode(&decoder->ccsds, &state, record.at, record.length, blocks, decoder->room);
}

VECTORISED bool restore_piece(Decoder *decoder, Bytes record, BitWriter *writer,
                              const uint8_t *limit) {
    unsigned bits = decoder->coding.bits;
    if (decoder->coding.kind != KIND_CCSDS || !bits) {
        if (!decode_piece(decoder, record, decoder->cells)) return false;
        size_t count = bits ? present_among(decoder, decoder->cells) : 0;
        if ((ptrdiff_t)((writer->pending_bits + count * bits) / 8) > limit - writer->at)
            return false;
        if (!writer->pending_bits && count * bits % 8 == 0)
            writer->at = pack_bits(decoder->integers, count, 0, bits, writer->at);
        else
            for (size_t i = 0; i < count; i++) write_bits(writer, decoder->integers[i], bits);
        return true;
    }
    if (!take_mask(decoder, &record)) return false;
    if (!record.length) return true;
    Opening opening;
    unsigned last = record.at[record.length - 1];
    if (!last || !open_blocks(decoder, record, &opening)) return false;
    CcsdsState state = take_state(record.at, opening.bit, bits, opening.block);
    /* An earlier piece has given the block that this one starts within. */
    if (opening.skipped &&
        !ccsds_decode(&decoder->ccsds, &state, record.at, record.length, 1, decoder->room))
        return false;
    uint64_t stop = 8 * record.length - 1 - __builtin_ctz(last);
    if (stop < state.bit ||
        (ptrdiff_t)((writer->pending_bits + stop - state.bit) / 8) > limit - writer->at)
        return false;
    copy_bits(writer, record.at, state.bit, stop);
    return true;
}
