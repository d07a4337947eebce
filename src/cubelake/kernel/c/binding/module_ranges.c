/* Reads some ranges of quick disks' shards, out of turn. It fills no page cache. */
#include "binding.h"
#include "common/direct.h"
#include "sheets/sheet_read.h"

typedef struct {
    int64_t stripe, offset, length;
} ShardRange;

typedef struct {
    PyObject *handles;
    Py_buffer ranges, out;
    const SealedVolume *held[MOST_DIRECT_READS];
    size_t count;
    bool is_whole;
} Lending;

static void read_lent(Lending *own) {
    const ShardRange *ranges = own->ranges.buf;
    FileRange cold[MOST_DIRECT_READS];
    const uint8_t *found[MOST_DIRECT_READS];
    uint8_t *to = own->out.buf, *places[MOST_DIRECT_READS];
    size_t count = 0;
    for (size_t i = 0; i < own->count; to += ranges[i++].length) {
        const SealedVolume *held = own->held[i];
        const int64_t offset = held->offset + ranges[i].offset, length = ranges[i].length;
        if (held->in_memory || disk_turns.hides_cache
                ? read_now(held->fd, offset, length, to)
                : is_cached(held->fd, offset + length / 2) &&
                      read_cached(held->fd, offset, length, to))
            continue;
        places[count] = to;
        cold[count++] = (FileRange){direct_fd(held->fd, held->direct_fd), offset, length};
    }
    DirectRoom *room = NULL;
    own->is_whole = true;
    for (size_t i = 0, stop = 0; own->is_whole && i < count; i++) {
        if (i == stop) stop += read_past_cache(&room, cold + i, count - i, found + i);
        if ((own->is_whole = found[i])) memcpy(places[i], found[i], cold[i].length);
    }
    leave_room(&room);
}

static bool find_shards(Lending *own) {
    const ShardRange *range = own->ranges.buf;
    Py_ssize_t left = own->out.len;
    own->count = PyTuple_GET_SIZE(own->handles);
    if (own->count > MOST_DIRECT_READS || own->count != own->ranges.len / sizeof *range)
        return false;
    for (size_t i = 0; i < own->count; left -= range[i++].length) {
        own->held[i] = PyCapsule_GetPointer(PyTuple_GET_ITEM(own->handles, i), NULL);
        if (!own->held[i] || range[i].length <= 0 || range[i].offset < 0 ||
            range[i].offset > own->held[i]->shard_length - range[i].length)
            return false;
    }
    return !left;
}

/* Whether `out` is filled. */
static PyObject *py_read_shards(PyObject *module, PyObject *args) {
    Lending own = {0};
    if (!PyArg_ParseTuple(args, "O!y*w*", &PyTuple_Type, &own.handles, &own.ranges, &own.out))
        return NULL;
    if (find_shards(&own)) {
        DiskUse use = {0};
        Py_BEGIN_ALLOW_THREADS
        out_of_turn = &use;
        read_lent(&own);
        out_of_turn = NULL;
        Py_END_ALLOW_THREADS
    }
    RELEASE(&own.ranges, &own.out);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(own.is_whole);
}

PyMethodDef range_methods[] = {
    {"read_shards", py_read_shards, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
