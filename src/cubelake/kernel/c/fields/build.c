#include "build.h"

#include "common/crc32c.h"
#include "common/scaling.h"

void plan_index(Layout *layout, const uint8_t *message, size_t length) {
    IndexHeader *header = &layout->header;
    header->version = INDEX_VERSION;
    header->message_length = length;
    header->message_checksum = crc32c(UINT32_MAX, message, length);
    if (header->kind == KIND_CCSDS && header->ccsds_block_size)
        header->spacing =
            divide_up(header->spacing, header->ccsds_block_size) * header->ccsds_block_size;
    if (!index_layout(layout)) {
        header->kind = KIND_OPAQUE;
        index_layout(layout);
    }
}

static BuildResult mark_bitmap(const Layout *layout, const uint8_t *message, uint8_t *index) {
    const Table *table = &layout->bitmap;
    const uint8_t *bitmap = message + table->section_offset;
    uint8_t *entry = index + table->offset;
    uint32_t rank = 0;
    for (uint64_t cell = 0; cell < table->total; cell += table->unit) {
        rank += count_present(bitmap + cell / 8, MIN(table->unit, table->total - cell));
        entry += table->entry_bytes;
        memcpy(entry, &rank, RANK_BYTES);
    }
    return rank == layout->header.count ? BUILT : BITMAP_DISAGREES;
}

/* Marks the ends of pieces from `piece` on, until one does not decode from `data`, which start
 * `skipped` bytes into the section. Returns that piece, and leaves `state` at its start. */
static uint64_t mark_pieces(const Layout *layout, uint64_t piece, CcsdsState *state,
                            const uint8_t *data, size_t skipped, size_t length, uint8_t *index) {
    const Table *table = &layout->data;
    uint32_t values[LARGEST_PIECE + SLACK / 4];
    for (; piece < table->pieces; piece++) {
        uint64_t count = MIN(table->unit, table->total - piece * table->unit);
        CcsdsState next = *state;
        next.bit -= 8 * skipped;
        if (!ccsds_decode(&layout->ccsds, &next, data, length,
                          divide_up(count, layout->ccsds.block_size), values))
            break;
        next.bit += 8 * skipped;
        *state = next;
        write_mark(table, state, index + table->offset + (piece + 1) * table->entry_bytes);
    }
    return piece;
}

static BuildResult mark_ccsds(const Layout *layout, const uint8_t *message, uint8_t *index) {
    const uint8_t *data = message + layout->data.section_offset;
    size_t length = layout->data.section_length;
    CcsdsState state = {0};
    uint64_t piece = 0;
    if (length > SLACK) piece = mark_pieces(layout, 0, &state, data, 0, length - SLACK, index);

    /* The message has no slack of its own, so its last pieces are decoded from a copy. */
    size_t skipped = state.bit / 8, rest = length - skipped;
    uint8_t *tail = calloc(rest + SLACK, 1);
    if (!tail) return BUILD_NO_MEMORY;
    memcpy(tail, data + skipped, rest);
    piece = mark_pieces(layout, piece, &state, tail, skipped, rest, index);
    free(tail);
    return piece == layout->data.pieces ? BUILT : CCSDS_CORRUPT;
}

static void add_checksums(const Layout *layout, const Table *table, const uint8_t *message,
                          uint8_t *index) {
    for (uint64_t piece = 0; piece < table->pieces; piece++) {
        uint8_t *entry = index + table->offset + piece * table->entry_bytes;
        Range extent = piece_extent(table, piece, entry);
        uint32_t checksum = piece_checksum(layout, table, piece, entry,
                                           message + table->section_offset + extent.start,
                                           extent.stop - extent.start);
        memcpy(entry + table->mark_bytes, &checksum, CHECKSUM_BYTES);
    }
}

BuildResult build_index(const Layout *layout, const uint8_t *message, uint8_t *index) {
    memset(index, 0, layout->length);
    memcpy(index, &layout->header, sizeof layout->header);
    BuildResult result = BUILT;
    if (layout->bitmap.is_bitmap) result = mark_bitmap(layout, message, index);
    if (result == BUILT && layout->data.position_bytes) result = mark_ccsds(layout, message, index);
    if (result != BUILT) return result;
    add_checksums(layout, &layout->bitmap, message, index);
    add_checksums(layout, &layout->data, message, index);
    return BUILT;
}
