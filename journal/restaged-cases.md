# Restaged cases

Independent testers (models) wrote 434 cases that run on real processes. Some stopped staging their fault, and a case that cannot be staged shows nothing. Those are now in `test/restaged`, with
a new staging and without their controls. `test/open/run.py --restaged --seconds 900` runs them. Each also runs alone on any program: `python3 test/restaged/CASE.py PROGRAM`.

Restaging found one bug that had been called fixed only because its staging broke: [a publisher sticks to a spare that cannot accept](bugs/publisher-sticks-to-a-stand-in-that-cannot-accept.md). It failed as on 89f110f, and is now fixed.

## Found on 89f110f

All of these pass now. Most cells are from one run.

| case | why its staging broke, and what it does now | on 89f110f |
| --- | --- | --- |
| `late-update-replaces-a-newer-one` | It waited for a second post. It promotes the spare. | Fails: all three old values return |
| `retry-across-a-split-restores-an-old-file` | The same | Fails: version 1 |
| `rerun-leaves-an-old-value-in-the-state` | The same | Fails: reading 11 of 40 |
| `removed-sos-comes-back-when-a-split-heals` | The same | Fails: it is back on three maps |
| `republished-order-can-never-be-cancelled-or-replaced` | The same | Fails: the old orders stay |
| `rerun-at-the-losing-post-brings-back-old-readings` | The same, and it promotes the post where that took its role back | Fails: reading 20 of 30 |
| `late-update-replaces-its-publishers-newer-one` | The same. The second update may wait for the post's promotion. | Fails: "open" |
| `recovered-file-is-never-readable` | The post went on without its panel. It is promoted. | Fails: 0 of 6 nodes give it |
| `empty-update-is-listed-as-an-order` | It waited for the empty update, which this story no longer makes. It waits for the branch to end, so only the Go test meets such an update. | Fails: one is listed |
| `publisher-sticks-to-a-stand-in-that-cannot-accept` | It waited for a second post. It promotes the spare. | Fails: it exits 1 |
| `replaced-post-accepts-when-its-power-returns` | The spare took over without the panel. It may now wait. `promote` would make the very branch that its warning names. | Fails: number 2 twice |
| `subscribe-skips-what-it-never-printed` | It waited for a place past lines that were still in the pipe. The program reads those if the command waits for that. | Fails: the order is skipped |
| `waking-spare-strands-the-site` | The post went on without its panel. It may now wait. | Fails: 20 of 21 are undone |

The last counts only updates that were accepted before the sleepers woke, as its finding always said. Today the post accepts none of the 20. The spare takes over on waking, and they come once and in order, marked as recovered.

## Found earlier

All of these pass now, and on 89f110f, which had their fixes. So they were run on da554ec.

| case | why its staging broke, and what it does now | on da554ec |
| --- | --- | --- |
| `flipped-bit-in-a-branchs-last-packet` | The post was at times split from its panel. The case chooses the panel. | Fails: 0 of 500 |
| `stranded-update-in-a-hole-is-published-twice` | The same | Fails: twice |
| `branch-brings-back-all-dismissed-orders` | The same | Fails: 200 return |
| `revoked-post-goes-on-publishing` | The stolen post started without its panel. It has three of them. | Fails: the order is delivered |
| `recovery-lets-in-a-revoked-thief` | A repeated `promote` raises no term. Real takeovers do. | Fails: 10 of 10 |
| `read-stops-at-a-void-term-on-an-upgraded-site` | `site upgrade` gives term 2, not a million. | Fails: 1 of 111 |
| `hole-stays-with-a-holder-in-reach` | One flipped bit is mended. It spoils eight bytes. | Fails: 121 s |
| `restart-forgets-damage-and-last-copy-is-shed` | The same | Fails: the update is lost |
| `damaged-free-list-crashes-every-start` | The spool has a new format, with no free list. It flips a record's length. | Fails: no start works |
| `flipped-bit-crashes-every-start` | The spool has a new format. | Fails: no start works |
| `flipped-bit-moves-marker` | The same | Fails: latitude 41.25 |
| `photo-under-limit-dropped` | It read the photo as JSON. | Fails: it is dropped |
| `later-promotion-has-the-earlier-place` | Its **verdict** left out `NONCE`, which the manual's order has. As written it fails, on 89f110f too. | Fails, by the toss of two nonces |

## Since the picture

These pass on [the picture](one-picture.md). Their new stagings were not run on the releases that had their bugs.

| case | why its staging broke, and what it does now |
| --- | --- |
| `flipped-bit-in-state-moves-feature` | Features have left the state file. It flips the bit in every file of the map's that has the longitude. |
| `orders-button-never-says-through-after-a-theft` | After a branch the newest order may ring first, and the case acknowledged as soon as that did. It waits for all. |
| `sos-heard-by-multicast-too-is-never-cleared` | **It asks less.** The post first says whose the device is. Without that the post's copy stays, [as it must](bugs/crew-poses-as-a-tracker.md). |

## Since a token locks the map

| case | why its staging broke, and what it does now |
| --- | --- |
| `spare-listed-for-alerts-has-no-map` | It read the map with no key. It uses the key of the link that the map prints, as a crew must. |

## Since the list has calls that are only heard

| case | why its staging broke, and what it does now |
| --- | --- |
| `sos-after-a-restart-loses-its-call-sign` | It took a full list of calls for their publication, and so could pass on none. It waits for all twelve in the stream, after a restart and again after a takeover. On ab9c3f18 the restart alone fails only by a race. |

## Since the one MQTT bridge

| case | why its staging broke, and what it does now |
| --- | --- |
| `mended-post-publishes-old-readings-again` | A broker on the bridge's machine no longer keeps the 50 old readings for the spare's bridge. So it waits only for the new ones, and also wants all 101, and the newest in the state. That failed [before the review](whose-session-it-is.md). **It no longer has the first trigger,** in which both bridges have the 50. With a remote broker they come twice, marked, which the case would fail: `TestWhatAnOvertakenBridgeHadSavedComesMarkedAndReplacesNothingNewer`. A second reader (a model) checked this. |

## Since the one stamp, and a post that knows its copies

Of the 32 cases above, 31 passed as they were. Each row below passes now, and its new staging was seen to fail on the release named.

| case | why its staging broke, and what it does now | on the old release |
| --- | --- | --- |
| `read-stops-at-a-void-term-on-an-upgraded-site` | A post that an earlier release made, and never ran, waits for `promote`. That would change the terms of the story, so the first release runs the site first. | da554ec: 1 of 111 |
| `post-with-a-dead-disk-says-accepting` | A log that was moved to a card is a copy. The post is promoted at its first start. | da554ec: still `accepting` after 60 s |
| `post-with-a-dead-disk-lets-the-last-copy-go` | The same | da554ec: 0 of 16,384 |
| `dead-card-freezes-the-node` | It waited for a dead card to lack no history. It waits for delivery. | da554ec: no status, no relaying |
| `failing-reads-publish-a-retried-report-twice` | Its disk in memory was a copy too. `strace` fails the reads in place. | 89f110f: 29 of 40 twice |
| `small-tablet-deletes-the-last-copy-of-a-branch` | Tablets keep a second copy while a large disk is off. The site has another large disk, and both copies are damaged. | da554ec: 0 of 100 |
| `holders-delete-the-middle-of-a-stranded-update` | The post was at times split from its panel. The case chooses the panel. The report has 200 KB, since one of 50 KB left half a second in which to overtake it. | da554ec: it is lost |
| `returning-relay-publishes-an-old-sos-again` | Reports no longer have files of their own. **It asks less:** one repeat may come, under the first stamp and marked `may_repeat`, [as it must](bugs/report-in-doubt-can-come-twice.md). | 89f110f: twice, unmarked |
| `orders-read-together-are-not-acknowledged` | **Its verdict is reversed,** since [no order is acknowledged in bulk](bugs/atak-acknowledges-orders-in-bulk.md). The crew must be asked once for each earlier order, and be listed for exactly those that it has answered. | 89f110f: never asked |
| `team-message-sounds-once-for-each-member` | **Its verdict is reversed,** since chat does not ring. Only the order may, and each line must be listed once. | 89f110f: 200 ring |

`late-update-replaces-its-publishers-newer-one` could not be staged in one run of eight. It gave the command 90 s to wait for a promotion, and the command gave up after its own 60. It now has `--patience 0`.

## Since a copied post waits

Fifteen more ended before their verdict, on the seventh release or since. Each passes now, without its control, and its new staging was run on the release named.

| case | why its staging broke, and what it does now | on the old release |
| --- | --- | --- |
| `rebuilt-post-uses-its-term-again` | It copied one site 16 times. It makes each afresh. | da554ec: term 1 twice |
| `chmod-makes-the-post-a-copy` | Its post was copied to a card, and is now promoted at its first start. | cc24e33: it waits |
| `empty-partial-state-fills-every-disk` | The same | 89f110f: 2,112 packets |
| `small-files-fill-the-posts-disk` | The same | 89f110f: the photo is taken |
| `unreadable-index-file-stops-the-post` | The same | da554ec: 0 of 10 |
| `older-release-opens-a-newer-log` | Its post was made by the second release and never ran. It is promoted. | da554ec: it runs |
| `shared-key-lets-in-a-revoked-spares-promotion` | The same, but the first release runs the site first. | da554ec: 10 of 10 |
| `withheld-warning-names-a-number-and-counts-0` | The same | da554ec: "0 updates" |
| `old-settlement-hides-a-branch` | The post was at times split from its panel. The case chooses the panel. | da554ec: no photo |
| `read-only-card-trims-everything` | A node now sets 1 MB more aside, so the card has 127 MB in place of 125. | da554ec: five segments are lost |
| `one-unreadable-report-refuses-an-sos-at-every-start` | Reports no longer have files of their own. It spoils both files that have the report. | 89f110f: refused for 30 s |
| `recovered-reports-hold-up-an-outbox-for-minutes` | It required that the boat's reports still waited when it was killed. They now come back too soon for that, so **it may not meet its trigger.** | 89f110f: 27 wait |
| `team-message-holds-up-an-sos` | **Its verdict is changed,** since chat does not ring. A member's map must list the line once, and none may ring. | 89f110f: no SOS in 15 s |
| `runbooks-command-is-refused-after-a-new-file` | The runbook's command now names addresses that the case did not serve. It puts its own post there. | Not run: the old bug was the old runbook's command. |
| `runbooks-tail-skips-a-whole-file` | The same. It wants every line once and in order, with no replay. | The same |

## On a busy machine

All 41 take about 150 s, sixteen at a time. These runs shared 32 cores with other work.

| load average | passed | the others |
| --- | --- | --- |
| 50 to 185 | 366 of 368 | Two races in staging, both mended |
| 66 to 500 | 820 of 820, 20 of each | |
| 355 to 700 | 247 of 250 | `small-tablet-deletes-the-last-copy-of-a-branch` took a branch that a stalled disk had yet to set aside for a deleted one, and now waits for it. `holders-delete-the-middle-of-a-stranded-update` missed its staging. `rerun-leaves-an-old-value-in-the-state` once found its readings out of order. |

That last run alone had printed that the command turned to the spare. So it had begun at the old post, as it does if the spare is slow to answer. A pause of the spare at that moment gave that message and a disordered stream in 12 of 12 runs.
In the two that were read, the old post answered for nine readings, which came after the tenth, once each and marked `recovered` and `superseded`. The state was right in all. So the product was right, and the case now names only the spare.
**A wrong guess** was a race between the rescue and the retries: 120 runs with faster feeds and random pauses showed none.

No deadline was made longer. CI does not run them: twenty clean rounds show only that fewer than one in seven fails, and three need loop devices, which CI's machine may lack.

## The load scripts

They ran with real mosquitto, three at a time, at loads of 26 to 490 on 32 cores. Every run is listed. Each had all of its script's faults, but half of the bridges' had no `kill` or `broker`, and about a quarter no `split`.

| script | seeds | program | result |
| --- | --- | --- | --- |
| The tester's for the maps, unchanged | 941001 to 10, 942001 to 3 | 51d6fc07, 5e988aed | All 13 pass. |
| `load_mqtt.py`, half with a remote broker | 941001 to 10, 942001 and 2 | the same | All 12 pass. |
| The tester's for ATAK, unchanged | 941001 and 2 | 51d6fc07 | Both fail, with 154 and 127 messages missing. It takes a message's last word, and one that was heard from a tablet now ends with a note. |
| `load_atak.py`, which strips that note | 941003 to 10, 942001 to 3 | 51d6fc07, 5e988aed | All 11 pass. A second reader (a model) accepted the port. |
| The tester's for the bridges, unchanged | 941001 to 10 | 51d6fc07 | 9 pass. In 941007 the bridges did not name the spare, and the script ended while the post still waited for its role. With a wait for that, nothing was lost, but a new ATAK missed its 5 s at a load of over 300. |
| `load_bridges.py` | 942001 to 3 | 5e988aed | 2 pass. 942001 [lost 50 events at a kill](bugs/killed-cot-in-loses-what-waits-for-a-sync.md). |
| The same, with that fixed | 943001 to 10 | the commit that writes ahead | All 10 pass, and each new ATAK had everything within 5 s. |

**`load_bridges.py` asks less in time,** as a second reader (a model) noted. It gives a new ATAK 60 s in place of 5, and waits up to 180 s for the post's role if the bridges do not name the spare.

## The first panel was a lottery

Six more cases could not be staged in one run of all, and others in other runs. Each splits the post off with tablets 1 and 2, which stops it unless both are on its panel. That went to whichever first receipts came first,
and members stay. On a busy machine, 14 of 40 new sites of seven had a panel without both, so the same drill could end in two ways.

Now members keep their seats only once the site has a packet. All 57 new sites whose panel was read then had tablets 1 to 4, and those six cases pass as written. `TestMembersKeepTheirSeatsOnlyOnceTheSiteHasAPacket` fails without it.
It costs a few more floods of the panel on a site that has yet to publish anything. The rules for changing a panel are the same.

## Left as they are

- `connection-per-event-loses-order` fails now and then on a busy machine. That is [an open bug](bugs/silent-backlog-is-passed.md), as is [`one-slowed-link-stops-a-fast-site`](bugs/one-slowed-link-stops-a-fast-site.md).
- `newer-mosquitto-drops-readings-unnoticed` passes with mosquitto 2.0.20, which it needs.
- `campaign-trials-fail` fails on the trial of [a deaf tablet in a crowd](bugs/burst-swamps-a-deaf-tablet-in-a-crowd.md), which is open.
- `restart-hides-standing-alert` failed on a machine with five times more work than cores, and passes on a quieter one. The old marker came after 74 s, against 29 s on 89f110f beside it, and the case allows 45. That is not traced.

A tester (a model) who had not written them compared 25 verdicts with their originals, and found 22 the same. `waking-spare-strands-the-site` is looser, `replaced-post-accepts-when-its-power-returns` no longer meets a takeover, and `later-promotion-has-the-earlier-place` compares more of a cursor.
`empty-update-is-listed-as-an-order` keeps its verdict, but no longer meets its trigger.
