#include "segment.h"

void survey_fields(Batch *batch, Scaling *scalings, int64_t *cells) {
    Reader reader = {0};
    const IndexHeader *header = &reader.layout.header;
    for (size_t i = 0; i < batch->fields; i++) {
        batch->statuses[i] = open_field(&reader, batch, i);
        if (batch->statuses[i] != STATUS_OK) continue;
        scalings[i] = scaling_of(header);
        cells[i] = header->cells;
    }
    reader_free(&reader);
}

/* Each strip grows in its own lane of the band's bytes, until the lanes are closed up. */
typedef struct {
    Band *band;
    size_t cells, steps, strips, runs;
    size_t step;
    uint8_t **ends;
} Lanes;

static size_t lane_bytes(size_t steps) { return steps * LARGEST_RECORD + SLACK; }

size_t band_capacity(size_t steps, size_t cells) {
    return divide_up(cells, STRIP_CELLS) * lane_bytes(steps);
}

static CellSet present_in(const Row *row, size_t cells, size_t strip) {
    unsigned count = MIN(STRIP_CELLS, cells - strip * STRIP_CELLS);
    if (!row) return 0;
    if (row->present == cells) return first_cells(count);
    const uint8_t *mask = row->mask + 2 * strip;
    return mask[0] << 8 | (count > 8 ? mask[1] : 0);
}

/* Without a row, adds a step in which every cell is missing. */
static void add_step(Lanes *lanes, const Row *row) {
    static const uint32_t zeros[STRIP_CELLS];
    bool varies = row && !row->scaling.constant;
    const uint32_t *integers = varies ? row->integers : zeros;
    RunEntry *entry = lanes->band->entries + lanes->step / RUN_STEPS;
    for (size_t strip = 0; strip < lanes->strips; strip++, entry += lanes->runs) {
        CellSet present = present_in(row, lanes->cells, strip);
        uint8_t *start = lanes->ends[strip];
        __builtin_prefetch(start + 128, 1);
        lanes->ends[strip] = write_record(integers, present, STRIP_CELLS, start);
        entry->length += lanes->ends[strip] - start;
        if (varies) integers += present == UINT16_MAX ? STRIP_CELLS : __builtin_popcount(present);
    }
    lanes->step++;
}

/* A sum may wrap, which the block's greatest integer then shows. */
VECTORISED static void add_blocks(const Lanes *lanes, const Row *row) {
    size_t count = divide_up(lanes->cells, BLOCK_CELLS), plane = lanes->steps * count;
    uint32_t *out = lanes->band->blocks + lanes->step * count;
    const uint32_t *integers = row->integers;
    for (size_t first = 0; first < lanes->cells; first += BLOCK_CELLS, out++) {
        size_t cells = MIN(BLOCK_CELLS, lanes->cells - first), present = cells;
        if (row->present != lanes->cells) present = count_present(row->mask + first / 8, cells);
        out[plane] = cells - present;
        if (row->scaling.constant) continue;
        uint32_t sum = 0, greatest = 0;
        for (size_t i = 0; i < present; i++) {
            sum += integers[i];
            greatest = MAX(greatest, integers[i]);
        }
        integers += present;
        out[0] = sum, out[2 * plane] = greatest;
    }
}

static void take_row(void *context, size_t field, const Row *row) {
    Lanes *lanes = context;
    while (lanes->step < field) add_step(lanes, NULL);
    if (lanes->band->blocks) add_blocks(lanes, row);
    add_step(lanes, row);
}

static void close_up(const Lanes *lanes, uint64_t first_strip) {
    Band *band = lanes->band;
    RunEntry *entry = band->entries;
    uint64_t place = first_strip * lanes->runs;
    band->length = 0;
    for (size_t strip = 0; strip < lanes->strips; strip++) {
        const uint8_t *from = band->bytes + strip * lane_bytes(lanes->step);
        for (size_t run = 0; run < lanes->runs; run++, entry++) {
            entry->offset = band->offset + band->length;
            entry->checksum = run_checksum(band->seed, place++, from, entry->length);
            memmove(band->bytes + band->length, from, entry->length);
            from += entry->length, band->length += entry->length;
        }
    }
}

/* `ends` is NULL without memory. */
static Lanes open_lanes(Band *band, size_t steps, size_t cells) {
    Lanes lanes = {band, cells, steps, divide_up(cells, STRIP_CELLS), divide_up(steps, RUN_STEPS)};
    lanes.ends = malloc(lanes.strips * sizeof *lanes.ends);
    for (size_t strip = 0; lanes.ends && strip < lanes.strips; strip++)
        lanes.ends[strip] = band->bytes + strip * lane_bytes(steps);
    memset(band->entries, 0, lanes.strips * lanes.runs * sizeof *band->entries);
    return lanes;
}

ExtractResult write_band(Batch *batch, Band *band) {
    Lanes lanes = open_lanes(band, batch->fields, batch->cells);
    if (!lanes.ends) return EXTRACT_NO_MEMORY;
    ExtractResult result = cut_batch(batch, take_row, &lanes);
    while (lanes.step < batch->fields) add_step(&lanes, NULL);
    close_up(&lanes, batch->ranges->start / STRIP_CELLS);
    free(lanes.ends);
    return result;
}

bool write_integers(const uint32_t *integers, size_t steps, size_t cells, uint64_t first_strip,
                    Band *band) {
    Lanes lanes = open_lanes(band, steps, cells);
    if (!lanes.ends) return false;
    for (; lanes.step < steps; integers += cells)
        add_step(&lanes, &(Row){.integers = integers, .present = cells});
    close_up(&lanes, first_strip);
    free(lanes.ends);
    return true;
}
