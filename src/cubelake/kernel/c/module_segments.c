/* The Python binding of the series copy. */
#include "binding.h"
#include "segment.h"

static PyObject *py_survey(PyObject *module, PyObject *args) {
    HeldBatch held;
    Py_buffer scalings, cells;
    if (!PyArg_ParseTuple(args, BATCH_FORMAT "w*w*", BATCH_BUFFERS(held), &scalings, &cells))
        return NULL;
    Batch batch = batch_of(&held);
    Py_BEGIN_ALLOW_THREADS
    survey_fields(&batch, scalings.buf, cells.buf);
    Py_END_ALLOW_THREADS
    release_batch(&held);
    RELEASE(&scalings, &cells);
    Py_RETURN_NONE;
}

static PyObject *py_band_capacity(PyObject *module, PyObject *args) {
    Py_ssize_t steps, cells;
    if (!PyArg_ParseTuple(args, "nn", &steps, &cells)) return NULL;
    return PyLong_FromSize_t(band_capacity(steps, cells));
}

static PyObject *py_write_band(PyObject *module, PyObject *args) {
    HeldBatch held;
    Py_buffer bytes, entries, blocks;
    unsigned long long start, stop, offset;
    unsigned seed;
    if (!PyArg_ParseTuple(args, BATCH_FORMAT "KKIKw*w*w*", BATCH_BUFFERS(held), &start, &stop, &seed,
                          &offset, &bytes, &entries, &blocks))
        return NULL;
    Range range = {start, stop};
    Batch batch = batch_of(&held);
    batch.ranges = &range, batch.range_count = 1, batch.cells = stop - start;
    Band band = {seed, offset, bytes.buf, entries.buf, blocks.len ? blocks.buf : NULL};
    ExtractResult result;
    Py_BEGIN_ALLOW_THREADS
    result = write_band(&batch, &band);
    Py_END_ALLOW_THREADS
    release_batch(&held);
    RELEASE(&bytes, &entries, &blocks);
    return result == EXTRACTED ? PyLong_FromSize_t(band.length) : fail_extraction(result);
}

static PyObject *py_write_integers(PyObject *module, PyObject *args) {
    Py_buffer integers, bytes, entries;
    Py_ssize_t steps, cells;
    unsigned long long start, offset;
    unsigned seed;
    if (!PyArg_ParseTuple(args, "y*nnKIKw*w*", &integers, &steps, &cells, &start, &seed, &offset,
                          &bytes, &entries))
        return NULL;
    Band band = {seed, offset, bytes.buf, entries.buf};
    bool done;
    Py_BEGIN_ALLOW_THREADS
    done = write_integers(integers.buf, steps, cells, start / STRIP_CELLS, &band);
    Py_END_ALLOW_THREADS
    RELEASE(&integers, &bytes, &entries);
    return done ? PyLong_FromSize_t(band.length) : PyErr_NoMemory();
}

/* The slice borrows its scalings from the tuple, which the caller keeps alive. */
static bool parse_slice(PyObject *item, Slice *slice) {
    unsigned long long directory;
    const char *scalings;
    Py_ssize_t length, first, count, stride;
    if (!PyArg_ParseTuple(item, "(iIKy#)nnn", &slice->fd, &slice->seed, &directory, &scalings,
                          &length, &first, &count, &stride))
        return false;
    Py_ssize_t steps = length / sizeof(Scaling);
    if (first < 0 || first >= steps || count < 1 || stride < 1 ||
        count - 1 > (steps - 1 - first) / stride || steps > MOST_STEPS)
        return fail("a slice lies outside its segment");
    *slice = (Slice){slice->fd, slice->seed, directory, (const Scaling *)scalings,
                     steps,     first,       count,     stride};
    return true;
}

static PyObject *run_gather(Gather *gather) {
    PyObject *tile = new_bytes(gather_capacity(gather), &gather->tile);
    if (!tile) return NULL;
    bool done;
    Py_BEGIN_ALLOW_THREADS
    done = gather_slices(gather);
    Py_END_ALLOW_THREADS
    if (done)
        return Py_BuildValue("NnK", tile, (Py_ssize_t)gather->tile_length,
                             (unsigned long long)gather->read_bytes);
    Py_DECREF(tile);
    return PyErr_NoMemory();
}

static PyObject *py_gather(PyObject *module, PyObject *args) {
    PyObject *items, *answer = NULL;
    Py_buffer strips, statuses;
    Py_ssize_t cells;
    if (!PyArg_ParseTuple(args, "O!y*nw*", &PyTuple_Type, &items, &strips, &cells, &statuses))
        return NULL;
    size_t count = PyTuple_GET_SIZE(items), parsed = 0;
    Slice *slices = PyMem_New(Slice, count);
    if (!slices) PyErr_NoMemory();
    while (slices && parsed < count && parse_slice(PyTuple_GET_ITEM(items, parsed), slices + parsed))
        parsed++;
    if (slices && parsed == count)
        answer = run_gather(
            &(Gather){slices, count, strips.buf, strips.len / sizeof(Strip), cells, statuses.buf});
    PyMem_Free(slices);
    RELEASE(&strips, &statuses);
    return answer;
}

static PyObject *py_runs_are_intact(PyObject *module, PyObject *args) {
    unsigned seed;
    unsigned long long place;
    Py_buffer entries, bytes;
    if (!PyArg_ParseTuple(args, "IKy*y*", &seed, &place, &entries, &bytes)) return NULL;
    bool intact;
    Py_BEGIN_ALLOW_THREADS
    intact = runs_are_intact(seed, place, entries.buf, entries.len / sizeof(RunEntry), bytes.buf,
                             bytes.len);
    Py_END_ALLOW_THREADS
    RELEASE(&entries, &bytes);
    return PyBool_FromLong(intact);
}

PyMethodDef segment_methods[] = {
    {"survey", py_survey, METH_VARARGS, NULL},
    {"band_capacity", py_band_capacity, METH_VARARGS, NULL},
    {"write_band", py_write_band, METH_VARARGS, NULL},
    {"write_integers", py_write_integers, METH_VARARGS, NULL},
    {"gather", py_gather, METH_VARARGS, NULL},
    {"runs_are_intact", py_runs_are_intact, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
