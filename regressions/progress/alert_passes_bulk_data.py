"""Expected: on a satellite link with unlimited buffers, an alert waits for a bounded number of bytes of photos, in
either direction, whether it is sent before the meeting or in the middle of it. Each 20 kB of that are a second on the
link."""

import base64
import os
import threading
import time

from support.alerts import list_alerts, send_alert
from support.case import check_condition
from support.fleet import Fleet, Proxy

MAX_FIRST_BYTES, MAX_OVERTAKEN_BYTES, TIMEOUT_S = 45_000, 90_000, 120


class RecordingProxy(Proxy):
    """Counts the bytes that each direction has delivered, and stops it at its limit."""

    def __init__(self, target):
        self.byte_counts = [0, 0]
        self.limits = [MAX_FIRST_BYTES] * 2
        super().__init__(target, round_trip_s=0.7, bytes_per_s=20_000)

    def send_chunks(self, direction, destination, chunks):
        proxy = self

        class Destination:
            shutdown = destination.shutdown

            def sendall(self, data):
                while proxy.byte_counts[direction] >= proxy.limits[direction]:
                    time.sleep(0.02)
                destination.sendall(data)
                proxy.byte_counts[direction] += len(data)

        super().send_chunks(direction, Destination(), chunks)


def add_photos(node, board):
    for index in range(6):
        fields = {str(part): base64.b64encode(os.urandom(36_000)).decode() for part in range(4)}
        node.commit_operations({"op": "create", "board": board, "item": f"{node.name}-{index}", "fields": fields})


def wait_until(is_done):
    """The proxy stops at its limits, so a loaded machine changes only the time of the result."""
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done() and time.monotonic() < deadline:
        time.sleep(0.02)
    return is_done()


def run_meeting(name, has_upload, has_download):
    archive, tablet = pairs[name]
    board = archive.create_board()
    tablet.change_replica_set(join=[board])
    assert tablet.sync_with(archive)["complete"]
    for node in [tablet] * has_upload + [archive] * has_download:
        add_photos(node, board)
    for phase in ("before the meeting", "in the meeting"):
        ids, start_time = [send_alert(node, [board], phase) for node in (archive, tablet)], time.monotonic()
        if phase == "before the meeting":
            proxy = RecordingProxy(archive)
            tablet.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{proxy.listen_port}"}]})
        else:
            proxy.limits = [count + MAX_OVERTAKEN_BYTES for count in proxy.byte_counts]
        if not wait_until(lambda ids=ids: ids[0] in list_alerts(tablet) and ids[1] in list_alerts(archive)):
            return
        print(f"{name}, sent {phase}: both alerts have arrived after {time.monotonic() - start_time:.1f} s")
        proxy.limits = [1 << 30] * 2
        if phase == "before the meeting":
            wait_until(lambda proxy=proxy: max(proxy.byte_counts) > 150_000)
    passed.add(name)


BACKLOGS = {"download": (False, True), "upload": (True, False), "both": (True, True)}
fleet, passed = Fleet(), set()
pairs = {name: (fleet.add_node(f"archive-{name}", is_archive=True), fleet.add_node(name)) for name in BACKLOGS}
threads = [threading.Thread(target=run_meeting, args=(name, *backlog)) for name, backlog in BACKLOGS.items()]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
check_condition(passed == set(BACKLOGS), f"an alert waits behind the photos of: {sorted(set(BACKLOGS) - passed)}")
