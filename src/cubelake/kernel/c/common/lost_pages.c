#define _GNU_SOURCE
#include "lost_pages.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

_Atomic unsigned long lost_pages;
static struct sigaction previous;
static uintptr_t page_size;

/* Reads past the character that ends the number. A signal handler may not call strtoul. */
static uintptr_t read_hex(const char **at) {
    uintptr_t number = 0;
    for (char digit; (digit = *(*at)++) >= '0';)
        number = number << 4 | (digit <= '9' ? digit - '0' : digit - 'a' + 10);
    return number;
}

/* Takes a line of /proc/self/maps. */
static bool maps_shared_memory(const char *line, uintptr_t address) {
    const uintptr_t start = read_hex(&line), stop = read_hex(&line);
    return start <= address && address < stop &&
           (strstr(line, "-shm\n") || strstr(line, "-shm (deleted)\n"));
}

static bool is_in_shared_memory(uintptr_t address) {
    const int maps = open("/proc/self/maps", O_RDONLY | O_CLOEXEC);
    char chunk[512], line[1024];
    size_t length = 0;
    bool found = false;
    for (ssize_t count; !found && (count = read(maps, chunk, sizeof chunk)) > 0;)
        for (ssize_t at = 0; at < count; at++) {
            if (length < sizeof line - 1) line[length++] = chunk[at];
            if (chunk[at] != '\n') continue;
            line[length] = 0, length = 0;
            found |= maps_shared_memory(line, address);
        }
    close(maps);
    return found;
}

static bool replace_page(uintptr_t page) {
    if (!is_in_shared_memory(page)) return false;
    lost_pages++; /* First, so that whoever reads the zeros also sees the count. */
    const int flags = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS;
    return mmap((void *)page, page_size, PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED;
}

/* Another thread may have faulted on the same page, and replaced it. The kernel reports a page
 * that it cannot read as an error, and not by a signal. */
static bool is_readable(uintptr_t page) {
    return access((const char *)page, F_OK) == 0 || errno != EFAULT;
}

static void on_bus_error(int number, siginfo_t *info, void *context) {
    const int saved = errno;
    const uintptr_t page = (uintptr_t)info->si_addr & -page_size;
    if (info->si_code != BUS_ADRERR || !(replace_page(page) || (lost_pages && is_readable(page))))
        sigaction(number, &previous, NULL), raise(number);
    errno = saved;
}

void survive_lost_pages(void) {
    if (page_size) return;
    page_size = sysconf(_SC_PAGESIZE);
    const struct sigaction action = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO};
    sigaction(SIGBUS, &action, &previous);
}
