# What `swarmpost fleet` runs on a host, as root. The first argument names a function below, and the rest are its own.
# Each may be killed at any point, and run again.
set -eu
export LC_ALL=C PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin
umask 022
cd /
program=/usr/local/bin/swarmpost
staged=/usr/local/bin/.swarmpost-
unit=/usr/local/lib/systemd/system/swarmpost@.service
modules=/etc/modules-load.d/swarmpost.conf
nodes=/var/lib/swarmpost

fail() { echo "$*" >&2; exit 1; }
# What an interrupted command began here may still be running. Input is read first, since a lost link holds that up for hours.
lock() { exec 9>/run/swarmpost-fleet.lock && flock 9; }
checksum() { sha256sum <"$1" | cut -c -64; }
# A node can put anything in its folder, so root neither reads nor writes there.
as_node() { setpriv --reuid swarmpost --regid swarmpost --clear-groups "$@"; }
# FOLDER. One on a data disk that has outlived its system, or from a backup, may be another user's until `prepare`.
is_foreign() { [ ! -L "$1" ] && [ "$(stat -c %U "$1")" != swarmpost ]; }
as_owner() {
    if is_foreign "$1"; then owner=$(stat -c %u:%g "$1"); else owner=swarmpost:swarmpost; fi
    shift
    setpriv --reuid "${owner%:*}" --regid "${owner#*:}" --clear-groups "$@"
}
holds_node() { [ -s "$1/node.toml" ] || [ -s "$1/card" ]; }
encoded() { [ ! -e "$1" ] || as_owner "${1%/*}" base64 -w 0 "$1"; }
writer='cat >"$0.new" && sync "$0.new" && mv "$0.new" "$0" && sync "${0%/*}"'
write() { mkdir -p "${1%/*}" && sh -c "$writer" "$1"; }
write_as_node() { as_node sh -c "$writer" "$1"; }

# A program from before 0.7.0 has no such command.
level() { "$@" level 2>/dev/null || { [ $? = 2 ] && echo 0; }; }

# PID. Prints "nothing", "installed", or the level of another. The process may be starting or ending, so it is opened once.
program_of() {
    { command exec 3<"/proc/$1/exe"; } 2>/dev/null || { echo nothing && return; }
    case $(readlink /proc/self/fd/3) in */systemd/systemd*) echo nothing && return ;; esac
    if [ /proc/self/fd/3 -ef "$program" ]; then echo installed; else level as_node /proc/self/fd/3; fi
}

list_nodes() {
    for folder in "$nodes"/*; do
        name=${folder##*/}
        holds_node "$folder" || continue
        case $name in *[!A-Za-z0-9_.-]*) fail "$folder has a name that a unit cannot have; move it" ;; esac
        settings=$(encoded "$folder/node.toml")
        card=$(encoded "$folder/card")
        network=$(as_owner "$folder" sh -c 'tr -d "\0" <"$0"' "$folder/network.toml" 2>/dev/null | sed -n 's/^salt = "\([0-9a-f]*\)".*/\1/p')
        state=$(systemctl show --property MainPID,UnitFileState "swarmpost@$name")
        runs=$(program_of "$(echo "$state" | sed -n 's/^MainPID=//p')") || fail "cannot tell which program the node in $folder runs"
        echo "swarmpost node,$name,$settings,$card,$network,$runs,$(echo "$state" | sed -n 's/^UnitFileState=//p')"
    done
}

foreign_folders() {
    for folder in "$nodes"/*; do
        if holds_node "$folder" && is_foreign "$folder"; then echo "$folder"; fi
    done
}

survey() {
    lock
    [ -d /run/systemd/system ] || fail "it does not run systemd"
    [ ! -f "$unit" ] || [ -n "$(foreign_folders)" ] || echo "swarmpost unit,$(base64 -w 0 "$unit")"
    for file in "$staged"*; do
        [ ! -f "$file" ] || echo "swarmpost staged,${file#"$staged"}"
    done
    if [ -f "$program" ]; then
        # One that has been damaged is only replaced.
        echo "swarmpost program,$(checksum "$program"),$("$program" --version 2>/dev/null || :),$(level "$program" || :)"
    fi
    list_nodes
    # A host without these two programs says nothing, and its line is then believed.
    ip -o address show 2>/dev/null | sed -n 's/^.* inet6\{0,1\} \([0-9a-f.:]*\).*/swarmpost address,\1/p'
    ss -Hlntu 2>/dev/null | while read -r _ _ _ _ socket _; do echo "swarmpost socket,$socket"; done
    echo "swarmpost machine,$(cat /proc/sys/kernel/random/boot_id)"
}

# CHECKSUM RELEASE, and the program as input. It waits beside the installed one until `start`.
stage() {
    rm -f "$staged"*
    part=${staged}part-$$
    cat >"$part"
    lock
    [ "$(checksum "$part")" = "$1" ] || fail "the program was damaged on its way"
    chmod 755 "$part"
    release="$("$part" --version), level $(level "$part")" || fail "the program does not run here"
    [ "$release" = "$2" ] || fail "the program is $release, and this command is $2"
    sync "$part"
    mv "$part" "$staged$1"
}

# UNIT MODULES. The unit comes last, since `survey` takes it to mean that the rest is done.
prepare() {
    lock
    getent passwd swarmpost >/dev/null ||
        useradd --system --user-group --home-dir "$nodes" --shell /usr/sbin/nologin swarmpost
    mkdir -p "$nodes"
    # It follows no link, and changes the folder itself last.
    foreign_folders | xargs -r -d '\n' chown -R -h swarmpost:
    printf %s "$2" | write "$modules"
    # A container cannot load modules. Its relays then only send more slowly over TCP.
    modprobe tcp_bbr 2>/dev/null || :
    sync /etc/passwd /etc/group /etc "${nodes%/*}"
    printf %s "$1" | write "$unit"
}

# CHECKSUM, then NAME SETTINGS for each node. Keys are made here, and only the cards leave.
create() {
    lock
    maker=$staged$1
    [ -f "$maker" ] || maker=$program
    shift
    while [ $# -gt 0 ]; do
        install -d -o swarmpost -g swarmpost -m 700 "$nodes/$1"
        sync "$nodes"
        printf %s "$2" | write_as_node "$nodes/$1/node.toml"
        said=$(as_node "$maker" node init --dir "$nodes/$1" 2>&1) || fail "$said"
        shift 2
    done
    list_nodes
}

# CHECKSUM HOW, then NAME SETTINGS for each node, and perhaps the network file as input. Empty settings are left as they are.
# HOW is start, restart, or "restart --no-block". With an empty CHECKSUM the installed program stays.
start() {
    network=$(cat && echo .)
    lock
    if [ -f "$staged$1" ]; then
        mv "$staged$1" "$program"
        sync "${program%/*}"
    fi
    how=$2 units=
    shift 2
    while [ $# -gt 0 ]; do
        if [ -n "$2" ]; then
            # A node that ran on with its old settings would pass for one that has the new.
            systemctl stop "swarmpost@$1"
            printf %s "$2" | write_as_node "$nodes/$1/node.toml"
        fi
        if [ ! -s "$nodes/$1/network.toml" ] && [ "$network" != . ]; then
            case $network in *"$end_of_input.") ;; *) fail "the network file was cut short on its way" ;; esac
            printf %s "${network%"$end_of_input."}" | write_as_node "$nodes/$1/network.toml"
        fi
        units="$units swarmpost@$1"
        shift 2
    done
    # This also has systemd read the unit again.
    systemctl --quiet enable $units
    sync /etc/systemd/system /etc/systemd/system/multi-user.target.wants
    if ! systemctl $how $units 2>/dev/null; then
        journalctl --sync 2>/dev/null || :
        for each in $units; do
            systemctl --quiet is-active "$each" && continue
            fail "$each did not start: $(journalctl --quiet --output cat --lines 1 "_SYSTEMD_UNIT=$each.service" | grep . ||
                echo "see \`journalctl -u $each\` there")"
        done
        fail "a node stopped as it started; see \`journalctl -u 'swarmpost@*'\` there"
    fi
    list_nodes
}
end_of_input='# end'

# NAME... The folders stay.
disable() {
    lock
    for name; do
        systemctl --quiet disable --now "swarmpost@$name"
    done
}

# NAME. Only `fleet backup` asks, and only for a directory node's.
key() { echo "swarmpost key,$(encoded "$nodes/$1/node.key")"; }

# The login may have printed something with no line end.
echo
"$@"
