#!/bin/bash
# Takes the steps of one_site.sh on this machine, with fields of 1.5 MB and loopback addresses.
# One node is destroyed under load. Then every server is killed, and the site resumes without two.
# A kill loses no write, so only real power cuts test the syncs. It takes five minutes and 4 GB.
set -eu
top=$(mktemp -d) step=$(dirname "$0")/one_site.sh
export LAKE=$top/lake STORE=$top/store LOGS=${1:?a folder for the logs} NSIDE=256 WINDOW=90
gateways=$(echo 127.0.1.{1..3}) nodes=$(echo 127.0.2.{1..7}) lost=127.0.2.7
power_off() { for host in "$@"; do kill -9 $(< "$LOGS/$host.pids") 2> /dev/null || true; done; }
power_on() { for host in "$@"; do "$step" serve "$host"; done; }
trap 'power_off $gateways $nodes; kill $(jobs -p) 2> /dev/null; rm -rf "$top"' EXIT

mkdir -p "$LOGS"
"$step" describe "$gateways" "$nodes"
power_on $gateways $nodes
"$step" create 127.0.1.1
"$step" prepare

start=$(($(date +%s) + 5))
"$step" watch 150 $start &
"$step" write 0 1 6 150 $start &
sleep 90
power_off $lost
rm -r "${STORE:?}/$lost"
wait $!

WINDOW=600 "$step" write 0 1 3 20 $(($(date +%s) + 5)) --may-refuse &
sleep 15
power_off $gateways $nodes
power_on $gateways ${nodes% * *}
until "$step" resume; do sleep 2; done
wait $!
