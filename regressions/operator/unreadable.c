// Preloaded into one node. Its set-aside logs of shards 1, 10 and 11 cannot be opened.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/types.h>

int open64(const char *path, int flags, mode_t mode) {
    if (strstr(path, "/set-aside/1")) return errno = EIO, -1;
    return ((typeof(open64) *)dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
