# On a deep site with full links, every tablet seemed to have just returned, and links never settled
- State: fixed
- Kind: promise
- Case: the corridor of [an open bug](long-corridor-misses-its-rate.md)
- Found by: measuring the worst cases again
- Test: `TestAPeerWhoseBeatIsLateIsNotTakenForOneThatHasReturned`

**How it showed.** [The rules for mass returns](../mass-returns.md) took 600 tablets on 24 km from 82% of their cut to 27%. Nobody had been away. Those rules had been tried on no deep site flat out.

**Cause.** A peer counted as current only if it had heard the post's beat in the last 2.5 s. Beats wait for a frame with room, so on full links they bunch up over a hundred hops. Most of a tablet's peers then seemed to be behind, and it gave up its links to them.

**Fix.** A late beat no longer makes a peer count as behind. One that has really been away has another root, or says that it is catching up.

| one run each, flat out | seed 41 | seed 7712 |
| --- | --- | --- |
| As it was | 27% | 21% |
| **A late beat does not count** | **79%** | **58%** |
| And a peer that shows any lag is current, whatever its root | 74% | |
| No rules for returns among the current | 75% | |
| No rules for returns at all | 81% | |

Two new valleys of 200 went through a bad hour as before: 1.9 and 3.0 s stale, from 2.1 and 3.1, and the last was current in the same time.

**Wrong guess.** We first blamed tablets that fall behind the stream, and call themselves catching up. Few did.
