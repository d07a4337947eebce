#include "fields/pieces.h"
#include "sheet_load.h"
#include "tiles/tile.h"

#define LONGEST_EXTENT (128 << 10) /* of several chunks; stays in the processor's cache */
#define WORTH_A_TABLE (96 << 10)   /* bytes that looking up a few runs must save */
#define RUNS_AT_ONCE 4

/* The first stretch that ends after this address. It is mostly the one after the `last` found. */
static const Stretch *find_stretch(const SealedVolume *held, int64_t column, int64_t position,
                                   size_t last) {
    const Stretch *low = held->stretches, *high = low + held->stretch_count;
    if (last + 1 < held->stretch_count && low[last + 1].column == column &&
        low[last + 1].position == position)
        return low + last + 1;
    while (low < high) {
        const Stretch *middle = low + (high - low) / 2;
        if (middle->column < column ||
            (middle->column == column && middle->position + middle->count <= position))
            low = middle + 1;
        else
            high = middle;
    }
    return low < held->stretches + held->stretch_count && low->column == column ? low : NULL;
}

void add_parts(Reading *reading, const int64_t *piece, const SealedVolume *held, size_t disk) {
    Part rest = {piece[0], piece[1], piece[2], piece[3], piece[4], piece[5], ABSENT,
                 .held = held, .disk = disk};
    while (rest.count > 0) {
        const Stretch *stretch =
            held ? find_stretch(held, rest.column, rest.position, reading->last_stretch) : NULL;
        Part part = rest;
        if (stretch) {
            reading->last_stretch = stretch - held->stretches;
            __builtin_prefetch(stretch + 8);
            bool inside = stretch->position <= rest.position;
            int64_t edge = stretch->position + inside * stretch->count;
            part.count = MIN(rest.count, (edge - rest.position - 1) / rest.stride + 1);
            const Sheet *sheet = held->sheets + stretch->sheet;
            if (inside && reading->plane <= sheet->planes) {
                part.sheet = sheet;
                part.first_field =
                    sheet->first_row + stretch->row + rest.position - stretch->position;
                part.fate = sheet->cells ? WAITING : ONLY_WHOLE;
            }
        }
        add(reading, &reading->parts, &part, sizeof part);
        rest.count -= part.count, rest.row += part.count, rest.position += part.count * rest.stride;
    }
}

static int compare_parts(const void *a, const void *b) {
    const Part *one = a, *other = b;
    ORDER_BY(volume);
    ORDER_BY(fate);
    ORDER_BY(first_field);
    ORDER_BY(row);
    return 0;
}

void make_jobs(Reading *reading) {
    Part *part = reading->parts.at;
    size_t count = COUNT_OF(reading->parts, Part);
    if (count) qsort(part, count, sizeof *part, compare_parts);
    for (size_t at = 0; at < count;) {
        if (part[at].fate != WAITING) {
            at++;
            continue;
        }
        const Sheet *own = part[at].sheet, *sheet = own + reading->plane;
        Job job = {part + at, 0, 0, part[at].held, sheet};
        job.first_run = (part[at].first_field - own->first_row) / sheet->run_rows;
        for (; at < count && part[at].sheet == own && part[at].volume == job.parts->volume &&
               job.row_count + part[at].count <= MOST_ROWS;
             at++) {
            size_t last = part[at].first_field + (part[at].count - 1) * part[at].stride;
            job.stop_run = MAX(job.stop_run, (last - own->first_row) / sheet->run_rows + 1);
            job.part_count++, job.row_count += part[at].count;
        }
        add(reading, &reading->jobs, &job, sizeof job);
    }
}

INLINE const SheetSections *sections_of(const Job *job) {
    return job->held->chunks.sheets + (job->sheet - job->held->sheets);
}

/* One that is not held is read from the file's head. It is left empty if that fails. */
static void open_section(Reading *reading, const Job *job, size_t first_piece) {
    const SealedVolume *held = job->held;
    const SheetSections *own = sections_of(job);
    const uint32_t *offsets = held->chunks.offsets;
    const int64_t number = own->first + first_piece / SECTION_CHUNKS;
    Section *section = &reading->section;
    section->sheet = job->sheet, section->first_piece = first_piece;
    uint8_t fetched[LONGEST_SECTION];
    Bytes packed = {fetched, offsets[number + 1] - offsets[number]};
    if (own->first_held <= number && number < own->stop_held) {
        packed.at = held->chunks.held + own->held_at + offsets[number] - offsets[own->first_held];
    } else {
        const int64_t offset = held->chunks.file_offset + offsets[number];
        if (!reading->is_patient || !read_fully(held->fd, offset, packed.length, fetched) ||
            !is_section(job->sheet, first_piece, held->seed, packed)) {
            const FileRange range = {held->fd, offset, packed.length};
            add(reading, &reading->lacking, &range, sizeof range);
            memset(section->starts, 0, sizeof section->starts);
            memset(section->lengths, 0, sizeof section->lengths);
            reading->lacks_section = true;
            return;
        }
    }
    unpack_section(packed.at, held->chunks.starts[number], section);
}

INLINE Extent chunk_of(Reading *reading, const Job *job, size_t piece) {
    const Section *section = &reading->section;
    const size_t place = piece % SECTION_CHUNKS;
    if (section->sheet != job->sheet || section->first_piece != piece - place)
        open_section(reading, job, piece - place);
    return (Extent){section->starts[place], section->lengths[place], piece, 1};
}

/* Where a run starts in each chunk of a piece's band. Empty for the first run, and past the last.
 */
static Extent table_of(Reading *reading, const Job *job, size_t piece, size_t run) {
    const Sheet *sheet = job->sheet;
    size_t first = piece - piece % sheet->band_pieces;
    size_t count = MIN((size_t)sheet->band_pieces, pieces_in(sheet) - first);
    Extent last = chunk_of(reading, job, first + count - 1);
    int64_t length = run && run < runs_in(sheet) ? count * sizeof(uint32_t) : 0;
    return (Extent){last.start + last.length + ((int64_t)run - 1) * length, length, first, count};
}

static void distrust_tables(Reading *reading, Job *job, size_t piece) {
    want(reading, job, table_of(reading, job, piece, job->first_run), true);
    want(reading, job, table_of(reading, job, piece, job->stop_run), true);
}

static void plan_runs(Reading *reading, Job *job, const size_t *pieces, size_t count) {
    size_t band = job->sheet->band_pieces;
    reading->bytes.length = 0;
    for (size_t i = 0; i < count; i++) {
        if (i && pieces[i] / band == pieces[i - 1] / band) continue;
        for (size_t end = 0; end < 2; end++) {
            Extent table = table_of(reading, job, pieces[i], end ? job->stop_run : job->first_run);
            require(reading, job, table);
            FileRange range = range_of(job->held, table);
            if (table.length && is_local(job->held, table))
                add(reading, &reading->bytes, &range, sizeof range);
        }
    }
    bring_all_in(reading->bytes.at, COUNT_OF(reading->bytes, FileRange));
    reading->bytes.length = 0;
    uint32_t *starts = room_in(&reading->bytes, 2 * band * sizeof *starts);
    reading->out_of_memory |= !starts;
    if (job->waiting || !starts) return;
    for (size_t i = 0; i < count;) {
        Extent one = table_of(reading, job, pieces[i], job->first_run);
        Extent other = table_of(reading, job, pieces[i], job->stop_run);
        bool sound = !!load(reading, job, one, SIZE_MAX, starts) &
                     !!load(reading, job, other, SIZE_MAX, starts + band);
        for (; i < count && pieces[i] < one.first_piece + one.pieces; i++) {
            if (!sound) continue;
            Extent extent = chunk_of(reading, job, pieces[i]);
            int64_t start = one.length ? starts[pieces[i] - one.first_piece] : 0;
            int64_t stop =
                other.length ? starts[band + pieces[i] - one.first_piece] : extent.length;
            if (!(sound = start < stop && stop <= extent.length))
                distrust_tables(reading, job, pieces[i]);
            extent.start += start, extent.length = stop - start;
            if (sound) add(reading, &reading->extents, &extent, sizeof extent);
        }
    }
}

static void plan_chunks(Reading *reading, Job *job, const size_t *pieces, size_t count) {
    for (size_t i = 0; i < count;) {
        Extent extent = chunk_of(reading, job, pieces[i]);
        for (i++; i < count && pieces[i] == pieces[i - 1] + 1; i++) {
            Extent next = chunk_of(reading, job, pieces[i]);
            if (next.start != extent.start + extent.length ||
                extent.length + next.length > LONGEST_EXTENT)
                break;
            extent.length += next.length, extent.pieces++;
        }
        add(reading, &reading->extents, &extent, sizeof extent);
    }
}

INLINE unsigned shard_at(const Job *job, int64_t start) {
    return MIN(63, start / job->held->shard_length);
}

/* Another node's chunk is mostly told by where its section starts and ends, which takes no read. */
bool is_skipped(Reading *reading, const Job *job, size_t piece) {
    const uint64_t skipped = reading->skipped_shards;
    if (!skipped) return false;
    const ChunkTable *table = &job->held->chunks;
    const int64_t *start = table->starts + sections_of(job)->first + piece / SECTION_CHUNKS;
    const bool is_last = piece / SECTION_CHUNKS == (pieces_in(job->sheet) - 1) / SECTION_CHUNKS;
    const unsigned last = shard_at(job, is_last ? table->starts[table->count] : start[1]);
    const uint64_t shards = (2ull << last) - (1ull << shard_at(job, *start));
    if (!(skipped & shards) || !(~skipped & shards)) return skipped & shards;
    return skipped >> shard_at(job, chunk_of(reading, job, piece).start) & 1;
}

/* Nothing is read for it. */
static void settle(Job *job, Fate fate) {
    for (size_t i = 0; i < job->part_count; i++) job->parts[i].fate = fate;
    job->waiting = true;
}

static void plan(Reading *reading, Job *job, const Taker *taker) {
    uint64_t bytes = 0, runs = runs_in(job->sheet), spanned = job->stop_run - job->first_run;
    reading->pieces.length = 0;
    for (size_t piece = 0, hint = 0;
         (piece = taker->next_piece(reading, job, piece, &hint)) != SIZE_MAX; piece++) {
        /* A strip of cells may lie in several pieces of cubes, so their takers do the skipping. */
        if (!job->sheet->tile_order && is_skipped(reading, job, piece)) continue;
        add(reading, &reading->pieces, &piece, sizeof piece);
        bytes += chunk_of(reading, job, piece).length;
    }
    size_t count = COUNT_OF(reading->pieces, size_t);
    if (reading->lacks_section) return;
    if (!count && reading->skipped_shards && taker->drops_skipped) return settle(job, SKIPPED);
    job->by_table = 2 * spanned <= runs && bytes / runs * (runs - spanned) > WORTH_A_TABLE;
    if (job->by_table && reading->is_alone) { /* A band's table follows its chunks. */
        const size_t last = ((size_t *)reading->pieces.at)[count - 1];
        job->by_table = is_local(job->held, table_of(reading, job, last, runs - 1));
    }
    job->first_extent = COUNT_OF(reading->extents, Extent);
    (job->by_table ? plan_runs : plan_chunks)(reading, job, reading->pieces.at, count);
    job->stop_extent = COUNT_OF(reading->extents, Extent);
    if (job->waiting) return;
    const Extent *extents = reading->extents.at;
    for (size_t i = job->first_extent; i < job->stop_extent; i++)
        require(reading, job, extents[i]);
    /* Many of its own are wanted too. They are then read while the other nodes read theirs, and
     * small ones in the way that suits the disk. */
    bool are_small = job->by_table && bytes / runs * spanned <= count * SMALL_GAP;
    bool are_many = job->stop_extent - job->first_extent > MANY_RANGES;
    if (!reading->by_caller && !(are_many && (job->waiting || are_small))) return;
    for (size_t i = job->first_extent; i < job->stop_extent; i++)
        if (is_on_disk(reading, job, extents[i])) want(reading, job, extents[i], false);
}

static void forget_section(Reading *reading) {
    reading->lacks_section = false, reading->section.sheet = NULL;
}

/* The head of this file is damaged, so the fields are left to another node. */
static void abandon(Reading *reading, Job *job) {
    settle(job, ABSENT);
    forget_section(reading);
}

/* A job that lacks a section is put off at first, so that the disk reads all jobs' at once. */
static void try_to_plan(Reading *reading, Job *job, const Taker *taker) {
    const size_t extents = reading->extents.length, wanted = reading->wanted.length;
    plan(reading, job, taker);
    job->is_put_off = reading->lacks_section && !reading->is_patient;
    if (reading->lacks_section) {
        reading->extents.length = extents, reading->wanted.length = wanted;
        job->first_extent = job->stop_extent = job->waiting = 0;
        job->is_put_off ? forget_section(reading) : abandon(reading, job);
    }
}

typedef struct {
    const uint8_t *at, *end;
    Bytes *records;
} OpenRun;

/* Each record starts where the last one ends, so runs that are equally long are walked in turn. */
INLINE bool find_records(OpenRun *runs, size_t count, size_t rows) {
    for (size_t row = 0; row < rows; row++)
#pragma GCC unroll 4
        for (OpenRun *run = runs; run < runs + count; run++) {
            const uint8_t *at = run->at;
            size_t length = *at++;
            if (__builtin_expect(length == LONG_RECORD, 0)) length = load_little(at, 4), at += 4;
            if ((ptrdiff_t)length > run->end - at) return false;
            run->records[row] = (Bytes){at, length}, run->at = at + length;
        }
    for (size_t i = 0; i < count; i++)
        if (runs[i].at != runs[i].end) return false;
    return true;
}

/* Verifies the runs that are `needed`, and finds their records. */
static bool open_chunk(const Job *job, size_t piece, Bytes chunk, const bool *needed,
                       Bytes *records) {
    const Sheet *sheet = job->sheet;
    OpenRun runs[RUNS_AT_ONCE];
    size_t open = 0, each = sheet->run_rows;
    for (size_t run = job->by_table ? job->first_run : 0; run < job->stop_run; run++) {
        RunHeader header;
        memcpy(&header, chunk.at, sizeof header);
        size_t length = sizeof header + header.length, rows = MIN(each, sheet->rows - run * each);
        if (length > chunk.length) return false;
        if (needed[run]) {
            if (header.checksum !=
                sealed_run_checksum(job->held->seed, sheet, piece, run, chunk.at, header.length))
                return false;
            const uint8_t *start = chunk.at + sizeof header;
            runs[open] = (OpenRun){start, chunk.at + length, records + run * each};
            if (sheet->tile_order) {
                records[run] = (Bytes){start, header.length};
            } else if (rows < each) {
                if (!find_records(runs + open, 1, rows)) return false;
            } else if (++open == RUNS_AT_ONCE) {
                if (!find_records(runs, RUNS_AT_ONCE, each)) return false;
                open = 0;
            }
        }
        chunk.at += length, chunk.length -= length;
    }
    return find_records(runs, open, each);
}

static void list_rows(Reading *reading, const Job *job, bool *needed) {
    uint16_t *row = reading->rows;
    unsigned shift = __builtin_ctzll(job->sheet->run_rows);
    memset(needed, 0, job->stop_run);
    for (const Part *part = job->parts; part < job->parts + job->part_count; part++) {
        size_t first = part->first_field - part->sheet->first_row, stride = part->stride;
        size_t last = first + (part->count - 1) * stride;
        for (uint16_t i = 0, count = part->count; i < count; i++) *row++ = first + i * stride;
        for (size_t at = first; at < last; at += MAX(stride, 1u << shift) / stride * stride)
            needed[at >> shift] = true;
        needed[last >> shift] = true;
    }
}

/* Their scalings are in no cache, and memory brings many lines in as quickly as one. */
static void prefetch_rows(const Job *job) {
    for (const Part *part = job->parts; part < job->parts + job->part_count; part++) {
        const char *first = (const char *)(job->held->rows + part->first_field);
        for (size_t at = 0; part->stride == 1 && at < part->count * sizeof(SheetRow); at += 64)
            __builtin_prefetch(first + at, 0, 2);
    }
}

/* Goes on past damage, so that all of it is wanted at once. */
static void execute(Reading *reading, Job *job, const Taker *taker) {
    bool needed[MOST_ROWS];
    Bytes records[MOST_ROWS];
    prefetch_rows(job);
    list_rows(reading, job, needed);
    taker->open(reading, job);
    for (size_t i = job->first_extent; i < job->stop_extent; i++) {
        Extent extent = ((Extent *)reading->extents.at)[i];
        uint8_t *bytes = room_in(&reading->bytes, extent.length);
        if (!bytes) {
            reading->out_of_memory = job->waiting = true;
            break;
        }
        Bytes chunk = {load(reading, job, extent, i, bytes), 0};
        if (!chunk.at) continue;
        for (size_t piece = extent.first_piece; piece < extent.first_piece + extent.pieces;
             piece++) {
            chunk.at += chunk.length;
            chunk.length =
                extent.pieces == 1 ? extent.length : chunk_of(reading, job, piece).length;
            reading->ahead = bytes_after(reading, job, i, chunk);
            start_piece(reading->decoder, job->sheet, piece);
            if (!open_chunk(job, piece, chunk, needed, records) ||
                !(job->waiting || taker->take(reading, job, piece, records))) {
                want(reading, job, extent, true);
                if (job->by_table) distrust_tables(reading, job, piece);
                break;
            }
        }
    }
    if (reading->lacks_section) abandon(reading, job);
    for (size_t i = 0; !job->waiting && i < job->part_count; i++) job->parts[i].fate = SERVED;
    taker->close(reading, job, !job->waiting);
}

static void plan_jobs(Reading *reading, const Taker *of_records, const Taker *of_cubes) {
    Job *jobs = reading->jobs.at;
    size_t count = COUNT_OF(reading->jobs, Job);
    reading->out_of_memory |= !(reading->decoder = malloc(sizeof(Decoder)));
    for (size_t i = 0; i < count && !reading->out_of_memory; i++)
        if (!jobs[i].waiting)
            try_to_plan(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
    reading->is_patient = true;
    bring_all_in(reading->lacking.at, COUNT_OF(reading->lacking, FileRange));
    for (size_t i = 0; i < count && !reading->out_of_memory; i++)
        if (jobs[i].is_put_off)
            try_to_plan(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
}

void run_jobs(Reading *reading, const Taker *of_records, const Taker *of_cubes) {
    Job *jobs = reading->jobs.at;
    size_t count = COUNT_OF(reading->jobs, Job);
    plan_jobs(reading, of_records, of_cubes);
    for (size_t i = 0; i < count && !reading->out_of_memory; i++)
        if (!jobs[i].waiting)
            execute(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
}

bool list_served(const Reading *reading, Growing *spans) {
    const Part *part = reading->parts.at;
    for (size_t left = COUNT_OF(reading->parts, Part); left--; part++) {
        if (part->fate != SERVED) continue;
        Span *last = spans->length ? (Span *)spans->at + COUNT_OF(*spans, Span) - 1 : NULL;
        if (last && last->first + last->count == part->row)
            last->count += part->count;
        else if (!push(spans, &(Span){part->row, part->count}, sizeof(Span)))
            return false;
    }
    return true;
}

void reading_free(Reading *reading) {
    Growing *arrays[] = {&reading->parts,   &reading->jobs,   &reading->wanted,
                         &reading->extents, &reading->pieces, &reading->bytes, &reading->lacking};
    for (size_t i = 0; i < sizeof arrays / sizeof *arrays; i++) free(arrays[i]->at);
    free(reading->decoder);
    leave_room(&reading->room);
}
