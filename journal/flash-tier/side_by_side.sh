#!/bin/bash
# Six trials at once on five cores each, for this checkout. Give --flash if it has a flash tier.
# Each line has the classes' requests, p50/p99 and misses, points' p99 by 15 s, the disks' % of time
# (mean/busiest), and then MB/s saved, bytes written for each, and the unsealed GB before and after.
export PYTHONPATH=$PWD/src:$PWD
rm -f ./*.out
at=0
trial() {
    local name=$1 top=/tmp/trial-$at cores=$((at * 5))-$((at * 5 + 4))
    shift
    mkdir -p $top
    TMPDIR=$top taskset -c $cores unshare -mn sh -c "ip link set lo up
        mount -t tmpfs -o size=20G trial $top
        timeout -s INT -k 20 240 python -m benchmarks.timed_disks --keep ../keep --seconds 60 $*" \
        >"$name.out" 2>&1 &
    at=$((at + 1))
}
trial a20 "$@"
trial b60 "$@" --rate 60000
trial c60late "$@" --rate 60000 --late 110
trial d60kill "$@" --rate 60000 --kill
trial e20late-hard --late 110
[ $# = 0 ] || trial f60-hard --rate 60000
wait
for out in ./*.out; do
    echo "$out"
    grep -q '^{' "$out" || { tail -c 280 "$out"; continue; }
    grep -E '^(point|small|full|running) ' "$out" |
        sed -E 's/ (ms|s) /\1 /g; s/([0-9]) (refused|failed|wrong)/\1\2/g; s/, /,/g' |
        awk '{printf "%s %s %s/%s m:%s; ", substr($1, 1, 1), $2, $3, $4, $1 == "running" ? $5 : $6}'
    grep -E '^[0-9]+ s ' "$out" | sed -E 's/ (ms|s)( |$)/\1 /g' | awk '{printf "%s ", $2}'
    grep -E '^  (all|reads beyond)' "$out" | awk '{printf "%s %s/%s ", $1, $(NF - 1), $NF}'
    grep '^{' "$out" | tr -cd '0-9., \n' | tr -s ' '
done
