/* Writing a strip's records from columns, each of which has one cell's integers in all rows. */
#pragma once

#include "record.h"

/* Appends a record for each row, from `count` columns. `missing` may be NULL. */
uint8_t *write_strip(const uint32_t *integers, const bool *missing, size_t stride, unsigned count,
                     size_t rows, uint8_t *to);

/* The same from 16-bit columns with no missing cell, each followed by SLACK, if this is true. */
bool writes_narrow_strips(void);
uint8_t *write_narrow_strip(const uint16_t *integers, size_t stride, unsigned count, size_t rows,
                            uint8_t *to);

#ifdef X86_DISPATCH
typeof(write_narrow_strip) write_narrow_strip_avx2, write_narrow_strip_avx512;

/* These write 16 and 32 rows, or return NULL if any integer has over 16 bits. `columns` are those
 * of the present cells, and then any of them again. They are in sheets/sheet_batch.h. */
uint8_t *write_narrow_avx2(const uint32_t *const *columns, size_t first, CellSet present,
                           unsigned cells, uint8_t *to);
uint8_t *write_narrow_avx512(const uint32_t *const *columns, size_t first, CellSet present,
                             unsigned cells, uint8_t *to);
#endif
