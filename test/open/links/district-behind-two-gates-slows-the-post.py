"""Under a load of 170, a district that returns behind two gates gains less than its crossings could bring."""
import json

from simulated import judge

district = list(range(14, 28))
judge(json.dumps({
    "name": "two-gates", "seed": 1, "duration": "200s", "nodes": 28, "radio": {"loss": 0.01}, "load": [{"at": "0s", "pps": 170}],
    "links": [[a, b, 100] for a in range(28) for b in range(a + 1, 28) if b < 14 or a >= 12],
    "events": [{"at": "20s", "do": "crash", "nodes": district}, {"at": "80s", "do": "restart", "nodes": district}],
}))
