/* Cutting a batch of rows at once. Each row's block is unpacked into samples, and those are
 * transposed so that a vector has one cell of every row. Undoing the prediction, which is a chain
 * along the cells, and making each row's record then take one instruction for all.
 * The records passed their checksums and were decoded when sealed, so only bounds are checked.
 *
 * This is compiled once for each size of vector. The file that includes it gives ROWS, TARGET,
 * Vector, V(instruction), IF_GREATER, SIGNS, IN_ORDER, CUT_BATCH, WRITE_NARROW,
 * WRITE_NARROW_STRIP, unpackers, list_ends(), join_parts() and eights_of(). */

#define KEPT_VALUES (2 * USUAL_BLOCK) /* A strip's values lie in at most two blocks. */

typedef uint16_t Words __attribute__((vector_size(2 * ROWS))); /* one for each row */

typedef uint32_t Half __attribute__((vector_size(2 * ROWS))); /* for each of half the rows */

typedef union {
    uint32_t of[ROWS];
    Half halves[2];
} Numbers;

typedef struct {
    uint16_t samples[ROWS][USUAL_BLOCK] __attribute__((aligned(64)));
    const uint8_t *data[ROWS];
    Numbers bit, length, zero_blocks;
    uint16_t last[ROWS];
    size_t count;
    unsigned block;
    CcsdsOptions options;
} Batch;

#define HALF 0x8000 /* Values are kept less this, since only signed words compare in one step. */

#define UNPACK(bits, upper, a, b)                               \
    (upper ? V(unpackhi_epi##bits)((Vector)(a), (Vector)(b)) \
           : V(unpacklo_epi##bits)((Vector)(a), (Vector)(b)))

/* Of 16 bytes, given as two words, in every lane. */
TARGET INLINE Vector sixteen(uint64_t low, uint64_t high) {
    return UNPACK(64, 0, (Vector){0} + (int64_t)low, (Vector){0} + (int64_t)high);
}

TARGET INLINE Half big_endian(Half numbers) {
    return (Half)V(shuffle_epi8)((Vector)numbers, sixteen(0x0405060700010203, 0x0C0D0E0F08090A0B));
}

/* Takes rows for as long as they are alike. */
TARGET INLINE void open_batch(const PieceCut *cut, size_t first, Opening opening, Batch *batch) {
    const unsigned bits = cut->decoder->coding.bits;
    const Bytes *records = cut->records;
    const uint16_t *rows = cut->rows + first;
    size_t count = MIN(ROWS, cut->row_count - first);
    for (size_t row = 1; (cut->mixed || opening.bit) && row < count; row++)
        if (!are_alike(cut, first, first + row, opening)) count = row;
    uint16_t padded[ROWS];
    if (count < ROWS) {
        for (size_t row = 0; row < ROWS; row++) padded[row] = rows[MIN(row, count - 1)];
        rows = padded;
    }
    Numbers states;
#pragma GCC unroll 16
    for (size_t row = 0; row < ROWS; row++) {
        const Bytes *record = records + rows[row];
        batch->data[row] = record->at, batch->length.of[row] = record->length;
        memcpy(states.of + row, record->at + opening.bit / 8, sizeof *states.of);
    }
    /* The next job's scalings, which are needed before any work that could hide the wait. */
    for (size_t row = 0; cut->integers && row < ROWS; row += 2)
        __builtin_prefetch(cut->table + *rows + cut->row_count + row);
    for (size_t i = 0; i < 2; i++) { /* as in take_state() */
        Half state = big_endian(states.halves[i]) << opening.bit % 8;
        Half in_run = -(state << bits >> 31);
        states.halves[i] = state >> (32 - bits);
        batch->zero_blocks.halves[i] = in_run & state << (bits + 1) >> (32 - CCSDS_RUN_BITS);
        batch->bit.halves[i] = opening.bit + bits + 1 + (in_run & CCSDS_RUN_BITS);
        if (cut->decoder->coding.kind != KIND_CCSDS) batch->bit.halves[i] = (Half){0} + opening.bit;
    }
    for (size_t row = 0; row < ROWS; row++) batch->last[row] = states.of[row];
    batch->count = count, batch->block = opening.block;
}

TARGET static bool take_unusual(Batch *batch, size_t row) {
    if (batch->zero_blocks.of[row]) {
        memset(batch->samples[row], 0, 2 * USUAL_BLOCK), batch->zero_blocks.of[row]--;
        return true;
    }
    uint32_t samples[USUAL_BLOCK + SLACK / 4];
    CcsdsState state = {batch->bit.of[row], batch->last[row], 0, batch->block};
    if (!ccsds_take_samples(&batch->options, &state, batch->data[row], batch->length.of[row],
                            samples))
        return false;
    batch->bit.of[row] = state.bit, batch->last[row] = state.last_value;
    batch->zero_blocks.of[row] = state.zero_blocks;
    for (size_t i = 0; i < USUAL_BLOCK; i++) batch->samples[row][i] = samples[i];
    return true;
}

/* Nearly every block is split: 32 high parts in unary, then 32 low parts of one width. So each is
 * first taken for one, in short loops without branches, whose turns the processor overlaps.
 * Gives at least the first `count` samples. */
TARGET __attribute__((noinline)) static bool take_samples(Batch *restrict batch, size_t count) {
    const unsigned option_bits = batch->options.option_bits;
    const unsigned splits = batch->block ? split_options(&batch->options) : 0;
    /* From byte 32 on, the bit after each unary code. Before them is the first one's start. */
    uint8_t all_ends[ROWS][128] __attribute__((aligned(64)));
    Numbers bytes, phases, options, lows, widths, keys;
    uint64_t usual = 0;
    for (size_t i = 0; i < 2; i++) {
        Half start = batch->bit.halves[i] + option_bits;
        bytes.halves[i] = start / 8, phases.halves[i] = start % 8;
    }
#pragma GCC unroll 2
    for (size_t row = 0; row < ROWS; row++) {
        const uint8_t *data = batch->data[row] + bytes.of[row];
        memcpy(options.of + row, data - 1, sizeof *options.of); /* or else the record's length */
        list_ends(data, all_ends[row][31] = phases.of[row], all_ends[row] + 32);
    }
#pragma GCC unroll 32
    for (size_t row = 0; row < ROWS; row++) lows.of[row] = all_ends[row][31 + USUAL_BLOCK];
    for (size_t i = 0; i < 2; i++) {
        Half bit = batch->bit.halves[i], first = 8 * bytes.halves[i] + lows.halves[i];
        Half option = big_endian(options.halves[i]) << (8 + phases.halves[i] - option_bits);
        Half width = (option >> (32 - option_bits)) - 1, stop = first + USUAL_BLOCK * width;
        Half fits = (Half)((width < splits) & (lows.halves[i] != NO_END) &
                           (stop <= 8 * batch->length.halves[i]) &
                           (batch->zero_blocks.halves[i] == 0));
        bytes.halves[i] = first / 8 & fits, widths.halves[i] = width & fits;
        keys.halves[i] = (8 * width + first % 8) * sizeof unpackers[0][0] & fits;
        batch->bit.halves[i] = (stop & fits) | (bit & ~fits);
        usual |= (uint64_t)SIGNS(fits) << i * ROWS / 2;
    }
#pragma GCC unroll 4
    for (size_t row = 0; row < ROWS; row++) {
        const __m256i *ends = (const __m256i *)(all_ends[row] + 32);
        __m256i before = _mm256_loadu_si256((const __m256i *)(all_ends[row] + 31));
        join_parts(_mm256_add_epi8(*ends, ~before), batch->data[row] + bytes.of[row],
                   (const void *)unpackers + keys.of[row], widths.of[row], count,
                   batch->samples[row]);
    }
    for (uint64_t left = _bzhi_u64(~usual, batch->count); left; left &= left - 1)
        if (!take_unusual(batch, _tzcnt_u64(left))) return false;
    if (++batch->block == batch->options.interval) batch->block = 0;
    return true;
}

/* The samples of 8 cells, from `first` on. */
TARGET INLINE void transpose(const Batch *batch, size_t first, Vector *eight) {
#pragma GCC unroll 8
    for (unsigned row = 0; row < 8; row++) eight[row] = eights_of(batch->samples[row] + first);
#pragma GCC unroll 3
    for (unsigned round = 0; round < 3; round++) {
        Vector next[8];
#pragma GCC unroll 8
        for (unsigned i = 0; i < 8; i++)
            next[i] = UNPACK(16, i % 2, eight[i / 2], eight[i / 2 + 4]);
#pragma GCC unroll 8
        for (unsigned i = 0; i < 8; i++) eight[i] = next[i];
    }
}

/* The next `count` values of simple records. */
TARGET static bool take_simple(Batch *batch, unsigned bits, size_t count, Words *values) {
    uint32_t group[GROUP_VALUES + SLACK / 4] = {0};
    for (size_t row = 0; row < batch->count; row++) {
        Bytes record = {batch->data[row], batch->length.of[row]};
        if (!take_group(record, batch->bit.of + row, bits, count, group)) return false;
        for (size_t i = 0; i < GROUP_VALUES; i++) batch->samples[row][i] = group[i] ^ HALF;
    }
    for (size_t first = 0; first < count; first += 8)
        transpose(batch, first, (Vector *)values + first);
    return true;
}

/* Gives at least the first `count` values of the block. */
TARGET INLINE void undo_prediction(Batch *batch, size_t count, Words *values) {
    const uint16_t top = ((1 << batch->options.bits) - 1) ^ HALF;
    Words value;
    memcpy(&value, batch->last, sizeof value), value ^= HALF;
    for (size_t first = 0; first < count; first += 8) {
        Vector eight[8];
        transpose(batch, first, eight);
#pragma GCC unroll 8
        for (unsigned cell = 0; cell < 8; cell++) {
            /* A step that would have no room on one side counts from that end of the range. */
            Words sample = (Words)eight[cell], half = sample >> 1, size = sample - half;
            Words step = half ^ (half - size);
            Words next = IF_GREATER(size ^ HALF, value, sample ^ HALF, value + step);
            values[first + cell] = value = IF_GREATER(value, size ^ top, sample ^ top, next);
        }
    }
    value ^= HALF, memcpy(batch->last, &value, sizeof value);
}

/* Each byte of `indexes` picks one of 16, which are given as two words. */
TARGET INLINE Words look_up(uint64_t low, uint64_t high, Words indexes) {
    return (Words)V(shuffle_epi8)(sixteen(low, high), (Vector)indexes);
}

TARGET INLINE Words bit_lengths(Words words) {
    Words low = look_up(0x0303030302020100, 0x0404040404040404, words & 0xF0F);
    Words high = look_up(0x0707070706060500, 0x0808080808080808, words >> 4 & 0xF0F);
    Words bytes = (Words)V(max_epu8)((Vector)low, (Vector)high);
    return IF_GREATER(bytes, (Words){0} + 255, (bytes >> 8) + 8, bytes);
}

/* Joins each row's offsets of 8 cells: by twos, fours and eights, with a gap either side until the
 * last. `spare` is 16 less their width, and `lift` is 2 to that. Lanes are then rows 8 apart. */
TARGET INLINE void pack_eight(const Words *values, Words base, Words spare, Words lift,
                              Vector *packed) {
    const Vector zero = {0};
    const Vector swap = sixteen(0x0001020304050607, 0x08090A0B0C0D0E0F);
#pragma GCC unroll 2
    for (unsigned four = 0; four < 2; four++) {
        Vector gap = UNPACK(16, four, spare, zero), twos[4];
#pragma GCC unroll 4
        for (unsigned i = 0; i < 4; i++) {
            twos[i] = UNPACK(16, four, (values[2 * i + 1] - base) * lift, values[2 * i] - base);
            twos[i] = i % 2 ? V(sllv_epi32)(twos[i], gap) : V(srlv_epi32)(twos[i], gap);
        }
#pragma GCC unroll 2
        for (unsigned two = 0; two < 2; two++, packed += 2) {
            Vector wider = UNPACK(32, two, gap + gap, zero);
            Vector first = V(sllv_epi64)(UNPACK(32, two, twos[1], twos[0]), wider);
            Vector second = V(sllv_epi64)(UNPACK(32, two, twos[3], twos[2]), wider);
            first |= V(srlv_epi64)(second, 64 - wider - wider);
            second = V(sllv_epi64)(second, wider + wider);
            packed[0] = V(shuffle_epi8)(UNPACK(64, 0, first, second), swap);
            packed[1] = V(shuffle_epi8)(UNPACK(64, 1, first, second), swap);
        }
    }
}

/* A record for each of `count` rows. `values` has the present cells, then any of them again. */
TARGET __attribute__((noinline)) static uint8_t *
write_records(const Words *values, CellSet present, unsigned cells, size_t count, uint8_t *to) {
    if (!present) return (uint8_t *)memset(to, ALL_MISSING, count) + count;
    Vector least = (Vector)values[0], most = least, packed[2][8];
#pragma GCC unroll 16
    for (unsigned i = 1; i < STRIP_CELLS; i++)
        least = V(min_epi16)(least, (Vector)values[i]),
        most = V(max_epi16)(most, (Vector)values[i]);
    uint16_t kept = __builtin_popcount(present), masked = kept < cells;
    Words width = bit_lengths((Words)most - (Words)least), rounded = (Words)least & 0xFF00;
    /* The base's low byte can go if that widens no offset. */
    Words fine = (Words)(bit_lengths((Words)most - rounded) != width) | (uint16_t)-masked;
    Words base = rounded | (fine & (Words)least), spare = 16 - width;
    Words lift = look_up(0x8040201008040201, 0, spare * 0x101 ^ 0x800);
    pack_eight(values, base, spare, lift, packed[0]);
    if (kept > 8) pack_eight(values + 8, base, spare, lift, packed[1]);

    Words form = (fine & SHORT_BASE) | (uint16_t)(masked * MASKED);
    Words stored = (fine & (base ^ HALF)) | (~fine & (base ^ HALF) >> 8);
    Words start = 2 + form + (uint16_t)(masked * sizeof present);
    struct {
        uint16_t first[ROWS], base[ROWS], start[ROWS], second[ROWS], end[ROWS];
    } own;
    Words columns[] = {form << 6 | width, stored, start, start + width,
                       start + ((width * kept + 7) >> 3)};
    memcpy(&own, columns, sizeof own);
    for (size_t at = 0; at < 32 * ROWS; at += 64) __builtin_prefetch(to + 1024 + at, 1);
    const uint64_t mask = (uint64_t)__builtin_bswap16(present) << 16;
#pragma GCC unroll 2
    for (size_t row = 0; row < count; to += own.end[row++]) {
        const uint8_t *offsets = (const uint8_t *)(packed[0] + row % 8) + row / 8 * 16;
        *to = own.first[row];
        memcpy(to + 1, &(uint64_t){own.base[row] | mask << 16}, 8);
        memcpy(to + own.start[row], offsets, 16);
        if (kept > 8) memcpy(to + own.second[row], offsets + sizeof packed[0], 16);
    }
    return to;
}

TARGET uint8_t *WRITE_NARROW(const uint32_t *const *columns, size_t first, CellSet present,
                             unsigned cells, uint8_t *to) {
    Words values[STRIP_CELLS];
    Vector any = {0};
#pragma GCC unroll 16
    for (unsigned i = 0; i < STRIP_CELLS; i++) {
        Vector halves[2];
        memcpy(halves, columns[i] + first, sizeof *halves);
        memcpy(halves + 1, columns[i] + first + ROWS / 2, sizeof *halves);
        any |= halves[0] | halves[1];
        values[i] = (Words)IN_ORDER(V(packus_epi32)(halves[0], halves[1])) ^ HALF;
    }
    if (SIGNS((Half)((Half)any > UINT16_MAX))) return NULL;
    return write_records(values, present, cells, ROWS, to);
}

TARGET uint8_t *WRITE_NARROW_STRIP(const uint16_t *integers, size_t stride, unsigned count,
                                   size_t rows, uint8_t *to) {
    for (size_t first = 0; first < rows; first += ROWS) {
        Words values[STRIP_CELLS];
#pragma GCC unroll 16
        for (unsigned i = 0; i < STRIP_CELLS; i++) {
            memcpy(values + i, integers + MIN(i, count - 1) * stride + first, sizeof *values);
            values[i] ^= HALF;
        }
        to = write_records(values, first_cells(count), count, MIN(ROWS, rows - first), to);
    }
    return to;
}

TARGET size_t CUT_BATCH(PieceCut *cut, size_t first, Opening opening) {
    const uint8_t *mask = cut->decoder->mask;
    const Coding coding = cut->decoder->coding;
    const bool is_ccsds = coding.kind == KIND_CCSDS;
    Words values[KEPT_VALUES], chosen[STRIP_CELLS];
    Batch batch;
    batch.options = cut->decoder->ccsds;
    open_batch(cut, first, opening, &batch);
    size_t count = batch.count, rank = opening.skipped;
    size_t needed = rank + (mask ? count_present(mask, cut->needed) : cut->needed);
    for (size_t n = 0, decoded = 0, cell = 0, column = first; n < cut->count; n++) {
        size_t passed = cut->places[n] - cell;
        rank += mask ? count_present(mask + cell / 8, passed) : passed, cell += passed;
        CellSet present = mask ? mask[cell / 8] << 8 | mask[cell / 8 + 1] : UINT16_MAX;
        for (; decoded < MIN(needed, rank + __builtin_popcount(present)); decoded += USUAL_BLOCK) {
            Words *block = values + decoded % KEPT_VALUES;
            size_t now = MIN(USUAL_BLOCK, needed - decoded);
            if (!(is_ccsds ? take_samples(&batch, now)
                           : take_simple(&batch, coding.bits, now, block)))
                return 0;
            if (is_ccsds) undo_prediction(&batch, now, block);
        }
        const Words *own = values + rank % KEPT_VALUES;
        CellSet wanted = cut->wanted[n], kept = UINT16_MAX;
        unsigned cells = STRIP_CELLS, taken = 0;
        if ((present & wanted) != UINT16_MAX || rank % STRIP_CELLS)
            for (cells = kept = 0, own = chosen; wanted; cells++) {
                unsigned at = take_cell(&wanted);
                if (!has_cell(present, at)) continue;
                size_t place = rank + __builtin_popcount(present & first_cells(at));
                chosen[taken++] = values[place % KEPT_VALUES], kept |= 0x8000 >> cells;
            }
        if (!cut->integers) {
            for (; taken % STRIP_CELLS; taken++) chosen[taken] = chosen[0];
            cut->ends[n] = write_records(own, kept, cells, count, cut->ends[n]);
            continue;
        }
        for (unsigned at = 0; at < cells; at++, column += CUT_ROWS) {
            if (has_cell(kept, at)) {
                Words one = *own++ ^ HALF;
                for (size_t row = 0; row < ROWS; row++) cut->integers[column + row] = one[row];
            } else {
                memset(cut->missing + column, true, count);
            }
        }
    }
    return count;
}
