# A reader in a later term took nothing, so the checker called a true receipt false.
name: "campaign-91002282"
seed: 91002282
duration: 24.4043s
nodes: 10
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 43, bytes: [100, 100]}
events:
  - {at: 3.3601s, do: crash, nodes: [2]}
  - {at: 3.3611s, do: restart, nodes: [2], disk: kept}
  - {at: 6.4267s, do: partition, nodes: [0, 1, 2]}
  - {at: 9.3071s, do: snapshot, nodes: [5]}
  - {at: 10.8133s, do: promote, spare: 6}
  - {at: 12.6409s, do: crash, nodes: [6]}
  - {at: 12.6419s, do: restart, nodes: [6], disk: kept}
  - {at: 15.1999s, do: heal}
  - {at: 16.56s, do: partition, nodes: [0]}
  - {at: 20.103s, do: pause, nodes: [0, 6, 7, 9]}
  - {at: 20.462s, do: crash, nodes: [5]}
  - {at: 20.9609s, do: restart, nodes: [5], disk: old}
  - {at: 22.0617s, do: resume, nodes: [0, 6, 7, 9]}
  - {at: 22.0617s, do: heal}
  - {at: 22.0617s, do: crash, nodes: [0]}
  - {at: 22.0627s, do: restart, nodes: [0], disk: kept}
  - {at: 22.0627s, do: crash, nodes: [0]}
  - {at: 22.0637s, do: restart, nodes: [0], disk: kept}
  - {at: 22.0647s, do: crash, nodes: [2]}
  - {at: 22.0657s, do: restart, nodes: [2], disk: kept}
  - {at: 22.0667s, do: crash, nodes: [6]}
  - {at: 22.0677s, do: restart, nodes: [6], disk: kept}
  - {at: 22.0687s, do: heal}
  - {at: 22.0687s, do: crash, nodes: [9]}
links: [[0, 5, 200], [5, 9, 200], [6, 9, 200], [4, 9, 200], [8, 9, 200], [6, 7, 200], [2, 6, 200], [0, 3, 200], [1, 2, 200]]
---
stand_in: true
urgent_every: 3
segment_packets: 1024
quotas: {0: 6, 1: 3, 3: 2, 4: 3, 5: 2, 6: 6, 7: 2, 8: 2, 9: 3}
faults:
- {at: 15.1837s, until: 22.0617s, do: one_way, node: 0, peer: 5}
- {at: 20.4978s, do: export, node: 0, stick: 1}
- {at: 22.0617s, do: import, node: 0, stick: 1}
- {at: 22.0627s, do: import, node: 0, stick: 1}
- {at: 2.0095s, do: export, node: 7, stick: 1}
- {at: 3.3601s, do: import, node: 2, stick: 1}
- {at: 22.0647s, do: import, node: 2, stick: 1}
- {at: 1.5867s, do: export, node: 2, stick: 1}
- {at: 12.6409s, do: import, node: 6, stick: 1}
- {at: 22.0667s, do: import, node: 6, stick: 1}
- {at: 15.7142s, until: 18.6093s, do: crowded_disk, node: 2, free: 0.5}
- {at: 1.3122s, until: 9.1108s, do: failing_opens, node: 0, every: 1}
- {at: 14.8133s, do: retry_old, node: 0}
- {at: 18.8133s, do: retry_old, node: 0}
- {at: 19.1999s, do: retry_old, node: 0}
- {at: 23.1999s, do: retry_old, node: 0}
