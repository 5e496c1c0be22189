# The window shut over 500 more packets after a fall of the cut, which left more than a minute's worth on its way.
name: cut-falls-on-a-long-ladder
seed: 7
duration: 130s
nodes: 17
links: [[0,1,380],[0,2,380],[1,2,320],[3,4,320],[5,6,320],[7,8,320],[9,10,320],[11,12,320],[13,14,320],[15,16,320],[1,3,380],[2,4,380],[3,5,380],[4,6,380],[5,7,380],[6,8,380],[7,9,380],[8,10,380],[9,11,380],[10,12,380],[11,13,380],[12,14,380],[13,15,380],[14,16,380]]
radio: {loss: 0.02, latency: 45ms}
load:
- {at: 0s, pps: max}
events:
- {at: 35s, do: link, a: 11, b: 13, pps: 40}
- {at: 35s, do: link, a: 12, b: 14, pps: 0}
---
stand_in: true
