// Without its date functions, SQLite wants these two for CURRENT_TIME. The store never asks for that, which is now NULL.
#include <time.h>
#define gmtime(time) 0
#define strftime(...) 0

// The parser still knows these statements. The store has none of them, and they would stop the app.
#define OMITTED(function, ...) static void function(struct Parse *, __VA_ARGS__) { __builtin_trap(); }
struct Parse; struct Token;
OMITTED(sqlite3Analyze, struct Token *, struct Token *)
OMITTED(sqlite3Reindex, struct Token *, struct Token *)
