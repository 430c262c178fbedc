#!/bin/bash
# Times each lever by switching it off, in a release build with node-levers.patch and the feature crypto-mb.
# Usage, on 32 quiet cores: node-levers.sh RELEASE_FOLDER_OF_THE_OLD_COMMIT
new=target/release
thin() { # Side by side, each on cores and with a program file of its own.
    mkdir -p "run$1"; cp "$4/swarmpost-lab" "run$1"
    figures=$(OFF=$3 taskset -c "$(($1 * 2))-$(($1 * 2 + 1))" bench/node-cpu "run$1/swarmpost-lab" "bench/$2-swarms.toml") || figures+=" FAILED"
    echo "$2 $3 $figures" | sed 's/directory=/d=/; s/storage=/s=/; s/relay=/r=/; s/delivery=[^ ]*//; s/[a-z-]*: PASSED//' > "figures$1"
}
place=0
for off in none one trail rest routine alarm files one,alarm,files,routine; do thin $((place++)) quiet $off $new & done
thin $((place++)) quiet old "$1" &
for off in none one alarm; do thin $((place++)) idle $off $new & done
thin $((place++)) idle old "$1" &
wait; cat figures?*
full() { echo "$1 $2 $3: $(OFF=$1 $new/swarmpost-lab capacity $2 $3 --seconds 3 | grep -oE '\b(storage_us|per_second|cpu_us|p50_ms)=[0-9]+' | cut -d= -f2 | xargs)"; }
for off in eight none eight,writes eight,sixteen eight,uncached eight,short; do full $off --bytes 2048; done
for off in eight none; do full $off --bytes 11264; full $off --polls; done
