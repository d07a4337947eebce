/* Making messages' bitmaps and coded values again from a sheet of cubes. */
#include "common/ccsds_write.h"
#include "common/transpose.h"
#include "sheets/sheet_takers.h"

#define GATHERED_VALUES (1 << 16) /* of all rows, that are encoded together unless a belt has more */
#define FEWEST_GATHERED 512       /* cells */
#define RECODED_VALUES 4096       /* at a time */

/* What a row's output carries from one range of cells to the next. It starts zeroed. */
typedef struct {
    uint64_t pending;
    uint64_t pending_bits; /* of simple packing */
    CcsdsWriter ccsds;
} Encoder;

_Static_assert(sizeof(Encoder) <= ENCODER_BYTES, "the caller's room for it is too small");

struct RowOutput {
    Destination *to;
    Coding coding;
    CcsdsOptions options;
    size_t data_bytes, mask_bits;
    Encoder encoder;
};

static Range cells_of(const Restoring *restoring, const Sheet *sheet) {
    return (Range){restoring->cells.start, MIN(restoring->cells.stop, (uint64_t)sheet->cells)};
}

static size_t next_piece(Reading *reading, const Job *job, size_t piece, size_t *hint) {
    const Range cells = cells_of((Restoring *)reading, job->sheet);
    if (cells.start >= cells.stop) return SIZE_MAX;
    const TileMap map = map_of(job);
    const Range tiles = tiles_over(&map, cells);
    const size_t each = job->sheet->piece_cells / TILE_CELLS;
    piece = MAX(piece, tiles.start / each);
    return piece * each < tiles.stop ? piece : SIZE_MAX;
}

static void open_output(RowOutput *output, Destination *to, Coding coding) {
    *output = (RowOutput){to, coding};
    if (to->encoder) memcpy(&output->encoder, (void *)(intptr_t)to->encoder, sizeof(Encoder));
    if (coding.kind == KIND_CCSDS && coding.bits &&
        !ccsds_options(coding.bits, coding.ccsds_flags, coding.ccsds_block_size,
                       coding.ccsds_interval, &output->options))
        output->coding.bits = 0; /* Its digest then shows that it did not come back. */
}

static void close_output(const RowOutput *output) {
    Destination *to = output->to;
    to->bits += 8 * output->data_bytes;
    if (to->encoder) memcpy((void *)(intptr_t)to->encoder, &output->encoder, sizeof(Encoder));
}

static void open_job(Reading *reading, const Job *job) {
    CubeRestoring *own = &((Restoring *)reading)->cubes;
    if (!own->layers) own->layers = malloc(sizeof *own->layers);
    RowOutput *output = room_in(&own->outputs, job->row_count * sizeof *output);
    if ((reading->out_of_memory |= !own->layers || !output)) return;
    open_layers(own->layers, reading, job);
    own->held = (Range){0, 0};
    const SheetRow *rows = job->held->rows + job->sheet->first_row;
    const uint16_t *row = reading->rows;
    for (const Part *part = job->parts; part < job->parts + job->part_count; part++)
        for (int64_t i = 0; i < part->count; i++, output++) {
            Coding coding = rows[*row++].coding;
            if (((Restoring *)reading)->plain) coding.kind = KIND_SIMPLE;
            open_output(output, ((Restoring *)reading)->destinations + part->row + i, coding);
        }
}

/* Makes room for this belt and for as many more cells as are worth encoding together. */
static bool start_gathering(CubeRestoring *own, size_t rows, Range belt) {
    size_t cells = MAX(belt.stop - belt.start, MAX(FEWEST_GATHERED, GATHERED_VALUES / rows));
    own->held = (Range){belt.start, belt.start}, own->room = cells;
    own->stride = divide_up(cells + 8, 32) * 32 + 16;
    return room_in(&own->integers, (rows + 8) * own->stride * sizeof(uint32_t)) &&
           room_in(&own->present, own->layers->count * own->stride * sizeof(uint32_t));
}

/* Copies some steps of a tile's cells to their places in the gathered rows. */
INLINE void spread_steps(CubeRestoring *own, const Cube *cube, const Tile *tile, size_t number) {
    const StepRun steps = own->layers->runs[number];
    for (unsigned run = 0; run < tile->runs; run++) {
        const size_t first = tile->starts[run] - own->held.start, count = tile->counts[run];
        const uint8_t *slots = tile->slots[run];
        uint32_t *present = (uint32_t *)own->present.at + number * own->stride + first;
        uint32_t *to = (uint32_t *)own->integers.at + steps.first * own->stride + first;
        for (size_t i = 0; i < count; i++) present[i] = cube->present[slots[i]] >> steps.step;
        size_t done = 0;
        for (; count >= 4 && done + 8 <= steps.count; done += 8) {
            Eight square[8];
            for (size_t i = 0; i < 8; i++)
                square[i] = *(const Eight *)(cube->values[slots[MIN(i, count - 1)]] + steps.step + done);
            transpose_eights(square);
            for (size_t i = 0; i < 8; i++) {
                uint32_t *row = to + (done + i) * own->stride;
                count == 8   ? memcpy(row, square + i, 32)
                : count == 4 ? memcpy(row, square + i, 16)
                             : memcpy(row, square + i, count * sizeof *row);
            }
        }
        for (; done < steps.count; done++)
            for (size_t i = 0; i < count; i++)
                to[done * own->stride + i] = cube->values[slots[i]][steps.step + done];
    }
}

/* Writes up to `most_bits` of the bitmap, and moves the present values to the front. Returns their
 * count. */
INLINE size_t add_mask(RowOutput *output, uint32_t *values, const uint32_t *present, unsigned step,
                       size_t count, size_t most_bits) {
    uint8_t *bitmap = (uint8_t *)(intptr_t)output->to->bitmap;
    size_t kept = 0, bit = output->mask_bits;
    for (size_t cell = 0; cell < count;) {
        if (bit % 8 == 0 && cell + 8 <= count) { /* Most bytes are all land or all sea. */
            uint32_t all = UINT32_MAX, any = 0;
            for (size_t i = 0; i < 8; i++) all &= present[cell + i], any |= present[cell + i];
            if (!((all ^ any) >> step & 1)) {
                const unsigned has = all >> step & 1;
                *(Eight *)(values + kept) = *(Eight *)(values + cell);
                bitmap[bit / 8] = -has, kept += 8 * has, cell += 8, bit += 8;
                continue;
            }
        }
        const unsigned has = present[cell] >> step & 1;
        values[kept] = values[cell], kept += has;
        if (bit < most_bits)
            bitmap[bit / 8] = (bit % 8 ? bitmap[bit / 8] : 0) | has << (7 - bit % 8);
        cell++, bit++;
    }
    output->mask_bits = bit;
    return kept;
}

/* With `padded`, the last bits get a byte of their own. */
static size_t pack_simply(Encoder *encoder, unsigned bits, const uint32_t *values, size_t count,
                          bool padded, uint8_t *out) {
    BitWriter writer = {out, encoder->pending, encoder->pending_bits};
    for (; count && writer.pending_bits; count--) write_bits(&writer, *values++, bits);
    writer.at = pack_bits(values, count / 8 * 8, 0, bits, writer.at);
    for (size_t i = count / 8 * 8; i < count; i++) write_bits(&writer, values[i], bits);
    if (padded && writer.pending_bits) write_bits(&writer, 0, 8 - writer.pending_bits);
    encoder->pending = writer.pending, encoder->pending_bits = writer.pending_bits;
    return writer.at - out;
}

/* False if the values take more bytes than the message has for them. */
static bool add_values(Restoring *restoring, RowOutput *output, const uint32_t *values,
                       size_t count, bool last) {
    const bool is_ccsds = output->coding.kind == KIND_CCSDS;
    size_t most = is_ccsds ? ccsds_most_bytes(&output->options, count) : (count + 2) * 4;
    uint8_t *coded = room_in(&restoring->cubes.coded, most);
    if (!coded) return !(restoring->reading.out_of_memory = true);
    Encoder *encoder = &output->encoder;
    size_t length =
        is_ccsds ? ccsds_write(&output->options, &encoder->ccsds, values, count, last, coded)
                 : pack_simply(encoder, output->coding.bits, values, count,
                               last && restoring->plain, coded);
    const Destination *to = output->to;
    const int64_t start = to->data + to->bits / 8 + output->data_bytes;
    if ((int64_t)length > to->limit - start) return false;
    memcpy((uint8_t *)(intptr_t)start, coded, length), output->data_bytes += length;
    return true;
}

bool recode_plain(Restoring *restoring, Coding coding, const uint8_t *plain, size_t count,
                  bool last) {
    RowOutput output;
    open_output(&output, restoring->destinations, coding);
    uint32_t values[RECODED_VALUES + SLACK];
    for (size_t done = 0, now; output.coding.bits; done += now) {
        now = MIN(RECODED_VALUES, count - done);
        unpack_bits(plain, done * coding.bits, coding.bits, now, values);
        if (!add_values(restoring, &output, values, now, last && done + now == count)) return false;
        if (done + now == count) break;
    }
    return close_output(&output), true;
}

/* Encodes those of the gathered cells that were asked for. */
VECTORISED static bool encode_gathered(Restoring *restoring, const Job *job) {
    CubeRestoring *own = &restoring->cubes;
    const Range asked = cells_of(restoring, job->sheet);
    const uint64_t start = MAX(asked.start, own->held.start), stop = MIN(asked.stop, own->held.stop);
    const size_t skipped = start - own->held.start;
    const size_t mask_bits = restoring->plain ? SIZE_MAX : (asked.stop - asked.start) / 8 * 8;
    const bool last = stop == (restoring->plain ? asked.stop : (uint64_t)job->sheet->cells);
    own->held.start = own->held.stop;
    for (size_t number = 0; number < own->layers->count; number++) {
        const StepRun steps = own->layers->runs[number];
        const uint32_t *present = (uint32_t *)own->present.at + number * own->stride + skipped;
        for (unsigned step = 0; step < steps.count; step++) {
            RowOutput *output = (RowOutput *)own->outputs.at + steps.first + step;
            uint32_t *values = (uint32_t *)own->integers.at + (steps.first + step) * own->stride;
            size_t count = stop - start;
            if (output->coding.has_bitmap)
                count = add_mask(output, values + skipped, present, step, count, mask_bits);
            if (output->coding.bits && !add_values(restoring, output, values + skipped, count, last))
                return false;
        }
    }
    return true;
}

VECTORISED static bool take_piece(Reading *reading, const Job *job, size_t piece,
                                  const Bytes *runs) {
    Restoring *restoring = (Restoring *)reading;
    CubeRestoring *own = &restoring->cubes;
    if (reading->out_of_memory) return false;
    Layers *layers = own->layers;
    const Range wanted = tiles_over(&layers->map, cells_of(restoring, job->sheet));
    const Range tiles = tiles_in(job->sheet, piece);
    open_runs(layers, job, piece, runs);
    for (size_t number = MAX(wanted.start, tiles.start); number < MIN(wanted.stop, tiles.stop);
         number++) {
        const Tile tile = tile_at(&layers->map, number);
        bool is_empty = own->held.start == own->held.stop;
        if (!is_empty && tile.belt.stop > own->held.start + own->room) {
            if (!encode_gathered(restoring, job)) return false;
            is_empty = true;
        }
        if (is_empty && !start_gathering(own, job->row_count, tile.belt))
            return !(reading->out_of_memory = true);
        own->held.stop = tile.belt.stop;
        if (!skip_to_tile(layers, number)) return false;
        _Alignas(64) Cube cube;
        for (size_t i = 0; i < layers->count; i++) {
            size_t layer = layers->runs[i].layer;
            bool is_decoded = i && layers->runs[i - 1].layer == layer;
            if (!is_decoded && !decode_cube(layers, layer, &tile, TILE_CELLS, &cube)) return false;
            spread_steps(own, &cube, &tile, i);
        }
    }
    return tiles.stop < wanted.stop || encode_gathered(restoring, job);
}

static void close_job(Reading *reading, const Job *job, bool served) {
    const RowOutput *outputs = ((Restoring *)reading)->cubes.outputs.at;
    for (size_t i = 0; served && !reading->out_of_memory && i < job->row_count; i++)
        close_output(outputs + i);
}

const Taker cube_restorer = {next_piece, open_job, take_piece, close_job};

void cube_restoring_free(CubeRestoring *own) {
    Growing *arrays[] = {&own->outputs, &own->integers, &own->present, &own->coded};
    for (size_t i = 0; i < sizeof arrays / sizeof *arrays; i++) free(arrays[i]->at);
    free(own->layers);
}
