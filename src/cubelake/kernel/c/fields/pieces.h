/* Reading a stored field: only the pieces that some ranges touch, each one verified. */
#pragma once

#include "common/disk.h"
#include "common/growing.h"
#include "index.h"

/* An index up to this size is read whole with its header, which saves a system call. */
#define SMALL_INDEX 4096

/* A message on disk, directly followed by its index. */
typedef struct {
    int fd;
    int64_t offset;
    int64_t message_length;
    int64_t index_length;
    uint32_t seal;
} StoredField;

typedef struct {
    uint8_t *bytes;
    size_t capacity;
} Scratch;

/* Part of a field that was read past the page cache, for one who reads on through it. */
typedef struct {
    int64_t fd; /* open for direct reads */
    uint8_t *bytes; /* They start a page, and have room for `transfer`, `longest` and a page. */
    uint64_t transfer, longest; /* the bytes read at a time, and the most that are asked for */
    Range held; /* of the file */
} Window;

#define WINDOWS_A_FIELD 4 /* its data, their entries, its bitmap and that one's entries */

/* Starts zeroed, serves one field after another, and ends with reader_free(). */
typedef struct {
    StoredField field;
    Layout layout;
    uint8_t index_start[SMALL_INDEX];
    Scratch entries, pieces;
    uint64_t read_bytes;
    bool out_of_memory;
    bool reads_on; /* The next cells of each field will be wanted next. */
    Window *windows; /* of the field, if it has any */
    enum { IN_TURNS, ONLY_CACHED, BROUGHT_IN } way;
    bool has_missed; /* A read failed since it was ONLY_CACHED. */
} Reader;

typedef struct {
    uint64_t number;
    Range items; /* the cells or values that it holds */
    const uint8_t *entry;
    const uint8_t *bytes; /* with SLACK */
    size_t length;
    const Range *ranges; /* those that touch it; the first and last may reach outside */
    size_t range_count;
} Piece;

typedef bool (*Visitor)(void *context, const Piece *piece);

/* These two return false for a field that is damaged or cannot be read. */
bool reader_open(Reader *reader, const StoredField *field);
bool visit_pieces(Reader *reader, const Table *table, const Range *ranges, size_t count,
                  Visitor visit, void *context);

/* What reader_open() reads. */
FileRange head_of(const StoredField *field);

/* Adds the FileRanges that visit_pieces() reads: the entries, or by reading those, the pieces. */
void list_reads(Reader *reader, const Table *table, const Range *ranges, size_t count,
                bool of_pieces, Growing *reads);

/* All of it, with SLACK, or NULL for one that is damaged. */
const uint8_t *read_message(Reader *reader);

void reader_free(Reader *reader);

/* The part of a piece's i-th range that lies in it, counted from the piece's start. */
INLINE Range part_in_piece(const Piece *piece, size_t i) {
    return (Range){MAX(piece->ranges[i].start, piece->items.start) - piece->items.start,
                   MIN(piece->ranges[i].stop, piece->items.stop) - piece->items.start};
}
