# A post's term ended as it synced its first packets, and the simulator held its successor's mark against them.
name: "campaign-2305843009221794538"
seed: 2305843009221794538
duration: 33.4323s
nodes: 9
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [2000, 20000], subjects: 150, removals: 0, expires: 0s, stamps: 5}
  - {at: 23.3023s, pps: 20, bytes: [1, 200]}
events:
  - {at: 1.2559s, do: partition, nodes: [7]}
  - {at: 4.119725s, do: promote, spare: 7}
  - {at: 5.6688s, do: partition, nodes: [1, 4, 2, 0]}
  - {at: 6.1092s, do: crash, nodes: [5]}
  - {at: 6.1102s, do: restart, nodes: [5], disk: kept}
  - {at: 9.013775s, do: promote, spare: 1}
  - {at: 11.0252s, do: partition, nodes: [0]}
  - {at: 11.395s, do: heal}
  - {at: 12.7112s, do: heal}
  - {at: 20.7499s, do: partition, nodes: [8]}
  - {at: 21.0781s, do: promote, spare: 8}
  - {at: 22.0637s, do: crash, nodes: [5]}
  - {at: 22.0647s, do: restart, nodes: [5], disk: kept}
  - {at: 22.0657s, do: heal}
  - {at: 28.0657s, do: promote}
cells:
  - {nodes: [1, 3, 5, 6, 7, 8], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.3, hold: 100ms, deaf: []}}
links: [[0, 1, 40], [1, 4, 400], [2, 4, 400], [2, 3, 40]]
---
stand_in: true
segment_packets: 2048
quotas: {0: 2, 1: 6, 2: 6, 3: 6, 7: 3}
faults:
- {at: 8.7739s, until: 19.7702s, do: poser, node: 0}
- {at: 15.2553s, until: 19.7599s, do: frozen_reader, node: 8}
- {at: 6.1092s, do: import, node: 5, stick: 1}
- {at: 22.0637s, do: import, node: 5, stick: 1}
- {at: 5.0448s, do: rot, node: 5, stick: 1, places: [0.8754721495628658, 0.5906097910915044, 0.9953779524708232]}
- {at: 18.9355s, until: 22.0647s, do: failing_opens, node: 5, every: 1}
- {at: 8.119725s, do: retry_old, node: 0}
- {at: 12.119725s, do: retry_old, node: 0}
- {at: 13.013775s, do: retry_old, node: 0}
- {at: 17.013775s, do: retry_old, node: 0}
- {at: 15.395s, do: retry_old, node: 0}
- {at: 19.395s, do: retry_old, node: 0}
- {at: 16.7112s, do: retry_old, node: 0}
- {at: 20.7112s, do: retry_old, node: 0}
- {at: 25.0781s, do: retry_old, node: 0}
- {at: 29.0781s, do: retry_old, node: 0}
- {at: 26.0657s, do: retry_old, node: 0}
- {at: 30.0657s, do: retry_old, node: 0}
- {at: 32.0657s, do: retry_old, node: 0}
