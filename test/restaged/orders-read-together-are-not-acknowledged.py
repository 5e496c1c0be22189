"""A crew opens ATAK's chat and reads three orders, and ATAK sends one receipt, for the last. The crew must be asked for each of the others,
and the post must list it for exactly those that it has answered."""
import json
import re

from atak import Atak
from common import must, seat, site
from stage import finish, until

ORDERS = "Evacuate sector 4", "Take the north road", "Bring the pump"


def acknowledged() -> list[str]:
    return [text for text, seq in numbers.items() if "tablet-2" in json.load(m.ask(0, f"/v1/orders/{seq}"))["acknowledged"]]


def codes(text: str) -> list[str]:
    return [code for line in crew.chat if text in line.text for code in re.findall(r"send (ACK \d+)", line.text)]


m = seat(site(5))
crew, numbers = Atak(m, 2), {}
assert until(lambda: "crews/tablet-2/" in must(m, 0, "state", "--json"), 30), "the crew's position did not come"
for text in ORDERS:
    numbers[text] = int(must(m, 0, "publish", "--urgent", text))
    assert until(lambda: any(text in line.text for line in crew.orders()), 20), "ATAK did not get the order"
crew.open_orders()
steps = [until(acknowledged, 30)]
until(lambda: all(map(codes, ORDERS[:2])), 25)
for text in ORDERS[1::-1]:
    for code in codes(text):
        crew.say(code, code)
    until(lambda: text in acknowledged(), 25)
    steps.append(acknowledged())
asked = [len(codes(text)) for text in ORDERS]
finish(asked == [1, 1, 0] and steps == [list(ORDERS[i:]) for i in (2, 1, 0)], f"the crew was asked {asked} times, and was listed for {steps}")
