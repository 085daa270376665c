"""Expected: a follower of alerts gets the text of a restricted board's alert whose key arrives after it.
Once: the follower got the text U+FFFD, and never the real one.
"""

import http.client
import json
import threading

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.testbed import wait_until

fleet = Fleet()
archive, medic, sender = fleet.add_node("archive", is_archive=True), fleet.add_node("medic"), fleet.add_node("sender")
names = [fleet.add_node(f"leaver-{index}").name for index in range(20)]
fleet.run_command("grant", "archive", "medic", "sender", *names, "medical", "--data-dir", archive.directory)
board = archive.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
for tablet in (medic, sender):
    tablet.sync_with(archive, join=[board])
connection, texts = http.client.HTTPConnection("127.0.0.1", medic.api_port), {}
connection.request("GET", "/v1/alerts?follow=true", None, {"Authorization": "Bearer " + medic.token})


def follow_alerts(response):
    for line in response:
        if line.startswith(b"data:"):
            alert = json.loads(line[5:])
            texts.setdefault(alert["id"], []).append(alert["text"])


threading.Thread(target=follow_alerts, args=(connection.getresponse(),), daemon=True).start()
for index, name in enumerate(names):
    if not IS_CONTROL:
        fleet.run_command("withdraw", name, "medical", "--data-dir", sender.directory)
    sender.send_request("POST", "/v1/alerts", {"boards": [board], "text": "Evacuate now"})
    dialer, listener = (medic, sender) if index % 2 else (sender, medic)
    dialer.sync_with(listener)
wait_until(lambda: len(texts) == len(names), 30)
wrong = {key: values for key, values in texts.items() if set(values) != {"Evacuate now"}}
check_condition(
    len(texts) == len(names) and not wrong,
    f"{len(wrong)} of {len(texts)} alerts have the events {list(wrong.values())}",
)
