"""Prints a node's events as lines of JSON: python3 follow.py [URL [CURSOR]]"""
import json
import os
import sys

from tidecast import Client

url = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:7380"
for event in Client(url, os.environ.get("TIDECAST_TOKEN", "")).follow(*sys.argv[2:3]):
    print(json.dumps(event), flush=True)
