#!/usr/bin/env python3
"""Runs `mail` on a local cluster of the current checkout, and prints thread CPU and latency for each reactor variant."""
import collections, glob, json, os, re, shutil, subprocess, tempfile, time

directory = tempfile.mkdtemp()
cluster = directory + "/cluster"
os.environ.update(KOPRA_VARIANT_FILE=directory + "/variant", KOPRA_CONFIG=cluster + "/client.yaml")
has_variants = os.path.exists("kopra-bench/reactor-variants.py")


def set_variant(name):
    with open(os.environ["KOPRA_VARIANT_FILE"], "w") as file:
        file.write(name)
    time.sleep(0.2)


def read_ticks():
    ticks = collections.Counter()
    for pid_file in glob.glob(cluster + "/run/?1.pid.json"):
        for path in glob.glob("/proc/%d/task/*/stat" % json.load(open(pid_file))["pid"]):
            try:
                stat = open(path).read()
            except OSError:
                continue
            match = re.search(r"\(kopra-(loop|io|wal|worker)", stat)
            if match:
                ticks[match[1]] += sum(map(int, stat.rsplit(")")[-1].split()[11:13]))
    return ticks


def start_bench(options):
    return subprocess.Popen(["./kopra", "bench", "mail", "--verify-unwritten", "0.01"] + options.split(),
                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def print_result(label, process, line_count):
    lines = [" ".join(line.split()) for line in process.communicate()[0].splitlines()]
    index = next(index for index, line in enumerate(lines) if line.startswith("Home overhead"))
    print(label, *lines[1:1 + line_count], *lines[index + 1:index + 3], "exit=%d" % process.returncode, sep=" | ")


subprocess.run(["./kopra", "cluster", "start", "--directory", cluster], check=True, capture_output=True)
try:
    process = start_bench("--groups 50000 --rate 80000 --warmup 40 --duration 8")
    time.sleep(28)
    totals = collections.defaultdict(collections.Counter)
    for name in ["default", "wake", "nowait"] * 2:
        set_variant(name)
        before = read_ticks()
        time.sleep(2.5)
        totals[name] += read_ticks() - before
    set_variant("default")
    for name, ticks in totals.items():
        print(name, {thread: count // 5 for thread, count in sorted(ticks.items())})
    print_result("80000/s", process, 2)
    for name in ["default", "handoff"] if has_variants else ["default"]:
        set_variant(name)
        print_result("500/s " + name, start_bench("--groups 2000 --rate 500 --warmup 5 --duration 4"), 0)
finally:
    subprocess.run(["./kopra", "cluster", "stop", "--directory", cluster], capture_output=True)
    shutil.rmtree(directory)
