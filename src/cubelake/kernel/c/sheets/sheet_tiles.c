#include "sheet_takers.h"
#include "tiles/strip_write.h"

#define FEWEST_STRIP_CELLS 8 /* in a row of a tile; fewer travel as float64 */
#define FEWEST_SERIES_ROWS 8
#define NAN_BITS (0xFFFll << 51)

static const WantedStrip *strips_of(const Tiling *tiling) { return tiling->strips.at; }
static size_t strip_count(const Tiling *tiling) { return COUNT_OF(tiling->strips, WantedStrip); }

/* Only strips can be left empty for another call to fill. One cell lies in just one shard. */
static bool as_floats(const Tiling *tiling) {
    const size_t fewest = tiling->reading.skipped_shards ? 2 : FEWEST_STRIP_CELLS;
    return tiling->floats || tiling->cells < fewest;
}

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

size_t plan_tile(Tiling *tiling) {
    size_t strips = strip_count(tiling), table = (1 + strips) * sizeof(uint32_t);
    size_t row = as_floats(tiling) ? tiling->cells * sizeof(double)
                                   : sizeof(RowHeader) + sizeof(double) + tiling->cells * 4 +
                                         strips * RECORD_FRAME;
    size_t capacity = sizeof(TileHeader) + table + STRIPS_PADDING + SLACK, rows = 0;
    Job *jobs = tiling->reading.jobs.at;
    for (size_t i = 0; i < COUNT_OF(tiling->reading.jobs, Job); i++) {
        const Kind kind = jobs[i].held->rows[jobs[i].parts->first_field].coding.kind;
        jobs[i].waiting =
            (kind == KIND_DOUBLES && !tiling->words && !tiling->reading.plane) ||
            (strips && stop_of(strips_of(tiling) + strips - 1) > (size_t)jobs[i].sheet->cells);
        for (size_t n = 0; jobs[i].waiting && n < jobs[i].part_count; n++)
            jobs[i].parts[n].fate = tiling->reading.plane ? ABSENT : ONLY_WHOLE;
        capacity += table + jobs[i].row_count * row, rows += jobs[i].row_count;
    }
    tiling->as_series &= as_floats(tiling);
    return capacity + tiling->as_series * series_capacity(&(TileHeader){0, rows, tiling->cells});
}

static void list_own_tiles(Tiling *tiling, const Job *job) {
    list_tiles(&tiling->cubes, &tiling->reading, job, strips_of(tiling), strip_count(tiling));
}

size_t next_wanted_piece(Reading *reading, const Job *job, size_t piece, size_t *hint) {
    Tiling *tiling = (Tiling *)reading;
    if (job->sheet->tile_order) {
        if (!piece) list_own_tiles(tiling, job);
        return next_cube_piece(&tiling->cubes, job->sheet, piece, hint);
    }
    const WantedStrip *strips = strips_of(tiling);
    size_t each = job->sheet->piece_cells / STRIP_CELLS;
    while (*hint < strip_count(tiling) && strips[*hint].number < piece * each) ++*hint;
    return *hint < strip_count(tiling) ? strips[*hint].number / each : SIZE_MAX;
}

INLINE uint64_t coding_of(const SheetRow *row) {
    uint64_t bits;
    return memcpy(&bits, &row->coding, sizeof bits), bits;
}

static void open_cubes(Tiling *tiling, const Job *job, unsigned bits, bool may_be_narrow) {
    if (!job->sheet->tile_order) return;
    list_own_tiles(tiling, job);
    open_cube_cut(&tiling->cubes, &tiling->reading, job, bits, tiling->masked, may_be_narrow);
}

void open_columns(Tiling *tiling, const Job *job) {
    const SheetRow *table = table_of(&tiling->reading, job);
    const uint16_t *rows = tiling->reading.rows;
    const size_t step = !tiling->reading.plane, count = job->row_count;
    const uint64_t first = coding_of(table + rows[0] * step);
    unsigned bits = 0;
    tiling->masked = tiling->mixed = false;
    for (size_t i = 0; i < count;) {
        const SheetRow known = table[rows[i] * step];
        Scaling scaling = row_scaling(&known);
        Factors factors = factors_of(&scaling);
        tiling->mixed |= coding_of(&known) != first, tiling->masked |= known.coding.has_bitmap;
        tiling->has_floats |= scaling.floats, bits = MAX(bits, known.coding.bits);
        for (;;) {
            tiling->binary[i] = factors.binary, tiling->reference[i] = factors.reference;
            tiling->decimal[i] = factors.decimal;
            if (++i == count || scaling.constant || scaling.floats) break;
            /* The binary scale may change at every step, so its factor is made without a call. */
            const SheetRow *row = table + rows[i] * step;
            uint64_t biased = row->binary_scale + 1023, power = biased << 52;
            if (coding_of(row) != coding_of(&known) || row->decimal_scale != known.decimal_scale ||
                biased - 1 > 2045)
                break;
            memcpy(&factors.binary, &power, sizeof power), factors.reference = row->reference;
        }
    }
    tiling->strip = tiling->column = 0;
    open_cubes(tiling, job, bits, false);
}

/* Takes the strips that are wanted of this piece. */
static void start_cut(Tiling *tiling, const Job *job, size_t piece, const Bytes *records,
                      PieceCut *cut) {
    Reading *reading = &tiling->reading;
    size_t count = 0, each = job->sheet->piece_cells / STRIP_CELLS;
    while (strips_of(tiling)[tiling->strip].number < piece * each) tiling->strip++; /* skipped */
    const WantedStrip *strips = strips_of(tiling) + tiling->strip;
    while (tiling->strip < strip_count(tiling) && strips[count].number < (piece + 1) * each)
        tiling->strip++, count++;
    cut->decoder = reading->decoder, cut->records = records, cut->table = table_of(reading, job);
    cut->rows = reading->rows, cut->row_count = job->row_count, cut->row_step = !reading->plane;
    cut->mixed = tiling->mixed;
    cut->needed = stop_of(strips + count - 1) - cut->decoder->first_cell, cut->count = count;
    for (size_t n = 0; n < count; n++) {
        cut->wanted[n] = strips[n].cells;
        cut->places[n] = strips[n].number * STRIP_CELLS - cut->decoder->first_cell;
    }
}

Columns cut_columns(Tiling *tiling, const Job *job, size_t piece, const Bytes *records) {
    PieceCut cut;
    size_t cells = 0;
    start_cut(tiling, job, piece, records, &cut);
    for (size_t n = 0; n < cut.count; n++) cells += __builtin_popcount(cut.wanted[n]);
    cut.integers = room_in(&tiling->integers, cells * CUT_ROWS * sizeof(uint32_t));
    cut.missing = room_in(&tiling->missing, cells * CUT_ROWS);
    if ((tiling->reading.out_of_memory |= !cut.integers || !cut.missing)) return (Columns){NULL};
    for (size_t n = 0; tiling->masked && n < cells; n++)
        memset(cut.missing + n * CUT_ROWS, 0, job->row_count + LANES);
    tiling->column += cells;
    return (Columns){cut_piece(&cut) ? cut.integers : NULL, tiling->masked ? cut.missing : NULL,
                     CUT_ROWS, tiling->column - cells, tiling->column};
}

Columns columns_of(const Tiling *tiling, const OwnStrip *strips, size_t count) {
    const CubeCut *cut = &tiling->cubes;
    const OwnStrip *last = strips + count - 1;
    return (Columns){cut->integers.at, cut->masked ? cut->missing.at : NULL, cut->stride,
                     strips->column, last->column + __builtin_popcount(last->strip.cells)};
}

static void open_job(Reading *reading, const Job *job) {
    Tiling *tiling = (Tiling *)reading;
    tiling->part = tiling->at;
    tiling->strip = tiling->column = 0;
    if (as_floats(tiling)) {
        open_columns(tiling, job);
        tiling->at += job->row_count * tiling->cells * sizeof(double);
        return;
    }
    tiling->lengths = append(tiling->at, &(uint32_t){job->row_count}, sizeof(uint32_t));
    tiling->at = tiling->lengths + strip_count(tiling) * sizeof(uint32_t);
    memset(tiling->lengths, 0, tiling->at - tiling->lengths);
    const SheetRow *table = table_of(reading, job);
    const size_t step = !reading->plane;
    uint64_t first = coding_of(table + reading->rows[0] * step), differences = 0;
    uint8_t *at = tiling->at, bits = 0;
    tiling->masked = false;
    for (size_t i = 0, count = job->row_count; i < count; i++) {
        const SheetRow *row = table + reading->rows[i] * step;
        Scaling scaling = row_scaling(row);
        at = add_scaling(at, &scaling), differences |= coding_of(row) ^ first;
        tiling->masked |= row->coding.has_bitmap, tiling->has_floats |= scaling.floats;
        bits = MAX(bits, row->coding.bits);
    }
    tiling->at = at, tiling->mixed = differences;
    open_cubes(tiling, job, bits, writes_narrow_strips());
}

INLINE void write_transposed(const Lanes *square, uint8_t *to, size_t width) {
    for (size_t i = 0; i < LANES; i++)
        memcpy(to + i * width, &(Lanes){square[0][i], square[1][i], square[2][i], square[3][i]},
               sizeof(Lanes));
}

/* The rows that hold floats, over what scaling them has left. */
static void add_unscaled(const Tiling *tiling, size_t rows, Columns columns) {
    for (size_t row = 0; row < rows; row++) {
        uint8_t *to = tiling->part + (row * tiling->cells + columns.start) * sizeof(double);
        for (size_t n = 0; isnan(tiling->binary[row]) && n < columns.stop - columns.start; n++) {
            const size_t at = n * columns.stride + row;
            const bool is_missing = columns.missing && columns.missing[at];
            to = append(to, &(double){is_missing ? NAN : float_in(columns.integers[at])}, 8);
        }
    }
}

VECTORISED static void add_floats(Tiling *tiling, size_t rows, Columns columns) {
    const size_t count = columns.stop - columns.start, width = tiling->cells * sizeof(double);
    const size_t stride = columns.stride;
    const uint32_t *integers = columns.integers;
    const bool *missing = columns.missing;
    uint8_t *to = tiling->part + columns.start * sizeof(double);
    for (size_t row = 0; row < rows; row += LANES, to += LANES * width) {
        RowFactors factors = factors_from(tiling, row);
        for (size_t n = 0; n < count;) {
            if (!missing && n + LANES <= count && row + LANES <= rows) {
                Lanes square[LANES];
                for (size_t i = 0; i < LANES; i++)
                    square[i] =
                        SCALED(&factors, from_integers(integers + (n + i) * stride + row));
                write_transposed(square, to + n * sizeof(double), width);
                n += LANES;
                continue;
            }
            Lanes values = SCALED(&factors, from_integers(integers + n * stride + row));
            if (missing) {
                Bits present = are_false(missing + n * stride + row);
                values = (Lanes)(((Bits)values & present) | (NAN_BITS & ~present));
            }
            if (width == sizeof(double) && row + LANES <= rows) { /* a point */
                memcpy(to, &values, sizeof values);
                break;
            }
            for (size_t lane = 0; lane < LANES; lane++)
                if (row + lane < rows)
                    memcpy(to + lane * width + n * sizeof(double), &(double){values[lane]}, 8);
            n++;
        }
    }
    if (tiling->has_floats) add_unscaled(tiling, rows, columns);
}

/* The first strip grows in the tile, and each other in a lane of its own until it can follow. */
static bool add_strips(Tiling *tiling, PieceCut *cut) {
    size_t count = cut->count, lane = cut->row_count * LARGEST_RECORD + SLACK;
    uint8_t *lanes = room_in(&tiling->lanes, count * lane);
    if (!lanes) return !(tiling->reading.out_of_memory = true);
    cut->integers = NULL;
    for (size_t n = 0; n < count; n++) cut->ends[n] = n ? lanes + n * lane : tiling->at;
    if (!cut_piece(cut)) return false;
    for (size_t n = 0; n < count; n++) {
        uint32_t length = cut->ends[n] - (n ? lanes + n * lane : tiling->at);
        tiling->at = n ? append(tiling->at, lanes + n * lane, length) : cut->ends[0];
        memcpy(tiling->lengths + (tiling->strip - count + n) * sizeof length, &length, 4);
    }
    return true;
}

static bool take_piece(Reading *reading, const Job *job, size_t piece, const Bytes *records) {
    Tiling *tiling = (Tiling *)reading;
    if (!as_floats(tiling)) {
        PieceCut cut;
        start_cut(tiling, job, piece, records, &cut);
        return add_strips(tiling, &cut);
    }
    Columns columns = cut_columns(tiling, job, piece, records);
    if (columns.integers) add_floats(tiling, job->row_count, columns);
    return columns.integers;
}

static bool take_columns(Reading *reading, const Job *job, const OwnStrip *strips, size_t count) {
    Tiling *tiling = (Tiling *)reading;
    const Columns columns = columns_of(tiling, strips, count);
    if (as_floats(tiling)) return add_floats(tiling, job->row_count, columns), true;
    for (const OwnStrip *own = strips; own < strips + count; own++) {
        const size_t at = (own->column - columns.start) * columns.stride;
        uint8_t *start = tiling->at;
        const unsigned cells = __builtin_popcount(own->strip.cells);
        const uint16_t *narrow = tiling->cubes.integers.at;
        const bool *missing = columns.missing ? columns.missing + at : NULL;
        tiling->at = tiling->cubes.narrow
                         ? write_narrow_strip(narrow + at, columns.stride, cells, job->row_count, start)
                         : write_strip(columns.integers + at, missing, columns.stride, cells,
                                       job->row_count, start);
        memcpy(tiling->lengths + own->index * sizeof(uint32_t), &(uint32_t){tiling->at - start}, 4);
    }
    return true;
}

static bool take_cubes(Reading *reading, const Job *job, size_t piece, const Bytes *runs) {
    return cut_cubes(&((Tiling *)reading)->cubes, reading, job, piece, runs, take_columns);
}

static void close_job(Reading *reading, const Job *job, bool served) {
    Tiling *tiling = (Tiling *)reading;
    if (served)
        tiling->rows += job->row_count;
    else
        tiling->at = tiling->part;
}

Bytes make_tile(Tiling *tiling, uint8_t *room) {
    tiling->at = room + sizeof(TileHeader);
    if (!as_floats(tiling)) {
        tiling->at = append(tiling->at, &(uint32_t){strip_count(tiling)}, sizeof(uint32_t));
        for (size_t i = 0; i < strip_count(tiling); i++)
            *tiling->at++ = __builtin_popcount(strips_of(tiling)[i].cells);
    }
    const bool drops = as_floats(tiling);
    run_jobs(&tiling->reading, &(Taker){next_wanted_piece, open_job, take_piece, close_job, drops},
             &(Taker){next_wanted_piece, open_job, take_cubes, close_job, drops});
    if (!as_floats(tiling))
        tiling->at = (uint8_t *)memset(tiling->at, 0, STRIPS_PADDING) + STRIPS_PADDING;
    const uint8_t strips = TILE_STRIPS + tiling->has_floats * WITH_FLOATS;
    TileHeader header = {as_floats(tiling) ? TILE_FLOAT : strips, tiling->rows, tiling->cells};
    append(room, &header, sizeof header);
    const Bytes tile = {room, tiling->at - room};
    if (!tiling->as_series || tiling->rows < FEWEST_SERIES_ROWS) return tile;
    const Bytes series = {tiling->at, write_series(room, tiling->at)};
    return series.length < tile.length ? series : tile;
}

void tiling_free(Tiling *tiling) {
    reading_free(&tiling->reading);
    free(tiling->strips.at);
    free(tiling->lanes.at);
    free(tiling->integers.at);
    free(tiling->missing.at);
    cube_cut_free(&tiling->cubes);
}
