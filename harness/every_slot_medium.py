"""The medium written the plain way: every slot, every node. It has no wires, border or battery.

It is right only while no clock is a whole slot out.

Too slow for the product (journal/simulator-speed.md), but short enough to check by eye, so the tests hold the
real medium against it.
"""

from oddspan.protocol.radio import CHARGE, GUARD_SLOTS, LISTEN, LISTEN_ALL, SAMPLE, SCAN, SEND, TAKE_TIME


def _spelt_out(steps):
    result = None
    while True:
        step = steps.send(result)
        if step[0] == LISTEN_ALL:
            result = []
            for cell in step[2]:
                result += filter(None, [(yield LISTEN, step[1], (cell,))])
        else:
            result = yield step


def simulate(world):
    """Returns the trace as (absolute slot, node, action, frequency, peer, payload size, ack) tuples."""
    links, running, steps, trace = world.links, {}, {}, []
    events, errors = list(world.events), dict.fromkeys(world.nodes, 0.0)
    drifts = {
        node: world.drift_ppm(node) / 1e6 for node in world.nodes if node not in world.gateways.values()
    }

    def resume(node, result, earliest, heard_error=None):
        step = running[node].send(result)
        while step[0] in (TAKE_TIME, CHARGE):
            if step[0] == TAKE_TIME:
                errors[node] = heard_error
            step = running[node].send(0 if step[0] == CHARGE else None)
        steps[node] = (SCAN, earliest + step[1], *step[2:]) if step[0] == SCAN else step

    def boot(node, slot, clock):
        running[node] = _spelt_out(world.boot(node, b"").run(clock))
        resume(node, None, slot)

    for node in world.nodes:
        boot(node, 0, 0)
    for slot in range(world.rounds * world.round_slots):
        while events and events[0].slot == slot:
            _, action, a, *_ = event = events.pop(0)
            if action.endswith("_loss"):
                links.apply(event)
            elif action.endswith("_off"):
                steps.pop(a, None)
            elif action.endswith("_on") and a not in steps:
                boot(a, slot, slot if a not in drifts else None)
        if slot % world.round_slots == 0:
            readings = world.readings(slot // world.round_slots)
            for node in steps:
                while steps[node] == (SAMPLE, slot):
                    resume(node, None if readings[node] != readings[node] else int(readings[node]), slot)

        sends = {node: step for node, step in steps.items() if step[:2] == (SEND, slot)}
        acknowledged, results = {}, {}
        for node, step in steps.items():
            if step[0] == LISTEN and step[1] <= slot:
                tuned = [cell & 15 for cell in step[2] if step[1] + (cell >> 4) == slot]
                action, last = "listen", step[1] + (step[2][-1] >> 4)
            elif step[0] == SCAN and step[1] <= slot:
                tuned, action, last = [step[3]], "scan", step[1] + step[2] - 1
            else:
                continue
            for frequency in tuned:
                near = [p for p in links.peers.get(node, ()) if p in sends and sends[p][2] == frequency]
                clear = len(near) == 1 and (
                    action == "scan" or abs(errors[node] - errors[near[0]]) <= GUARD_SLOTS
                )
                if clear and links.spares(sender := near[0], node, slot, frequency):
                    _, _, _, to, payload, ask_ack = sends[sender]
                    acks = ask_ack and to == node and action == "listen"
                    if acks and links.spares(node, sender, slot, frequency):
                        acknowledged[sender] = errors[node]
                    trace.append(
                        (slot, node, action, frequency, sender, len(payload), "sent" if acks else None)
                    )
                    results[node] = (slot - step[1] * (action == "scan"), sender, to, payload), errors[sender]
                else:
                    trace.append((slot, node, action, frequency, None, None, None))
                    if slot == last:
                        results[node] = None, None
        for node, (_, _, frequency, to, payload, ask_ack) in sends.items():
            results[node] = node in acknowledged, acknowledged.get(node)
            ack = "got" if node in acknowledged else "missed" if ask_ack else None
            trace.append((slot, node, "send", frequency, None if to < 0 else to, len(payload), ack))
        for node, (result, heard_error) in results.items():
            resume(node, result, slot + 1, heard_error)
        for node, drift in drifts.items():
            errors[node] += drift
    return sorted(trace)
