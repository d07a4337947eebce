/* What the decoders of tiles share. Nothing is read past the input's end. */
#pragma once

#include "tile.h"

typedef struct {
    const uint8_t *at, *end;
} Input;

INLINE const uint8_t *skip(Input *input, size_t length) {
    if (length > (size_t)(input->end - input->at)) return NULL;
    input->at += length;
    return input->at - length;
}

INLINE bool take(Input *input, void *to, size_t length) {
    const uint8_t *from = skip(input, length);
    if (from) memcpy(to, from, length);
    return from;
}

INLINE bool take_scaling(Input *input, RowHeader *header, Scaling *scaling) {
    if (!take(input, header, sizeof *header) || header->flags > ROW_ALL_FLAGS || header->width > 32)
        return false;
    *scaling = (Scaling){0, header->binary_scale, header->decimal_scale,
                         header->flags & ROW_CONSTANT, header->flags & ROW_FLOATS};
    if (header->flags & ROW_WIDE_REFERENCE) return take(input, &scaling->reference, sizeof(double));
    float narrow;
    if (!take(input, &narrow, sizeof narrow)) return false;
    scaling->reference = narrow;
    return true;
}

/* The spans hold `rows` rows in all. */
DecodeResult decode_strips(Input *input, const Matrix *out, const Span *spans, size_t rows);
DecodeResult decode_series(Input *input, const Matrix *out, const Span *spans, size_t rows);
