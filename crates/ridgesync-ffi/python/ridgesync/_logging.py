"""Runs the app's logger on a daemon thread of Python.

CPython ends a thread that is still in Python code at exit by unwinding its stack, which aborts the process if
the stack has Rust frames. So the library's thread only waits for the app's logger, and a stop releases it.
"""

import contextlib
import queue
import threading

from . import ridgesync as native
from .ridgesync import Logger, LogLevel, LogRecord

# How long `set_logger` waits for a call of the previous logger to return.
STOP_TIMEOUT_S = 5


class DaemonLogger(Logger):
    """Passes one record at a time to `logger`, on `thread`."""

    def __init__(self, logger: Logger) -> None:
        self.records: queue.SimpleQueue[LogRecord | None] = queue.SimpleQueue()
        self.completions = threading.Semaphore(0)
        self.is_stopped = False
        self.thread = threading.Thread(
            target=self.deliver_records, args=(logger,), name="ridgesync-log", daemon=True
        )
        self.thread.start()

    def log(self, record: LogRecord) -> None:
        if not self.is_stopped:
            self.records.put(record)
            self.completions.acquire()

    def deliver_records(self, logger: Logger) -> None:
        while (record := self.records.get()) is not None and not self.is_stopped:
            with contextlib.suppress(BaseException):
                logger.log(record)
            self.completions.release()

    def stop(self) -> None:
        self.is_stopped = True
        self.records.put(None)
        self.completions.release()


_lock = threading.RLock()
_current_logger: DaemonLogger | None = None
_is_exiting = False


def set_logger(logger: Logger | None, level: LogLevel) -> None:
    """Sends the records of all nodes of this process, down to `level`, to `logger`. `None` discards them.

    The previous logger gets no queued records, and this call waits up to 5 s for its running call.
    """
    global _current_logger
    if logger is not None and not callable(getattr(logger, "log", None)):
        raise TypeError(f"logger is {logger!r}: expected a Logger or None")
    with _lock:
        previous = _current_logger
        if previous is not None:
            previous.stop()
        _current_logger = None if logger is None or _is_exiting else DaemonLogger(logger)
        native.set_logger(_current_logger, level)
    if previous is not None and previous.thread is not threading.current_thread():
        previous.thread.join(STOP_TIMEOUT_S)


def remove_logger_at_exit() -> None:
    """Removes the logger, and ignores each later one."""
    global _is_exiting
    _is_exiting = True
    set_logger(None, LogLevel.ERROR)
