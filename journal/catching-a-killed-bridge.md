# Catching what a sender has written when its bridge is killed

## The problem

CoT has no acknowledgement. ATAK counts an SOS as sent once the system has taken it, so one that was still in the socket, or read and not yet synced, [died with `cot-out`](bugs/killed-cot-out-loses-its-socket.md).

## The design

Bytes stay in the socket until what came of them is saved. The bridge only peeks (`catcher.Tap`), and takes them out after its sync. It starts a second copy of its own program, the *catcher*, and passes it each socket and the plain listener.
The catcher sleeps until the bridge's line closes. Then it saves what each socket holds to a file, and ends. The next run reads those files before it serves anyone. If the catcher dies first, the bridge starts another.

With TLS the socket holds only ciphertext, so the bridge also passes the client's traffic key and the number of the next record. That limits TLS 1.2 to AES-GCM, with no session tickets.

An event may be both saved and caught, if the kill comes between the sync and the taking out. Its key is made from its connection and its bytes, so the second copy is known.

### In `cot-in`

It reads through the same code (`cotnet.Keep`), and settles once its unsynced first write is made, or has hung for 250 ms. Its catcher also drains the datagram sockets.
Its events have no keys, so each record has hashes of its connection and its bytes. The next run leaves out the longest start of a catch that equals the end of what was saved. To leave out every event that was saved would lose an alarm that is raised, cancelled and raised again in the same bytes.
A caught event is stamped with the time of the catch, and after its run's last.

### A catch that comes late

A slow disk can keep the catcher past the 5 s that the next run waits. So that run looks again each second, each file names its run, and a small file names the last run that served.

| Since the catch | Chat and alerts | Anything else |
| --- | --- | --- |
| No other run has served, and this one has not heard of the uid | Sent | Sent |
| This run has heard of the uid | Sent, unless it has heard an end | Left out |
| Another run has served | Sent | Left out, with a notice |

## Options

| Option | Why not |
| --- | --- |
| systemd's store of file descriptors | It is not there on Android, or when the bridge is run by hand. The next run could not resume a TLS session either. |
| A proxy in front, which syncs and passes on | It moves the fault: a kill of the proxy loses the same bytes. Here either process may die. |
| Let the catcher hold the connection open for the next run | ATAK would go on writing to a bridge that may never return, and would not show that it is disconnected. |
| Tell the crew that something may be lost | It was all that was done before, and it stays, since a power cut looks the same to the next run. |

It gains by itself the events of a kill of one process: a crash, the system running out of memory, or `kill -9`. It costs a sleeping process for each bridge.

## What is left

- A power cut, or a kill of both processes, as when Android stops the whole app. No design spares those: see the proof in the bug's entry.
- A connection that is killed in the instant between its being accepted, or its TLS handshake, and its reaching the catcher.
- Systems other than Linux and Android have no catcher.
