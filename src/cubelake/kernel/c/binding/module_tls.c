/* Moves a whole body through TLS without the GIL, and with one system call for many records.
 * It links to no OpenSSL: security/bulk_tls.py gives the addresses of the functions to use. */
#include "binding.h"

#include <errno.h>
#include <sys/socket.h>

#define BATCH_BYTES (256 << 10) /* which stay in the processor's cache */
#define WANT_READ 2             /* SSL_ERROR_WANT_READ */

typedef int Transfer(void *from_or_to, void *bytes, int count);

typedef struct {
    Transfer *ssl_read, *ssl_write, *bio_read, *bio_write;
    int (*ssl_get_error)(void *ssl, int result);
    void *ssl, *incoming, *outgoing; /* the last two are memory BIOs */
} Tls;

typedef Py_ssize_t Pump(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch);

static Py_ssize_t receive_body(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch) {
    Py_ssize_t done = 0;
    while (done < length) {
        int count = tls->ssl_read(tls->ssl, body + done, Py_MIN(length - done, BATCH_BYTES));
        if (count > 0) {
            done += count;
            continue;
        }
        if (tls->ssl_get_error(tls->ssl, count) != WANT_READ) break;
        while ((count = recv(fd, batch, BATCH_BYTES, 0)) < 0 && errno == EINTR) continue;
        if (count <= 0 || tls->bio_write(tls->incoming, batch, count) != count) break;
    }
    return done;
}

static Py_ssize_t send_body(const Tls *tls, int fd, char *body, Py_ssize_t length, char *batch) {
    Py_ssize_t done = 0;
    while (done < length) {
        int count = tls->ssl_write(tls->ssl, body + done, Py_MIN(length - done, BATCH_BYTES)), left;
        if (count <= 0) break;
        while ((left = tls->bio_read(tls->outgoing, batch, 2 * BATCH_BYTES)) > 0)
            for (char *at = batch; left;) {
                int sent = send(fd, at, left, 0);
                if (sent < 0 && errno != EINTR) return done;
                if (sent > 0) at += sent, left -= sent;
            }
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
    if (batch && addresses.len == sizeof(Tls))
        done = pump(addresses.buf, fd, body.buf, body.len, batch);
    Py_END_ALLOW_THREADS
    free(batch);
    RELEASE(&addresses, &body);
    return PyLong_FromSsize_t(done);
}

static PyObject *py_receive(PyObject *module, PyObject *args) {
    return run(receive_body, args, "y*iw*");
}

static PyObject *py_send(PyObject *module, PyObject *args) { return run(send_body, args, "y*iy*"); }

PyMethodDef tls_methods[] = {
    {"tls_receive", py_receive, METH_VARARGS, NULL},
    {"tls_send", py_send, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
