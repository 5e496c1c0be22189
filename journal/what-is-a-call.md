# One answer to what a call is

## The problem

Five places said whether a report calls for help: a pattern in the picture, a search for substrings in the post, the picture's words, the command, and the tests of a CoT event's type.
The node itself had none, and went by urgency. So an SOS over HTTP was replaced as routine, "battery low" erased one among the crews, and "casos" was logged as bearing on a call.

## The options

These were weighed by reading, and only the last was built.

| option | against it |
| --- | --- |
| A search for substrings in the node, beside the parsers of the screens | It is a second answerer again. It cannot tell a call from its end, or "sos" in a word. |
| A flag that the sender sets | Each entrance would have to set it, which is the fault. Earlier releases' reports have none. |
| A function that the driver hands to the core | The simulator and the node could differ, and it only hides the import. |
| **The parsers move below the protocol, and `distress.Of` uses them** | The core imports a package whose composing half reads the clock. |

The check of the core's purity treats `base/cot` as it does `base/site`: it is not followed, and the names that touch the world are forbidden.
A try caches the answer. Positions are never parsed, since only a body with one of eight signs is, and a fuzz test holds that shortcut to the parsers.

## What follows from it

- The outbox makes a call or its end urgent. A beacon's repeats stay routine, since ATAK sends one every few seconds. A keyed report's ID still hashes the urgency that was asked for, so a retry across the upgrade is known.
- Among heard reports a call stays until its end. A later call does replace an end, though the calls before that end could then linger on a tablet that missed it. To keep both would let a program that goes by order of arrival end the later call.
- Calls go last from a full shelf. To protect all of them would let a thief's "SOS" push out every other urgent report, so it holds for 16 of each author.

## A retry that nobody can date

A key that is drawn before a run has heard a clock held a random number. The obvious cure, to put the run's reading in it, is unsafe. Drafts are stamped again at the first greeting, so
a later retry under such a key would date its report before drafts that were made earlier, and an old "safe" could end an SOS. To shift all of a run's readings at the greeting would mend that within the run, but not after another restart.
So the key orders only drafts of its own run, and otherwise the post marks a retried end.

Only ends are marked, and under a program's own key only on a disk that may have replaced another. To mark all ends was tried: a program that never says `new=true` could then never end its SOS. To mark every such value would put a doubt on each position of a program that never says `new=true`, and the checker would have to allow the mark where no history is missing.

A try gains one field, and no stored format changes its number.
