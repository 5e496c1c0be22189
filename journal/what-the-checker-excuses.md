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

A second reader (a model) then took out four more. No kept trial needed them.

| row | what is now asked | its test |
| --- | --- | --- |
| N144 | Beside a post and a copy of every update, no state may end partial, even after damage. | `TestAStateEndsPartialOnlyIfAnUpdateIsOutOfReach` |
| N146 | An update is owed if its packets survive on different disks in reach. | `TestAnUpdateIsHeldIfItsPacketsSurviveOnDifferentDisks` |
| N154 | Until a promotion or a theft, a node that says it is current is held to what any post had accepted. After one there may be a branch, which the promises allow. | `TestWithNoForkANodeIsHeldToWhatAnyPostHadAccepted` |
| N156 | A publisher may be told to skip only an update that some disk has had. | `TestAPublisherMaySkipOnlyWhatADiskHasHad` |

**A wrong guess.** For N140, a node whose reader is held up was made to show the order on its disk. Eight kept trials then failed, such as 930043. "Received" does not mean saved: a far tablet writes up to 2 s late, and a small one sheds from memory.
The eight were not traced one by one. Evidence would have to be taken from the node's memory as the order arrives, without changing what the node does.

Three more went with the redesigns or after them.

| row | what is now asked | its test |
| --- | --- | --- |
| N138, N142 | There are no statements, and nothing is restated. A late report must have its mark, and [that it comes late has a proof](bugs/reports-come-late-or-restated.md). | `TestALateReportIsMarkedAndNothingIsRestated` |
| N144 | In a run with no promotion, theft or hole, each exact state is on a history that some reader had. | `TestAStateOnAHistoryThatNoReaderHadIsJudged` |
| none | Where the load fits, a post that took nothing in during the second before settling had 10 s of grace, whatever the cause. Now it needs a fault that stops a post. | `TestAStopAcrossTheSettlingIsNotItsOwnExcuse` |

**A wrong guess.** The last was thought to be needed by trials with failing opens, so those were first made an excuse in its place. That was taken out too. With neither, 27 kept trials that have such a fault passed, and so did 23 of 24 drawn ones whose post long fails to open or read. The other, 694, broke `delay` with the old allowance too.

## Granted by the promises

| row | allowance | the words that grant it |
| --- | --- | --- |
| N137 | After a change of post, an offer that was left in doubt may come as recovered (1 trial). | "Every offer ends as accepted, refused (and then never delivered) or unknown (safe to retry)", and "a retried update once". The mark no longer gives an earlier place by itself, and `superseded` is held against the true order. |
| N143 | A report that no neighbour must keep is not owed if its only disk has died, or if its tablet ends out of reach before it is accepted. | "It is never lost while any copy survives", and "every node that stays connected". |
| N144 | The state of a node that has restarted owes only what its island has kept (1 trial). | "A restarted node resumes from its saved prefix", and "connected to a copy holder". |
| N143 | A neighbour's copy of a revoked member's report is not owed (seed 540006), unless it was delivered before the revocation, or all others had been in reach of an honest post for 40 s by then. | The report must come "if its tablet stays connected", and a revoked one has no links. |
| N145 | A file is owed only to a node that has begun to read it. | `files` is a promise to "whoever reads a file". The check of states makes each watcher hear of the latest. On real processes, the recorded check sees a repeated manifest. |
| N148 | Tablets may shed down to one copy, with a warning, unless two disks have no limit. | "It is never lost while any copy survives." To delete the last copy fails a run, whatever the node says. |
| N152 | A cell's air lowers a tablet's max-flow (`history-beside-a-trickle`). | The deadline is by "its max-flow from those holders". The checker gives the tablet the cell's whole air and all its other links, and no flow can be more. The first reader did not grant this, since the promises speak only of links that do not interfere. |
| N155 | `CutFile` spares one of the two files of orders. | To lose both is to lose every copy. |
| N156 | A publisher goes on past an update that is in a hole. | "Every offer ends as accepted, refused (and then never delivered) or unknown." It stays unknown. |
| N151 | In a crowd, a backlog is turned into seconds by what the post accepted, up to what group frames could carry. | "Stays under 5 s of the cut", where the cut is "the smallest max-flow from the post to a connected tablet over the links held". That takes no account of shared air. |
| N153 | `admission` leaves out what no disk in reach has (2 trials). | "Accepted minus the worst current tablet's prefix", read with "connected to a copy holder". The letter would count them, but then no system could pass once every copy is lost. |

## Not granted, and still there

These are [open](bugs/checks-ask-for-less-than-the-promises.md). Each is needed by a run that CI makes.

| row | allowance | fails without it | what would end it |
| --- | --- | --- | --- |
| N140 | A node whose reader is held up has an order once its own count has passed it. | 22 trials, such as 43 | Evidence from its disk. The checker "takes no figure from a node's own counters". |
| N143 | A position that has a successor, and was accepted after a theft, may be missing once its node has stopped. | Not tried | Keeping the files of outdated positions |
| N144 | In a run that may have a branch or a hole, a state on a history that no reader had is not compared. | 11 trials, such as 155 | Folding what the disks hold, with a thief's own updates |
| N147 | With no post in reach, an update is owed only if its mark is there too. | 6 trials, such as 57 | `eventual` is "judged from whoever holds a copy, also with the post down". But a holder with no mark cannot know that three disks have held it, which `prefix` demands. Three holders in reach of each other could. |

In a crowd, `rate` is still due only on what copies could carry (N151). That was not tried.

## Tests that were seen to fail without their fixes

Two kept trials pass with their fixes gone, and ten earlier cases no longer stage their faults. Each has a test, which was run with one edit to the code.

| case | test | the edit that fails it |
| --- | --- | --- |
| Trial 9090 | `TestAForkIsDatedByWhenTheEarlierTermsNumberWasTold` | `mayFork` goes only by when the terms began. |
| Trial 92001795 | `TestAcknowledgementsOutliveTheLossOfEachFileInTurnWhileTheTabletIsOff` | The book has one file. |
| `photo-under-limit-dropped` | `TestAPayloadThatIsTooLongForJSONFollowsALineOfIt` | Every payload is put in JSON. |
| `flipped-bit-moves-marker`, `flipped-bit-crashes-every-start` | `TestAnyFlippedBitInASpoolIsMended` | A record's content is not checked. |
| `damaged-free-list-crashes-every-start` | The same. A spool has no free list now. | A record's length is not checked. |
| `recovery-lets-in-a-revoked-thief` | `TestTheRescueOfABranchPassesOverAThiefsPartOfIt` | The rescuer asks neither `Withholds` nor `Admits`. It passes without the first alone, which was that fix, since the second now covers it. |
| `read-stops-at-a-void-term-on-an-upgraded-site` | `TestAStickIsReadPastAVoidTermOfTheSharedKey` | The stick is not opened again with the shared key. |
| `restart-forgets-damage-and-last-copy-is-shed` | `TestDamageThatWasFoundIsKnownAfterARestart` | Damage leaves the seal on. |
| `hole-stays-with-a-holder-in-reach` | `TestEachOfManyLossesIsSearchedForInTime` | One search each 10 s |
| `rerun-puts-old-readings-after-new-ones` | `TestARerunPutsNoOldUpdateAfterANewOne` | A counter that was passed is taken for new. |
| `later-promotion-has-the-earlier-place` | `TestOfTwoPromotionsMadeApartTheLaterHasTheLaterPlaces` | A nonce does not begin with the time. The rest of that case has [its own entry](bugs/earlier-promotion-wins-after-a-restart.md). |
