/* The cube coder and the CCSDS encoder by themselves, for tests. Sheets call them from C. */
#include "binding.h"
#include "common/ccsds_write.h"
#include "cubes/cube_coders.h"

/* NULL if the processor lacks that instruction set. */
static const CubeCoder *coder_named(const char *name) {
#ifdef X86_DISPATCH
    if (!strcmp(name, "avx512") && has_wide()) return &cube_coder_avx512;
    if (!strcmp(name, "avx2") && has_avx2()) return &cube_coder_avx2;
#endif
    return strcmp(name, "portable") ? NULL : &cube_coder_portable;
}

static PyObject *py_has_coder(PyObject *module, PyObject *args) {
    const char *name;
    if (!PyArg_ParseTuple(args, "s", &name)) return NULL;
    return PyBool_FromLong(coder_named(name) != NULL);
}

static PyObject *py_encode_cube(PyObject *module, PyObject *args) {
    const char *bytes, *name;
    Py_ssize_t length;
    CubeShape shape;
    if (!PyArg_ParseTuple(args, "y#(bII)s", &bytes, &length, &shape.width, &shape.cells,
                          &shape.steps, &name))
        return NULL;
    Cube cube;
    if (!coder_named(name)) return fail("this processor lacks that instruction set");
    if (length != sizeof cube) return fail("a cube has 32 by 32 values and 32 masks");
    memcpy(&cube, bytes, sizeof cube);
    uint8_t coded[CUBE_MOST_BYTES + SLACK];
    return PyBytes_FromStringAndSize((char *)coded, coder_named(name)->encode(&cube, shape, coded));
}

/* With exactly SLACK, so that a sanitizer sees a read beyond. */
static uint8_t *padded(const char *bytes, size_t length) {
    uint8_t *copy = malloc(length + SLACK);
    if (copy) memset(append(copy, bytes, length), 0xA5, SLACK);
    return copy;
}

static PyObject *py_decode_cube(PyObject *module, PyObject *args) {
    const char *bytes, *name;
    Py_ssize_t length;
    CubeShape shape;
    unsigned cells_needed;
    if (!PyArg_ParseTuple(args, "y#(bII)Is", &bytes, &length, &shape.width, &shape.cells,
                          &shape.steps, &cells_needed, &name))
        return NULL;
    if (!coder_named(name)) return fail("this processor lacks that instruction set");
    uint8_t *coded = padded(bytes, length);
    if (!coded) return PyErr_NoMemory();
    Cube cube = {0};
    bool valid = coder_named(name)->decode(coded, length, shape, cells_needed, &cube);
    free(coded);
    if (!valid) return fail("the cube is damaged or cut short");
    return PyBytes_FromStringAndSize((char *)&cube, sizeof cube);
}

/* None for a cube that the quick way leaves to the general one. */
static PyObject *py_decode_narrow_cube(PyObject *module, PyObject *args) {
    const char *bytes;
    Py_ssize_t length;
    CubeShape shape;
    unsigned cells_needed;
    if (!PyArg_ParseTuple(args, "y#(bII)I", &bytes, &length, &shape.width, &shape.cells,
                          &shape.steps, &cells_needed))
        return NULL;
    if (!coder_named("avx512")) return fail("this processor lacks that instruction set");
    uint8_t *coded = padded(bytes, length);
    if (!coded) return PyErr_NoMemory();
    NarrowCube cube = {0};
    bool done = coder_named("avx512")->decode_narrow(coded, length, shape, cells_needed, &cube);
    free(coded);
    return done ? PyBytes_FromStringAndSize((char *)&cube, sizeof cube) : Py_NewRef(Py_None);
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
    {"has_coder", py_has_coder, METH_VARARGS, NULL},
    {"encode_cube", py_encode_cube, METH_VARARGS, NULL},
    {"decode_narrow_cube", py_decode_narrow_cube, METH_VARARGS, NULL},
    {"decode_cube", py_decode_cube, METH_VARARGS, NULL},
    {"encode_ccsds", py_encode_ccsds, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
