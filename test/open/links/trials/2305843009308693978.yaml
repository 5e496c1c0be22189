name: "campaign-2305843009308693978"
seed: 2305843009308693978
duration: 1m45.0037s
nodes: 16
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 513.2ms, do: partition, nodes: [11]}
  - {at: 1.1198s, do: partition, nodes: [0, 8]}
  - {at: 1.5687s, do: partition, nodes: [15]}
  - {at: 1.8238s, do: link, a: 0, b: 6, pps: 40, loss: 0.7}
  - {at: 2.1002s, do: partition, nodes: [1, 8, 3, 0, 6, 2, 5, 7]}
  - {at: 2.4734s, do: crash, nodes: [0]}
  - {at: 3.757625s, do: promote, spare: 1}
  - {at: 3.885325s, do: promote, spare: 11}
  - {at: 3.9506s, do: link, a: 0, b: 6, pps: 400, loss: 0.01}
  - {at: 4.00785s, do: promote, spare: 15}
  - {at: 4.5096s, do: pause, nodes: [4]}
  - {at: 6.6475s, do: partition, nodes: [4, 2, 0, 5, 7, 6, 1, 8]}
  - {at: 8.074275s, do: promote, spare: 4}
  - {at: 9.8936s, do: restart, nodes: [0], disk: kept}
  - {at: 10.545s, do: heal}
  - {at: 11.1701s, do: partition, nodes: [0]}
  - {at: 11.408s, do: heal}
  - {at: 11.5111s, do: link, a: 6, b: 8, pps: 0, loss: 0.3}
  - {at: 11.658s, do: link, a: 6, b: 8, pps: 40, loss: 0.01}
  - {at: 12.3546s, do: heal}
  - {at: 12.6488s, do: resume, nodes: [4]}
  - {at: 14.0017s, do: heal}
  - {at: 14.0027s, do: crash, nodes: [14]}
  - {at: 14.0037s, do: heal}
  - {at: 20.0037s, do: promote}
  - {at: 20.0037s, do: power_loss, nodes: [14]}
cells:
  - {nodes: [1, 4, 9, 10, 11, 12, 13, 14, 15], pps: 400, queue: 100,
     group: {pps: 200, loss: 0.05, hold: 300ms, deaf: [11]}}
links: [[5, 6, 200], [6, 8, 200], [3, 8, 200], [5, 7, 200], [0, 5, 200], [0, 2, 200], [0, 1, 200], [4, 5, 200], [2, 6, 200], [0, 6, 200], [1, 3, 200], [2, 4, 200], [1, 8, 200]]
---
stand_in: false
urgent_every: 50
segment_packets: 128
quotas: {0: 3, 3: 2, 5: 6, 6: 3, 7: 2, 8: 6, 9: 2, 11: 2, 12: 6, 14: 3, 15: 2}
faults:
- {at: 7.7403s, until: 8.0324s, do: read_only_disk, node: 0}
- {at: 6.2115s, until: 14.0017s, do: failing_syncs, node: 5, every: 2}
- {at: 8.1907s, do: latest_reader, node: 9}
- {at: 7.6708s, do: revoke, node: 14}
- {at: 14.0027s, do: revoke, node: 14}
- {at: 2.4802s, until: 7.4447s, do: crowded_disk, node: 13, free: 0.5}
- {at: 9.8936s, until: 14.0027s, do: latest_reader, node: 0}
- {at: 10.7346s, until: 13.6196s, do: frozen_reader, node: 0}
- {at: 4.8862s, until: 4.9549s, do: failing_opens, node: 11, every: 1}
- {at: 702.1ms, do: cut_file, node: 14, free: 0.740126499898351, places: [0.4636332728703172]}
- {at: 7.757625s, do: retry_old, node: 0}
- {at: 11.757625s, do: retry_old, node: 0}
- {at: 7.885325s, do: retry_old, node: 0}
- {at: 11.885325s, do: retry_old, node: 0}
- {at: 8.00785s, do: retry_old, node: 0}
- {at: 12.00785s, do: retry_old, node: 0}
- {at: 12.074275s, do: retry_old, node: 0}
- {at: 16.074275s, do: retry_old, node: 0}
- {at: 14.545s, do: retry_old, node: 0}
- {at: 18.545s, do: retry_old, node: 0}
- {at: 15.408s, do: retry_old, node: 0}
- {at: 19.408s, do: retry_old, node: 0}
- {at: 16.3546s, do: retry_old, node: 0}
- {at: 20.3546s, do: retry_old, node: 0}
- {at: 18.0017s, do: retry_old, node: 0}
- {at: 22.0017s, do: retry_old, node: 0}
- {at: 18.0037s, do: retry_old, node: 0}
- {at: 22.0037s, do: retry_old, node: 0}
- {at: 24.0037s, do: retry_old, node: 0}
- {at: 28.0037s, do: retry_old, node: 0}
