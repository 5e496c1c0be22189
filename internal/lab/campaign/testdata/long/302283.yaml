# A read-only card forgot, at a restart, the term that had stranded a branch, and its node handed the branch out again.
name: "campaign-302283"
seed: 302283
duration: 34.5517s
nodes: 11
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1024, 1024]}
  - {at: 10.072s, pps: 1166, bytes: [1024, 1024]}
  - {at: 13.969s, pps: 4, bytes: [1024, 1024]}
  - {at: 32.078s, pps: 872, bytes: [1024, 1024]}
events:
  - {at: 447.375ms, do: power_loss, nodes: [7]}
  - {at: 1.209s, do: partition, nodes: [9, 8, 7, 10, 4]}
  - {at: 1.59655s, do: promote, spare: 9}
  - {at: 1.7895s, do: restart, nodes: [7], disk: kept}
  - {at: 1.9667s, do: corrupt, nodes: [0]}
  - {at: 4.1746s, do: partition, nodes: [9, 8, 4, 6, 1]}
  - {at: 5.51785s, do: promote, spare: 9}
  - {at: 6.5599s, do: crash, nodes: [9]}
  - {at: 6.5609s, do: restart, nodes: [9], disk: kept}
  - {at: 9.2791s, do: restart, nodes: [0], disk: kept}
  - {at: 19.001s, do: partition, nodes: [8, 2, 0, 10, 9]}
  - {at: 19.8703s, do: churn, for: 249.2ms, share: 0.2}
  - {at: 20.3056s, do: link, a: 0, b: 8, pps: 0, loss: 0}
  - {at: 20.456775s, do: promote, spare: 8}
  - {at: 21.9004s, do: link, a: 2, b: 8, pps: 40, loss: 0}
  - {at: 24.8241s, do: link, a: 0, b: 8, pps: 400, loss: 0.01}
  - {at: 24.8241s, do: link, a: 2, b: 8, pps: 40, loss: 0.01}
  - {at: 24.8241s, do: heal}
  - {at: 24.8241s, do: crash, nodes: [2]}
  - {at: 24.8251s, do: restart, nodes: [2], disk: kept}
  - {at: 24.8251s, do: crash, nodes: [2]}
  - {at: 24.8261s, do: restart, nodes: [2], disk: kept}
  - {at: 24.8271s, do: crash, nodes: [9]}
  - {at: 24.8281s, do: restart, nodes: [9], disk: kept}
  - {at: 24.8281s, do: crash, nodes: [5]}
  - {at: 24.8291s, do: restart, nodes: [5], disk: kept}
  - {at: 24.8291s, do: crash, nodes: [5]}
  - {at: 24.8301s, do: restart, nodes: [5], disk: kept}
  - {at: 24.8311s, do: heal}
  - {at: 30.8311s, do: promote}
links: [[1, 3, 400], [1, 4, 375], [4, 9, 400], [7, 9, 40], [6, 7, 400], [6, 10, 400], [8, 10, 205], [2, 8, 40], [2, 5, 400], [0, 5, 400], [0, 8, 400], [0, 2, 400], [0, 10, 195], [8, 9, 248], [4, 6, 107], [4, 5, 135]]
---
stand_in: true
urgent_every: 3
segment_packets: 256
quotas: {0: 2, 1: 2, 2: 2, 3: 6, 4: 3, 5: 2, 6: 2, 8: 2, 10: 6}
faults:
- {at: 9.9666s, do: read_only_disk, node: 5}
- {at: 19.9941s, until: 20.1159s, do: frozen_reader, node: 4}
- {at: 1.7895s, until: 8.1423s, do: latest_reader, node: 7}
- {at: 19.579s, do: export, node: 0, stick: 1}
- {at: 24.8241s, do: import, node: 2, stick: 1}
- {at: 24.8251s, do: import, node: 2, stick: 1}
- {at: 3.2029s, do: export, node: 4, stick: 1}
- {at: 6.5599s, do: import, node: 9, stick: 1}
- {at: 24.8271s, do: import, node: 9, stick: 1}
- {at: 22.1469s, do: export, node: 0, stick: 1}
- {at: 24.8281s, do: import, node: 5, stick: 1}
- {at: 24.8291s, do: import, node: 5, stick: 1}
- {at: 22.7347s, until: 24.8301s, do: latest_reader, node: 6}
- {at: 17.5983s, until: 24.8301s, do: frozen_reader, node: 10}
