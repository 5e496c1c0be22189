# A node came back with an old disk, and gave its reader a branch that it had called stranded.
name: "campaign-9000678"
seed: 9000678
duration: 34.9997s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 26.6156s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 3.8722s, do: link, a: 3, b: 6, pps: 0, loss: 0}
  - {at: 4.1875s, do: link, a: 3, b: 6, pps: 400, loss: 0}
  - {at: 4.9148s, do: partition, nodes: [5, 3, 4]}
  - {at: 6.76345s, do: snapshot, nodes: [0]}
  - {at: 7.306175s, do: promote, spare: 5}
  - {at: 13.093s, do: partition, nodes: [5, 6, 3]}
  - {at: 14.4803s, do: heal}
  - {at: 15.485925s, do: promote, spare: 5}
  - {at: 15.49s, do: crash, nodes: [0]}
  - {at: 15.8246s, do: restart, nodes: [0], disk: old}
  - {at: 17.0979s, do: power_loss, nodes: [1, 3, 4, 6]}
  - {at: 17.3037s, do: restart, nodes: [1, 3, 4, 6], disk: kept}
  - {at: 19.0001s, do: partition, nodes: [0, 4]}
  - {at: 19.10565s, do: promote, spare: 5}
  - {at: 19.2112s, do: heal}
  - {at: 22.6647s, do: crash, nodes: [0]}
  - {at: 22.6657s, do: restart, nodes: [0], disk: kept}
  - {at: 22.6657s, do: crash, nodes: [0]}
  - {at: 22.6667s, do: restart, nodes: [0], disk: kept}
  - {at: 22.6677s, do: crash, nodes: [1]}
  - {at: 22.6687s, do: heal}
  - {at: 28.6687s, do: promote}
links: [[1, 4, 40], [4, 5, 400], [1, 2, 400], [0, 1, 400], [1, 6, 40], [3, 4, 40], [3, 6, 400], [0, 4, 40], [2, 6, 71], [5, 6, 400], [0, 3, 40], [0, 5, 400], [3, 5, 400]]
---
stand_in: true
faults:
- {at: 5.9808s, until: 6.1664s, do: noise, node: 0}
- {at: 5.6784s, until: 15.6021s, do: noise, node: 0}
- {at: 9.2414s, until: 22.6647s, do: failing_writes, node: 0, every: 1}
- {at: 9.2414s, until: 22.6647s, do: full_disk, node: 4}
- {at: 9.2414s, until: 22.6647s, do: failing_syncs, node: 0, every: 1}
- {at: 9.2414s, until: 22.6647s, do: full_disk, node: 5}
- {at: 9.2414s, until: 22.6647s, do: full_disk, node: 4}
- {at: 9.2414s, until: 22.6647s, do: failing_syncs, node: 6, every: 2}
- {at: 9.2414s, until: 22.6647s, do: failing_syncs, node: 0, every: 2}
- {at: 14.1196s, do: export, node: 6, stick: 1}
- {at: 22.6647s, do: import, node: 0, stick: 1}
- {at: 22.6657s, do: import, node: 0, stick: 1}
- {at: 7.5459s, do: revoke, node: 1}
- {at: 22.6677s, do: revoke, node: 1}
