/* Writing a strip's records from columns, each of which has one cell's integers in all rows. */
#pragma once

#include "record.h"

/* Appends a record for each row, from `count` columns. `missing` may be NULL. */
uint8_t *write_strip(const uint32_t *integers, const bool *missing, size_t stride, unsigned count,
                     size_t rows, uint8_t *to);
