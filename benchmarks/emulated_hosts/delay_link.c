/* Joins two TUN devices by a link with a fixed delay, on kernels without netem.
 *
 *     delay_link DEVICE DEVICE ONE_WAY_MICROSECONDS [JITTER_MICROSECONDS]
 *
 * The round trip grows by up to the jitter, which is drawn again every 20 ms. Packets keep their order.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PACKET_SIZE = 65535, QUEUE_LENGTH = 1 << 16, READ_BATCH_SIZE = 64 };

static struct packet {
    int64_t due_microseconds;
    int output_descriptor;
    ssize_t size;
    char *bytes; /* Allocated, so that memory follows the bytes in flight at any MTU. */
} queue[QUEUE_LENGTH];
static char read_buffer[MAX_PACKET_SIZE];

static int64_t get_microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static struct pollfd open_device(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0) err(1, "cannot open device %s", name);
    return (struct pollfd){.fd = descriptor, .events = POLLIN};
}

int main(int argc, char **argv) {
    if (argc < 4) errx(2, "usage: delay_link DEVICE DEVICE ONE_WAY_MICROSECONDS [JITTER_MICROSECONDS]");
    struct pollfd devices[2] = {open_device(argv[1]), open_device(argv[2])};
    int64_t delay_microseconds = atoll(argv[3]), max_jitter_microseconds = argc > 4 ? atoll(argv[4]) / 2 : 0;
    int64_t jitter_microseconds = 0, next_draw_microseconds = 0;
    for (uint64_t head = 0, tail = 0;;) {
        int64_t remaining = 0;
        for (; head < tail; head++) {
            struct packet *packet = &queue[head % QUEUE_LENGTH];
            if ((remaining = packet->due_microseconds - get_microseconds()) > 0) break;
            (void)!write(packet->output_descriptor, packet->bytes, packet->size); /* An error is a lost packet. */
            free(packet->bytes);
        }
        struct timespec timeout = {remaining / 1000000, remaining % 1000000 * 1000};
        ppoll(devices, 2, head < tail ? &timeout : NULL, NULL);
        if (get_microseconds() >= next_draw_microseconds) {
            jitter_microseconds = random() % (max_jitter_microseconds + 1);
            next_draw_microseconds = get_microseconds() + 20000;
        }
        for (int index = 0; index < 2; index++) {
            for (int count = 0; devices[index].revents && count < READ_BATCH_SIZE; count++) {
                struct packet *packet = &queue[tail % QUEUE_LENGTH];
                if (tail - head == QUEUE_LENGTH) break;
                if ((packet->size = read(devices[index].fd, read_buffer, sizeof read_buffer)) < 0) break;
                if (!(packet->bytes = malloc(packet->size))) err(1, "cannot allocate a packet");
                memcpy(packet->bytes, read_buffer, packet->size);
                packet->due_microseconds = get_microseconds() + delay_microseconds + jitter_microseconds;
                packet->output_descriptor = devices[1 - index].fd;
                tail++;
            }
        }
    }
}
