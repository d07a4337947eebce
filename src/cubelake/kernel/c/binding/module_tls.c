/* Moves many TLS records in one call: a slice in memory, or a long body over a socket.
 * It links to no OpenSSL. */
#include "tls.h"

#include <errno.h>
#include <math.h>
#include <poll.h>
#include <sys/socket.h>
#include <time.h>

#define BATCH_BYTES (256 << 10) /* which stay in the processor's cache */
#define RECORD_BYTES (16 << 10)
#define RECORD_EXTRA 64         /* at least what encrypting adds to one */
#define WANT_READ 2             /* SSL_ERROR_WANT_READ */

int session_in(PyObject *addresses, Tls **tls) {
    if (!PyByteArray_Check(addresses) || PyByteArray_GET_SIZE(addresses) != sizeof(Tls))
        return fail("not a TLS session") != NULL;
    *tls = (Tls *)PyByteArray_AS_STRING(addresses);
    return 1;
}

static PyObject *py_session(PyObject *module, PyObject *pointers) {
    Tls tls = {.lock = PTHREAD_MUTEX_INITIALIZER};
    if (!PyBytes_Check(pointers) || PyBytes_GET_SIZE(pointers) != offsetof(Tls, lock))
        return fail("not the addresses of a TLS session");
    memcpy(&tls, PyBytes_AS_STRING(pointers), offsetof(Tls, lock));
    return PyByteArray_FromStringAndSize((char *)&tls, sizeof tls);
}

/* Bytes that are being used up, or room that is being filled. */
typedef struct {
    char *at;
    Py_ssize_t left;
} Cursor;

static void advance(Cursor *cursor, Py_ssize_t count) { cursor->at += count, cursor->left -= count; }

/* As far as the room allows. Each record is taken out before the next is made, while it is hot.
 * The first may follow any number of answers to the peer. Returns false after a failure. */
static bool encrypt_some(Tls *tls, Cursor *plain, Cursor *room) {
    bool sound = true;
    pthread_mutex_lock(&tls->lock);
    do {
        int count = Py_MIN(plain->left, RECORD_BYTES);
        if (count && !(sound = tls->ssl_write(tls->ssl, plain->at, count) == count)) break;
        advance(plain, count);
        count = tls->bio_read(tls->outgoing, room->at, Py_MIN(room->left, INT_MAX));
        advance(room, Py_MAX(count, 0));
    } while (plain->left && room->left > Py_MIN(plain->left, RECORD_BYTES) + RECORD_EXTRA);
    if (!sound) tls->clear_errors();
    pthread_mutex_unlock(&tls->lock);
    return sound;
}

/* The session keeps the records for which there is no room. Returns false once it has ended. */
static bool decrypt_all(Tls *tls, Cursor records, Cursor *room) {
    bool goes_on = true;
    pthread_mutex_lock(&tls->lock);
    while (goes_on && (room->left || records.left)) {
        if (room->left) {
            int count = tls->ssl_read(tls->ssl, room->at, Py_MIN(room->left, BATCH_BYTES));
            if (count > 0) {
                advance(room, count);
                continue;
            }
            goes_on = tls->ssl_get_error(tls->ssl, count) == WANT_READ;
            if (!goes_on || !records.left) break;
        }
        int piece = Py_MIN(records.left, 2 * RECORD_BYTES);
        goes_on = tls->bio_write(tls->incoming, records.at, piece) == piece;
        advance(&records, piece);
    }
    if (!goes_on) tls->clear_errors();
    pthread_mutex_unlock(&tls->lock);
    return goes_on;
}

static PyObject *py_encrypt(PyObject *module, PyObject *args) {
    Tls *tls;
    Py_buffer given;
    if (!PyArg_ParseTuple(args, "O&y*", session_in, &tls, &given)) return NULL;
    Cursor plain = {given.buf, given.len};
    Py_ssize_t size = given.len + (given.len / RECORD_BYTES + 2) * RECORD_EXTRA, made = 0;
    PyObject *records = PyBytes_FromStringAndSize(NULL, size);
    while (records) {
        Cursor room = {PyBytes_AS_STRING(records) + made, size - made};
        if (!encrypt_some(tls, &plain, &room)) {
            Py_CLEAR(records);
            PyErr_SetNone(PyExc_ConnectionResetError);
            break;
        }
        bool is_whole = room.left && !plain.left;
        made = size - room.left;
        _PyBytes_Resize(&records, size = is_whole ? made : 2 * size);
        if (is_whole) break;
    }
    PyBuffer_Release(&given);
    return records;
}

/* The bytes put in the room, and whether the session has ended. */
static PyObject *py_decrypt(PyObject *module, PyObject *args) {
    Tls *tls;
    Py_buffer records, given;
    if (!PyArg_ParseTuple(args, "O&y*w*", session_in, &tls, &records, &given)) return NULL;
    Cursor room = {given.buf, given.len};
    bool goes_on = decrypt_all(tls, (Cursor){records.buf, records.len}, &room);
    Py_ssize_t done = given.len - room.left;
    RELEASE(&records, &given);
    return Py_BuildValue("nN", done, PyBool_FromLong(!goes_on));
}

/* A thread's use of a socket, until a deadline. */
typedef struct {
    Tls *tls;
    int fd;
    double deadline;
    char *batch;
} Shift;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static bool begin_shift(Shift *shift, double seconds) {
    shift->deadline = now() + seconds;
    return (shift->batch = malloc(BATCH_BYTES)) || PyErr_NoMemory();
}

/* After a call that has failed: whether it is worth making again. */
static bool is_ready_again(const Shift *shift, short events) {
    if (errno != EAGAIN) return errno == EINTR;
    int wait = ceil(1000 * fmin(shift->deadline - now(), 1000));
    return wait > 0 && poll(&(struct pollfd){shift->fd, events}, 1, wait);
}

/* Returns whether the socket took them all. */
static bool send_records(const Shift *shift, Cursor *records) {
    while (records->left) {
        ssize_t sent = send(shift->fd, records->at, records->left, 0);
        if (sent < 0 && !is_ready_again(shift, POLLOUT)) return false;
        advance(records, Py_MAX(sent, 0));
    }
    return true;
}

/* Leaves in `refused` the records that the socket did not take. Returns false if TLS has failed. */
static bool send_parts(const Shift *shift, Cursor *part, const Cursor *end, Cursor *refused) {
    for (Cursor room = {0}; part < end || !room.left;) {
        room = (Cursor){shift->batch, BATCH_BYTES};
        do {
            if (!encrypt_some(shift->tls, part < end ? part : &(Cursor){""}, &room)) return false;
            part += part < end && !part->left;
        } while (part < end && room.left > RECORD_BYTES + RECORD_EXTRA);
        *refused = (Cursor){shift->batch, BATCH_BYTES - room.left};
        if (!send_records(shift, refused) || (room.left && now() > shift->deadline)) break;
    }
    return true;
}

/* Of a tuple of parts. Gives the bytes that were encrypted, and the records that are yet to be sent. */
static PyObject *py_send(PyObject *module, PyObject *args) {
    Shift shift = {0};
    PyObject *given, *outcome = NULL;
    double seconds;
    if (!PyArg_ParseTuple(args, "O&iO!d", session_in, &shift.tls, &shift.fd, &PyTuple_Type, &given,
                          &seconds))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(given), held = 0, done = 0;
    Py_buffer *buffers = PyMem_New(Py_buffer, count);
    Cursor *parts = PyMem_New(Cursor, count), refused = {""};
    if (!buffers || !parts) PyErr_NoMemory();
    while (!PyErr_Occurred() && held < count)
        if (!PyObject_GetBuffer(PyTuple_GET_ITEM(given, held), buffers + held, PyBUF_SIMPLE))
            parts[held] = (Cursor){buffers[held].buf, buffers[held].len}, held++;
    if (!PyErr_Occurred() && begin_shift(&shift, seconds)) {
        bool sound;
        Py_BEGIN_ALLOW_THREADS
        sound = send_parts(&shift, parts, parts + count, &refused);
        Py_END_ALLOW_THREADS
        for (Py_ssize_t i = 0; i < count; i++) done += buffers[i].len - parts[i].left;
        if (sound) outcome = Py_BuildValue("ny#", done, refused.at, refused.left);
        else PyErr_SetNone(PyExc_ConnectionResetError);
    }
    while (held--) PyBuffer_Release(buffers + held);
    PyMem_Free(buffers), PyMem_Free(parts), free(shift.batch);
    return outcome;
}

/* Returns false once the session or the connection has ended. */
static bool receive_into(const Shift *shift, Cursor *room) {
    for (ssize_t count = 0; decrypt_all(shift->tls, (Cursor){shift->batch, count}, room);) {
        if (!room->left || now() > shift->deadline) return true;
        while ((count = recv(shift->fd, shift->batch, BATCH_BYTES, 0)) < 0)
            if (!is_ready_again(shift, POLLIN)) return errno == EAGAIN;
        if (!count) break;
    }
    return false;
}

/* As `decrypt`, with the records that the socket brings. */
static PyObject *py_receive(PyObject *module, PyObject *args) {
    Shift shift = {0};
    Py_buffer given;
    double seconds;
    if (!PyArg_ParseTuple(args, "O&iw*d", session_in, &shift.tls, &shift.fd, &given, &seconds))
        return NULL;
    PyObject *outcome = NULL;
    if (begin_shift(&shift, seconds)) {
        Cursor room = {given.buf, given.len};
        /* The rest of a short message has mostly come with its start. */
        bool goes_on = room.left > 4 * RECORD_BYTES || decrypt_all(shift.tls, (Cursor){0}, &room);
        if (goes_on && room.left) {
            Py_BEGIN_ALLOW_THREADS
            goes_on = receive_into(&shift, &room);
            Py_END_ALLOW_THREADS
        }
        outcome = Py_BuildValue("nN", given.len - room.left, PyBool_FromLong(!goes_on));
    }
    free(shift.batch);
    PyBuffer_Release(&given);
    return outcome;
}

PyMethodDef tls_methods[] = {
    {"tls_session", py_session, METH_O, NULL},
    {"tls_encrypt", py_encrypt, METH_VARARGS, NULL},
    {"tls_decrypt", py_decrypt, METH_VARARGS, NULL},
    {"tls_receive", py_receive, METH_VARARGS, NULL},
    {"tls_send", py_send, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
