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
| A count in each run, with the names of earlier runs | Chosen. Unless two 32-bit names collide, it is right or silent. |

Only the last was built. A report with a subject takes 38 more bytes on its way up, and 10 to 38 in the stream before compression. The effect on speed was not measured.
Where ranks are silent, [places decide](bugs/report-of-a-forgotten-run-takes-its-subject.md) until the sender restates the newer report. The list of runs stays, since it also serves a sender that has died. Readers of the plain stream lost the mark, and must read the state for a crew's latest value.
