// Without its date functions, SQLite wants these two for CURRENT_TIME. The store never asks for that, which is now NULL.
#include <time.h>
#define gmtime(time) 0
#define strftime(...) 0
