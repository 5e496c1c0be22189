"""When an idle ring of slow, far links is suddenly offered all that it can take, its first 20 s get under 85% of the cut.
The far sites in days/ miss `rate` or `delay` by a little when their load leaps."""
import pathlib

from simulated import judge

ring = [[node, (node + 1) % 12, 40] for node in range(12)]
judge(f"{{seed: 305, duration: 90s, nodes: 12, links: {ring}, load: [{{pps: 2}}, {{at: 62s, pps: max}}], disk: {{sync_time: 100ms}},"
      " radio: {latency: 80ms, jitter: 20ms, loss: 0.02}}",
      *(day.read_text() for day in sorted((pathlib.Path(__file__).parent / "days").glob("*.yaml"))))
