# A gap behind neighbours that shed was filled too late.
name: "campaign-200859"
seed: 200859
duration: 1m47.518s
nodes: 11
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 6.2625s, do: churn, for: 10.5509s, share: 0.2}
  - {at: 8.8015s, do: crash, nodes: [0, 1, 6, 7, 10]}
  - {at: 9.2323s, do: restart, nodes: [0, 1, 6, 7, 10], disk: kept}
  - {at: 19.7643s, do: churn, for: 320.5ms, share: 0.5}
  - {at: 20.6764s, do: crash, nodes: [9]}
  - {at: 20.6774s, do: restart, nodes: [9], disk: kept}
  - {at: 22.514s, do: crash, nodes: [9]}
  - {at: 22.515s, do: restart, nodes: [9], disk: kept}
  - {at: 22.515s, do: crash, nodes: [0]}
  - {at: 22.516s, do: restart, nodes: [0], disk: kept}
  - {at: 22.516s, do: crash, nodes: [0]}
  - {at: 22.517s, do: restart, nodes: [0], disk: kept}
  - {at: 22.518s, do: heal}
links: [[0, 9, 400], [0, 3, 40], [1, 3, 400], [6, 9, 400], [1, 4, 40], [5, 9, 400], [4, 7, 400], [0, 8, 40], [9, 10, 400], [0, 2, 362], [1, 8, 366]]
---
stand_in: true
segment_packets: 128
quotas: {0: 3, 1: 3, 2: 6, 3: 2, 4: 2, 5: 3, 6: 2, 7: 3, 10: 6}
faults:
- {at: 8.3893s, do: export, node: 0, stick: 1}
- {at: 20.6764s, do: import, node: 9, stick: 1}
- {at: 22.514s, do: import, node: 9, stick: 1}
- {at: 20.3545s, do: export, node: 9, stick: 1}
- {at: 22.515s, do: import, node: 0, stick: 1}
- {at: 22.516s, do: import, node: 0, stick: 1}
- {at: 1.6615s, until: 2.9667s, do: frozen_reader, node: 0}
