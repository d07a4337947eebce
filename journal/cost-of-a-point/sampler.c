/* Samples the event loop's Python stack by its own CPU time, from inside the process. */
#define _GNU_SOURCE
#define Py_BUILD_CORE
#include <Python.h>
#include <internal/pycore_frame.h>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <fcntl.h>
#include <signal.h>
static struct { PyCodeObject *code; int at; } taken[1 << 22];
static size_t count; static int fd = -1; static PyThreadState *state;
static void sample(int n) {
    if (count > (1 << 22) - 200) return;
    int depth = 0;
    for (_PyInterpreterFrame *f = state->cframe->current_frame; f && depth++ < 100; f = f->previous) {
        if (((uintptr_t)f & 7) || (uintptr_t)f < 1 << 20 || (uintptr_t)f >> 47) break;
        PyCodeObject *c = f->f_code;
        if (((uintptr_t)c & 7) || (uintptr_t)c < 1 << 20 || (uintptr_t)c >> 47 || Py_TYPE(c) != &PyCode_Type) break;
        taken[count].code = c, taken[count++].at = (f->prev_instr - _PyCode_CODE(c)) * 2;
    }
    taken[count++].code = NULL;
}
void start(void) {
    struct perf_event_attr a = {.type = PERF_TYPE_SOFTWARE, .size = sizeof a, .config = PERF_COUNT_SW_TASK_CLOCK, .sample_period = 250000};
    state = PyThreadState_Get(), count = 0;
    sigaction(SIGPROF, &(struct sigaction){.sa_handler = sample, .sa_flags = SA_RESTART}, NULL);
    fd = syscall(SYS_perf_event_open, &a, 0, -1, -1, 0);
    fcntl(fd, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()});
    fcntl(fd, F_SETSIG, SIGPROF), fcntl(fd, F_SETFL, O_ASYNC);
}
PyObject *stop(void) {
    close(fd);
    PyObject *all = PyList_New(0);
    for (size_t i = 0; i < count; i++) {
        PyCodeObject *c = taken[i].code;
        PyList_Append(all, c ? Py_BuildValue("OOi", c->co_filename, c->co_qualname, PyCode_Addr2Line(c, taken[i].at)) : Py_None);
    }
    return all;
}
