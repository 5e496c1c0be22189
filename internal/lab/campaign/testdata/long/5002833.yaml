# A node that could not save a term told its reader of a branch, restarted on a mended card, and handed the branch out again.
name: "campaign-5002833"
seed: 5002833
duration: 35.3595s
nodes: 8
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 2.3108s, pps: 100, bytes: [1024, 1024]}
  - {at: 22.7832s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 2.5267s, do: power_loss, nodes: [1]}
  - {at: 3.9129s, do: link, a: 0, b: 3, pps: 40, loss: 0.3}
  - {at: 4.8981s, do: restart, nodes: [1], disk: empty}
  - {at: 4.9059s, do: partition, nodes: [5, 2, 6, 7]}
  - {at: 5.514775s, do: promote, spare: 5}
  - {at: 10.7186s, do: crash, nodes: [0]}
  - {at: 10.7196s, do: restart, nodes: [0], disk: kept}
  - {at: 10.8612s, do: crash, nodes: [3]}
  - {at: 10.9182s, do: restart, nodes: [3], disk: kept}
  - {at: 11.8399s, do: link, a: 0, b: 3, pps: 400, loss: 0}
  - {at: 13.9579s, do: partition, nodes: [0, 3, 4, 7]}
  - {at: 14.537s, do: partition, nodes: [3, 4, 7, 0]}
  - {at: 15.6669s, do: power_loss, nodes: [0]}
  - {at: 15.6669s, do: power_loss, nodes: [1]}
  - {at: 15.6669s, do: power_loss, nodes: [2]}
  - {at: 15.6669s, do: power_loss, nodes: [3]}
  - {at: 15.6669s, do: power_loss, nodes: [4]}
  - {at: 15.6669s, do: power_loss, nodes: [5]}
  - {at: 15.6669s, do: power_loss, nodes: [6]}
  - {at: 15.6669s, do: power_loss, nodes: [7]}
  - {at: 16.015475s, do: promote, spare: 3}
  - {at: 16.2599s, do: restart, nodes: [0], disk: kept}
  - {at: 17.065s, do: heal}
  - {at: 19.5171s, do: partition, nodes: [2, 5, 6, 4]}
  - {at: 20.4187s, do: restart, nodes: [5], disk: kept}
  - {at: 20.4509s, do: heal}
  - {at: 20.5867s, do: restart, nodes: [1], disk: kept}
  - {at: 21.446925s, do: promote, spare: 2}
  - {at: 22.4419s, do: restart, nodes: [7], disk: kept}
  - {at: 23.819s, do: restart, nodes: [4], disk: kept}
  - {at: 25.8533s, do: restart, nodes: [2], disk: kept}
  - {at: 25.8533s, do: restart, nodes: [3], disk: kept}
  - {at: 25.8533s, do: restart, nodes: [6], disk: kept}
  - {at: 27.2364s, do: heal}
  - {at: 27.2374s, do: crash, nodes: [0]}
  - {at: 27.2384s, do: restart, nodes: [0], disk: kept}
  - {at: 27.2394s, do: heal}
  - {at: 33.2394s, do: promote}
  - {at: 33.2394s, do: crash, nodes: [0]}
links: [[4, 5, 200], [4, 7, 200], [3, 4, 200], [1, 4, 200], [6, 7, 200], [0, 3, 200], [2, 5, 200], [2, 6, 200]]
---
stand_in: false
urgent_every: 3
segment_packets: 256
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 5: 6, 6: 2, 7: 2}
faults:
- {at: 12.1862s, until: 19.039s, do: read_only_disk, node: 0}
- {at: 12.3854s, until: 12.801s, do: noise, node: 0}
- {at: 7.7407s, do: export, node: 4, stick: 1}
- {at: 10.7186s, do: import, node: 0, stick: 1}
- {at: 27.2374s, do: import, node: 0, stick: 1}
- {at: 15.2238s, do: latest_reader, node: 6}
