#include "pieces.h"

#include "common/crc32c.h"
#include "common/direct.h"

#define LARGEST_GAP 8      /* unwanted pieces that are cheaper to read than to skip */
#define LONGEST_READ 512   /* pieces; keeps a read within the processor's cache */

static bool read_exactly(Reader *reader, uint64_t offset, size_t length, uint8_t *to) {
    reader->read_bytes += length;
    const StoredField *field = &reader->field;
    if (reader->reads_on && !reader->windows)
        read_ahead(field->fd, field->offset + offset, length,
                   field->offset + field->message_length + field->index_length);
    offset += field->offset;
    /* On a slow disk, what was brought in may have left the page cache while later turns waited. */
    const bool may_be_gone = reader->way == BROUGHT_IN && is_disk_slow() && !disk_turns.hides_cache;
    if (reader->way == IN_TURNS || may_be_gone) return read_fully(field->fd, offset, length, to);
    if (reader->way == BROUGHT_IN) return read_now(field->fd, offset, length, to);
    return read_cached(field->fd, offset, length, to) || !(reader->has_missed = true);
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

/* It reads no further than `end` needs. NULL if the range cannot be had in this way. */
static const uint8_t *slide(Window *window, Range wanted, uint64_t end) {
    Range *held = &window->held;
    if (wanted.start < held->start || wanted.stop > held->stop) {
        const uint64_t start = wanted.start / DIRECT_BLOCK * DIRECT_BLOCK;
        if (wanted.stop - start > window->longest || wanted.stop > end) return NULL;
        const size_t kept = start >= held->start && start < held->stop ? held->stop - start : 0;
        if (kept) memmove(window->bytes, window->bytes + (start - held->start), kept);
        const size_t left = divide_up(end, DIRECT_BLOCK) * DIRECT_BLOCK - (start + kept);
        const int64_t got = read_direct(window->fd, start + kept, MIN(window->transfer, left),
                                        window->bytes + kept);
        *held = (Range){start, start + kept + MAX(got, 0)};
        if (wanted.stop > held->stop) return NULL;
    }
    return window->bytes + (wanted.start - held->start);
}

/* Some bytes of a table's entries, or of its section. The range counts from the field's start. */
static const uint8_t *read_part(Reader *reader, const Table *table, bool of_entries, Range part) {
    const StoredField *field = &reader->field;
    if (reader->windows) {
        const uint64_t end = of_entries ? (uint64_t)(field->message_length + field->index_length)
                                        : table->section_offset + table->section_length;
        const Range wanted = {field->offset + part.start, field->offset + part.stop};
        Window *window = reader->windows + 2 * table->is_bitmap + of_entries;
        const uint8_t *found = slide(window, wanted, field->offset + end);
        if (found) return found;
    }
    Scratch *scratch = of_entries ? &reader->entries : &reader->pieces;
    return read_into(reader, scratch, part.start, part.stop - part.start);
}

INLINE Range moved(Range range, uint64_t by) { return (Range){range.start + by, range.stop + by}; }

FileRange head_of(const StoredField *field) {
    return (FileRange){field->fd, field->offset + field->message_length,
                       field->index_length <= SMALL_INDEX ? field->index_length
                                                          : (int64_t)sizeof(IndexHeader)};
}

bool reader_open(Reader *reader, const StoredField *field) {
    Layout *layout = &reader->layout;
    reader->field = *field;
    if (field->offset < 0 || field->message_length < 0 ||
        field->index_length < (int64_t)sizeof layout->header)
        return false;
    if (!read_exactly(reader, field->message_length, head_of(field).length, reader->index_start))
        return false;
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

/* Where in the index the entries of `pieces` lie, with the one that ends them. */
INLINE Range entries_of(const Table *table, Range pieces) {
    return (Range){table->offset + pieces.start * table->entry_bytes,
                   table->offset + (pieces.stop + 1) * table->entry_bytes};
}

/* Reads their entries, and finds where in their section they lie. NULL for damage. */
static const uint8_t *read_entries(Reader *reader, const Table *table, Range pieces,
                                   Range *window) {
    const Range own = entries_of(table, pieces);
    const uint8_t *entries =
        reader->field.index_length <= SMALL_INDEX
            ? reader->index_start + own.start
            : read_part(reader, table, true, moved(own, reader->field.message_length));
    if (!entries) return NULL;
    const uint8_t *last = entries + (pieces.stop - 1 - pieces.start) * table->entry_bytes;
    *window = (Range){piece_extent(table, pieces.start, entries).start,
                      piece_extent(table, pieces.stop - 1, last).stop};
    return window->start <= window->stop && window->stop <= table->section_length ? entries : NULL;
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
            if (!(entries = read_entries(reader, table, held, &window))) return false;
            bytes = read_part(reader, table, false, moved(window, table->section_offset));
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

void list_reads(Reader *reader, const Table *table, const Range *ranges, size_t count,
                bool of_pieces, Growing *reads) {
    const StoredField *field = &reader->field;
    const Range *range = ranges, *end = ranges + count;
    if ((count && end[-1].stop > table->total) || (!of_pieces && field->index_length <= SMALL_INDEX))
        return;
    for (Range held = {0, 0}; range < end;) {
        held = next_read(table, MAX(held.stop, range->start / table->unit), range, end);
        Range own = entries_of(table, held);
        if (of_pieces && !read_entries(reader, table, held, &own)) return;
        const int64_t start = of_pieces ? (int64_t)table->section_offset : field->message_length;
        const FileRange read = {field->fd, field->offset + start + own.start, own.stop - own.start};
        reader->out_of_memory |= read.length && !push(reads, &read, sizeof read);
        while (range < end && range->stop <= held.stop * table->unit) range++;
    }
}

void reader_free(Reader *reader) {
    free(reader->entries.bytes);
    free(reader->pieces.bytes);
}
