// Preloaded into one node. No file of a log that it has set aside can be opened.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/types.h>

int open64(const char *path, int flags, mode_t mode) {
    if (strstr(path, "/set-aside/")) return errno = EIO, -1;
    return ((typeof(open64) *)dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
