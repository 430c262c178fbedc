#!/bin/bash
# Times this folder's release build, and with node-levers.patch each lever alone. It needs 32 quiet cores.
# Usage: node-levers.sh BENCH_FOLDER [calm:SCENARIO:LEVER | LOAD:LEVER]...    LOAD is a size in bytes, or `polls`.
bench=$1; shift
place=0
for trial in "$@"; do # Side by side, each on cores and with a program file of its own.
    IFS=: read -r kind scenario lever <<<"$trial"
    [ "$kind" = calm ] || continue
    mkdir -p "run$place"; cp target/release/swarmpost-lab "run$place"
    TRY=$lever taskset -c "$((place * 5))-$((place * 5 + 4))" "$bench/node-cpu" "run$place/swarmpost-lab" "$bench/$scenario.toml" 2>&1 |
        tail -1 | cut -c1-170 | sed "s/^/$scenario $lever /; s/directory=/d=/; s/storage=/s=/; s/relay=/r=/; s/[a-z-]*: PASSED.*//" >"figures$place" &
    place=$((place + 1))
done
wait; cat figures?* 2>/dev/null; rm -f figures?*
for trial in "$@"; do
    IFS=: read -r load lever <<<"$trial"
    case $load in calm) continue ;; polls) work=(--polls) ;; *) work=(--bytes "$load") ;; esac
    case $lever in *heap*) heap=tcache_max:262144,dirty_decay_ms:5000 ;; *) heap= ;; esac
    echo "$load $lever" $(TRY=$lever _RJEM_MALLOC_CONF=$heap target/release/swarmpost-lab capacity "${work[@]}" --seconds 4 2>&1 |
        grep -oE 'rror.{0,80}|\b(failed|relay_us|storage_us|server_cores|per_second|cpu_us|p50_ms|p99_ms)=[0-9.]+' | sed 's/^[a-z0-9_]*=//')
done
