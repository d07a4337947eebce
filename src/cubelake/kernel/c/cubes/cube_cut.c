#include "cube_cut.h"

#define SPARE_ROWS 32 /* after the last column, which whole vectors may touch */

INLINE uint64_t first_cell_of(WantedStrip strip) {
    return (uint64_t)strip.number * STRIP_CELLS + __builtin_clz(strip.cells) - 16;
}

INLINE uint64_t stop_cell_of(WantedStrip strip) {
    return ((uint64_t)strip.number + 1) * STRIP_CELLS - __builtin_ctz(strip.cells);
}

static void add_tile(CubeCut *cut, Reading *reading, uint32_t number) {
    const uint32_t *end = (uint32_t *)cut->tiles.at + COUNT_OF(cut->tiles, uint32_t);
    if (!cut->tiles.length || end[-1] != number)
        reading->out_of_memory |= !push(&cut->tiles, &number, sizeof number);
}

/* The rows of a belt meet its tiles again and again, so those are marked, and listed at its end. */
typedef struct {
    size_t belt, first_tile;
    Range marked;
} BeltMarks;

static void list_marked(CubeCut *cut, Reading *reading, BeltMarks *belt) {
    bool *marks = cut->marks.at;
    for (size_t at = belt->marked.start; at < belt->marked.stop; at++)
        if (marks[at]) marks[at] = false, add_tile(cut, reading, belt->first_tile + at);
    belt->marked = (Range){SIZE_MAX, 0};
}

static bool mark_tile(CubeCut *cut, BeltMarks *belt, size_t tile) {
    size_t at = tile - belt->first_tile;
    if (at >= cut->marks.length) {
        size_t more = at + 1 - cut->marks.length;
        bool *added = room_in(&cut->marks, more);
        if (!added) return false;
        memset(added, 0, more), cut->marks.length += more;
    }
    ((bool *)cut->marks.at)[at] = true;
    belt->marked = (Range){MIN(belt->marked.start, at), MAX(belt->marked.stop, at + 1)};
    return true;
}

void list_tiles(CubeCut *cut, Reading *reading, const Job *job, const WantedStrip *strips,
                size_t count) {
    const TileMap map = map_of(job);
    const size_t piece_tiles = job->sheet->piece_cells / TILE_CELLS;
    TileFinder finder = {0};
    BeltMarks belt = {0, 0, {SIZE_MAX, 0}};
    cut->strips.length = cut->tiles.length = 0;
    for (size_t index = 0, column = 0; index < count; index++) {
        const WantedStrip strip = strips[index];
        size_t first_tile = tile_of(&map, &finder, first_cell_of(strip));
        if (is_skipped(reading, job, first_tile / piece_tiles)) continue;
        reading->out_of_memory |=
            !push(&cut->strips, &(OwnStrip){strip, index, column}, sizeof(OwnStrip));
        column += __builtin_popcount(strip.cells);
        if (map.order != TILES_OF_ROWS) add_tile(cut, reading, first_tile);
        for (unsigned i = 0; map.order == TILES_OF_ROWS && i < STRIP_CELLS; i++) {
            if (!has_cell(strip.cells, i)) continue;
            size_t tile = tile_of(&map, &finder, (uint64_t)strip.number * STRIP_CELLS + i);
            if (belt_of(&map, &finder) != belt.belt) {
                list_marked(cut, reading, &belt);
                belt.belt = belt_of(&map, &finder), belt.first_tile = map.belt_tiles[belt.belt];
            }
            reading->out_of_memory |= !mark_tile(cut, &belt, tile);
        }
    }
    list_marked(cut, reading, &belt);
}

size_t next_cube_piece(const CubeCut *cut, const Sheet *sheet, size_t piece, size_t *hint) {
    const uint32_t *tiles = cut->tiles.at;
    const size_t count = COUNT_OF(cut->tiles, uint32_t), each = sheet->piece_cells / TILE_CELLS;
    while (*hint < count && tiles[*hint] < piece * each) ++*hint;
    return *hint < count ? tiles[*hint] / each : SIZE_MAX;
}

void open_cube_cut(CubeCut *cut, Reading *reading, const Job *job, unsigned bits, bool masked,
                   bool may_be_narrow) {
    if (!cut->layers && !(cut->layers = malloc(sizeof *cut->layers)))
        reading->out_of_memory = true;
    else
        open_layers(cut->layers, reading, job);
    cut->next_tile = cut->next_strip = 0, cut->masked = masked, cut->has_16_bits = bits <= 16;
    const bool narrow = cut->narrow = may_be_narrow && cut->has_16_bits && !masked;
    /* Columns that are a power of two apart would all fall into the same few sets of the cache. */
    const size_t whole = divide_up(job->row_count, 32) * 32;
    cut->stride = job->row_count < 64 ? job->row_count : narrow ? whole | 32 : whole + 16;
}

/* A wanted cell of a tile. */
typedef struct {
    uint32_t slot, column;
} Wanted;

/* The first of this node's open strips that is not before strip `number`. */
static const OwnStrip *find_strip(const CubeCut *cut, uint32_t number) {
    const OwnStrip *low = (OwnStrip *)cut->strips.at + cut->next_strip;
    for (size_t count = COUNT_OF(cut->strips, OwnStrip) - cut->next_strip; count;) {
        size_t half = count / 2;
        if (low[half].strip.number < number)
            low += half + 1, count -= half + 1;
        else
            count = half;
    }
    return low;
}

/* Returns how many there are. Their columns ascend, and count from the first that the cut holds. */
static unsigned find_wanted(const CubeCut *cut, const Tile *tile, Wanted *wanted) {
    const OwnStrip *strips = cut->strips.at, *end = strips + COUNT_OF(cut->strips, OwnStrip);
    unsigned count = 0;
    for (unsigned run = 0; run < tile->runs; run++) {
        const OwnStrip *own = find_strip(cut, tile->starts[run] / STRIP_CELLS);
        for (unsigned i = 0; i < tile->counts[run]; i++) {
            uint32_t cell = tile->starts[run] + i, place = cell % STRIP_CELLS;
            own += own < end && own->strip.number < cell / STRIP_CELLS;
            if (own == end || own->strip.number != cell / STRIP_CELLS ||
                !has_cell(own->strip.cells, place))
                continue;
            uint32_t column = own->column + __builtin_popcount(own->strip.cells & first_cells(place));
            wanted[count++] = (Wanted){tile->slots[run][i], column - strips[cut->next_strip].column};
        }
    }
    return count;
}

INLINE size_t value_bytes(const CubeCut *cut) {
    return cut->narrow ? sizeof(uint16_t) : sizeof(uint32_t);
}

/* Columns start on a line of the cache, so that no vector lies across two. */
static bool make_room(CubeCut *cut, size_t columns) {
    const size_t values = columns * cut->stride + SPARE_ROWS, size = values * value_bytes(cut);
    Growing *own = &cut->integers;
    if (size > own->capacity) {
        void *larger;
        if (posix_memalign(&larger, 64, 2 * size)) return false;
        if (own->at) memcpy(larger, own->at, own->capacity);
        free(own->at);
        *own = (Growing){larger, 0, 2 * size};
    }
    return !cut->masked || room_in(&cut->missing, values);
}

/* A whole layer has a loop of its own, which the compiler turns into a few vectors.
 * It does so only if no store could change where the next value comes from. */
#define COPY_STEPS(Type, values)                                                     \
    for (unsigned n = 0; n < count; n++) {                                           \
        Type *restrict to = (Type *)columns + wanted[n].column * stride + run.first; \
        const typeof(**values) *restrict from = values[wanted[n].slot];              \
        if (run.count == LAYER_ROWS)                                                 \
            for (unsigned i = 0; i < LAYER_ROWS; i++) to[i] = from[i];               \
        else                                                                         \
            for (size_t i = 0; i < run.count; i++) to[i] = from[run.step + i];       \
    }

/* From `narrow` unless that is NULL. */
INLINE void copy_steps(CubeCut *cut, const NarrowCube *restrict narrow, const Cube *restrict cube,
                       StepRun run, const Wanted *wanted, unsigned count) {
    void *columns = cut->integers.at;
    const size_t stride = cut->stride;
    if (cut->narrow && narrow) COPY_STEPS(uint16_t, narrow->values);
    if (cut->narrow && !narrow) COPY_STEPS(uint16_t, cube->values);
    if (!cut->narrow && narrow) COPY_STEPS(uint32_t, narrow->values);
    if (!cut->narrow && !narrow) COPY_STEPS(uint32_t, cube->values);
    for (unsigned n = 0; cut->masked && n < count; n++) {
        bool *missing = (bool *)cut->missing.at + wanted[n].column * stride + run.first;
        const uint32_t absent = narrow ? 0 : ~cube->present[wanted[n].slot] >> run.step;
        if (run.count == LAYER_ROWS && (!absent || !~absent))
            memset(missing, absent & 1, LAYER_ROWS);
        else
            for (unsigned i = 0; i < run.count; i++) missing[i] = absent >> i & 1;
    }
}

/* Memory brings the next chunk in while this one is decoded. */
INLINE void prefetch_some(Bytes *ahead, size_t bytes) {
    for (size_t at = 0; at < bytes; at += 64) __builtin_prefetch(ahead->at + at, 0, 2);
    ahead->at += bytes, ahead->length -= bytes;
}

VECTORISED static bool cut_tile(CubeCut *cut, Reading *reading, const Tile *tile) {
    const Layers *layers = cut->layers;
    Wanted wanted[TILE_CELLS];
    unsigned count = find_wanted(cut, tile, wanted), needed = 0;
    if (!count) return true;
    if (!make_room(cut, wanted[count - 1].column + 1)) return !(reading->out_of_memory = true);
    for (unsigned n = 0; n < count; n++) needed = MAX(needed, wanted[n].slot + 1);
    _Alignas(64) Cube cube;
    NarrowCube narrow;
    bool is_narrow = false;
    const size_t share = MIN(reading->ahead.length / layers->count, sizeof cube);
    for (const StepRun *run = layers->runs; run < layers->runs + layers->count; run++) {
        if (run == layers->runs || run[-1].layer != run->layer) {
            is_narrow =
                cut->has_16_bits && decode_narrow_cube(layers, run->layer, tile, needed, &narrow);
            if (!is_narrow && !decode_cube(layers, run->layer, tile, needed, &cube)) return false;
        }
        prefetch_some(&reading->ahead, share);
        copy_steps(cut, is_narrow ? &narrow : NULL, &cube, *run, wanted, count);
    }
    return true;
}

/* Hands on the strips that end by this cell, and keeps the columns of one that goes on past it. */
static bool pass_on(CubeCut *cut, Reading *reading, const Job *job, uint64_t stop_cell,
                    ColumnSink sink) {
    const OwnStrip *first = (OwnStrip *)cut->strips.at + cut->next_strip, *stop = first;
    const OwnStrip *end = (OwnStrip *)cut->strips.at + COUNT_OF(cut->strips, OwnStrip);
    while (stop < end && stop_cell_of(stop->strip) <= stop_cell) stop++;
    if (stop == first) return true;
    if (!sink(reading, job, first, stop - first)) return false;
    cut->next_strip += stop - first;
    if (stop == end || first_cell_of(stop->strip) >= stop_cell) return true;
    const size_t from = (stop->column - first->column) * cut->stride;
    const CellSet cut_already = first_cells(stop_cell % STRIP_CELLS);
    const size_t kept = __builtin_popcount(stop->strip.cells & cut_already) * cut->stride;
    memmove(cut->integers.at, (uint8_t *)cut->integers.at + from * value_bytes(cut),
            kept * value_bytes(cut));
    if (cut->masked) memmove(cut->missing.at, (bool *)cut->missing.at + from, kept);
    return true;
}

bool cut_cubes(CubeCut *cut, Reading *reading, const Job *job, size_t piece, const Bytes *runs,
               ColumnSink sink) {
    if (reading->out_of_memory) return false;
    const uint32_t *tiles = cut->tiles.at;
    const size_t count = COUNT_OF(cut->tiles, uint32_t), stop = tiles_in(job->sheet, piece).stop;
    open_runs(cut->layers, job, piece, runs);
    while (cut->next_tile < count && tiles[cut->next_tile] < stop) {
        const size_t number = tiles[cut->next_tile++];
        const Tile tile = tile_at(&cut->layers->map, number);
        if (!skip_to_tile(cut->layers, number) || !cut_tile(cut, reading, &tile)) return false;
        bool ends_belt = cut->next_tile == count || tiles[cut->next_tile] >= tile.stop_tile;
        if (ends_belt && !pass_on(cut, reading, job, tile.belt.stop, sink)) return false;
    }
    return true;
}

void cube_cut_free(CubeCut *cut) {
    Growing *arrays[] = {&cut->strips, &cut->tiles, &cut->marks, &cut->integers, &cut->missing};
    for (size_t i = 0; i < sizeof arrays / sizeof *arrays; i++) free(arrays[i]->at);
    free(cut->layers);
}
