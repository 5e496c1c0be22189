# The checker overlooked a forced term that only marked the tail of the one before.
name: "campaign-4611686018527393534"
seed: 100005630
duration: 22.8227s
nodes: 13
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 27, bytes: [2000, 20000]}
events:
  - {at: 977ms, do: partition, nodes: [4, 3, 0, 2, 6, 10]}
  - {at: 1.5682s, do: partition, nodes: [5, 9, 3, 11, 1, 4]}
  - {at: 2.22135s, do: promote, spare: 4}
  - {at: 2.27095s, do: promote, spare: 5}
  - {at: 4.3792s, do: heal}
  - {at: 7.5088s, do: crash, nodes: [4]}
  - {at: 7.5098s, do: restart, nodes: [4], disk: kept}
  - {at: 9.3217s, do: crash, nodes: [8]}
  - {at: 11.2572s, do: restart, nodes: [8], disk: empty}
  - {at: 11.2582s, do: crash, nodes: [4]}
  - {at: 11.2592s, do: restart, nodes: [4], disk: kept}
  - {at: 11.2602s, do: heal}
  - {at: 17.2602s, do: promote}
links: [[6, 8, 400], [8, 11, 400], [3, 11, 400], [8, 10, 400], [2, 3, 400], [1, 8, 400], [3, 5, 400], [1, 7, 400], [1, 12, 400], [0, 11, 400], [3, 4, 400], [4, 9, 400], [6, 12, 400], [5, 9, 400], [0, 4, 400], [1, 9, 400], [0, 10, 400], [4, 5, 400], [2, 12, 400], [9, 10, 400], [5, 10, 400], [2, 6, 400], [6, 7, 400], [7, 11, 400]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 9.6773s, until: 9.8774s, do: frozen_reader, node: 0}
- {at: 7.5088s, do: import, node: 4, stick: 1}
- {at: 11.2582s, do: import, node: 4, stick: 1}
- {at: 4.8379s, do: rot, node: 4, stick: 1, places: [0.7863940190054334, 0.1155959804803387, 0.7947655957708307]}
- {at: 6.22135s, do: retry_old, node: 0}
- {at: 10.22135s, do: retry_old, node: 0}
- {at: 6.27095s, do: retry_old, node: 0}
- {at: 10.27095s, do: retry_old, node: 0}
- {at: 8.3792s, do: retry_old, node: 0}
- {at: 12.3792s, do: retry_old, node: 0}
- {at: 15.2602s, do: retry_old, node: 0}
- {at: 19.2602s, do: retry_old, node: 0}
- {at: 21.2602s, do: retry_old, node: 0}
