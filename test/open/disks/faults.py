"""Faults that the core's cases share."""
from common import *


def start_with_read_errors(m, n, files):
    """Starts a node while reads of those files give EIO. They work again once it answers, or has exited."""
    with open(HOME + "/held", "w") as script:  # the same program, stopped until the fault is in place
        script.write(f'#!/bin/sh\n[ "$2" = --help ] || kill -STOP $$\nexec {BIN} "$@"\n')
    os.chmod(script.name, 0o755)
    m.binary = script.name
    m.start(n)
    m.binary = BIN
    assert until(lambda: open(f"/proc/{m.procs[n].pid}/stat").read().split()[2] == "T", 10)
    tracer = spawn("strace", "-f", "-o", "/dev/null", "-p", m.procs[n].pid, *[x for f in files for x in ("-P", f)],
                   "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", stderr=sp.PIPE)
    assert b"attached" in tracer.stderr.readline()
    aside(tracer.stderr.read), m.kill(n, how=signal.SIGCONT)
    until(lambda: m.status(n)["name"] or m.procs[n].poll() is not None, 150)
    tracer.terminate(), tracer.wait(), m.say("reads work again", fault=False)
    if m.procs[n].poll() is not None:  # to exit would be right too
        m.kill(n), m.start(n)
