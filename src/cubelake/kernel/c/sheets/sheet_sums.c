/* Regions' sums straight from a sheet's integers, for several rows with each instruction. Terms
 * are added without error as in sums/sums.c, but the bound is known before any value is. */
#include <math.h>

#include "sheet_takers.h"
#include "sums/lanes.h"

enum { HIGH, LOW, ABSENT_HIGH, ABSENT_LOW };

static int compare_starts(const void *a, const void *b) {
    int64_t one = ((const Segment *)a)->start, other = ((const Segment *)b)->start;
    return (one > other) - (one < other);
}

static void find_bounds(Summing *summing) {
    struct {
        double weight;
        size_t cells;
    } *regions = calloc(summing->regions, sizeof *regions);
    summing->tiling.reading.out_of_memory |= !regions;
    for (size_t i = 0; regions && i < summing->count; i++) {
        const Segment *own = summing->segments + i;
        double weight = regions[own->region].weight += (own->stop - own->start) * fabs(own->weight);
        size_t cells = regions[own->region].cells += own->stop - own->start;
        summing->most_weight = MAX(summing->most_weight, weight);
        summing->most_cells = MAX(summing->most_cells, cells);
    }
    free(regions);
}

void choose_segments(Summing *summing, const Segment *given, size_t count) {
    Segment *segments = summing->segments = malloc((count + 1) * sizeof *segments);
    Range *ranges = malloc((count + 1) * sizeof *ranges);
    summing->open = malloc((count + 1) * sizeof *summing->open);
    if (segments && ranges && summing->open) {
        qsort(memcpy(segments, given, count * sizeof *segments), count, sizeof *segments,
              compare_starts);
        size_t merged = 0;
        for (int64_t i = 0, stop = 0, skipped = 0; i < (int64_t)count; i++) {
            Segment *own = segments + i;
            if (!merged || own->start > stop)
                skipped += own->start - stop, ranges[merged++].start = own->start;
            ranges[merged - 1].stop = stop = MAX(stop, own->stop);
            own->start -= skipped, own->stop -= skipped;
        }
        summing->count = count;
        choose_cells(&summing->tiling, ranges, merged);
        find_bounds(summing);
    } else {
        summing->tiling.reading.out_of_memory = true;
    }
    free(ranges);
}

size_t plan_sums(Summing *summing) {
    const Reading *reading = &summing->tiling.reading;
    plan_tile(&summing->tiling);
    summing->capacity = LANES;
    for (size_t i = 0; i < COUNT_OF(reading->jobs, Job); i++) {
        Job *job = (Job *)reading->jobs.at + i;
        summing->capacity += job->row_count;
        if (job->held->rows[job->parts->first_field].coding.kind != KIND_FLOATS) continue;
        job->waiting = true; /* Floats have no bound, so reading them here would be in vain. */
        for (size_t n = 0; n < job->part_count; n++) job->parts[n].fate = ONLY_WHOLE;
    }
    return SUM_TERMS * summing->regions * summing->capacity * sizeof(double);
}

/* Of the job's first row. */
INLINE double *term_of(const Summing *summing, size_t term, size_t region) {
    return summing->out + (term * summing->regions + region) * summing->capacity +
           summing->tiling.rows;
}

static void open_job(Reading *reading, const Job *job) {
    Summing *summing = (Summing *)reading;
    Tiling *tiling = &summing->tiling;
    open_columns(tiling, job);
    summing->next = summing->open_count = 0;
    for (size_t i = 0; i < SUM_TERMS * summing->regions; i++)
        memset(term_of(summing, 0, i), 0, (job->row_count + LANES) * sizeof(double));
    for (size_t i = 0; i < job->row_count; i++) {
        Factors factors = {tiling->binary[i], tiling->reference[i], tiling->decimal[i]};
        double greatest = (1ull << row_of_job(reading, job, i)->coding.bits) - 1;
        double bound = (fabs(SCALED(&factors, 0.0)) + fabs(SCALED(&factors, greatest))) *
                       summing->most_weight;
        Bits power = (Bits)(Lanes){bound} & 0x7FFll << 52;
        summing->coarse[i] = bound <= LARGEST ? 8 * ((Lanes)power)[0] : NAN;
        summing->inexact[i] = 0;
    }
}

/* Adds `count` columns from `first` on, to the rows from `row` on. */
INLINE void add_lanes(Summing *summing, const Segment *segment, const Columns *columns,
                      size_t first, size_t count, size_t row, double to_fine, bool masked) {
    const Tiling *tiling = &summing->tiling;
    const size_t stride = columns->stride;
    const uint32_t *integers = columns->integers + first * stride + row;
    const bool *missing = masked ? columns->missing + first * stride + row : NULL;
    RowFactors factors = factors_from(tiling, row);
    Lanes *high = (Lanes *)(term_of(summing, HIGH, segment->region) + row), highs = *high;
    Lanes *low = (Lanes *)(term_of(summing, LOW, segment->region) + row), lows = *low;
    Lanes coarse = *(Lanes *)(summing->coarse + row), fine = coarse * to_fine;
    Bits inexact = {0}, present_cells = {0};
    for (size_t i = 0; i < count; i++) {
        Lanes term = SCALED(&factors, from_integers(integers + i * stride)) * segment->weight;
        if (masked) {
            Bits present = are_false(missing + i * stride);
            term = (Lanes)((Bits)term & present), present_cells -= present;
        }
        Lanes top = (term + coarse) - coarse, rest = term - top;
        highs += top, lows += rest;
        inexact |= (Bits)(rest != (rest + fine) - fine);
    }
    *high = highs, *low = lows;
    for (size_t lane = 0; masked && lane < LANES; lane++) {
        double absent = (count - present_cells[lane]) * segment->weight;
        double lost = add_to(term_of(summing, ABSENT_HIGH, segment->region) + row + lane, absent);
        inexact[lane] |= add_to(term_of(summing, ABSENT_LOW, segment->region) + row + lane, lost) != 0;
    }
    *(Bits *)(summing->inexact + row) |= inexact;
}

VECTORISED static void add_columns(Summing *summing, size_t rows, Columns columns) {
    const int64_t start = columns.start, stop = columns.stop;
    double to_fine = ldexp(1, bit_length(summing->most_cells + 1) - 53);
    while (summing->next < summing->count && summing->segments[summing->next].start < stop)
        summing->open[summing->open_count++] = summing->segments + summing->next++;
    size_t kept = 0;
    for (size_t i = 0; i < summing->open_count; i++) {
        const Segment segment = *summing->open[i];
        size_t first = MAX(segment.start, start) - start;
        size_t count = MIN(segment.stop, stop) - start - first;
        for (size_t row = 0; row < rows; row += LANES)
            if (columns.missing)
                add_lanes(summing, &segment, &columns, first, count, row, to_fine, true);
            else
                add_lanes(summing, &segment, &columns, first, count, row, to_fine, false);
        if (segment.stop > stop) summing->open[kept++] = summing->open[i];
    }
    summing->open_count = kept;
}

static bool take_piece(Reading *reading, const Job *job, size_t piece, const Bytes *records) {
    Summing *summing = (Summing *)reading;
    Columns columns = cut_columns(&summing->tiling, job, piece, records);
    if (columns.integers) add_columns(summing, job->row_count, columns);
    return columns.integers;
}

static bool take_columns(Reading *reading, const Job *job, const OwnStrip *strips, size_t count) {
    Summing *summing = (Summing *)reading;
    add_columns(summing, job->row_count, columns_of(&summing->tiling, strips, count));
    return true;
}

static bool take_cubes(Reading *reading, const Job *job, size_t piece, const Bytes *runs) {
    return cut_cubes(&((Tiling *)reading)->cubes, reading, job, piece, runs, take_columns);
}

static void close_job(Reading *reading, const Job *job, bool served) {
    Summing *summing = (Summing *)reading;
    for (size_t i = 0; i < job->row_count; i++)
        if (summing->inexact[i]) term_of(summing, HIGH, 0)[i] = NAN;
    summing->tiling.rows += served * job->row_count;
}

void make_sums(Summing *summing, double *out) {
    summing->out = out;
    run_jobs(&summing->tiling.reading, &(Taker){next_wanted_piece, open_job, take_piece, close_job},
             &(Taker){next_wanted_piece, open_job, take_cubes, close_job});
}

void summing_free(Summing *summing) {
    tiling_free(&summing->tiling);
    free(summing->segments);
    free(summing->open);
}
