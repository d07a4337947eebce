#include "cube.h"

#include "common/bitpack.h"

static uint32_t fold(uint32_t change) { return change << 1 ^ -(change >> 31); }
static uint32_t unfold(uint32_t code) { return code >> 1 ^ -(code & 1); }

size_t cube_encode(const Cube *cube, CubeShape shape, uint8_t *out) {
    BitWriter writer = {out};
    uint32_t last[CUBE_STEPS] = {0}, mask = shape.steps;
    for (unsigned cell = 0; cell < CUBE_CELLS; cell++) {
        if (!(shape.cells >> cell & 1)) continue;
        write_bits(&writer, cube->present[cell] != mask, 1);
        if (cube->present[cell] != mask) write_bits(&writer, mask = cube->present[cell], 32);
        uint32_t codes[CUBE_STEPS], count = 0, any = 0;
        for (uint32_t left = mask; left; left &= left - 1) {
            unsigned step = __builtin_ctz(left);
            any |= codes[count++] = fold(cube->values[cell][step] - last[step]);
            last[step] = cube->values[cell][step];
        }
        write_bits(&writer, bit_length(any), 6);
        for (unsigned i = 0; any && i < count; i++) write_bits(&writer, codes[i], bit_length(any));
    }
    write_bits(&writer, 0, 8);
    return writer.at - out;
}

bool cube_decode(const uint8_t *bytes, size_t length, CubeShape shape, unsigned cells_needed,
                 Cube *cube) {
    uint32_t last[CUBE_STEPS] = {0}, mask = shape.steps;
    size_t bit = 0;
    for (unsigned cell = 0; cell < MIN(cells_needed, CUBE_CELLS); cell++) {
        cube->present[cell] = 0;
        if (!(shape.cells >> cell & 1)) continue;
        if (read_bits(bytes, bit++, 1)) mask = read_bits(bytes, bit, 32) & shape.steps, bit += 32;
        unsigned width = read_bits(bytes, bit, 6);
        bit += 6;
        if (width > 32 || bit + width * __builtin_popcount(mask) > 8 * length) return false;
        for (uint32_t left = mask; left; left &= left - 1, bit += width)
            last[__builtin_ctz(left)] += unfold(read_bits(bytes, bit, width));
        memcpy(cube->values[cell], last, sizeof last);
        cube->present[cell] = mask;
    }
    return true;
}
