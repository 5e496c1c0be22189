# What the checker excuses

## The problem

CI was green while testers (models) found 157 failing cases. A reader (a model) then listed 38 places where the checks ask for less than the promises, as N131 to N168 of [the outcomes](bugs/outcomes.md).
Most had been added to let one trial pass, and nobody knew which were still needed.

## The method

| option | outcome |
| --- | --- |
| Take out one allowance, run the campaign, and go on to the next | Not done. Each run takes over ten minutes on the cores to hand, and the allowances have over thirty parts. |
| Take them all out at once | Not done. The checker reports four breaches of a promise, so one noisy allowance would hide the rest. |
| **Simulate once, and judge the record again without each part** | Chosen. A throwaway build judged with all parts out, and halved the set whenever that failed. |

That build ran the 512 trials of seeds 0 to 299, 158 kept trials, and 140 drawn trials with reports beside a lost disk or a promotion. Counts below are of the first 670.
The reader who wrote this entry, a model, had written none of the allowances. Quotations are from the promises as they were first set down for the checker.

## Taken out

No trial needed any of these, so no change to the product followed. Few trials reach some of them, such as the one about puts.

| row | what the checker now asks |
| --- | --- |
| N131 | An accepted report is owed wherever a disk in reach has it, whoever is the post. `eventual` counts it too, even if its sender is gone. |
| N132, N144, N156 | A change of post makes no hole. Until a disk is harmed or has shed, nobody may be told of a hole, no state beside a post may be partial, no publisher may be told to skip, and no part of a file may come twice. |
| N137 | Having a spare excuses no recovered mark. The post must have been replaced or damaged. |
| N139 | An empty recovered update can stand only for a manifest of a put that has ended under another number. |
| N140 | A node's count in a term that its reader has left is no evidence that it had an order. |
| N141 | A post's finished list may not drop an acknowledgement that it has shown, even if that tablet's disk is lost. The final lists are owed by a post that cannot accept too. |
| N142 | A report that was called replaced may not come late. A theft or a later term no longer counts as having heard no news. A sender that has read the whole log must have its last report in the state. |
| N143 | An urgent report is owed after its disk is lost or its tablet is gone, if its node had a link for 5 s and the other disks are sound. |
| N145 | A put must be accepted where the site had room for it. A hole excuses only the file that it is in. |
| N147 | A stranded update is owed with or without a spare. So [that open bug](bugs/branch-waits-for-three-disks.md) can now fail a trial. |
| N149 | A takeover is owed in 12 s, and not 30. It is owed after a theft, and from a post whose disk takes no writes. A fault that cannot silence a post excuses no needless one. |
| N150 | A move of the role starts no new minute of grace. |

**Two wrong guesses.** At first no state at all could be partial without a hole. Two kept trials showed that a node whose post has died rightly says so, if it knows of updates that are out of reach.
And every post was held to what any had listed. In seed 91 a post that was cut off could not know what its successor had heard.

Two more went [later](what-neighbours-keep.md), and the kept trials pass without them. No complete list may take back a receipt or an acknowledgement, even after a harmed disk or a branch (N141).
And a report that was never accepted counts as replaced only if its node says so, which the simulated crew asks again after a restart (N143).

## Granted by the promises

| row | allowance | the words that grant it |
| --- | --- | --- |
| N137 | After a change of post, an offer that was left in doubt may come as recovered (1 trial). | "Every offer ends as accepted, refused (and then never delivered) or unknown (safe to retry)", and "a retried update once". The mark no longer gives an earlier place by itself, and `superseded` is held against the true order. |
| N143 | A report that no neighbour must keep is not owed if its only disk has died, or if its tablet ends out of reach before it is accepted. | "It is never lost while any copy survives", and "every node that stays connected". |
| N144 | The state of a node that has restarted owes only what its island has kept (1 trial). | "A restarted node resumes from its saved prefix", and "connected to a copy holder". |
| N151 | In a crowd, a backlog is turned into seconds by what the post accepted, up to what group frames could carry. | "Stays under 5 s of the cut", where the cut is "the smallest max-flow from the post to a connected tablet over the links held". That takes no account of shared air. |
| N153 | `admission` leaves out what no disk in reach has (2 trials). | "Accepted minus the worst current tablet's prefix", read with "connected to a copy holder". The letter would count them, but then no system could pass once every copy is lost. |

## Not granted, and still there

These are [open](bugs/checks-ask-for-less-than-the-promises.md). Each is needed by a run that CI makes.

| row | allowance | fails without it | what would end it |
| --- | --- | --- | --- |
| N138 | More empty statements while an urgent report waits | Seed 2305843009305695498 | Keeping statements from readers. `prefix` gives them "the published bytes". |
| N140 | A node whose reader is held up has an order once its own count has passed it. | 22 trials, such as 43 | Evidence from its disk. The checker "takes no figure from a node's own counters". |
| N142 | A report may come late if it is recovered, or from before a lost disk, and may be restated. | 109, 4611686018427387960, 208 | The promise that a branch's updates "reach everyone once" names no order, but the manual's does. |
| N143 | A position that has a successor, and was accepted after a theft, may be missing once its node has stopped. | Not tried | Keeping the files of outdated positions |
| N144 | A state on a history that no reader had is not compared. | 11 trials, such as 155 | Folding what the disks hold |
| N147 | With no post in reach, an update is owed only if its mark is there too. | 6 trials, such as 57 | `eventual` is "judged from whoever holds a copy, also with the post down". But a holder with no mark cannot know that three disks have held it, which `prefix` demands. Three holders in reach of each other could. |
| N152 | A cell's air lowers a tablet's max-flow. | `history-beside-a-trickle` | Nothing in the product, since the air cannot carry more. The promises define a max-flow only for links that do not interfere. |

Three were not tried. In a crowd, `rate` is still due only on what copies could carry (N151). Once any disk is harmed, a publisher still skips on the post's word (N156).
And `CutFile` still spares one file of orders, and each report's receipt (N155). With both files of orders cut, the four trials that reach them still passed.

"Current" is still judged against the post of the node's own term (N154). The probe for that was wrong, since it put epochs in order, and they are random.
`TestAPostThatHasBeenReplacedDoesNotCallItselfCurrent` stages the fault that it could hide, and passes.
