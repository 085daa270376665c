"""Expected: while nodes on a live chain are killed and paused, each accepted alert and acknowledgement stays listed,
and in the end reaches every holder once. The chain is dispatcher, relay, archive, gateway, and two crews."""

import http.client
import random
import signal
import threading
import time

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.case import check_condition
from support.fleet import ApiError, Fleet

LOAD_DURATION_S, DELIVERY_TIMEOUT_S = 15, 90
CONNECTION_ERRORS = (OSError, http.client.HTTPException)

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, relay, gateway, *crews = (fleet.add_node(name) for name in ["dispatcher", "relay", "gateway", "a", "b"])
links = [(dispatcher, relay), (relay, archive), (gateway, archive), *((crew, gateway) for crew in crews)]
users, board = [dispatcher, *crews], dispatcher.create_board()
for crew in crews:
    crew.change_replica_set(join=[board])
is_loaded, texts_by_id, acknowledgements, failures = True, {}, set(), []


def connect_peers(restarted):
    """A restarted node has no peers and another port."""
    for dialer, listener in (link for link in links if restarted in (None, *link)):
        dialer.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{listener.listen_port}"}]})


def repeat_request(send_request, *arguments, **keys):
    while True:
        try:
            return send_request(*arguments, **keys)
        except CONNECTION_ERRORS:
            time.sleep(0.05)


def collect_records(node):
    alerts = repeat_request(list_alerts, node)
    return {(id, name) for id, alert in alerts.items() for name in [None, *alert["acknowledged_by"]]}


def run_user(node):
    index, saved = 0, set()
    try:
        while is_loaded:
            index += 1
            text = f"{node.name} {index}"
            alert_id = repeat_request(send_alert, node, [board], text, request_id=text)
            texts_by_id[alert_id] = text
            saved.add((alert_id, None))
            records = collect_records(node)
            failures.extend(f"{node.name} has lost {record}" for record in saved - records)
            for id in {id for id, _ in records if (id, node.name) not in records}:
                repeat_request(acknowledge_alert, node, id)
                acknowledgements.add((id, node.name))
                records.add((id, node.name))
            saved = records
            time.sleep(0.1)
    except ApiError as error:
        failures.append(f"{node.name}: {error}")


connect_peers(None)
threads = [threading.Thread(target=run_user, args=(node,)) for node in users]
for thread in threads:
    thread.start()
faults, end_time = random.Random(1), time.monotonic() + LOAD_DURATION_S
while time.monotonic() < end_time:
    node = faults.choice(fleet.nodes)
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(faults.uniform(0, 0.3))
    if faults.random() < 0.7:
        node.kill()
        connect_peers(node.start())
    else:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(faults.uniform(0, 0.5))
is_loaded = False
for thread in threads:
    thread.join()

expected, deadline = {(id, None) for id in texts_by_id} | acknowledgements, time.monotonic() + DELIVERY_TIMEOUT_S
for node in [archive, *users]:
    while (records := collect_records(node)) != expected and time.monotonic() < deadline:
        time.sleep(0.2)
    if records != expected or {id: alert["text"] for id, alert in list_alerts(node).items()} != texts_by_id:
        failures.append(f"{node.name} lacks {len(expected - records)} records and has {len(records - expected)} others")
failures.extend(f"{node.name} lists alerts" for node in (relay, gateway) if list_alerts(node))
print(f"{len(texts_by_id)} alerts, {len(acknowledgements)} acknowledgements")
check_condition(not failures, "; ".join(failures[:5]))
