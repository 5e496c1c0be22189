# The same as 8006585, with updates of one byte.
name: "campaign-8002695"
seed: 8002695
duration: 25.0017s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 200]}
events:
  - {at: 1.819s, do: crash, nodes: [3]}
  - {at: 5.5345s, do: restart, nodes: [3], disk: empty}
  - {at: 9.0696s, do: link, a: 4, b: 7, pps: 0, loss: 0.3}
  - {at: 12.2772s, do: corrupt, nodes: [0]}
  - {at: 12.9681s, do: partition, nodes: [1, 7]}
  - {at: 13.2242s, do: heal}
  - {at: 14.2804s, do: link, a: 6, b: 7, pps: 0, loss: 0.7}
  - {at: 14.33s, do: link, a: 6, b: 7, pps: 400, loss: 0.01}
  - {at: 17.9567s, do: crash, nodes: [0]}
  - {at: 17.9577s, do: restart, nodes: [0], disk: kept}
  - {at: 20.9297s, do: link, a: 4, b: 7, pps: 280, loss: 0.01}
  - {at: 21.331s, do: crash, nodes: [0]}
  - {at: 21.332s, do: restart, nodes: [0], disk: kept}
  - {at: 21.9793s, do: partition, nodes: [2]}
  - {at: 22.1986s, do: crash, nodes: [0]}
  - {at: 22.1996s, do: restart, nodes: [0], disk: kept}
  - {at: 23.8599s, do: restart, nodes: [0], disk: kept}
  - {at: 23.8599s, do: heal}
  - {at: 23.8599s, do: crash, nodes: [4]}
  - {at: 23.8609s, do: restart, nodes: [4], disk: kept}
  - {at: 23.8609s, do: crash, nodes: [4]}
  - {at: 23.8619s, do: restart, nodes: [4], disk: kept}
  - {at: 23.8629s, do: crash, nodes: [0]}
  - {at: 23.8639s, do: restart, nodes: [0], disk: kept}
  - {at: 23.8649s, do: crash, nodes: [0]}
  - {at: 23.8659s, do: restart, nodes: [0], disk: kept}
  - {at: 23.8669s, do: crash, nodes: [0]}
  - {at: 23.8679s, do: restart, nodes: [0], disk: kept}
  - {at: 23.8689s, do: heal}
links: [[0, 2, 400], [2, 7, 400], [6, 7, 400], [2, 3, 400], [4, 7, 400], [1, 6, 400], [1, 5, 400]]
---
stand_in: false
urgent_every: 3
faults:
- {at: 5.4577s, until: 5.7687s, do: noise, node: 0}
- {at: 23.8599s, do: import, node: 4, stick: 1}
- {at: 23.8609s, do: import, node: 4, stick: 1}
- {at: 22.068s, do: rot, node: 4, stick: 1, places: [0.43236113075522076, 0.3421925033149402, 0.8240054615594402]}
- {at: 8.1589s, do: export, node: 4, stick: 2}
- {at: 21.331s, do: import, node: 0, stick: 2}
- {at: 23.8629s, do: import, node: 0, stick: 2}
- {at: 12.2628s, do: export, node: 7, stick: 2}
- {at: 17.9567s, do: import, node: 0, stick: 2}
- {at: 23.8649s, do: import, node: 0, stick: 2}
- {at: 17.5488s, do: export, node: 3, stick: 2}
- {at: 22.1986s, do: import, node: 0, stick: 2}
- {at: 23.8669s, do: import, node: 0, stick: 2}
