# A reader's jump left the backlog to the fetcher, and tablets at both links of the cut ordered the same packets.
seed: 61
nodes: 7
duration: 129s
radio: {loss: 0, jitter: 2ms}
load: [{pps: max}]
links: [[0,1,400],[0,2,400],[1,2,400],[1,3,400],[2,3,400],[1,4,60],[2,6,60],[4,5,400],[5,6,400]]
events:
- {at: 19.4s, do: partition, nodes: [4, 5, 6]}
- {at: 44.0s, do: heal}
---
stand_in: true
