/* What the files of the Python binding share. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "fields/extract.h"

extern PyMethodDef coder_methods[], sheet_methods[], tls_methods[];
extern PyMethodDef layer_methods[], disk_methods[], slice_methods[], range_methods[];

/* With the GIL. See kernel/files.py. */
void close_file(int fd);

/* For "O&": the emptied memory of a capsule from new_workspace(). */
int workspace_in(PyObject *capsule, Growing **records);

static inline PyObject *fail(const char *cause) {
    PyErr_SetString(PyExc_ValueError, cause);
    return NULL;
}

static inline PyObject *fail_extraction(ExtractResult result) {
    return result == EXTRACT_NO_MEMORY ? PyErr_NoMemory()
                                       : fail("a range lies outside a field's cells");
}

static inline void release_each(Py_buffer **buffers) {
    while (*buffers) PyBuffer_Release(*buffers++);
}

#define RELEASE(...) release_each((Py_buffer *[]){__VA_ARGS__, NULL})

/* Bytes that the kernel is yet to fill, through `*room`. */
static inline PyObject *new_bytes(size_t length, uint8_t **room) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, length);
    if (bytes) *room = (uint8_t *)PyBytes_AS_STRING(bytes);
    return bytes;
}

/* The first arguments of a call on stored fields: five arrays that describe them, and statuses. */
typedef struct {
    Py_buffer buffers[6];
} HeldBatch;

#define BATCH_FORMAT "y*y*y*y*y*w*"
#define BATCH_BUFFERS(held) \
    held.buffers, held.buffers + 1, held.buffers + 2, held.buffers + 3, held.buffers + 4, \
        held.buffers + 5

static inline Batch batch_of(const HeldBatch *held) {
    return (Batch){
        .fields = held->buffers[5].len,
        .fds = held->buffers[0].buf,
        .offsets = held->buffers[1].buf,
        .message_lengths = held->buffers[2].buf,
        .index_lengths = held->buffers[3].buf,
        .seals = held->buffers[4].buf,
        .statuses = held->buffers[5].buf,
    };
}

static inline void release_batch(HeldBatch *held) {
    for (size_t i = 0; i < 6; i++) PyBuffer_Release(held->buffers + i);
}
