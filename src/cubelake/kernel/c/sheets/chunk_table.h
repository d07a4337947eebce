/* Where each chunk lies in a body. The table is packed in sections, so that a node need hold only
 * those of its own shard. docs/sealed-form.md has the format. */
#pragma once

#include "sheet.h"

#define SECTION_CHUNKS 1024
#define LONGEST_SECTION (5 + 15 * SECTION_CHUNKS) /* bytes */

/* A sheet's sections, by their numbers in the whole table. */
typedef struct {
    int64_t first;
    int64_t first_held, stop_held; /* those that are in memory */
    int64_t held_at;               /* where the first of those starts in `held` */
} SheetSections;

typedef struct {
    size_t count;            /* of sections */
    const int64_t *starts;   /* of each section's first chunk, and then the end of the last band */
    const uint32_t *offsets; /* of each section among the packed ones, and then their end */
    const SheetSections *sheets;
    const uint8_t *held;
    int64_t file_offset; /* of the packed sections */
} ChunkTable;

typedef struct {
    const Sheet *sheet;
    size_t first_piece;
    int64_t starts[SECTION_CHUNKS];
    uint32_t lengths[SECTION_CHUNKS];
} Section;

INLINE size_t pieces_in(const Sheet *sheet) { return divide_up(sheet->slots, sheet->piece_cells); }

/* `starts` and `lengths` are of all the volume's chunks. Returns where the section ends. */
uint8_t *pack_section(const Sheet *sheet, size_t first_piece, uint32_t seed, const int64_t *starts,
                      const uint32_t *lengths, uint8_t *to);

/* Whether these bytes are that section, by their checksum. */
bool is_section(const Sheet *sheet, size_t first_piece, uint32_t seed, Bytes packed);

/* `section` has its sheet and first piece already. `packed` must be sound. */
void unpack_section(const uint8_t *packed, int64_t start, Section *section);
