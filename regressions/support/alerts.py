"""The requests of `/v1/alerts` on a `support.fleet.Node`."""


def send_alert(node, boards, text, **keys):
    return node.send_request("POST", "/v1/alerts", {"boards": list(boards), "text": text, **keys})["id"]


def acknowledge_alert(node, alert_id):
    node.send_request("POST", f"/v1/alerts/{alert_id}/ack")


def list_alerts(node):
    """Returns the alerts by id."""
    return {alert["id"]: alert for alert in node.send_request("GET", "/v1/alerts")["alerts"]}
