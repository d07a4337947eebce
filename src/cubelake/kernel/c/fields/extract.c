#include "extract.h"

#include "common/bitpack.h"
#include "complex.h"

/* Of the fields whose reads go to a cold disk together. */
#define MOST_FIELDS 256
#define MOST_BYTES (32 << 20)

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

/* Fills the mask, and finds the ranges of values. */
static bool cut_mask(Cut *cut, const Batch *batch) {
    memset(cut->mask, 0, divide_up(batch->cells, 8));
    cut->masked_cells = cut->value_range_count = 0;
    return visit_pieces(&cut->reader, &cut->reader.layout.bitmap, batch->ranges, batch->range_count,
                        cut_bitmap, cut);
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
        if (!cut_mask(cut, batch)) return false;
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

INLINE StoredField field_at(const Batch *batch, size_t i) {
    return (StoredField){batch->fds[i], batch->offsets[i], batch->message_lengths[i],
                         batch->index_lengths[i], batch->seals[i]};
}

Status open_field(Reader *reader, const Batch *batch, size_t i) {
    const StoredField field = field_at(batch, i);
    reader->windows = batch->windows ? batch->windows + WINDOWS_A_FIELD * i : NULL;
    if (!reader_open(reader, &field)) return STATUS_DAMAGED;
    return reader->layout.header.kind == KIND_OPAQUE ? STATUS_OPAQUE : STATUS_OK;
}

/* Adds a field's reads of one round, and returns whether it has a later one. Each round needs the
 * one before: the head, a table's entries, its pieces, and after a bitmap those of the data. */
static bool list_round(Cut *cut, const Batch *batch, size_t i, unsigned round, Growing *reads) {
    Reader *reader = &cut->reader;
    const Layout *layout = &reader->layout;
    const StoredField field = field_at(batch, i);
    const FileRange head = head_of(&field);
    if (!field.offset && is_kept_field(field.fd)) return false;
    if (!round) return head.length > 0 && push(reads, &head, sizeof head);
    if (open_field(reader, batch, i) != STATUS_OK) return false;
    const bool has_bitmap = layout->header.bitmap_offset, of_pieces = round % 2 == 0;
    if (round <= 2 && (has_bitmap || layout->header.bits))
        list_reads(reader, has_bitmap ? &layout->bitmap : &layout->data, batch->ranges,
                   batch->range_count, of_pieces, reads);
    else if (has_bitmap && layout->header.bits && cut_mask(cut, batch))
        list_reads(reader, &layout->data, cut->value_ranges, cut->value_range_count, of_pieces,
                   reads);
    return round < (has_bitmap ? 4 : 2);
}

/* Has the disk read what the next fields need, in a few rounds. Returns the field after them. */
static size_t bring_fields_in(Cut *cut, const Batch *batch, size_t first) {
    const size_t each = batch->cells * sizeof(uint32_t) + (1 + batch->range_count) * SMALL_GAP;
    const size_t stop = MIN(batch->fields, first + MIN(MOST_FIELDS, 1 + MOST_BYTES / each));
    Growing reads = {0};
    cut->reader.way = BROUGHT_IN;
    for (unsigned round = 0, goes_on = true; goes_on; round++) {
        goes_on = reads.length = 0;
        for (size_t i = first; i < stop; i++) goes_on |= list_round(cut, batch, i, round, &reads);
        if (reads.length) bring_all_in(reads.at, COUNT_OF(reads, FileRange));
    }
    free(reads.at);
    return stop;
}

/* False if a range lies outside it. */
static bool cut_one(Cut *cut, Batch *batch, size_t i, Row *row) {
    const IndexHeader *header = &cut->reader.layout.header;
    uint64_t last_stop = batch->range_count ? batch->ranges[batch->range_count - 1].stop : 0;
    Status status = open_field(&cut->reader, batch, i);
    if (status == STATUS_OPAQUE)
        cut->reader.way = IN_TURNS, status = cut_message(cut, batch, row);
    else if (status == STATUS_OK && header->kind == KIND_DOUBLES && !batch->words)
        status = STATUS_OPAQUE;
    else if (status == STATUS_OK && last_stop > header->cells)
        return false;
    else if (status == STATUS_OK && !cut_field(cut, batch, row))
        status = STATUS_DAMAGED;
    return batch->statuses[i] = status, true;
}

static ExtractResult cut_fields(Cut *cut, Batch *batch, RowSink sink, void *context) {
    Reader *reader = &cut->reader;
    for (size_t i = 0, brought_in = 0; i < batch->fields;) {
        Row row;
        const uint64_t read_bytes = reader->read_bytes;
        reader->way = batch->reads_on ? IN_TURNS : i < brought_in ? BROUGHT_IN : ONLY_CACHED;
        if (!cut_one(cut, batch, i, &row)) return RANGE_OUTSIDE_FIELD;
        if (reader->has_missed) {
            brought_in = bring_fields_in(cut, batch, i);
            reader->has_missed = false, reader->read_bytes = read_bytes;
            continue;
        }
        if (batch->statuses[i] == STATUS_OK) sink(context, i, &row);
        i++;
    }
    batch->read_bytes = reader->read_bytes;
    return reader->out_of_memory ? EXTRACT_NO_MEMORY : EXTRACTED;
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
