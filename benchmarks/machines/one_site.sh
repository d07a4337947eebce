#!/bin/bash
# The steps of true-size ingest at one site, whose nodes each have a machine and a small disk.
# LAKE is the federation's folder, which every machine needs at that path. STORE holds a machine's
# data, and LOGS its logs and records. Each node has a flash tier and a main one, as two folders.
# A generator has WRITERS (2). A run has RUN_STEPS (64) steps, and expires WINDOW (120) seconds after
# its end. Its layers merge and leave flash 30 s after the last is sealed. NSIDE (2048) makes the
# fields smaller. rehearse.sh takes every step.
#
#   describe "GATEWAY..." "NODE..."     once: writes LAKE. The first three gateways have etcd
#   serve HOST          on each of those, and again after a power cut: starts its servers
#   create HOST         on the first gateway, once
#   prepare             on each generator: makes its fields
#   write K N RATE SECONDS START [OPTION...]    on generator K of N. RATE is the MB/s of them all,
#                       and START is in seconds since 1970. It ends by reading all that should live
#   watch SECONDS START on one generator: prints the site's rates and backlogs
#   resume              anywhere, if a machine stays away after a power cut of the whole site
set -eu
nside=${NSIDE:-2048}
true_size=(python "$(dirname "$0")/../true_size.py" "$LAKE" --nside "$nside" --keep "${FIELDS:-$STORE}")
true_size+=(--distinct 16) # Fewer would compress as cubes.

hosts_file() {
  local gateways catalog host
  read -ra gateways <<< "$1"
  catalog=${gateways[*]:0:3}
  printf '%s\n' "config: $LAKE" "data: $STORE" "settings:"
  printf '  %s\n' "repair_after: 30" "abandon_after: 30" "sealing_memory: 9000000000"
  cubelake bench settings --nside "$nside" | sed -E 's/ ?--setting ([a-z_]+)=([0-9]+)/  \1: \2\n/g'
  printf '%s\n' "sites:" "  site1:"
  printf '    %s\n' "gateways: [${1// /,}]" "catalog: [${catalog// /,}]" "nodes:"
  for host in $2; do
    echo "      - {host: $host, disks: [{name: $host-main, data: $STORE/$host/main},"
    echo "          {name: $host-flash, data: $STORE/$host/flash, flash: true}]}"
  done
}

case ${1:?a step} in
  describe)
    hosts_file "$2" "$3" > "$LAKE.yaml"
    cubelake federation init "$LAKE.yaml" "$LAKE" > /dev/null
    ;;
  serve) python -m benchmarks.machines serve "$LAKE/lake.yaml" "$2" --logs "$LOGS" > "$LOGS/$2.pids" ;;
  create)
    cubelake site create "$LAKE/lake.yaml" "site1-gateway-$2"
    cubelake health "$LAKE/lake.yaml" "site1-gateway-$2" --wait 120
    ;;
  prepare) "${true_size[@]}" --seconds 0 ;;
  write)
    "${true_size[@]}" --generator "$2" --generators "$3" --rate "$(awk "BEGIN {print $4 / $3}")" \
      --seconds "$5" --start-at "$6" --writers "${WRITERS:-2}" --run-steps "${RUN_STEPS:-64}" \
      --window "${WINDOW:-120}" --expire-whole --reads 0.25 --downloads 0.003 \
      --records "$LOGS/$6-$2.json" "${@:7}"
    ;;
  watch) python -m benchmarks.machines watch "$LAKE" --seconds "$2" --start-at "$3" ;;
  resume) cubelake site resume "$LAKE" site1 --yes ;;
  *) echo "there is no step $1" >&2 && exit 2 ;;
esac
