#!/usr/bin/env python3
"""Measures moves and rebuilds on a new local cluster. Other options go to `kopra cluster start`.

  measure.py DISTRIBUTION mail --rate 20000 --groups 100000 --nodes-per-site 2
  measure.py DISTRIBUTION rows --groups 20000 --sites 3 --nodes-per-site 5
  measure.py DISTRIBUTION votes --groups 1500000 --sites 3

`mail` runs that workload with no change, and while a node is added, replaced, wiped and lost.
`rows` loads 1 MB into each group, kills b1, and times the rebuild of its rows by the other nodes of its site.
`votes` loads 100 bytes into each group, wipes b1, and times its votes and its rows from its start.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import namedtuple
from pathlib import Path

WARMUP_SECONDS = 5

Sample = namedtuple("Sample", "seconds copied_bytes receiver_cpu_seconds source_cpu_seconds")


class Cluster:
    def __init__(self, distribution_directory, directory):
        self.distribution_directory = distribution_directory
        self.directory = directory
        self.launcher = str(distribution_directory / "bin" / "kopra")
        os.environ["KOPRA_CONFIG"] = str(directory / "client.yaml")

    def run_command(self, *arguments):
        return subprocess.run([self.launcher, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout

    def control_nodes(self, verb, *arguments):
        return self.run_command("cluster", verb, "--directory", self.directory, *arguments)

    def start_program(self, name, *arguments):
        java = Path(os.environ["JAVA_HOME"], "bin", "java")
        options = ["-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        source_file = Path(__file__).with_name(f"{name}.java")
        command = [java, *options, "-cp", self.distribution_directory / "lib" / "*", source_file, os.environ["KOPRA_CONFIG"]]
        return subprocess.Popen([*command, *map(str, arguments)], stdout=subprocess.PIPE, text=True)

    def start_watcher(self, timeout_seconds):
        watcher = self.start_program("JoinWatcher", timeout_seconds)
        watcher.stdout.readline()
        return watcher

    def start_spare(self, site):
        return re.search(r"127\.0\.0\.1:\d+", self.control_nodes("add-node", site))[0]

    def wipe_node(self, name):
        """Returns the wall time before the empty node's start."""
        self.control_nodes("kill", name)
        shutil.rmtree(self.directory / name)
        (self.directory / name).mkdir()
        start_seconds = time.time()
        self.control_nodes("restart", name)
        return start_seconds

    def lose_node(self, name):
        self.control_nodes("kill", name)
        self.run_command("node", "decommission", name)

    def fetch_copied_bytes(self, config_file):
        address = re.search(r"metrics_address: (\S+)", config_file.read_text())[1]
        with urllib.request.urlopen(f"http://{address}/metrics") as response:
            return float(re.search(r"^kopra_copied_bytes_total (\S+)", response.read().decode(), re.MULTILINE)[1])

    def read_cpu_seconds(self, name):
        pid = json.loads((self.directory / "run" / f"{name}.pid.json").read_text())["pid"]
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        user_ticks, system_ticks = map(int, fields[11:13])
        return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")

    def load_rows(self, group_count, group_bytes):
        if self.start_program("RowLoader", group_count, group_bytes).wait() != 0:
            raise SystemExit("RowLoader failed")

    def wait_until_settled(self):
        while True:
            status = json.loads(self.run_command("status", "--json"))
            if status["pending_move_count"] == 0 and status["is_fully_replicated"]:
                return
            time.sleep(2)


def measure_mail(cluster, options):
    added_address, replacement_address = cluster.start_spare("b"), cluster.start_spare("b")
    bench = [cluster.launcher, "bench", "mail", "--json", "--group-prefix", "moves", "--verify-unwritten", "0.02"]
    bench += ["--groups", str(options.groups), "--rate", str(options.rate), "--duration", str(options.duration)]
    subprocess.run(bench, stdout=subprocess.DEVNULL, check=True)
    changes = {
        "none": None,
        "add": lambda: cluster.run_command("node", "add", "b", added_address),
        "replace": lambda: cluster.run_command("node", "replace", "b1", replacement_address),
        "wipe": lambda: cluster.wipe_node("c1"),
        "lose": lambda: cluster.lose_node("b2"),
    }
    for seed, (name, apply_change) in enumerate(changes.items(), start=2):
        start_time = int(time.time()) + 10 + options.groups // 10_000
        timing = ["--warmup", str(WARMUP_SECONDS), "--start-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time))]
        command = [*bench, *timing, "--reuse-groups", "--seed", str(seed)]
        generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        watcher = apply_change and cluster.start_watcher(start_time - int(time.time()) + WARMUP_SECONDS + options.duration)
        time.sleep(max(0, start_time + WARMUP_SECONDS - time.time()))
        if apply_change:
            apply_change()
        result = json.loads(generator.communicate()[0])
        figures = [f"{key}={result[key]}" for key in ("within_budget_fraction", "failed_count", "is_verified")]
        print(f"change={name}", *figures, watcher.communicate()[0].strip() if watcher else "", flush=True)
        cluster.wait_until_settled()


def measure_rows(cluster, options):
    cluster.load_rows(options.groups, 1_000_000)
    config_files = [file for file in (cluster.directory / "config").glob("[a-e][0-9]*.yaml") if file.stem != "b1"]
    receiver_files = [file for file in config_files if file.stem.startswith("b")]
    source_files = [file for file in config_files if file not in receiver_files]

    def take_sample():
        cpu_seconds = [sum(cluster.read_cpu_seconds(file.stem) for file in files) for files in (receiver_files, source_files)]
        return Sample(time.monotonic(), sum(map(cluster.fetch_copied_bytes, receiver_files)), *cpu_seconds)

    watcher = cluster.start_watcher(3600)
    cluster.lose_node("b1")
    samples = []
    while watcher.poll() is None:
        time.sleep(0.2)
        samples.append(take_sample())
    # The copies of logs come first, and some seconds pass until the members vote and fetch rows.
    margin_bytes = (samples[-1].copied_bytes - samples[0].copied_bytes) / 100
    first = max(sample for sample in samples if sample.copied_bytes <= samples[0].copied_bytes + margin_bytes)
    last = min(sample for sample in samples if sample.copied_bytes >= samples[-1].copied_bytes - margin_bytes)
    megabytes = (last.copied_bytes - first.copied_bytes) / 1e6
    print(
        f"megabytes={megabytes:.0f} megabytes_per_second={megabytes / (last.seconds - first.seconds):.0f}",
        f"receiver_cpu_seconds={last.receiver_cpu_seconds - first.receiver_cpu_seconds:.1f}",
        f"source_cpu_seconds={last.source_cpu_seconds - first.source_cpu_seconds:.1f}",
        watcher.stdout.read().strip(),
    )


def measure_votes(cluster, options):
    cluster.load_rows(options.groups, 100)
    watcher = cluster.start_watcher(3600)
    start_seconds = cluster.wipe_node("b1")
    figures = watcher.communicate()[0].strip()
    last_vote_seconds = float(re.search(r"last_join_end_time=(\S+)", figures)[1])
    print(f"seconds_until_votes={last_vote_seconds - start_seconds:.1f} seconds_until_rows={time.time() - start_seconds:.1f}", figures)


def main():
    scenarios = {"mail": measure_mail, "rows": measure_rows, "votes": measure_votes}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("distribution_directory", type=Path, help="has bin/kopra and lib/")
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--groups", type=int, default=10_000)
    parser.add_argument("--rate", type=int, default=1_000, help="mail: transactions per second")
    parser.add_argument("--duration", type=int, default=60, help="mail: seconds for each change")
    options, start_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.distribution_directory.resolve(), Path(directory, "cluster"))
        try:
            cluster.control_nodes("start", "--trust-local-clocks", "--members-per-node", 1, *start_options)
            scenarios[options.scenario](cluster, options)
        finally:
            cluster.control_nodes("stop")


if __name__ == "__main__":
    main()
