#!/bin/bash
# The steps of true-size ingest at one site, whose nodes each have a machine and a small disk.
# LAKE is the federation's folder, which every machine needs at that path. STORE holds a machine's
# data, and LOGS its logs and records. NSIDE (2048) makes the fields smaller.
#
#   describe "GATEWAY..." "NODE..."     once: writes LAKE. The first three gateways have etcd
#   serve HOST          on each of those: starts its servers
#   create HOST         on the first gateway, once
#   prepare             on each generator: makes its fields
#   write K N RATE SECONDS START [OPTION...]    on generator K of N. RATE is the MB/s of them all,
#                       and START is in seconds since 1970
set -eu
true_size=(python "$(dirname "$0")/../true_size.py" "$LAKE" --nside "${NSIDE:-2048}" --keep "$STORE")

case ${1:?a step} in
  describe)
    read -ra gateways <<< "$2"
    catalog=${gateways[*]:0:3}
    cat > "$LAKE.yaml" << END
config: $LAKE
data: $STORE
settings: {repair_after: 30, sealing_memory: 4400000000}
sites:
  site1:
    gateways: [${2// /,}]
    catalog: [${catalog// /,}]
    nodes: [${3// /,}]
END
    cubelake federation init "$LAKE.yaml" "$LAKE" > /dev/null
    ;;
  serve) python -m benchmarks.machines serve "$LAKE/lake.yaml" "$2" --logs "$LOGS" ;;
  create)
    cubelake site create "$LAKE/lake.yaml" "site1-gateway-$2"
    cubelake health "$LAKE/lake.yaml" "site1-gateway-$2" --wait 120
    ;;
  prepare) "${true_size[@]}" --seconds 0 ;;
  write)
    "${true_size[@]}" --generator "$2" --generators "$3" --rate $(($4 / $3)) --seconds "$5" \
      --start-at "$6" --writers 3 --run-steps 24 --window 180 --reads 0.25 --downloads 0.003 \
      --records "$LOGS/$6-$2.json" "${@:7}"
    ;;
  *) echo "there is no step $1" >&2 && exit 2 ;;
esac
