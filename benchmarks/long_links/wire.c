/* wire NAME NAME DELAY_MS LOSS_PERCENT GBIT_S: joins two new TUN devices as a long link would.
 *
 * To keep up, it takes TCP's packets in bundles, as a network card does. Loss is by packet.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <math.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { LARGEST = 1 << 16, HELD = 1 << 16, AT_A_TIME = 8 };
typedef struct { double due; struct virtio_net_hdr facts; size_t size; char *bytes; } Bundle;
typedef struct { int from, to; } Direction;
static const double LONGEST_QUEUE = 0.1; /* seconds, past which packets are dropped */
static double delay, loss, bytes_a_second;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int open_device(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0 ||
        ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0)
        err(1, "%s", name);
    return device;
}

static void seal(struct iphdr *ip) {
    unsigned short words[30];
    unsigned sum = ip->check = 0;
    memcpy(words, ip, 4 * ip->ihl);
    for (int n = 0; n < 2 * ip->ihl; n++) sum += words[n];
    sum = (sum & 0xffff) + (sum >> 16);
    ip->check = ~(sum + (sum >> 16));
}

/* Writes each run of packets that survives. A write fails only while the device is down. */
static void deliver(int device, Bundle *bundle) {
    struct iovec parts[3] = {{&bundle->facts, sizeof bundle->facts}, {bundle->bytes, bundle->size}};
    if (bundle->facts.gso_type == VIRTIO_NET_HDR_GSO_NONE) {
        if (drand48() >= loss) (void)!writev(device, parts, 2);
        return;
    }
    struct iphdr *ip = (struct iphdr *)bundle->bytes;
    struct tcphdr *tcp = (struct tcphdr *)(bundle->bytes + 4 * ip->ihl);
    const struct tcphdr whole = *tcp;
    size_t head = parts[1].iov_len = 4 * (ip->ihl + tcp->doff);
    size_t payload = bundle->size - head, packet = bundle->facts.gso_size;
    for (size_t start = 0, stop; start < payload; start = stop + packet) {
        for (stop = start; stop < payload && drand48() >= loss;) stop += packet;
        if (stop == start) continue;
        parts[2] = (struct iovec){bundle->bytes + head + start, fmin(stop, payload) - start};
        tcp->seq = htonl(ntohl(whole.seq) + start);
        tcp->fin = whole.fin && stop >= payload;
        ip->tot_len = htons(head + parts[2].iov_len);
        seal(ip);
        (void)!writev(device, parts, 3);
    }
}

static void *carry(void *argument) {
    const Direction *way = argument;
    Bundle *ring = calloc(HELD, sizeof *ring);
    char *arrival = malloc(LARGEST);
    double busy_until = 0;
    for (size_t taken = 0, given = 0;;) {
        for (int n = 0; n < AT_A_TIME && taken - given < HELD; n++) {
            Bundle *bundle = &ring[taken % HELD];
            struct iovec parts[2] = {{&bundle->facts, sizeof bundle->facts}, {arrival, LARGEST}};
            ssize_t size = readv(way->from, parts, 2);
            if (size < 0) break;
            if (busy_until - now() > LONGEST_QUEUE) continue;
            taken++;
            bundle->size = size - sizeof bundle->facts;
            bundle->bytes = memcpy(malloc(bundle->size), arrival, bundle->size);
            busy_until = fmax(busy_until, now()) + bundle->size / bytes_a_second;
            bundle->due = busy_until + delay;
        }
        for (int n = 0; n < AT_A_TIME && given < taken && ring[given % HELD].due <= now(); n++) {
            deliver(way->to, &ring[given % HELD]);
            free(ring[given++ % HELD].bytes);
        }
        double wait = given < taken ? fmin(ring[given % HELD].due - now(), 0.5) : 0.5;
        if (wait > 0)
            ppoll(&(struct pollfd){way->from, POLLIN, 0}, 1, &(struct timespec){0, wait * 1e9}, NULL);
    }
    return NULL;
}

int main(int count, char **words) {
    if (count != 6) errx(2, "usage: wire NAME NAME DELAY_MS LOSS_PERCENT GBIT_S");
    delay = atof(words[3]) / 1e3;
    loss = atof(words[4]) / 100;
    bytes_a_second = atof(words[5]) * 1e9 / 8;
    srand48(getpid());
    int one = open_device(words[1]), other = open_device(words[2]);
    pthread_t back;
    pthread_create(&back, NULL, carry, &(Direction){other, one});
    carry(&(Direction){one, other});
}
