/* Threads that run the kernel's tasks for an event loop, and never take the GIL.
 * See journal/reads-without-the-gil.md. */
#include "binding.h"

#include <errno.h>
#include <pthread.h>
#include <semaphore.h>

#define STACK_BYTES (8 << 20)

/* It is never freed, since a thread may ring just after its task was taken out. */
struct Mailbox {
    int bell;
    Task *done; /* the latest first */
};

typedef struct Worker {
    sem_t called;
    struct Worker *next;
} Worker;

/* There is a thread for each task that runs, so that a hung disk holds up no other. */
static struct {
    pthread_mutex_t lock;
    Task *first, **end;
    Worker *idle;    /* the latest first, whose memory is still in the caches */
    bool has_called; /* A thread is on its way to the first task. */
} pool = {PTHREAD_MUTEX_INITIALIZER, NULL, &pool.first};

static _Thread_local bool is_event_loop;

static void *work(void *unused);

static bool start_thread(void *(*run)(void *), void *argument) {
    pthread_t thread;
    pthread_attr_t how;
    pthread_attr_init(&how);
    pthread_attr_setstacksize(&how, STACK_BYTES);
    pthread_attr_setdetachstate(&how, PTHREAD_CREATE_DETACHED);
    const bool has_started = !pthread_create(&thread, &how, run, argument);
    pthread_attr_destroy(&how);
    return has_started;
}

static void *close_now(void *fd) { return close((intptr_t)fd), NULL; }

void close_file(int fd) {
    Py_BEGIN_ALLOW_THREADS
    if (!is_event_loop || !start_thread(close_now, (void *)(intptr_t)fd)) close(fd);
    Py_END_ALLOW_THREADS
}

static PyObject *py_close_file(PyObject *module, PyObject *args) {
    int fd;
    if (!PyArg_ParseTuple(args, "i", &fd)) return NULL;
    close_file(fd);
    Py_RETURN_NONE;
}

/* Each thread calls the next, so the event loop wakes only one for all the calls of a bundle. */
static void call_and_unlock(void) {
    const bool calls = pool.first && !pool.has_called;
    Worker *idle = calls ? pool.idle : NULL;
    pool.has_called |= calls;
    if (idle) pool.idle = idle->next;
    if (calls && !idle) pool.has_called = start_thread(work, NULL); /* Else a busy one comes. */
    pthread_mutex_unlock(&pool.lock);
    if (idle) sem_post(&idle->called);
}

static void run_and_post(Task *task) {
    Mailbox *mailbox = task->mailbox;
    const double began = seconds_on(CLOCK_THREAD_CPUTIME_ID);
    out_of_turn = &task->use;
    task->run(task);
    task->cpu_seconds = seconds_on(CLOCK_THREAD_CPUTIME_ID) - began;
    pthread_mutex_lock(&pool.lock);
    const bool has_rung = (task->next = mailbox->done);
    mailbox->done = task;
    pthread_mutex_unlock(&pool.lock);
    while (!has_rung && write(mailbox->bell, &(uint64_t){1}, 8) < 0 && errno == EINTR) continue;
}

static void *work(void *unused) {
    Worker self;
    sem_init(&self.called, 0, 0);
    for (;;) {
        pthread_mutex_lock(&pool.lock);
        pool.has_called = false;
        for (Task *task; (task = pool.first); pthread_mutex_lock(&pool.lock)) {
            if (!(pool.first = task->next)) pool.end = &pool.first;
            call_and_unlock();
            run_and_post(task);
        }
        self.next = pool.idle, pool.idle = &self;
        pthread_mutex_unlock(&pool.lock);
        while (sem_wait(&self.called)) continue;
    }
    return NULL;
}

PyObject *run_task(Task *task, PyObject *address) {
    if (address == Py_None) {
        Py_BEGIN_ALLOW_THREADS
        task->run(task);
        Py_END_ALLOW_THREADS
        PyObject *outcome = task->outcome(task);
        return task->free(task), outcome;
    }
    PyObject *capsule = PyTuple_GetItem(address, 0);
    if (!capsule || !(task->mailbox = PyCapsule_GetPointer(capsule, "mailbox")))
        return task->free(task), NULL;
    task->address = Py_NewRef(address), task->next = NULL;
    pthread_mutex_lock(&pool.lock);
    *pool.end = task, pool.end = &task->next;
    call_and_unlock();
    Py_RETURN_NONE;
}

static PyObject *py_new_mailbox(PyObject *module, PyObject *args) {
    int bell;
    if (!PyArg_ParseTuple(args, "i", &bell)) return NULL;
    Mailbox *mailbox = malloc(sizeof *mailbox);
    if (!mailbox) return PyErr_NoMemory();
    *mailbox = (Mailbox){bell}, is_event_loop = true;
    return PyCapsule_New(mailbox, "mailbox", NULL);
}

/* A task that failed has None for its outcome. */
static PyObject *py_empty_mailbox(PyObject *module, PyObject *capsule) {
    Mailbox *mailbox = PyCapsule_GetPointer(capsule, "mailbox");
    PyObject *mail = mailbox ? PyList_New(0) : NULL;
    if (!mail) return NULL;
    pthread_mutex_lock(&pool.lock);
    Task *task = mailbox->done;
    mailbox->done = NULL;
    pthread_mutex_unlock(&pool.lock);
    for (Task *next; task; task = next) {
        PyObject *outcome = task->outcome(task);
        if (!outcome) PyErr_Clear(), outcome = Py_NewRef(Py_None);
        PyObject *one = Py_BuildValue("NNKKdd", task->address, outcome, task->use.reads,
                                      task->use.bytes, task->use.seconds, task->cpu_seconds);
        if (!one || PyList_Append(mail, one)) PyErr_WriteUnraisable(capsule);
        Py_XDECREF(one);
        next = task->next, task->free(task);
    }
    PyList_Reverse(mail);
    return mail;
}

PyMethodDef task_methods[] = {
    {"close_file", py_close_file, METH_VARARGS, NULL},
    {"new_mailbox", py_new_mailbox, METH_VARARGS, NULL},
    {"empty_mailbox", py_empty_mailbox, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};
