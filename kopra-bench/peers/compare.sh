#!/usr/bin/env bash
# Runs the stores in the arguments in turn, on the same cores, and prints each one's peak runs. docs/comparison.md has the method.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"

(($# > 0)) || set -- kopra etcd postgresql
for store in "$@"; do
    [[ $store =~ ^(kopra|etcd|postgresql|mongodb|cassandra)$ ]] ||
        { echo "unknown store: $store; expected kopra, etcd, postgresql, mongodb or cassandra" >&2; exit 2; }
done

output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
export DRIVER_OPTIONS="-DlatencyRunCount=0 -DrunCount=1 ${DRIVER_OPTIONS:-}"
# Only the busy mailbox needs PostgreSQL's lock_timeout. On a saturated primary it can abort every commit (journal/comparison.md).
export LOCK_TIMEOUT_MILLIS=${LOCK_TIMEOUT_MILLIS:-0}

for ((round = 1; round <= ${ROUND_COUNT:-3}; round++)); do
    for store in "$@"; do
        echo "round $round: $store"
        "./$store.sh" | tee -a "$output_directory/$store"
    done
done

# list_values STORE FIELD
list_values() {
    sed -n "s/^peak .* $2=\([0-9]*\).*/\1/p" "$output_directory/$1" | paste -sd ' '
}
for store in "$@"; do
    echo "$store: commits per core-second: $(list_values "$store" commits_per_core_s);" \
        "commits a second: $(list_values "$store" commits_per_s)"
done
