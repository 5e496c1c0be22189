# The checker took a recovered update of one byte for another with the same byte.
name: "campaign-3004755"
seed: 3004755
duration: 42.4214s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 200]}
  - {at: 21.1144s, pps: 69, bytes: [1, 3000]}
  - {at: 24.9216s, pps: 0, bytes: [100, 100]}
events:
  - {at: 2.9086s, do: partition, nodes: [6, 1, 3, 5]}
  - {at: 5.3888s, do: promote, spare: 6}
  - {at: 12.208s, do: partition, nodes: [6, 1, 3, 5]}
  - {at: 18.719s, do: promote, spare: 6}
  - {at: 19.7454s, do: partition, nodes: [1, 6, 5, 3]}
  - {at: 22.1341s, do: promote, spare: 1}
  - {at: 24.2673s, do: crash, nodes: [0]}
  - {at: 24.2683s, do: restart, nodes: [0], disk: kept}
  - {at: 25.23s, do: heal}
  - {at: 29.3002s, do: heal}
  - {at: 29.3012s, do: crash, nodes: [0]}
  - {at: 29.3022s, do: restart, nodes: [0], disk: kept}
  - {at: 29.3032s, do: heal}
  - {at: 35.3032s, do: promote}
links: [[0, 7, 400], [0, 2, 400], [2, 4, 400], [4, 5, 400], [1, 5, 400], [1, 6, 400], [3, 6, 400], [1, 3, 400]]
---
stand_in: true
faults:
- {at: 20.7552s, until: 27.7128s, do: failing_syncs, node: 0, every: 1}
- {at: 12.208s, do: reuse_key, node: 0}
- {at: 16.548666666s, do: reuse_key_at_next_post, node: 0}
- {at: 25.23s, do: reuse_key, node: 0}
- {at: 15.0019s, until: 20.5572s, do: full_disk, node: 1}
- {at: 15.0019s, until: 20.5572s, do: full_disk, node: 0}
- {at: 15.0019s, until: 20.5572s, do: full_disk, node: 5}
- {at: 15.0019s, until: 20.5572s, do: full_disk, node: 0}
- {at: 15.0019s, until: 20.5572s, do: full_disk, node: 3}
- {at: 15.0019s, until: 20.5572s, do: failing_syncs, node: 0, every: 1}
- {at: 15.0019s, until: 20.5572s, do: failing_writes, node: 0, every: 2}
- {at: 15.0019s, until: 20.5572s, do: failing_writes, node: 0, every: 2}
- {at: 24.2673s, do: import, node: 0, stick: 1}
- {at: 29.3012s, do: import, node: 0, stick: 1}
- {at: 13.7314s, do: rot, node: 0, stick: 1, places: [0.7973331212563133, 0.971191647878789, 0.5463893051877137]}
