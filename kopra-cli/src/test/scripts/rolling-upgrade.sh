#!/usr/bin/env bash
# Upgrades a local cluster of five sites, rolls it back and finalizes it, under `mail` and a recorded history.
#   rolling-upgrade.sh DIRECTORY [OPTION of `kopra cluster start`]...
#   OLD_KOPRA  the launcher of the previous release. Default: a copy of this build without its highest cluster version
#   RATE       of `mail`; default 1000
#   DURATION   of both loads in seconds, which the steps must not outlast; default 600
set -euo pipefail
# shellcheck source=kopra-bench/scripts.sh
source "$(dirname "${BASH_SOURCE[0]}")/../../../../kopra-bench/scripts.sh"

readonly directory=$1 duration=${DURATION:-600}
readonly resource=io/kopra/core/model/highest-cluster-version
shift
mkdir "$directory"
build_distribution
cp -r "$distribution_directory" "$directory/new"
readonly new=$directory/new/bin/kopra old=${OLD_KOPRA:-$directory/old/bin/kopra}
export KOPRA_CONFIG=$directory/cluster/client.yaml

if [[ -z ${OLD_KOPRA:-} ]]; then
    cp -r "$directory/new" "$directory/old"
    mkdir -p "$directory/${resource%/*}"
    echo $(($(<"$root_directory/kopra-core/src/main/resources/$resource") - 1)) >"$directory/$resource"
    "$JAVA_HOME/bin/jar" --update --file "$directory"/old/lib/*kopra-core*.jar -C "$directory" "$resource"
fi

fail() {
    echo "FAILED: $1" >&2
    exit 1
}

# install_build LAUNCHER SITE...
install_build() {
    local launcher=$1 site
    for site in "${@:2}"; do
        echo "$SECONDS s: $launcher on site $site"
        "$launcher" cluster restart --graceful --directory "$directory/cluster" "$site"
        until [[ $("$new" status --json) == *'"is_fully_replicated":true'* ]]; do sleep 1; done
    done
}

trap 'jobs -p | xargs -r kill || true; "$new" cluster stop --directory "$directory/cluster"' EXIT
"$old" cluster start --directory "$directory/cluster" --trust-local-clocks "$@"
"$old" bench mail --groups 1000 --rate "${RATE:-1000}" --duration "$duration" --json >"$directory/mail.json" 2>"$directory/mail.log" &
readonly mail_pid=$!
"$old" verify record --duration "$duration" --rate 100 --check-replicas --output "$directory/history" 2>"$directory/record.log" &
readonly record_pid=$!
until grep -q "in budget" "$directory/mail.log"; do sleep 1; done
SECONDS=0

install_build "$new" a b c
! "$new" upgrade finalize || fail "the upgrade was finalized beside old nodes"
install_build "$old" a b c
install_build "$new" a b c d e
"$new" cluster kill --directory "$directory/cluster" e
"$new" upgrade finalize
"$old" cluster restart --directory "$directory/cluster" e
until grep -rh --include='e1*.log' 'cannot be rolled back' "$directory/cluster"; do sleep 1; done
install_build "$new" e
"$new" upgrade status
((SECONDS < duration)) || fail "the steps took $SECONDS s, and outlasted the load; raise DURATION"

wait "$mail_pid" "$record_pid"
grep -oE '"(transactions_per_second|within_budget_fraction|failed_count|p99_ms|is_verified)":[^,]*' "$directory/mail.json" | sed -n 1,5p
[[ $(<"$directory/mail.json") == *'"is_verified":true'* ]] || fail "mail is not verified"
! grep -q '"failed_count":[1-9]' "$directory/mail.json" || fail "requests of mail have failed"
"$new" verify history "$directory/history"
