# A post whose newest file was removed said that it was current, while it fetched what it had accepted.
name: "campaign-41001363"
seed: 41001363
duration: 17.6662s
nodes: 3
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 7.704s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 801.575ms, do: crash, nodes: [1]}
  - {at: 1.0489s, do: link, a: 1, b: 2, pps: 400, loss: 0}
  - {at: 1.2652s, do: partition, nodes: [0]}
  - {at: 1.3813s, do: promote, spare: 1}
  - {at: 1.4974s, do: heal}
  - {at: 3.2063s, do: restart, nodes: [1], disk: kept}
  - {at: 5.9076s, do: crash, nodes: [0]}
  - {at: 6.1472s, do: restart, nodes: [0], disk: kept}
  - {at: 7.8835s, do: link, a: 1, b: 2, pps: 40, loss: 0.01}
  - {at: 10.3824s, do: heal}
links: [[1, 2, 200], [0, 2, 200]]
---
stand_in: true
segment_packets: 2048
quotas: {2: 3}
faults:
- {at: 3.839s, until: 10.3814s, do: frozen_reader, node: 0}
- {at: 7.652s, until: 7.8193s, do: read_only_disk, node: 0}
- {at: 2.1925s, until: 9.0665s, do: full_disk, node: 0}
- {at: 2.1925s, until: 9.0665s, do: full_disk, node: 2}
- {at: 2.1925s, until: 9.0665s, do: full_disk, node: 2}
- {at: 3.2063s, do: latest_reader, node: 1}
- {at: 6.7427s, until: 10.3814s, do: failing_reads, node: 2, every: 10}
- {at: 6.1685s, do: cut_file, node: 2, places: [1.9007357244267202]}
- {at: 7.9416s, do: cut_file, node: 1, places: [0.8208901256779499]}
- {at: 5.3813s, do: retry_old, node: 0}
- {at: 9.3813s, do: retry_old, node: 0}
- {at: 5.4974s, do: retry_old, node: 0}
- {at: 9.4974s, do: retry_old, node: 0}
- {at: 14.3824s, do: retry_old, node: 0}
