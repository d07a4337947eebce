#define _POSIX_C_SOURCE 200809L
#define _FILE_OFFSET_BITS 64
#include <fcntl.h>
#include <math.h>

#include "segment.h"

#define FEWEST_STRIP_CELLS 8  /* in a row of a tile; fewer travel as float64 */
#define DIRECTORY_WINDOW 4096 /* bytes of entries that share a read */

/* What a slice needs of each strip: whole runs, which lie end to end. */
typedef struct {
    size_t in_strip, first, count;
} Runs;

static Runs runs_of(const Slice *slice) {
    size_t first = slice->first / RUN_STEPS;
    size_t last = (slice->first + (slice->count - 1) * slice->stride) / RUN_STEPS;
    return (Runs){divide_up(slice->steps, RUN_STEPS), first, last - first + 1};
}

static uint64_t place_of(Runs runs, const Strip *strip) {
    return strip->number * runs.in_strip + runs.first;
}

static Range extent_of(const RunEntry *entries, size_t count) {
    return (Range){entries->offset, entries[count - 1].offset + entries[count - 1].length};
}

bool runs_are_intact(uint32_t seed, uint64_t place, const RunEntry *entries, size_t count,
                     const uint8_t *bytes, size_t length) {
    size_t at = 0;
    for (const RunEntry *entry = entries; entry < entries + count; at += entry++->length)
        if (entry->offset != entries->offset + at || entry->length > length - at ||
            entry->checksum != run_checksum(seed, place++, bytes + at, entry->length))
            return false;
    return true;
}

/* Starts the disk on bytes that will be read soon, so that cold reads overlap. */
static void announce(int fd, Range bytes) {
#ifdef POSIX_FADV_WILLNEED
    if (bytes.stop > bytes.start)
        posix_fadvise(fd, bytes.start, bytes.stop - bytes.start, POSIX_FADV_WILLNEED);
#endif
}

/* The bytes of the directory to read for `*strip` and those near it, which it moves past. */
static Range next_window(const Slice *slice, const Strip **strip, const Strip *end) {
    Runs runs = runs_of(slice);
    uint64_t start = place_of(runs, *strip), stop = start;
    for (; *strip < end; ++*strip) {
        uint64_t next = place_of(runs, *strip) + runs.count;
        if ((next - start) * sizeof(RunEntry) > DIRECTORY_WINDOW) break;
        stop = next;
    }
    return (Range){slice->directory + start * sizeof(RunEntry),
                   slice->directory + stop * sizeof(RunEntry)};
}

/* Fills in the entries of each strip's runs, and announces the runs. */
static bool read_directory(Gather *gather, const Slice *slice, RunEntry *entries) {
    RunEntry window[DIRECTORY_WINDOW / sizeof(RunEntry)];
    const Strip *strip = gather->strips, *end = strip + gather->strip_count;
    Runs runs = runs_of(slice);
    Range pending = {0, 0};
    while (strip < end) {
        const Strip *first = strip;
        Range bytes = next_window(slice, &strip, end);
        if (!read_fully(slice->fd, bytes.start, bytes.stop - bytes.start, window)) return false;
        gather->read_bytes += bytes.stop - bytes.start;
        for (const Strip *one = first; one < strip; one++, entries += runs.count) {
            memcpy(entries, window + (one->number - first->number) * runs.in_strip,
                   runs.count * sizeof *entries);
            Range extent = extent_of(entries, runs.count);
            if (extent.stop - extent.start > runs.count * RUN_STEPS * LARGEST_RECORD) return false;
            if (extent.start != pending.stop) {
                announce(slice->fd, pending);
                pending.start = extent.start;
            }
            pending.stop = extent.stop;
        }
    }
    announce(slice->fd, pending);
    return true;
}

/* A place in the verified runs of one strip. */
typedef struct {
    const uint8_t *bytes, *at;
    const RunEntry *entries;
    size_t step; /* counted from the first of the runs */
} Walk;

INLINE const uint8_t *seek(Walk *walk, size_t step) {
    if (step / RUN_STEPS != walk->step / RUN_STEPS) {
        walk->at = walk->bytes + (walk->entries[step / RUN_STEPS].offset - walk->entries->offset);
        walk->step = step - step % RUN_STEPS;
    }
    for (; walk->step < step; walk->step++) walk->at = parse_record(walk->at, STRIP_CELLS).end;
    return walk->at;
}

INLINE Record take_record(Walk *walk, size_t step) {
    Record record = parse_record(seek(walk, step), STRIP_CELLS);
    walk->at = record.end, walk->step++;
    return record;
}

static void add_floats(Walk walk, const Slice *slice, CellSet wanted, size_t row_cells,
                       uint8_t *to) {
    const Scaling *scaling = slice->scalings + slice->first;
    Factors factors = factors_of(scaling);
    for (size_t i = 0; i < slice->count; i++, to += row_cells * sizeof(double)) {
        Record record = take_record(&walk, slice->first % RUN_STEPS + i * slice->stride);
        const Scaling *next = slice->scalings + slice->first + i * slice->stride;
        if (!same_scales(scaling, next)) factors = factors_of(scaling = next);
        factors.reference = next->reference;
        uint8_t *at = to;
        for (unsigned left = wanted; left;) {
            unsigned cell = __builtin_clz(left) - 16;
            left ^= 0x8000 >> cell;
            double value = NAN;
            if (has_cell(record.present, cell))
                value = scale_value(&factors, record_integer(&record, cell));
            at = append(at, &value, sizeof value);
        }
    }
}

static uint8_t *add_whole_records(Walk walk, const Slice *slice, uint8_t *to) {
    size_t step = slice->first % RUN_STEPS, together = slice->stride == 1 ? slice->count : 1;
    for (size_t done = 0; done < slice->count; done += together, step += slice->stride) {
        const uint8_t *start = seek(&walk, step);
        to = append(to, start, take_record(&walk, step + together - 1).end - start);
    }
    return to;
}

/* Adjacent cells, few enough that their offsets move in one word. */
typedef struct {
    uint8_t first, count;
} Stretch;

#define WIDEST_MOVE 56

static unsigned stretches_of(CellSet wanted, unsigned width, Stretch *stretches) {
    unsigned count = 0;
    for (unsigned cell = 0; cell < STRIP_CELLS; cell++) {
        if (!has_cell(wanted, cell)) continue;
        if (count && stretches[count - 1].first + stretches[count - 1].count == cell &&
            (stretches[count - 1].count + 1u) * width <= WIDEST_MOVE)
            stretches[count - 1].count++;
        else
            stretches[count++] = (Stretch){cell, 1};
    }
    return count;
}

/* A record without gaps keeps its base and width, so that only bits move. */
VECTORISED static uint8_t *add_some_cells(Walk walk, const Slice *slice, CellSet wanted,
                                          uint8_t *to) {
    Stretch stretches[STRIP_CELLS];
    unsigned widest = 0, count = 0;
    for (size_t i = 0; i < slice->count; i++) {
        size_t step = slice->first % RUN_STEPS + i * slice->stride;
        const uint8_t *start = seek(&walk, step);
        Record record = take_record(&walk, step);
        if (record.present != first_cells(STRIP_CELLS)) {
            to = write_some_cells(&record, wanted, to);
            continue;
        }
        if (record.width > widest) count = stretches_of(wanted, widest = record.width, stretches);
        memcpy(to, start, 8);
        BitWriter writer = {to + (record.offsets - start), 0, 0};
        for (unsigned n = 0; n < count && record.width; n++) {
            unsigned bit = stretches[n].first * record.width;
            unsigned bits = stretches[n].count * record.width;
            write_bits(&writer, bits_from(record.offsets, bit) >> (64 - bits), bits);
        }
        to = writer.at + (writer.pending_bits > 0);
    }
    return to;
}

static bool as_floats(const Gather *gather) { return gather->cells < FEWEST_STRIP_CELLS; }

/* Returns where the slice's rows end in the tile, or NULL if it is damaged. */
static uint8_t *add_slice(Gather *gather, const Slice *slice, const RunEntry *entries,
                          uint8_t *scratch, uint8_t *to) {
    Runs runs = runs_of(slice);
    uint8_t *lengths = NULL, *floats = to;
    if (as_floats(gather)) {
        to += slice->count * gather->cells * sizeof(double);
    } else {
        lengths = append(to, &(uint32_t){slice->count}, sizeof(uint32_t));
        to = lengths + gather->strip_count * sizeof(uint32_t);
        for (size_t i = 0; i < slice->count; i++)
            to = add_scaling(to, slice->scalings + slice->first + i * slice->stride);
    }
    for (size_t i = 0; i < gather->strip_count; i++, entries += runs.count) {
        Range extent = extent_of(entries, runs.count);
        size_t length = extent.stop - extent.start;
        if (!read_fully(slice->fd, extent.start, length, scratch) ||
            !runs_are_intact(slice->seed, place_of(runs, gather->strips + i), entries, runs.count,
                             scratch, length))
            return NULL;
        gather->read_bytes += length;
        Walk walk = {scratch, scratch, entries, 0};
        CellSet wanted = gather->strips[i].cells;
        if (as_floats(gather)) {
            add_floats(walk, slice, wanted, gather->cells, floats);
            floats += __builtin_popcount(wanted) * sizeof(double);
        } else {
            uint8_t *start = to;
            to = wanted == first_cells(STRIP_CELLS) ? add_whole_records(walk, slice, to)
                                                    : add_some_cells(walk, slice, wanted, to);
            lengths = append(lengths, &(uint32_t){to - start}, sizeof(uint32_t));
        }
    }
    return to;
}

size_t gather_capacity(const Gather *gather) {
    size_t row = as_floats(gather) ? gather->cells * sizeof(double)
                                   : sizeof(RowHeader) + sizeof(double) + gather->cells * 4 +
                                         gather->strip_count * RECORD_FRAME;
    size_t table = (1 + gather->strip_count) * sizeof(uint32_t);
    size_t capacity = sizeof(TileHeader) + table + STRIPS_PADDING;
    for (size_t i = 0; i < gather->slice_count; i++)
        capacity += table + gather->slices[i].count * row;
    return capacity;
}

static void fill_tile(Gather *gather, const RunEntry *entries, uint8_t *scratch) {
    TileHeader header = {as_floats(gather) ? TILE_FLOAT : TILE_STRIPS, 0, gather->cells};
    uint8_t *at = gather->tile + sizeof header;
    if (!as_floats(gather)) {
        at = append(at, &(uint32_t){gather->strip_count}, sizeof(uint32_t));
        for (size_t i = 0; i < gather->strip_count; i++)
            *at++ = __builtin_popcount(gather->strips[i].cells);
    }
    for (size_t i = 0; i < gather->slice_count; i++) {
        const Slice *slice = gather->slices + i;
        uint8_t *end = NULL;
        if (gather->statuses[i] == STATUS_OK) end = add_slice(gather, slice, entries, scratch, at);
        if (end)
            at = end, header.rows += slice->count;
        else
            gather->statuses[i] = STATUS_DAMAGED;
        entries += gather->strip_count * runs_of(slice).count;
    }
    if (!as_floats(gather)) at = (uint8_t *)memset(at, 0, STRIPS_PADDING) + STRIPS_PADDING;
    append(gather->tile, &header, sizeof header);
    gather->tile_length = at - gather->tile;
}

bool gather_slices(Gather *gather) {
    const Slice *slices = gather->slices;
    const Strip *end = gather->strips + gather->strip_count;
    size_t all_runs = 0, most_runs = 0;
    for (size_t i = 0; i < gather->slice_count; i++) {
        all_runs += runs_of(slices + i).count;
        most_runs = MAX(most_runs, runs_of(slices + i).count);
        for (const Strip *strip = gather->strips; strip < end;)
            announce(slices[i].fd, next_window(slices + i, &strip, end));
    }
    RunEntry *entries = malloc(all_runs * gather->strip_count * sizeof *entries + 1);
    uint8_t *scratch = malloc(most_runs * RUN_STEPS * LARGEST_RECORD + SLACK);
    bool allocated = entries && scratch;
    if (allocated) {
        RunEntry *own = entries;
        for (size_t i = 0; i < gather->slice_count; i++) {
            bool found = read_directory(gather, slices + i, own);
            gather->statuses[i] = found ? STATUS_OK : STATUS_DAMAGED;
            own += gather->strip_count * runs_of(slices + i).count;
        }
        fill_tile(gather, entries, scratch);
    }
    free(entries);
    free(scratch);
    return allocated;
}
