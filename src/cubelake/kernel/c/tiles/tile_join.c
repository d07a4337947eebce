/* Joining tiles of strips that have the same rows, and each only some of the strips. */
#include "tile_input.h"

#define LEAST_EXCERPT (16 << 10) /* Fewer bytes are quicker to copy than to send apart. */

typedef struct {
    const PlacedTile *tile;
    int64_t first_row; /* of the answer */
    uint32_t rows;
    const uint8_t *start, *strips;
    const Span *span;
    int64_t done; /* rows of that span that earlier parts have */
} TilePart;

static int compare_parts(const void *a, const void *b) {
    const TilePart *one = a, *other = b;
    return (one->first_row > other->first_row) - (one->first_row < other->first_row);
}

static uint32_t length_of(const TilePart *part, size_t strip) {
    return load_little(part->start + (1 + strip) * sizeof(uint32_t), sizeof(uint32_t));
}

/* The part's next consecutive rows. */
static Span take_span(TilePart *part) {
    while (part->done == part->span->count) part->span++, part->done = 0;
    Span span = {part->span->first + part->done, MIN(part->rows, part->span->count - part->done)};
    part->rows -= span.count, part->done += span.count;
    return span;
}

static bool list_parts(const PlacedTile *tile, size_t head, size_t strips, Growing *parts) {
    Input input = {tile->bytes + head, tile->bytes + tile->length - STRIPS_PADDING};
    TilePart part = {tile, .span = tile->spans};
    int64_t left = 0;
    for (size_t i = 0; i < tile->span_count; i++) left += tile->spans[i].count;
    while (left) {
        RowHeader header;
        Scaling scaling;
        part.start = input.at;
        if (!take(&input, &part.rows, sizeof part.rows) || !part.rows || part.rows > left ||
            !skip(&input, strips * sizeof(uint32_t)))
            return false;
        for (size_t i = 0; i < part.rows; i++)
            if (!take_scaling(&input, &header, &scaling)) return false;
        part.strips = input.at, left -= part.rows;
        for (size_t i = 0; i < strips; i++)
            if (!skip(&input, length_of(&part, i))) return false;
        part.first_row = take_span(&(TilePart){.rows = 1, .span = part.span, part.done}).first;
        if (!push(parts, &part, sizeof part)) return false;
        while (part.rows) take_span(&part);
    }
    return input.at == input.end;
}

/* The one part that has the strip, or NULL. */
static TilePart *owner_of(TilePart *parts, size_t count, size_t strip) {
    TilePart *owner = NULL;
    for (TilePart *part = parts; part < parts + count; part++)
        if (length_of(part, strip)) {
            if (owner) return NULL;
            owner = part;
        }
    return owner;
}

static bool add_strips(const PlacedTile *tiles, TilePart *part, size_t length, Joined *joined) {
    size_t start = part->strips - part->tile->bytes;
    Excerpt excerpt = {joined->copied.length, part->tile - tiles, start, start + length};
    part->strips += length, joined->bytes += length;
    return length < LEAST_EXCERPT ? push(&joined->copied, part->tile->bytes + start, length)
                                  : push(&joined->excerpts, &excerpt, sizeof excerpt);
}

/* False unless the parts have the same rows, and exactly one of them has each strip. */
static bool join_parts(const PlacedTile *tiles, TilePart *parts, size_t count, size_t strips,
                       Joined *joined) {
    Growing *spans = &joined->spans;
    size_t lengths = joined->copied.length + sizeof(uint32_t);
    if (!push(&joined->copied, parts->start, parts->strips - parts->start)) return false;
    for (size_t strip = 0; strip < strips;) {
        TilePart *owner = owner_of(parts, count, strip);
        size_t run = 0;
        if (!owner) return false;
        do {
            uint32_t length = length_of(owner, strip);
            append((uint8_t *)joined->copied.at + lengths + strip * sizeof length, &length, 4);
            run += length;
        } while (++strip < strips && owner_of(parts, count, strip) == owner);
        if (!add_strips(tiles, owner, run, joined)) return false;
    }
    for (size_t i = 1; i < count; i++)
        if (parts[i].rows != parts->rows) return false;
    while (parts->rows) {
        Span span = take_span(parts), *next = room_in(spans, sizeof span);
        for (size_t i = 1; i < count; i++) {
            Span other = take_span(parts + i);
            if (other.first != span.first || other.count != span.count) return false;
        }
        if (!next) return false;
        if (spans->length > joined->spans_at && next[-1].first + next[-1].count == span.first)
            next[-1].count += span.count;
        else
            *next = span, spans->length += sizeof span;
    }
    return true;
}

/* `header` is its place among the copied bytes. */
static bool end_tile(Joined *joined, size_t header, uint8_t encoding, uint32_t rows) {
    uint8_t *at = (uint8_t *)joined->copied.at + header;
    *at = encoding, memcpy(at + offsetof(TileHeader, rows), &rows, sizeof rows);
    if (!push(&joined->copied, (uint8_t[STRIPS_PADDING]){0}, STRIPS_PADDING)) return false;
    Excerpt end = {joined->copied.length, SIZE_MAX, joined->spans_at, joined->spans.length};
    joined->bytes = 0, joined->spans_at = joined->spans.length;
    return push(&joined->excerpts, &end, sizeof end);
}

bool join_tiles(const PlacedTile *tiles, size_t count, size_t most, Joined *joined) {
    const size_t fixed = sizeof(TileHeader) + sizeof(uint32_t), cells_at = offsetof(TileHeader, cells);
    if (!count || tiles->length < fixed) return false;
    size_t strips = load_little(tiles->bytes + sizeof(TileHeader), 4), head = fixed + strips;
    Growing list = {0};
    bool valid = true;
    for (const PlacedTile *tile = tiles; valid && tile < tiles + count; tile++)
        valid = tile->length >= head + STRIPS_PADDING &&
                (*tile->bytes & ~WITH_FLOATS) == TILE_STRIPS &&
                !memcmp(tile->bytes + cells_at, tiles->bytes + cells_at, head - cells_at) &&
                list_parts(tile, head, strips, &list);
    TilePart *parts = list.at, *end = parts + COUNT_OF(list, TilePart);
    if (parts) qsort(parts, end - parts, sizeof *parts, compare_parts);
    uint8_t encoding = 0;
    for (size_t i = 0; valid && i < count; i++) encoding |= *tiles[i].bytes;
    for (TilePart *first = parts, *stop; valid && first < end;) {
        size_t header = joined->copied.length, rows = 0;
        valid = push(&joined->copied, tiles->bytes, head);
        for (; valid && first < end && (!rows || joined->bytes < most); first = stop) {
            for (stop = first; stop < end && stop->first_row == first->first_row;) stop++;
            rows += first->rows;
            valid = join_parts(tiles, first, stop - first, strips, joined);
        }
        valid = valid && end_tile(joined, header, encoding, rows);
    }
    free(list.at);
    return valid;
}
