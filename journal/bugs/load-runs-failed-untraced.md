# Under a tester's load scripts, a put twice never ended, and an urgent reader once differed
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `test/open/record2/load-runs-failed-untraced.py`, which searches new seeds for both, and has not shown either

Each has a likely cause, but none was confirmed. The put may have been a keyed retry of a recovered file, which is now accepted.

No test that shows it can be written from what was kept. The only trace is seed 7007 for one of the puts, and a seed fixes that script's site and faults but not the timing of its processes. Nothing says how the urgent reader differed.

Seed 7007 of the testers' script for history was run once more, with 25 nodes, 32 faults and 10,150 updates, and broke nothing. The put's likely cause has [a test of its own](retried-put-of-a-recovered-file-is-refused.md).

A later tester showed [a keyed retry that is refused for good](retry-of-a-whole-file-is-told-lost.md), which may be that put.

That one is fixed. Seed 7007 was then run with 8 nodes, 21 faults and 12,189 updates. No put hung, and the urgent readers agreed. One run proves little, so this stays open.
It did show [another bug](retry-during-a-rescue-counts-as-new.md). The script also faults the state after a split, since it ranks values by their terms. Judged by the post's `superseded` marks, the values of the post's own subjects were all right.

**Fifteen more runs, on stamped reports.** They had 8 to 10 nodes, 430 faults, 58 promotions, 256,725 updates and 760 versions of files. Every put ended, and all 144 urgent readers agreed with the stream.
The seeds were 7007, 738508, 946336, 810001 and 810002 as the script draws them, and 820001, 2, 4, 5, 7 and 8 with only splits, promotions, churn, power cuts and bad disks. For 830001, 2, 4 and 7, a copy sent orders seven times as often, and files four times.
Neither symptom came, so neither is traced, and this stays open.

Twelve of the runs broke other checks of the script's. Each such check asks for something that the manual no longer promises:

| check | runs | what was there |
| --- | --- | --- |
| Reports keep their order | 10 | It includes routine reports that have a subject, which wait for nothing. Without those, no run breaks it. |
| The state is exact | 8 | It ranks values by their terms. Judged by `superseded`, no run breaks it. |
| An update comes once | 5 | In each run one value came a second time, marked `again`. |
| Each put ends once | 1 | One file's version came a second time, marked `again`. |

**Thirteen more.** These had 8 nodes, and the seeds 7007 and 840021 to 840032. The script needed one `promote` at its start, since it copies every folder. Every put ended, and the urgent readers agreed.
With the first two checks above put right, eleven broke nothing. In the other two a cut-off post said what it did not know, as the manual describes: its state was partial, and `publish --key` printed 0 for 31 lines that it could not compare.

To trace the symptoms where they were seen, six runs were made on 74782b2e, the commit that listed them, with orders seven times as often (seeds 850001 to 850006). Neither came there either. So this stays open.

**The script for bridges** failed in 9 runs of 21, at loads of 60 to 270 on 32 cores. That is traced, and is no fault of the product's. In every run the stream lost and repeated nothing, and the ATAK that was connected had everything.
Each failure is of a new ATAK, which is given 5 s to take about 6,000 events. In nine runs that then waited on, it had them all within about 8 s, and was never given an old position. `cot-out` took 1 s of processor time for that, and the script's own client 3 s.
