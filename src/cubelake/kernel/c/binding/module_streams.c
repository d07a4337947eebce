/* Sends tiles as messages of protocol/messages.py, under TLS. It only writes to its socket. */
#include "tls.h"

#include <errno.h>
#include <sys/socket.h>

#define SENT_AT_ONCE (256 << 10) /* which stay in the processor's cache */

typedef struct __attribute__((packed)) {
    uint8_t kind;
    uint32_t call, head;
    uint64_t body;
} Prefix;

typedef struct {
    pthread_mutex_t lock;
    Tls *tls;
    int fd;
    uint8_t kind;
    bool is_closed, is_broken;
    Growing spans, records;
    size_t sent; /* of the records */
} Stream;

/* Returns whether the socket has taken all. */
static bool flush(Stream *own) {
    while (!own->is_broken && own->sent < own->records.length) {
        const ssize_t sent = send(own->fd, (char *)own->records.at + own->sent,
                                  own->records.length - own->sent, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0 && errno == EAGAIN) return false;
        own->is_broken = sent < 0 && errno != EINTR, own->sent += MAX(sent, 0);
    }
    own->sent = own->records.length = 0;
    return !own->is_broken;
}

static void add_bytes(Stream *own, const void *bytes, size_t length) {
    for (Cursor plain = {(char *)bytes, length}; plain.left && !own->is_broken;) {
        if (own->records.length - own->sent >= SENT_AT_ONCE) flush(own);
        Cursor room = {room_in(&own->records, SENT_AT_ONCE), SENT_AT_ONCE};
        own->is_broken |= !room.at || !encrypt_some(own->tls, &plain, &room);
        own->records.length += SENT_AT_ONCE - room.left;
    }
}

bool send_piece(void *stream, Bytes spans, Bytes tile) {
    Stream *own = stream;
    pthread_mutex_lock(&own->lock);
    const bool takes = !own->is_closed && flush(own) && push(&own->spans, spans.at, spans.length);
    if (takes) {
        add_bytes(own, &(Prefix){own->kind, 0, spans.length, tile.length}, sizeof(Prefix));
        add_bytes(own, spans.at, spans.length);
        add_bytes(own, tile.at, tile.length);
        flush(own);
    }
    pthread_mutex_unlock(&own->lock);
    return takes;
}

int stream_in(PyObject *capsule, void **stream) {
    return capsule == Py_None ? (*stream = NULL, 1)
                              : (*stream = PyCapsule_GetPointer(capsule, "stream")) != NULL;
}

static void release_stream(PyObject *capsule) {
    Stream *own = PyCapsule_GetPointer(capsule, "stream");
    free(own->spans.at), free(own->records.at), free(own);
}

static PyObject *py_open_stream(PyObject *module, PyObject *args) {
    Stream stream = {PTHREAD_MUTEX_INITIALIZER}, *own;
    if (!PyArg_ParseTuple(args, "O&ib", session_in, &stream.tls, &stream.fd, &stream.kind))
        return NULL;
    if (!(own = malloc(sizeof stream))) return PyErr_NoMemory();
    return *own = stream, PyCapsule_New(own, "stream", release_stream);
}

static PyObject *py_close_stream(PyObject *module, PyObject *capsule) {
    Stream *own = PyCapsule_GetPointer(capsule, "stream");
    if (!own) return NULL;
    pthread_mutex_lock(&own->lock); /* Its holder waits for neither the GIL nor the socket. */
    own->is_closed = true;
    pthread_mutex_unlock(&own->lock);
    if (own->is_broken) return PyErr_SetNone(PyExc_ConnectionResetError), NULL;
    const size_t unsent = own->records.length - own->sent;
    return Py_BuildValue("y#y#", own->spans.length ? own->spans.at : "", own->spans.length,
                         unsent ? (char *)own->records.at + own->sent : "", unsent);
}

PyMethodDef stream_methods[] = {
    {"open_stream", py_open_stream, METH_VARARGS, NULL},
    {"close_stream", py_close_stream, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};
