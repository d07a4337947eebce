/* A TLS session with no socket. security/sessions.py gives the addresses of OpenSSL's functions. */
#pragma once

#include "binding.h"

#include <pthread.h>

typedef int Transfer(void *from_or_to, void *bytes, int count);

typedef struct {
    Transfer *ssl_read, *ssl_write, *bio_read, *bio_write;
    int (*ssl_get_error)(void *ssl, int result);
    void (*clear_errors)(void); /* after a failure, or the thread's next session is blamed */
    void *ssl, *incoming, *outgoing; /* the last two are memory BIOs */
    pthread_mutex_t lock; /* One thread may send while another receives. None waits with it. */
} Tls;

/* For "O&", of a session's `addresses`. */
int session_in(PyObject *addresses, Tls **tls);

/* Bytes that are being used up, or room that is being filled. */
typedef struct {
    char *at;
    Py_ssize_t left;
} Cursor;

/* As far as the room allows. Each record is taken out before the next is made, while it is hot.
 * The first may follow any number of answers to the peer. Returns false after a failure. */
bool encrypt_some(Tls *tls, Cursor *plain, Cursor *room);
