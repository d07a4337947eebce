/* Passes over tables of slices. Each would take NumPy a dozen calls, which cost a gateway with cold
 * caches more than the work does: see journal/cost-of-a-point.md. */
#include "binding.h"

/* Rows of model/slices.py, catalog/state/extents.py and catalog/state/whereabouts.py. */
typedef struct {
    int64_t volume, column, position, count, stride, row;
} Slice;

typedef struct {
    int64_t first, length, spacing, volume, column, at;
} TrackExtent;

typedef struct {
    int64_t stripe;
    double field_bytes;
    int32_t slot, shift;
    int64_t onward;
} Facts;

#define ROWS_IN(buffer, Type) ((size_t)(buffer).len / sizeof(Type))

/* The first of these ascending numbers that is not less. It is mostly at or just after `last`. */
static size_t place_of(const int64_t *numbers, size_t count, int64_t number, size_t last) {
    for (size_t at = last; at < count && at < last + 4; at++)
        if (numbers[at] == number) return at;
    size_t low = 0;
    for (size_t high = count; low < high;) {
        const size_t middle = low + (high - low) / 2;
        if (numbers[middle] < number)
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

static PyObject *new_slices(size_t count, Slice **room) {
    PyObject *slices = PyByteArray_FromStringAndSize(NULL, count * sizeof(Slice));
    if (slices) *room = (Slice *)PyByteArray_AS_STRING(slices);
    return slices;
}

static PyObject *py_slices_of_extents(PyObject *module, PyObject *args) {
    PyObject *takers;
    if (!PyArg_ParseTuple(args, "O!", &PyTuple_Type, &takers)) return NULL;
    Growing slices = {0};
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(takers) && !PyErr_Occurred(); i++) {
        const char *extents;
        Py_ssize_t length;
        long long column, row;
        if (!PyArg_Parse(PyTuple_GET_ITEM(takers, i), "(y#LL)", &extents, &length, &column, &row))
            break;
        const size_t count = length / sizeof(TrackExtent);
        Slice *to = room_in(&slices, count * sizeof *to);
        if (!to) PyErr_NoMemory();
        for (size_t n = 0; to && n < count; n++) {
            TrackExtent one;
            memcpy(&one, extents + n * sizeof one, sizeof one);
            to[n] = (Slice){one.volume, one.column + column, one.at, one.length, one.spacing, row};
            row += one.length, slices.length += sizeof *to;
        }
    }
    PyObject *made =
        PyErr_Occurred() ? NULL : PyByteArray_FromStringAndSize(slices.at, slices.length);
    free(slices.at);
    return made;
}

static PyObject *py_move_slices(PyObject *module, PyObject *args) {
    Py_buffer given, known, table;
    if (!PyArg_ParseTuple(args, "y*y*y*", &given, &known, &table)) return NULL;
    const int64_t *numbers = known.buf;
    const Facts *facts = table.buf;
    const size_t count = MIN(ROWS_IN(known, int64_t), ROWS_IN(table, Facts));
    Slice *to = NULL;
    PyObject *moved = new_slices(ROWS_IN(given, Slice), &to);
    for (size_t i = 0, at = 0; moved && i < ROWS_IN(given, Slice); i++) {
        to[i] = ((const Slice *)given.buf)[i];
        at = place_of(numbers, count, to[i].volume, at);
        if (at < count && numbers[at] == to[i].volume)
            to[i].volume += facts[at].onward, to[i].position += facts[at].shift;
    }
    RELEASE(&given, &known, &table);
    return moved;
}

static PyObject *py_weigh_slices(PyObject *module, PyObject *args) {
    Py_buffer given, known, table;
    if (!PyArg_ParseTuple(args, "y*y*y*", &given, &known, &table)) return NULL;
    const int64_t *numbers = known.buf;
    const Slice *slices = given.buf;
    const size_t count = MIN(ROWS_IN(known, int64_t), ROWS_IN(table, Facts));
    double bytes = 0;
    for (size_t i = 0, at = 0; i < ROWS_IN(given, Slice); i++) {
        at = place_of(numbers, count, slices[i].volume, at);
        if (at < count && numbers[at] == slices[i].volume)
            bytes += ((const Facts *)table.buf)[at].field_bytes * slices[i].count;
    }
    RELEASE(&given, &known, &table);
    return PyFloat_FromDouble(bytes);
}

typedef struct {
    int64_t volume, fields;
} Tally;

static int compare_tallies(const void *a, const void *b) {
    const Tally *one = a, *other = b;
    return (one->volume > other->volume) - (one->volume < other->volume);
}

/* Adds it to the last of `count` if that is of its volume. Returns how many there then are. */
static size_t add_tally(Tally *tallies, size_t count, Tally more) {
    if (!count || tallies[count - 1].volume != more.volume) return tallies[count] = more, count + 1;
    return tallies[count - 1].fields += more.fields, count;
}

static PyObject *py_count_fields(PyObject *module, PyObject *args) {
    Py_buffer given;
    if (!PyArg_ParseTuple(args, "y*", &given)) return NULL;
    const Slice *slices = given.buf;
    Tally *tallies = PyMem_Malloc(ROWS_IN(given, Slice) * sizeof *tallies);
    PyObject *fields = tallies ? PyDict_New() : PyErr_NoMemory();
    size_t runs = 0, volumes = 0;
    for (size_t i = 0; fields && i < ROWS_IN(given, Slice); i++)
        runs = add_tally(tallies, runs, (Tally){slices[i].volume, slices[i].count});
    if (runs) qsort(tallies, runs, sizeof *tallies, compare_tallies);
    for (size_t i = 0; i < runs; i++) volumes = add_tally(tallies, volumes, tallies[i]);
    for (size_t i = 0; fields && i < volumes; i++) {
        PyObject *volume = PyLong_FromLongLong(tallies[i].volume);
        PyObject *count = PyLong_FromLongLong(tallies[i].fields);
        if (!volume || !count || PyDict_SetItem(fields, volume, count) < 0) Py_CLEAR(fields);
        Py_XDECREF(volume);
        Py_XDECREF(count);
    }
    PyMem_Free(tallies);
    PyBuffer_Release(&given);
    return fields;
}

/* The place of each slice's share, by a dict of volumes. False after an error. */
static bool find_shares(const Slice *slices, size_t count, PyObject *places, size_t shares,
                        size_t *found) {
    for (size_t i = 0; i < count; i++) {
        if (i && slices[i].volume == slices[i - 1].volume) {
            found[i] = found[i - 1];
            continue;
        }
        PyObject *volume = PyLong_FromLongLong(slices[i].volume);
        PyObject *place = volume ? PyDict_GetItemWithError(places, volume) : NULL;
        Py_XDECREF(volume);
        if ((found[i] = place ? PyLong_AsSize_t(place) : SIZE_MAX) >= shares)
            return fail("a slice's volume is in no share");
    }
    return true;
}

/* Gives these slices the numbers that a dict has for their volumes. False after an error. */
static bool renumber(Slice *slices, size_t count, PyObject *numbers) {
    int64_t old = 0, new = 0;
    for (size_t i = 0; i < count; i++) {
        if (!i || slices[i].volume != old) {
            PyObject *volume = PyLong_FromLongLong(old = slices[i].volume);
            PyObject *number = volume ? PyDict_GetItemWithError(numbers, volume) : NULL;
            Py_XDECREF(volume);
            new = number ? PyLong_AsLongLong(number) : old;
            if (PyErr_Occurred()) return false;
        }
        slices[i].volume = new;
    }
    return true;
}

static PyObject *py_deal_slices(PyObject *module, PyObject *args) {
    Py_buffer given;
    PyObject *places, *numbers;
    unsigned shares;
    if (!PyArg_ParseTuple(args, "y*O!IO!", &given, &PyDict_Type, &places, &shares, &PyDict_Type,
                          &numbers))
        return NULL;
    const Slice *slices = given.buf;
    const size_t count = ROWS_IN(given, Slice);
    size_t *found = PyMem_Calloc(count + shares, sizeof *found);
    Slice **ends = PyMem_Calloc(shares, sizeof *ends);
    PyObject *dealt = found && ends ? PyList_New(shares) : PyErr_NoMemory();
    if (dealt && !find_shares(slices, count, places, shares, found)) Py_CLEAR(dealt);
    size_t *sizes = dealt ? found + count : NULL;
    for (size_t i = 0; dealt && i < count; i++) sizes[found[i]]++;
    for (size_t n = 0; dealt && n < shares; n++) {
        PyObject *own = new_slices(sizes[n], ends + n);
        PyList_SET_ITEM(dealt, n, own);
        if (!own) Py_CLEAR(dealt);
    }
    for (size_t i = 0; dealt && i < count; i++) *ends[found[i]]++ = slices[i];
    for (size_t n = 0; dealt && PyDict_Size(numbers) && n < shares; n++)
        if (!renumber(ends[n] - sizes[n], sizes[n], numbers)) Py_CLEAR(dealt);
    PyMem_Free(found), PyMem_Free(ends);
    PyBuffer_Release(&given);
    return dealt;
}

PyMethodDef slice_methods[] = {
    {"slices_of_extents", py_slices_of_extents, METH_VARARGS, NULL},
    {"move_slices", py_move_slices, METH_VARARGS, NULL},
    {"weigh_slices", py_weigh_slices, METH_VARARGS, NULL},
    {"count_fields", py_count_fields, METH_VARARGS, NULL},
    {"deal_slices", py_deal_slices, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
