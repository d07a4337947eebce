/* Cutting the same cells from a batch of stored fields. */
#pragma once

#include "pieces.h"
#include "tiles/tile.h"

typedef enum { STATUS_OK, STATUS_DAMAGED, STATUS_OPAQUE } Status;
typedef enum { EXTRACTED, EXTRACT_NO_MEMORY, RANGE_OUTSIDE_FIELD } ExtractResult;

typedef struct {
    size_t fields;
    const int32_t *fds;
    const int64_t *offsets, *message_lengths, *index_lengths;
    const uint32_t *seals;
    const Range *ranges; /* ascending, disjoint, none empty */
    size_t range_count;
    size_t cells; /* in all ranges */
    bool words;   /* The ranges are of the words of doubles, which are otherwise OPAQUE. */

    uint8_t *statuses;
    uint8_t *tile; /* of tile_capacity() bytes */
    size_t tile_length;
    uint64_t read_bytes;
    bool reads_on;   /* as in Reader */
    Window *windows; /* those of each field in turn, or NULL */
} Batch;

/* Fills the batch's statuses and tile. */
ExtractResult extract_batch(Batch *batch);

/* Fills the statuses, and hands each OK field's row to `sink` in place of making a tile. */
typedef void (*RowSink)(void *context, size_t field, const Row *row);
ExtractResult cut_batch(Batch *batch, RowSink sink, void *context);

Status open_field(Reader *reader, const Batch *batch, size_t field);

INLINE Scaling scaling_of(const IndexHeader *header) {
    return (Scaling){header->reference, header->binary_scale, header->decimal_scale, !header->bits,
                     header->kind == KIND_FLOATS};
}
