// Preloaded into a node. Fails or slows calls on files under $DISK_UNDER as $DISK_DIALS says, and logs how far each segment was fsynced.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { READ, WRITE, SYNC, NAME };
// Failures in a thousand calls, and the longest delay in microseconds, for each kind of call. A delay of 1 hangs.
static struct { _Atomic uint64_t fail[4], slow[4], failed; } *dials;
static const char *under;
static int synced;

__attribute__((constructor)) static void begin(void) {
    int fd = open(getenv("DISK_DIALS"), O_RDWR);
    under = getenv("DISK_UNDER");
    synced = open(getenv("DISK_SYNCED"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dials = mmap(NULL, sizeof *dials, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (dials == MAP_FAILED) abort();
    srandom(getpid());
    close(fd);
}

static int path_of(int fd, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length > 0 ? length : 0] = 0;
    return !strncmp(path, under, strlen(under));
}

static int fails(int kind, int fd, const char *name) {
    char path[PATH_MAX];
    if (!dials || !(dials->fail[kind] || dials->slow[kind])) return 0;
    if (name ? strncmp(name, under, strlen(under)) : !path_of(fd, path)) return 0;
    uint64_t slow = dials->slow[kind];
    while (dials->slow[kind] == 1) usleep(50000);
    if (slow) usleep(random() % slow);
    if ((uint64_t)random() % 1000 >= dials->fail[kind]) return 0;
    dials->failed++;
    errno = EIO;
    return 1;
}

#define REAL(name) static typeof(name) *_Atomic real; if (!real) real = dlsym(RTLD_NEXT, #name)
ssize_t read(int fd, void *to, size_t n) { REAL(read); return fails(READ, fd, 0) ? -1 : real(fd, to, n); }
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { REAL(pread64); return fails(READ, fd, 0) ? -1 : real(fd, to, n, at); }
ssize_t write(int fd, const void *from, size_t n) { REAL(write); return fails(WRITE, fd, 0) ? -1 : real(fd, from, n); }
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) { REAL(pwrite64); return fails(WRITE, fd, 0) ? -1 : real(fd, from, n, at); }
int rename(const char *from, const char *to) { REAL(rename); return fails(NAME, 0, from) ? -1 : real(from, to); }
int unlink(const char *name) { REAL(unlink); return fails(NAME, 0, name) ? -1 : real(name); }
int fsync(int fd) { REAL(fsync); return fails(SYNC, fd, 0) ? -1 : real(fd); }

int fdatasync(int fd) {
    REAL(fdatasync);
    char path[PATH_MAX];
    struct stat before;
    fstat(fd, &before);
    if (fails(SYNC, fd, 0) || real(fd)) return -1;
    if (path_of(fd, path) && strstr(path, ".segment")) dprintf(synced, "%lu %ld\n", before.st_ino, before.st_size);
    return 0;
}
