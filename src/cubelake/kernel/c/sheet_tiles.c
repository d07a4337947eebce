#include <math.h>

#include "sheet_takers.h"

#define FEWEST_STRIP_CELLS 8 /* in a row of a tile; fewer travel as float64 */

static const WantedStrip *strips_of(const Tiling *tiling) { return tiling->strips.at; }
static size_t strip_count(const Tiling *tiling) { return COUNT_OF(tiling->strips, WantedStrip); }
static bool as_floats(const Tiling *tiling) { return tiling->cells < FEWEST_STRIP_CELLS; }

/* One past the last that is wanted, counted from the start of the grid. */
static size_t stop_of(const WantedStrip *strip) {
    return ((size_t)strip->number + 1) * STRIP_CELLS - __builtin_ctz(strip->cells);
}

void choose_cells(Tiling *tiling, const Range *ranges, size_t count) {
    WantedStrip strip = {0, 0};
    bool room = true;
    for (const Range *range = ranges; range < ranges + count; range++) {
        tiling->cells += range->stop - range->start;
        for (uint64_t cell = range->start, stop; cell < range->stop; cell = stop) {
            uint64_t first = cell - cell % STRIP_CELLS;
            stop = MIN(range->stop, first + STRIP_CELLS);
            if (strip.cells && strip.number != cell / STRIP_CELLS)
                room &= push(&tiling->strips, &strip, sizeof strip), strip.cells = 0;
            strip.number = cell / STRIP_CELLS;
            strip.cells |= first_cells(stop - first) & ~first_cells(cell - first);
        }
    }
    if (strip.cells) room &= push(&tiling->strips, &strip, sizeof strip);
    tiling->reading.out_of_memory |= !room;
}

size_t tiling_capacity(const Tiling *tiling) {
    size_t strips = strip_count(tiling), table = (1 + strips) * sizeof(uint32_t);
    size_t row = as_floats(tiling) ? tiling->cells * sizeof(double)
                                   : sizeof(RowHeader) + sizeof(double) + tiling->cells * 4 +
                                         strips * RECORD_FRAME;
    size_t capacity = sizeof(TileHeader) + table + STRIPS_PADDING + SLACK;
    const Job *jobs = tiling->reading.jobs.at;
    for (size_t i = 0; i < COUNT_OF(tiling->reading.jobs, Job); i++) {
        if (strips && stop_of(strips_of(tiling) + strips - 1) > (size_t)jobs[i].sheet->cells) return 0;
        capacity += table + jobs[i].row_count * row;
    }
    return capacity;
}

static size_t next_piece(Reading *reading, const Sheet *sheet, size_t piece, size_t *hint) {
    const Tiling *tiling = (Tiling *)reading;
    const WantedStrip *strips = strips_of(tiling);
    size_t each = sheet->piece_cells / STRIP_CELLS;
    while (*hint < strip_count(tiling) && strips[*hint].number < piece * each) ++*hint;
    return *hint < strip_count(tiling) ? strips[*hint].number / each : SIZE_MAX;
}

/* A plane's integers are given as they are. */
INLINE const SheetRow *row_of(const Reading *reading, const Job *job, size_t field) {
    static const SheetRow unscaled = {.coding = {KIND_SIMPLE, 32}};
    return reading->plane ? &unscaled : job->held->rows + job->sheet->first_row + reading->rows[field];
}

static void open_job(Reading *reading, const Job *job) {
    Tiling *tiling = (Tiling *)reading;
    tiling->part = tiling->at;
    tiling->strip = tiling->column = 0;
    if (as_floats(tiling)) {
        tiling->at += job->row_count * tiling->cells * sizeof(double);
        return;
    }
    tiling->lengths = append(tiling->at, &(uint32_t){job->row_count}, sizeof(uint32_t));
    tiling->at = tiling->lengths + strip_count(tiling) * sizeof(uint32_t);
    for (size_t i = 0; i < job->row_count; i++) {
        Scaling scaling = row_scaling(row_of(reading, job, i));
        tiling->at = add_scaling(tiling->at, &scaling);
    }
}

VECTORISED static bool add_floats(Tiling *tiling, const Job *job, const WantedStrip *strips,
                                  size_t count, const Bytes *records) {
    const Reading *reading = &tiling->reading;
    Decoder *decoder = reading->decoder;
    unsigned cells[FEWEST_STRIP_CELLS], wanted = 0;
    for (const WantedStrip *strip = strips; strip < strips + count; strip++)
        for (unsigned cell = 0; cell < STRIP_CELLS; cell++)
            if (has_cell(strip->cells, cell))
                cells[wanted++] = (size_t)strip->number * STRIP_CELLS + cell - decoder->first_cell;
    uint8_t *to = tiling->part + tiling->column * sizeof(double);
    tiling->column += wanted;
    Scaling scaling = {0};
    Factors factors = factors_of(&scaling);
    for (size_t i = 0; i < job->row_count; i++, to += tiling->cells * sizeof(double)) {
        const SheetRow *row = row_of(reading, job, i);
        if (!use_coding(decoder, row->coding) ||
            !decode_piece(decoder, records[reading->rows[i]], cells[wanted - 1] + 1))
            return false;
        Scaling own = row_scaling(row);
        if (!same_scales(&scaling, &own)) scaling = own, factors = factors_of(&scaling);
        factors.reference = own.reference;
        for (unsigned n = 0; n < wanted; n++) {
            const uint8_t *mask = decoder->mask;
            double value = NAN;
            if (!mask || mask_has(mask, cells[n]))
                value = scale_value(&factors,
                                    decoder->integers[mask ? count_present(mask, cells[n]) : cells[n]]);
            memcpy(to + n * sizeof value, &value, sizeof value);
        }
    }
    return true;
}

/* `integers` are those of the strip's `present` cells. */
INLINE uint8_t *add_record(const uint32_t *integers, CellSet present, CellSet wanted, uint8_t *to) {
    if ((present & wanted) == UINT16_MAX) return write_record(integers, present, STRIP_CELLS, to);
    uint32_t chosen[STRIP_CELLS + SLACK / 4];
    unsigned cells = 0, count = 0;
    CellSet kept = 0;
    for (unsigned left = wanted; left; cells++) {
        unsigned cell = __builtin_clz(left) - 16;
        left ^= 0x8000 >> cell;
        if (!has_cell(present, cell)) continue;
        chosen[count++] = integers[__builtin_popcount(present & first_cells(cell))];
        kept |= 0x8000 >> cells;
    }
    return write_record(chosen, kept, cells, to);
}

/* Each strip grows in a lane of its own, until the lanes are closed up in the tile. */
VECTORISED static bool add_strips(Tiling *tiling, const Job *job, const WantedStrip *strips,
                                  size_t count, const Bytes *records) {
    Reading *reading = &tiling->reading;
    Decoder *decoder = reading->decoder;
    size_t lane = job->row_count * LARGEST_RECORD + SLACK, first = decoder->first_cell / STRIP_CELLS;
    size_t needed = stop_of(strips + count - 1) - decoder->first_cell;
    uint8_t *lanes = room_in(&tiling->lanes, count * lane), *ends[MOST_PIECE_CELLS / STRIP_CELLS];
    if (!lanes) return !(reading->out_of_memory = true);
    for (size_t n = 0; n < count; n++) ends[n] = lanes + n * lane;
    for (size_t i = 0; i < job->row_count; i++) {
        if (!use_coding(decoder, row_of(reading, job, i)->coding) ||
            !decode_piece(decoder, records[reading->rows[i]], needed))
            return false;
        const uint8_t *mask = decoder->mask;
        size_t rank = 0, counted = 0;
        for (size_t n = 0; n < count; n++) {
            size_t at = strips[n].number - first;
            CellSet present = UINT16_MAX;
            if (mask) {
                rank += count_present(mask + 2 * counted, (at - counted) * STRIP_CELLS);
                present = mask[2 * at] << 8 | mask[2 * at + 1], counted = at;
            } else {
                rank = at * STRIP_CELLS;
            }
            ends[n] = add_record(decoder->integers + rank, present, strips[n].cells, ends[n]);
        }
    }
    for (size_t n = 0; n < count; n++) {
        uint32_t length = ends[n] - (lanes + n * lane);
        tiling->at = append(tiling->at, lanes + n * lane, length);
        tiling->lengths = append(tiling->lengths, &length, sizeof length);
    }
    return true;
}

static bool take_piece(Reading *reading, const Job *job, size_t piece, const Bytes *records) {
    Tiling *tiling = (Tiling *)reading;
    const WantedStrip *strips = strips_of(tiling) + tiling->strip;
    size_t count = 0, stop = (piece + 1) * (job->sheet->piece_cells / STRIP_CELLS);
    while (tiling->strip < strip_count(tiling) && strips[count].number < stop)
        tiling->strip++, count++;
    return (as_floats(tiling) ? add_floats : add_strips)(tiling, job, strips, count, records);
}

static void close_job(Reading *reading, const Job *job, bool served) {
    Tiling *tiling = (Tiling *)reading;
    if (served)
        tiling->rows += job->row_count;
    else
        tiling->at = tiling->part;
}

size_t make_tile(Tiling *tiling, uint8_t *tile) {
    tiling->at = tile + sizeof(TileHeader);
    if (!as_floats(tiling)) {
        tiling->at = append(tiling->at, &(uint32_t){strip_count(tiling)}, sizeof(uint32_t));
        for (size_t i = 0; i < strip_count(tiling); i++)
            *tiling->at++ = __builtin_popcount(strips_of(tiling)[i].cells);
    }
    run_jobs(&tiling->reading, &(Taker){next_piece, open_job, take_piece, close_job});
    if (!as_floats(tiling)) tiling->at = (uint8_t *)memset(tiling->at, 0, STRIPS_PADDING) + STRIPS_PADDING;
    TileHeader header = {as_floats(tiling) ? TILE_FLOAT : TILE_STRIPS, tiling->rows, tiling->cells};
    append(tile, &header, sizeof header);
    return tiling->at - tile;
}

void tiling_free(Tiling *tiling) {
    reading_free(&tiling->reading);
    free(tiling->strips.at);
    free(tiling->lanes.at);
}
