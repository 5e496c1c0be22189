# Breaking up the replica

## The problem

[The first split](ledger-jobs.md) left the replica with 90 methods. It had since grown to 225, and any of them could touch any field. It also called
up into the `Ledger` through five hooks, so a call that looked local could learn a fact, change the term and end the post.

## The proof

Behaviour had to stay the same, and passing tests do not show that. So a patched copy of the code summed what the nodes did:

- In campaign seeds 1 to 100, it summed every frame received with its time, and every state or facts file saved. The run's records were hashed too. Fifteen of those trials revoke a key.
- In the 1,282 meshes of the ledger's long tests, it hashed every message, timer and such file, in order and with its time.

All were identical before the change, after the facts, after withheld updates and notices, and after the debts. The losing option below shows that they do notice a change.
Three planted bugs moved with their code, and the campaign still catches each.

## Options

| Option | Outcome |
| --- | --- |
| Types in the same package | Not built. Nothing would stop them from reaching into the replica again. |
| Packages that own their state | Chosen: `facts`, `withheld`, `notices` and `debts.Book`. They ask 2, 7, 6 and 5 calls of their node. `withheld` returns the facts that it signs, and the `Ledger` learns them. |
| Derive the role from state, and drop the hooks | Chosen. Only the `Ledger` ever led to a method that learns a fact, so those moved up. The replica sees just the post's press and rescuer. |
| Put off the witnesses' duties to one step at the end, as raft's `Ready` does | Built, and [lost](lost/duties-once-a-step.patch). It changed the frames or files of 77 seeds in 100, and the records of 46. The ledger's tests passed, but in seed 74 two nodes panicked: a sync ended between the loss of a link and that step, and sent its receipt to a neighbour that had gone. |

raft can wait for `Ready` because all its output does. Here the end of a disk job sends at once, so duties must be right between any two calls. A true `Ready` would
have to queue every part's output, which changes what nodes send. So `assignDuties` still derives them from the state after each change.

## Counts

| | before | after |
| --- | --- | --- |
| The replica's methods | 225 | 131 |
| Files that have any | 33 | 25 |
| Its fields | 36 | 33 |
| Its hooks into the `Ledger` | 5 | 0 |
| The `Ledger`'s own methods | 84 | 112 |
| Those of `host`, which answers the parts | 47 | 57 |
| Lines in package `ledger`, without tests | 6,404 | 5,172 |

The `Ledger` embeds the replica, so the methods that can reach its state fell only from 356 to 300 in those three types. With the new packages, the code grew by about 530 lines.
Their tests stayed in package `ledger`, since each needs a mesh.

## Wrong guesses

I expected the hook for a new fact to be the hard one to remove. It needed only a change of receiver.

## What is left

Intake, reading and shedding are the largest groups still in the replica. Of those, only shedding is not its own job.
