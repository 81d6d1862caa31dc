#!/usr/bin/env bash
# Installs, starts, measures and stops a five-member etcd cluster with the leader at site B.
peer=etcd
store_class=EtcdStore
source "$(dirname "$0")/common.sh"

# Unpacks etcd 3.5 from Debian 13 with a private APT state directory. The newest conda-forge build, 3.4.16,
# copies the backend read buffer for every transaction and spends most of its CPU time in garbage collection.
install_etcd() (
    mkdir -p "$run_directory/apt/lists/partial" && cd "$run_directory/apt"
    repository_uri=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' 'Identifier: Packages' | sed -n 1p)
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $repository_uri trixie main" > sources.list
    apt_options=(-qq -o Dir::Etc::SourceList="$PWD/sources.list" -o Dir::Etc::SourceParts=-
        -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD")
    apt-get "${apt_options[@]}" update
    apt-get "${apt_options[@]}" download etcd-server/trixie etcd-client/trixie
    for archive in *.deb; do dpkg -x "$archive" "$install_directory"; done
)
[[ -d $install_directory ]] || install_etcd
start_proxy 2379 2380

# Fewer garbage collections give half as many commits again per core as the default of 100 (journal/comparison.md).
export GOGC=${GOGC:-1000}
members=$(for site in 1 2 3 4 5; do echo "site$site=http://127.0.0.$site:2380"; done | paste -sd,)
for site in 1 2 3 4 5; do
    start_server "$site" "$install_directory/usr/bin/etcd" --name "site$site" --data-dir "$run_directory/data$site" \
        --listen-peer-urls "http://127.0.0.$site:2380" --initial-advertise-peer-urls "http://127.0.0.$site:2380" \
        --listen-client-urls "http://127.0.0.$site:2379" --advertise-client-urls "http://127.0.0.$site:2379" \
        --initial-cluster "$members" --quota-backend-bytes $((8 << 30)) --log-level error
done

run_etcdctl() {
    run_at_site 2 "$install_directory/usr/bin/etcdctl" "$@"
}
endpoints=$(echo 127.0.0.{1..5}:2379 | tr ' ' ,)
wait_until 60 run_etcdctl --endpoints "$endpoints" endpoint health
leader_id=$(run_etcdctl --endpoints 127.0.0.2:2379 member list | awk -F', ' '$3 == "site2" { print $1 }')
run_etcdctl --endpoints "$endpoints" move-leader "$leader_id"

run_driver 2000,4000,6000,8000
run_etcdctl --endpoints "$endpoints" endpoint status | tee -a "$run_directory/results.txt"
