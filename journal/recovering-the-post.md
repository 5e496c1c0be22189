# Recovering the post

## The problem

A post that restarts cannot know from its own disk whether that disk is the latest. Any two of 800 tablets may hold the last
accepted update, and a drowned tablet must not block every reboot.

## Choices

**A new site is a file.** An emptied post and a brand-new one look the same, and one must wait for everybody while the other must
not. Waiting for all 800 at a first start would make one boxed tablet block the site, and a timeout would make a wiped post in a
partition start a second history. So `site init` leaves a marker, which the post removes before its first term exists.

**The high-water record gates marks, not sending.** It tells a damaged end from a torn one. Syncing it before sending would add a sync
to every batch's delay. Nothing unmarked has been promised to anyone, so it can be synced while the packets travel.

**Answers converge on the post.** Flooding them would put 800 answers on every link and in every node's memory, and 10,000 at the
larger target. Instead the post floods a small signed call, each node answers along the link that first brought it, and the next
round, which names who is still missing, finds new ways. No tree is kept. In the simulator, at 100 packets/s, counting from the
post's start and including 0.5 s to connect:

| mesh | accepting, first start | accepting, disk kept | every answer in, disk emptied | accepting, with 2,199 packets refilled |
| --- | --- | --- | --- | --- |
| 800 nodes, even spread | 0.75 s | 0.8 s | 1.3 s | 2.8 s |
| 800 nodes choosing their links | 0.8 s | 0.7 s | 1.2 s | 2.3 s |
| 200 nodes in a strip | 0.75 s | 0.75 s | 2.2 s | 5.75 s |

**A promotion jumps the count by up to a million.** With a plain counter, an old post that restarts three times out of reach outbids
the spare that replaced it.

**Nodes align by the terms written in their packets.** The log and the term records are separate files, and no order of writing them
is safe at every crash. Each packet names its term, so a node works out from the log itself where it parts from the newest history.

**A stranded branch is copied aside.** Leaving it in place until the post had fetched it would be simpler, but its holders could not
join the new term meanwhile, and they may be the very witnesses that the post needs to accept it again. The post fetches it with
the same calls that it polls with.

## What the seeded campaign found

The package runs three to six ledgers through random crashes, power cuts, wipes, roll-backs, bit flips, failing syncs, partitions
and promotions, with messages lost, repeated and reordered. The scripted tests had all passed. Of the first 4,000 seeds 17 failed,
all by getting stuck and none by a wrong answer.

- **A poll that nobody would answer.** A post's call outlived its ballot, the post was wiped, and tablets ignored its next, lower
  poll for ever. A promise is now kept as the signed ballot itself, so whoever holds it can show it, and a call waits for its ballot.
- **The only copy of an unsent packet rotted.** No neighbour could repair it, and a term may not have another in its place. The post
  now opens a new term without it.
- **An opening that was saved and never told.** A promotion landed between the two, and the post waited to hear of its own term.

Reading the code again found two more. Settling a branch "up to packet n" was wrong, since a second promotion can fork earlier than
the first; settlements now name both ends. And two running copies of one post would outbid each other for ever, each bid a record
that every node keeps; one now gives way after eight.

Passing seeds proved less than I thought. Of ten one-line safety bugs that I planted, five passed every test, such as a mark that
did not wait for the high-water record and a receipt given after a newer promise. Each needs two or three rare things at once. They
now have tests that hold back exactly one write or message, and all ten are caught.

## What needed a long log or two faults

Ten thousand seeds had passed, but their logs and branches are short. A reading that asked what each constant does at 72 hours
found these, and each failed a test before it was changed.

**A full disk destroyed a branch.** The copy went forwards, and when the disk filled the node dropped the original so as to join the new
term. With all three holders full, 16,384 of 20,100 updates came back. Like tablets with like logs do fill together. One failed sync
and a power cut did the same to a short branch.

| Option | Outcome |
| --- | --- |
| Wait for room | Not built. The node relays nothing meanwhile, and may be the only bridge. |
| Rename the segments | Not built. It needs no room, but the fork's segment and any earlier copy must still be merged. |
| Copy from the end, and cut the original back as it goes | Chosen. All 35,100 come back from three disks with no free byte. |

**A spare published old retries again.** To start quickly it indexed only the last 2,097,152 packets, two hours of the stream. The
runbook has the publisher start from its first line after a promotion, so everything older would have gone out twice: with 2,150,000
packets, a retry of update 1 became update 2,150,001. Reading the whole log at the promotion would take minutes, so a spare now
indexes as it follows, and keeps checkpoints as the post does.

That same step had two more traps. Each retry walked its publisher's runs from the newest, so one window of 16,384 retries against a full
table held the post's loop for 5.1 s; runs are now searched by halves. And a retry whose run had left the table ended the command, with no
way on. Calling it accepted with no number would have skipped the check that its body is the same, so the post now finds it in the log.

**Two offers were never answered.** An update that is partly packed, or that repeats a recovered one, keeps its place in the waiting
room. Its timeout counted from the last confirmation, which never runs out if everything numbered is confirmed.

**Unreadable is not absent.** A stranded tail that could not be read at the change of term was not erased. It could be read again after a
restart, and with newer packets beyond it nothing showed that it was of another history.

**A refusal outlived its meaning.** A spare remembered turning away counter 1, and once promoted refused counter 101 for as long as
51 to 100 were stranded. The memory now lapses after 30 s.
