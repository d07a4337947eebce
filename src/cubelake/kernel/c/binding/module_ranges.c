/* Reads ranges of shards for an event loop, which must wait for no disk. */
#include "binding.h"
#include "common/direct.h"
#include "sheets/sheet_read.h"

typedef struct {
    int64_t stripe, offset, length;
} ShardRange;

typedef struct {
    DirectRoom *room;
    Py_buffer out;
    size_t count; /* of the ranges that the page cache lacked */
    FileRange ranges[MOST_DIRECT_READS];
    const uint8_t *found[MOST_DIRECT_READS];
    uint8_t *to[MOST_DIRECT_READS];
} Begun;

static void free_begun(Begun *begun) {
    leave_room(&begun->room);
    PyBuffer_Release(&begun->out);
    PyMem_Free(begun);
}

static void release_begun(PyObject *capsule) {
    free_begun(PyCapsule_GetPointer(capsule, "ranges"));
}

static bool begin(Begun *begun, PyObject *handles, const ShardRange *ranges, int bell) {
    uint8_t *to = begun->out.buf, *end = to + begun->out.len;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(handles); to += ranges[i++].length) {
        const SealedVolume *held = PyCapsule_GetPointer(PyList_GET_ITEM(handles, i), NULL);
        const int64_t length = ranges[i].length;
        if (!held) return PyErr_Clear(), false;
        if (length <= 0 || length > end - to || ranges[i].offset < 0 ||
            ranges[i].offset > held->shard_length - length)
            return false;
        const int64_t offset = held->offset + ranges[i].offset;
        if (held->in_memory ? read_now(held->fd, offset, length, to)
                            : is_cached(held->fd, offset + length / 2) &&
                                  read_cached(held->fd, offset, length, to))
            continue;
        begun->to[begun->count] = to;
        begun->ranges[begun->count++] =
            (FileRange){direct_fd(held->fd, held->direct_fd), offset, length};
    }
    return to == end && (!begun->count || begin_past_cache(&begun->room, begun->ranges,
                                                           begun->count, bell, begun->found));
}

/* True if `out` is filled, False if it will not be, or else a capsule for the next two. */
static PyObject *py_begin_ranges(PyObject *module, PyObject *args) {
    PyObject *handles;
    Py_buffer ranges;
    int bell;
    Begun *begun = PyMem_Malloc(sizeof *begun);
    if (!begun) return PyErr_NoMemory();
    if (!PyArg_ParseTuple(args, "O!y*w*i", &PyList_Type, &handles, &ranges, &begun->out, &bell))
        return PyMem_Free(begun), NULL;
    begun->room = NULL, begun->count = 0;
    const size_t count = PyList_GET_SIZE(handles);
    const bool is_begun = bell && count <= MOST_DIRECT_READS &&
                          count == ranges.len / sizeof(ShardRange) &&
                          begin(begun, handles, ranges.buf, bell);
    PyObject *outcome = is_begun && begun->count ? PyCapsule_New(begun, "ranges", release_begun)
                                                 : PyBool_FromLong(is_begun);
    if (!outcome || !PyCapsule_CheckExact(outcome)) free_begun(begun);
    RELEASE(&ranges);
    return outcome;
}

static PyObject *py_ranges_are_read(PyObject *module, PyObject *capsule) {
    Begun *begun = PyCapsule_GetPointer(capsule, "ranges");
    return begun ? PyBool_FromLong(!begun->room || is_settled(begun->room)) : NULL;
}

/* Whether `out` is now filled. */
static PyObject *py_finish_ranges(PyObject *module, PyObject *capsule) {
    Begun *begun = PyCapsule_GetPointer(capsule, "ranges");
    if (!begun) return NULL;
    const bool is_whole = begun->room && is_settled(begun->room) && !has_failed(begun->room);
    for (size_t i = 0; is_whole && i < begun->count; i++)
        memcpy(begun->to[i], begun->found[i], begun->ranges[i].length);
    leave_room(&begun->room);
    return PyBool_FromLong(is_whole);
}

PyMethodDef range_methods[] = {
    {"begin_ranges", py_begin_ranges, METH_VARARGS, NULL},
    {"ranges_are_read", py_ranges_are_read, METH_O, NULL},
    {"finish_ranges", py_finish_ranges, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};
