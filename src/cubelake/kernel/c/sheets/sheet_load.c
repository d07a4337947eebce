#include "sheet_load.h"

#define SMALLEST_DIRECT (16 << 10) /* bytes of a job's average extent */
#define LONGEST_BRIDGED (160 << 10)
#define SHALLOW_ROWS (2 * LAYER_ROWS)

static int compare_fetched(const void *a, const void *b) {
    const Fetched *one = a, *other = b;
    ORDER_BY(volume);
    ORDER_BY(start);
    ORDER_BY(length);
    return 0;
}

static const Fetched *find_patch(const Reading *reading, const Job *job, Extent extent) {
    Fetched key = {job->parts->volume, extent.start, extent.length};
    if (!reading->patch_count) return NULL;
    return bsearch(&key, reading->patches, reading->patch_count, sizeof key, compare_fetched);
}

void want(Reading *reading, Job *job, Extent extent, bool damaged) {
    Fetched wanted = {job->parts->volume, extent.start, extent.length, damaged};
    if (extent.length) add(reading, &reading->wanted, &wanted, sizeof wanted);
    job->waiting = true;
}

static bool needs_apron(const SealedVolume *held, Extent extent) {
    const int64_t beyond = extent.start + extent.length - held->stop;
    return held->start <= extent.start && 0 < beyond && beyond <= held->apron_length;
}

static bool read_with_apron(const SealedVolume *held, Extent extent, uint8_t *to) {
    const int64_t own = MAX(0, held->stop - extent.start), skipped = extent.start + own - held->stop;
    return read_fully(held->fd, offset_of(held, extent), own, to) &&
           read_fully(held->fd, held->apron_offset + skipped, extent.length - own, to + own);
}

void require(Reading *reading, Job *job, Extent extent) {
    if (extent.length && !is_local(job->held, extent) && !needs_apron(job->held, extent) &&
        !find_patch(reading, job, extent))
        want(reading, job, extent, false);
}

bool is_on_disk(const Reading *reading, const Job *job, Extent extent) {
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

/* The shortest gaps are read too, until they add a twelfth. What one job leaves of that is the next
 * one's. A hard disk is spared more seeks, and so are shallow sheets, of which a series has few. */
static void bridge_gaps(Reading *reading, const Job *job, int64_t bytes) {
    Extent *first = extents_of(reading) + job->first_extent;
    const Extent *stop = extents_of(reading) + job->stop_extent;
    const int64_t always = is_disk_slow()                    ? SLOW_DISK_GAP
                           : job->sheet->rows <= SHALLOW_ROWS ? LONGEST_BRIDGED
                                                              : SMALL_GAP;
    int64_t spare = reading->spare_bytes + bytes / 12;
    for (int64_t longest = LONGEST_BRIDGED / 4; longest <= LONGEST_BRIDGED; longest *= 2)
        for (Extent *one = first + 1; one < stop; one++) {
            int64_t gap = one->start - one[-1].start - one[-1].length;
            if (!one->joins_last && gap <= MAX(always, MIN(longest, spare)))
                one->joins_last = true, spare -= gap;
        }
    reading->spare_bytes = MAX(spare, 0);
}

/* Chunks go into the page cache only when they are asked for a second time since they were last in
 * it. On a slow disk a point's go at once, since a second seek costs more than the cache does. So
 * does any read of a few steps, whose neighbours are likely to be asked for next. */
static Way way_of(Reading *reading, Job *job) {
    if (job->way) return job->way;
    Extent *first = extents_of(reading) + job->first_extent;
    Extent *stop = extents_of(reading) + job->stop_extent;
    int64_t bytes = 0, pieces = 0;
    for (const Extent *one = first; one < stop; one++) bytes += one->length, pieces += one->pieces;
    job->way = THROUGH_CACHE;
    const bool suits = pieces > 1
                           ? job->sheet->tile_order && bytes > SMALLEST_DIRECT * (stop - first)
                           : pieces && !is_disk_slow();
    if (!suits || job->by_table || job->held->in_memory || disk_turns.hides_cache) return job->way;
    const Extent middle = first[(stop - first) / 2];
    const bool is_like_the_last = reading->is_warm && !reading->is_cold && !reading->spares_cache;
    if (is_like_the_last || !is_local(job->held, middle) ||
        (!reading->spares_cache && was_read_lately(key_of(reading, job))))
        return job->way;
    reading->is_warm = is_cached(job->held->fd, offset_of(job->held, middle) + middle.length / 2);
    if (reading->is_warm) return job->way;
    bridge_gaps(reading, job, bytes);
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
            if (!is_on_disk(reading, job, *extent)) continue;
            ranges[count++] = range_of(job->held, *extent);
            if (own->way == PAST_CACHE)
                ranges[count - 1].fd = direct_fd(job->held->fd, job->held->direct_fd);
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

const uint8_t *load(Reading *reading, Job *job, Extent extent, size_t number, void *to) {
    const Fetched *patch = find_patch(reading, job, extent);
    const int64_t offset = offset_of(job->held, extent);
    reading->read_bytes += extent.length, job->read_bytes += extent.length;
    if (patch) return memcpy(to, (const void *)(intptr_t)patch->detail, extent.length);
    if (extent.length && needs_apron(job->held, extent))
        return read_with_apron(job->held, extent, to) ? to : (want(reading, job, extent, true), NULL);
    const bool is_direct = number != SIZE_MAX && way_of(reading, job) == PAST_CACHE;
    if (number != SIZE_MAX && !extent.is_brought_in && !job->held->in_memory) {
        /* Even asking the cache starts a read, which has had no turn. So one miss is enough. */
        if (!reading->is_cold && !is_direct && read_cached(job->held->fd, offset, extent.length, to))
            return to;
        reading->is_cold = true, reading->has_filled |= !is_direct;
        (is_direct ? read_next_past_cache : bring_in_next)(reading, job, number);
    }
    const uint8_t *found = is_direct ? extents_of(reading)[number].bytes : NULL;
    const bool was_cold = number != SIZE_MAX && extents_of(reading)[number].is_brought_in;
    job->disk_reads += was_cold && !extent.joins_last;
    if (was_cold && number == job->first_extent)
        (is_direct ? note_read : forget_read)(key_of(reading, job));
    if (found) return found;
    if ((is_direct ? read_fully : read_now)(job->held->fd, offset, extent.length, to)) return to;
    return want(reading, job, extent, true), NULL;
}

Bytes bytes_after(const Reading *reading, const Job *job, size_t number, Bytes chunk) {
    const Extent *extent = extents_of(reading) + number;
    if (!extent->bytes) return (Bytes){NULL};
    if (chunk.at + chunk.length < extent->bytes + extent->length)
        return (Bytes){chunk.at + chunk.length, chunk.length};
    if (number + 1 == job->stop_extent || !extent[1].bytes) return (Bytes){NULL};
    return (Bytes){extent[1].bytes, extent[1].length / extent[1].pieces};
}
