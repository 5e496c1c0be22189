# Reports in their sender's order

An older report could take its subject from a newer one: when it was sent again after a branch, when a neighbour brought it late, or when an urgent one had overtaken it.
We first had senders mark such reports as outdated, and then had them tell their neighbours. Each mended one case. A mark must be made after the newer report exists, and the old one may be out of reach by then.

Now the newer report carries the proof, as a signed rank, and the state's fold alone compares.

| option | outcome |
| --- | --- |
| The post decides as it publishes | The newer report may be recovered afterwards, with an earlier place. |
| The time of sending | A clock can go back. |
| A count on the disk | After an old or empty disk, every new position would lose until the count caught up. |
| The stream's length when it was queued | An emptied tablet starts from 0, and branches differ. |
| A count in each run, with the names of earlier runs | Built first. It was right or silent, but [silent too often](bugs/order-of-two-runs-is-not-always-kept.md), and its order was not transitive. |
| A logical clock: the highest place or rank that the sender knows, then a count | Chosen. It is a total order, any number of restarts apart. After a lost disk it can be too low until the tablet hears news. |

A report with a subject takes about 34 more bytes, on its way up and in the stream before compression. The effect on speed was not measured.
Where a rank is too low, [the sender restates the newer report](bugs/report-of-a-forgotten-run-takes-its-subject.md). The copy stands just above the report that it answers: with a fresh rank it would beat newer ones that are still on their way. Readers of the plain stream lost the mark, and must read the state for a crew's latest value.

## Proofs before ranks

The clock alone [lost orders that the disk knew](bugs/order-of-two-runs-is-not-always-kept.md). We had believed that the state needs a total order. It needs only one result for one log.
These options were weighed on paper, and only the chosen ones were built.

| option | outcome |
| --- | --- |
| Freeze a run's clock at its first report | Any copy of the disk then ranks higher. But an emptied tablet that reports too soon stays too low however much news it hears. |
| The post, or the fold, rules once and keeps one value | A late report can prove the holder older, and be older itself than one that was dropped. With rivals switched off, the property test fails. |
| Favour a report that its living sender brought | It is a guess, and can beat a later run that had heard news from a neighbour that was behind. |
| Name every earlier run in each report | 4 bytes for each restart, in every entry, for ever. |
| Name the runs that the clock may not have passed, and keep rivals | Chosen. Varints save about the 12 bytes that three names take, and without a lost disk an entry has no rival. |
| Copy each value when its sender finds a lost run | Readers would get an SOS twice, in case an older one exists. A statement carries the fact alone. |

Ranks now vary in length, so a report with a key pads its own to 293 bytes on the way up: its pieces must mix with a retry's. Each start of a node writes one small file.

## The finer rules

[The manual](../docs/laboratory/checker.md#reports) sums up how the checker judges reports. This is the whole rule.

This is judged where crews send any. A queued report must be in the stream, if at the end its node has kept its disk and is connected to a post that may accept. A disk that is dead for good is not kept, once its node has restarted, unless another has the report. None may be there twice, or after a later one of its
