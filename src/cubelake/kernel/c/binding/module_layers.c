/* The Python binding for writing sheets of cubes. kernel/layers.py checks the buffers' sizes. */
#include "binding.h"
#include "common/crc32c.h"
#include "cubes/layer_write.h"

#define WORTH_RELEASING (256 << 10) /* bytes, from which other threads get the GIL meanwhile */

/* The first arguments of a call on a layer: its cells, rows, stride, integers and presence. */
typedef struct {
    long long start, stop;
    Py_ssize_t rows, stride;
    Py_buffer integers, present;
} HeldLayer;

#define LAYER_FORMAT "(LLnnw*w*)"
#define LAYER_FIELDS(held) \
    &held.start, &held.stop, &held.rows, &held.stride, &held.integers, &held.present

static Layer layer_of(const HeldLayer *held) {
    return (Layer){{held->start, held->stop}, held->rows, held->stride, held->integers.buf,
                   held->present.buf};
}

static PyObject *py_read_layer(PyObject *module, PyObject *args) {
    HeldLayer held;
    HeldBatch fields;
    Py_buffer windows;
    if (!PyArg_ParseTuple(args, LAYER_FORMAT BATCH_FORMAT "w*", LAYER_FIELDS(held),
                          BATCH_BUFFERS(fields), &windows))
        return NULL;
    Layer layer = layer_of(&held);
    Batch batch = batch_of(&fields);
    batch.windows = windows.len ? windows.buf : NULL;
    bool read;
    Py_BEGIN_ALLOW_THREADS
    read = read_layer(&batch, &layer);
    Py_END_ALLOW_THREADS
    release_batch(&fields);
    RELEASE(&held.integers, &held.present, &windows);
    return read ? Py_NewRef(Py_None) : PyErr_NoMemory();
}

static PyObject *py_sum_layer(PyObject *module, PyObject *args) {
    HeldLayer held;
    Py_buffer sums, greatest;
    if (!PyArg_ParseTuple(args, LAYER_FORMAT "w*w*", LAYER_FIELDS(held), &sums, &greatest))
        return NULL;
    Layer layer = layer_of(&held);
    Py_BEGIN_ALLOW_THREADS
    sum_layer(&layer, sums.buf, greatest.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&held.integers, &held.present, &sums, &greatest);
    Py_RETURN_NONE;
}

static PyObject *py_encode_layer(PyObject *module, PyObject *args) {
    HeldLayer held;
    Py_buffer sheet_bytes, table, lengths;
    long long first;
    Growing *room;
    PyObject *take, *cubes = NULL;
    if (!PyArg_ParseTuple(args, LAYER_FORMAT "y*y*Lw*O&O", LAYER_FIELDS(held), &sheet_bytes, &table,
                          &first, &lengths, workspace_in, &room, &take))
        return NULL;
    const Sheet *sheet = sheet_bytes.buf;
    const TileMap map = tile_map(sheet->tile_order, sheet->cells, table.buf);
    const Range tiles = {first, first + lengths.len / sizeof(uint16_t)};
    Layer layer = layer_of(&held);
    bool made;
    Py_BEGIN_ALLOW_THREADS
    made = encode_layer(&map, tiles, &layer, room, lengths.buf);
    Py_END_ALLOW_THREADS
    Py_buffer out;
    cubes = made ? PyObject_CallFunction(take, "n", (Py_ssize_t)room->length) : PyErr_NoMemory();
    if (cubes && PyObject_GetBuffer(cubes, &out, PyBUF_WRITABLE) == 0) {
        memcpy(out.buf, room->at, room->length);
        PyBuffer_Release(&out);
    } else {
        Py_CLEAR(cubes);
    }
    RELEASE(&held.integers, &held.present, &sheet_bytes, &table, &lengths);
    return cubes;
}

static PyObject *py_write_cube_chunks(PyObject *module, PyObject *args) {
    Py_buffer sheet, run_ends, layers, out;
    unsigned seed;
    Py_ssize_t first, pieces;
    if (!PyArg_ParseTuple(args, "y*Innw*w*w*", &sheet, &seed, &first, &pieces, &run_ends, &layers,
                          &out))
        return NULL;
    Py_BEGIN_ALLOW_THREADS
    write_cube_chunks(sheet.buf, seed, (Range){first, first + pieces}, layers.buf, run_ends.buf,
                      out.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&sheet, &run_ends, &layers, &out);
    Py_RETURN_NONE;
}

static PyObject *py_find_cubes(PyObject *module, PyObject *args) {
    Py_buffer sheet, chunks, places;
    unsigned seed;
    Py_ssize_t first, pieces, start, stop;
    if (!PyArg_ParseTuple(args, "y*Inny*nny*", &sheet, &seed, &first, &pieces, &chunks, &start,
                          &stop, &places))
        return NULL;
    bool sound;
    Py_BEGIN_ALLOW_THREADS
    sound = find_cubes(sheet.buf, seed, (Range){first, first + pieces}, chunks.buf,
                       (Range){start, stop}, places.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&sheet, &chunks, &places);
    return PyBool_FromLong(sound);
}

static PyObject *py_copy_cubes(PyObject *module, PyObject *args) {
    Py_buffer sheet, cubes, lengths, chunks;
    unsigned seed;
    Py_ssize_t first, pieces;
    if (!PyArg_ParseTuple(args, "y*Inny*y*y*", &sheet, &seed, &first, &pieces, &cubes, &lengths,
                          &chunks))
        return NULL;
    bool fits;
    Py_BEGIN_ALLOW_THREADS
    fits = copy_cubes(sheet.buf, seed, (Range){first, first + pieces}, cubes.buf, lengths.buf,
                      chunks.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&sheet, &cubes, &lengths, &chunks);
    return PyBool_FromLong(fits);
}

static PyObject *py_block_checksums(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t block;
    if (!PyArg_ParseTuple(args, "y*n", &data, &block)) return NULL;
    uint8_t *out = NULL;
    PyObject *checksums = new_bytes(divide_up(data.len, block) * sizeof(uint32_t), &out);
    PyThreadState *state = data.len >= WORTH_RELEASING ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t at = 0; checksums && at < data.len; at += block) {
        const uint32_t sum = crc32c(UINT32_MAX, (char *)data.buf + at, MIN(block, data.len - at));
        out = append(out, &sum, sizeof sum);
    }
    if (state) PyEval_RestoreThread(state);
    RELEASE(&data);
    return checksums;
}

PyMethodDef layer_methods[] = {
    {"block_checksums", py_block_checksums, METH_VARARGS, NULL},
    {"copy_cubes", py_copy_cubes, METH_VARARGS, NULL},
    {"find_cubes", py_find_cubes, METH_VARARGS, NULL},
    {"read_layer", py_read_layer, METH_VARARGS, NULL},
    {"sum_layer", py_sum_layer, METH_VARARGS, NULL},
    {"encode_layer", py_encode_layer, METH_VARARGS, NULL},
    {"write_cube_chunks", py_write_cube_chunks, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
