"""When a trunk node may take its roll as known to the gateway."""

import pytest

from oddspan.mesh import frames
from oddspan.mesh.messages import Call, Mail, decode_reply
from oddspan.mesh.settings import Route, Settings
from oddspan.mesh.sensor import Flash, Sensor

NODE, PARENT, STRANGER = 0, 1, 2


def under(parent):
    return Route(parent, trunk=True, cell=160, parent_cell=320)


def news_after(sensor, caller, number):
    """The rolls in its reply to a call that confirms its last one."""
    call = Call(0, 500, 600, confirmed=True, mail=Mail(route=under(caller)))
    for _ in sensor._serve(call, number, [], (100, caller, NODE, b"")):
        pass
    reply = frames.Assembly()
    reply.add(*sensor.offer)
    return decode_reply(reply.body(), NODE, 1).news


@pytest.mark.parametrize(("caller", "rolls"), [(PARENT, 0), (STRANGER, 1)])
def test_only_the_node_that_got_a_reply_can_confirm_it(caller, rolls):
    sensor = Sensor(NODE, 0, Flash(under(PARENT), (), ()), Settings("detector", 3000, 1, 3))
    assert len(news_after(sensor, PARENT, 2)) == 1
    assert len(news_after(sensor, caller, 3)) == rolls
