"""Increments a row in an optimistic transaction, and receives the change from a watch.

Generate the `kopra.v1` modules as examples/run does, then: python3 example.py CLIENT_YAML
"""

import os
import sys
import time
from pathlib import Path

import grpc
import yaml
from kopra.v1 import kopra_pb2 as api
from kopra.v1.kopra_pb2_grpc import KopraStub

GROUP_ID = "example/python"
KEY = b"visits"
MAX_ATTEMPTS = 20
RETRY_DELAY_SECONDS = 0.2
# Above the node's default timeout of 10 s, so that the node answers first.
CALL_TIMEOUT_SECONDS = 12
# These codes decide every copy of a commit. Any other failure leaves an earlier copy undecided.
FINAL_CODES = {
    api.STALE_POSITION,
    api.CONDITION_FAILED,
    api.PROCEDURE_FAILED,
    api.LIMIT_EXCEEDED,
    api.INVALID_REQUEST,
    api.TRANSACTION_UNDONE,
}
# A retry does not help with these. They are a refusal unless an earlier copy is undecided.
PERSISTENT_CODES = {api.PERMISSION_DENIED, api.PROCEDURE_TIMEOUT}
# A response can have 24 MiB, and gRPC's default limit is 4 MiB.
CHANNEL_OPTIONS = [("grpc.max_receive_message_length", 24 << 20)]
BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
# Always send this with `sent_nanos`: a node that shares this kernel, and so its clock, must not trust that timestamp.
CALL_METADATA = (("kopra-boot-id", BOOT_ID_FILE.read_text().strip() if BOOT_ID_FILE.exists() else ""),)


def open_channel(config_file: Path) -> grpc.Channel:
    config = yaml.safe_load(config_file.read_bytes())
    ca, key, certificate = ((config_file.parent / config["tls"][name]).read_bytes() for name in ("ca", "key", "certificate"))
    credentials = grpc.ssl_channel_credentials(ca, key, certificate)
    return grpc.secure_channel(config["seeds"][config["site"]][0], credentials, CHANNEL_OPTIONS)


class IdGenerator:
    """Dates transaction ids by the wall clock, or from a group's suggested time if the wall clock is behind."""

    monotonic_offset_nanos = 0

    def set_min_time(self, time_millis: int) -> None:
        self.monotonic_offset_nanos = time_millis * 1_000_000 - time.monotonic_ns()

    def generate_id(self) -> bytes:
        time_nanos = max(time.time_ns(), time.monotonic_ns() + self.monotonic_offset_nanos)
        return (time_nanos // 1_000_000).to_bytes(6, "big") + os.urandom(10)


id_generator = IdGenerator()


def execute_request(stub: KopraStub, request: api.Request) -> api.Response:
    """Resends `request` until it succeeds or is finally refused. An undecided commit keeps its id, so it applies at most once."""
    for _ in range(MAX_ATTEMPTS):
        # A second clock lets the node serve current reads without asking other sites.
        request.sent_nanos = time.monotonic_ns()
        try:
            response: api.Response = stub.Execute(request, timeout=CALL_TIMEOUT_SECONDS, metadata=CALL_METADATA)
            code = response.error.code
            if not response.HasField("error") or code in FINAL_CODES:
                return response
            if code == api.PERMISSION_DENIED and response.position != 0:
                return response
            if code in PERSISTENT_CODES and not request.commit.is_resend:
                return response
            if code == api.TRANSACTION_ID_TOO_OLD and not request.commit.is_resend:
                id_generator.set_min_time(response.error.min_transaction_time_millis)
                request.commit.transaction_id = id_generator.generate_id()
            failure, is_undecided = response.error.message, code == api.OUTCOME_UNKNOWN
        except grpc.RpcError as error:
            failure, is_undecided = str(error), True
        if is_undecided and request.HasField("commit"):
            request.commit.is_resend = True
        time.sleep(RETRY_DELAY_SECONDS)
    outcome = "The outcome is unknown" if request.commit.is_resend else "The request had no effect"
    raise RuntimeError(f"{outcome} after {MAX_ATTEMPTS} attempts: {failure}")


def check_response(response: api.Response) -> api.Response:
    if response.HasField("error"):
        raise RuntimeError(f"{api.ErrorCode.Name(response.error.code)}: {response.error.message}")
    return response


def increment_row(stub: KopraStub) -> api.Response:
    """Returns the read on which the commit is based."""
    for _ in range(MAX_ATTEMPTS):
        read = api.ReadRequest(queries=[api.Query(get=KEY)])
        current = check_response(execute_request(stub, api.Request(group_id=GROUP_ID, read=read)))
        row = api.Row(key=KEY, value=b"%d" % (int(current.results[0].value or b"0") + 1))
        commit = api.CommitRequest(
            transaction_id=id_generator.generate_id(),
            base_position=current.position,
            history_id=current.history_id,
            writes=api.Writes(mutations=[api.Mutation(put=row)]),
        )
        response = execute_request(stub, api.Request(group_id=GROUP_ID, commit=commit))
        if response.error.code != api.STALE_POSITION:
            break
    check_response(response)
    return current


def print_next_change(stub: KopraStub, read: api.Response) -> None:
    watch = api.WatchRequest(after_position=read.position, history_id=read.history_id)
    for response in stub.Watch(api.Request(group_id=GROUP_ID, watch=watch), metadata=CALL_METADATA):
        for change in check_response(response).changes:
            row = change.mutations[0].put
            print(f"position {change.position}: {row.key.decode()} = {row.value.decode()}")
            return


def main() -> None:
    with open_channel(Path(sys.argv[1])) as channel:
        stub = KopraStub(channel)
        print_next_change(stub, increment_row(stub))


if __name__ == "__main__":
    main()
