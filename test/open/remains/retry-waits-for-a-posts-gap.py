"""In the simulator, an emptied spare is promoted behind slow links. It leads while it fetches the log, and crews retry old reports.

Every promise should be kept."""
import pathlib
import subprocess
import sys
import tempfile

TRIAL = """
name: "retries-beside-a-long-gap"
seed: 8100223
duration: 260s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024], subjects: 40, removals: 0, expires: 0s}
reports:
  - {at: 0s, every: 3s, until: 260s, bytes: 40, urgent: true, subject: "position", nodes: [4]}
  - {at: 0s, every: 2s, until: 260s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 71.2296s, do: power_loss, nodes: [0]}
  - {at: 71.2296s, do: power_loss, nodes: [3]}
  - {at: 71.5626s, do: restart, nodes: [3], disk: empty}
  - {at: 72.5025s, do: promote, spare: 3}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 40], [3, 5, 40], [4, 5, 400], [5, 6, 400], [0, 6, 400], [2, 4, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 25
faults:
- {at: 71.2296s, do: reuse_key_at_next_post, node: 0}
- {at: 76.5025s, do: retry_old, node: 0}
- {at: 80.5025s, do: retry_old, node: 0}
"""

with tempfile.TemporaryDirectory() as folder:
    trial = pathlib.Path(folder, "site.yaml")
    trial.write_text(TRIAL)
    run = subprocess.run([sys.argv[1], "sim", str(trial), "--out", f"{folder}/run", "--campaign"], capture_output=True, text=True)
shows = "BROKEN" in run.stdout
print("FAIL:" if shows else "ERROR:" if run.returncode else "PASS:", " ".join(run.stderr.split()) or "every promise was kept")
sys.exit(1 if shows else 2 if run.returncode else 0)
