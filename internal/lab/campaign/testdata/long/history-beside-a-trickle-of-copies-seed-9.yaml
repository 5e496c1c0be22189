# A returning tablet counted on all the air of the others' copies, and had the post slow too late.
seed: 9
nodes: 9
duration: 230s
load: [{pps: 300}]
positions: [[0,0],[10,0],[20,0],[30,0],[40,0],[50,0],[60,0],[70,0],[80,0]]
radio: {latency: 300us, jitter: 300us, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[900, 20000]], channel: {pps: 86, queue: 100}}
events:
- {at: 10s, do: crash, nodes: [3]}
- {at: 130s, do: restart, nodes: [3], disk: kept}
---
stand_in: true
faults:
- {at: 130.1s, do: latest_reader, node: 3}
- {at: 0s, do: no_group_frames, node: 0}
