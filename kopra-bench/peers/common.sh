# Sourced by each peer script after it sets $peer and $store_class. docs/comparison.md lists the environment variables.
set -euo pipefail

source_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
source "$source_directory/../scripts.sh"
work_directory=${PEERS_WORK_DIRECTORY:-${TMPDIR:-/tmp}/peers}
install_directory=$work_directory/install/$peer
read -ra server_cores <<< "${SERVER_CORES:-0-2 3-5 6-8 9-11 12-14}"
client_cores=${CLIENT_CORES:-15-19}
mkdir -p "$work_directory/install"
run_directory=$(mktemp -d "$work_directory/$peer.XXXXXX")
proxy_pid=
driver_pid=
server_pids=()

taskset -cp "$(IFS=,; echo "${server_cores[*]}"),$client_cores" $$ > /dev/null
ulimit -n "$(ulimit -Hn)"

stop_processes() {
    # SIGKILL is sufficient because the data directories are deleted.
    kill -KILL $driver_pid "${server_pids[@]}" $proxy_pid 2> /dev/null || true
    wait 2> /dev/null
    rm -rf "$run_directory"/data*
}
trap stop_processes EXIT
trap 'exit 130' INT TERM

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
    local timeout_seconds=$1 deadline=$((SECONDS + $1))
    shift
    until "$@" > /dev/null 2>&1; do
        ((SECONDS < deadline)) || { echo "timeout after $timeout_seconds s: $*" >&2; return 1; }
        sleep 0.5
    done
}

# start_proxy PORT...: builds the proxy and the load driver, then starts the proxy. The driver uses the jars in
# $library_directory if that is set: Kopra needs other versions of Netty and gRPC than the other stores' clients.
start_proxy() {
    if [[ -z ${library_directory:-} ]]; then
        library_directory=$work_directory/install/clients
        copy_dependencies "$source_directory/pom.xml" "$library_directory"
    fi
    "$JAVA_HOME/bin/javac" -proc:none -cp "$library_directory/*" -d "$run_directory/classes" \
        "$source_directory"/src/driver/*.java "$source_directory/src/stores/$store_class.java"
    gcc -O2 -Wall -Wextra -pthread -o "$run_directory/delay_proxy" "$source_directory/delay_proxy.c"
    taskset -c "$client_cores" "$run_directory/delay_proxy" "$@" > "$run_directory/proxy.log" 2>&1 &
    proxy_pid=$!
    wait_until 10 grep -q ready "$run_directory/proxy.log"
}

# run_at_site SITE COMMAND...: SITE is 1 to 5, or 0 for the network of the load driver.
run_at_site() {
    nsenter --net="/proc/$proxy_pid/fd/$((100 + $1))" "${@:2}"
}

# start_server SITE COMMAND...: COMMAND must not fork, because its PID is used for CPU accounting.
start_server() {
    nsenter --net="/proc/$proxy_pid/fd/$((100 + $1))" taskset -c "${server_cores[$1 - 1]}" "${@:2}" \
        > "$run_directory/server$1.log" 2>&1 &
    server_pids+=($!)
}

# run_driver DEFAULT_CLIENT_COUNTS
run_driver() {
    echo "logs and results.txt: $run_directory"
    nsenter --net="/proc/$proxy_pid/fd/100" taskset -c "$client_cores" \
        "$JAVA_HOME/bin/java" -Xms6g -Xmx6g ${DRIVER_OPTIONS:-} \
        -cp "$run_directory/classes:$library_directory/*" peers.LoadDriver \
        "$store_class" "${CLIENT_COUNTS:-$1}" "$proxy_pid" "$(IFS=,; echo "${server_pids[*]}")" \
        > >(tee "$run_directory/results.txt") 2> "$run_directory/driver.log" &
    driver_pid=$!
    local exit_status=0
    wait "$driver_pid" || exit_status=$?
    driver_pid=
    ((exit_status == 0)) || tail -n 30 "$run_directory/driver.log" >&2
    return "$exit_status"
}
