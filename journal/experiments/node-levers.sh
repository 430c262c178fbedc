#!/bin/bash
# Times each lever by switching it off, in a release build with node-levers.patch.
# Usage, on 32 quiet cores: node-levers.sh RELEASE_FOLDER_OF_THE_OLD_COMMIT
new=target/release
thin() { # Side by side, each on cores and with a program file of its own.
    mkdir -p "run$1"; cp "$4/swarmpost-lab" "run$1"
    figures=$(OFF=$3 taskset -c "$(($1 * 2))-$(($1 * 2 + 1))" bench/node-cpu "run$1/swarmpost-lab" "bench/$2-swarms.toml" 2>&1 | tail -1)
    echo "$2 $3 ${figures:0:150}" | sed 's/directory=/d=/; s/storage=/s=/; s/relay=/r=/; s/delivery=[^ ]*//; s/[a-z-]*: PASSED//' > "figures$1"
}
place=0
for off in none one trail rest routine alarm files one,alarm,files,routine; do thin $place quiet $off $new & place=$((place + 1)); done
thin 8 quiet old "$1" &
place=9
for off in none one alarm; do thin $place idle $off $new & place=$((place + 1)); done
thin 12 idle old "$1" &
wait; cat figures?*
