/* Lets the kernel's reads take their turns in Python's queue for the disk. */
#include "binding.h"

#include <pthread.h>

#include "common/direct.h"
#include "common/lost_pages.h"

static PyObject *turn_taker; /* of scheduling/disk_queue.py */

/* After an error the read goes ahead with no turn. */
static void *take(size_t *reads, uint64_t bytes, bool *is_slow) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *turn =
        PyObject_CallFunction(turn_taker, "nK", (Py_ssize_t)*reads, (unsigned long long)bytes);
    PyObject *allowed = turn ? PyObject_CallMethod(turn, "__enter__", NULL) : NULL;
    if (allowed)
        *reads = PyLong_AsSize_t(allowed);
    else
        PyErr_WriteUnraisable(turn_taker);
    Py_XDECREF(allowed);
    PyObject *slow = turn ? PyObject_GetAttrString(turn, "disk_is_slow") : NULL;
    *is_slow = slow == Py_True;
    Py_XDECREF(slow);
    PyGILState_Release(state);
    return turn;
}

static void end(void *turn) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *outcome = PyObject_CallMethod(turn, "__exit__", NULL);
    if (!outcome) PyErr_WriteUnraisable(turn);
    Py_XDECREF(outcome);
    Py_DECREF((PyObject *)turn);
    PyGILState_Release(state);
}

static PyObject *py_read_in_turns(PyObject *module, PyObject *args) {
    PyObject *function;
    int shows_cache;
    if (!PyArg_ParseTuple(args, "Op", &function, &shows_cache)) return NULL;
    Py_XSETREF(turn_taker, Py_NewRef(function));
    read_in_turns((DiskTurns){take, end, !shows_cache});
    Py_RETURN_NONE;
}

static PyObject *py_count_direct_reads(PyObject *module, PyObject *args) {
    return Py_BuildValue("KK", (unsigned long long)direct_counts.reads,
                         (unsigned long long)direct_counts.bytes);
}

static PyObject *py_count_lost_pages(PyObject *module, PyObject *args) {
    survive_lost_pages();
    return PyLong_FromUnsignedLong(lost_pages);
}

static _Thread_local bool is_event_loop;

static PyObject *py_close_files_elsewhere(PyObject *module, PyObject *args) {
    is_event_loop = true;
    Py_RETURN_NONE;
}

static void *close_now(void *fd) { return close((intptr_t)fd), NULL; }

void close_file(int fd) {
    pthread_t thread;
    Py_BEGIN_ALLOW_THREADS
    if (is_event_loop && !pthread_create(&thread, NULL, close_now, (void *)(intptr_t)fd))
        pthread_detach(thread);
    else
        close(fd);
    Py_END_ALLOW_THREADS
}

static PyObject *py_close_file(PyObject *module, PyObject *args) {
    int fd;
    if (!PyArg_ParseTuple(args, "i", &fd)) return NULL;
    close_file(fd);
    Py_RETURN_NONE;
}

PyMethodDef disk_methods[] = {
    {"close_file", py_close_file, METH_VARARGS, NULL},
    {"close_files_elsewhere", py_close_files_elsewhere, METH_NOARGS, NULL},
    {"count_lost_pages", py_count_lost_pages, METH_NOARGS, NULL},
    {"count_direct_reads", py_count_direct_reads, METH_NOARGS, NULL},
    {"read_in_turns", py_read_in_turns, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
