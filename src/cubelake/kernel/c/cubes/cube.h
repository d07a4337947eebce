/* A cube: the integers of up to 32 neighbouring cells in up to 32 steps, coded by themselves.
 * docs/cubes.md describes the bits. */
#pragma once

#include "common/machine.h"

#define CUBE_CELLS 32
#define CUBE_STEPS 32

typedef struct {
    uint32_t values[CUBE_CELLS][CUBE_STEPS]; /* cells are in raster order */
    uint32_t present[CUBE_CELLS];            /* a bit for each step in which the cell has a value */
} Cube;

typedef struct {
    _Alignas(64) uint16_t values[CUBE_CELLS][CUBE_STEPS];
} NarrowCube;

typedef struct {
    uint8_t width;         /* 4, 8 or 32 cells a row */
    uint32_t cells, steps; /* a bit for each one that exists */
} CubeShape;

#define CUBE_MOST_BYTES (sizeof(Cube) + 64)

/* Gives the length, from 1 to CUBE_MOST_BYTES. `out` needs that much room, and SLACK. Only cells
 * and steps of the shape may be present. Absent values are ignored. */
size_t cube_encode(const Cube *cube, CubeShape shape, uint8_t *out);

/* Fills in at least the first `cells_needed` cells. Absent values are undefined. False if the bytes
 * make no sense. They need SLACK, whose content does not matter. */
bool cube_decode(const uint8_t *bytes, size_t length, CubeShape shape, unsigned cells_needed,
                 Cube *cube);

/* A quicker way for a cube whose values are known to have at most 16 bits. If true, all are present.
 * False means only that cube_decode() must do it. */
bool cube_decode_narrow(const uint8_t *bytes, size_t length, CubeShape shape, unsigned cells_needed,
                        NarrowCube *cube);
