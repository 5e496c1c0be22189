# A crowd hangs on a link of 40, and then gets a faster way in. Those that were fed by the slow way once stayed so.
seed: 2
nodes: 15
duration: 96s
load: [{pps: 300}]
radio: {latency: 2ms, jitter: 1ms, byte_share: 0.966, connect_time: 50ms}
cells:
  - {nodes: [3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14], pps: 1200, queue: 100, group: {pps: 400, loss: 1}}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [1, 3, 40]]
events:
  - {at: 15s, do: link, a: 2, b: 8, pps: 400}
---
stand_in: true
