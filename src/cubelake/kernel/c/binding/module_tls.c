/* Moves many TLS records in one call: a whole body over a blocking socket, or a slice in memory.
 * It links to no OpenSSL: security/sessions.py gives the addresses of the functions to use. */
#include "binding.h"

#include <errno.h>
#include <sys/socket.h>

#define BATCH_BYTES (256 << 10) /* which stay in the processor's cache */
#define RECORD_BYTES (16 << 10)
#define RECORD_EXTRA 64         /* at least what encrypting adds to one */
#define WANT_READ 2             /* SSL_ERROR_WANT_READ */

typedef int Transfer(void *from_or_to, void *bytes, int count);

typedef struct {
    Transfer *ssl_read, *ssl_write, *bio_read, *bio_write;
    int (*ssl_get_error)(void *ssl, int result);
    void (*clear_errors)(void); /* after a failure, or the thread's next session is blamed */
    void *ssl, *incoming, *outgoing; /* the last two are memory BIOs */
} Tls;

static const Tls *tls_at(const Py_buffer *addresses) {
    return addresses->len == sizeof(Tls) ? addresses->buf : NULL;
}

typedef Py_ssize_t Pump(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch);

/* Sends all that the session has ready. Returns whether it could. */
static int send_records(const Tls *tls, int fd, char *batch) {
    for (int left; (left = tls->bio_read(tls->outgoing, batch, 2 * BATCH_BYTES)) > 0;)
        for (char *at = batch; left;) {
            int sent = send(fd, at, left, 0);
            if (sent < 0 && errno != EINTR) return 0;
            if (sent > 0) at += sent, left -= sent;
        }
    return 1;
}

static Py_ssize_t receive_body(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch) {
    Py_ssize_t done = 0;
    while (done < length) {
        int count = tls->ssl_read(tls->ssl, body + done, Py_MIN(length - done, BATCH_BYTES));
        if (count <= 0 && tls->ssl_get_error(tls->ssl, count) != WANT_READ) break;
        /* Answers to the peer's changes of keys would otherwise pile up. */
        if (!send_records(tls, fd, batch)) break;
        if (count > 0) {
            done += count;
            continue;
        }
        while ((count = recv(fd, batch, BATCH_BYTES, 0)) < 0 && errno == EINTR) continue;
        if (count <= 0 || tls->bio_write(tls->incoming, batch, count) != count) break;
    }
    return done;
}

static Py_ssize_t send_body(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch) {
    Py_ssize_t done = 0;
    while (done < length) {
        int count = tls->ssl_write(tls->ssl, body + done, Py_MIN(length - done, BATCH_BYTES));
        if (count <= 0 || !send_records(tls, fd, batch)) break;
        done += count;
    }
    return done;
}

/* Returns the bytes that were moved, which are fewer than the body's after any failure. */
static PyObject *run(Pump *pump, PyObject *args, const char *format) {
    Py_buffer addresses, body;
    int fd;
    if (!PyArg_ParseTuple(args, format, &addresses, &fd, &body)) return NULL;
    char *batch = malloc(2 * BATCH_BYTES);
    Py_ssize_t done = 0;
    Py_BEGIN_ALLOW_THREADS
    const Tls *tls = tls_at(&addresses);
    if (batch && tls) done = pump(tls, fd, body.buf, body.len, batch);
    if (tls && done < body.len) tls->clear_errors();
    Py_END_ALLOW_THREADS
    free(batch);
    RELEASE(&addresses, &body);
    return PyLong_FromSsize_t(done);
}

static PyObject *py_receive(PyObject *module, PyObject *args) {
    return run(receive_body, args, "y*iw*");
}

static PyObject *py_send(PyObject *module, PyObject *args) { return run(send_body, args, "y*iy*"); }

/* Adds all that is ready to be sent, which may begin with any number of answers to the peer. */
static void take_records(const Tls *tls, PyObject **records, Py_ssize_t *made) {
    for (Py_ssize_t size; *records; _PyBytes_Resize(records, 2 * size)) {
        size = PyBytes_GET_SIZE(*records);
        char *room = PyBytes_AS_STRING(*records) + *made;
        int taken = tls->bio_read(tls->outgoing, room, Py_MIN(size - *made, INT_MAX));
        if (taken <= 0 || (*made += taken) < size) return;
    }
}

/* Returns the records. Each is taken out before the next is made, while hot. */
static PyObject *py_encrypt(PyObject *module, PyObject *args) {
    Py_buffer addresses, plain;
    if (!PyArg_ParseTuple(args, "y*y*", &addresses, &plain)) return NULL;
    const Tls *tls = tls_at(&addresses);
    Py_ssize_t size = plain.len + (plain.len / RECORD_BYTES + 1) * RECORD_EXTRA, done = 0, made = 0;
    PyObject *records = PyBytes_FromStringAndSize(NULL, size);
    while (records && tls && done < plain.len) {
        int count = Py_MIN(plain.len - done, RECORD_BYTES);
        if (tls->ssl_write(tls->ssl, (char *)plain.buf + done, count) != count) break;
        take_records(tls, &records, &made);
        done += count;
    }
    if (tls && done < plain.len) tls->clear_errors();
    if (records && done < plain.len) {
        Py_CLEAR(records);
        PyErr_SetNone(PyExc_ConnectionResetError);
    }
    if (records) _PyBytes_Resize(&records, made);
    RELEASE(&addresses, &plain);
    return records;
}

/* The bytes put in the room, and whether the session has ended. It keeps the records left over. */
static PyObject *py_decrypt(PyObject *module, PyObject *args) {
    Py_buffer addresses, records, room;
    if (!PyArg_ParseTuple(args, "y*y*w*", &addresses, &records, &room)) return NULL;
    const Tls *tls = tls_at(&addresses);
    Py_ssize_t done = 0, fed = 0;
    int ended = !tls;
    while (!ended && (done < room.len || fed < records.len)) {
        if (done < room.len) {
            int wanted = Py_MIN(room.len - done, BATCH_BYTES);
            int count = tls->ssl_read(tls->ssl, (char *)room.buf + done, wanted);
            if (count > 0) {
                done += count;
                continue;
            }
            ended = tls->ssl_get_error(tls->ssl, count) != WANT_READ;
            if (ended || fed == records.len) break;
        }
        int piece = Py_MIN(records.len - fed, 2 * RECORD_BYTES);
        ended = tls->bio_write(tls->incoming, (char *)records.buf + fed, piece) != piece;
        fed += piece;
    }
    if (tls && ended) tls->clear_errors();
    RELEASE(&addresses, &records, &room);
    return Py_BuildValue("nN", done, PyBool_FromLong(ended));
}

PyMethodDef tls_methods[] = {
    {"tls_encrypt", py_encrypt, METH_VARARGS, NULL},
    {"tls_decrypt", py_decrypt, METH_VARARGS, NULL},
    {"tls_receive", py_receive, METH_VARARGS, NULL},
    {"tls_send", py_send, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
