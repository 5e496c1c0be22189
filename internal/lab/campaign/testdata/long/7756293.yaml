# A stick was imported on a small tablet, which shed what its reader had yet to read.
name: "campaign-7756293"
seed: 7756293
duration: 1m50.2268s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
  - {at: 8.5966s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 7.9189s, do: partition, nodes: [1]}
  - {at: 12.8625s, do: heal}
  - {at: 15.7795s, do: crash, nodes: [0]}
  - {at: 15.7805s, do: restart, nodes: [0], disk: kept}
  - {at: 19.084s, do: crash, nodes: [2]}
  - {at: 19.1629s, do: restart, nodes: [2], disk: kept}
  - {at: 21.9284s, do: crash, nodes: [4]}
  - {at: 21.9294s, do: restart, nodes: [4], disk: kept}
  - {at: 23.6227s, do: power_loss, nodes: [0]}
  - {at: 24.42125s, do: promote, spare: 2}
  - {at: 25.2198s, do: restart, nodes: [0], disk: kept}
  - {at: 25.2208s, do: crash, nodes: [4]}
  - {at: 25.2218s, do: restart, nodes: [4], disk: kept}
  - {at: 25.2228s, do: crash, nodes: [0]}
  - {at: 25.2238s, do: restart, nodes: [0], disk: kept}
  - {at: 25.2238s, do: crash, nodes: [3]}
  - {at: 25.2248s, do: restart, nodes: [3], disk: kept}
  - {at: 25.2248s, do: crash, nodes: [3]}
  - {at: 25.2258s, do: restart, nodes: [3], disk: kept}
  - {at: 25.2268s, do: heal}
positions: [[0, 0], [189, -84], [232, 680], [-974, -677], [-1255, -700]]
---
stand_in: true
segment_packets: 512
quotas: {0: 2, 2: 2, 3: 2, 4: 2}
faults:
- {at: 17.8917s, do: export, node: 0, stick: 1}
- {at: 21.9284s, do: import, node: 4, stick: 1}
- {at: 25.2208s, do: import, node: 4, stick: 1}
- {at: 14.7343s, do: export, node: 0, stick: 1}
- {at: 15.7795s, do: import, node: 0, stick: 1}
- {at: 25.2228s, do: import, node: 0, stick: 1}
- {at: 23.3588s, do: export, node: 0, stick: 1}
- {at: 25.2238s, do: import, node: 3, stick: 1}
- {at: 25.2248s, do: import, node: 3, stick: 1}
