name: "campaign-43011987"
seed: 43011987
duration: 1m54.2256s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 32, bytes: [1024, 1024]}
  - {at: 4.29s, pps: 1312, bytes: [1024, 1024]}
  - {at: 4.54s, pps: 32, bytes: [1024, 1024]}
  - {at: 28.898s, pps: 2355, bytes: [1024, 1024]}
  - {at: 29.148s, pps: 32, bytes: [1024, 1024]}
  - {at: 55.952s, pps: 1661, bytes: [1024, 1024]}
  - {at: 56.202s, pps: 32, bytes: [1024, 1024]}
  - {at: 1m14.63s, pps: 1995, bytes: [1024, 1024]}
  - {at: 1m14.88s, pps: 32, bytes: [1024, 1024]}
  - {at: 1m34.8s, pps: 897, bytes: [1024, 1024]}
  - {at: 1m35.05s, pps: 32, bytes: [1024, 1024]}
events:
  - {at: 6.2874s, do: partition, nodes: [3, 4, 2]}
  - {at: 8.0334s, do: promote, spare: 3}
  - {at: 9.7794s, do: heal}
  - {at: 10.1112s, do: partition, nodes: [0, 3, 2]}
  - {at: 11.03315s, do: promote, spare: 0}
  - {at: 11.539s, do: partition, nodes: [5, 4, 6]}
  - {at: 12.324s, do: crash, nodes: [3]}
  - {at: 12.325s, do: restart, nodes: [3], disk: kept}
  - {at: 12.6996s, do: churn, for: 126ms, share: 0.05}
  - {at: 12.9232s, do: power_loss, nodes: [1]}
  - {at: 13.3104s, do: partition, nodes: [0, 3, 2]}
  - {at: 13.799s, do: heal}
  - {at: 14.4594s, do: promote, spare: 5}
  - {at: 15.78795s, do: promote, spare: 0}
  - {at: 16.6514s, do: partition, nodes: [0, 3, 2]}
  - {at: 18.2937s, do: promote, spare: 0}
  - {at: 18.7439s, do: restart, nodes: [1], disk: kept}
  - {at: 22.1293s, do: crash, nodes: [6]}
  - {at: 22.1303s, do: restart, nodes: [6], disk: kept}
  - {at: 23.2206s, do: heal}
  - {at: 23.2216s, do: crash, nodes: [6]}
  - {at: 23.2226s, do: restart, nodes: [6], disk: kept}
  - {at: 23.2236s, do: crash, nodes: [3]}
  - {at: 23.2246s, do: restart, nodes: [3], disk: kept}
  - {at: 23.2256s, do: heal}
  - {at: 29.2256s, do: promote}
links: [[4, 5, 400], [1, 4, 400], [4, 6, 400], [3, 4, 208], [2, 3, 400], [0, 3, 400]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 2: 6, 3: 2, 4: 6, 5: 2, 6: 2}
faults:
- {at: 6.2874s, do: reuse_key, node: 0}
- {at: 7.4514s, do: reuse_key_at_next_post, node: 0}
- {at: 9.7794s, do: reuse_key, node: 0}
- {at: 8.661s, do: export, node: 3, stick: 1}
- {at: 22.1293s, do: import, node: 6, stick: 1}
- {at: 23.2216s, do: import, node: 6, stick: 1}
- {at: 3.4361s, do: export, node: 0, stick: 1}
- {at: 12.324s, do: import, node: 3, stick: 1}
- {at: 23.2236s, do: import, node: 3, stick: 1}
- {at: 4.8191s, do: cut_file, node: 4, places: [0.3034250217027761]}
- {at: 12.0334s, do: retry_old, node: 0}
- {at: 16.0334s, do: retry_old, node: 0}
- {at: 13.7794s, do: retry_old, node: 0}
- {at: 17.7794s, do: retry_old, node: 0}
- {at: 15.03315s, do: retry_old, node: 0}
- {at: 19.03315s, do: retry_old, node: 0}
- {at: 17.799s, do: retry_old, node: 0}
- {at: 21.799s, do: retry_old, node: 0}
- {at: 18.4594s, do: retry_old, node: 0}
- {at: 22.4594s, do: retry_old, node: 0}
- {at: 19.78795s, do: retry_old, node: 0}
- {at: 23.78795s, do: retry_old, node: 0}
- {at: 22.2937s, do: retry_old, node: 0}
- {at: 26.2937s, do: retry_old, node: 0}
- {at: 27.2206s, do: retry_old, node: 0}
- {at: 31.2206s, do: retry_old, node: 0}
- {at: 27.2256s, do: retry_old, node: 0}
- {at: 31.2256s, do: retry_old, node: 0}
- {at: 33.2256s, do: retry_old, node: 0}
- {at: 37.2256s, do: retry_old, node: 0}
