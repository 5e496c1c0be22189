#!/usr/bin/env python3
"""What a sender has written to `cot-in` outlives a kill of that bridge, as it does with `cot-out`.

The bridge is frozen, is sent ten markers, and is killed. `control` thaws it and stops it cleanly.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from gear import *

m = site()
bridge = cot_in(m)
sent: list[str] = [f"marker-{i}" for i in range(10)]
bridge.proc.send_signal(signal.SIGSTOP), time.sleep(0.5)
with socket.create_connection(("127.0.0.1", 8087)) as sender:
    sender.sendall(b"".join(event(uid, "b-m-p-s-m") for uid in sent))
if CONTROL:
    bridge.proc.send_signal(signal.SIGCONT)
bridge.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
bridge = cot_in(m)
quiet(m)
lost: int = len(set(sent) - uids(m).keys())
finish(not lost, f"{lost} of {len(sent)} markers never reached the stream, and the next run {'said' if 'good order' in bridge.said() else 'did not say'} that it was killed")
