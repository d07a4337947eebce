#include "pieces.h"

#include "common/crc32c.h"

#define LARGEST_GAP 8      /* unwanted pieces that are cheaper to read than to skip */
#define LONGEST_READ 512   /* pieces; keeps a read within the processor's cache */

static bool read_exactly(Reader *reader, uint64_t offset, size_t length, uint8_t *to) {
    reader->read_bytes += length;
    const StoredField *field = &reader->field;
    if (reader->reads_on)
        read_ahead(field->fd, field->offset + offset, length,
                   field->offset + field->message_length + field->index_length);
    return read_fully(field->fd, field->offset + offset, length, to);
}

static const uint8_t *read_into(Reader *reader, Scratch *scratch, uint64_t offset, size_t length) {
    if (length + SLACK > scratch->capacity) {
        free(scratch->bytes);
        scratch->bytes = calloc(length + length / 2 + SLACK, 1);
        scratch->capacity = scratch->bytes ? length + length / 2 + SLACK : 0;
        reader->out_of_memory |= !scratch->bytes;
        if (!scratch->bytes) return NULL;
    }
    return read_exactly(reader, offset, length, scratch->bytes) ? scratch->bytes : NULL;
}

bool reader_open(Reader *reader, const StoredField *field) {
    Layout *layout = &reader->layout;
    reader->field = *field;
    if (field->offset < 0 || field->message_length < 0 ||
        field->index_length < (int64_t)sizeof layout->header)
        return false;
    size_t first = field->index_length <= SMALL_INDEX ? (size_t)field->index_length
                                                      : sizeof layout->header;
    if (!read_exactly(reader, field->message_length, first, reader->index_start)) return false;
    memcpy(&layout->header, reader->index_start, sizeof layout->header);
    return index_layout(layout) && layout->seal == field->seal &&
           layout->length == (uint64_t)field->index_length &&
           layout->header.message_length == (uint64_t)field->message_length;
}

const uint8_t *read_message(Reader *reader) {
    const IndexHeader *header = &reader->layout.header;
    const uint8_t *message = read_into(reader, &reader->pieces, 0, header->message_length);
    bool sound =
        message && crc32c(UINT32_MAX, message, header->message_length) == header->message_checksum;
    return sound ? message : NULL;
}

/* The entries of `pieces`, and the one that ends them. */
static const uint8_t *read_entries(Reader *reader, const Table *table, Range pieces) {
    uint64_t offset = table->offset + pieces.start * table->entry_bytes;
    if (reader->field.index_length <= SMALL_INDEX) return reader->index_start + offset;
    return read_into(reader, &reader->entries, reader->field.message_length + offset,
                     (pieces.stop - pieces.start + 1) * table->entry_bytes);
}

/* The pieces to fetch in one read, from `first` on. The last of them is a wanted one. */
static Range next_read(const Table *table, uint64_t first, const Range *range, const Range *end) {
    uint64_t stop = first, limit = first + LONGEST_READ;
    for (; range < end; range++) {
        uint64_t start = range->start / table->unit;
        if (start > stop + LARGEST_GAP || start >= limit) break;
        stop = MIN(divide_up(range->stop, table->unit), limit);
    }
    return (Range){first, stop};
}

bool visit_pieces(Reader *reader, const Table *table, const Range *ranges, size_t count,
                  Visitor visit, void *context) {
    const Range *range = ranges, *end = ranges + count;
    if (count && end[-1].stop > table->total) return false;
    Range held = {0, 0}, window = {0, 0}; /* the pieces in memory, and their bytes */
    const uint8_t *entries = NULL, *bytes = NULL;

    for (uint64_t number = 0; range < end; number++) {
        number = MAX(number, range->start / table->unit);
        if (number >= held.stop) {
            held = next_read(table, number, range, end);
            if (!(entries = read_entries(reader, table, held))) return false;
            const uint8_t *last = entries + (held.stop - 1 - held.start) * table->entry_bytes;
            window = (Range){piece_extent(table, held.start, entries).start,
                             piece_extent(table, held.stop - 1, last).stop};
            if (window.start > window.stop || window.stop > table->section_length) return false;
            bytes = read_into(reader, &reader->pieces, table->section_offset + window.start,
                              window.stop - window.start);
            if (!bytes) return false;
        }
        const uint8_t *entry = entries + (number - held.start) * table->entry_bytes;
        Range extent = piece_extent(table, number, entry);
        if (extent.start < window.start || extent.start > extent.stop || extent.stop > window.stop)
            return false;
        Piece piece = {
            .number = number,
            .items = {number * table->unit, (number + 1) * table->unit},
            .entry = entry,
            .bytes = bytes + (extent.start - window.start),
            .length = extent.stop - extent.start,
            .ranges = range,
        };
        if (load_little(entry + table->mark_bytes, CHECKSUM_BYTES) !=
            piece_checksum(&reader->layout, table, number, entry, piece.bytes, piece.length))
            return false;

        while (range < end && range->stop <= piece.items.stop) range++;
        piece.range_count = range - piece.ranges + (range < end && range->start < piece.items.stop);
        if (!visit(context, &piece)) return false;
    }
    return true;
}

void reader_free(Reader *reader) {
    free(reader->entries.bytes);
    free(reader->pieces.bytes);
}
