#include "sheet_read.h"

#include "fields/pieces.h"

#define LONGEST_EXTENT (128 << 10) /* of several chunks; stays in the processor's cache */
#define WORTH_A_TABLE (96 << 10)   /* bytes that looking up a few runs must save */
#define SMALLEST_DIRECT (16 << 10) /* bytes of a job's average extent */
#define LONGEST_BRIDGED (160 << 10)
#define MANY_RANGES 1024
#define RUNS_AT_ONCE 4

/* One read: whole chunks that adjoin, or some runs of one. */
typedef struct {
    int64_t start, length;
    size_t first_piece, pieces;
    bool is_brought_in, joins_last;
    const uint8_t *bytes; /* once it has been read past the cache */
} Extent;

static void add(Reading *reading, Growing *array, const void *item, size_t size) {
    reading->out_of_memory |= !push(array, item, size);
}

/* The first stretch that ends after this address. */
static const Stretch *find_stretch(const SealedVolume *held, int64_t column, int64_t position) {
    const Stretch *low = held->stretches, *high = low + held->stretch_count;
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

void add_parts(Reading *reading, const int64_t *piece, const SealedVolume *held) {
    Part rest = {piece[0], piece[1], piece[2], piece[3], piece[4], piece[5], ABSENT, 0, held};
    while (rest.count > 0) {
        const Stretch *stretch = held ? find_stretch(held, rest.column, rest.position) : NULL;
        Part part = rest;
        if (stretch) {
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

#define ORDER_BY(field) \
    if (one->field != other->field) return one->field < other->field ? -1 : 1

static int compare_parts(const void *a, const void *b) {
    const Part *one = a, *other = b;
    ORDER_BY(volume);
    ORDER_BY(fate);
    ORDER_BY(first_field);
    ORDER_BY(row);
    return 0;
}

static int compare_fetched(const void *a, const void *b) {
    const Fetched *one = a, *other = b;
    ORDER_BY(volume);
    ORDER_BY(start);
    ORDER_BY(length);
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

static const Fetched *find_patch(const Reading *reading, const Job *job, Extent extent) {
    Fetched key = {job->parts->volume, extent.start, extent.length};
    if (!reading->patch_count) return NULL;
    return bsearch(&key, reading->patches, reading->patch_count, sizeof key, compare_fetched);
}

static void want(Reading *reading, Job *job, Extent extent, bool damaged) {
    Fetched wanted = {job->parts->volume, extent.start, extent.length, damaged};
    if (extent.length) add(reading, &reading->wanted, &wanted, sizeof wanted);
    job->waiting = true;
}

static bool is_local(const SealedVolume *held, Extent extent) {
    return held->start <= extent.start && extent.start + extent.length <= held->stop;
}

static int64_t offset_of(const SealedVolume *held, Extent extent) {
    return extent.start - held->start + held->offset;
}

/* Wants it unless it is in the local file, or has come from elsewhere. */
static void require(Reading *reading, Job *job, Extent extent) {
    if (extent.length && !is_local(job->held, extent) && !find_patch(reading, job, extent))
        want(reading, job, extent, false);
}

static FileRange range_of(const SealedVolume *held, Extent extent) {
    return (FileRange){held->fd, offset_of(held, extent), extent.length};
}

INLINE Extent *extents_of(const Reading *reading) { return reading->extents.at; }

static bool is_on_disk(const Reading *reading, const Job *job, Extent extent) {
    return is_local(job->held, extent) && !find_patch(reading, job, extent);
}

/* The same for any steps of the same cells. */
static uint32_t key_of(const Reading *reading, const Job *job) {
    const Extent *first = extents_of(reading) + job->first_extent;
    const Extent *last = extents_of(reading) + job->stop_extent - 1;
    const uint64_t chunks[] = {job->sheet->first_chunk + first->first_piece,
                               last->first_piece + last->pieces};
    return crc32c(job->held->seed, chunks, sizeof chunks);
}

/* The shortest gaps are read too, until they add about a tenth. A hard disk is spared more seeks. */
static void bridge_gaps(Extent *first, const Extent *stop, int64_t bytes) {
    const int64_t always = disk_turns.is_slow ? SLOW_DISK_GAP : SMALL_GAP;
    int64_t spare = bytes / 10 - CHUNK_GAP / 2;
    for (int64_t longest = LONGEST_BRIDGED / 4; longest <= LONGEST_BRIDGED; longest *= 2)
        for (Extent *one = first + 1; one < stop; one++) {
            int64_t gap = one->start - one[-1].start - one[-1].length;
            if (!one->joins_last && gap <= MAX(always, MIN(longest, spare)))
                one->joins_last = true, spare -= gap;
        }
}

/* An area's chunks of cubes are kept in the page cache only once they have been asked for twice.
 * A single chunk costs no more through it, and so does any read of a few steps, whose neighbours
 * are likely to be asked for next. */
static Way way_of(Reading *reading, Job *job) {
    if (job->way) return job->way;
    Extent *first = extents_of(reading) + job->first_extent;
    Extent *stop = extents_of(reading) + job->stop_extent;
    int64_t bytes = 0, pieces = 0;
    for (const Extent *one = first; one < stop; one++) bytes += one->length, pieces += one->pieces;
    job->way = THROUGH_CACHE;
    const bool suits = job->sheet->tile_order && !job->by_table && pieces > 1 &&
                       bytes > SMALLEST_DIRECT * (stop - first);
    if (!suits || job->held->in_memory || disk_turns.hides_cache) return job->way;
    const Extent middle = first[(stop - first) / 2];
    if ((reading->is_warm && !reading->is_cold) || !is_local(job->held, middle) ||
        was_read_lately(key_of(reading, job)))
        return job->way;
    reading->is_warm = is_cached(job->held->fd, offset_of(job->held, middle) + middle.length / 2);
    if (reading->is_warm) return job->way;
    bridge_gaps(first, stop, bytes);
    return job->way = PAST_CACHE;
}

/* The next extents that this job, and the later ones of its way, will read of their own files. */
static size_t list_next(Reading *reading, Job *own, size_t first, Extent **chosen,
                        FileRange *ranges) {
    const Job *end = (Job *)reading->jobs.at + COUNT_OF(reading->jobs, Job);
    size_t count = 0;
    for (Job *job = own; job < end && count < MANY_RANGES; job++) {
        if (job != own && (job->waiting || way_of(reading, job) != own->way)) continue;
        for (size_t i = job == own ? first : job->first_extent;
             i < job->stop_extent && count < MANY_RANGES; i++) {
            Extent *extent = chosen[count] = extents_of(reading) + i;
            if (is_on_disk(reading, job, *extent)) ranges[count++] = range_of(job->held, *extent);
        }
    }
    return count;
}

/* These two read as many of those as one turn allows. */
static void bring_in_next(Reading *reading, Job *job, size_t first) {
    Extent *chosen[MANY_RANGES];
    FileRange ranges[MANY_RANGES];
    size_t count = bring_in(ranges, list_next(reading, job, first, chosen, ranges));
    while (count--) chosen[count]->is_brought_in = true;
}

static void read_next_past_cache(Reading *reading, Job *job, size_t first) {
    Extent *chosen[MANY_RANGES];
    FileRange ranges[MANY_RANGES], reads[MOST_DIRECT_READS];
    size_t stops[MOST_DIRECT_READS], count = 0; /* of each read's ranges */
    const uint8_t *found[MOST_DIRECT_READS];
    for (size_t i = 0, listed = list_next(reading, job, first, chosen, ranges); i < listed; i++) {
        const bool follows = i && chosen[i]->joins_last && chosen[i - 1] + 1 == chosen[i];
        const int64_t end = ranges[i].offset + ranges[i].length;
        if (follows && end - reads[count - 1].offset <= DIRECT_BYTES - 2 * DIRECT_BLOCK)
            reads[count - 1].length = end - reads[count - 1].offset;
        else if (count < MOST_DIRECT_READS)
            reads[count++] = ranges[i];
        else
            break;
        stops[count - 1] = i + 1;
    }
    count = read_past_cache(&reading->room, reads, count, found);
    for (size_t n = 0, i = 0; n < count; n++)
        for (; i < stops[n]; i++) {
            chosen[i]->is_brought_in = true;
            if (found[n]) chosen[i]->bytes = found[n] + (ranges[i].offset - reads[n].offset);
        }
}

/* Of one that was required. `number` is its place among the extents, or SIZE_MAX for a table.
 * Returns where it lies, which is `to` unless the disk has put it elsewhere. It is wanted again if
 * the disk fails. */
static const uint8_t *load(Reading *reading, Job *job, Extent extent, size_t number, void *to) {
    if (reading->gave_up) return NULL;
    const Fetched *patch = find_patch(reading, job, extent);
    const int64_t offset = offset_of(job->held, extent);
    reading->read_bytes += extent.length;
    if (patch) return memcpy(to, (const void *)(intptr_t)patch->detail, extent.length);
    const bool is_direct = number != SIZE_MAX && way_of(reading, job) == PAST_CACHE;
    if ((number != SIZE_MAX || reading->at_once) && !extent.is_brought_in &&
        !job->held->in_memory) {
        /* Even asking the cache starts a read, which has had no turn. So one miss is enough. */
        if (!reading->is_cold && !is_direct &&
            read_cached(job->held->fd, offset, extent.length, to))
            return to;
        if (reading->at_once) return job->waiting = reading->gave_up = true, NULL;
        reading->is_cold = true;
        (is_direct ? read_next_past_cache : bring_in_next)(reading, job, number);
    }
    if (is_direct) note_read(key_of(reading, job));
    if (is_direct && extents_of(reading)[number].bytes) return extents_of(reading)[number].bytes;
    if ((is_direct ? read_fully : read_now)(job->held->fd, offset, extent.length, to)) return to;
    return want(reading, job, extent, true), NULL;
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
            if (table.length && is_local(job->held, table) && !reading->at_once)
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
    job->by_table = 2 * spanned <= runs && bytes / runs * (runs - spanned) > WORTH_A_TABLE;
    if (reading->at_once) {
        uint64_t cost = MAX(job->by_table ? bytes / runs * spanned : bytes, count * SMALL_GAP);
        if ((reading->gave_up = cost >= reading->at_once)) return;
        reading->at_once -= cost;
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
        if (is_local(job->held, extents[i]) && !find_patch(reading, job, extents[i]))
            want(reading, job, extents[i], false);
}

static void forget_section(Reading *reading) {
    reading->lacks_section = false, reading->section.sheet = NULL;
}

/* The head of this file is damaged, so the fields are left to another node. */
static void abandon(Reading *reading, Job *job) {
    for (size_t i = 0; i < job->part_count; i++) job->parts[i].fate = ABSENT;
    job->waiting = true;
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

/* About the next chunk after this one of an extent, if the disk has put both into memory. */
static Bytes bytes_after(const Reading *reading, const Job *job, size_t number, Bytes chunk) {
    const Extent *extent = extents_of(reading) + number;
    if (!extent->bytes) return (Bytes){NULL};
    if (chunk.at + chunk.length < extent->bytes + extent->length)
        return (Bytes){chunk.at + chunk.length, chunk.length};
    if (number + 1 == job->stop_extent || !extent[1].bytes) return (Bytes){NULL};
    return (Bytes){extent[1].bytes, extent[1].length / extent[1].pieces};
}

/* Goes on past damage, so that all of it is wanted at once. */
static void execute(Reading *reading, Job *job, const Taker *taker) {
    bool needed[MOST_ROWS];
    Bytes records[MOST_ROWS];
    list_rows(reading, job, needed);
    taker->open(reading, job);
    for (size_t i = job->first_extent; i < job->stop_extent && !reading->gave_up; i++) {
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
    taker->close(reading, job, !job->waiting);
    for (size_t i = 0; !job->waiting && i < job->part_count; i++) job->parts[i].fate = SERVED;
}

void run_jobs(Reading *reading, const Taker *of_records, const Taker *of_cubes) {
    Job *jobs = reading->jobs.at;
    size_t count = COUNT_OF(reading->jobs, Job);
    reading->out_of_memory |= !(reading->decoder = malloc(sizeof(Decoder)));
    for (size_t i = 0; reading->all_or_none && i < COUNT_OF(reading->parts, Part); i++)
        reading->gave_up |= ((Part *)reading->parts.at)[i].fate != WAITING;
    for (size_t i = 0; i < count && !reading->out_of_memory && !reading->gave_up; i++) {
        if (!jobs[i].waiting)
            try_to_plan(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
        reading->gave_up |= reading->all_or_none && (jobs[i].waiting || jobs[i].is_put_off);
    }
    if ((reading->is_patient = !reading->all_or_none))
        bring_all_in(reading->lacking.at, COUNT_OF(reading->lacking, FileRange));
    for (size_t i = 0; i < count && !reading->out_of_memory && !reading->gave_up; i++)
        if (jobs[i].is_put_off)
            try_to_plan(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
    for (size_t i = 0; i < count && !reading->out_of_memory && !reading->gave_up; i++)
        if (!jobs[i].waiting)
            execute(reading, jobs + i, jobs[i].sheet->tile_order ? of_cubes : of_records);
}

void reading_free(Reading *reading) {
    Growing *arrays[] = {&reading->parts,   &reading->jobs,   &reading->wanted,
                         &reading->extents, &reading->pieces, &reading->bytes, &reading->lacking};
    for (size_t i = 0; i < sizeof arrays / sizeof *arrays; i++) free(arrays[i]->at);
    free(reading->decoder);
    leave_room(&reading->room);
}
