#include "extract.h"

#include "common/bitpack.h"
#include "complex.h"

/* The work on one field. Its buffers are reused for the next. */
typedef struct {
    Reader reader;
    uint8_t *mask;
    size_t masked_cells;
    Range *value_ranges; /* what the bitmap turns the ranges of cells into */
    size_t value_range_count;
    uint32_t *integers;
    size_t present;
    uint32_t decoded[LARGEST_PIECE + SLACK / 4];
} Cut;

static void want_values(Cut *cut, uint64_t start, uint64_t count) {
    Range *next = cut->value_ranges + cut->value_range_count;
    if (cut->value_range_count && next[-1].stop == start) {
        next[-1].stop += count;
    } else if (count) {
        *next = (Range){start, start + count};
        cut->value_range_count++;
    }
}

static bool cut_bitmap(void *context, const Piece *piece) {
    Cut *cut = context;
    uint64_t rank = load_little(piece->entry, RANK_BYTES);
    for (size_t i = 0; i < piece->range_count; i++) {
        Range part = part_in_piece(piece, i);
        size_t present = 0, to = cut->masked_cells;
        for (uint64_t cell = part.start; cell < part.stop; cell++, to++) {
            bool has = mask_has(piece->bytes, cell);
            cut->mask[to / 8] |= has << (7 - to % 8);
            present += has;
        }
        cut->masked_cells = to;
        want_values(cut, rank + count_present(piece->bytes, part.start), present);
    }
    return true;
}

static bool cut_simple(void *context, const Piece *piece) {
    Cut *cut = context;
    unsigned bits = cut->reader.layout.header.bits, phase = piece->items.start * bits % 8;
    for (size_t i = 0; i < piece->range_count; i++) {
        Range part = part_in_piece(piece, i);
        unpack_bits(piece->bytes, phase + part.start * bits, bits, part.stop - part.start,
                    cut->integers + cut->present);
        cut->present += part.stop - part.start;
    }
    return true;
}

static bool cut_ccsds(void *context, const Piece *piece) {
    Cut *cut = context;
    const Layout *layout = &cut->reader.layout;
    CcsdsState state = read_mark(layout, piece->number, piece->entry);
    uint64_t needed = part_in_piece(piece, piece->range_count - 1).stop;
    if (!ccsds_decode(&layout->ccsds, &state, piece->bytes, piece->length,
                      divide_up(needed, layout->ccsds.block_size), cut->decoded))
        return false;
    for (size_t i = 0; i < piece->range_count; i++) {
        Range part = part_in_piece(piece, i);
        memcpy(cut->integers + cut->present, cut->decoded + part.start,
               (part.stop - part.start) * sizeof *cut->decoded);
        cut->present += part.stop - part.start;
    }
    return true;
}

/* Cuts the field that the reader has open. False if it is damaged. */
static bool cut_field(Cut *cut, const Batch *batch, Row *row) {
    const Layout *layout = &cut->reader.layout;
    const IndexHeader *header = &layout->header;
    const Range *ranges = batch->ranges;
    size_t range_count = batch->range_count;
    *row = (Row){
        .scaling = scaling_of(header),
        .integers = cut->integers,
        .present = batch->cells,
        .mask = cut->mask,
    };
    if (header->bitmap_offset) {
        memset(cut->mask, 0, divide_up(batch->cells, 8));
        cut->masked_cells = cut->value_range_count = 0;
        if (!visit_pieces(&cut->reader, &layout->bitmap, ranges, range_count, cut_bitmap, cut))
            return false;
        row->present = count_present(cut->mask, batch->cells);
        ranges = cut->value_ranges;
        range_count = cut->value_range_count;
    }
    cut->present = 0;
    return row->scaling.constant ||
           visit_pieces(&cut->reader, &layout->data, ranges, range_count,
                        header->kind == KIND_CCSDS ? cut_ccsds : cut_simple, cut);
}

/* Of a field that has no index, but for its message's checksum. */
static Status cut_message(Cut *cut, const Batch *batch, Row *row) {
    const uint8_t *message = read_message(&cut->reader);
    if (!message) return STATUS_DAMAGED;
    *row = (Row){.integers = cut->integers, .mask = cut->mask};
    memset(cut->mask, 0, divide_up(batch->cells, 8));
    bool known = cut_complex(message, cut->reader.field.message_length, batch->ranges,
                             batch->range_count, cut->integers, cut->mask, row);
    return known ? STATUS_OK : STATUS_OPAQUE;
}

Status open_field(Reader *reader, const Batch *batch, size_t i) {
    StoredField field = {batch->fds[i], batch->offsets[i], batch->message_lengths[i],
                         batch->index_lengths[i], batch->seals[i]};
    if (!reader_open(reader, &field)) return STATUS_DAMAGED;
    return reader->layout.header.kind == KIND_OPAQUE ? STATUS_OPAQUE : STATUS_OK;
}

static ExtractResult cut_fields(Cut *cut, Batch *batch, RowSink sink, void *context) {
    uint64_t last_stop = batch->range_count ? batch->ranges[batch->range_count - 1].stop : 0;
    for (size_t i = 0; i < batch->fields; i++) {
        Row row;
        Status status = open_field(&cut->reader, batch, i);
        if (status == STATUS_OPAQUE)
            status = cut_message(cut, batch, &row);
        else if (status == STATUS_OK && cut->reader.layout.header.kind == KIND_DOUBLES && !batch->words)
            status = STATUS_OPAQUE;
        else if (status == STATUS_OK && last_stop > cut->reader.layout.header.cells)
            return RANGE_OUTSIDE_FIELD;
        else if (status == STATUS_OK && !cut_field(cut, batch, &row))
            status = STATUS_DAMAGED;
        if ((batch->statuses[i] = status) == STATUS_OK) sink(context, i, &row);
    }
    batch->read_bytes = cut->reader.read_bytes;
    return cut->reader.out_of_memory ? EXTRACT_NO_MEMORY : EXTRACTED;
}

ExtractResult cut_batch(Batch *batch, RowSink sink, void *context) {
    Cut *cut = calloc(1, sizeof *cut);
    if (!cut) return EXTRACT_NO_MEMORY;
    cut->reader.reads_on = batch->reads_on;
    cut->mask = malloc(batch->cells / 8 + 1);
    cut->integers = malloc(batch->cells * sizeof(uint32_t) + SLACK);
    /* A range of cells is one range of values, whatever pieces it crosses. Room for one a piece
     * keeps even an index that lies about its ranks within the buffer. */
    cut->value_ranges =
        malloc((2 * batch->range_count + batch->cells / BITMAP_PIECE_CELLS + 1) * sizeof(Range));
    ExtractResult result = EXTRACT_NO_MEMORY;
    if (cut->mask && cut->integers && cut->value_ranges)
        result = cut_fields(cut, batch, sink, context);
    reader_free(&cut->reader);
    free(cut->mask);
    free(cut->integers);
    free(cut->value_ranges);
    free(cut);
    return result;
}

static void add_to_tile(void *tile, size_t field, const Row *row) { tile_add(tile, row); }

ExtractResult extract_batch(Batch *batch) {
    TileWriter tile = tile_start(batch->tile, batch->cells);
    ExtractResult result = cut_batch(batch, add_to_tile, &tile);
    batch->tile_length = tile_finish(&tile);
    return result;
}
