"""Expected: an alert is listed after all that its sender had listed, whatever the clocks say (M6).
Faulty: one old alert from a fast clock ends that order between its board and all others, for 30 days.
"""

from support.alerts import list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
crew = fleet.add_node("crew")
division, strike_team = (crew.create_board(name) for name in ("division", "strike team"))
lookout, dispatcher, leader = (
    add_holder(fleet, name, crew, division, strike_team) for name in ("lookout", "dispatcher", "leader")
)
lookout.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 3_600})
send_alert(lookout, [division], "Radio check")
complete_meeting(lookout, crew)

set_clocks(fleet, 7 * DAY_S)
leader.send_request("PUT", "/v1/clock", {"offset_s": 7 * DAY_S - 3_600})
send_alert(dispatcher, [division], "Hold the line")
complete_meeting(dispatcher, crew)
complete_meeting(leader, crew)
send_alert(leader, [strike_team], "Ignore that, and evacuate")
complete_meeting(leader, crew)
texts = [alert["text"] for alert in list_alerts(crew).values()]
check_condition(texts == ["Radio check", "Hold the line", "Ignore that, and evacuate"], f"the crew lists {texts}")
