#!/bin/bash
# The steps of the mix at three sites, whose machines each have a gateway and a node of DISKS (8).
# With GATEWAYS, so many of a site's first machines have only a gateway, and the others only a node.
# Each such machine runs LOOPS (1) gateways, since one uses little more than a core.
# LAKE is the federation's folder, which every machine needs at that path. STORE holds a machine's
# data, and LOGS its logs and records. YEARS (30) shortens the archive. NODES (1) share the disks.
#
#   describe HOST...    once: writes LAKE. Each site has a third of the hosts, in this order
#   serve HOST          on each of those: starts its servers, and keeps its reads cold
#   stop HOST           ends what `serve` started, so that another build can take over the data
#   create SITE HOST    on each site's first host, once. SITE is 1, 2 or 3
#   load SITE           on three generators; `prepare` on the others
#   mix SITE K N RATE SECONDS START [OPTION...]   on generator K of N. START is in seconds since
#                       1970, and a minute away for twelve generators. Generators 0 to 2 also
#                       write to sites 1 to 3, a step at a time, so put each at that site
# Then `cubelake bench report LOGS/START-*.json` shows where the time went.
set -eu
archive=(--nside 32 --years "${YEARS:-30}")

list() { local IFS=,; echo "[$*]"; }

hosts_file() {
  local each=$(($# / 3)) own=${GATEWAYS:-0} site host first disks gateways
  printf '%s\n' "config: $LAKE" "data: $STORE" "settings:"
  cubelake bench settings --nside 32 | sed -E 's/ ?--setting ([a-z_]+)=([0-9]+)/  \1: \2\n/g'
  echo "sites:"
  for site in 1 2 3; do
    echo "  site$site:"
    gateways=$(for _ in $(seq "${LOOPS:-1}"); do echo "${@:1:${GATEWAYS:-each}}"; done)
    printf '    %s\n' "gateways: $(list $gateways)" "catalog: $(list "${@:own+1:3}")" "nodes:"
    for host in "${@:own+1:each-own}"; do
      for first in $(seq "${NODES:-1}"); do
        disks=$(seq -f "$STORE/$host/%g" "$first" "${NODES:-1}" "${DISKS:-8}")
        echo "      - {host: $host, disks: $(list $disks)}"
      done
    done
    shift $each
  done
}

case ${1:?a step} in
  describe)
    hosts_file "${@:2}" > "$LAKE.yaml"
    cubelake federation init "$LAKE.yaml" "$LAKE" > /dev/null
    ;;
  serve)
    python -m benchmarks.machines serve "$LAKE/lake.yaml" "$2" --logs "$LOGS" > "$LOGS/$2.pids"
    if [[ -d $STORE/$2 ]]; then
      cubelake bench evict --seconds 3600 "$STORE/$2"/* &>> "$LOGS/evict.log" &
      echo $! >> "$LOGS/$2.pids"
    fi
    ;;
  stop)
    for pid in $(< "$LOGS/$2.pids"); do kill "$pid" || true; done
    for pid in $(< "$LOGS/$2.pids"); do timeout 30 tail --pid "$pid" -f /dev/null; done
    ;;
  create)
    cubelake site create "$LAKE/lake.yaml" "site$2-gateway-$3"
    cubelake health "$LAKE/lake.yaml" "site$2-gateway-$3" --wait 120
    ;;
  load) cubelake bench load "$LAKE" --site "site$2" --oracle "$STORE/oracle" "${archive[@]}" ;;
  prepare) cubelake bench prepare "$STORE/oracle" "${archive[@]}" ;;
  mix)
    cubelake bench mix "$LAKE" --site "site$2" --oracle "$STORE/oracle" --ingest 40 \
      --identities "${IDENTITIES:-300}" --generator "$3" --generators "$4" --rate "$5" --seconds "$6" \
      --start-at "$7" --seed "$7" --records "$LOGS/$7-$3.json" "${@:8}"
    ;;
  *) echo "there is no step $1" >&2 && exit 2 ;;
esac
