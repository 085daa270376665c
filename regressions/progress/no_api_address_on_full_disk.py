"""Expected: the command line finds and reads a node that has started on a full disk (S17, B6).
0.4.0: a stop frees the space of `api-address`. If another program takes it, the next start leaves the file empty.
"""

import contextlib
import signal
import subprocess

from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet
from support.volumes import Volume

volume = Volume(Fleet(), "tablet", size_mib=32)
tablet, outputs = volume.node, []
tablet.create_board("supplies")
for signal_number in (signal.SIGTERM, signal.SIGKILL, signal.SIGTERM):
    tablet.kill(signal_number)
    if not IS_CONTROL:
        volume.fill_space()
    with contextlib.suppress(ValueError):  # The node has exited without its ready line.
        tablet.start()
    command = [BINARY, "board", "list", "--data-dir", tablet.directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    outputs.append(result.stdout + result.stderr)
check_condition(all("supplies" in output for output in outputs), f"`board list` printed {outputs}")
