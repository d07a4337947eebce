/* Disks with one head each, for loop devices to stand on.
 *
 *     spindles MOUNT IMAGES COUNT HARD LOG
 *
 * It serves FUSE, and MOUNT/N is the image IMAGES/N. The first HARD of them work on one operation
 * at a time. That takes 1/150 s unless it goes on where the last one ended, and 1 s for 200 MB.
 * The others are flash.
 *
 * Reading a byte of MOUNT/ballast at (cause << 40 | disk << 32 | bytes) costs that disk a seek and
 * so many bytes. Disk 255 switches the timing on (1) or off (0).
 * LOG gets a Record for each timed operation. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { LARGEST = 1 << 20, LONGEST_RUN = 4 << 20, SWITCH = 255 };
enum { ROOT = 1, FIRST_DISK = 2, BALLAST_FILE = 1000, FOR_EVER = 1 << 20 };
enum { READ = 'R', WRITE = 'W', FLUSH = 'F', DISCARD = 'D', BALLAST = 'B' };

typedef struct Operation {
    struct Operation *next;
    uint64_t unique, offset; /* The offset of ballast is its cause. */
    uint32_t size;
    char kind, *data;
    double came;
} Operation;

typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t more;
    Operation *queue;
    int fd, number;
} Disk;

typedef struct {
    double came, began, ended;
    uint64_t offset;
    uint32_t size;
    uint16_t disk;
    char kind, seek;
} Record;

static Disk disks[SWITCH];
static int fuse, count, hard, log_fd;
static volatile int is_timed;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void reply(uint64_t unique, int error, void *body, size_t size) {
    struct fuse_out_header head = {sizeof head + size, -error, unique};
    struct iovec parts[] = {{&head, sizeof head}, {body, size}};
    if (writev(fuse, parts, 2) < 0 && errno != ENOENT) perror("reply");
}

/* The oldest, unless one goes on where the head is. */
static Operation *take_next(Disk *disk, uint64_t head, uint64_t run) {
    pthread_mutex_lock(&disk->lock);
    while (!disk->queue) pthread_cond_wait(&disk->more, &disk->lock);
    Operation **link = &disk->queue;
    for (Operation **at = link; *at && run < LONGEST_RUN; at = &(*at)->next) {
        if ((*at)->kind != BALLAST && (*at)->offset == head) {
            link = at;
            break;
        }
    }
    Operation *taken = *link;
    *link = taken->next;
    pthread_mutex_unlock(&disk->lock);
    return taken;
}

static int fails(Disk *disk, Operation *op, char *buffer) {
    int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    switch (op->kind) {
    case READ: return pread(disk->fd, buffer, op->size, op->offset) != op->size;
    case WRITE: return pwrite(disk->fd, op->data, op->size, op->offset) != op->size;
    case DISCARD: return fallocate(disk->fd, punch, op->offset, op->size);
    default: return 0;
    }
}

static void *spin(void *argument) {
    Disk *disk = argument;
    char *buffer = calloc(1, LARGEST);
    uint64_t head = -1, run = 0;
    double free_at = 0;
    prctl(PR_SET_TIMERSLACK, 1000);
    for (;;) {
        Operation *op = take_next(disk, head, run);
        int moves = op->kind != FLUSH && op->kind != DISCARD;
        int seek = moves && (op->kind == BALLAST || op->offset != head);
        int failed = fails(disk, op, buffer);
        if (op->kind != DISCARD)
            head = moves && op->kind != BALLAST ? op->offset + op->size : (uint64_t)-1;
        run = seek || run >= LONGEST_RUN ? op->size : run + op->size;
        if (is_timed) {
            double began = free_at > op->came ? free_at : op->came;
            double on_hard = seek / 150.0 + op->size / 200e6, on_flash = 1e-5 + op->size / 3e9;
            free_at = began + moves * (disk->number < hard ? on_hard : on_flash);
            struct timespec until = {free_at, (free_at - (long)free_at) * 1e9};
            clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, 0);
            Record record = {op->came, began,        free_at,  op->offset,
                             op->size, disk->number, op->kind, seek};
            if (write(log_fd, &record, sizeof record) < 0) perror("log");
        }
        struct fuse_write_out wrote = {op->size};
        if (failed) reply(op->unique, EIO, 0, 0);
        else if (op->kind == WRITE) reply(op->unique, 0, &wrote, sizeof wrote);
        else reply(op->unique, 0, buffer, op->kind == READ ? op->size : op->kind == BALLAST);
        free(op->data);
        free(op);
    }
}

static void give(uint64_t number, Operation wanted) {
    if (number >= (uint64_t)count) return reply(wanted.unique, EINVAL, 0, 0);
    Disk *disk = &disks[number];
    Operation *op = malloc(sizeof *op), **link = &disk->queue;
    *op = wanted;
    op->came = now();
    if (op->data) op->data = memcpy(malloc(op->size), op->data, op->size);
    pthread_mutex_lock(&disk->lock);
    while (*link) link = &(*link)->next;
    *link = op;
    pthread_cond_signal(&disk->more);
    pthread_mutex_unlock(&disk->lock);
}

static void give_ballast(uint64_t unique, uint64_t place) {
    uint8_t number = place >> 32;
    if (number != SWITCH)
        return give(number, (Operation){0, unique, place >> 40, (uint32_t)place, BALLAST});
    is_timed = place & 1;
    reply(unique, 0, "", 1);
}

static struct fuse_attr attributes(uint64_t node) {
    struct stat status = {.st_size = 1L << 48};
    if (node != ROOT && node != BALLAST_FILE) fstat(disks[node - FIRST_DISK].fd, &status);
    int mode = node == ROOT ? S_IFDIR | 0700 : S_IFREG | 0600;
    return (struct fuse_attr){
        .ino = node, .size = status.st_size, .mode = mode, .nlink = 1, .blksize = 4096};
}

static void look_up(uint64_t unique, const char *name) {
    uint64_t node = strcmp(name, "ballast") ? FIRST_DISK + atoi(name) : BALLAST_FILE;
    if (node != BALLAST_FILE && node - FIRST_DISK >= (uint64_t)count)
        return reply(unique, ENOENT, 0, 0);
    struct fuse_entry_out entry = {node, 0, FOR_EVER, FOR_EVER, 0, 0, attributes(node)};
    reply(unique, 0, &entry, sizeof entry);
}

#define ANSWER(type, ...) reply(id, 0, &(struct type){__VA_ARGS__}, sizeof(struct type))

static void serve(struct fuse_in_header *in) {
    void *body = in + 1;
    struct fuse_read_in *io = body;
    struct fuse_fallocate_in *hole = body;
    char *written = (char *)((struct fuse_write_in *)body + 1);
    uint64_t id = in->unique, disk = in->nodeid - FIRST_DISK;
    int abilities = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_ASYNC_DIO | FUSE_MAX_PAGES;
    switch (in->opcode) {
    case FUSE_INIT:
        return ANSWER(fuse_init_out, 7, 31, 0, abilities, 60000, 60000, LARGEST, 1, 256);
    case FUSE_LOOKUP: return look_up(id, body);
    case FUSE_GETATTR:
    case FUSE_SETATTR: return ANSWER(fuse_attr_out, FOR_EVER, 0, 0, attributes(in->nodeid));
    case FUSE_OPEN: return ANSWER(fuse_open_out, 0, FOPEN_DIRECT_IO);
    case FUSE_STATFS: return ANSWER(fuse_statfs_out, {.bsize = 4096, .namelen = 255});
    case FUSE_READ:
        if (in->nodeid == BALLAST_FILE) return give_ballast(id, io->offset);
        return give(disk, (Operation){0, id, io->offset, io->size, READ});
    case FUSE_WRITE: return give(disk, (Operation){0, id, io->offset, io->size, WRITE, written});
    case FUSE_FSYNC: return give(disk, (Operation){0, id, 0, 0, FLUSH});
    case FUSE_FALLOCATE: return give(disk, (Operation){0, id, hole->offset, hole->length, DISCARD});
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_DESTROY: return reply(id, 0, 0, 0);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT: return;
    default: return reply(id, ENOSYS, 0, 0);
    }
}

int main(int argc, char **argv) {
    char text[4096];
    pthread_t thread;
    if (argc != 6) return fputs("usage: spindles MOUNT IMAGES COUNT HARD LOG\n", stderr), 2;
    count = atoi(argv[3]);
    hard = atoi(argv[4]);
    log_fd = open(argv[5], O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0600);
    for (int n = 0; n < count; n++) {
        snprintf(text, sizeof text, "%s/%d", argv[2], n);
        disks[n] = (Disk){PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, 0,
                          open(text, O_RDWR), n};
        pthread_create(&thread, 0, spin, &disks[n]);
    }
    fuse = open("/dev/fuse", O_RDWR);
    snprintf(text, sizeof text, "fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", fuse);
    if (mount("spindles", argv[1], "fuse", MS_NOSUID | MS_NODEV, text)) return perror("mount"), 1;
    for (void *buffer = malloc(LARGEST + 8192);;) {
        if (read(fuse, buffer, LARGEST + 8192) >= 0) serve(buffer);
        else if (errno == ENODEV) return 0;
    }
}
