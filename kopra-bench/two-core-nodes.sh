#!/usr/bin/env bash
# Runs `kopra bench ARGUMENTS` on five new nodes, each pinned to two CPUs of its own. Needs 16 idle CPUs.
set -euo pipefail
kopra=${KOPRA:-./kopra}
directory=$(mktemp -d -p .)
trap '$kopra cluster stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT
KOPRA_JAVA_OPTIONS='-XX:ActiveProcessorCount=2 -XX:+AlwaysPreTouch' taskset -c 0-9 \
    "$kopra" cluster start --directory "$directory" --trust-local-clocks --node-memory 6144 --members-per-node 1 >/dev/null
for assignment in a1=0,1 b1=2,3 c1=4,5 d1=6,7 e1=8,9 proxy=10,11; do
    taskset -apc "${assignment#*=}" "$(grep -oP '"pid" *: *\K\d+' "$directory/run/${assignment%=*}.pid.json")" >/dev/null
done
KOPRA_CLI_JAVA_OPTIONS='-Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:+UseZGC' taskset -c "12-$(($(nproc --all) - 1))" \
    "$kopra" bench --config "$directory/client.yaml" --verify-unwritten 0.01 "$@"
