/* The cube coder and the CCSDS encoder by themselves, for tests. Sheets call them from C. */
#include "binding.h"
#include "common/ccsds_write.h"
#include "cubes/cube.h"

static PyObject *py_encode_cube(PyObject *module, PyObject *args) {
    const char *bytes;
    Py_ssize_t length;
    CubeShape shape;
    if (!PyArg_ParseTuple(args, "y#(bII)", &bytes, &length, &shape.width, &shape.cells, &shape.steps))
        return NULL;
    Cube cube;
    if (length != sizeof cube) return fail("a cube has 32 by 32 values and 32 masks");
    memcpy(&cube, bytes, sizeof cube);
    uint8_t coded[CUBE_MOST_BYTES + SLACK];
    return PyBytes_FromStringAndSize((char *)coded, cube_encode(&cube, shape, coded));
}

static PyObject *py_decode_cube(PyObject *module, PyObject *args) {
    const char *bytes;
    Py_ssize_t length;
    CubeShape shape;
    unsigned cells_needed;
    if (!PyArg_ParseTuple(args, "y#(bII)I", &bytes, &length, &shape.width, &shape.cells,
                          &shape.steps, &cells_needed))
        return NULL;
    uint8_t *coded = malloc(length + SLACK);
    if (!coded) return PyErr_NoMemory();
    memset(append(coded, bytes, length), 0xA5, SLACK);
    Cube cube = {0};
    bool valid = cube_decode(coded, length, shape, cells_needed, &cube);
    free(coded);
    if (!valid) return fail("the cube is damaged or cut short");
    return PyBytes_FromStringAndSize((char *)&cube, sizeof cube);
}

static PyObject *py_encode_ccsds(PyObject *module, PyObject *args) {
    const uint32_t *values;
    Py_ssize_t length;
    unsigned bits, flags, block_size, interval, at_a_time;
    if (!PyArg_ParseTuple(args, "y#(IIII)I", &values, &length, &bits, &flags, &block_size,
                          &interval, &at_a_time))
        return NULL;
    CcsdsOptions options;
    if (!at_a_time || !ccsds_options(bits, flags, block_size, interval, &options))
        return fail("these options are not supported");
    size_t left = length / sizeof *values, written = 0;
    uint8_t *room;
    PyObject *coded = new_bytes(ccsds_most_bytes(&options, left) + SLACK, &room);
    if (!coded) return NULL;
    CcsdsWriter state = {0};
    for (size_t count; (count = MIN(left, at_a_time)); values += count, left -= count)
        written += ccsds_write(&options, &state, values, count, count == left, room + written);
    _PyBytes_Resize(&coded, written);
    return coded;
}

PyMethodDef coder_methods[] = {
    {"encode_cube", py_encode_cube, METH_VARARGS, NULL},
    {"decode_cube", py_decode_cube, METH_VARARGS, NULL},
    {"encode_ccsds", py_encode_ccsds, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
