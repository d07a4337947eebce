#!/usr/bin/env bash
# stand_in.sh FOLDER [DAYS]: what cold requests read from real 100 MB fields, and from the
# benchmark's small ones in the true-size layout. It needs 0.4 GB of disk for each day.
set -euo pipefail
lake=${1:?a scratch folder}/lake days=${2:-48}
trap 'cubelake down "$lake" >/dev/null 2>&1; rm -rf "$lake"' EXIT

for shape in "nested noisy-16" "nested smooth-24" "rows noisy-16"; do
    read -r order packing <<<"$shape"
    for nside in 2048 64; do
        echo "## $order, $packing, nside $nside"
        cubelake up "$lake" --detach --sites orca --gateways 1 --nodes 3 --copies 1 \
            --setting scrub_rate=1 --setting seal_after=60 >/dev/null
        cubelake bench load "$lake" --order "$order" --packing "$packing" --nside "$nside" \
            --series 1 --days "$days" --processes 1
        cubelake bench once "$lake" --running 0 --runs 40 --seed 1
        cubelake down "$lake" >/dev/null && rm -r "$lake"
    done
done
