"""An embeddable peer-to-peer sync node with atomic, causally ordered transactions."""

import atexit

from .ridgesync import *  # noqa: F403
from .ridgesync import LogLevel, set_logger

# A native thread that calls into an interpreter which is being finalized crashes the process.
atexit.register(set_logger, None, LogLevel.ERROR)
