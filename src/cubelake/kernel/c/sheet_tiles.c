#include <math.h>

#include "ccsds_wide.h"
#include "record_wide.h"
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
INLINE const SheetRow *table_of(const Reading *reading, const Job *job) {
    static const SheetRow unscaled = {.coding = {KIND_SIMPLE, 32}};
    return reading->plane ? &unscaled : job->held->rows + job->sheet->first_row;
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
        Scaling scaling = row_scaling(table_of(reading, job) + reading->rows[i] * !reading->plane);
        tiling->at = add_scaling(tiling->at, &scaling);
    }
}

/* The work on one piece of a job. */
typedef struct {
    Decoder *decoder;
    const Bytes *records;
    const SheetRow *table;
    const uint16_t *rows;
    size_t row_count, row_step; /* a step of 0 gives every row the table's first coding */
    size_t needed;              /* of the piece's cells, from its first on */
    size_t count;               /* of the cells, or the strips, that are wanted */
    uint16_t places[MOST_PIECE_CELLS / STRIP_CELLS]; /* their first cells in the piece */
    CellSet wanted[MOST_PIECE_CELLS / STRIP_CELLS];
    uint8_t *ends[MOST_PIECE_CELLS / STRIP_CELLS];   /* of each strip's records so far */
    uint32_t *integers; /* [row][cell] for floats */
    bool *missing;
} Cut;

INLINE const SheetRow *row_at(const Cut *cut, size_t i) {
    return cut->table + cut->rows[i] * cut->row_step;
}

static void add_integers(Cut *cut, size_t i) {
    const Decoder *decoder = cut->decoder;
    for (size_t n = 0; n < cut->count; n++) {
        size_t cell = cut->places[n], to = i * cut->count + n;
        if (!decoder->mask)
            cut->integers[to] = decoder->integers[cell];
        else if (mask_has(decoder->mask, cell))
            cut->integers[to] = decoder->integers[count_present(decoder->mask, cell)];
        else
            cut->integers[to] = 0, cut->missing[to] = true;
    }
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

VECTORISED static void add_records(Cut *cut) {
    const uint8_t *mask = cut->decoder->mask;
    for (size_t n = 0, rank = 0, counted = 0; n < cut->count; n++) {
        size_t cell = cut->places[n];
        rank = mask ? rank + count_present(mask + counted / 8, cell - counted) : cell;
        CellSet present = mask ? mask[cell / 8] << 8 | mask[cell / 8 + 1] : UINT16_MAX;
        cut->ends[n] = add_record(cut->decoder->integers + rank, present, cut->wanted[n], cut->ends[n]);
        counted = cell;
    }
}

#ifdef X86_DISPATCH
INLINE bool is_usual(const Decoder *decoder) {
    Coding coding = decoder->coding;
    return coding.kind == KIND_CCSDS && coding.bits && coding.bits <= WIDEST_WIDE_RECORD &&
           !coding.has_bitmap && suits_wide(&decoder->ccsds);
}

/* Takes rows from `i` on while they have the decoder's coding. Returns the next, or SIZE_MAX. */
WIDE INLINE size_t take_usual_rows(Cut *cut, size_t i, size_t blocks, bool as_strips) {
    const CcsdsOptions options = cut->decoder->ccsds;
    const Coding coding = cut->decoder->coding;
    const size_t count = cut->count, row_count = cut->row_count, block = cut->decoder->block;
    uint32_t *room = cut->decoder->room;
    uint16_t lanes[MOST_PIECE_CELLS / STRIP_CELLS];
    for (size_t n = 0; as_strips && n < count; n++)
        lanes[n] = __builtin_bswap16(_mm_gf2p8affine_epi64_epi8(
            _mm_cvtsi32_si128(cut->wanted[n]), _mm_set1_epi64x(0x8040201008040201), 0)[0]);
    for (; i < row_count && !memcmp(&cut->table[cut->rows[i]].coding, &coding, sizeof coding); i++) {
        Bytes record = cut->records[cut->rows[i]];
        CcsdsState state = take_state(record.at, 0, options.bits, block);
        if (!ccsds_decode_wide(&options, &state, record.at, record.length, blocks, room))
            return SIZE_MAX;
        for (size_t n = 0; n < count; n++)
            if (as_strips)
                cut->ends[n] = write_wide_record(room + cut->places[n], lanes[n], cut->ends[n]);
            else
                cut->integers[i * count + n] = room[cut->places[n]];
    }
    return i;
}

WIDE static size_t take_wide_rows(Cut *cut, size_t i) {
    size_t blocks = divide_up(cut->needed, WIDE_BLOCK);
    if (cut->integers)
        return blocks == 1 ? take_usual_rows(cut, i, 1, false) : take_usual_rows(cut, i, blocks, false);
    return blocks == 1 ? take_usual_rows(cut, i, 1, true) : take_usual_rows(cut, i, blocks, true);
}
#endif

static bool take_rows(Cut *cut) {
    for (size_t i = 0; i < cut->row_count;) {
        if (!use_coding(cut->decoder, row_at(cut, i)->coding)) return false;
#ifdef X86_DISPATCH
        if (has_wide() && is_usual(cut->decoder)) {
            if ((i = take_wide_rows(cut, i)) == SIZE_MAX) return false;
            continue;
        }
#endif
        if (!decode_piece(cut->decoder, cut->records[cut->rows[i]], cut->needed)) return false;
        if (cut->integers)
            add_integers(cut, i);
        else
            add_records(cut);
        i++;
    }
    return true;
}

static bool add_floats(Tiling *tiling, Cut *cut, const WantedStrip *strips, size_t count) {
    uint32_t integers[MOST_ROWS * FEWEST_STRIP_CELLS];
    bool missing[MOST_ROWS * FEWEST_STRIP_CELLS];
    cut->integers = integers, cut->missing = missing, cut->count = 0;
    for (const WantedStrip *strip = strips; strip < strips + count; strip++)
        for (unsigned cell = 0; cell < STRIP_CELLS; cell++)
            if (has_cell(strip->cells, cell))
                cut->places[cut->count++] = strip->number * STRIP_CELLS + cell - cut->decoder->first_cell;
    memset(missing, 0, cut->row_count * cut->count);
    if (!take_rows(cut)) return false;

    const size_t row_bytes = tiling->cells * sizeof(double), cells = cut->count;
    uint8_t *to = tiling->part + tiling->column * sizeof(double);
    tiling->column += cells;
    /* The binary scale may change at every step, so it is worked out each time. */
    int decimal_scale = 0;
    double decimal = 1;
    for (size_t i = 0, rows = cut->row_count; i < rows; i++, to += row_bytes) {
        const SheetRow *row = row_at(cut, i);
        uint64_t power = (uint64_t)(row->binary_scale + 1023) << 52;
        Factors factors = {0, row->reference, decimal};
        memcpy(&factors.binary, &power, sizeof power);
        if (row->decimal_scale != decimal_scale || !row->coding.bits || abs(row->binary_scale) > 1000) {
            Scaling scaling = row_scaling(row);
            factors = factors_of(&scaling);
            if (!scaling.constant) decimal_scale = row->decimal_scale, decimal = factors.decimal;
        }
        for (size_t n = 0; n < cells; n++) {
            double value = missing[i * cells + n] ? NAN : scale_value(&factors, integers[i * cells + n]);
            memcpy(to + n * sizeof value, &value, sizeof value);
        }
    }
    return true;
}

/* Each strip grows in a lane of its own, until the lanes are closed up in the tile. */
static bool add_strips(Tiling *tiling, Cut *cut, const WantedStrip *strips, size_t count) {
    size_t lane = cut->row_count * LARGEST_RECORD + SLACK;
    uint8_t *lanes = room_in(&tiling->lanes, count * lane);
    if (!lanes) return !(tiling->reading.out_of_memory = true);
    cut->integers = NULL, cut->count = count;
    for (size_t n = 0; n < count; n++) {
        cut->ends[n] = lanes + n * lane, cut->wanted[n] = strips[n].cells;
        cut->places[n] = strips[n].number * STRIP_CELLS - cut->decoder->first_cell;
    }
    if (!take_rows(cut)) return false;
    for (size_t n = 0; n < count; n++) {
        uint32_t length = cut->ends[n] - (lanes + n * lane);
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
    Cut cut;
    cut.decoder = reading->decoder, cut.records = records, cut.table = table_of(reading, job);
    cut.rows = reading->rows, cut.row_count = job->row_count, cut.row_step = !reading->plane;
    cut.needed = stop_of(strips + count - 1) - cut.decoder->first_cell;
    return (as_floats(tiling) ? add_floats : add_strips)(tiling, &cut, strips, count);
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
