#!/usr/bin/env python3
"""Times mail commands. Usage: measure_commands.py round-trips|sizes [OPTION_OF_CLUSTER_START...]"""

import imaplib
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import USERS, Cluster, MailServer, create_message, start_cluster

ROUND_TRIP_MILLIS = 200
SMALL_MESSAGE_BYTES = 2_000
Commands = dict[str, Callable[[int], object]]


def measure_commands(commands: Commands, repeat_count: int) -> dict[str, float]:
    """Returns the median milliseconds of each command, which receives the index of its repetition."""
    medians = {}
    for name, command in commands.items():
        durations = []
        for index in range(repeat_count):
            start = time.monotonic()
            result = command(index)
            durations.append((time.monotonic() - start) * 1000)
            assert not isinstance(result, tuple) or result[0] == "OK", (name, result)
        medians[name] = statistics.median(durations)
    return medians


def print_table(columns: dict[str, dict[str, float]], unit_millis: int) -> None:
    print(f"{'':28}" + "".join(f"{title:>14}" for title in columns))
    for name in next(iter(columns.values())):
        print(f"{name:28}" + "".join(f"{column[name] / unit_millis:14.1f}" for column in columns.values()), flush=True)


def deliver_messages(server: MailServer, user: str, message_count: int) -> None:
    connection_count = min(message_count, 100)

    def deliver_share(first_index: int) -> None:
        with server.open_lmtp() as lmtp:
            for index in range(first_index, message_count, connection_count):
                lmtp.sendmail("", user, create_message(f"loaded{index}", SMALL_MESSAGE_BYTES))

    with ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(deliver_share, range(connection_count)))


def measure_ordinary_commands(home: MailServer, server: MailServer, user: str) -> dict[str, float]:
    deliver_messages(home, user, 100)
    imap, lmtp = server.open_imap(user), server.open_lmtp()

    def list_uids(index: int) -> str:
        return ",".join(str(uid) for uid in range(index + 1, 101, 10))

    medians = measure_commands({
        "LOGIN": lambda _: server.open_imap(user),
        "CREATE": lambda index: imap.create(f"f{index}"),
        "SUBSCRIBE": lambda index: imap.subscribe(f"f{index}"),
        "SELECT": lambda _: imap.select(),
        "LIST": lambda _: imap.list(),
        "STATUS": lambda _: imap.status("f0", "(MESSAGES UNSEEN RECENT UIDNEXT)"),
        "NOOP": lambda _: imap.noop(),
        "SEARCH UNSEEN": lambda _: imap.search(None, "UNSEEN"),
        "SEARCH SUBJECT": lambda _: imap.search(None, "SUBJECT loaded7"),
        "FETCH FLAGS": lambda _: imap.uid("FETCH", "1:*", "FLAGS"),
        "FETCH BODY.PEEK[]": lambda index: imap.uid("FETCH", list_uids(index), "BODY.PEEK[]"),
        "FETCH BODY[]": lambda index: imap.uid("FETCH", list_uids(index), "BODY[]"),
        "LMTP": lambda index: lmtp.sendmail("", user, create_message(f"new{index}", SMALL_MESSAGE_BYTES)),
        "APPEND": lambda _: imap.append("INBOX", "", "", create_message("appended", SMALL_MESSAGE_BYTES)),
        "STORE": lambda index: imap.uid("STORE", list_uids(index), "+FLAGS", r"(\Deleted)"),
        "COPY": lambda index: imap.uid("COPY", list_uids(index), "f0"),
        "MOVE": lambda index: imap.uid("MOVE", list_uids(index + 5), "f0"),
        "EXPUNGE": lambda index: imap.uid("EXPUNGE", list_uids(index)),
        "RENAME": lambda index: imap.rename(f"f{index}", f"g{index}"),
        "DELETE": lambda index: imap.delete(f"g{index}"),
    }, repeat_count=5)
    return medians | {"IDLE, slowest": measure_idle_delay(home, imap, user)}


def measure_idle_delay(delivering_server: MailServer, imap: imaplib.IMAP4, user: str) -> float:
    """Returns the most milliseconds from a delivery's reply to its EXISTS response."""
    imap.send(b"idle IDLE\r\n")
    assert imap.readline().startswith(b"+")
    delays = []
    with delivering_server.open_lmtp() as lmtp:
        for index in range(20):
            lmtp.sendmail("", user, create_message(f"idle{index}", SMALL_MESSAGE_BYTES))
            start = time.monotonic()
            assert imap.readline().endswith(b"EXISTS\r\n")
            delays.append((time.monotonic() - start) * 1000)
    return max(delays)


def measure_round_trips(cluster: Cluster) -> None:
    home = cluster.start_mail_server("a")
    servers = {"home": home, "full site": cluster.start_mail_server("b"), "witness": cluster.start_mail_server("e")}
    columns = {
        title: measure_ordinary_commands(home, server, user) for (title, server), user in zip(servers.items(), USERS)
    }
    print_table(columns, ROUND_TRIP_MILLIS)


def measure_message(server: MailServer, user: str, size_bytes: int) -> dict[str, float]:
    imap, lmtp = server.open_imap(user), server.open_lmtp()
    imap.select()
    messages = [create_message(f"sized{index}", size_bytes) for index in range(3)]
    return measure_commands({
        "LMTP": lambda index: lmtp.sendmail("", user, messages[index]),
        "APPEND": lambda index: imap.append("INBOX", "", "", messages[index]),
        "FETCH ENVELOPE": lambda index: imap.fetch(str(index + 1), "ENVELOPE"),
        "FETCH BODYSTRUCTURE": lambda index: imap.fetch(str(index + 1), "BODYSTRUCTURE"),
        "FETCH BODY.PEEK[]<0.2048>": lambda index: imap.fetch(str(index + 1), "BODY.PEEK[]<0.2048>"),
        "FETCH BODY.PEEK[]": lambda index: imap.fetch(str(index + 1), "BODY.PEEK[]"),
        "COPY": lambda index: imap.copy(str(index + 1), "INBOX"),
    }, repeat_count=3)


def measure_folder(server: MailServer, user: str, message_count: int) -> dict[str, float]:
    imap = server.open_imap(user)
    imap.create("Archive")
    load = measure_commands({"Deliver all": lambda _: deliver_messages(server, user, message_count)}, repeat_count=1)
    return load | measure_commands({
        "STATUS": lambda _: imap.status("INBOX", "(MESSAGES UNSEEN)"),
        "SELECT": lambda _: imap.select(),
        "APPEND": lambda _: imap.append("INBOX", "", "", create_message("appended", SMALL_MESSAGE_BYTES)),
        "STORE one": lambda index: imap.store(str(index + 1), "+FLAGS", r"(\Flagged)"),
        "FETCH one": lambda index: imap.fetch(str(index + 1), "BODY.PEEK[]"),
        "FETCH 1:* FLAGS": lambda _: imap.fetch("1:*", "FLAGS"),
        "FETCH 1:* CHANGEDSINCE": lambda _: imap.fetch("1:*", f"(FLAGS) (CHANGEDSINCE {message_count})"),
        "SEARCH UNSEEN": lambda _: imap.search(None, "UNSEEN"),
        "SEARCH FLAGGED": lambda _: imap.search(None, "FLAGGED"),
        "SEARCH SUBJECT": lambda _: imap.search(None, "SUBJECT appended"),
    }, repeat_count=3) | measure_commands({
        "SEARCH BODY": lambda _: imap.search(None, "BODY absent.text"),
        "FETCH 1:* BODY.PEEK[]": lambda _: imap.fetch("1:*", "BODY.PEEK[]"),
        "COPY 1:*": lambda _: imap.copy("1:*", "Archive"),
        "STORE 1:*": lambda _: imap.store("1:*", "+FLAGS.SILENT", r"(\Deleted)"),
        "EXPUNGE all": lambda _: imap.expunge(),
        "DELETE": lambda _: imap.delete("Archive"),
    }, repeat_count=1)


def measure_sizes(cluster: Cluster) -> None:
    server = cluster.start_mail_server("a")
    users = iter(USERS)
    delays = {}
    for site in "bde":
        user = next(users)
        deliver_messages(server, user, 1)
        imap = cluster.start_mail_server(site).open_imap(user)
        imap.select()
        delays[f"site {site}"] = {"IDLE, slowest": measure_idle_delay(server, imap, user)}
    print_table(delays, 1)
    print_table({f"{size} B": measure_message(server, next(users), size) for size in (2_000, 20_000_000)}, 1)
    print_table({f"{count} mails": measure_folder(server, next(users), count) for count in (100, 100_000)}, 1)


if __name__ == "__main__":
    measure, options = {
        "round-trips": (measure_round_trips, ["--round-trip", str(ROUND_TRIP_MILLIS), "--witness-only", "d,e"]),
        "sizes": (measure_sizes, []),
    }[sys.argv[1]]
    with start_cluster(*options, *sys.argv[2:]) as local_cluster:
        measure(local_cluster)
