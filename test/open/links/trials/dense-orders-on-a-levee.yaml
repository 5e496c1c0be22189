# The last quarter of a levee returns after 40 s, under 21 orders a second.
seed: 1
nodes: 200
duration: 131s
layout: {kind: levee}
radio: {loss: 0.01, jitter: 2ms}
load: [{pps: 150}]
events:
  - {at: 10s, do: crash, nodes: &away [150, 151, 152, 153, 154, 155, 156, 157, 158, 159, 160, 161, 162, 163, 164, 165, 166, 167, 168, 169, 170, 171, 172, 173, 174, 175, 176, 177, 178, 179, 180, 181, 182, 183, 184, 185, 186, 187, 188, 189, 190, 191, 192, 193, 194, 195, 196, 197, 198, 199]}
  - {at: 50s, do: restart, nodes: *away, disk: kept}
---
stand_in: true
urgent_every: 7
