/* For tls_hop.py: gcc -O2 -shared -fPIC tls_hop.c -o tls_hop.so. Without a BIO, OpenSSL uses the socket. */
#include <sys/socket.h>

typedef int (*Transfer)(void *, void *, int);
static char batch[2 << 20];

long receive_all(Transfer ssl_read, Transfer bio_write, void *ssl, void *bio, int fd, char *to,
                 long left, int size) {
    while (left) {
        int count = ssl_read(ssl, to, left);
        if (count > 0) to += count, left -= count;
        else if (!bio || (count = recv(fd, batch, size, 0)) <= 0) return -1;
        else bio_write(bio, batch, count);
    }
    return 0;
}

long send_all(Transfer ssl_write, Transfer bio_read, void *ssl, void *bio, int fd, char *from,
              long left, int size) {
    while (left) {
        int count = ssl_write(ssl, from, left > size ? size : left);
        if (count <= 0) return -1;
        from += count, left -= count;
        if (bio && send(fd, batch, bio_read(bio, batch, sizeof batch), 0) < 0) return -1;
    }
    return 0;
}
