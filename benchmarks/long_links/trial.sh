#!/bin/bash
# trial.sh DIR RATE:SECONDS[:FAULT]...   for example: trial.sh lake 50000:120 500000:60:dead
# A FAULT is dead (a node, killed midway), slow (a node that runs a hundredth of the time) or greedy
# (an analyst with 8 full basins in flight). In place of a trial, `alone` times single requests,
# and `copy:STEPS` a copy of so many fields, in a DIR of its own. Likewise `mirror:SECONDS` times a
# mirror of a run that writes for so long. GBIT is the links' rate.
# Times the mix over join.sh's links. Each site has TLS, GATEWAYS (2) gateways, four nodes, three etcd
# members and a generator of its own, and ingests 40 fields a second.
# A trial that is named more than once is also reported pooled.
# The archive is loaded in the true-size layout unless DIR has it. NSIDE is its grid, and LOAD
# holds further options for that, such as "--packing noisy-16". MIX holds some for the mix.
# Reads are cold. LEAD is the seconds in which the running simulation writes its first 500 steps.
# Needs what join.sh needs, and cubelake and etcd on PATH. Exits with 1 after any miss.
set -eu
mkdir -p "${1:?a folder for the lake}"
folder=$(realpath "$1")
shift
lake=$folder/federation nside=${NSIDE:-64}
declare -A servers
first=${1:?a trial} victim=site2-node-10.9.0.2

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
  echo "settings:"
  cubelake bench settings --nside "$nside" | sed -E 's/ ?--setting ([a-z_]+)=([0-9]+)/  \1: \2\n/g'
  [[ $first != @(copy|mirror):* ]] || printf '  %s\n' "keep_aside: 1" "seal_after: 3600"
  echo "sites:"
  for n in 1 2 3; do
    local host=10.9.0.$n
    echo "  site$n:"
    echo "    gateways: [$(yes $host | head -n "${GATEWAYS:-2}" | paste -sd,)]"
    echo "    catalog: [$host, $host, $host]"
    echo "    nodes: [$host, $host, $host, $host]"
  done
}

processes() { basename -s .service "$lake/machines/10.9.0.$1"/systemd/* | sed 's/^cubelake-//'; }

await_health() {
  for name in $(processes "$1"); do
    at "$1" cubelake health "$lake/lake.yaml" "$name" --wait 120 > /dev/null || return
  done
}

create() { at "$1" cubelake site create "$lake/lake.yaml" "site$1-gateway-10.9.0.$1" > /dev/null; }

load() {
  at "$1" cubelake bench load "$lake" --site "site$1" --oracle "$folder/oracle" --nside "$nside" ${LOAD:-}
}

serve() {
  ip netns exec "site$1" cubelake serve "$lake/lake.yaml" "$2" &>> "$folder/logs/$2" &
  servers[$2]=$!
}

generate() {
  local greedy=0
  [[ $fault = greedy && $1 = 1 ]] && greedy=8
  at "$1" cubelake bench mix "$lake" --site "site$1" --oracle "$folder/oracle" --ingest "${INGEST:-40}" \
    --generators 3 --generator $(($1 - 1)) --records "$records-$seed-$1.json" --greedy $greedy \
    ${MIX:-} "${@:2}" > /dev/null
}

disturb() {
  local node=${servers[$victim]}
  case $fault in
    dead) sleep $((lead + seconds / 2)) && kill -KILL "$node" ;;
    slow)
      sleep "$lead"
      for _ in $(seq $((2 * seconds))); do
        kill -STOP "$node" && sleep 0.5 && kill -CONT "$node" && sleep 0.005
      done
      ;;
  esac
}

# The hundredths of a second that the servers of a role have spent, with their children.
spent() {
  local name pid
  for name in "${!servers[@]}"; do
    [[ $name = *-$1-* ]] || continue
    for pid in ${servers[$name]} $(pgrep -P "${servers[$name]}"); do cat "/proc/$pid/stat" || true; done
  done 2> /dev/null | awk '{ sum += $14 + $15 } END { print sum }'
}

meter() {
  local role
  declare -A before
  sleep "$lead"
  for role in gateway node catalog; do before[$role]=$(spent $role); done
  sleep "$seconds"
  echo -n "The lake's CPU a request, ingest and upkeep included:"
  for role in gateway node catalog; do
    echo -n " $role $((($(spent $role) - before[$role]) * 36000 / rate / seconds)) ms"
  done
  echo
}

stop() {
  kill -CONT "${servers[$victim]}" 2> /dev/null || true
  kill "${servers[@]}" 2> /dev/null && wait "${servers[@]}" || true
  kill "$links" && wait "$links" || true
}

exec {joined}< <(exec "$(dirname "$0")/join.sh" ${GBIT:-})
links=$!
read -r -u $joined
trap stop EXIT

describe_hosts > "$folder/hosts.yaml"
cubelake federation init "$folder/hosts.yaml" "$lake" > /dev/null
rm -rf "$folder/records"
mkdir -p "$folder"/{logs,records}
for n in 1 2 3; do
  for name in $(processes $n); do serve $n "$name"; done
done
[[ -e $folder/created ]] || { everywhere create && touch "$folder/created"; }
everywhere await_health

if [[ ! -e $folder/loaded && $1 != @(copy|mirror):* ]]; then
  everywhere load
  touch "$folder/loaded"
fi

status=0 lead=${LEAD:-80}
for trial in "$@"; do
  echo "== $trial"
  IFS=: read -r rate seconds fault <<< "$trial"
  if [ "$trial" = alone ]; then
    for n in 1 4; do at $n python "${ALONE:-$(dirname "$0")/alone.py}" "$lake" "$folder/oracle" site$n; done
    continue
  fi
  if [ "$rate" = copy ]; then
    python "$(dirname "$0")/copy_rate.py" "$lake" "$nside" "$seconds"
    continue
  fi
  if [ "$rate" = mirror ]; then
    python "$(dirname "$0")/mirror_lag.py" "$lake" "$nside" "$seconds" || status=1
    continue
  fi
  records=$folder/records/$trial seed=$RANDOM
  disturb &
  disturbing=$!
  meter &
  metering=$!
  everywhere generate --rate "$rate" --seconds "$seconds" \
    --seed $seed --start-at $(($(date +%s) + lead)) || status=1
  wait $disturbing $metering
  cubelake bench report "$records-$seed"-{1,2,3}.json || status=1
  if [ "$fault" = dead ]; then
    serve 2 $victim
    await_health 2
  fi
done
for trial in $(printf '%s\n' "$@" | grep -vx alone | sort | uniq -d); do
  echo "== $trial, pooled"
  cubelake bench report "$folder/records/$trial"-*.json || status=1
done
exit $status
