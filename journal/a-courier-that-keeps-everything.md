# cot-out keeps a report until the node says that it has ended

## The problem

Testers lost an SOS in `cot-out` in three ways, had one sent twice, and had a crew told that a lost one had arrived. The bridge gave a report up as soon as the node had answered anything,
and from then on guessed what each error meant.

## The options

| Option | Against it |
| --- | --- |
| Sort the node's errors into final and passing ones | A wrong guess is a lost SOS. 400 also stands for faults of the tablet, and a proxy or a later node may give any code. |
| Take no error as final, and refuse beforehand what the node is known to refuse | An unforeseen refusal holds up its lane. The crew is told the reason, so nothing is silent. |

The second won. Alarms, chat, routine events and acknowledgements each have a lane, so only an alarm can hold up an alarm. The repeats of an alarm share its lane: in the routine lane,
one could reach the node just after the cancellation, and raise the alarm again.

The file was written whole at each change, which was tolerable while it had only what a dead node had not taken. It now has all that a cut-off tablet has sent, so changes are appended,
and it is written afresh when three quarters are out of date. Its suffix went from `.unsent1` to `.unsent2`.

## The cost

A marker, message or alert takes about three syncs of the bridge's file, where it took none with a running node. Positions are never saved. While reports wait, each lane lists the node's outbox four times a second.
