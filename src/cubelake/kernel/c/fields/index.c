#include "index.h"

#include "common/crc32c.h"

uint32_t index_seal(const IndexHeader *header) {
    return crc32c(UINT32_MAX, header, sizeof *header);
}

/* Returns where the table ends. */
static uint64_t place_table(Table *table, uint64_t offset) {
    table->offset = offset;
    table->entry_bytes = table->mark_bytes + CHECKSUM_BYTES;
    table->pieces = divide_up(table->total, table->unit);
    return offset + (table->pieces + 1) * table->entry_bytes;
}

bool index_layout(Layout *layout) {
    const IndexHeader *header = &layout->header;
    layout->seal = index_seal(header);
    layout->bitmap = layout->data = (Table){0};
    layout->length = sizeof *header;
    if (header->version != INDEX_VERSION || header->kind > KIND_DOUBLES) return false;
    if (header->kind == KIND_OPAQUE) return true;

    if (header->bitmap_offset) {
        layout->bitmap = (Table){
            .is_bitmap = true,
            .unit = BITMAP_PIECE_CELLS,
            .total = header->cells,
            .item_bits = 1,
            .mark_bytes = RANK_BYTES,
            .section_offset = header->bitmap_offset,
            .section_length = divide_up(header->cells, 8),
        };
        layout->length = place_table(&layout->bitmap, layout->length);
    }
    if (header->bits == 0 || header->count == 0) return true;
    if (header->bits > 32 || header->spacing < 1 || header->spacing > LARGEST_PIECE) return false;

    Table *data = &layout->data;
    data->unit = header->spacing;
    data->total = header->count;
    data->section_offset = header->data_offset;
    data->section_length = header->data_length;
    if (header->kind == KIND_CCSDS) {
        if (!ccsds_options(header->bits, header->ccsds_flags, header->ccsds_block_size,
                           header->ccsds_interval, &layout->ccsds))
            return false;
        data->position_bytes = divide_up(bit_length(8 * header->data_length) + CCSDS_RUN_BITS, 8);
        data->mark_bytes = data->position_bytes + divide_up(header->bits, 8);
    } else {
        data->item_bits = header->bits;
    }
    layout->length = place_table(data, layout->length);
    return true;
}

static uint64_t start_bit(const Table *table, uint64_t piece, const uint8_t *entry) {
    if (table->item_bits) return MIN(piece * table->unit, table->total) * table->item_bits;
    return load_little(entry, table->position_bytes) >> CCSDS_RUN_BITS;
}

Range piece_extent(const Table *table, uint64_t piece, const uint8_t *entry) {
    return (Range){start_bit(table, piece, entry) / 8,
                   divide_up(start_bit(table, piece + 1, entry + table->entry_bytes), 8)};
}

uint32_t piece_checksum(const Layout *layout, const Table *table, uint64_t piece,
                        const uint8_t *entry, const uint8_t *bytes, size_t length) {
    uint64_t place = 2 * piece + table->is_bitmap;
    uint32_t crc = crc32c(layout->seal, &place, sizeof place);
    return crc32c(crc32c(crc, entry, table->mark_bytes), bytes, length);
}

void write_mark(const Table *table, const CcsdsState *state, uint8_t *entry) {
    uint64_t position = state->bit << CCSDS_RUN_BITS | state->zero_blocks;
    entry = append(entry, &position, table->position_bytes);
    append(entry, &state->last_value, table->mark_bytes - table->position_bytes);
}

CcsdsState read_mark(const Layout *layout, uint64_t piece, const uint8_t *entry) {
    const Table *table = &layout->data;
    unsigned split = table->position_bytes;
    uint64_t position = load_little(entry, split);
    return (CcsdsState){
        .bit = (position >> CCSDS_RUN_BITS) % 8,
        .zero_blocks = position % (1 << CCSDS_RUN_BITS),
        .last_value = load_little(entry + split, table->mark_bytes - split),
        .block = piece * table->unit / layout->ccsds.block_size % layout->ccsds.interval,
    };
}
