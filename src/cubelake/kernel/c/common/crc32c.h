/* CRC-32C without the usual inversions, so that calls chain. */
#pragma once

#include "machine.h"

void crc32c_init(void);
uint32_t crc32c(uint32_t crc, const void *data, size_t length);
