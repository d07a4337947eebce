/* Cutting cells from a GRIB2 message in complex packing (templates 5.2 and 5.3). Its values are
 * differences, so all that come before a cell are read, and no index would help. */
#pragma once

#include "index.h"
#include "tiles/tile.h"

/* `message` was checked when it was saved, and has SLACK. `mask` starts as zeros. Sets the row's
 * scaling and count. False for another packing, or an unusual one, which is left to ecCodes. */
bool cut_complex(const uint8_t *message, size_t length, const Range *ranges, size_t count,
                 uint32_t *integers, uint8_t *mask, Row *row);
