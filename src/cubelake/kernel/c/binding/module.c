/* The Python binding. The package's Python files check arguments and word the errors. */
#include "binding.h"
#include "fields/build.h"
#include "common/crc32c.h"
#include "sums/sums.h"

/* Under contention, getting the GIL back takes longer than indexing a message of this size. */
#define SMALL_MESSAGE (16 << 10)
#define QUICK_CHECKSUM (256 << 10) /* or than a checksum of this size */

static PyThreadState *release_gil_if(bool worthwhile) {
    return worthwhile ? PyEval_SaveThread() : NULL;
}

static void regain_gil(PyThreadState *state) {
    if (state) PyEval_RestoreThread(state);
}

static PyObject *index_of(Layout *layout, const Py_buffer *message) {
    PyThreadState *state = release_gil_if(message->len > QUICK_CHECKSUM);
    plan_index(layout, message->buf, message->len);
    regain_gil(state);
    uint8_t *bytes;
    PyObject *index = new_bytes(layout->length, &bytes);
    if (!index) return NULL;
    state = release_gil_if(message->len > SMALL_MESSAGE || layout->header.cells > SMALL_MESSAGE);
    BuildResult result = build_index(layout, message->buf, bytes);
    regain_gil(state);
    if (result == BUILT) return index;
    Py_DECREF(index);
    if (result == BUILD_NO_MEMORY) return PyErr_NoMemory();
    return fail(result == BITMAP_DISAGREES ? "the bitmap disagrees with the count of packed values"
                                           : "the CCSDS data are corrupt or cut short");
}

static PyObject *py_build_index(PyObject *module, PyObject *args) {
    Py_buffer message;
    unsigned char kind, bits, flags;
    unsigned short block_size, interval;
    unsigned cells, count, spacing;
    double reference;
    short binary_scale, decimal_scale;
    unsigned long long data_offset, data_length, bitmap_offset;
    if (!PyArg_ParseTuple(args, "y*bbbHHIIdhhIKKK", &message, &kind, &bits, &flags, &block_size,
                          &interval, &cells, &count, &reference, &binary_scale, &decimal_scale,
                          &spacing, &data_offset, &data_length, &bitmap_offset))
        return NULL;
    Layout layout = {.header = {INDEX_VERSION, kind, bits, flags, block_size, interval, cells,
                                count, reference, binary_scale, decimal_scale, spacing,
                                data_offset, data_length, bitmap_offset}};
    PyObject *index = index_of(&layout, &message);
    PyBuffer_Release(&message);
    return index;
}

static PyObject *py_seal(PyObject *module, PyObject *args) {
    Py_buffer index;
    if (!PyArg_ParseTuple(args, "y*", &index)) return NULL;
    PyObject *seal = (size_t)index.len < sizeof(IndexHeader)
                         ? fail("the index is shorter than its header")
                         : PyLong_FromUnsignedLong(index_seal(index.buf));
    PyBuffer_Release(&index);
    return seal;
}

static PyObject *py_extract(PyObject *module, PyObject *args) {
    HeldBatch held;
    Py_buffer ranges;
    Py_ssize_t cells;
    int words, in_turns;
    if (!PyArg_ParseTuple(args, BATCH_FORMAT "y*npp", BATCH_BUFFERS(held), &ranges, &cells, &words,
                          &in_turns))
        return NULL;
    Batch batch = batch_of(&held);
    batch.ranges = ranges.buf, batch.range_count = ranges.len / sizeof(Range);
    batch.cells = cells, batch.words = words;
    PyObject *tile = new_bytes(tile_capacity(batch.fields, cells), &batch.tile), *outcome = NULL;
    if (tile) {
        ExtractResult result;
        DiskUse use = {0};
        Py_BEGIN_ALLOW_THREADS
        out_of_turn = in_turns ? NULL : &use;
        result = extract_batch(&batch);
        out_of_turn = NULL;
        Py_END_ALLOW_THREADS
        if (result != EXTRACTED)
            fail_extraction(result);
        else if (!_PyBytes_Resize(&tile, batch.tile_length))
            outcome = Py_BuildValue("OKKd", tile, (unsigned long long)batch.read_bytes, use.reads,
                                    use.seconds);
    }
    Py_XDECREF(tile);
    release_batch(&held);
    PyBuffer_Release(&ranges);
    return outcome;
}

static PyObject *py_decode_tile(PyObject *module, PyObject *args) {
    Py_buffer tile, out, spans;
    Py_ssize_t rows, stride, start, stop;
    if (!PyArg_ParseTuple(args, "y*w*nnnny*", &tile, &out, &rows, &stride, &start, &stop, &spans))
        return NULL;
    Matrix matrix = {(double *)out.buf + start, rows, stop - start, stride};
    DecodeResult result;
    Py_BEGIN_ALLOW_THREADS
    result = tile_decode(tile.buf, tile.len, &matrix, spans.buf, spans.len / sizeof(Span));
    Py_END_ALLOW_THREADS
    RELEASE(&tile, &out, &spans);
    switch (result) {
    case DECODED: Py_RETURN_NONE;
    case DECODE_NO_MEMORY: return PyErr_NoMemory();
    case UNKNOWN_ENCODING: return fail("its encoding is unknown to this version");
    case SHAPE_DISAGREES: return fail("its rows and cells do not fit their place in the answer");
    default: return fail("it is damaged or cut short");
    }
}

static PyObject *py_region_sums(PyObject *module, PyObject *args) {
    Py_buffer values, columns, weights, bounds, scratch, totals, areas, hard;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*ny*y*y*w*w*w*w*", &values, &width, &columns, &weights, &bounds,
                          &scratch, &totals, &areas, &hard))
        return NULL;
    Entries entries = {columns.len ? columns.buf : NULL, weights.buf, bounds.buf,
                       bounds.len / sizeof(int64_t) - 1};
    Py_BEGIN_ALLOW_THREADS
    region_sums(values.buf, hard.len, width, &entries, scratch.buf, totals.buf, areas.buf,
                hard.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&values, &columns, &weights, &bounds, &scratch, &totals, &areas, &hard);
    Py_RETURN_NONE;
}

static PyObject *py_group_sums(PyObject *module, PyObject *args) {
    Py_buffer values, bounds, out;
    Py_ssize_t width;
    int squares;
    if (!PyArg_ParseTuple(args, "y*ny*pw*", &values, &width, &bounds, &squares, &out)) return NULL;
    bool exact;
    Py_BEGIN_ALLOW_THREADS
    exact = group_sums(values.buf, width, bounds.buf, bounds.len / sizeof(int64_t) - 1, squares,
                     out.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&values, &bounds, &out);
    return PyBool_FromLong(exact);
}

static PyObject *py_term_sums(PyObject *module, PyObject *args) {
    Py_buffer values, rows, factors, bounds, out;
    Py_ssize_t width;
    Terms terms;
    int rounded;
    if (!PyArg_ParseTuple(args, "y*ny*y*ddy*pw*", &values, &width, &rows, &factors, &terms.side,
                          &terms.limit, &bounds, &rounded, &out))
        return NULL;
    terms.rows = rows.buf, terms.factors = factors.buf;
    bool exact;
    Py_BEGIN_ALLOW_THREADS
    exact = term_sums(values.buf, width, &terms, bounds.buf, bounds.len / sizeof(int64_t) - 1,
                      rounded, out.buf);
    Py_END_ALLOW_THREADS
    RELEASE(&values, &rows, &factors, &bounds, &out);
    return PyBool_FromLong(exact);
}

static PyObject *py_series_tile(PyObject *module, PyObject *args) {
    Py_buffer floats;
    TileHeader header;
    uint8_t *room;
    if (!PyArg_ParseTuple(args, "y*", &floats)) return NULL;
    memcpy(&header, floats.buf, sizeof header);
    PyObject *tile = new_bytes(series_capacity(&header), &room);
    if (tile) {
        PyThreadState *state = release_gil_if(floats.len > QUICK_CHECKSUM);
        size_t length = write_series(floats.buf, room);
        regain_gil(state);
        _PyBytes_Resize(&tile, length);
    }
    PyBuffer_Release(&floats);
    return tile;
}

static PyObject *bytes_of(Growing array) { return PyBytes_FromStringAndSize(array.at, array.length); }

/* Of a tuple of pairs: a tile, and its spans. Gives a Joined as bytes, or None. */
static PyObject *py_join_tiles(PyObject *module, PyObject *args) {
    PyObject *pairs, *outcome = NULL;
    Py_ssize_t most;
    if (!PyArg_ParseTuple(args, "O!n", &PyTuple_Type, &pairs, &most)) return NULL;
    size_t count = PyTuple_GET_SIZE(pairs), held = 0;
    Py_buffer *buffers = PyMem_New(Py_buffer, 2 * count);
    PlacedTile *tiles = PyMem_New(PlacedTile, count);
    if (!buffers || !tiles) PyErr_NoMemory();
    for (Py_buffer *own = buffers; !PyErr_Occurred() && held < count; own += 2)
        if (PyArg_ParseTuple(PyTuple_GET_ITEM(pairs, held), "y*y*", own, own + 1))
            tiles[held++] = (PlacedTile){own->buf, own->len, own[1].buf, own[1].len / sizeof(Span)};
    if (!PyErr_Occurred()) {
        Joined joined = {0};
        bool is_whole = join_tiles(tiles, count, most, &joined);
        outcome = !is_whole ? Py_NewRef(Py_None)
                            : Py_BuildValue("NNN", bytes_of(joined.copied),
                                            bytes_of(joined.excerpts), bytes_of(joined.spans));
        free(joined.copied.at), free(joined.excerpts.at), free(joined.spans.at);
    }
    while (held--) RELEASE(buffers + 2 * held, buffers + 2 * held + 1);
    PyMem_Free(buffers), PyMem_Free(tiles);
    return outcome;
}

static PyMethodDef methods[] = {
    {"join_tiles", py_join_tiles, METH_VARARGS, NULL},
    {"series_tile", py_series_tile, METH_VARARGS, NULL},
    {"build_index", py_build_index, METH_VARARGS, NULL},
    {"seal", py_seal, METH_VARARGS, NULL},
    {"extract", py_extract, METH_VARARGS, NULL},
    {"decode_tile", py_decode_tile, METH_VARARGS, NULL},
    {"group_sums", py_group_sums, METH_VARARGS, NULL},
    {"term_sums", py_term_sums, METH_VARARGS, NULL},
    {"region_sums", py_region_sums, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    crc32c_init();
    ccsds_init();
    strips_init();
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddFunctions(module, sheet_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, coder_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, layer_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, disk_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, range_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, tls_methods) < 0) Py_CLEAR(module);
    if (module && PyModule_AddFunctions(module, slice_methods) < 0) Py_CLEAR(module);
    return module;
}
