# Runs the functions named stage_NAME side by side, and sums up. Each stage's output is kept in target/ci/logs/NAME.log.

logs=$PWD/target/ci/logs
cores=$(nproc)
# With fewer cores than this, the stages take turns.
side_by_side_from=8
stages=()
declare -A niceness needs follows

# Scales a number of jobs that suits 32 cores to the cores that this run may use.
share() { echo $((($1 * cores + 31) / 32)); }

# Usage: plan STAGE NICENESS [NEEDED...] [after OTHER...], with each stage below those that it names.
# A stage starts once the needed ones have passed, and those of the others that are chosen have ended.
plan() {
    local rest=" ${*:3} after "
    stages+=("$1")
    niceness[$1]=$2 needs[$1]=${rest%% after *} follows[$1]=${rest//after/}
}

is_chosen() { [[ " $chosen " == *" $1 "* ]]; }

# Chooses the named stages and what they need, or else all.
choose() {
    local name place
    chosen=${*:-${stages[*]}}
    for name in $chosen; do
        [ -v "needs[$name]" ] || { echo "no stage is called $name; there are: ${stages[*]}" >&2; exit 2; }
    done
    for ((place = ${#stages[@]} - 1; place >= 0; place--)); do
        name=${stages[place]}
        if is_chosen "$name"; then chosen+=" ${needs[$name]}"; fi
    done
}

# Fails the stage if the command fails, but lets it go on.
each() { "$@" || { echo "FAILED: $*"; failures=1; }; }

gigabytes_left() { df --block-size=GB --output=avail . | tr --delete --complement 0-9; }

has_passed() { grep --quiet --no-messages '^passed' "$logs/$1.result"; }

run_stage() {
    local name=$1 verdict=passed began=$SECONDS TIMEFORMAT='%0R %0U %0S' took user system
    echo "started $name, after $began s"
    # Not `... || verdict=FAILED`, which would turn `set -e` off inside the stage.
    set +e
    { time { (set -e; failures=0; "stage_$name"; exit $failures) >"$logs/$name.log" 2>&1; }; } 2>"$logs/$name.time"
    [ $? = 0 ] || verdict=FAILED
    set -e
    read -r took user system < <(tail -n 1 "$logs/$name.time")
    printf '%s  %-11s %5d s, from %4d s, %6d s of CPU, %3d GB of disk left\n' \
        $verdict "$name" "$took" $began $((user + system)) "$(gigabytes_left)" >"$logs/$name.result"
    flock "$logs" cat "$logs/$name.log" "$logs/$name.result"
}

run_when_due() {
    local name=$1 other
    trap "touch '$logs/$name.ended'" EXIT
    for other in ${follows[$name]}; do
        while is_chosen "$other" && [ ! -e "$logs/$other.ended" ]; do sleep 1; done
    done
    for other in ${needs[$name]}; do has_passed "$other" || return 0; done
    renice --priority $(($(nice) + niceness[$name])) --pid $BASHPID >/dev/null
    run_stage "$name"
}

run_chosen() {
    local name
    rm -rf "$logs"
    mkdir -p "$logs"
    trap 'for job in $(jobs -p); do kill -- "-$job"; done; exit 130' INT TERM
    for name in "${stages[@]}"; do
        is_chosen "$name" || continue
        # Without job control, a background job would ignore the SIGINT that some tests send.
        set -m
        run_when_due "$name" </dev/null &
        set +m
        ((cores >= side_by_side_from)) || wait
    done
    wait
}

# Fails unless every chosen stage ran and passed.
summarise() {
    local name code=0
    printf '\nAfter %d min %d s on %d cores:\n' $((SECONDS / 60)) $((SECONDS % 60)) "$cores"
    for name in "${stages[@]}"; do
        is_chosen "$name" || continue
        cat "$logs/$name.result" 2>/dev/null || echo "NOT RUN $name"
        has_passed "$name" && continue
        code=1
        [ ! -f "$logs/$name.log" ] || .ci/failures "$logs/$name.log" | sed 's/^/        /'
    done
    return $code
}
