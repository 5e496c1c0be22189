# The only bridge was revoked, and the check took the branch beyond it for a backlog.
name: "campaign-43011681"
seed: 43011681
duration: 1m59.8263s
nodes: 12
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 12, bytes: [2000, 20000]}
  - {at: 13.335s, pps: 412, bytes: [2000, 20000]}
  - {at: 13.585s, pps: 12, bytes: [2000, 20000]}
  - {at: 44.57s, pps: 585, bytes: [2000, 20000]}
  - {at: 44.82s, pps: 12, bytes: [2000, 20000]}
  - {at: 1m6.677s, pps: 384, bytes: [2000, 20000]}
  - {at: 1m6.927s, pps: 12, bytes: [2000, 20000]}
  - {at: 1m29.262s, pps: 321, bytes: [2000, 20000]}
  - {at: 1m29.512s, pps: 12, bytes: [2000, 20000]}
  - {at: 1m57.104s, pps: 242, bytes: [2000, 20000]}
  - {at: 1m57.354s, pps: 12, bytes: [2000, 20000]}
events:
  - {at: 3.7563s, do: power_loss, nodes: [0]}
  - {at: 3.7773s, do: promote, spare: 2}
  - {at: 3.7983s, do: restart, nodes: [0], disk: kept}
  - {at: 8.8632s, do: partition, nodes: [11, 1]}
  - {at: 9.0699s, do: power_loss, nodes: [2, 5]}
  - {at: 9.075s, do: restart, nodes: [2, 5], disk: kept}
  - {at: 10.2125s, do: power_loss, nodes: [7]}
  - {at: 10.4851s, do: restart, nodes: [7], disk: empty}
  - {at: 16.5503s, do: partition, nodes: [3, 10, 6, 9, 4, 2]}
  - {at: 17.174125s, do: promote, spare: 3}
  - {at: 25.3005s, do: partition, nodes: [7, 0, 8, 11, 1, 5]}
  - {at: 26.18145s, do: promote, spare: 7}
  - {at: 28.8243s, do: heal}
  - {at: 28.8253s, do: crash, nodes: [1]}
  - {at: 28.8263s, do: heal}
  - {at: 34.8263s, do: promote}
links: [[7, 8, 400], [0, 7, 400], [0, 11, 400], [1, 11, 400], [1, 5, 400], [2, 5, 400], [2, 4, 400], [3, 4, 400], [3, 10, 400], [6, 10, 400], [6, 9, 400]]
---
stand_in: false
segment_packets: 2048
quotas: {1: 2, 2: 3, 3: 2, 5: 2, 6: 3, 8: 3, 9: 3, 10: 6, 11: 6}
faults:
- {at: 7.0759s, until: 7.5113s, do: noise, node: 0}
- {at: 25.0103s, until: 25.1441s, do: noise, node: 0}
- {at: 8.8642s, do: usurp, node: 1}
- {at: 8.8632s, do: revoke, node: 1}
- {at: 28.8253s, do: revoke, node: 1}
- {at: 9.5407s, do: latest_reader, node: 5}
- {at: 5.0697s, do: cut_file, node: 1, free: 0.15621795948921424, places: [1.0128897832879702]}
- {at: 22.7061s, do: cut_file, node: 1, places: [0.7778473722083497]}
- {at: 4.7896s, do: cut_file, node: 7, free: 0.26987553604227654, places: [0.20486993395732922]}
- {at: 7.7773s, do: retry_old, node: 0}
- {at: 11.7773s, do: retry_old, node: 0}
- {at: 21.174125s, do: retry_old, node: 0}
- {at: 25.174125s, do: retry_old, node: 0}
- {at: 30.18145s, do: retry_old, node: 0}
- {at: 34.18145s, do: retry_old, node: 0}
- {at: 32.8243s, do: retry_old, node: 0}
- {at: 36.8243s, do: retry_old, node: 0}
- {at: 32.8263s, do: retry_old, node: 0}
- {at: 36.8263s, do: retry_old, node: 0}
- {at: 38.8263s, do: retry_old, node: 0}
- {at: 42.8263s, do: retry_old, node: 0}
