#!/bin/bash
# Runs trials of this checkout at once, on five cores each. An argument has one trial's options.
# Each line has the classes' requests, p50/p99 and misses; points' p99/all misses by 15 s; the disks'
# % of time (mean/busiest); MB/s saved, bytes written for each, and the unsealed GB before and after.
export PYTHONPATH=$PWD/src:$PWD
top=$(mktemp -d) first=${FIRST_CORE:-0} at=0
for options in "$@"; do
    mkdir "$top/$at"
    TMPDIR=$top/$at taskset -c $((first + at * 5))-$((first + at * 5 + 4)) unshare -mn sh -c "
        ip link set lo up; mount -t tmpfs -o size=20G trial $top/$at
        timeout -s INT -k 20 ${LIMIT:-300} python -m benchmarks.timed_disks --keep ../keep $options" \
        > "$top/$at.out" 2>&1 &
    at=$((at + 1))
done
wait
for at in $(seq 0 $(($# - 1))); do
    out=$top/$at.out
    echo "${@:at+1:1}"
    grep -q '^{' "$out" || { tail -c 200 "$out"; continue; }
    grep -E '^(point|small|full|running) ' "$out" |
        sed -E 's/ (ms|s) /\1 /g; s/([0-9]) (refused|failed|wrong)/\1\2/g; s/, /,/g' |
        awk '{printf "%s %s %s/%s m:%s; ", substr($1, 1, 1), $2, $3, $4, $1 == "running" ? $5 : $6}'
    grep -E '^[0-9]+ s ' "$out" | sed -E 's/ (ms|s)( |$)/\1 /g' | awk '{printf "%s/%s ", $2, $NF}'
    grep -E '^  (all|reads beyond)' "$out" | awk '{printf "%s %s/%s ", $1, $(NF - 1), $NF}'
    grep '^{' "$out" | tr -cd '0-9., \n' | tr -s ' '
done
rm -r "$top"
