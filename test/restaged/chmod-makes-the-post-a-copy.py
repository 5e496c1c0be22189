"""The post's disk keeps no times of birth, and one tablet is off. After `chmod -R` on its folder the post must go on by itself."""
import subprocess
import time

from cards import start_copied_site
from common import stop
from stage import HOME, bulk, finish, mesh, until

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)])
subprocess.run("mv site/post keys && mkdir site/post && truncate -s 600M card && mkfs.ext4 -q -I 128 card && mount -o loop card site/post"
               " && cp -r keys/. site/post", shell=True, cwd=HOME, check=True, capture_output=True)
start_copied_site(m)
bulk(m, "before", 20)
time.sleep(2)
m.kill(3)
stop(m, 0)
time.sleep(4)
subprocess.run(["chmod", "-R", "go-rwx", m.dir(0)], check=True)
m.start(0)
finish(until(lambda: m.status(0)["accepting"], 40), f"the post says: {m.status(0)['reason'] or 'accepting'}")
