# What a node holds for its clients

## The problem

Publishers had budgets, and readers had none. 400 readers killed a node of 768 MB with one photo, and 400 watchers of the state did it with 6 MB of values.
Three handlers each set a deadline on a write, which cut off steady clients, and streams deadlocked on their own budget.

The aim: what is held for a client is bounded or charged, a client is judged by progress alone, and a slow reader harms no other.
One test runs 500 frozen, slow and greedy clients at each route of openapi.yaml. The last release reaches 1,110 MB in it at `GET /v1/updates`, and this one about 420 MB over all routes.

## Readers of updates

Only the last option was built. The others lost on paper.

| Option | Outcome |
| --- | --- |
| A budget, as the study proposed | With 64 MiB, 48 frozen readers keep every photo from all others for 30 s, and slow ones for as long as they like. A paused `subscribe` would be cut off. |
| One shared copy of each update | It mends the case, but 500 readers at different photos still hold 500 copies. |
| Let go when blocked, and read again | Bounded, but 400 readers on a thin line would each read 1 MiB for every 30 KB that they send. |
| **A shelf of texts by content, that drops the stalest** | Readers at one photo share it. Others read again only once 64 MiB are in use. Nobody waits for a slow reader. |

The case went from a crash to 180 MB. 500 readers at 119 different photos went from 1,430 MB to 252 MB, and from 7 to 16 s of processor time, in one run each on a busy machine.
A text that is made again must have the same hash, or the answer is broken off, so two histories are never spliced. Downloads hold one part, and may pause as before.

Sending in pieces first let [a heartbeat fall within an update](bugs/heartbeat-within-a-large-update.md).

## Watchers of the state

The study blamed the lists of subjects. Removing them is not enough, since each slow watcher also keeps two old views of the tree alive, and random changes soon leave those nothing in common.
So views are lent, and the table bounds their cost from its own counts of changes and discarded bytes. Past 128 MiB it takes one back from the middle.
Taking the oldest could keep every slow watcher from finishing, and taking the newest would punish those that keep up.

No study foresaw the processor. 500 readers of 30,000 values left the loop so far back in the run queue that the post lost its links, and an order waited for 30 s or more.
With a rest after every 128 KiB, in the queue of readers of history, that step of the test takes 3 s.

## Streams

| Option | Outcome |
| --- | --- |
| The oldest waiter may overdraw, as the study proposed | One slow camera then holds up all the others. Not built. |
| Always set a whole update aside | Only 32 slow cameras could send at once, even pictures of 100 KB. Not built. |
| **By the byte while half is free, and then a whole update** | 250 photos take 22 s and none fails, where they took 87 s and 47 or more failed. |

## Progress

`TCP_NOTSENT_LOWAT` would wake a writer sooner, but a publisher that reads its answers late relies on the send buffer. Asking for the unsent bytes needs Linux.
Trying the write again each second needs neither, since the kernel takes bytes as soon as it has any room.

## Not bounded

A reader on a slow disk keeps the pieces of one update between its turns. Those of `/v1/heard` each keep a list of the reports that wait. The kernel's send buffers are the kernel's to limit.
