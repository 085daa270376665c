"""An embeddable peer-to-peer sync node with atomic, causally ordered transactions."""

import atexit

from . import _logging
from .ridgesync import *  # noqa: F403

set_logger = _logging.set_logger

# A native thread that calls into an interpreter which is being finalized crashes the process.
atexit.register(_logging.remove_logger_at_exit)
