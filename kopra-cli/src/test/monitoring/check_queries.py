#!/usr/bin/env python3
"""Runs the dashboard's queries and the alert rules in Prometheus, against a new local cluster under load.

Needs `prometheus` on PATH.
"""

import json
import re
import socket
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[4]
VARIABLES = {"$__rate_interval": "1m", "$job": "kopra", "$instance": ".*"}
TIMEOUT_SECONDS = 60


def run_kopra(*arguments: object) -> None:
    subprocess.run([ROOT / "kopra", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def reserve_address(reservation: socket.socket) -> str:
    """Binds reservation without listening, so that only a server with SO_REUSEADDR can use its port."""
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def fetch_data(address: str, path: str, **parameters: str) -> Any:
    with urllib.request.urlopen(f"http://{address}/api/v1/{path}?{urllib.parse.urlencode(parameters)}") as response:
        return json.load(response)["data"]


def read_queries() -> list[str]:
    text = (ROOT / "deploy/grafana-dashboard.json").read_text()
    for name, value in VARIABLES.items():
        text = text.replace(name, value)
    return [target["expr"] for panel in json.loads(text)["panels"] for target in panel.get("targets", [])]


def list_failures(address: str) -> list[str]:
    failures = [
        f"Query without a value: {query}"
        for query in read_queries()
        if all(series["value"][1] == "NaN" for series in fetch_data(address, "query", query=query)["result"])
    ]
    rules = [rule for group in fetch_data(address, "rules")["groups"] for rule in group["rules"]]
    # The disk of the test machine may be nearly full, and the load of other processes can slow commits.
    host_rule_names = {"KopraDiskFillsUp", "KopraSlowCommits"}
    return failures + [
        f"Rule {rule['name']}: health={rule['health']}, state={rule['state']}"
        for rule in rules
        if rule["health"] != "ok" or (rule["state"] != "inactive" and rule["name"] not in host_rule_names)
    ]


def main() -> None:
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = directory / "cluster"
        cleanup.callback(run_kopra, "cluster", "stop", "--directory", cluster)
        run_kopra("cluster", "start", "--directory", cluster, "--sites", 3, "--node-memory", 512)
        node_configs = "".join(file.read_text() for file in (cluster / "config").glob("*.yaml"))
        targets = re.findall(r"^metrics_address: (\S+)", node_configs, re.MULTILINE)

        prometheus_config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(ROOT / "deploy/alerts.yml")],
            "scrape_configs": [{"job_name": "kopra", "static_configs": [{"targets": targets}]}],
        }
        (directory / "prometheus.yml").write_text(json.dumps(prometheus_config))
        address = reserve_address(cleanup.enter_context(socket.socket()))
        prometheus = cleanup.enter_context(
            subprocess.Popen(["prometheus", f"--web.listen-address={address}", "--log.level=error"], cwd=directory)
        )
        cleanup.callback(prometheus.kill)
        client_config = cluster / "client.yaml"
        run_kopra("bench", "mail", "--config", client_config, "--groups", 100, "--rate", 100, "--duration", 3)
        run_kopra("backup", "create", "--config", client_config, "--repository", directory / "backups")

        deadline = time.monotonic() + TIMEOUT_SECONDS
        while failures := list_failures(address):
            if time.monotonic() > deadline:
                raise SystemExit("\n".join(failures))
            time.sleep(1)
        print(f"{len(read_queries())} queries have values, and the alert rules report no fault of the cluster")


if __name__ == "__main__":
    main()
