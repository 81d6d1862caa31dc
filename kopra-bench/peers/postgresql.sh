#!/usr/bin/env bash
# Installs, starts, measures and stops PostgreSQL: the primary at site B, standbys at A and C, and WAL receivers at D and E.
# A commit waits for any two of those four, so it has three full copies and five logs, as Kopra has.
peer=postgresql
store_class=PostgresqlStore
source "$(dirname "$0")/common.sh"

[[ -d $install_directory ]] || micromamba create --quiet --yes --prefix "$install_directory" --channel conda-forge postgresql=18
start_proxy 5432

# PostgreSQL refuses to run as root.
readonly as_nobody=(setpriv --reuid nobody --regid nogroup --clear-groups)
readonly programs=$install_directory/bin
readonly primary_options=(--host 127.0.0.2 --username postgres)
chown nobody "$run_directory"
cd "$run_directory"

"${as_nobody[@]}" "$programs/initdb" --pgdata data2 --username postgres --auth trust --locale C > initdb.log
echo 'host all,replication postgres 127.0.0.0/8 trust' >> data2/pg_hba.conf
cat >> data2/postgresql.conf << END
unix_socket_directories = ''
max_connections = 4100
shared_buffers = ${SHARED_BUFFERS:-8GB}
wal_buffers = 64MB
max_wal_size = 4GB
wal_keep_size = 1GB
commit_delay = ${COMMIT_DELAY_MICROS:-2000}
synchronous_standby_names = 'ANY 2 (*)'
lock_timeout = ${LOCK_TIMEOUT_MILLIS:-50}
jit = off
END

# start_postgres SITE
start_postgres() {
    start_server "$1" "${as_nobody[@]}" "$programs/postgres" -D "data$1" -h "127.0.0.$1"
    wait_until 60 run_at_site "$1" "$programs/pg_isready" --host "127.0.0.$1" --username postgres
}

start_postgres 2
for site in 1 3; do
    run_at_site "$site" "${as_nobody[@]}" "$programs/pg_basebackup" "${primary_options[@]}" --pgdata "data$site" \
        --write-recovery-conf --checkpoint fast
    start_postgres "$site"
done
for site in 4 5; do
    "${as_nobody[@]}" mkdir "data$site"
    start_server "$site" "${as_nobody[@]}" "$programs/pg_receivewal" "${primary_options[@]}" --directory "data$site" --synchronous
done
# After SIGKILL, a postmaster would leave its shared memory and its backends.
trap 'kill -QUIT "${server_pids[@]:0:3}" && wait "${server_pids[@]:0:3}"; stop_processes' EXIT

run_driver 500,1000,2000,4000
run_at_site 2 "$programs/psql" "${primary_options[@]}" \
    --command 'SELECT application_name, state, sync_state, flush_lsn, replay_lsn FROM pg_stat_replication' | tee -a results.txt
