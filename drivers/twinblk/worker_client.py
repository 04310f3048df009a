"""A client whose gRPC calls run in child processes, for a process that forks or has green threads.

gRPC 1.51 has a handler for fork() that cannot be disabled, and that deadlocks in the child if
another thread holds one of its locks.
"""

import pickle
import socket
import subprocess
import sys
import threading
from pathlib import Path

from grpc import StatusCode

from twinblk.client import METHODS, ApiError, Client, Command
from twinblk.protocol import Message

MAX_WORKER_COUNT = 20
MAX_IDLE_WORKER_COUNT = 4
# Cinder repeats no call, so some wait for a host that restarts. Each can occupy a worker.
MAX_HOST_WAIT_COUNT = 8


class Worker:
    """Runs one call at a time, and exits when its socket closes."""

    def __init__(self, config_path: Path) -> None:
        parent_end, child_end = socket.socketpair()
        with parent_end, child_end:
            self.process = subprocess.Popen(
                [sys.executable, "-m", __name__, config_path], stdin=child_end.fileno())
            self.stream = parent_end.makefile("rwb")

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()


class WorkerClient(Client):
    def __init__(self, config_path: Path, timeout_seconds: float) -> None:
        super().__init__(config_path, timeout_seconds, MAX_HOST_WAIT_COUNT)
        self._idle_workers: list[Worker] = []
        self._worker_slots = threading.Semaphore(MAX_WORKER_COUNT)

    def _call_manager(self, index: int, command: Command, timeout_seconds: float) -> Message:
        method = METHODS[command[0]]
        request = method.request_class(**command[1]).SerializeToString()
        with self._worker_slots:
            try:
                worker = self._idle_workers.pop()
            except IndexError:
                worker = Worker(self.config_path)
            try:
                worker.stream.write(pickle.dumps((index, command[0], request, timeout_seconds)))
                worker.stream.flush()
                result = pickle.load(worker.stream)
            except (OSError, EOFError, pickle.UnpicklingError) as error:
                worker.stop_process()
                return ApiError(StatusCode.UNAVAILABLE, f"a worker process has failed: {error!r}")
            if len(self._idle_workers) < MAX_IDLE_WORKER_COUNT:
                self._idle_workers.append(worker)
            else:
                worker.stop_process()
        if isinstance(result, bytes):
            return method.response_class.FromString(result)
        return ApiError(StatusCode[result[0]], *result[1:])


def serve_calls(config_path: Path) -> None:
    client = Client(config_path)
    connection = socket.socket(fileno=0)
    connection.setblocking(True)
    stream = connection.makefile("rwb")
    while True:
        try:
            index, method, request, timeout_seconds = pickle.load(stream)
        except EOFError:
            return
        fields = {field.name: value for field, value
                  in METHODS[method].request_class.FromString(request).ListFields()}
        try:
            result = client._call_manager(index, (method, fields), timeout_seconds)
        except ApiError as error:
            result = error
        stream.write(pickle.dumps(
            (result.code.name, str(result), result.is_from_manager)
            if isinstance(result, ApiError) else result.SerializeToString()))
        stream.flush()


if __name__ == "__main__":
    serve_calls(Path(sys.argv[1]))
