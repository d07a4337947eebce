/* Building a field's byte index. */
#pragma once

#include "index.h"

typedef enum { BUILT, BUILD_NO_MEMORY, BITMAP_DISAGREES, CCSDS_CORRUPT } BuildResult;

/* Completes a header whose packing is filled in and lies within the message, and lays out the
 * index. What the kernel cannot decode becomes opaque. */
void plan_index(Layout *layout, const uint8_t *message, size_t length);

/* Fills `layout->length` bytes. */
BuildResult build_index(const Layout *layout, const uint8_t *message, uint8_t *index);
