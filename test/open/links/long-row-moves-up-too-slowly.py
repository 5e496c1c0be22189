"""A tablet waits over a minute for a slot, when a leaf of each of 11 full hubs must first move to the hub before."""
from simulated import judge

HUBS = 12
links, events, node = [[hub, hub + 1, 400] for hub in range(HUBS)], [], HUBS + 1
for hub in range(1, HUBS):
    links += [[hub, node, 400], [hub, node + 1, 400]]
    events.append({"at": "5s", "do": "link", "a": hub - 1, "b": node + 1, "pps": 100})
    node += 2
events.append({"at": "10s", "do": "link", "a": HUBS - 1, "b": node, "pps": 400})
judge(f"{{seed: 1, duration: 100s, nodes: {node + 1}, links: {links}, load: [{{pps: 20}}], events: {events}}}")
