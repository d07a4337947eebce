#include "cube_coders.h"

uint64_t places_of_ones[256];

__attribute__((constructor)) static void list_places(void) {
    for (unsigned byte = 0; byte < 256; byte++)
        for (unsigned bit = 8; bit--;)
            if (byte >> bit & 1) places_of_ones[byte] = places_of_ones[byte] << 8 | bit;
}

static const CubeCoder *quickest_coder(void) {
#ifdef X86_DISPATCH
    if (has_wide()) return &cube_coder_avx512;
    if (has_avx2()) return &cube_coder_avx2;
#endif
    return &cube_coder_portable;
}

size_t cube_encode(const Cube *cube, CubeShape shape, uint8_t *out) {
    return quickest_coder()->encode(cube, shape, out);
}

bool cube_decode(const uint8_t *bytes, size_t length, CubeShape shape, unsigned cells_needed,
                 Cube *cube) {
    return quickest_coder()->decode(bytes, length, shape, cells_needed, cube);
}

bool cube_decode_narrow(const uint8_t *bytes, size_t length, CubeShape shape, unsigned cells_needed,
                        NarrowCube *cube) {
    const CubeCoder *coder = quickest_coder();
    return coder->decode_narrow && coder->decode_narrow(bytes, length, shape, cells_needed, cube);
}
