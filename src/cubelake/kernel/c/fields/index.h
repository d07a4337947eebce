/* The byte index: a header, a table of bitmap pieces and a table of data pieces.
 * docs/kernel.md describes the format. */
#pragma once

#include "common/ccsds.h"

#define INDEX_VERSION 1
#define BITMAP_PIECE_CELLS 4096
#define WIDEST_SPACING 8192
#define LARGEST_PIECE (WIDEST_SPACING + CCSDS_LARGEST_BLOCK) /* values */
#define RANK_BYTES 4
#define CHECKSUM_BYTES 4

/* The last two are stored as simple packing of 32 bits is. Each integer of KIND_FLOATS is a float32's
 * bits. KIND_DOUBLES has two "cells" for each float64: its high word, and its low. */
typedef enum { KIND_OPAQUE, KIND_SIMPLE, KIND_CCSDS, KIND_FLOATS, KIND_DOUBLES } Kind;

typedef struct __attribute__((packed)) {
    uint8_t version;
    uint8_t kind;
    uint8_t bits;
    uint8_t ccsds_flags;
    uint16_t ccsds_block_size;
    uint16_t ccsds_interval;
    uint32_t cells;
    uint32_t count;
    double reference;
    int16_t binary_scale;
    int16_t decimal_scale;
    uint32_t spacing; /* values in a data piece */
    uint64_t data_offset;
    uint64_t data_length;
    uint64_t bitmap_offset; /* 0 without a bitmap */
    uint64_t message_length;
    uint32_t message_checksum; /* makes the seal depend on the field's content */
} IndexHeader;

/* One entry for each piece, and one that ends the last: a mark, then a checksum. */
typedef struct {
    bool is_bitmap;
    uint64_t offset; /* of the entries, in the index */
    uint64_t pieces;
    uint64_t unit;  /* cells or values in a piece */
    uint64_t total; /* cells or values in all */
    unsigned item_bits;      /* of a cell or value, where that is fixed */
    unsigned position_bytes; /* of a mark that says where its piece starts, where it is not */
    unsigned mark_bytes;
    unsigned entry_bytes;
    uint64_t section_offset; /* of the pieces, in the message */
    uint64_t section_length;
} Table;

typedef struct {
    IndexHeader header;
    uint32_t seal;
    CcsdsOptions ccsds;
    Table bitmap;
    Table data;
    uint64_t length;
} Layout;

typedef struct {
    uint64_t start, stop;
} Range;

uint32_t index_seal(const IndexHeader *header);

/* Works out the tables of `layout->header`. False if this version cannot read such an index. */
bool index_layout(Layout *layout);

/* Where a piece lies in its section, in bytes. Unchecked if the marks are. */
Range piece_extent(const Table *table, uint64_t piece, const uint8_t *entry);

/* Covers the piece's mark and place too, and starts from the seal, which ties it to one field. */
uint32_t piece_checksum(const Layout *layout, const Table *table, uint64_t piece,
                        const uint8_t *entry, const uint8_t *bytes, size_t length);

void write_mark(const Table *table, const CcsdsState *state, uint8_t *entry);

/* The decoder's state at the start of a piece, counting bits from the piece's first byte. */
CcsdsState read_mark(const Layout *layout, uint64_t piece, const uint8_t *entry);
