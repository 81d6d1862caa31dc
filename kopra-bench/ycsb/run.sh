#!/usr/bin/env bash
# Runs YCSB against a Kopra cluster. Usage: run.sh CONFIG_FILE load|a|b|c|f [YCSB_ARGUMENT...]
set -euo pipefail

case ${2:-} in
    load) workload=(-load) ;;
    a) workload=(-t -p readproportion=0.5 -p updateproportion=0.5) ;;
    b) workload=(-t -p readproportion=0.95 -p updateproportion=0.05) ;;
    c) workload=(-t -p readproportion=1 -p updateproportion=0) ;;
    f) workload=(-t -p readproportion=0.5 -p updateproportion=0 -p readmodifywriteproportion=0.5) ;;
    *) echo "usage: $0 CONFIG_FILE load|a|b|c|f [YCSB_ARGUMENT...]" >&2; exit 2 ;;
esac

bench_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
source "$bench_directory/scripts.sh"
ycsb_directory=$bench_directory/target/ycsb
[[ -d $ycsb_directory ]] || copy_dependencies "$bench_directory/ycsb/pom.xml" "$ycsb_directory"
build_distribution

exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$distribution_directory/lib/*:$ycsb_directory/*" site.ycsb.Client -db io.kopra.bench.ycsb.KopraBinding \
    -p kopra.config="$1" -p workload=site.ycsb.workloads.CoreWorkload -p requestdistribution=zipfian \
    -p recordcount=1000 -p operationcount=1000 "${workload[@]}" "${@:3}"
