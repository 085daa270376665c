"""Expected: an alert is listed after all that its sender had listed, whatever the clocks say (M6).
Faulty: while the date of an alert from a fast clock is ahead, a sender that lacks it ends that order between its board
and the others, if the follower's clock is slow. The order in `expected` satisfies both halves of M6.
"""

import time

from support.alerts import list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

MIN_AGE_DIFFERENCE_S = 4

fleet = Fleet()
crew = fleet.add_node("crew")
division, strike_team = (crew.create_board(name) for name in ("division", "strike team"))
lookout, dispatcher, leader = (
    add_holder(fleet, name, crew, division, strike_team) for name in ("lookout", "dispatcher", "leader")
)
lookout.send_request("PUT", "/v1/clock", {"offset_s": 30 if IS_CONTROL else DAY_S})
leader.send_request("PUT", "/v1/clock", {"offset_s": -3_600})
send_alert(dispatcher, [division], "Hold the line")
complete_meeting(dispatcher, crew)
send_alert(lookout, [division], "Radio check")
complete_meeting(lookout, crew)
complete_meeting(leader, crew)
# Ages have a resolution of 1 s on each device, and the correction's must be the least.
time.sleep(MIN_AGE_DIFFERENCE_S)
send_alert(leader, [strike_team], "Ignore that, and evacuate")
complete_meeting(leader, crew)
texts = [alert["text"] for alert in list_alerts(crew).values()]
expected = ["Hold the line", "Radio check", "Ignore that, and evacuate"]
check_condition(texts == expected, f"the crew lists {texts}")
