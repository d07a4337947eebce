#!/bin/bash
# trial.sh DIR RATE:SECONDS...   for example: trial.sh lake 50000:120 500000:60
# Times the mix over join.sh's links. Each site has TLS, two gateways, three nodes, three etcd
# members and a generator of its own, and ingests 40 fields a second.
# The archive is loaded unless DIR has it. LOAD holds options for that, such as "--nside 32".
# Needs what join.sh needs, and cubelake and etcd on PATH. Exits with 1 after any miss.
set -eu
mkdir -p "${1:?a folder for the lake}"
folder=$(realpath "$1")
shift
lake=$folder/federation
servers=()

at() { ip netns exec "site$1" "${@:2}"; }

# Runs `COMMAND N ARGUMENTS` for the three sites at once.
everywhere() {
  local started=() status=0 n job
  for n in 1 2 3; do
    "$1" $n "${@:2}" &
    started+=($!)
  done
  for job in "${started[@]}"; do wait "$job" || status=1; done
  return $status
}

describe_hosts() {
  echo "config: $lake"
  echo "data: $folder/data"
  echo "sites:"
  for n in 1 2 3; do
    local host=10.9.0.$n
    echo "  site$n:"
    echo "    gateways: [$host, $host]"
    echo "    catalog: [$host, $host, $host]"
    echo "    nodes: [$host, $host, $host]"
  done
}

processes() { basename -s .service "$lake/machines/10.9.0.$1"/systemd/* | sed 's/^cubelake-//'; }

await_health() {
  for name in $(processes "$1"); do
    at "$1" cubelake health "$lake/lake.yaml" "$name" --wait 120 > /dev/null || return
  done
}

load() {
  at "$1" cubelake bench load "$lake" --site "site$1" --oracle "$folder/oracle" ${LOAD:-}
}

generate() {
  at "$1" cubelake bench mix "$lake" --site "site$1" --oracle "$folder/oracle" --ingest 40 \
    --generators 3 --generator $(($1 - 1)) --records "$folder/records/$1.json" "${@:2}" > /dev/null
}

stop() {
  kill "${servers[@]}" 2> /dev/null && wait "${servers[@]}" || true
  kill "$links" && wait "$links" || true
}

exec {joined}< <(exec "$(dirname "$0")/join.sh")
links=$!
read -r -u $joined
trap stop EXIT

describe_hosts > "$folder/hosts.yaml"
cubelake federation init "$folder/hosts.yaml" "$lake" > /dev/null
mkdir -p "$folder"/{logs,records}
for n in 1 2 3; do
  for name in $(processes $n); do
    ip netns exec site$n cubelake serve "$lake/lake.yaml" "$name" &> "$folder/logs/$name" &
    servers+=($!)
  done
done
everywhere await_health

if [ ! -e "$folder/loaded" ]; then
  everywhere load
  touch "$folder/loaded"
fi
# Warms the page cache. Expiry may delete a file meanwhile.
find "$folder"/data/*-node-* -type f -print0 | xargs -0 -P 8 -n 16 cat &> /dev/null || true

status=0
for trial in "$@"; do
  rm -f "$folder"/records/*
  everywhere generate --rate "${trial%:*}" --seconds "${trial#*:}" \
    --seed $RANDOM --start-at $(($(date +%s) + ${LEAD:-15})) || status=1
  cubelake bench report "$folder"/records/{1,2,3}.json || status=1
done
exit $status
