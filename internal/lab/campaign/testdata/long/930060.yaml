# Reads that failed at a post's start left it waiting for promote.
name: "campaign-4611686018428317964"
seed: 930060
duration: 1m36.0404s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1, 200]}
events:
  - {at: 970.15ms, do: power_loss, nodes: [7]}
  - {at: 3.8806s, do: restart, nodes: [7], disk: kept}
  - {at: 4.7366s, do: partition, nodes: [0, 1, 2, 4, 5, 6, 7]}
  - {at: 4.8365s, do: heal}
  - {at: 8.1778s, do: power_loss, nodes: [0]}
  - {at: 8.1778s, do: power_loss, nodes: [1]}
  - {at: 8.1778s, do: power_loss, nodes: [2]}
  - {at: 8.1778s, do: power_loss, nodes: [3]}
  - {at: 8.1778s, do: power_loss, nodes: [4]}
  - {at: 8.1778s, do: power_loss, nodes: [5]}
  - {at: 8.1778s, do: power_loss, nodes: [6]}
  - {at: 8.1778s, do: power_loss, nodes: [7]}
  - {at: 8.1813s, do: restart, nodes: [3], disk: kept}
  - {at: 8.504s, do: restart, nodes: [1], disk: kept}
  - {at: 8.55s, do: restart, nodes: [0], disk: kept}
  - {at: 8.55s, do: restart, nodes: [2], disk: kept}
  - {at: 8.55s, do: restart, nodes: [4], disk: kept}
  - {at: 8.55s, do: restart, nodes: [5], disk: kept}
  - {at: 8.55s, do: restart, nodes: [6], disk: kept}
  - {at: 8.55s, do: restart, nodes: [7], disk: kept}
  - {at: 11.0334s, do: crash, nodes: [0]}
  - {at: 11.0344s, do: restart, nodes: [0], disk: kept}
  - {at: 11.0344s, do: crash, nodes: [0]}
  - {at: 11.0354s, do: restart, nodes: [0], disk: kept}
  - {at: 11.0354s, do: crash, nodes: [0]}
  - {at: 11.0364s, do: restart, nodes: [0], disk: kept}
  - {at: 11.0364s, do: crash, nodes: [0]}
  - {at: 11.0374s, do: restart, nodes: [0], disk: kept}
  - {at: 11.0374s, do: crash, nodes: [7]}
  - {at: 11.0384s, do: restart, nodes: [7], disk: kept}
  - {at: 11.0384s, do: crash, nodes: [7]}
  - {at: 11.0394s, do: restart, nodes: [7], disk: kept}
  - {at: 11.0404s, do: heal}
  - {at: 11.0404s, do: crash, nodes: [5]}
links: [[3, 4, 400], [4, 6, 400], [2, 3, 400], [1, 2, 400], [0, 1, 400], [5, 6, 400], [3, 7, 400]]
---
stand_in: true
segment_packets: 256
quotas: {0: 2, 1: 3, 2: 2, 3: 3, 4: 6, 7: 2}
faults:
- {at: 714ms, until: 5.1288s, do: read_only_disk, node: 0}
- {at: 858.8ms, until: 1.2358s, do: failing_syncs, node: 5, every: 10}
- {at: 83.9ms, until: 308.7ms, do: frozen_reader, node: 0}
- {at: 5.2272s, until: 11.0334s, do: failing_writes, node: 3, every: 2}
- {at: 7.4658s, until: 11.0334s, do: failing_writes, node: 0, every: 10}
- {at: 6.6482s, do: export, node: 3, stick: 1}
- {at: 11.0334s, do: import, node: 0, stick: 1}
- {at: 11.0344s, do: import, node: 0, stick: 1}
- {at: 4.4555s, do: export, node: 1, stick: 1}
- {at: 11.0354s, do: import, node: 0, stick: 1}
- {at: 11.0364s, do: import, node: 0, stick: 1}
- {at: 8.7843s, do: export, node: 0, stick: 1}
- {at: 11.0374s, do: import, node: 7, stick: 1}
- {at: 11.0384s, do: import, node: 7, stick: 1}
- {at: 3.8806s, do: latest_reader, node: 7}
- {at: 3.8021s, until: 11.0394s, do: failing_reads, node: 0, every: 2}
- {at: 1.5843s, until: 1.9637s, do: failing_opens, node: 0, every: 2}
