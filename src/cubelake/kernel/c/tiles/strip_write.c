/* Eight rows' bases, widths and offsets are found at once, as lanes of the columns. The offsets are
 * then turned, so that each row's can be packed. Integers of 16 bits have a quicker way still. */
#include "strip_write.h"

#include "common/transpose.h"
#include "record_wide.h"

#define ROWS 8
#define ALL_TRUE 0x0101010101010101

typedef struct {
    const uint32_t *integers;
    const bool *missing;
    size_t stride;
    unsigned count;
} Strip;

static uint8_t *write_slowly(Strip strip, size_t first, size_t stop, uint8_t *to) {
    for (size_t row = first; row < stop; row++) {
        uint32_t kept[STRIP_CELLS + SLACK / 4];
        CellSet present = 0;
        for (unsigned cell = 0, count = 0; cell < strip.count; cell++) {
            bool has = !strip.missing || !strip.missing[cell * strip.stride + row];
            kept[count] = strip.integers[cell * strip.stride + row];
            count += has, present |= has << (15 - cell);
        }
        to = write_record(kept, present, strip.count, to);
    }
    return to;
}

#ifdef X86_DISPATCH
/* The columns of the cells that are present. The last is repeated to fill the list. */
typedef struct {
    CellSet present;
    unsigned count;
    const uint32_t *of[STRIP_CELLS];
} Columns;

INLINE void choose_columns(Strip strip, CellSet present, Columns *columns) {
    columns->present = present, columns->count = 0;
    for (unsigned cell = 0; cell < strip.count; cell++)
        if (has_cell(present, cell))
            columns->of[columns->count++] = strip.integers + cell * strip.stride;
    for (unsigned i = columns->count; i && i < STRIP_CELLS; i++)
        columns->of[i] = columns->of[i - 1];
}

/* The cells that are present in these rows, or -1 if that changes among them. */
INLINE int present_in(Strip strip, size_t first, size_t rows) {
    unsigned present = 0, absent = 0;
    for (unsigned cell = 0; cell < strip.count; cell++) {
        uint64_t any = 0, all = ALL_TRUE, flags;
        for (size_t row = first; row < first + rows; row += sizeof flags) {
            memcpy(&flags, strip.missing + cell * strip.stride + row, sizeof flags);
            any |= flags, all &= flags;
        }
        present = present << 1 | !any, absent += all == ALL_TRUE;
    }
    bool is_steady = __builtin_popcount(present) + absent == strip.count;
    return is_steady ? (int)(present << (STRIP_CELLS - strip.count)) : -1;
}

/* Returns false unless the same cells are present in all these rows. */
INLINE bool find_columns(Strip strip, size_t first, size_t rows, Columns *columns) {
    const int present = strip.missing ? present_in(strip, first, rows) : columns->present;
    if (present >= 0 && present != columns->present) choose_columns(strip, present, columns);
    return present >= 0;
}

#define OF_TWO(instruction, a, b) (Eight) _mm256_##instruction((__m256i)(a), (__m256i)(b))

/* Those of 31 bits or more come out as over 28. */
AVX2 INLINE Eight bit_lengths(Eight numbers) {
    /* Without the bit after each one, a conversion cannot round up to the next power. */
    __m256 floats = _mm256_cvtepi32_ps((__m256i)(numbers & ~(numbers >> 1)));
    return OF_TWO(subs_epu16, (Eight)floats >> 23, (Eight){0} + 126);
}

typedef void (*Packer)(Eight first, Eight second, unsigned width, unsigned count, uint8_t *to);

AVX2 INLINE void pack_by_halves(Eight first, Eight second, unsigned width, unsigned count,
                                uint8_t *to) {
    const PairPacking *packing = pair_packings + width;
    const __m256i widths = _mm256_set1_epi64x(width);
    const __m256i left = 64 - _mm256_load_si256((const __m256i *)packing->phases);
    const __m256i swap = _mm256_setr_epi64x(0x0001020304050607, 0x08090A0B0C0D0E0F,
                                            0x0001020304050607, 0x08090A0B0C0D0E0F);
    for (unsigned half = 0; half < 1 + (count > 8); half++, to += width) {
        __m256i eight = (__m256i)(half ? second : first);
        __m256i pairs =
            _mm256_sllv_epi64(eight & UINT32_MAX, widths) | _mm256_srli_epi64(eight, 32);
        __m256i words = _mm256_sllv_epi64(pairs, left - widths - widths) |
                        _mm256_sllv_epi64(_mm256_permute4x64_epi64(pairs, 0x90), left);
        words = _mm256_shuffle_epi8(words, swap);
        for (unsigned pair = 0; pair < 4; pair++)
            memcpy(to + pair * width / 4, &(uint64_t){words[pair]}, 8);
    }
}

WIDE INLINE void pack_at_once(Eight first, Eight second, unsigned width, unsigned count,
                              uint8_t *to) {
    pack_sixteen(_mm512_inserti64x4(_mm512_castsi256_si512((__m256i)first), (__m256i)second, 1),
                 width, to);
}

/* Returns NULL if some row's offsets are too wide. */
AVX2 INLINE uint8_t *write_rows(Packer pack, const Columns *columns, unsigned cells, size_t first,
                                uint8_t *to) {
    Eight values[STRIP_CELLS], least = ~(Eight){0}, most = {0};
#pragma GCC unroll 16
    for (unsigned i = 0; i < STRIP_CELLS; i++) {
        values[i] = *(const Eight *)(columns->of[i] + first);
        least = OF_TWO(min_epu32, least, values[i]), most = OF_TWO(max_epu32, most, values[i]);
    }
    Eight width = bit_lengths(most - least);
    if (_mm256_movemask_ps((__m256)(width > WIDEST_BY_PAIRS))) return NULL;
    width = OF_TWO(max_epu32, width, (Eight)(width > 0) & NARROWEST_BY_PAIRS);

    /* The base's low byte can go if that widens no offset. Truths are all ones. */
    const Eight masked = (Eight)(least >> 24 > 0) | -(columns->count < cells);
    const Eight is_long = (Eight)(least >> 16 > 0);
    const Eight spilt = OF_TWO(srlv_epi32, most - (least & 0xFF00), width);
    const Eight coarse = (Eight)(spilt == 0) & ~is_long & ~masked;
    const Eight form = (SHORT_BASE + coarse - is_long) | (masked & MASKED);
    const Eight base = least & ~(coarse & 0xFF), start = 2 + form + (masked & 2);
    const Eight heads[] = {OF_TWO(sllv_epi32, base, ~coarse & 8) | form << 6 | width,
                           base >> 24 | (uint32_t)__builtin_bswap16(columns->present) << 8};
    const Eight length = start + ((width * columns->count + 7) >> 3);
#pragma GCC unroll 16
    for (unsigned i = 0; i < STRIP_CELLS; i++) values[i] -= base;
    transpose_eights(values);
    if (columns->count > 8) transpose_eights(values + 8);
    for (size_t ahead = 1024; ahead < 1024 + 256; ahead += 64) __builtin_prefetch(to + ahead, 1);
#pragma GCC unroll 8
    for (size_t row = 0; row < ROWS; to += length[row++]) {
        memcpy(to, &(uint32_t){heads[0][row]}, 4), memcpy(to + 4, &(uint32_t){heads[1][row]}, 4);
        pack(values[row], values[8 + row], width[row], columns->count, to + start[row]);
    }
    return to;
}

AVX2 INLINE uint8_t *write_with(Packer pack, typeof(write_narrow_avx2) write_narrow,
                                size_t narrow_rows, Strip strip, size_t rows, uint8_t *to) {
    Columns columns;
    choose_columns(strip, first_cells(strip.count), &columns);
    bool are_narrow = true;
    for (size_t first = 0, count; first + ROWS <= rows; first += count) {
        uint8_t *end = NULL;
        if (are_narrow && first + (count = narrow_rows) <= rows &&
            find_columns(strip, first, count, &columns) && columns.count)
            are_narrow = (end = write_narrow(columns.of, first, columns.present, strip.count, to));
        if (!end && find_columns(strip, first, count = ROWS, &columns))
            end = columns.count ? write_rows(pack, &columns, strip.count, first, to)
                                : (uint8_t *)memset(to, ALL_MISSING, ROWS) + ROWS;
        to = end ? end : write_slowly(strip, first, first + ROWS, to);
    }
    return write_slowly(strip, rows - rows % ROWS, rows, to);
}

AVX2 static uint8_t *write_avx2(Strip strip, size_t rows, uint8_t *to) {
    return write_with(pack_by_halves, write_narrow_avx2, 16, strip, rows, to);
}

WIDE static uint8_t *write_wide(Strip strip, size_t rows, uint8_t *to) {
    return write_with(pack_at_once, write_narrow_avx512, 32, strip, rows, to);
}
#endif

uint8_t *write_strip(const uint32_t *integers, const bool *missing, size_t stride, unsigned count,
                     size_t rows, uint8_t *to) {
    bool lacks_any = false;
    for (unsigned cell = 0; missing && !lacks_any && cell < count; cell++)
        lacks_any = memchr(missing + cell * stride, true, rows);
    const Strip strip = {integers, lacks_any ? missing : NULL, stride, count};
#ifdef X86_DISPATCH
    if (has_avx2()) return (has_wide() ? write_wide : write_avx2)(strip, rows, to);
#endif
    return write_slowly(strip, 0, rows, to);
}

#ifdef X86_DISPATCH
bool writes_narrow_strips(void) { return has_avx2(); }

uint8_t *write_narrow_strip(const uint16_t *integers, size_t stride, unsigned count, size_t rows,
                            uint8_t *to) {
    return (has_wide() ? write_narrow_strip_avx512
                       : write_narrow_strip_avx2)(integers, stride, count, rows, to);
}
#else
bool writes_narrow_strips(void) { return false; }

uint8_t *write_narrow_strip(const uint16_t *integers, size_t stride, unsigned count, size_t rows,
                            uint8_t *to) {
    abort();
}
#endif
