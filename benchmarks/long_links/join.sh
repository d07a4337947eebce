#!/bin/bash
# Makes the network namespaces site1 to site3, at 10.9.0.1 to 10.9.0.3, and holds them until ended.
# Between them are 60 ms round trip, 0.1% loss, MTU 1500, and the Gbit/s given or 10.
# A fourth, site4, is for a client. It reaches only site1, in 30 ms round trip.
# Needs root, gcc and iproute2.
set -eu
wire=$(mktemp)
trap 'kill $(jobs -p); rm "$wire"; for n in 1 2 3 4; do ip netns del site$n; done' EXIT
gcc -O2 -pthread -o "$wire" "$(dirname "$0")/wire.c" -lm

for n in 1 2 3 4; do
  ip netns add site$n
  ip -n site$n link set lo up
  ip -n site$n address add 10.9.0.$n/32 dev lo
done

attach() {
  until ip -n site1 link show "link$1$2" &> /dev/null; do sleep 0.1; done
  ip -n site1 link set "link$1$2" netns "site$1"
  ip -n "site$1" link set "link$1$2" txqueuelen 30000 up
  ip -n "site$1" route add "10.9.0.$2" dev "link$1$2" src "10.9.0.$1"
}
for pair in "1 2 30" "1 3 30" "2 3 30" "1 4 15"; do
  read -r one other delay <<< "$pair"
  ip netns exec site1 "$wire" "link$one$other" "link$other$one" "$delay" 0.1 "${1:-10}" &
  attach "$one" "$other"
  attach "$other" "$one"
done
echo "joined"
wait
