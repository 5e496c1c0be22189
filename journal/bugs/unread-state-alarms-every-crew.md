# A post that cannot read its state sounds an addressed order on every tablet, marked `to_unsure`
- State: no fix possible
- Kind: wrong
- Case: a hole in the post's log that lasts over 2 s, and an order with `--to`
- Found by: the builder of addressed orders (a model)
- Test: `TestAPostThatCannotReadTheTeamsSaysThatItsOrderIsForEverybody` in `internal/protocol/ledger`, and `TestReadersAreToldThatAPostCouldNotTellWhomAnOrderIsFor`

**How it showed.** Every crew was alarmed, and `order status` listed them all as addressees. A mistyped name was not refused, and nobody was told that anything was amiss.

**Proof.** A stretch of the log is on no disk in the post's reach, and no later page of the state covers it. Take any tablet that lacks it too. In run 1 the stretch puts that tablet in the team North, or gives it a new call sign. In run 2 it does not. Its holder never returns.
The post and the tablet see the same in both. Run 1 owes the tablet an order to that name, so run 2 rings there too. For the same reason no name can be refused as unknown. Waiting only moves that time, and to refuse every addressed order would hold it up in an emergency.

**No false answer.** An order with names and no set of members is in doubt, so the log needs no new mark. The publisher's answer says that it has gone to every crew, and so does a retry's. Readers and the lists get `to_unsure`.
The map and ATAK say "MAYBE NOT YOU" beside the names, and the dispatcher's count says that it has every crew.

**What the proof does not cover.** A tablet may have read that stretch and shed it, and so know its own changes. It is told "maybe" too, which is true of what the post knew.

**A second reader upholds this** (a model), only for what the proof covers. For the rest, that reader agrees that what is said is true.

| Option | Why not, or why |
| --- | --- |
| Such a tablet judges for itself | Not built. It does not know the teams that it was enrolled in, it keeps only the present state and not that at the order, and the post's list would call it missing for an order that it had rightly ignored. |
| Go by what the post can read | It could leave out an addressee. |
| **Send it to all, and say so everywhere** | Chosen. |

The simulator's check has no excuse for such an order, so a seed with a lasting hole at the post and teams would still report it.
