# Runs the functions named stage_NAME side by side, and sums up. Each stage's output is kept in target/ci/logs/NAME.log.

logs=$PWD/target/ci/logs
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
list() { local IFS=,; echo "$*"; }
middle=$((${#cores[@]} / 2))
all_cores=$(list "${cores[@]}")
first_half=$(list "${cores[@]:0:middle ? middle : 1}")
second_half=$(list "${cores[@]:middle}")

# Scales a number of jobs that suits 32 cores to this machine.
share() { echo $((($1 * ${#cores[@]} + 31) / 32)); }

choose() {
    local name every
    every=$(compgen -A function stage_ | sed 's/^stage_//' | xargs)
    chosen=${*:-$every}
    for name in $chosen; do
        [[ " $every " == *" $name "* ]] || { echo "no stage is called $name; there are: $every" >&2; exit 2; }
    done
    rm -rf "$logs"
    mkdir -p "$logs"
    trap 'for lane in $(jobs -p); do kill -- "-$lane"; done; exit 130' INT TERM
}

is_chosen() { [[ " $chosen " == *" $1 "* ]]; }

# Chooses the first stage too, if any of the rest is chosen.
needed_by() {
    local name
    for name in "${@:2}"; do
        if is_chosen "$name" && ! is_chosen "$1"; then chosen="$1 $chosen"; fi
    done
}

# Fails the stage if the command fails, but lets it go on.
each() { "$@" || { echo "FAILED: $*"; failures=1; }; }

gigabytes_left() { df --block-size=GB --output=avail . | tr --delete --complement 0-9; }

has_passed() { grep --quiet --no-messages '^passed' "$logs/$1.result"; }

run_stage() {
    local name=$1 verdict=passed began=$SECONDS TIMEFORMAT='%0R %0U %0S' took user system
    # Not `... || verdict=FAILED`, which would turn `set -e` off inside the stage.
    set +e
    { time { (set -e; failures=0; "stage_$name"; exit $failures) >"$logs/$name.log" 2>&1; }; } 2>"$logs/$name.time"
    [ $? = 0 ] || verdict=FAILED
    set -e
    read -r took user system < <(tail -n 1 "$logs/$name.time")
    printf '%s  %-9s %5d s, from %4d s, %6d s of CPU, %3d GB of disk left\n' \
        $verdict "$name" "$took" $began $((user + system)) "$(gigabytes_left)" >"$logs/$name.result"
    flock "$logs" cat "$logs/$name.log" "$logs/$name.result"
}

# Usage: lane CORES STAGE... Runs those of the stages that are chosen, in turn, in the background.
lane() {
    # Without job control, a background job would ignore the SIGINT that some tests send.
    set -m
    (
        taskset --cpu-list --pid "$1" $BASHPID >/dev/null
        for name in "${@:2}"; do
            if is_chosen "$name"; then echo "started $name"; run_stage "$name"; fi
        done
    ) </dev/null &
    set +m
}

# Fails unless every chosen stage ran and passed.
summarise() {
    local name code=0
    printf '\nAfter %d min %d s:\n' $((SECONDS / 60)) $((SECONDS % 60))
    for name in $chosen; do
        cat "$logs/$name.result" 2>/dev/null || echo "NOT RUN $name"
        has_passed "$name" && continue
        code=1
        [ ! -f "$logs/$name.log" ] || .ci/failures "$logs/$name.log" | sed 's/^/        /'
    done
    return $code
}
