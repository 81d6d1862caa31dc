#!/usr/bin/env python3
"""Checks that mbsync and imaplib see each accepted message once, through two servers, site losses and a restore.

Usage: check_failover.py [--messages-per-phase COUNT] [OPTION_OF_CLUSTER_START...]
"""

import argparse
import collections
import imaplib
import itertools
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PASSWORD, USERS, Cluster, MailServer, create_message, start_cluster

USER = USERS[0]
SENDER_COUNT = 4
PHASE_TIMEOUT_SECONDS = 120
MBSYNC_CONFIG = """IMAPStore far
Host 127.0.0.1
Port {port}
User {user}
Pass {password}
SSLType None
AuthMechs LOGIN

MaildirStore near
Inbox {maildir}

Channel inbox
Far :far:
Near :near:
Create Near
SyncState *
"""


class FailoverCheck:
    def __init__(self, cluster: Cluster, messages_per_phase: int) -> None:
        self.cluster = cluster
        self.messages_per_phase = messages_per_phase
        self.servers = [cluster.start_mail_server("a"), cluster.start_mail_server("d")]
        self.maildir = cluster.directory / "maildir"
        self.accepted_messages: list[bytes] = []
        self.polled_messages: list[bytes] = []
        self.last_polled_uid = 0
        self.event_counts: collections.Counter[str] = collections.Counter()
        self.is_finished = threading.Event()

    def deliver_message(self, message: bytes, server_index: int) -> None:
        """Retries on alternating servers, as a mail transfer agent does."""
        deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
        for attempt in itertools.count(server_index):
            try:
                with self.servers[attempt % 2].open_lmtp() as lmtp:
                    lmtp.sendmail("sender@example.org", USER, message)
                self.accepted_messages.append(message)
                return
            except OSError:
                assert time.monotonic() < deadline, "No server accepts the message"
                self.event_counts["delivery retries"] += 1
                time.sleep(0.05)

    def send_messages(self, sender_index: int) -> None:
        for index in itertools.takewhile(lambda _: not self.is_finished.is_set(), itertools.count()):
            size_bytes = 2_000_000 if index % 50 == 49 else 3_000
            self.deliver_message(create_message(f"s{sender_index}m{index}", size_bytes), sender_index)

    def fetch_new_messages(self, imap: imaplib.IMAP4) -> None:
        status, items = imap.uid("FETCH", f"{self.last_polled_uid + 1}:*", "BODY.PEEK[]")
        if status != "OK":
            raise imaplib.IMAP4.error(items)
        for description, message in (item for item in items if isinstance(item, tuple)):
            uid = int(re.findall(rb"UID (\d+)", description)[0])
            if uid > self.last_polled_uid:
                self.last_polled_uid = uid
                self.polled_messages.append(message)

    def poll_messages(self) -> None:
        for attempt in itertools.takewhile(lambda _: not self.is_finished.is_set(), itertools.count()):
            try:
                with self.servers[attempt % 2].open_imap(USER) as imap:
                    imap.select()
                    for _ in range(10):
                        self.fetch_new_messages(imap)
                        time.sleep(0.05)
            except (OSError, imaplib.IMAP4.error):
                self.event_counts["failed polls"] += 1

    def run_mbsync(self, server: MailServer) -> subprocess.CompletedProcess[str]:
        config_file = self.cluster.directory / "mbsyncrc"
        config_file.write_text(
            MBSYNC_CONFIG.format(port=server.imap_port, user=USER, password=PASSWORD, maildir=self.maildir)
        )
        return subprocess.run(["mbsync", "--config", config_file, "inbox"], capture_output=True, text=True)

    def repeat_mbsync(self) -> None:
        for attempt in itertools.takewhile(lambda _: not self.is_finished.wait(0.5), itertools.count()):
            has_failed = self.run_mbsync(self.servers[attempt % 2]).returncode != 0
            self.event_counts["failed mbsync runs" if has_failed else "mbsync runs"] += 1

    def await_deliveries(self, phase: str) -> None:
        expected_count = len(self.accepted_messages) + self.messages_per_phase
        deadline = time.monotonic() + PHASE_TIMEOUT_SECONDS
        while len(self.accepted_messages) < expected_count:
            assert time.monotonic() < deadline, f"Too few deliveries in the phase '{phase}'"
            time.sleep(0.1)
        print(f"{phase}: {len(self.accepted_messages)} accepted, {dict(self.event_counts)}", flush=True)

    def inject_faults(self) -> None:
        self.await_deliveries("healthy")
        self.cluster.run_cluster_command("partition", "a", "b,c,d,e")
        self.await_deliveries("home partitioned")
        self.cluster.run_cluster_command("heal")
        self.await_deliveries("healed")
        self.servers[0].process.kill()
        self.cluster.run_cluster_command("kill", "a")
        self.await_deliveries("home and its mail server killed")
        self.cluster.run_cluster_command("kill", "b")
        self.await_deliveries("two sites killed")
        self.cluster.run_cluster_command("restart", "a", "b")
        self.servers[0] = self.cluster.start_mail_server("a")
        self.await_deliveries("restarted")

    def check_faults(self) -> None:
        self.deliver_message(create_message("first", 3_000), server_index=0)
        with ThreadPoolExecutor(SENDER_COUNT + 2) as executor:
            tasks = [executor.submit(self.send_messages, index) for index in range(SENDER_COUNT)]
            tasks += [executor.submit(self.poll_messages), executor.submit(self.repeat_mbsync)]
            try:
                self.inject_faults()
            finally:
                self.is_finished.set()
            for task in tasks:
                task.result()
        with self.servers[1].open_imap(USER) as imap:
            imap.select()
            self.fetch_new_messages(imap)
        self.run_mbsync(self.servers[1]).check_returncode()
        # mbsync stores LF line ends, and adds a header field.
        synced_messages = [
            re.sub(rb"X-TUID: .*\n", b"", file.read_bytes()).replace(b"\n", b"\r\n")
            for name in ("new", "cur")
            for file in (self.maildir / name).iterdir()
        ]
        for client, messages in (("imaplib", self.polled_messages), ("mbsync", synced_messages)):
            assert sorted(messages) == sorted(self.accepted_messages), f"{client} has {len(messages)} other messages"
            print(f"{client} has each of the {len(messages)} accepted messages once, byte for byte")

    def check_upload(self) -> None:
        for index in range(30):
            (self.maildir / "new" / f"upload{index}").write_bytes(create_message(f"upload{index}", 50_000))
        for server in self.servers:
            self.run_mbsync(server).check_returncode()
        with self.servers[0].open_imap(USER) as imap:
            assert imap.select()[1] == [b"%d" % (len(self.accepted_messages) + 30)]
        print("mbsync uploaded each of 30 messages once")

    def check_restore(self) -> None:
        backup_arguments = [str(self.cluster.directory / "backup"), "--group", "imap/" + USER]
        self.cluster.run_command("backup", "create", *backup_arguments)
        self.deliver_message(create_message("lost", 3_000), server_index=0)
        self.run_mbsync(self.servers[0]).check_returncode()
        old_session = self.servers[1].open_imap(USER)
        old_session.select()
        old_uid_validity = int(old_session.response("UIDVALIDITY")[1][0])
        self.cluster.run_command("backup", "restore", *backup_arguments)
        self.deliver_message(create_message("reusing", 3_000), server_index=0)
        try:
            old_session.uid("STORE", "*", "+FLAGS", r"(\Deleted)")
            raise AssertionError("A session from before the restore used a UID")
        except imaplib.IMAP4.abort:
            pass
        with self.servers[1].open_imap(USER) as imap:
            imap.select()
            assert int(imap.response("UIDVALIDITY")[1][0]) > old_uid_validity
            assert imap.search(None, "DELETED")[1] == [b""]
        result = self.run_mbsync(self.servers[0])
        assert "UIDVALIDITY" in result.stdout + result.stderr
        print("After a restore, the open session ended, and mbsync printed:", (result.stdout + result.stderr).strip())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--messages-per-phase", type=int, default=150)
    arguments, cluster_options = parser.parse_known_args()
    with start_cluster(*cluster_options) as local_cluster:
        check = FailoverCheck(local_cluster, arguments.messages_per_phase)
        check.check_faults()
        check.check_upload()
        check.check_restore()
