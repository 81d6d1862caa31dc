"""A local cluster with mail servers. The environment variable KOPRA overrides the launcher."""

import base64
import contextlib
import imaplib
import os
import smtplib
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

LAUNCHER = os.environ.get("KOPRA", str(Path(__file__).resolve().parents[4] / "kopra"))
PASSWORD = "secret"
USERS = [f"user{index}@example.com" for index in range(10)]
SOCKET_TIMEOUT_SECONDS = 600


@dataclass
class MailServer:
    process: subprocess.Popen[str]
    imap_port: int
    lmtp_port: int

    def open_imap(self, user: str) -> imaplib.IMAP4:
        imap = imaplib.IMAP4("127.0.0.1", self.imap_port, SOCKET_TIMEOUT_SECONDS)
        # imaplib sends the CRLF after a literal separately, which Nagle's algorithm would delay by 40 ms.
        imap.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        imap.login(user, PASSWORD)
        return imap

    def open_lmtp(self) -> smtplib.LMTP:
        return smtplib.LMTP("127.0.0.1", self.lmtp_port, "localhost", timeout=SOCKET_TIMEOUT_SECONDS)


@dataclass
class Cluster:
    directory: Path
    processes: list[subprocess.Popen[str]] = field(default_factory=list)

    def run_cluster_command(self, verb: str, *arguments: str) -> None:
        self.run_command("cluster", verb, "--directory", str(self.directory / "cluster"), *arguments)

    def run_command(self, *arguments: str) -> None:
        subprocess.run([LAUNCHER, *arguments], check=True, stdout=subprocess.DEVNULL, env=self.get_environment())

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "KOPRA_CONFIG": str(self.directory / "cluster" / "client.yaml")}

    def start_mail_server(self, site: str) -> MailServer:
        command = [LAUNCHER, "mail-server", "--site", site, "--users", str(self.directory / "users")]
        command += ["--imap-port", "0", "--lmtp-port", "0"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=self.get_environment())
        self.processes.append(process)
        assert process.stdout is not None
        return MailServer(process, *(int(process.stdout.readline().split(":")[-1]) for _ in range(2)))


@contextlib.contextmanager
def start_cluster(*options: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="kopra-mail-") as directory:
        cluster = Cluster(Path(directory))
        (cluster.directory / "users").write_text("".join(f"{user}:{PASSWORD}\n" for user in USERS))
        try:
            cluster.run_cluster_command("start", "--node-memory", "1500", *options)
            yield cluster
        finally:
            for process in cluster.processes:
                process.kill()
            cluster.run_cluster_command("stop")


def create_message(subject: str, size_bytes: int) -> bytes:
    header = f"From: sender@example.org\nMessage-ID: <{subject}@example.org>\nSubject: {subject}\n\n".encode()
    return (header + base64.encodebytes(os.urandom(size_bytes * 57 // 78))).replace(b"\n", b"\r\n")
