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
