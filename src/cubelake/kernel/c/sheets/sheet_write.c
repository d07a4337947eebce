#define _GNU_SOURCE
#define _FILE_OFFSET_BITS 64
#include "sheet_write.h"

#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

#define RECORD_START 32 /* more than a record has beside its mask and its values */
#define SMALL_SOURCE (120 << 10)
#define LARGE_SOURCE (8 << 20)
#define DIRECT_PART (256 << 10) /* from which the page cache costs four times the transfer */
#define PAGE 4096

typedef enum { MADE, NO_ROOM, BAD_SOURCE } Made;

void read_headers(Batch *batch, IndexHeader *headers) {
    Reader reader = {0};
    for (size_t i = 0; i < batch->fields; i++) {
        batch->statuses[i] = open_field(&reader, batch, i);
        if (batch->statuses[i] != STATUS_DAMAGED) headers[i] = reader.layout.header;
    }
    reader_free(&reader);
}

/* Where a record with so many bytes of values may be written. */
INLINE uint8_t *open_record(Slab *slab, size_t values) {
    uint8_t *room = room_in(&slab->records, RECORD_START + slab->sheet->piece_cells / 8 + values);
    return room ? room + 1 : NULL;
}

INLINE void close_record(Slab *slab, uint8_t *start, const uint8_t *end) {
    uint32_t length = end - start;
    start[-1] = MIN(length, LONG_RECORD);
    if (length >= LONG_RECORD) {
        memmove(start + sizeof length, start, length);
        memcpy(start, &length, sizeof length);
        slab->records.length += sizeof length;
    }
    slab->records.length += 1 + length;
}

INLINE uint8_t *add_mask(uint8_t *to, const uint8_t *mask, size_t present, size_t cells) {
    if (!mask || !present) return to;
    *to++ = present < cells;
    return present < cells ? append(to, mask, divide_up(cells, 8)) : to;
}

INLINE size_t most_group_bytes(size_t count) { return count * 4 + count / GROUP_VALUES * 6; }

VECTORISED static uint8_t *add_groups(uint8_t *to, const uint32_t *values, size_t count,
                                      unsigned bits) {
    BitWriter writer = {to, 0, 0};
    unsigned size = bit_length(bits);
    for (size_t done = 0; done < count; done += GROUP_VALUES, values += GROUP_VALUES) {
        size_t now = MIN(GROUP_VALUES, count - done), i = 0;
        uint32_t base = UINT32_MAX, most = 0;
        for (size_t i = 0; i < now; i++) base = MIN(base, values[i]), most = MAX(most, values[i]);
        if (bit_length(most) == bit_length(most - base)) base = 0;
        unsigned width = bit_length(most - base), base_bits = bit_length(base);
        write_bits(&writer, (uint64_t)(width << size | base_bits) << base_bits | base,
                   2 * size + base_bits);
        if (!width) continue;
        for (; 2 * width <= 56 && i + 2 <= now; i += 2)
            write_bits(&writer, (uint64_t)(values[i] - base) << width | (values[i + 1] - base),
                       2 * width);
        for (; i < now; i++) write_bits(&writer, values[i] - base, width);
    }
    return writer.at + (writer.pending_bits > 0);
}

/* A sum may wrap, which the row's greatest integer then shows. */
VECTORISED static void add_sums(const uint32_t *values, const uint8_t *mask, size_t cells,
                                uint32_t *sums, uint32_t *missing, Cursor *cursor) {
    uint32_t greatest = cursor->greatest;
    for (size_t first = 0; first < cells; first += SUMMED_CELLS) {
        size_t now = MIN(SUMMED_CELLS, cells - first);
        size_t present = mask ? count_present(mask + first / 8, now) : now;
        uint32_t sum = 0;
        if (values) {
            for (size_t i = 0; i < present; i++)
                sum += values[i], greatest = MAX(greatest, values[i]);
            values += present;
        }
        *sums++ = sum, *missing++ = now - present;
    }
    cursor->greatest = greatest;
}

/* The part of one message that a slab has. */
typedef struct {
    Layout layout;
    const uint8_t *mask, *data;
    size_t data_length;
    uint64_t first_bit; /* of `data`, in the section */
    CcsdsState state;
    unsigned skipped; /* values of the next block that an earlier piece had */
    uint32_t values[MOST_PIECE_CELLS + 2 * CCSDS_LARGEST_BLOCK + SLACK / 4];
} Source;

static Made read_part(int fd, uint64_t offset, size_t length, Growing *to) {
    if (!room_in(to, length)) return NO_ROOM;
    memset((uint8_t *)to->at + length, 0, SLACK);
    return read_fully(fd, offset, length, to->at) ? MADE : BAD_SOURCE;
}

/* Of a message's data, that this slab takes. */
static uint64_t expected_part(const Slab *slab, const IndexHeader *header) {
    double share = MIN(1, 1.0 * slab->pieces * slab->sheet->piece_cells / slab->sheet->cells);
    return share * header->data_length;
}

static bool is_read_directly(const Slab *slab, const IndexHeader *header) {
    return header->data_length >= LARGE_SOURCE && expected_part(slab, header) >= DIRECT_PART;
}

/* Past the page cache. NULL on any failure: the plain read then says what is wrong, if anything. */
static const uint8_t *read_directly(int fd, uint64_t offset, size_t length, Growing *to) {
#ifdef O_DIRECT
    size_t skipped = offset % PAGE, whole = divide_up(skipped + length, PAGE) * PAGE;
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (!room_in(to, whole + PAGE) || (fd = open(path, O_RDONLY | O_DIRECT | O_CLOEXEC)) < 0)
        return NULL;
    uint8_t *pages = (uint8_t *)to->at + -(uintptr_t)to->at % PAGE;
    int64_t got = read_direct(fd, offset - skipped, whole, pages);
    close(fd);
    memset(pages + skipped + length, 0, SLACK);
    if (got >= (int64_t)(skipped + length)) return pages + skipped;
#endif
    return NULL;
}

static Made open_source(Slab *slab, int fd, uint64_t offset, const Cursor *cursor, Source *source) {
    const Layout *layout = &source->layout;
    const IndexHeader *header = &layout->header;
    const Table *table = &layout->data;
    uint64_t first = slab->first_piece * slab->sheet->piece_cells;
    uint64_t cells = MIN(slab->pieces * slab->sheet->piece_cells, slab->sheet->cells - first);
    uint64_t stop_rank = cursor->rank + cells, stop;
    source->mask = NULL;
    if (!index_layout(&source->layout)) return BAD_SOURCE;
    if (header->bitmap_offset) {
        Made made = read_part(fd, offset + header->bitmap_offset + first / 8, divide_up(cells, 8),
                              &slab->mask);
        if (made != MADE) return made;
        source->mask = slab->mask.at;
        stop_rank = cursor->rank + count_present(source->mask, cells);
    }
    if (!header->bits || stop_rank == cursor->rank) return MADE;
    if (stop_rank > header->count) return BAD_SOURCE;
    if (header->kind == KIND_CCSDS) {
        uint64_t mark = 0, entry = divide_up(stop_rank, table->unit) * table->entry_bytes;
        if (!read_fully(fd, offset + header->message_length + table->offset + entry,
                        table->position_bytes, &mark))
            return BAD_SOURCE;
        stop = divide_up(mark >> CCSDS_RUN_BITS, 8);
        source->first_bit = cursor->block_bit / 8 * 8;
        source->skipped = cursor->rank % layout->ccsds.block_size;
        source->state =
            (CcsdsState){cursor->block_bit % 8, cursor->last_value, cursor->zero_blocks,
                         cursor->rank / layout->ccsds.block_size % layout->ccsds.interval};
    } else {
        stop = divide_up(stop_rank * header->bits, 8);
        source->first_bit = cursor->bits / 8 * 8;
    }
    if (stop < source->first_bit / 8 || stop > header->data_length) return BAD_SOURCE;
    source->data_length = stop - source->first_bit / 8;
    offset += header->data_offset + source->first_bit / 8;
    if (is_read_directly(slab, header) &&
        (source->data = read_directly(fd, offset, source->data_length, &slab->source)))
        return MADE;
    Made made = read_part(fd, offset, source->data_length, &slab->source);
    source->data = slab->source.at;
    return made;
}

/* Decodes the blocks that have the next `count` values, and moves on to the one with the value
 * after them. Returns the bit at which they end, or UINT64_MAX. */
INLINE uint64_t pass_blocks(Source *source, size_t count) {
    const CcsdsOptions *options = &source->layout.ccsds;
    unsigned size = options->block_size, values = source->skipped + count;
    unsigned whole = size == 32 ? values / 32 : values / size;
    source->skipped = values - whole * size;
    if (!ccsds_decode(options, &source->state, source->data, source->data_length, whole,
                      source->values))
        return UINT64_MAX;
    if (!source->skipped) return source->state.bit;
    CcsdsState past = source->state;
    return ccsds_decode(options, &past, source->data, source->data_length, 1,
                        source->values + whole * size)
               ? past.bit
               : UINT64_MAX;
}

INLINE uint8_t *add_blocks(uint8_t *to, const Source *source, CcsdsState start, unsigned skipped,
                           uint64_t stop) {
    BitWriter writer = {to, 0, 0};
    if (source->mask) write_bits(&writer, skipped << 12 | start.block, 20);
    write_bits(&writer, (uint64_t)start.last_value << 1 | (start.zero_blocks > 0),
               source->layout.ccsds.bits + 1);
    if (start.zero_blocks) write_bits(&writer, start.zero_blocks, CCSDS_RUN_BITS);
    copy_bits(&writer, source->data, start.bit, stop);
    write_bits(&writer, 1, 1);
    return writer.at + (writer.pending_bits > 0);
}

VECTORISED static Made add_row(Slab *slab, Source *source, size_t row, Cursor *cursor) {
    const Sheet *sheet = slab->sheet;
    const IndexHeader *header = &source->layout.header;
    size_t rest = sheet->cells - slab->first_piece * sheet->piece_cells;
    size_t blocks = divide_up(MIN(rest, slab->pieces * sheet->piece_cells), SUMMED_CELLS);
    for (size_t piece = 0; piece < slab->pieces; piece++) {
        size_t first = piece * sheet->piece_cells,
               cells = cells_in(sheet, slab->first_piece + piece);
        const uint8_t *mask = source->mask ? source->mask + first / 8 : NULL;
        size_t present = mask ? count_present(mask, cells) : cells;
        const uint32_t *values = NULL;
        uint8_t *start, *end;
        if (header->kind == KIND_CCSDS && header->bits && present) {
            CcsdsState state = source->state;
            unsigned skipped = source->skipped;
            uint64_t stop = pass_blocks(source, present);
            if (stop > 8 * source->data_length || stop - state.bit > UINT32_MAX / MOST_ROWS)
                return BAD_SOURCE;
            if (!(start = open_record(slab, (stop - state.bit) / 8))) return NO_ROOM;
            end = add_blocks(add_mask(start, mask, present, cells), source, state, skipped, stop);
            values = source->values + skipped;
            cursor->bits = source->first_bit + stop;
            cursor->block_bit = source->first_bit + source->state.bit;
            cursor->last_value = source->state.last_value;
            cursor->zero_blocks = source->state.zero_blocks;
        } else {
            if (!(start = open_record(slab, most_group_bytes(present)))) return NO_ROOM;
            end = add_mask(start, mask, present, cells);
            if (header->bits && present) {
                unpack_bits(source->data, cursor->bits - source->first_bit, header->bits, present,
                            source->values);
                end = add_groups(end, values = source->values, present, header->bits);
                cursor->bits += present * header->bits;
            }
        }
        close_record(slab, start, end);
        cursor->rank += present;
        if (slab->sums) {
            uint32_t *sums = slab->sums + row * blocks + first / SUMMED_CELLS;
            add_sums(values, mask, cells, sums, sums + sheet->rows * blocks, cursor);
        }
    }
    return MADE;
}

/* A slab takes a little of every message, which no disk would see coming. What it has passed of
 * a large one is dropped, or that would push everything else out of the page cache. */
static void announce(const Slab *slab, const Batch *batch, const IndexHeader *headers,
                     const Cursor *cursors) {
#ifdef POSIX_FADV_WILLNEED
    for (size_t row = 0; row < batch->fields; row++) {
        uint64_t length = headers[row].data_length, done = cursors[row].bits / 8;
        if (is_read_directly(slab, headers + row)) continue;
        if (length >= LARGE_SOURCE && done)
            posix_fadvise(batch->fds[row], batch->offsets[row], done, POSIX_FADV_DONTNEED);
        /* Small ones are read whole at first, as are their indexes. */
        bool small = length < SMALL_SOURCE;
        if (!small || !slab->first_piece)
            posix_fadvise(batch->fds[row], batch->offsets[row] + headers[row].data_offset + done,
                          small ? length + batch->index_lengths[row]
                                : expected_part(slab, headers + row) * 5 / 4 + 1,
                          POSIX_FADV_WILLNEED);
    }
#endif
}

bool slab_of_fields(Slab *slab, Batch *batch, const IndexHeader *headers, Cursor *cursors) {
    Source *source = malloc(sizeof *source);
    slab->row_starts = malloc(batch->fields * sizeof *slab->row_starts);
    Made made = source && slab->row_starts ? MADE : NO_ROOM;
    announce(slab, batch, headers, cursors);
    for (size_t row = 0; made != NO_ROOM && row < batch->fields; row++) {
        slab->row_starts[row] = slab->records.length;
        source->layout.header = headers[row];
        made = open_source(slab, batch->fds[row], batch->offsets[row], cursors + row, source);
        if (made == MADE) made = add_row(slab, source, row, cursors + row);
        batch->statuses[row] = made == MADE ? STATUS_OK : STATUS_DAMAGED;
    }
    free(source);
    return made != NO_ROOM;
}

bool slab_of_integers(Slab *slab, const uint32_t *integers, size_t cells) {
    const Sheet *sheet = slab->sheet;
    if (!(slab->row_starts = malloc(sheet->rows * sizeof *slab->row_starts))) return false;
    for (int64_t row = 0; row < sheet->rows; row++, integers += cells) {
        slab->row_starts[row] = slab->records.length;
        for (size_t piece = 0; piece < slab->pieces; piece++) {
            size_t count = cells_in(sheet, slab->first_piece + piece);
            uint8_t *start = open_record(slab, most_group_bytes(count));
            if (!start) return false;
            close_record(
                slab, start,
                add_groups(start, integers + piece * sheet->piece_cells, count, PLANE_CODING.bits));
        }
    }
    return true;
}

size_t slab_length(const Slab *slab) {
    return slab->records.length + slab->pieces * runs_in(slab->sheet) * sizeof(RunHeader);
}

VECTORISED void write_chunks(Slab *slab, uint8_t *out) {
    const Sheet *sheet = slab->sheet;
    const uint8_t *records = slab->records.at;
    uint32_t *run_end = slab->run_ends;
    for (size_t piece = slab->first_piece; piece < slab->first_piece + slab->pieces; piece++) {
        uint8_t *chunk = out;
        for (int64_t first = 0; first < sheet->rows; first += sheet->run_rows) {
            uint8_t *run = out;
            out += sizeof(RunHeader);
            for (int64_t row = first; row < MIN(sheet->rows, first + sheet->run_rows); row++) {
                const uint8_t *record = records + slab->row_starts[row];
                size_t length =
                    *record < LONG_RECORD ? 1u + *record : 5 + load_little(record + 1, 4);
                __builtin_prefetch(record + length + 64);
                for (size_t done = 0; done < length; done += 64)
                    memcpy(out + done, record + done, 64);
                out += length, slab->row_starts[row] += length;
            }
            RunHeader header = {0, out - run - sizeof header};
            memcpy(run, &header, sizeof header);
            header.checksum = sealed_run_checksum(slab->seed, sheet, piece, first / sheet->run_rows,
                                                  run, header.length);
            memcpy(run, &header, sizeof header);
            *run_end++ = out - chunk;
        }
    }
}

void slab_free(Slab *slab) {
    free(slab->row_starts);
    free(slab->source.at);
    free(slab->mask.at);
}
