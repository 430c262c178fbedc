// Has its own process killed just before its $KILL_AT-th sync, rename or unlink.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>

static atomic_long steps;

static void step(void) {
    const char *at = getenv("KILL_AT");
    if (at && ++steps == atol(at)) raise(SIGKILL);
}

#define COUNTED(name, parameters, arguments) \
    int name parameters { \
        step(); \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

COUNTED(fsync, (int file), (file))
COUNTED(fdatasync, (int file), (file))
COUNTED(rename, (const char *from, const char *to), (from, to))
COUNTED(unlink, (const char *path), (path))
