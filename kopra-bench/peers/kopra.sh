#!/usr/bin/env bash
# Builds, starts, measures and stops a five-node Kopra cluster with mutual TLS.
peer=kopra
store_class=KopraStore
source "$(dirname "$0")/common.sh"

build_distribution
library_directory=$distribution_directory/lib
start_proxy 7400
"$JAVA_HOME/bin/java" -cp "$library_directory/*" "$source_directory/src/KopraSetup.java" "$run_directory" 7400

# The heap of each Cassandra node has the same size.
export KOPRA_JAVA_OPTIONS="-Xms8g -Xmx8g ${KOPRA_JAVA_OPTIONS:-}"
for site in 1 2 3 4 5; do
    start_server "$site" "$distribution_directory/bin/kopra" start --config "$run_directory/node$site.yaml"
done
for site in 1 2 3 4 5; do
    wait_until 60 grep -q 'Listening on' "$run_directory/server$site.log"
done
run_at_site 0 "$distribution_directory/bin/kopra" init --config "$run_directory/client.yaml" --timeout 60

DRIVER_OPTIONS="-DkopraConfig=$run_directory/client.yaml -DfullReplicaCount=${FULL_REPLICA_COUNT:-3} ${DRIVER_OPTIONS:-}"
run_driver 4000,8000,12000
