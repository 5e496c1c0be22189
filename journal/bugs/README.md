# Bugs

Each entry says who found a bug, how it showed, what caused it, what was tried, which test shows it, and what the fix cost.
`go test ./test/manual -run Bugs -bugs index` writes this page. [The outcomes](outcomes.md) are listed by case too.

## Open: 110

| Kind | Bug |
| --- | --- |
| loss | [Bridges leave out events and messages past their bounds, and only count them](bridges-drop-past-their-bounds.md) |
| loss | [`publish --follow` does not read files whose naming began during a stop](follow-misses-files-of-a-naming-that-began-during-a-stop.md) |
| loss | [A killed `cot-out` loses the events that are still in its socket, or in their first sync](killed-cot-out-loses-its-socket.md) |
| loss | [A folder that loses a report's file and its receipt loses the report in silence](report-and-receipt-vanish-in-silence.md) |
| loss | [With an access list, mosquitto can drop readings between its restart and the bridge's next connection](restarted-broker-drops-readings.md) |
| loss | [Tablets shed down to one copy though a large tablet is only off, if just one small tablet had met it and has left too](room-that-only-a-late-relay-knew-of.md) |
| loss | [A routine report can be lost with its tablet's disk in its first half minute or more, though a neighbour is in reach, and a thief's reports past 64 MiB are not sent again](routine-report-has-one-copy.md) |
| loss | [An MQTT bridge leaves the readings on its replaced topics, if another bridge has had one of them at the same time](topic-that-two-bridges-had-at-once-is-left-unread.md) |
| security | [A crew that gives a tracker's uid as its own device's can end that tracker's alarm](crew-poses-as-a-tracker.md) |
| security | [Two kinds of forger are not named](forger-that-never-vouches-is-not-named.md) |
| security | [A member in a crowd can pose as its speaker, and is not named](listener-poses-as-its-speaker.md) |
| security | [Outside the Android app, another local program can read an unlocked map, or serve a page in a stopped map's place and take its key](local-program-uses-the-map.md) |
| security | [A post that has not heard of a revocation can recover a thief's update under a number that had come back](recovered-number-is-admitted-again.md) |
| security | [A revoked post's key can sign other packets for its old history, and a tablet that lacks it takes them](revoked-key-signs-its-history-again.md) |
| security | [A revoked post's key can undo its last terms after an earlier release's revocation](revoked-key-undoes-old-terms.md) |
| security | [Until it is revoked, a stolen tablet can hold up other crews' reports, and claim saves that it never made](stolen-tablet-holds-up-reports.md) |
| security | [A thief's false alarm or marker can stay on show as NOT CONFIRMED, and a made-up SOS is never withdrawn](thiefs-alarm-stays-on-show.md) |
| wrong | [A cancellation for one addressee takes its uid's alarm for another off the map](addressed-cancellation-clears-the-map.md) |
| wrong | [A tracker's alarm stays in the state if it is deleted at a bridge that has yet to learn of it](alarm-deleted-at-another-bridge-stays-in-the-state.md) |
| wrong | [At a broker that retains nothing, a new MQTT bridge publishes again the readings of a topic that had been moved](broker-with-no-notes-repeats-a-moved-topic.md) |
| wrong | [After a lost disk, a tablet whose clock was set back can leave its older report in the state](clock-set-back-favours-an-older-report.md) |
| wrong | [A post that was copied by hand starts again at update 1 beside unused tablets](copied-post-starts-again-at-one.md) |
| wrong | [Past its bounds, `cot-out` forgets events, and a late tablet's ATAK lacks a crew's markers](cot-out-forgets-past-its-bounds.md) |
| wrong | [A tablet that crashes within 4 s of a fork gives needless `branch` notices](crash-after-a-fork-gives-needless-notices.md) |
| wrong | [A dismissal just after the post's restart does not last](dismissal-after-a-restart-does-not-last.md) |
| wrong | [A CoT event that both sides of a split heard comes twice if its time is missing or wrong](event-with-a-bad-clock-comes-twice.md) |
| wrong | [With no `--key` and no saved position, `publish --follow` repeats a whole log whose folder has been made anew](follow-repeats-a-log-whose-folder-was-copied.md) |
| wrong | [An ATAK that was frozen reads its last batch of events as new](frozen-atak-reads-old-events.md) |
| wrong | [Under a tester's load scripts, a put twice never ended, and an urgent reader once differed](load-runs-failed-untraced.md) |
| wrong | [Past 40,000 orders, the map forgets that the oldest were acknowledged](map-forgets-past-its-bounds.md) |
| wrong | [MQTT readings can come twice where the broker keeps no proof that they were confirmed](mqtt-readings-come-twice.md) |
| wrong | [At a broker that allows no notes, two breaks in a row can repeat readings](mqtt-repeats-are-untraced.md) |
| wrong | [Among 6,000 tablets a dead one is not shown as Silent for minutes, and a group can be told "cut off" when the post has died](news-of-a-death-is-late-or-wrong.md) |
| wrong | [A post with an old roster misses members that nobody in reach has heard of](old-roster-among-tablets-that-have-not-heard.md) |
| wrong | [A late cancellation gives way to a newer alert of its uid for other addressees](other-addressees-alert-voids-a-cancellation.md) |
| wrong | [A breach of a geofence hides an alarm that has the same uid](passed-breach-hides-an-alarm.md) |
| wrong | [`subscribe --cursor` into a pipe can repeat 4,096 bytes, and skips what is left in the pipe if the command ends before its reader](pipe-repeats-or-loses-its-last-lines.md) |
| wrong | [A recognised retry is sent again after a split, over a later SOS](recognised-retry-is-sent-again-over-a-later-sos.md) |
| wrong | [A post that is cut off, and its tablets, may call themselves current for 5 s though a successor has accepted more. Four simulated stories did not show it again](replaced-post-counts-as-current.md) |
| wrong | [A report or order changes its name if the site is upgraded during a split](report-changes-its-name-across-the-upgrade.md) |
| wrong | [At a post that lacks history, a report in doubt can come twice, marked `may_repeat`](report-in-doubt-can-come-twice.md) |
| wrong | [After a split or a lost disk, a crew's reports can come late or twice, with empty updates between them](reports-come-late-or-restated.md) |
| wrong | [An urgent report overtakes the one before it after 30 s, and a report past a crew's share of the state loses its subject](reports-overtake-or-lose-their-subject.md) |
| wrong | [After a restart, `cot-in` drops the exact copy of a cancellation that had given way](restarted-bridge-drops-a-kept-alerts-end.md) |
| wrong | [After a lost disk, a retried report beats a later SOS from the other side of a split](retry-across-a-split-undoes-a-later-sos.md) |
| wrong | [A keyed retry of a put is told that a part is lost, though the file is whole](retry-of-a-whole-file-is-told-lost.md) |
| wrong | [After a lost disk, a retried report beats a later SOS that a neighbour brings](retry-passes-a-kept-sos.md) |
| wrong | [A recognised retry can still beat a later report, if the tablet's log does not show its first try](retry-that-the-log-cannot-date-stands-as-new.md) |
| wrong | [A map's count of the post's time can be late](screens-misjudge-cancellations-and-expiry.md) |
| wrong | [A CoT sender that calls again can pass its own backlog, so that units move back, and with equal times a cancellation clears a newer alert](silent-backlog-is-passed.md) |
| wrong | [A slow spare that has been off for long, and then hears no post, dates its values too early](slow-spare-on-a-quiet-site-dates-values-too-early.md) |
| wrong | [An alert whose first copy is in a hole of the log comes again](two-bridges-reorder-chat.md) |
| wrong | [An older event replaces a newer one if two of three orders are wrong](two-wrong-orders-misplace-an-event.md) |
| wrong | [A tablet that cannot read its fates at a start writes over them](unreadable-fates-are-overwritten.md) |
| wrong | [After `promote`, a value that a retry had replaced is delivered a second time](value-comes-again-after-a-split.md) |
| wrong | [After a three-way split whose losers meet first, a stale retry can come as the newest value, and the true one again, though all sides are in reach](value-comes-again-though-all-sides-are-in-reach.md) |
| hang | [A stranded branch reaches no reader on a side where no spare can renumber it](branch-waits-for-three-disks.md) |
| hang | [Under full load, a post that was away for a minute waits 21 minutes for its role](hand-back-waits-for-a-long-backlog.md) |
| hang | [The MQTT bridge once stopped with readings unpublished, and a flood of equal readings keeps a change of topics from ending](mqtt-bridge-stalls.md) |
| hang | [A site of small disks stops once its only large tablet has died, until that tablet is revoked](one-dead-tablet-stops-a-site-of-small-disks.md) |
| hang | [A spare that has handed the role back over a hole in the log does not take over again at once](spare-that-handed-back-over-a-hole-never-takes-over.md) |
| promise | [Long loops of lossy links miss `rate` or `delay`](K27.md) |
| promise | [The first 20 s after a leap from idle miss `rate`](K31.md) |
| promise | [When churn keeps a river under the load, every tablet grows stale](K32.md) |
| promise | [The checker excused more than the promises do](K38.md) |
| promise | [A fast site keeps links that carry 84% of what others would](better-links-are-not-found-after-promotions.md) |
| promise | [Beside a reader of history, a live reader clears a burst slowly on a link of twice the stream](burst-at-twice-the-stream-clears-slowly.md) |
| promise | [A burst leaves a crowd's deaf tablet far behind](burst-swamps-a-deaf-tablet-in-a-crowd.md) |
| promise | [On a busy machine, the audit's nodes miss rate or delay](busy-machine-misses-the-rate.md) |
| promise | [Some checks ask for less than the promises, and could hide a wrong answer](checks-ask-for-less-than-the-promises.md) |
| promise | [A crew with two ways in fetches a part of its history over both, and the site misses `rate`](crew-fetches-its-history-twice.md) |
| promise | [Flat out, a levee of 300 hops breaks `admission` and `delay`](deep-levee-is-late.md) |
| promise | [A levee of 200 with 21 orders a second missed `delay`](dense-orders-on-a-levee-are-late.md) |
| promise | [A tablet that catches up inside a full cut can miss `rate` or `delay`, as can orders on a link of under 90 packets/s](design-limits-miss-the-rate.md) |
| promise | [A far ring is 22 s late under a load that comes in shifts](far-ring-is-late-after-a-shift.md) |
| promise | [Very fast links with 300 ms of latency get a quarter of their cut](fast-far-links-miss-their-rate.md) |
| promise | [Two crowds that were called fixed still break `admission` or `delay` after a burst](four-seeds-were-never-traced.md) |
| promise | [Under full load, a hand-back stops the site for up to 12 s](hand-back-stops-the-site-for-seconds.md) |
| promise | [A relay can move a reader onto a full link, and scarce history spreads at 12 packets/s over lossy links](history-moves-slowly.md) |
| promise | [A tablet that holds an accepted update does not deliver it, if all who knew of its acceptance are gone](holder-with-no-mark-delivers-nothing.md) |
| promise | [Several kept trials miss `rate` or `delay` when only their timing changes](kept-trials-pass-by-luck.md) |
| promise | [With no group frames, 200 tablets on one channel are 7 to 15 s late, and miss their rate](large-crowd-without-group-frames-is-late.md) |
| promise | [An Android tablet with a screen lock runs nothing after a restart until it is unlocked](locked-tablet-runs-nothing.md) |
| promise | [Flat out, a long corridor can miss its rate](long-corridor-misses-its-rate.md) |
| promise | [A shared channel that is slow and lossy misses its rate in about one run in 300](lossy-channel-misses-its-rate.md) |
| promise | [Moving an MQTT topic between bridges leaves a gap, and some brokers allow no change of topics](moved-topic-leaves-a-gap.md) |
| promise | [A crowd on a full channel misses its rate when it changes a link](new-link-slows-a-trickling-crowd.md) |
| promise | [After a promotion, tablets behind a slow link can stay far behind](new-post-overruns-a-slow-cut.md) |
| promise | [After one tablet's return, the whole site can fall to a tenth of its rate for 10 s](one-return-slows-the-site.md) |
| promise | [After a link falls from over 12,000 packets a second to 40, its tablet is late for many minutes](one-slowed-link-stops-a-fast-site.md) |
| promise | [After faults, a cell with poor group frames holds back the site](poor-cell-recovers-slowly.md) |
| promise | [Flat out, sites with poor links get 68 to 84% of what good ones would carry](poor-links-miss-the-found-cut.md) |
| promise | [The post can take over 100 MB while 200,000 subjects are published flat out](post-passes-100-mb.md) |
| promise | [A returning relay's live reader starves a reader of history on the tablet behind it](relays-map-starves-the-tablet-behind-it.md) |
| promise | [Under churn an SOS took 11.7 s to reach 48 tablets, and routine reports up to 55 s](reports-are-late-under-churn.md) |
| promise | [Reports alone can get a tenth of the cut towards the post](reports-miss-the-cut.md) |
| promise | [A row of cells sometimes gets the rate of one link](row-of-cells-loses-a-link.md) |
| promise | [A holder's second answer can move a reader's fast lane to a link that the stream fills](second-answer-moves-a-lane.md) |
| promise | [Three drawn sites under a tide of load break `delay`](sites-under-a-tide-are-late.md) |
| promise | [6,000 real processes fell to 2% of their cut after a takeover, and the fix has been tried on only 300](six-thousand-processes-collapse.md) |
| promise | [An import into a small tablet may not fill a hole](small-tablet-cannot-carry-a-stick.md) |
| promise | [An MQTT bridge refuses to replace its only topic in two plain starts if that is a shared one](sole-shared-topic-cannot-be-replaced.md) |
| promise | [Stalls can bring a large site down to a trickle](stalls-ratchet-a-site-down.md) |
| promise | [Behind a slow link, a long backlog misses its rate beside readers of the state and of orders](state-reader-holds-up-a-slow-backlog.md) |
| promise | [A tablet in reach waits over a minute for a link if more than 15 others must move first](tablet-waits-for-a-long-chain.md) |
| promise | [Three trials miss `rate` or `delay`, and are not traced](three-trials-are-slow.md) |
| promise | [Three trials that missed `rate` or `delay` pass only because timing changed](trials-pass-after-a-redraw.md) |
| promise | [Two kept trials in which a tablet catches up fail on other seeds](two-kept-returns-pass-by-luck.md) |
| promise | [A valley of 6,000 is up to 12.6 s stale](valley-of-six-thousand-is-stale.md) |
| promise | [Through a bad hour, a valley with cells is too stale](valley-with-cells-is-stale.md) |

## No fix possible: 10

| Kind | Bug |
| --- | --- |
| loss | [Updates that a third holder had shed were lost with two disks](K8.md) |
| loss | [New lines that are just like the published ones can pass for them](equal-lines-pass-for-published-ones.md) |
| loss | [`publish --follow` loses lines that are written during a `copytruncate`](follow-loses-or-repeats-at-the-edges.md) |
| wrong | [A bare number from the other side of a split gets no notice until the sides have met](bare-number-does-not-say-what-was-read.md) |
| wrong | [A post that is restored from a disk image gives out used numbers](post-restored-from-an-image-uses-numbers-again.md) |
| wrong | [A copy that may be a new sending must be given whole, and unmarked](second-copy-may-be-a-new-sending.md) |
| wrong | [A reader with a bare number misses a branch's notice if its tablet's card took over 1 s to save](slow-card-loses-a-notice.md) |
| hang | [If two of the panel die with the post, the spare does not take over within seconds](spare-waits-when-the-panel-dies.md) |
| promise | [On a card with slow syncs, `subscribe --cursor` into a pipe cannot keep up with the stream](pipe-subscriber-falls-behind-on-a-slow-card.md) |
| promise | [A running post that loses its panel and a spare together stops accepting](post-waits-without-panel-and-spare.md) |

## Fixed: 1183

| Kind | Bug |
| --- | --- |
| loss | [A tablet sent again only the last 2 MiB of the reports that a thief's post accepted](a-thief-withholds-older-reports.md) |
| loss | [An alert from a unit named "S&R 1" was left out](ampersand-in-name-drops-alert.md) |
| loss | [Any revocation ended the debt of an earlier release's branch](any-revocation-ends-an-old-branchs-debt.md) |
| loss | [The end of a backlog could be taken for copies of newer subscriptions, and dropped](backlog-is-dropped-after-a-change-of-topics.md) |
| loss | [A packet over the broker's limit broke every connection](bookmark-over-packet-limit-breaks-every-connection.md) |
| loss | [A bridge emptied and unsubscribed the session of another with no topic in common](bridge-empties-its-neighbours-session.md) |
| loss | [Readings that matched two topics were dropped after the broker restarted](broker-restart-drops-overlapping-topics.md) |
| loss | [Readings that a bridge had saved were never sent after `--broker` changed](changed-broker-strands-saved-readings.md) |
| loss | [A last copy could be shed on claims that nobody had proved](claims-alone-let-the-last-copy-go.md) |
| loss | [A box removed its records with its disks](cluster-deletes-its-own-records.md) |
| loss | [`cot-in` dropped events past 128 MiB with gigabytes free](cot-in-drops-events-with-room-on-its-disk.md) |
| loss | [A report's file that was cut short lost both of its copies](cut-file-loses-both-copies-of-a-report.md) |
| loss | [A packet that is damaged on every disk takes its batch from a branch](damage-takes-a-branchs-batch.md) |
| loss | [One damaged packet kept back the rest of its stranded block](damaged-packet-keeps-back-its-stranded-block.md) |
| loss | [A bridge went on writing to spools that had been deleted](deleted-folder-loses-what-waits.md) |
| loss | [A report whose file was deleted was lost in silence](deleted-report-is-lost-in-silence.md) |
| loss | [A later `republish` could find the dismissed updates deleted](dismissed-updates-can-be-deleted-before-a-republish.md) |
| loss | [A killed post's disk lacked the mark of what it had just accepted](export-of-a-dead-post-drops-accepted-updates.md) |
| loss | [An export wrote over another site's stick](export-overwrites-another-sites-record.md) |
| loss | [An export into memory said that the stick could be removed](export-to-memory-says-remove-the-stick.md) |
| loss | [An export under a void mark was empty](export-under-a-void-mark-leaves-out-the-whole-stream.md) |
| loss | [After a failing disk, new equal readings were taken for repeats](failed-spool-takes-readings-for-repeats.md) |
| loss | [The fence between two MQTT bridges in a change of topics had no test](fence-of-a-switch-had-no-test.md) |
| loss | [A fenced post with no panel in reach keeps its branch to itself](fenced-side-with-no-panel-keeps-its-branch.md) |
| loss | [One reader's hole was given to the next, which skipped all before it](filtered-reader-skips-all-before-a-hole.md) |
| loss | [A restart made a post forget whom its promotion had gone without](final-export-after-a-promotion-lacks-accepted-updates.md) |
| loss | [The final export passed while a branch was still coming back](final-export-during-a-rescue-passes-every-check.md) |
| loss | [The final record gave no file back, and had no subjects](final-record-gives-no-file-back.md) |
| loss | [Reads that fail now and then erase part of a branch](flaky-reads-erase-part-of-a-branch.md) |
| loss | [A flipped bit in a branch's last packet lost its whole batch](flipped-bit-in-a-branchs-last-packet.md) |
| loss | [One flipped bit lost a whole spool, moved a marker, or crashed every start](flipped-bit-loses-whole-spool.md) |
| loss | [Folders in memory count as three disks](folders-in-memory-count-as-disks.md) |
| loss | [`--follow` took a date in the log's own folder for that of each old file](follow-dates-files-by-the-logs-own-folder.md) |
| loss | [`--follow` dropped a heading with two dates](follow-drops-a-heading-with-two-dates.md) |
| loss | [`publish --follow` lost the lines written to a log just after it was renamed](follow-drops-lines-at-logrotate.md) |
| loss | [`publish --follow` skipped files if the clock went back before it had learnt their naming](follow-learns-a-naming-after-the-clock-goes-back.md) |
| loss | [A first run of `publish --follow` on a link left out earlier files in silence](follow-leaves-out-a-links-earlier-files-in-silence.md) |
| loss | [`publish --follow` lost deleted files in silence at a restart](follow-loses-deleted-files-in-silence.md) |
| loss | [`publish --follow` passed over a file whose name it did not know](follow-misses-files-with-the-date-inside.md) |
| loss | [`publish --follow` missed an old file's late lines if lines ended with CR](follow-misses-late-lines-that-end-with-cr.md) |
| loss | [`publish --follow` missed lines that were added to an old file after the new one had some](follow-misses-lines-added-to-an-old-file.md) |
| loss | [`publish --follow` never learnt the name of a file that was compressed at once](follow-never-learns-a-compressed-name.md) |
| loss | [`publish --follow` skipped a day after a quiet one](follow-skips-a-day-after-a-quiet-one.md) |
| loss | [`--follow` skipped a day that was like a deleted one](follow-skips-a-day-like-a-deleted-one.md) |
| loss | [`publish --follow` skipped the files in a new month's folder, in silence](follow-skips-a-new-months-folder.md) |
| loss | [After a clock was set back, `publish --follow` skipped whole files in silence](follow-skips-files-after-the-clock-goes-back.md) |
| loss | [`publish --follow` skipped files that were named by the day or the month, in silence](follow-skips-files-named-by-day-or-folder.md) |
| loss | [`publish --follow 12.log` skipped the files of the 12th](follow-skips-the-date-that-has-the-logs-number.md) |
| loss | [`publish --follow` said nothing of deleted files if it had stopped on an empty log](follow-stopped-on-an-empty-log-warns-of-nothing.md) |
| loss | [`--follow` with no key took another subject's position](follow-with-no-key-takes-another-subjects-position.md) |
| loss | [A keyed retry that its tablet had forgotten replaced a newer report that was still queued](forgotten-retry-replaces-a-newer-report.md) |
| loss | [A full disk kept `cot-in` from starting, even after it had room again](full-disk-stops-cot-in.md) |
| loss | [Full disks shed down to one copy while a former post that had run on as the spare was off](full-disks-do-not-wait-for-a-former-post-that-is-a-spare.md) |
| loss | [Full tablets deleted true updates that a thief's post had recovered](full-tablets-lose-what-a-thief-recovered.md) |
| loss | [A change of post forgets the tablets that a promotion went without](hand-back-forgets-the-unanswered-tablets.md) |
| loss | [The account of what branches owe missed some debts, and could not pay its thirteenth](holder-leaves-and-export-passes.md) |
| loss | [Holders deleted blocks that a stranded update passed over](holders-delete-the-middle-of-a-stranded-update.md) |
| loss | [A lost packet took a report that had no piece in its block](hole-takes-an-update-whose-packets-survive.md) |
| loss | [A boat that sank on a split's losing side lost its routine reports](kept-reports-never-come-after-a-split.md) |
| loss | [A killed cot-out lost an SOS that it had read](killed-cot-out-loses-an-sos.md) |
| loss | [Tablets shed down to one copy after a large tablet had left with the small one that linked it](large-tablet-behind-a-small-one-is-forgotten.md) |
| loss | [A tablet shed the last copy a few seconds after the post's file was cut](last-copy-is-shed-after-the-posts-file-is-cut.md) |
| loss | [A late acknowledgement is dropped at once](late-acknowledgement-is-dropped-at-once.md) |
| loss | [A proof that was held up on its way looks fresh](late-proof-looks-fresh.md) |
| loss | [A promoted post did not list members that it learnt of later](late-roster-leaves-unanswered-short.md) |
| loss | [`cot-in` took an old update for another bridge's copy of a new event](lone-cot-in-drops-a-new-group-event.md) |
| loss | [A long order that both sides logged loses its acknowledgement](long-order-on-both-sides-loses-its-acknowledgement.md) |
| loss | [A long route was published, and reached no other ATAK](long-route-reaches-no-other-atak.md) |
| loss | [A loose card swallows a queued SOS](loose-card-swallows-a-queued-sos.md) |
| loss | [A mark could fit a new reading that had the same packet id](mark-fits-a-reused-packet-id.md) |
| loss | [Reports on different subjects wait 30 s each, in turn, before a neighbour keeps them](markers-wait-in-turn-for-a-keeper.md) |
| loss | [A minute of read errors deleted a branch](minute-of-read-errors-deletes-a-branch.md) |
| loss | [Of several missed orders on one topic, ATAK got only the last](missed-orders-of-one-topic-never-reach-atak.md) |
| loss | [Moving a topic between bridges, or splitting one, lost readings](moved-topic-loses-readings.md) |
| loss | [A neighbour whose disk is full for a moment drops an SOS](neighbour-with-a-full-disk-drops-an-sos.md) |
| loss | [A bridge wiped the readings that waited for a stopped neighbour with another user](neighbour-with-another-user-wipes-readings.md) |
| loss | [A boat that changed neighbours and then sank lost its routine reports](neighbours-reports-wait-for-good-behind-a-lost-one.md) |
| loss | [`cot-out` dropped a new crew's first SOS as the last crew's](new-crews-first-sos-is-dropped.md) |
| loss | [Other topics and another folder at once left the old session's readings behind](new-folder-leaves-readings-behind.md) |
| loss | [A new station skipped lines that were like an old station's](new-station-skips-an-old-stations-lines.md) |
| loss | [A new token made cot-out delete a saved SOS](new-token-throws-away-a-saved-sos.md) |
| loss | [Adding a topic left the waiting readings in a session that nobody opened again](new-topic-leaves-readings-behind.md) |
| loss | [The MQTT bridge did not notice a broker that keeps nothing while it is away](newer-mosquitto-drops-readings-unnoticed.md) |
| loss | [A report of no fix replaced a unit's last known place](no-fix-replaces-last-known-place.md) |
| loss | [No neighbour keeps a note that is behind positions with no key](note-behind-keyless-positions-is-never-kept.md) |
| loss | [An event with a zone of +24:00 could not be saved](odd-zone-spoils-a-spool-record.md) |
| loss | [A replaced post's bridge confirmed and dropped readings on a topic that it did not know](old-bridge-drops-new-topics-readings.md) |
| loss | [A bridge of the third release is not kept off spools that it cannot read](old-bridge-strands-spools.md) |
| loss | [An earlier release's roster could not vouch for late tablets once its post is revoked](old-roster-has-no-census.md) |
| loss | [An older release opened a newer log, and wrote over it](older-release-overwrites-a-newer-log.md) |
| loss | [An MQTT bridge left the readings on its replaced topics, if another bridge had once had one of them](once-shared-topic-leaves-readings-behind.md) |
| loss | [One bad packet hid the rest of its block from every other node](one-bad-packet-hides-the-orders-after-it.md) |
| loss | [One bad packet kept those that were signed with it from the site](one-bad-packet-keeps-its-neighbours-from-the-site.md) |
| loss | [One flipped bit in the only copy lost the rest of its block](one-flipped-bit-loses-a-block-of-readings.md) |
| loss | [An overlay in memory counted as one of the three disks](overlay-in-memory-loses-accepted-updates.md) |
| loss | [A `cot-in` could take its own update for another bridge's copy of an equal event](own-update-cancels-an-equal-group-event.md) |
| loss | [A paused tablet shed the last copy on a proof that had lain in its socket](paused-tablet-sheds-on-an-old-proof.md) |
| loss | [A photo that began before the fork was not recovered](photo-across-the-fork-is-lost-on-a-stick.md) |
| loss | [A photo that two holders had between them never came back](photo-across-two-holders-never-comes-back.md) |
| loss | [A photo of 800 KB was dropped, though the limit is 1 MiB](photo-under-limit-dropped.md) |
| loss | [A ping cost the rest of a file of events](ping-costs-the-rest-of-a-file.md) |
| loss | [A ping on a slow link still cost the rest of a file](ping-on-a-slow-link-costs-the-file.md) |
| loss | [A post that was off until the upgrade ended a warning too soon](post-that-was-off-at-the-upgrade-ends-the-warning.md) |
| loss | [A post with a dead disk claimed segments, and the last copy was shed](post-with-a-dead-disk-lets-the-last-copy-go.md) |
| loss | [A power cut took the digests, and one bad packet then cost a branch its batch](power-cut-and-one-bad-packet-lose-a-branchs-batch.md) |
| loss | [After a power cut, `publish --follow --key` was refused for good, or dropped new lines](power-cut-stops-follow-for-good.md) |
| loss | [The final export passed though accepted updates were known to be missing](promotion-makes-a-short-export-pass.md) |
| loss | [A spool that was still locked at the start was never looked at again](quick-restart-strands-events.md) |
| loss | [Read errors at a start made a node erase or set aside its log](read-error-at-start-deletes-a-branch.md) |
| loss | [A read-only card made cot-out delete a saved SOS](read-only-card-throws-away-a-saved-sos.md) |
| loss | [A read-only card gave up all its segments, and deleted them once mended](read-only-card-trims-everything.md) |
| loss | [A rebuilt post did not list members that it learnt of later](rebuilt-post-lists-no-late-members.md) |
| loss | [A refilled log passes for the old one if only its middle differs](refilled-log-is-known-only-by-its-ends.md) |
| loss | [`publish --follow` took a replaced log of equal lines for one that had grown](replaced-log-of-equal-lines-passes-for-the-old-one.md) |
| loss | [A bridge whose topics were all replaced left their readings, if another bridge had read its session before](replaced-topics-of-a-visited-bridge-are-left-in-silence.md) |
| loss | [An MQTT bridge whose topics were all replaced left the readings that waited on the old ones](replacing-every-topic-leaves-readings-behind.md) |
| loss | [After 19 replugs of a network card no multicast event came](replugged-cable-ends-multicast.md) |
| loss | [`republish` after a restart ended the warning, and admitted nothing](republish-after-a-night-off-ends-the-warning.md) |
| loss | [`republish` after an upgrade ended the warning, and admitted nothing](republish-after-an-upgrade-ends-the-warning.md) |
| loss | [After an upgrade, `republish` ended the warning of a term that it had not found](republish-after-an-upgrade-forgets-a-second-term.md) |
| loss | [The post forgot the start of an update whose end lay in a gap](rescue-forgets-a-settled-start.md) |
| loss | [A restart during read errors overwrites the last copy of a branch](restart-during-read-errors-overwrites-a-branch.md) |
| loss | [A restart forgot damage, and the last good copy was shed](restart-forgets-damage-and-last-copy-is-shed.md) |
| loss | [A restarted `cot-in` took its own earlier update for another bridge's copy of a new event](restarted-cot-in-drops-a-repeated-state.md) |
| loss | [A post with a backup copied over it deleted its newer segments](restored-post-deletes-its-newer-segments.md) |
| loss | [An order that both sides of a split logged loses the losing side's acknowledgements](retried-order-loses-acknowledgements.md) |
| loss | [A retry of `file remove` took a version that had been put meanwhile](retried-remove-takes-a-later-file.md) |
| loss | [A retried SOS was lost if the post that had accepted it was revoked after a split](retried-sos-is-lost-when-its-post-is-revoked.md) |
| loss | [A retry after a restart drops a newer position](retry-after-a-restart-drops-a-newer-position.md) |
| loss | [After an upgrade, a keyed retry of an old report drops a newer one that is queued](retry-after-the-upgrade-drops-a-newer-position.md) |
| loss | [A folder that came back with a long backlog misread another bridge's offers](returning-folder-misreads-anothers-offers.md) |
| loss | [A packet id and a payload were taken to identify a reading](reused-packet-ids-lose-readings.md) |
| loss | [A revocation ended the debt of a branch that an earlier release had shelved](revocation-ends-the-debt-of-a-branch-shelved-before-the-upgrade.md) |
| loss | [On an upgraded site, a revocation could end the warning of a missing branch, and let `export` pass](revocation-hides-an-old-branch.md) |
| loss | [A revoked spare drew the publishers, or blocked them](revoked-spare-blocks-the-publishers.md) |
| loss | [Revoking the post made its successor forget the tablets that it had enrolled](revoking-the-post-forgets-late-tablets.md) |
| loss | [Revoking through a tablet that had been off took accepted updates out of the stream](revoking-through-a-stale-tablet-undoes-accepted-updates.md) |
| loss | [Revoking the post with an old `site.key` forgot the tablets that it lacks](revoking-with-the-backup-stick-forgets-late-tablets.md) |
| loss | [The third release ran beside spools that it could not read](rollback-strands-spools.md) |
| loss | [A run replaced the scenario and the feed that it was given](run-overwrites-its-own-inputs.md) |
| loss | [Messages changed and the wire number did not](same-wire-branch-never-comes-back.md) |
| loss | [What was saved under another `--broker` was left behind, or came twice](second-broker-doubles-readings.md) |
| loss | [A second broker's equal readings cancelled those of the first](second-brokers-readings-cancel-the-firsts.md) |
| loss | [A second machine's local broker was never read](second-local-broker-is-never-read.md) |
| loss | [A second revocation took accepted updates out of the stream in silence](second-revocation-drops-accepted-updates-in-silence.md) |
| loss | [After a restart, a publisher's second update was taken before its first](second-update-overtakes-the-first.md) |
| loss | [A warning of more withheld updates ended with a restart](second-warning-ends-with-a-night-off.md) |
| loss | [A limit on messages that the broker does not announce broke every connection](size-limit-breaks-every-connection.md) |
| loss | [A deletion that waited behind a stalled sync took the last copy](slow-card-sheds-on-an-old-proof.md) |
| loss | [A tablet shed on one proof when the second copy was slow, though the site had room for it](slow-second-copy-is-not-awaited.md) |
| loss | [Tablets shed down to one copy while a slow spare was still fetching](slow-spare-leaves-a-segment-on-one-disk.md) |
| loss | [A small tablet deleted the last copy of a branch on the post's old word](small-tablet-deletes-the-last-copy-of-a-branch.md) |
| loss | [No neighbour keeps an SOS that waits behind a backlog](sos-behind-a-backlog-is-kept-by-no-neighbour.md) |
| loss | [A spare that had once stood in no longer counted as room for a second copy](spare-that-once-stood-in-counts-for-nothing.md) |
| loss | [What a post accepted after an upgrade was not owed, if the split was older](split-across-an-upgrade-leaves-no-debt.md) |
| loss | [A split from before the first update left no debt across an upgrade](split-before-the-first-update-leaves-no-debt.md) |
| loss | [While both posts of a split accepted, their bridges took one session from each other](split-bridges-take-each-others-session.md) |
| loss | [A bridge that was split in two dropped the other half's waiting readings](splitting-a-bridge-loses-readings.md) |
| loss | [A card that stalls in the job that deletes can still take the last copy](stalled-header-sheds-on-an-old-proof.md) |
| loss | [Tablets shed down to one copy as soon as the spare fell silent](stalled-spare-leaves-a-segment-on-one-disk.md) |
| loss | [A start destroyed a segment that a repair of the disk had brought back](stand-in-replaces-a-repaired-segment.md) |
| loss | [A bridge that stood by kept the readings that only it had](standby-keeps-qos0-readings.md) |
| loss | [Readings that the broker had lost were not saved at a stop](stop-does-not-save-readings.md) |
| loss | [A busy `cot-in` dropped what its sockets held three seconds after a stop](stop-drops-events-already-received.md) |
| loss | [At a takeover, an equal reading from a second broker whose bridge has since gone can cancel one that was on its way](stopped-second-broker-cancels-a-reading-at-a-takeover.md) |
| loss | [A stranded update reaches nobody while the site has no post](stranded-order-reaches-nobody-without-a-post.md) |
| loss | [`subscribe` skipped updates that it had only been about to print](subscribe-skips-what-it-never-printed.md) |
| loss | [A boat's backlog reaches its keeper at five reports a second, and the post at one in 4 s](sunk-boats-backlog-is-kept-and-brought-slowly.md) |
| loss | [A tablet shed the last copy of 57 orders beside a bad packet](tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet.md) |
| loss | [Tablets shed a segment that the post had lost without knowing](tablets-shed-what-the-post-has-lost.md) |
| loss | [Tablets that shed together left a segment at the post alone](tablets-that-shed-together-leave-one-copy.md) |
| loss | [A takeover could lose equal readings with neither notes nor a witness](takeover-with-no-notes-and-no-witness.md) |
| loss | [The urgent session was left unread, and still subscribed, once no topic was urgent](topic-no-longer-urgent-loses-readings.md) |
| loss | [Two stations with one host name lost each other's readings](two-gauges-with-one-host-name-lose-readings.md) |
| loss | [An acknowledgement that no post has heard is lost with its tablet's disk](unheard-acknowledgement-dies-with-its-disk.md) |
| loss | [Tablets shed down to one copy though a roomy tablet or a replaced post was only switched off](unheard-room-is-not-counted.md) |
| loss | [Revoking a post with an earlier release's roster forgot late tablets that were never heard](unheard-tablet-of-a-roster-with-no-census.md) |
| loss | [A unit that only the second `cot-in` heard never appeared while it kept reporting](unit-heard-by-second-bridge-never-appears.md) |
| loss | [A warning of what a later term had stranded ended with a restart](unsure-warning-ends-with-a-night-off.md) |
| loss | [An upgrade made a post forget whom its promotion had gone without](upgrade-forgets-unanswered-tablets.md) |
| loss | [A post that got its own key while it ran told nobody its count of members](upgraded-site-tells-no-count-of-members.md) |
| loss | [An MQTT bridge lost readings in a change of a shared topic, once another bridge had read its session](visited-bridge-loses-readings-in-a-shared-change.md) |
| loss | [Honest updates were withheld with the thief's term that had recovered them](void-term-swallows-honest-updates.md) |
| loss | [After the post's disk was emptied, small tablets had none of the first updates](wiped-post-finds-its-first-updates-shed.md) |
| loss | [A tablet shed the last copy of a packet that it had once failed to read](written-off-last-copy-is-shed.md) |
| security | [A post that was taken while it ran could add to the term that it was in](K22.md) |
| security | [One member could make others shed a last copy, or report a false hole](K4.md) |
| security | [A crew that had acknowledged a thief's order was never warned](acknowledged-order-of-a-thief-is-never-withdrawn.md) |
| security | [On Android, an app that takes the node's port first is sent its token](android-app-takes-the-nodes-port.md) |
| security | [Any program on a spare could republish a thief's updates](any-program-on-a-spare-lets-in-a-thief.md) |
| security | [Any app could act as the crew through `cot-out`, though the node had a token](cot-out-undoes-the-token.md) |
| security | [A state file that had lost its padding was taken for empty](cut-state-file-forgets-a-revocation.md) |
| security | [Deleted facts were not saved again](deleted-facts-are-not-saved-again.md) |
| security | [A tablet whose facts were deleted while it was off linked with revoked members](deleted-facts-forget-a-revocation.md) |
| security | [`--dismiss` after `republish` reported success and did nothing](dismiss-after-republish-says-out-but-publishes.md) |
| security | [A change of mind at a cut-off spare overruled a later `--dismiss`](dismiss-is-undone-by-a-change-of-mind-at-a-spare.md) |
| security | [A `republish` that was refused was sent again, and overruled a `--dismiss`](dismiss-is-undone-by-a-waiting-republish.md) |
| security | [Two `republish` commands at a cut-off spare overruled a later `--dismiss`](dismiss-is-undone-by-an-earlier-republish-at-a-spare.md) |
| security | [An interrupted `republish` overruled a later `--dismiss`](dismiss-is-undone-by-an-interrupted-republish.md) |
| security | [Enrolling a device again publishes its thief's reports](enrolling-again-publishes-the-thiefs-reports.md) |
| security | [Enrolling a device again published what its thief had left in the map and in `cot-out`](enrolling-again-publishes-what-the-thief-left-in-the-map.md) |
| security | [A false report of withheld updates stretched what `republish` admitted](false-sighting-stretches-a-ruling.md) |
| security | [An import before the upgraded post's first start let a thief's updates in](import-at-the-upgrade-lets-in-a-thief.md) |
| security | [An import still let a thief in, at a post that the first release had made](import-into-a-post-with-its-first-key-file-lets-in-a-thief.md) |
| security | [Lengths on the air seemed to show what two publishers share, in 3 runs of 5](lengths-may-link-two-publishers.md) |
| security | [Lengths on the air showed whether one publisher had guessed another's secret](lengths-on-the-air-give-away-a-code.md) |
| security | [Packet lengths showed what one publisher's updates have in common](lengths-show-what-one-publisher-repeats.md) |
| security | [A member that lied could cause needless `branch` notices](liar-stretches-a-branch.md) |
| security | [Any member could interrupt any crowd's group frames](member-interrupts-any-crowd.md) |
| security | [Anybody on the machine could read the node's settings](nodes-token-file-is-readable-by-all.md) |
| security | [With the acting post revoked and no folder left on the key stick, nothing could be revoked until a takeover](nothing-can-be-revoked-without-a-post.md) |
| security | [A tablet that was stolen before the upgrade, and enrolled again after it, published the thief's reports](old-folder-enrolled-again-publishes-the-thiefs-reports.md) |
| security | [A spare that admitted its own term gave no sums, so a thief with the shared key and a changed program could swap what was not yet back](own-term-is-admitted-by-number.md) |
| security | [A revocation by an earlier release kept its old holes](post-revoked-before-the-upgrade-still-publishes.md) |
| security | [A crew's promotion carried a thief's updates into the stream](promotion-lets-in-a-revoked-thief.md) |
| security | [A device that was enrolled again vouched for its own thief](re-enrolled-spare-lets-in-its-thief.md) |
| security | [A device that was enrolled again took over on its thief's promotion](re-enrolled-spare-takes-over-by-itself.md) |
| security | [`read` printed an update that somebody had altered on the stick, and exited 0](read-prints-a-forged-update.md) |
| security | [`read --site` printed a forged order from a folder that named a shared key of its own](read-site-trusts-a-key-in-the-folder-that-it-reads.md) |
| security | [A post that had not heard of a revocation made a thief's updates its own](recovered-thief-stays-in-an-honest-term.md) |
| security | [The rescue of a crew's branch published the thief's updates beneath it](recovery-lets-in-a-revoked-thief.md) |
| security | [`republish` admitted carried updates by number, so a thief with a changed program could swap them](republish-admits-by-number.md) |
| security | [`republish` also let in what that key accepted afterwards](republish-lets-in-a-later-thief.md) |
| security | [`republish` let in dismissed updates beside those that its warning counted](republish-lets-in-more-than-its-warning-counts.md) |
| security | [Republishing one member let in another who was dismissed](republishing-one-spare-lets-in-a-dismissed-thief.md) |
| security | [`cot-out` could not take back a thief's events that it had served before its last start](restart-leaves-a-thiefs-events-in-atak.md) |
| security | [`site revoke` said that it was done before the node had saved it](revocation-is-confirmed-before-it-is-saved.md) |
| security | [`site revoke` went through the spare that it was revoking](revoke-goes-through-the-stolen-spare.md) |
| security | [A revoked post's false positions stayed in ATAK for good](revoked-events-stay-in-atak.md) |
| security | [A revoked post's key could by itself undo a term with no heir](revoked-key-alone-undoes-its-term.md) |
| security | [A revoked post that was restarted could still add to the stream](revoked-post-goes-on-publishing.md) |
| security | [A revoked post sets the minimum rate](revoked-post-sets-the-minimum-rate.md) |
| security | [After a second theft, a revoked post's key can undo its terms until another post has built on them](revoked-post-undoes-a-term-with-no-heir.md) |
| security | [A revoked post's key could undo every term that built on its own](revoked-post-undoes-the-history.md) |
| security | [A revoked spare's ruling let in a dismissed thief](revoked-spares-ruling-lets-in-a-dismissed-thief.md) |
| security | [A revoked post's order stayed at the top of the map's panel](revoked-thiefs-order-stays-on-the-map.md) |
| security | [`site revoke` said that a node was telling the mesh when nobody could hear it](revoking-through-a-revoked-node-tells-nobody.md) |
| security | [A spare that was revoked while the post was off could still take over](revoking-while-the-post-is-off-lets-the-thief-take-over.md) |
| security | [`site revoke` with the wrong key stick reported success](revoking-with-the-second-stick-leaves-the-thief-in.md) |
| security | [A ruling from before 89f110f admitted by number, so a thief with a changed program could swap what was not yet back](ruling-with-no-sums-admits-by-number.md) |
| security | [Revoking the post a second time dropped its dismissal](second-revoke-drops-the-posts-rulings.md) |
| security | [Retiring the shared key left a thief a million terms](shared-key-lets-in-a-revoked-spares-promotion.md) |
| security | [A spare made with the other key stick was revoked as a plain tablet](spare-from-the-other-key-stick-is-revoked-in-silence.md) |
| security | [After a state file was cut, every save seemed to work and could not be read](state-file-cut-while-running-never-saves-again.md) |
| security | [A thief can sign other packets for the places that a spare has admitted](thief-signs-again-what-a-spare-admitted.md) |
| security | [A thief's updates got in behind one that had been recovered](thiefs-tail-gets-in-behind-a-recovered-update.md) |
| security | [`site revoke` took two revoked nodes for the mesh](two-revoked-nodes-say-they-tell-the-mesh.md) |
| security | [A former post that was revoked out of touch could take over from a working post](unsure-revocation-lets-a-thief-take-over.md) |
| security | [After an unsure revocation, a thief's term stood if no post heard the word first](unsure-revocation-with-no-post.md) |
| security | [`site revoke` through a plain tablet misses a wrong key stick](wrong-stick-through-a-plain-tablet.md) |
| wrong | [MQTT readings came twice after a kill, a takeover or a narrowed filter](K18.md) |
| wrong | [A branch that became the stream again was copied back unchecked](K9.md) |
| wrong | [The page's reason and advice flickered during a catch-up](P1.md) |
| wrong | [With a copy of the post running, both pages gave the wrong cure](P4.md) |
| wrong | [A replaced post's page never said that it was out of date](P6.md) |
| wrong | [A revoked tablet's page did not say so](P7.md) |
| wrong | [Repeats from before a restart were counted as offered](P8.md) |
| wrong | [A new term made healthy tablets behind or silent](P9.md) |
| wrong | [A neighbour that missed a newer report brings the old one unmarked](absent-keeper-brings-an-old-report-unmarked.md) |
| wrong | [An accepted update is called unpublished](accepted-update-is-called-unpublished.md) |
| wrong | [An acknowledged SOS sounds again if `cot-in` hears a repeat before the crew's own report comes](acknowledged-beacon-sounds-again-when-its-report-lags.md) |
| wrong | [The loss of one file lost a crew's acknowledgements](acknowledgement-had-one-file.md) |
| wrong | [Adding an urgent topic published the waiting orders twice](added-urgent-topic-doubles-orders.md) |
| wrong | [An alarm from before the upgrade stayed in the state once cancelled](alarm-from-before-the-upgrade-stays-in-the-state.md) |
| wrong | [`cot-in` ended an alarm that was raised in the same second as a deletion of its uid](alarm-just-after-a-deletion-is-ended.md) |
| wrong | [An alert that only a group's second bridge hears repeats its unit's position](alert-doubles-its-units-position.md) |
| wrong | [A cut-off crew was told that its answer had got through](answer-shown-as-through-while-cut-off.md) |
| wrong | [A crew that had acknowledged an order was never shown its second copy](atak-never-shows-an-order-that-comes-again.md) |
| wrong | [ATAK's position, or the repeat of an alarm, was sent twice if the node's answer was lost](atak-position-comes-twice-after-a-lost-answer.md) |
| wrong | [ATAK's circle was drawn as a dot](ataks-circle-is-drawn-as-a-dot.md) |
| wrong | [A returning tablet sent its backlog to ATAK as live](backlog-sent-to-atak-as-live.md) |
| wrong | [A backup of a spare kept a promotion that had been used](backup-keeps-an-old-promotion.md) |
| wrong | [Where files have no time of birth, a restored post gave out used numbers](backup-without-birth-times-uses-numbers-again.md) |
| wrong | [A patch that was slow to fail made a hole of the rest of its file](bad-patch-hides-the-rest-of-its-file.md) |
| wrong | [Under steady overload, the live page's banner alternated between two reasons](banner-alternates-under-overload.md) |
| wrong | [The banner and the advice on relays blamed the wrong tablets](banner-blames-the-wrong-tablet.md) |
| wrong | [A tablet that was killed forgot the numbers that it had delivered from a branch](bare-number-crosses-a-branch-after-a-kill.md) |
| wrong | [A bare number got no notice of a branch from which nothing was recovered](bare-number-misses-a-branch-that-never-comes-again.md) |
| wrong | [A bare number crossed a branch with no notice](bare-number-skips-an-order-after-a-split.md) |
| wrong | [A damaged book of orders lost its acknowledgements at the next restart](book-of-orders-was-never-read-back.md) |
| wrong | [Readings that a second broker's bridge had borrowed came twice](borrowed-readings-come-twice.md) |
| wrong | [Boxes stopped before a crew walked into reach](boxes-end-before-a-crew-walks-in.md) |
| wrong | [A healed split brought back 200 dismissed orders](branch-brings-back-all-dismissed-orders.md) |
| wrong | [A branch that had become the stream again was still called stranded](branch-that-wins-again-is-still-called-stranded.md) |
| wrong | [Readings that a bridge published without its broker came twice after a split](bridge-without-its-broker-repeats-across-a-split.md) |
| wrong | [A broker that names clients after their user made a bridge's connections end each other](broker-that-names-clients-by-user-doubles-readings.md) |
| wrong | [With no subscription identifiers, orders that waited during a stop came twice](broker-without-ids-doubles-orders.md) |
| wrong | [A call whose removal lay in a hole was drawn at full strength](call-removed-in-hole-stays-unfaded.md) |
| wrong | [ATAK was told that an order was cancelled, but not which](cancellation-in-atak-names-no-order.md) |
| wrong | [Cancelling one order of an MQTT topic cancelled them all](cancelling-one-mqtt-order-cancels-another.md) |
| wrong | [A map that was catching up never noticed a branch](catching-up-map-misses-a-branch.md) |
| wrong | [`check` passed a run whose records were cut short](check-passes-records-that-are-cut-short.md) |
| wrong | [The checker blamed a notice to a reader from the latest that had read nothing yet](checker-blames-a-notice-before-the-first-update.md) |
| wrong | [The checker dated a branch before the forced term that made it](checker-dated-a-branch-too-early.md) |
| wrong | [The checker excused a branch after any long split or old disk](checker-excused-a-branch-after-any-long-split.md) |
| wrong | [The checker blamed a post that rightly waited with a shortened log](checker-overlooks-a-shortened-log.md) |
| wrong | [The checker took an urgent report's routine copy for an order](checker-took-a-reports-copy-for-an-order.md) |
| wrong | [A cleared topic sounded as a photo](cleared-topic-sounds-as-a-photo.md) |
| wrong | [A promotion of a node that was down was never given](cluster-drops-a-promotion.md) |
| wrong | [A confirmed plan failed with other seeds](confirmed-plan-fails-on-other-days.md) |
| wrong | [Events that were sent over one connection each changed places](connection-per-event-loses-order.md) |
| wrong | [`cot-in` ended a later alarm that no bridge had stamped](cot-in-ends-a-later-alarm-that-has-no-stamp.md) |
| wrong | [`cot-out` can miss a branch that its node leaves just as the bridge starts](cot-out-misses-a-branch-as-it-starts.md) |
| wrong | [Any crew can end a tracker's alarm for everybody, by sending it back and cancelling it](crew-takes-down-a-trackers-alarm.md) |
| wrong | [A crew's map took a bounce for a second tap, and lost things at a restart](crews-map-slips.md) |
| wrong | [A crew's marker on a subject vanished when it lost its fix](crews-marker-with-no-fix-vanishes.md) |
| wrong | [A marker that its crew removed stayed on the map](crews-removed-marker-stays-on-the-map.md) |
| wrong | [A crew's tracker wiped its own SOS with its next position](crews-tracker-wipes-its-own-sos.md) |
| wrong | [Ctrl-C published half a line](ctrl-c-publishes-half-a-line.md) |
| wrong | [A slow request with no key outlasted its proxy, and was sent twice](curl-retry-publishes-twice.md) |
| wrong | [A clean stop cut off a request with no key, which was sent twice](curl-retry-twice-after-a-stop.md) |
| wrong | [A node said that it had been current, by a term that was undone](current-in-a-term-that-was-undone.md) |
| wrong | [A post that had been replaced closed an unsure revocation, and undid its successor's term](cut-off-post-closes-an-unsure-revocation.md) |
| wrong | [A tablet that was cut off called the state before its first gap exact](cut-off-tablet-gives-an-old-state.md) |
| wrong | [A folder that had lost its mark looked empty](cut-state-file-makes-a-folder-look-empty.md) |
| wrong | [A post with a damaged log marked updates as recovered, with no branch](damaged-post-recovers-with-no-branch.md) |
| wrong | [An SOS's datagram copy let an older cancellation end it](datagram-copy-lets-a-passed-cancellation-end-an-sos.md) |
| wrong | [Updates that died unrecorded with the post's box were called forged](dead-posts-box-is-blamed-for-prefix.md) |
| wrong | [Old reports made dead tablets current after the post had been paused](dead-tablet-shown-current-after-the-post-wakes.md) |
| wrong | [Degrees were taken for metres if the radio's table began at 0](degrees-are-taken-for-metres.md) |
| wrong | [A tracker's deleted alarm came back in ATAK](deleted-alarm-comes-back-in-atak.md) |
| wrong | [A tracker's deleted alarm stayed in the state](deleted-alarm-stays-in-the-state.md) |
| wrong | [Tablets whose reports must go a longer way are Silent for a while](detour-calls-working-tablets-silent.md) |
| wrong | [Dismissed lines can never be published again](dismissed-lines-can-never-be-published-again.md) |
| wrong | [The dispatcher's screen lost, doubled or could not end what was sent](dispatchers-screen-slips.md) |
| wrong | [A new MQTT bridge published again the readings of a topic that had been moved and then removed](dropped-topic-that-had-moved-comes-again.md) |
| wrong | [Of two promotions across a split, the earlier kept the role if its post had restarted](earlier-promotion-wins-after-a-restart.md) |
| wrong | [Eight trials broke a promise, and were not traced](eight-trials-are-untraced.md) |
| wrong | [An emptied post trusts a panel that it had left](emptied-post-trusts-a-panel-that-it-had-left.md) |
| wrong | [An empty or repeated flag was misread in silence](empty-or-repeated-flag-is-misread.md) |
| wrong | [An empty update is listed as an order](empty-update-is-listed-as-an-order.md) |
| wrong | [The end of a geofence's alert was called the end of an SOS](end-of-a-breach-is-called-the-end-of-an-sos.md) |
| wrong | [A busy crew's SOS was drawn as a note, and outlived its end](ended-sos-of-a-busy-crew-stays-on-the-map.md) |
| wrong | [Expired orders sounded again under a spare with a slow clock](expired-orders-sound-again-under-a-spare-with-a-slow-clock.md) |
| wrong | [One expired reading doubled the backlog behind it](expired-reading-doubles-the-backlog.md) |
| wrong | [An export from a card whose writes fail is short, and exits 0](export-from-a-failing-card-is-silently-short.md) |
| wrong | [An export from a node on a read-only card was short, and did not say so](export-from-a-read-only-card-is-silently-short.md) |
| wrong | [A second export moved a stick's record into a branch](export-from-a-returned-tablet-strands-the-sticks-record.md) |
| wrong | [An export leaves out an unreadable branch, and exits 0](export-leaves-out-an-unreadable-branch.md) |
| wrong | [Events whose sync had failed came again after a clean restart](failed-sync-repeats-events-later.md) |
| wrong | [Failing reads give an empty list of acknowledgements](failing-reads-give-an-empty-list-of-acknowledgements.md) |
| wrong | [Failing reads publish a retried report twice](failing-reads-publish-a-retried-report-twice.md) |
| wrong | [After a failover, numbers that nobody had delivered were called a branch](failover-calls-unaccepted-numbers-a-branch.md) |
| wrong | [A far tablet of an idle site says that it was current later than it was](far-tablet-says-current-without-an-order.md) |
| wrong | [A call with a 0, 0 point among its properties vanished at a restart](feature-vanishes-on-restart.md) |
| wrong | [`file remove` failed as if refused, and the file went later](file-remove-does-not-follow-a-takeover.md) |
| wrong | [A file that grew during its put was put cut short](file-that-grows-is-put-cut-short.md) |
| wrong | [A filtered subscriber crossed a branch with no notice](filtered-subscriber-crosses-a-branch-unknowingly.md) |
| wrong | [A firewall was blamed on full links](firewall-is-blamed-on-full-links.md) |
| wrong | [A takeover repeats the first readings after a change of topics or an upgrade](first-takeover-after-a-change-repeats-readings.md) |
| wrong | [Under the load `max`, poor links lowered the target](flat-out-load-flatters-poor-links.md) |
| wrong | [One flipped bit in the saved map moved a shelter 69 km](flipped-bit-in-state-moves-feature.md) |
| wrong | [A folder that had lost its packets and its mark was read as empty, with no error](folder-without-its-mark-reads-as-empty.md) |
| wrong | [`--follow` forgot what the earlier release had published](follow-forgets-what-the-earlier-release-published.md) |
| wrong | [`publish --follow` joined one file's unfinished line to the next file's first](follow-joins-two-files-lines.md) |
| wrong | [`publish --follow` read files out of turn if their lines had a 12-hour clock, or summer time ended](follow-misorders-files-by-misread-times.md) |
| wrong | [`publish --follow` read files out of turn if their names started again](follow-misorders-names-that-wrap-round.md) |
| wrong | [`publish --follow gauge1.log` published the old files of `gauge2.log`](follow-publishes-a-numbered-neighbour.md) |
| wrong | [`--follow` repeated a copied log with a long heading](follow-repeats-a-copied-log-with-a-long-heading.md) |
| wrong | [`publish --follow` repeated a dated backup](follow-repeats-a-dated-backup.md) |
| wrong | [`--follow` repeated a day when a quiet one was deleted](follow-repeats-a-day-when-a-quiet-one-expires.md) |
| wrong | [`publish --follow` repeated a log that was saved with a backup](follow-repeats-a-log-that-is-saved-with-a-backup.md) |
| wrong | [`publish --follow` repeated a log whose room was set aside](follow-repeats-a-preallocated-log.md) |
| wrong | [`publish --follow` repeated a table when it came back from another machine](follow-repeats-a-table-on-its-way-back.md) |
| wrong | [`--follow` repeated all since an older position](follow-repeats-all-since-an-older-position.md) |
| wrong | [`publish --follow` repeated alarms after a quiet day](follow-repeats-an-alarm-after-a-quiet-day.md) |
| wrong | [`publish --follow` repeated a file that was copied into the archive](follow-repeats-an-archived-file.md) |
| wrong | [`publish --follow` published a whole log again after an edit](follow-repeats-an-edited-log.md) |
| wrong | [`publish --follow` published old files again from the tenth of a day on](follow-repeats-files-from-the-tenth.md) |
| wrong | [`publish --follow` repeated old files that arrived after the log](follow-repeats-files-that-come-after-the-log.md) |
| wrong | [`publish --follow` repeated lines that came before late ones](follow-repeats-lines-beside-late-ones.md) |
| wrong | [`publish --follow` read its files backwards after a clock was set](follow-runs-backwards-after-a-clock-is-set.md) |
| wrong | [`--follow` swapped files that count upwards](follow-swaps-files-that-count-upwards.md) |
| wrong | [`publish --follow` took an old file for the newest once it was zipped](follow-takes-a-zipped-old-file-for-the-newest.md) |
| wrong | [`publish --follow` published a linked log over and over](follow-through-a-link-repeats-for-ever.md) |
| wrong | [The readings behind one whose confirmation was lost can come twice too](followers-of-a-forgotten-reading-come-twice.md) |
| wrong | [The simulator missed a forced term whose post died before leading it](forced-term-that-was-never-led.md) |
| wrong | [`promote --forget-keys` did nothing while a hole was filling, and said that it had](forget-keys-does-nothing-while-history-comes.md) |
| wrong | [A late event brings back a marker whose removal `cot-out` forgot for room](forgotten-removal-comes-back.md) |
| wrong | [After a promotion, the first post stood in by its own wrong clock](former-post-stands-in-by-its-own-clock.md) |
| wrong | [Four requests were half obeyed in silence](four-requests-were-half-obeyed.md) |
| wrong | [A post that hung for 45 s passed on real processes](frozen-post-passes-in-cluster.md) |
| wrong | [`cot-out` cancelled a true emergency that its tablet had not kept](full-card-cancels-a-true-alarm.md) |
| wrong | [A post with a full disk was blamed for its rate](full-disk-is-blamed-on-the-mesh.md) |
| wrong | [A full disk makes a tablet forget a recent fate](full-disk-makes-a-tablet-forget-a-recent-fate.md) |
| wrong | [An update that was never sent was said to have no answer](full-window-is-blamed-on-admission.md) |
| wrong | [`file get` moved another command's half-saved file into place](get-renames-anothers-half-file.md) |
| wrong | [A file whose last line was half written was refused for good](growing-file-is-refused-for-good.md) |
| wrong | [A tablet was struck off and not revoked, and so was on no list](half-revoked-tablet-is-on-no-list.md) |
| wrong | [A tablet said that it was current while the post could not read its disk](head-below-the-mark.md) |
| wrong | [An older event replaced a newer one after a change of post](held-cancellation-clears-new-alert.md) |
| wrong | [A holder warned for good of updates that were back in the stream](holder-counts-what-is-back.md) |
| wrong | [A reader that was rightly told of a hole failed the run](hole-fails-cluster-but-not-sim.md) |
| wrong | [A reader is told of a hole though its holder is back in reach](hole-is-told-from-memory.md) |
| wrong | [`cot-out` takes back an honest event that a thief had recovered, while its holders are away](honest-event-that-a-thief-recovered-is-taken-back.md) |
| wrong | [`cot-out` takes back an honest event that a spare had recovered on top of a thief's term](honest-recovered-event-is-taken-back.md) |
| wrong | [An honest spare's order and alarm were withdrawn with a thief's](honest-spares-alarm-is-withdrawn.md) |
| wrong | [A disk that stopped answering was never reported](hung-disk-is-never-reported.md) |
| wrong | [Removing id `"7"` left id `7` on the map](id-as-text-misses-its-number.md) |
| wrong | [Far tablets of an idle, lossy site are Silent for moments](idle-lossy-line-calls-far-tablets-silent.md) |
| wrong | [On an idle site, an old report can keep its subject though its tablet has heard the post since](idle-post-cannot-order-two-runs.md) |
| wrong | [An idle post counted witnesses that had gone](idle-post-says-accepting-with-one-tablet.md) |
| wrong | [An import made a post forget when it was promoted](import-erases-the-later-promotion.md) |
| wrong | [A cancellation that had given way to an alert was dropped when it was sent again](kept-alert-cannot-be-ended-again.md) |
| wrong | [A neighbour's copy of an old report replaced the crew's newer one](kept-old-marker-replaces-a-newer-one.md) |
| wrong | [An update that lay in a hole which the post had never read was published again](key-publishes-twice-after-promotion.md) |
| wrong | [A put under its old key does not mend a file](keyed-put-does-not-mend-a-file.md) |
| wrong | [A keyed report came twice after a split](keyed-report-comes-twice-after-a-split.md) |
| wrong | [A keyed report comes twice if its tablet has lost its disk and the post lacks history](keyed-report-comes-twice-from-an-empty-disk.md) |
| wrong | [Positions with no key replace none, and fill the outbox](keyless-positions-fill-the-outbox.md) |
| wrong | [`subscribe` left a gap if it was killed just after a notice](kill-after-a-notice-leaves-a-gap.md) |
| wrong | [Events that moved between two spools were sent from both](kill-at-start-doubles-events.md) |
| wrong | [A kill brought back a dismissed order, and hid the standing one](kill-brings-back-dismissed-order.md) |
| wrong | [A kill while a position's files go makes its tablet forget that it was accepted](kill-makes-a-tablet-forget-an-accepted-position.md) |
| wrong | [Deliveries were forgotten before the broker had read their acknowledgements](killed-bridge-repeats-readings.md) |
| wrong | [The numbers that a killed post never marked are called a branch](killed-posts-tail-is-called-a-branch.md) |
| wrong | [A killed tablet that started on the winning side forgot the numbers that it had delivered](killed-tablet-that-changes-sides-forgets-its-numbers.md) |
| wrong | [Only the first layer of a KMZ was read](kmz-layers-are-dropped-in-silence.md) |
| wrong | [A `cot-out` that read far behind its node sent stale positions](lagging-cot-out-sends-stale-positions.md) |
| wrong | [A photo that arrived at the links' own rate was called late](large-update-is-blamed-for-delay.md) |
| wrong | [A post that was promoted last renumbers its own updates when a split heals](last-promoted-post-branches-from-itself.md) |
| wrong | [The last post could be revoked if it was a spare whose folder had been moved](last-spare-is-revoked-if-its-folder-was-moved.md) |
| wrong | [An alarm that `cot-in` had ended by its name could not be deleted from the state](late-alarm-cannot-be-deleted-from-the-state.md) |
| wrong | [After an upgrade, `--dismiss` did not say that it was too late](late-dismiss-succeeds-after-an-upgrade.md) |
| wrong | [A fault in the last second hid 199 s of missed rate](late-event-hides-a-broken-rate.md) |
| wrong | [A late reading deleted a boat from ATAK](late-reading-deletes-a-boat-from-atak.md) |
| wrong | [An SOS that its crew reported late was shown twice, and one copy never ended](late-report-of-an-sos-leaves-its-twin-for-good.md) |
| wrong | [A rebuilt post missed late tablets that no earlier member had heard of](late-tablets-witness-before-anybody-knows-of-them.md) |
| wrong | [A late update is superseded by an older value](late-update-is-superseded-by-an-older-value.md) |
| wrong | [A late update replaces a newer one](late-update-replaces-a-newer-one.md) |
| wrong | [A late update replaces its own publisher's newer one](late-update-replaces-its-publishers-newer-one.md) |
| wrong | [An older update could have the later place after two promotions made apart](later-promotion-has-the-earlier-place.md) |
| wrong | [A cut-off tablet gave a short backlog of old orders as new](latest-gives-old-orders-after-a-short-backlog.md) |
| wrong | [A reader of the latest was told of a branch, though nothing had been stranded](latest-reader-is-placed-on-unmarked-packets.md) |
| wrong | [A reader of the latest that reconnected before its first update got a backlog](latest-replays-old-updates.md) |
| wrong | [A reader of the latest was moved on after it had been given its place](latest-skips-after-a-break.md) |
| wrong | [Common EventSource clients lost their place, and skipped an update in silence](latest-skips-with-nodes-eventsource.md) |
| wrong | [Names that were not UTF-8 shared one subject](latin1-ids-share-one-subject.md) |
| wrong | [A restarted post called its list complete, with a crew that had acknowledged listed as not having done so](list-is-complete-on-an-earlier-posts-receipts.md) |
| wrong | [A post listed an acknowledgement before it had saved it, and took it back after a restart](listed-acknowledgement-is-not-yet-saved.md) |
| wrong | [For seconds after a change of post, the live page and `tidecast status` gave a false lag, or pointed to a dead spare](live-page-misleads-after-a-restart.md) |
| wrong | [The live page misled about relays, takeovers and the minimum rate](live-page-misleads.md) |
| wrong | [A lone tablet was owed updates beyond a gap that nobody could fill](lone-witness-is-blamed-for-a-gap.md) |
| wrong | [A topic that was made urgent behind a long backlog came out of order](long-backlog-swaps-a-moved-topic.md) |
| wrong | [A long backlog comes twice in silence at a broker that allows no notes](long-backlog-with-no-seal-repeats.md) |
| wrong | [`cot-out` cancelled a true emergency whose recovered copy it had yet to read](long-branch-cancels-a-true-alarm.md) |
| wrong | [A long branch undoes a file's removal](long-branch-undoes-a-files-removal.md) |
| wrong | [The post answers 404 for the losing side's cursor of an order that both sides of a split logged](losers-cursor-of-a-shared-order-is-refused.md) |
| wrong | [The losing side of a split calls itself current](losing-side-calls-itself-current.md) |
| wrong | [ATAK on the side that lost a split read two cancellations of one order](losing-side-still-reads-two-cancellations.md) |
| wrong | [A post that loses its index on a failing disk publishes a retry twice](lost-index-skips-unread-packets.md) |
| wrong | [A post took a used key for new, once the part of the log that had it was lost on every disk](lost-keys-are-taken-for-new.md) |
| wrong | [An SOS that the node had lost was said to have arrived](lost-sos-is-said-to-have-arrived.md) |
| wrong | [64 retries of one subject left a stale value in place of a later one, for good](many-retries-bury-a-later-value.md) |
| wrong | [The map and ATAK judge expiry by the tablet's clock](map-expires-by-the-tablets-clock.md) |
| wrong | [A late update brought back a feature whose removal the map had forgotten](map-forgets-a-removal.md) |
| wrong | [The map and ATAK keep what a subject no longer says](map-ignores-remove-and-expires.md) |
| wrong | [With under 1,000 packets to fetch, the map replayed the past and did not say so](map-replays-a-short-backlog.md) |
| wrong | [Under `--min-rate` the map jumped over orders, and said "Live"](map-says-live-past-an-order.md) |
| wrong | [The map withdraws a true order that a thief had recovered](map-withdraws-what-a-thief-recovered.md) |
| wrong | [A marker that was sent to one crew was drawn for ever](marker-sent-to-one-crew-is-drawn-for-ever.md) |
| wrong | [A marker that became an area stayed a marker in ATAK](marker-that-becomes-an-area-stays-a-marker.md) |
| wrong | [A hole that had just been mended let a branch's older values undo later removals](mended-hole-lets-a-removed-value-come-back.md) |
| wrong | [A mended hole never reached the state while an earlier one stayed](mended-hole-never-reaches-the-state.md) |
| wrong | [A mended number leaves a crew off the lists](mended-number-leaves-a-crew-off-the-lists.md) |
| wrong | [A bridge guessed from its own standing by whether another had published its readings](mended-post-publishes-old-readings-again.md) |
| wrong | [`/metrics` failed for good once two revoked members shared a name](metrics-fail-for-good-after-a-revocation.md) |
| wrong | [The map's notice did not say that an order might be among the unread updates](missed-order-hidden-under-live.md) |
| wrong | [Missed orders reached ATAK backwards](missed-orders-reach-atak-backwards.md) |
| wrong | [Moving units are deleted and drawn again in ATAK, and can blink on the map](moving-units-are-deleted-and-drawn-again.md) |
| wrong | [At a broker that allows no notes, a quick hand-back could reverse a topic's readings](mqtt-topic-goes-backwards-at-a-hand-back.md) |
| wrong | [A second bridge misjudged which multicast events the first would publish](multicast-without-a-time-is-doubled.md) |
| wrong | [A unit's second alarm was taken for a repeat of one that had been dismissed](new-alarm-after-deleted-one-is-not-shown.md) |
| wrong | [A new MQTT bridge published a moved topic's readings again](new-bridge-publishes-a-moved-topic-again.md) |
| wrong | [A new crew's ATAK never got the orders that the last crew had read](new-crew-is-never-given-orders-that-the-last-one-read.md) |
| wrong | [A bridge that is killed during a change of topics, and then given another folder, repeats what was on its way](new-folder-during-a-change-repeats-readings.md) |
| wrong | [After a takeover with hundreds of orders, a crew that is off can be listed as missing though it had acknowledged](new-post-calls-an-acknowledged-crew-missing.md) |
| wrong | [A new post lists as missing an absent tablet that had received an order](new-post-forgets-who-received.md) |
| wrong | [A new tablet showed its uptime as its lag](new-tablet-shows-its-uptime-as-its-lag.md) |
| wrong | [A reading at QoS 0 passed an earlier one between two turns](new-turn-reorders-a-topic.md) |
| wrong | [A reading at QoS 0 gave way on the map to an older one at QoS 1](newer-qos0-reading-gives-way-on-the-map.md) |
| wrong | [A crew's newest report was marked as older than any other](newest-report-is-marked-as-the-oldest.md) |
| wrong | [A restart of the node made cot-out send an SOS twice](node-restart-makes-cot-out-send-an-sos-twice.md) |
| wrong | [An old all-clear outlives a later SOS](old-all-clear-outlives-a-later-sos.md) |
| wrong | [An earlier release's backup that was copied over the post's folder gave out used numbers](old-backup-copied-over-gives-used-numbers.md) |
| wrong | [A crew's older deletion took its new SOS's marker off ATAK](old-deletion-takes-a-new-sos-off-atak.md) |
| wrong | [An old echo made a cut-off post say that it accepts](old-echo-revives-a-witness.md) |
| wrong | [An old "We are safe" took down a new SOS](old-end-of-sos-takes-down-a-new-sos.md) |
| wrong | [Half of an old photo makes a boat strand the site](old-half-photo-makes-a-boat-strand-the-site.md) |
| wrong | [The old post's page pointed publishers at a dead spare](old-post-points-at-a-dead-spare.md) |
| wrong | [Both posts' bridges published the multicast events that they heard](old-post-publishes-multicast-again.md) |
| wrong | [Readings that an old post's bridge had kept moved a boat back on the map](old-posts-readings-move-a-boat-back.md) |
| wrong | [An old power cut made a tablet call shared numbers a branch](old-power-cut-calls-shared-numbers-a-branch.md) |
| wrong | [A tablet whose clock went back left its older report in the state, though no disk was lost](old-report-beats-a-new-one-by-the-tablets-clock.md) |
| wrong | [A post with an old roster took its answers for everybody's](old-roster-leaves-out-late-tablets.md) |
| wrong | [A subscription that another folder's bridge had made doubled every reading](old-subscription-doubles-every-reading.md) |
| wrong | [An old urgent report took its subject back from a newer one](old-urgent-report-retakes-its-subject.md) |
| wrong | [An older order hides its acknowledgement](older-order-hides-its-acknowledgement.md) |
| wrong | [One crew's reports pushed an order off every map](one-crew-pushes-an-order-off-every-map.md) |
| wrong | [One NaN froze a gauge on the map](one-nan-freezes-a-gauge-on-the-map.md) |
| wrong | [A change of topics repeated the saved readings at a broker that names its clients](one-session-broker-repeats-at-a-change-of-topics.md) |
| wrong | [One slow clock let a deletion end a later alarm](one-slow-clock-lets-a-deletion-end-a-later-alarm.md) |
| wrong | [An order above an expired one was never acknowledged after ATAK reconnected](order-above-an-expired-one-is-never-acknowledged.md) |
| wrong | [Orders expired as they arrived, after the post's clock had lost time](order-expires-on-arrival-after-the-posts-power-cut.md) |
| wrong | [An old report can keep its subject though the order of the two runs could be known](order-of-two-runs-is-not-always-kept.md) |
| wrong | [An order with one control character reached ATAK as a photo](order-reaches-atak-as-a-photo.md) |
| wrong | [An order that was read in the state cannot be acknowledged](order-read-in-the-state-cannot-be-acknowledged.md) |
| wrong | [An order that both sides of a split cancelled sounded as cancelled twice](order-that-both-sides-cancel-sounds-twice.md) |
| wrong | [After a theft, the Orders button never said that an answer was through](orders-button-never-says-through-after-a-theft.md) |
| wrong | [Of orders that were read together, only the last was acknowledged](orders-read-together-are-not-acknowledged.md) |
| wrong | [A stick gives fewer of the post's updates after other nodes export to it](other-exports-hide-a-sticks-updates.md) |
| wrong | [The map's own reading of old photos froze it, and it blamed another program](own-history-freezes-map.md) |
| wrong | [The post's page said that a file had reached a tablet which had skipped it](page-says-a-file-reached-a-tablet-that-never-had-it.md) |
| wrong | [A partial state said that there was no such file](partial-list-says-there-are-no-files.md) |
| wrong | [A deletion that a newer SOS had passed took its place in the state](passed-deletion-ends-a-newer-sos.md) |
| wrong | [An alert or a cancellation came twice if one of two bridges took it for passed](passed-word-comes-twice-by-two-bridges.md) |
| wrong | [After two seconds of read errors, a retry was published again](passing-read-error-publishes-a-retry-twice.md) |
| wrong | [Passing read errors write off a queued SOS](passing-read-errors-write-off-a-queued-sos.md) |
| wrong | [A pause in the stream showed far tablets as Silent](pause-in-the-stream-calls-far-tablets-silent.md) |
| wrong | [A bridge that woke from a pause stamped old readings as new](paused-bridge-moves-a-boat-back.md) |
| wrong | [A bridge that woke from a pause published what its successor already had](paused-mqtt-bridge-repeats-old-readings.md) |
| wrong | [A spare that had been paused dated its updates in the past](paused-spare-falls-behind-the-time.md) |
| wrong | [A few photos make a tablet forget what became of a recent report](photos-make-a-tablet-forget-recent-reports.md) |
| wrong | [A clean stop repeated up to 64 KB into a pipe](pipe-repeats-after-sigterm.md) |
| wrong | [After a power cut, a pipe got thousands of updates again](pipe-repeats-thousands-after-a-power-cut.md) |
| wrong | [A plain split gives one number to two orders](plain-split-gives-one-number-to-two-orders.md) |
| wrong | [The plan said that a site of two tablets could lose one](plan-forgets-the-three-disks.md) |
| wrong | [A unit, a datum and a column of hemispheres were ignored](plan-ignores-a-hemisphere-column-and-a-unit.md) |
| wrong | [The plan ignored a shared channel](plan-ignores-a-shared-channel.md) |
| wrong | [The planner took each line of an update for an update](plan-is-too-thin-for-updates-of-several-lines.md) |
| wrong | [Positions rounded to one decimal were planned for](plan-trusts-rounded-positions.md) |
| wrong | [Polled orders list everybody as missing](polled-orders-list-everybody-as-missing.md) |
| wrong | [A tracker's cancellation hid the position that it sent next](position-passes-its-trackers-cancellation.md) |
| wrong | [A reader was told of a hole that the post had only failed to read](post-calls-unread-packets-lost.md) |
| wrong | [A post forgets an acknowledgement that its tablet can no longer repeat](post-forgets-an-acknowledgement.md) |
| wrong | [A post that was fetching its own newest updates said that it was current](post-that-refetches-says-it-is-current.md) |
| wrong | [The wait at the post started again at each retry](post-wait-forgets-with-many-publishers.md) |
| wrong | [Tablets kept the last wait of a post that had stopped](post-wait-outlives-the-post.md) |
| wrong | [A promoted post that lacked history said that it had everything](post-with-history-missing-says-current.md) |
| wrong | [A post that is given back its first card can use numbers again](posts-first-card-uses-numbers-again.md) |
| wrong | [A broker's power cut after a change of topics doubled all later readings](power-cut-after-a-change-doubles-all-later-readings.md) |
| wrong | [`promote` named the wrong last update](promote-names-the-wrong-last-update.md) |
| wrong | [A repeated `promote`, or one at a post that was cut off, gave the wrong order of places](promote-run-twice-outranks-a-later-promotion.md) |
| wrong | [`promote` did nothing at a post that was cut off and replaced](promote-says-a-fenced-post-needs-no-promotion.md) |
| wrong | [`promote` said that every tablet had answered, when two had not](promote-says-every-tablet-has-answered.md) |
| wrong | [A promoted spare whose clock is ahead makes values expire early, with no warning](promoted-spares-clock-expires-values.md) |
| wrong | [A publisher is told to skip updates that a neighbour has, or that were never accepted](publisher-skips-what-a-neighbour-has.md) |
| wrong | [The Python and JavaScript clients called a delivered order refused](python-client-gives-up-behind-nginx.md) |
| wrong | [A message at QoS 0 passes the backlog of a topic that has been made urgent](qos0-swaps-a-moved-topic.md) |
| wrong | [`read` failed for good over a thief's withheld updates](read-asks-to-import-a-thiefs-updates.md) |
| wrong | [A read error made an export drop a stick's mark](read-error-makes-export-drop-a-sticks-mark.md) |
| wrong | [`read` and `export` exited 0 on a record that lacked its end](read-is-silent-about-a-missing-end.md) |
| wrong | [A takeover repeats readings of which the broker can keep no note](read-only-broker-repeats-at-a-takeover.md) |
| wrong | [A tablet that could not write counted as a witness](read-only-tablet-counts-as-a-witness.md) |
| wrong | [`read` followed a void term of the shared key](read-stops-at-a-void-term-on-an-upgraded-site.md) |
| wrong | [The checker called a true receipt false](reader-in-a-later-term-hid-a-receipt.md) |
| wrong | [A reader that began with no number misses a notice if its tablet is killed and changes sides](reader-that-began-with-no-number-misses-a-notice.md) |
| wrong | [Readers of several nodes were led to a replaced post, and stayed there](readers-are-led-to-a-replaced-post.md) |
| wrong | [A reading that comes in the middle of a switch of topics is published twice](reading-in-a-switch-comes-twice.md) |
| wrong | [A reading with an impossible position left the last one shown as current](reading-with-no-fix-leaves-a-boat-live.md) |
| wrong | [A true SOS that a stolen spare had accepted read WITHDRAWN, beside its second copy](real-sos-is-marked-withdrawn.md) |
| wrong | [A post that is copied again from the key stick can start again at 1](rebuilt-post-starts-again-at-one.md) |
| wrong | [The simulator did not know that a frozen tablet had had an order on another branch](receipt-of-a-frozen-tablet-is-unproved.md) |
| wrong | [The record lost rows in a spreadsheet](record-loses-rows-in-a-spreadsheet.md) |
| wrong | [A recovered file is listed before its parts](recovered-file-is-listed-before-its-parts.md) |
| wrong | [A stranded update was published though an unread hole held it](recovered-update-in-a-hole-is-published-again.md) |
| wrong | [A refused report is published after a restart](refused-report-is-published-after-a-restart.md) |
| wrong | [A retry was refused, and then came back with a branch](refused-retry-is-delivered.md) |
| wrong | [A box that rejoined gave old counters to new bytes](rejoined-box-publishes-other-bytes.md) |
| wrong | [The map left out the words of a remark that were inside markup](remarks-lose-words-inside-markup.md) |
| wrong | [After a branch, the cancellation of an old order takes away a newer one on its subject](removal-of-an-old-alarm-takes-a-trackers-new-one.md) |
| wrong | [The removal of an old SOS took a new one off every map](removal-of-an-old-sos-takes-a-new-one.md) |
| wrong | [`file remove` of a name that did not exist succeeded at a post that was briefly out of touch](remove-of-a-wrong-name-succeeds.md) |
| wrong | [A replaced post said that there was no file to remove](remove-trusts-a-replaced-post.md) |
| wrong | [After an alarm had been removed, `cot-in` hid its uid's next one if a slower clock had timed it](removed-alarm-hides-the-next.md) |
| wrong | [A tracker's removed alarm is drawn again at its next position](removed-alarm-is-drawn-again-at-the-next-position.md) |
| wrong | [After a split, removed markers came back to ATAK for good](removed-marker-returns-to-atak.md) |
| wrong | [A removed marker stays in ATAK if it was both broadcast and sent to one crew](removed-marker-stays-in-atak.md) |
| wrong | [A removed order sounded on a late tablet](removed-order-sounds-on-a-late-tablet.md) |
| wrong | [A removed SOS came back when a split healed](removed-sos-comes-back-when-a-split-heals.md) |
| wrong | [A removed SOS was drawn on a late tablet](removed-sos-is-drawn-on-a-late-tablet.md) |
| wrong | [A removed SOS kept its alert in ATAK](removed-sos-keeps-its-alert-in-atak.md) |
| wrong | [A removed SOS sounded on every later map](removed-sos-sounds-on-every-later-map.md) |
| wrong | [Adding one removed topic again publishes what was kept on another](removed-topic-comes-back-with-another.md) |
| wrong | [A removed unit came back when its tracker reported no fix](removed-unit-comes-back-in-atak-with-no-fix.md) |
| wrong | [Removing a tracker's position hid its alarm](removing-a-tracker-hides-its-standing-alarm.md) |
| wrong | [A road that an MQTT topic no longer listed stayed closed](reopened-road-stays-closed-over-mqtt.md) |
| wrong | [A bridge that had lost its session across a split offered its backlog to the old post](replaced-bridge-offers-its-backlog.md) |
| wrong | [A replaced post accepts when its power returns](replaced-post-accepts-when-its-power-returns.md) |
| wrong | [At a broker that allows no notes, a plain split repeated readings](replaced-posts-bridge-takes-the-session-back.md) |
| wrong | [A report comes twice after the post returns on an old disk whose reads fail](report-comes-twice-after-an-old-disk.md) |
| wrong | [A report followed a recovered one, and passed earlier ones](report-follows-a-recovered-one-out-of-turn.md) |
| wrong | [A late report from a run that its sender has forgotten takes its subject](report-of-a-forgotten-run-takes-its-subject.md) |
| wrong | [Three trials with reports, failing disks and a promotion broke a promise](reports-beside-a-promotion.md) |
| wrong | [A tablet's reports changed order after a branch](reports-change-order-after-a-branch.md) |
| wrong | [A dismissed member's name stopped working after `site add`](republish-after-dismiss-says-nothing-is-withheld.md) |
| wrong | [`republish` freezes subjects and files](republish-freezes-subjects-and-files.md) |
| wrong | [A warning of withheld updates outlasted every `republish`](republish-never-ends-its-warning.md) |
| wrong | [The map called a republished order withdrawn](republished-order-is-withdrawn-again.md) |
| wrong | [A rerun at the losing post brings back old readings](rerun-at-the-losing-post-brings-back-old-readings.md) |
| wrong | [A rerun across a split leaves an old value in the state](rerun-leaves-an-old-value-in-the-state.md) |
| wrong | [A rerun put old readings after new ones, as new updates](rerun-puts-old-readings-after-new-ones.md) |
| wrong | [A rerun with subjects is accepted and dropped](rerun-with-subjects-is-accepted-and-dropped.md) |
| wrong | [A cut-off spare that rescues a branch can make a branch of all that the working post has accepted](rescuing-spare-strands-the-site.md) |
| wrong | [An order that was sent again stayed NOT CONFIRMED for good](resent-order-stays-not-confirmed.md) |
| wrong | [A post whose clock was reset beat a later promotion](reset-clock-makes-the-earlier-promotion-stand.md) |
| wrong | [A restart of one `cot-in` doubled a group's backlog](restart-doubles-a-groups-backlog.md) |
| wrong | [A post that was promoted while cut off lost to an earlier promotion if it restarted](restart-forgets-the-later-promotion.md) |
| wrong | [Expired events hid a standing alert from ATAK](restart-hides-standing-alert.md) |
| wrong | [After a restart, the earlier of two promotions stood](restart-makes-the-earlier-promotion-stand.md) |
| wrong | [A restart on one side of a split outranks a later promotion on the other](restart-outranks-a-later-promotion.md) |
| wrong | [A restart just after a topic is made urgent swaps its messages](restart-swaps-a-moved-topic.md) |
| wrong | [A restart out of reach gave an order its time again](restart-while-cut-off-revives-an-orders-time.md) |
| wrong | [A cot-out that started again served old positions from the state](restarted-cot-out-serves-old-values.md) |
| wrong | [A map that was killed showed a silent crew as live](restarted-map-shows-a-silent-crew-as-live.md) |
| wrong | [After a restart of the post, the other `cot-in` repeated the events that had been on their way](restarted-post-doubles-a-groups-last-events.md) |
| wrong | [A restarted post took subjects far past the limit of the state](restarted-post-takes-subjects-past-the-limit.md) |
| wrong | [A spare with a wrong clock ends values early if it takes over having heard no update since it or the post started](restarted-spare-goes-by-its-own-clock.md) |
| wrong | [A spare whose clock had been put right stood in a day ahead, or turned the stream back](restarted-spare-picks-the-wrong-time.md) |
| wrong | [A restarted tablet refused reports for values that it had already replaced](restarted-tablet-counts-markers-that-it-has-cleared.md) |
| wrong | [A restarted tablet queues reports that lose their subjects](restarted-tablet-queues-reports-that-lose-their-subjects.md) |
| wrong | [A tablet that kept restarting, or whose greetings were replayed, was called a copy](restarting-tablet-is-called-a-copy.md) |
| wrong | [A post that was restored from a backup gave out used numbers](restored-post-uses-numbers-again.md) |
| wrong | [Restored tablets let a post's earlier card use numbers again](restored-tablet-clears-a-posts-first-card.md) |
| wrong | [A segment from an old backup was delivered as the stream](restored-tablet-delivers-an-old-branch.md) |
| wrong | [The cursor in a notice led back into the branch at another node](resume-cursor-leads-back-into-the-branch.md) |
| wrong | [The cursor in a notice led back into a thief's branch at another node](resume-leads-back-into-a-void-branch.md) |
| wrong | [An order that was retried at the next post showed twice in ATAK](retried-order-shows-twice-in-atak.md) |
| wrong | [After a branch, a put's retry replaced a newer version of its file](retried-put-after-a-branch.md) |
| wrong | [A keyed retry of a recovered file was refused as having lost a part](retried-put-of-a-recovered-file-is-refused.md) |
| wrong | [A put's own retry could replace a newer version of its file](retried-put-replaces-a-newer-file.md) |
| wrong | [A retried removal deleted a later version of a file](retried-removal-deletes-a-later-file.md) |
| wrong | [A retried report comes twice at a post without history](retried-report-comes-twice-at-a-post-without-history.md) |
| wrong | [A retried report lets others overtake](retried-report-lets-others-overtake.md) |
| wrong | [A retry across a split restores an old file](retry-across-a-split-restores-an-old-file.md) |
| wrong | [A tablet that has lost its disk restates a retried report over a later SOS](retry-from-an-empty-disk-undoes-a-later-sos.md) |
| wrong | [After a branch, a retry on the winning side lets an older value replace the newest](retry-lets-an-older-stranded-value-beat-the-newest.md) |
| wrong | [The retry of a report that lost its subject is restated over a later SOS](retry-of-a-subjectless-report-undoes-a-later-sos.md) |
| wrong | [A request that is repeated on the losing side of a branch brings back its older value](retry-on-the-losing-side-supersedes-a-newer-value.md) |
| wrong | [A `cot-in` that came back with `--spare` repeated a group's events](returning-cot-in-repeats-a-group-event.md) |
| wrong | [A folder that came back gave a new name to the last reading that another bridge had confirmed](returning-folder-renames-the-last-confirmed-reading.md) |
| wrong | [A returning relay publishes an old SOS again](returning-relay-publishes-an-old-sos-again.md) |
| wrong | [An update was refused as a reuse of its key, and then came back with a branch](reused-key-is-refused-and-comes-back.md) |
| wrong | [A revocation had ATAK withdraw the true post's events](revocation-withdraws-the-true-posts-events.md) |
| wrong | [On an upgraded site, a false claim kept `export` failing after its maker was revoked](revoked-liars-claim-keeps-export-failing.md) |
| wrong | [A lost post stays `Unanswered` after it is revoked](revoked-member-stays-unanswered.md) |
| wrong | [After a post is revoked, absent tablets' acknowledgements vanish until they return](revoked-post-takes-its-acknowledgements.md) |
| wrong | [A revoked tablet went on hearing the post's pulse](revoked-tablet-hears-the-pulse.md) |
| wrong | [A post that a thief had deposed lost to an earlier promotion](revoked-thief-makes-the-earlier-promotion-stand.md) |
| wrong | [The status named the wrong one of two tablets with one number](revoking-a-doubled-number-shows-the-wrong-tablet-revoked.md) |
| wrong | [Revoking a plain tablet undid the post's own term](revoking-a-tablet-on-an-old-site-undoes-the-posts-term.md) |
| wrong | [Revoking a post brought back the warnings that it had ruled on](revoking-the-post-undoes-its-republish.md) |
| wrong | [A tablet that rsync has put back votes for what it forgot](rsync-restored-tablet-votes-for-what-it-forgot.md) |
| wrong | [The simulator judged the record before a node was due to mend a state file](run-ends-before-a-cut-file-is-mended.md) |
| wrong | [An alarm with a long life hid the next one for up to 70 minutes](second-alarm-after-silence-is-not-shown.md) |
| wrong | [An event that both sides heard comes twice if its cursor is late, or it has no subject](second-copy-is-sometimes-given-whole.md) |
| wrong | [A second export hid updates that the stick had given](second-export-hides-the-sticks-updates.md) |
| wrong | [After a second fork, a bare number was not sent back far enough](second-fork-sends-a-bare-number-back-too-little.md) |
| wrong | [A bridge that heard a group's event late, or beside a cut-off post, published it again](second-hearer-doubles-group-events.md) |
| wrong | [A second branch made `subscribe` forget a notice that it had printed](second-notice-cancels-the-owed-one.md) |
| wrong | [A `republish` after an earlier release's made every export fail](second-republish-after-an-upgrade-owes-for-ever.md) |
| wrong | [A second tap on Dismiss removed the next order too](second-tap-dismisses-the-next-order.md) |
| wrong | [The second tap on Remove could remove a feature that was no longer chosen](second-tap-removes-another-feature.md) |
| wrong | [A second call on an urgent MQTT topic wiped the first](second-urgent-call-wipes-the-first.md) |
| wrong | [The map acknowledges a second urgent removal of a marker without showing it](second-urgent-removal-is-acknowledged-unseen.md) |
| wrong | [A sender that called again while cot-in stopped passed its own backlog](sender-passes-its-own-backlog-during-a-stop.md) |
| wrong | [A sender that closes behind a backlog and calls again can pass it](sender-passes-its-own-backlog.md) |
| wrong | [A branch that had come back was counted again at each restart of the post](settled-branch-is-stranded-again-at-each-restart.md) |
| wrong | [A tablet that had received an order stayed on the list of the missing](shed-order-forgotten-in-a-crash.md) |
| wrong | [A short fade of the post's links doubled a group's backlog](short-cut-doubles-a-groups-backlog.md) |
| wrong | [An ATAK that froze for under 25 s was sent stale positions](short-freeze-gives-atak-stale-positions.md) |
| wrong | [A short pause of one `cot-in` doubled a group's backlog](short-pause-doubles-a-groups-backlog.md) |
| wrong | [The simulator left out a pause that outlasted the load](sim-calls-an-endless-pause-zero.md) |
| wrong | [The simulator held a replaced post to an update that its successor had accepted](simulator-charged-an-update-to-the-wrong-post.md) |
| wrong | [The simulator called a true status false, after a post had led for under a quarter of a second](simulator-misses-a-short-reign.md) |
| wrong | [`site add` gave out a number that the post knew to be used](site-add-gives-a-number-the-post-knows-is-used.md) |
| wrong | [`site upgrade` in a split freezes subjects](site-upgrade-freezes-subjects.md) |
| wrong | [After a branch, the older of two values can stand if the posts' clocks differ, or the post restarts during the rescue](skewed-clock-supersedes-the-newer-update.md) |
| wrong | [An emergency or a chat message that two bridges hear can come twice if it is slow](slow-alert-of-a-group-comes-twice.md) |
| wrong | [A slow export misses a branch that is recovered meanwhile](slow-export-misses-a-recovered-branch.md) |
| wrong | [A slow `file get` put an old version over a newer one](slow-get-puts-an-old-version-over-a-new.md) |
| wrong | [A slow tablet's `delivered` fell to 0 when the post restarted](slow-tablet-forgets-what-it-delivered.md) |
| wrong | [A small tablet handed out a branch's old segments as the stream](small-tablet-keeps-a-branch-as-the-stream.md) |
| wrong | [An SOS from ATAK with no fix was never placed](sos-from-atak-with-no-fix-is-never-placed.md) |
| wrong | [An SOS that the post also heard by multicast was never cleared](sos-heard-by-multicast-too-is-never-cleared.md) |
| wrong | [An SOS jumped to the boat when its device lost its fix](sos-jumps-to-the-boat-when-its-device-loses-its-fix.md) |
| wrong | [An SOS mark stayed behind after its tablet's clock was corrected](sos-mark-stays-behind-after-a-clock-is-corrected.md) |
| wrong | [An SOS that was sent on a full disk could not be ended after a restart](sos-sent-on-a-full-disk-cannot-be-ended.md) |
| wrong | [An SOS that a neighbour had delivered was taken for new by a later post that lacked history](sos-that-a-keeper-brought-is-taken-for-new.md) |
| wrong | [An SOS with no fix was drawn at latitude 0 in ATAK](sos-with-no-fix-is-at-latitude-0.md) |
| wrong | [A spare brought back the wrong time that the post had before it restarted](spare-brings-back-the-time-of-a-restarted-post.md) |
| wrong | [A spare that was behind answered a removal with "no such file"](spare-denies-a-file-that-is-to-be-removed.md) |
| wrong | [A spare kept a time that the post had put back by under a minute](spare-keeps-a-time-that-the-post-has-corrected.md) |
| wrong | [A restored stand-in lets the post that it replaced use numbers again](spare-restored-by-checksum-lets-a-replaced-post-go-on.md) |
| wrong | [A spare that `rsync -rc` has put back can take over beside a working post, and use numbers again](spare-restored-by-checksum-uses-numbers-again.md) |
| wrong | [A spare that lacked most of the stream said that it would take over](spare-says-ready-but-cannot-take-over.md) |
| wrong | [A spare that had been out of reach stood in by its own wrong clock](spare-that-was-away-goes-by-its-own-clock.md) |
| wrong | [A spare whose clock was under a minute ahead ended values early](spare-under-a-minute-ahead-ends-values.md) |
| wrong | [A spare with a wrong date ended every expiring subject while it stood in](spares-wrong-clock-ends-every-closure.md) |
| wrong | [An order that one bridge published for another was not urgent](split-bridge-publishes-orders-as-ordinary.md) |
| wrong | [A split can leave an empty update that nobody published beside a keyed report or a file](split-leaves-an-empty-update.md) |
| wrong | [A split makes a tablet forget fates early](split-makes-a-tablet-forget-fates-early.md) |
| wrong | [A position or marker that both sides of a split have heard comes again when it heals](split-repeats-an-event-that-both-sides-heard.md) |
| wrong | [A reading that both sides of a split had published came again when it healed](split-repeats-what-both-sides-had.md) |
| wrong | [In a split, the two posts' bridges both published a backlog](split-with-a-backlog-repeats-readings.md) |
| wrong | [Positions that a bridge had kept through an outage reached ATAK as fresh](stale-positions-sent-after-outage.md) |
| wrong | [A bridge that turned back to the old post for a moment published 92 markers twice](stale-survey-renames-what-the-spare-took.md) |
| wrong | [A spare takes over up to 10 s behind the time if the only packet that it heard in a term waited for the post's disk](stalled-first-packet-sets-a-spare-back.md) |
| wrong | [An update that waited for its mark set a stand-in's time back](stand-in-sets-the-time-back.md) |
| wrong | [After a quiet spell and a restart of the post, a stand-in dated its updates in the past](stand-in-turns-right-clocks-back.md) |
| wrong | [A stand-in's own acknowledgement is called confirmed, but the next post lacks it](stand-ins-confirmed-acknowledgement-is-saved-nowhere-else.md) |
| wrong | [`state` and `file get` answered from a post that had been replaced](state-and-get-answer-from-the-replaced-post.md) |
| wrong | [A tracker's next position replaces its alarm in the state, so a late tablet never gets the alarm](state-loses-a-trackers-alarm.md) |
| wrong | [Tablets' states stayed partial after a stick had mended the post](state-stays-partial-after-a-stick.md) |
| wrong | [The status called updates withheld that were already in the stream](status-calls-recovered-updates-withheld.md) |
| wrong | [An import hid that a post's folder was an earlier release's backup](stick-hides-an-earlier-releases-backup.md) |
| wrong | [A stick hid that a restored post's log was old](stick-hides-that-a-post-is-old.md) |
| wrong | [A bridge that ends in the middle of a change of topics repeats what comes while it is away](stop-in-a-change-doubles-readings.md) |
| wrong | [A stopped tablet forgets an order that it showed](stopped-tablet-forgets-an-order-that-it-showed.md) |
| wrong | [A `promote` that was stuck on a hung disk deposed a later one](stuck-promote-deposes-the-later-promotion.md) |
| wrong | [A reader of one subject stopped at a branch of which it had printed nothing](subject-reader-stops-at-a-branch-it-never-read.md) |
| wrong | [`subscribe` crossed a branch that it had printed and not saved](subscribe-crosses-a-branch-unknowingly.md) |
| wrong | [`subscribe` cut another program's lines from its output](subscribe-cuts-what-others-wrote.md) |
| wrong | [`subscribe` repeated lines on a FAT card after a reboot](subscribe-repeats-on-a-stick.md) |
| wrong | [A switch of topics can repeat readings if it is cut short, or they are equal](switch-that-is-cut-short-repeats.md) |
| wrong | [Nodes beside a replaced post said that they were current](tablet-beside-a-replaced-post-says-current.md) |
| wrong | [Tablets that `rsync -rc` has put back let a post's earlier card use numbers again](tablet-restored-by-checksum-clears-a-posts-first-card.md) |
| wrong | [A tablet that was catching up out of the post's reach called an old state exact](tablet-that-is-catching-up-calls-an-old-state-exact.md) |
| wrong | [A tablet that had never run was listed as having received an order](tablet-that-never-ran-is-listed-as-received.md) |
| wrong | [A tablet that had been off called unused numbers a branch](tablet-that-was-off-calls-unused-numbers-a-branch.md) |
| wrong | [Tablets that were put back from before the upgrade let a post's earlier card use numbers again](tablets-restored-from-before-the-upgrade-clear-a-posts-first-card.md) |
| wrong | [A takeover in a split repeats readings at a broker that allows only subscriptions](takeover-in-a-split-with-only-witnesses.md) |
| wrong | [A takeover in a switch repeats readings if the broker keeps no record](takeover-in-a-switch-with-no-record.md) |
| wrong | [A takeover behind a slow link to the broker repeated the backlog](takeover-on-a-slow-link-repeats-the-backlog.md) |
| wrong | [A reading that was on its way when the post was lost came twice](takeover-repeats-readings-in-flight.md) |
| wrong | [A spare's bridge repeated every reading that had passed a photo](takeover-repeats-readings.md) |
| wrong | [A takeover undoes a later minimum rate](takeover-undoes-a-later-minimum-rate.md) |
| wrong | [A team's message sounded once for each member](team-message-sounds-once-for-each-member.md) |
| wrong | [A revoked thief's alarm stays in ATAK once its node has forgotten his term](thiefs-alarm-stays-once-its-term-is-forgotten.md) |
| wrong | [A thief's order stayed "not confirmed" if the revocation came after the branch](thiefs-order-is-never-withdrawn.md) |
| wrong | [When three sides meet at once, a retry of an older value supersedes the newest](third-side-loses-to-a-retry.md) |
| wrong | [Making a topic urgent swapped its orders](topic-made-urgent-swaps-orders.md) |
| wrong | [A torn batch was counted as a stranded branch for good](torn-batch-is-stranded-for-good.md) |
| wrong | [A tracker that lost its fix vanished from ATAK](tracker-with-no-fix-vanishes-from-atak.md) |
| wrong | [A tracker's next position wiped its alarm](trackers-next-position-wipes-its-alarm.md) |
| wrong | [A replaced post's refusal renamed offers that the new post had taken](turn-back-to-old-post-doubles-events.md) |
| wrong | [Two `file get` commands on one path left it empty, and exited with 0](two-gets-leave-an-empty-file.md) |
| wrong | [A datagram that came over two interfaces was published twice](two-interfaces-double-multicast.md) |
| wrong | [Two maps with one state file lost features for good](two-maps-with-one-file-lose-features.md) |
| wrong | [Two bridges that named one broker differently took its session from each other](two-names-for-broker-two-bridges.md) |
| wrong | [`unanswered` named tablets that were back](unanswered-names-tablets-that-are-back.md) |
| wrong | [After a post was restored from an old disk, updates were marked as recovered with no branch](unanswered-tail-comes-back-as-recovered.md) |
| wrong | [A unit leaves the map and ATAK when it reports no fix under another subject](unit-with-no-fix-leaves-the-map.md) |
| wrong | [After an unjudged update, a third side's older value replaces the newest](unjudged-update-lets-a-third-side-undo-the-newest.md) |
| wrong | [A tablet that could not open files at its start went on without its acknowledgements](unopened-book-hides-acknowledgements.md) |
| wrong | [An SOS that could not be saved came after its sender's later reports](unsaved-sos-can-come-late.md) |
| wrong | [A thief's alarm stayed in ATAK if his term was only in doubt](unsure-revocation-leaves-a-thiefs-alarm.md) |
| wrong | [An unsure revocation had ATAK withdraw events that were already recovered](unsure-revocation-withdraws-recovered-events.md) |
| wrong | [A takeover repeats readings of whose offers the broker could not be told](untold-offers-come-twice.md) |
| wrong | [A session that had never been subscribed was given topics, and doubled their readings](unused-session-is-subscribed-and-doubles-readings.md) |
| wrong | [After an upgrade, a standing SOS is in ATAK's chat twice, and stays in the map's panel once it has ended](upgrade-repeats-an-sos-and-never-ends-it.md) |
| wrong | [After the upgrade, a tablet restates an old retry over a later SOS](upgrade-restates-an-old-retry-over-a-later-sos.md) |
| wrong | [A tablet that returns after the upgrade could make a branch owed that the third release had recovered](upgrade-revives-a-paid-debt.md) |
| wrong | [After an upgrade, an earlier acknowledgement of an SOS is confirmed but not listed](upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed.md) |
| wrong | [An upgraded bridge published saved readings that the spare had published already](upgraded-bridge-repeats-what-the-spare-published.md) |
| wrong | [An upgraded bridge that had never stood by repeated what a spare had published](upgraded-bridge-repeats-without-standing-by.md) |
| wrong | [After an upgrade, `publish --follow` published last month's archive](upgraded-follow-publishes-the-archive.md) |
| wrong | [With no `--key`, a `publish --follow` that is killed and upgraded during a split repeats its last lines](upgraded-follow-repeats-a-branchs-lines.md) |
| wrong | [An upgraded post can use numbers again on the word of an emptied spare](upgraded-post-trusts-an-emptied-spare.md) |
| wrong | [A change of topics behind an urgent backlog published messages twice](urgent-backlog-doubles-a-changed-topic.md) |
| wrong | [A long backlog of urgent reports loses its order](urgent-backlog-loses-its-order.md) |
| wrong | [An order in JSON with a `topic` was shown as a photo](urgent-json-with-topic-shown-as-photo.md) |
| wrong | [An order with one Latin-1 accent was shown as a photo](urgent-latin1-shown-as-photo.md) |
| wrong | [An urgent removal read just like the call that it closed](urgent-removal-reads-as-new-call.md) |
| wrong | [A position that had waited outranked a later urgent one, which was then published again](waiting-position-outranks-a-later-sos.md) |
| wrong | [A spare that wakes with two of the panel strands the site](waking-spare-strands-the-site.md) |
| wrong | [The simulator stopped as a tablet walked into reach](walker-is-blamed-as-it-comes-back.md) |
| wrong | [A warning said that no tablet had what one in reach did](warning-says-nobody-has-what-a-tablet-in-reach-has.md) |
| wrong | [`state` and `file get` answered from a tablet that was cut off, beside one that was not](watcher-stays-at-a-node-that-is-cut-off.md) |
| wrong | [Crashing waypoint 003 crashed 004](waypoint-number-crashes-another-node.md) |
| wrong | [A W in a heading was dropped, and the site moved 360 km](west-in-a-heading-is-read-as-east.md) |
| wrong | [An MQTT bridge whose topic was widened published again what waited in a session that it had left](widened-topic-repeats-a-left-sessions-readings.md) |
| wrong | [Widening a topic behind a backlog published its messages twice](wider-urgent-topic-doubles-orders.md) |
| wrong | [ATAK keeps a thief's picture if no node in reach knows his term](wiped-node-leaves-a-thiefs-alarm.md) |
| wrong | [An old post that is wiped during a rescue leaves a false warning for good](wiped-old-post-leaves-a-warning-for-good.md) |
| wrong | [The worst lag left out the tablet that was furthest behind](worst-lag-leaves-out-the-slowest.md) |
| wrong | [A boat that reports to the post was taken for it](wrong-place-is-taken-for-the-post.md) |
| wrong | [A packet was mended wrongly, and delivered](wrongly-mended-packet-is-delivered.md) |
| wrong | [Longitude first in one cell was read as latitude](x-y-in-one-column-is-swapped.md) |
| crash | [A node could not start on the address that it had just closed](K41.md) |
| crash | [A node with 512 readers made `cot-out` and the map exit](busy-node-makes-cot-out-exit.md) |
| crash | [A file that could not be opened stopped every start](damaged-inode-stops-the-start.md) |
| crash | [Everyday log handling stopped `publish --follow`, or made it repeat lines](follow-is-refused-once-the-oldest-file-goes.md) |
| crash | [Long-running commands ended at a node that had yet to find its role, or when nobody read their log](restored-post-ends-a-patient-publisher.md) |
| crash | [One message of 250 MB ended the bridge at every start](video-on-a-topic-stops-the-bridge-for-good.md) |
| crash | [A zeroed first sector stopped the map at every start](zeroed-state-file-stops-map.md) |
| hang | [A program that reads a long missing history can freeze the same tablet's map](K30.md) |
| hang | [An emergency waited behind its unit's withheld position for as long as an overload lasted](alert-waits-behind-a-withheld-position.md) |
| hang | [An alert that was offered to a lost post waited for good at one that lacks old history](alert-waits-for-good-at-a-new-post.md) |
| hang | [Both MQTT bridges stood by after a split had healed](both-bridges-stand-by-after-a-split.md) |
| hang | [A burst of photos jammed two slow witnesses for good](burst-of-photos-jams-slow-witnesses-for-good.md) |
| hang | [Bursts held up all that only the second `cot-in` had heard](bursts-hold-second-bridges-markers.md) |
| hang | [A post that was killed under full load waited for `promote`](busy-post-takes-its-own-log-for-a-backup.md) |
| hang | [A change of topics behind a backlog held up or doubled orders](change-behind-a-backlog-holds-up-orders.md) |
| hang | [After a `chmod` of its folder, a post waits for a spare that the site does not have](chmod-makes-a-post-wait-for-no-spare.md) |
| hang | [After a chmod, a post on a card with no times of birth takes its folder for a copy](chmod-makes-the-post-a-copy.md) |
| hang | [A time of day past 2157 made the node's own clock leap](clock-in-2165-stops-a-tablet.md) |
| hang | [`cot-in` published no positions behind nginx, and said nothing](cot-in-sends-no-positions-behind-nginx.md) |
| hang | [A cursor from a lost side of a split waited for ever, with no word](cursor-from-a-vanished-term-waits-for-ever.md) |
| hang | [A damaged stick left a whole post in doubt](damaged-stick-leaves-a-post-in-doubt.md) |
| hang | [A tablet with a dead card stopped delivering, and starved its neighbour](dead-card-after-a-restart-stops-delivery.md) |
| hang | [A read of old updates on a dead card froze the node](dead-card-freezes-the-node.md) |
| hang | [An idle post with an empty, partial state wrote pages for ever](empty-partial-state-fills-every-disk.md) |
| hang | [An empty term kept dismissed updates from being republished](empty-term-keeps-dismissed-updates-out.md) |
| hang | [A service that waits for its keys spoils a site's first start](enabled-service-spoils-the-first-start.md) |
| hang | [A post whose reads had failed for a while doubted its log for good](failed-reads-leave-a-post-in-doubt.md) |
| hang | [A reader of the state waited for ever for packets that had come](fetched-packets-never-proved.md) |
| hang | [A file that was changed in many places took minutes to read](file-changed-in-place-takes-minutes-to-read.md) |
| hang | [A file froze the state of a slow tablet](file-freezes-the-state-of-a-slow-tablet.md) |
| hang | [`file get` waited for ever at a frozen post](file-get-never-turns-from-a-frozen-post.md) |
| hang | [A post that was over a second away was taken for dead](follow-never-starts-over-a-satellite.md) |
| hang | [A member that served forged history could keep a tablet from an honest holder that was further away](forger-hides-a-further-holder.md) |
| hang | [`file get` left a node that had the file for one that was far behind](get-leaves-the-node-that-has-the-file.md) |
| hang | [If the panel dies during a hand-back, nothing is accepted until it or everybody answers](hand-back-waits-for-a-dead-panel.md) |
| hang | [An offer in a hole held up its lane for good](hole-stops-bridge-for-good.md) |
| hang | [A node with `--http` would not start out of range](http-out-of-range-stops-the-node.md) |
| hang | [Publishing a huge branch of short updates again holds up the post](huge-branch-holds-up-the-post.md) |
| hang | [A card that hung froze its relay](hung-card-freezes-a-relay-after-a-minute.md) |
| hang | [A hung card keeps saved reports on the tablet](hung-card-keeps-saved-reports-on-the-tablet.md) |
| hang | [A tablet whose disk had hung stood still when a split healed](hung-disk-freezes-a-holder.md) |
| hang | [After a kill at a notice, `subscribe` went back only with the next update](idle-stream-holds-back-the-owed-notice.md) |
| hang | [A revocation that came on a stick stopped an honest post](import-of-a-revocation-stops-the-post.md) |
| hang | [A publisher was answered `unknown` for good, after the post had dropped its unaccepted tail](index-remembers-a-dropped-update.md) |
| hang | [An install that failed spent the site's first start](install-without-sudo-spends-the-first-start.md) |
| hang | [A note that only a neighbour had holds up its boat's reports at a post that lacks history](kept-note-holds-up-a-boats-positions.md) |
| hang | [A report with no key waits for the post's lost history](keyless-report-waits-for-lost-history.md) |
| hang | [A card that was mounted late would keep the node from starting](late-card-keeps-the-service-off.md) |
| hang | [A slow tablet that came just after a burst held the post to one update a second](late-tablet-after-a-burst-stalls-the-post.md) |
| hang | [Nodes that listened on a card's second address never linked](listen-on-a-second-address-never-links.md) |
| hang | [A tablet with a round trip of 1.2 s never linked](long-round-trip-never-links.md) |
| hang | [A restarted post accepted nothing until `promote` if a packet of its last block was lost on every disk](lost-packet-in-the-last-block-stops-the-post.md) |
| hang | [A lost part of a recovered file is awaited for ever](lost-part-of-a-recovered-file-is-awaited-for-ever.md) |
| hang | [An MQTT bridge that merged two sessions with a topic in common said `subscribed`, and left a topic unpublished](merge-into-a-left-session-stops-its-topics.md) |
| hang | [A topic that was made urgent waited eight times as long as its backlog](moved-alarm-waits-long-after-its-backlog.md) |
| hang | [A post took its own old ballots for a rival](much-restarted-post-is-fenced-by-itself.md) |
| hang | [A new site's post took its log for lost while its files failed to open](new-site-takes-its-log-for-lost.md) |
| hang | [Eight or nine photos held up every order](nine-photos-hold-up-an-order.md) |
| hang | [`file put` gave up at a working post, and never at one that was cut off](ninth-put-gives-up.md) |
| hang | [A post whose card kept failing to read held on to its role, and the site all but stopped](no-takeover-from-a-post-that-cannot-read.md) |
| hang | [A disk with no room for both copies of a branch stayed full for good](old-post-never-clears-its-branch.md) |
| hang | [One bad packet at the post holds back a branch's orders until every tablet has answered](one-bad-packet-keeps-a-branchs-orders-out.md) |
| hang | [One old packet that was lost on every disk ended all takeovers](one-lost-packet-ends-all-takeovers.md) |
| hang | [One unfinished photo kept every later block of a branch](one-unproven-update-keeps-a-whole-branch.md) |
| hang | [A crew that heard deaf peers never bid for a place in the site](one-way-peers-keep-a-crew-out.md) |
| hang | [A tablet with another subnet and a gateway never linked](other-subnet-with-a-gateway-never-links.md) |
| hang | [A page from beyond a gap kept a cut-off node from giving any exact state](page-beyond-a-gap-withholds-the-state.md) |
| hang | [A photo stopped the readers of a tablet whose card kept failing to read](photo-stops-the-readers-of-a-flaky-card.md) |
| hang | [The post did not say that full tablets were waiting for a dead one](post-does-not-name-the-dead-tablet.md) |
| hang | [A post that restarted and soon died was never replaced, if an old packet was lost everywhere](post-that-restarts-and-dies-over-a-hole-is-never-replaced.md) |
| hang | [A post waits for good for a stand-in that has been revoked](post-waits-for-a-revoked-stand-in.md) |
| hang | [A post with a dead disk said that it was accepting](post-with-a-dead-disk-says-accepting.md) |
| hang | [A report in doubt holds up every later SOS](post-without-old-history-holds-up-every-sos-of-a-boat.md) |
| hang | [`promote` was silent for four minutes on a hung disk](promote-ignores-its-wait-on-a-hung-disk.md) |
| hang | [`publish` delivered nothing through nginx](publish-never-works-behind-nginx.md) |
| hang | [A burst stalled for a minute behind nginx with its buffering off](publish-stalls-behind-unbuffered-nginx.md) |
| hang | [After a failover, a reused key was answered `unknown` for good](publisher-gets-unknown-for-good.md) |
| hang | [A publisher stayed with a stand-in that could not accept, though the post could](publisher-sticks-to-a-stand-in-that-cannot-accept.md) |
| hang | [Behind nginx, a large put was tried again for ever](put-never-ends-behind-nginx-on-a-slow-line.md) |
| hang | [A spare that joined a quiet site takes its own folder for a copy at its next start](quiet-spare-is-taken-for-a-copy.md) |
| hang | [A raced test of files now and then outlasted its minute](raced-put-outlasts-its-minute.md) |
| hang | [While its disk failed reads, the post answered nothing for half a minute at a time](read-errors-hold-the-posts-loop.md) |
| hang | [A card that hangs in a read, before any write has hung for 2 s, stops its node](read-that-hangs-first-stops-a-node.md) |
| hang | [One reader froze a node whose disk was slow to fail its reads](reader-holds-the-loop-on-a-failing-disk.md) |
| hang | [A reader of shed history took the live run back, which stopped the post and starved other readers](reader-of-shed-history-stops-the-post.md) |
| hang | [A reader could wait with no word at a hole whose nearest holder lacked digests](reader-waits-beside-a-bad-holder.md) |
| hang | [A recovered branch kept its room on the disk for good](recovered-branch-never-frees-its-room.md) |
| hang | [A recovered file is never readable](recovered-file-is-never-readable.md) |
| hang | [Recovered reports hold up an outbox for minutes](recovered-reports-hold-up-an-outbox-for-minutes.md) |
| hang | [Tablets on exFAT cards took themselves for restored copies after each restart](remounted-exfat-tablets-pass-for-copies.md) |
| hang | [Removing a topic behind a backlog held up all orders](removed-topic-holds-up-orders.md) |
| hang | [One missed repeat held up all that only the second `cot-in` had heard](repeated-event-holds-second-bridges-markers.md) |
| hang | [`republish` filled the post's disk for good](republish-fills-the-post-for-good.md) |
| hang | [A term that only rescues a branch deposes a quiet post, and stops the site](rescue-deposes-a-quiet-post-and-stops-the-site.md) |
| hang | [A rescue whose holder had come and gone twice never went on](rescue-is-given-up-at-once.md) |
| hang | [After a restart, full disks waited for a tablet that had too little room](restart-doubles-an-absent-tablets-room.md) |
| hang | [A restarted `cot-in` sent no alert for as long as an overload lasted](restarted-cot-in-holds-every-alert.md) |
| hang | [A spare that was away never relieves a post that has restarted with a failing disk](restarted-failing-post-is-never-relieved.md) |
| hang | [A spare that has just restarted is not briefed for 4 s, and cannot take over](restarted-spare-is-briefed-late.md) |
| hang | [A restarted spare never took over beyond a hole that the post had too](restarted-spare-with-an-old-hole-never-takes-over.md) |
| hang | [A spare that returns never relieves a post whose disk is failing](returning-spare-never-relieves-a-failing-post.md) |
| hang | [A revoked tablet's false answer kept a post with a whole log waiting](revoked-liar-keeps-the-post-waiting.md) |
| hang | [A revoked tablet in reach made a node refuse honest ones for minutes](revoked-tablet-keeps-others-out.md) |
| hang | [A post doubts its whole log after the spare that outbid it is revoked](revoking-a-bidder-does-not-end-the-wait.md) |
| hang | [A second branch kept a small tablet full for good](second-branch-wedges-a-small-tablet.md) |
| hang | [A second power cut over a hole in the last block stopped the site](second-power-cut-over-a-hole-stops-the-site.md) |
| hang | [A record that failed to read at two starts kept a post waiting](second-unread-start-keeps-a-post-waiting.md) |
| hang | [No service started on a full or read-only card](service-never-starts-on-a-bad-card.md) |
| hang | [A file that was set aside for its read errors froze the node](set-aside-file-freezes-the-node.md) |
| hang | [A post with a slow disk and many waiting reports stalled for minutes](slow-post-stalls-under-reports.md) |
| hang | [Reads that failed slowly still held the post for 26 s at a time](slow-read-errors-still-hold-the-posts-loop.md) |
| hang | [The state was never exact on a tablet whose links were much slower than the stream](slow-tablet-never-has-a-state.md) |
| hang | [A far tablet on a thin line stopped the witnesses beside the post](slow-tablet-stops-the-post-under-min-rate.md) |
| hang | [Nine nodes on a channel of 1 Mbit/s got half of their share, over 10 s late](slow-wifi-jams-the-site.md) |
| hang | [A small file never comes back to a fairly full post](small-file-never-comes-back-to-a-fairly-full-post.md) |
| hang | [An SOS waits for minutes behind its tablet's backlog of short urgent reports](sos-waits-behind-short-urgent-reports.md) |
| hang | [A spare that was not ready to take over gave no reason](spare-gives-no-reason-for-not-being-ready.md) |
| hang | [A spare passed over a roster that it could not read, in silence](spare-ignores-a-roster-installed-with-sudo.md) |
| hang | [A spare shows the panel and `takeover` before it could take over](spare-looks-ready-before-it-is.md) |
| hang | [A spare could keep a post from resuming beyond a hole in its last block](spare-stops-a-post-resuming-over-a-hole.md) |
| hang | [A spare with a dead card stopped a post that had lost its panel](spare-with-a-dead-card-stops-the-post.md) |
| hang | [A spare whose card failed a few reads said that it was ready, and never took over](spare-with-a-few-failing-reads-never-takes-over.md) |
| hang | [A stand-in ignores the roster that was copied to it](stand-in-ignores-late-tablets.md) |
| hang | [A restarted tablet gave no exact state while the post's disk failed](state-waits-for-a-failing-post.md) |
| hang | [A refusal did not reach a client that was still sending](stream-refusal-never-comes.md) |
| hang | [Clients that read no answers kept their memory for good](stuck-streams-shut-out-photos.md) |
| hang | [A subscriber stayed at a spare that was cut off, beside a working post](subscribe-never-returns-to-the-first-node.md) |
| hang | [On a slow card, `subscribe` took the node for frozen and asked again for ever](subscribe-never-starts-on-a-slow-card.md) |
| hang | [A reader never turned from a proxy whose node was down](subscribe-never-turns-to-the-spare.md) |
| hang | [A subscriber waited for ever behind a tunnel whose far end had died](subscriber-ignores-a-silent-tunnel.md) |
| hang | [A subscriber stayed at a node that did not know its term](subscriber-sticks-at-an-unknown-term.md) |
| hang | [A reader with two nodes never connected over a round trip of 2.2 s](subscriber-with-two-nodes-never-starts-on-a-long-line.md) |
| hang | [One line to a team held up an SOS for minutes](team-message-holds-up-an-sos.md) |
| hang | [Making a topic urgent held up all orders while gauges kept sending](topic-made-urgent-holds-up-all-orders.md) |
| hang | [The unfinished photos of past splits filled a tablet](unfinished-photos-of-past-splits-fill-a-tablet.md) |
| hang | [A takeover that is cut short leaves both the post and the spare waiting](unfinished-takeover-stops-post-and-spare.md) |
| hang | [A post that could not read `ledger.state` at its start waited for every tablet, though its disk recovered](unread-record-keeps-a-post-waiting.md) |
| hang | [An index file that could not be opened stopped the post for good](unreadable-index-file-stops-the-post.md) |
| hang | [An upgraded site that ran only on late tablets waited for one of the first, or for `promote`](upgrade-disowns-late-tablets.md) |
| hang | [A disk that is very slow to fail its reads holds its node for tens of seconds](very-slow-read-errors-hold-the-loop.md) |
| hang | [A waiting file holds back a branch](waiting-file-holds-back-a-branch.md) |
| promise | [The manual promised that readings outlive the post's disk, with the broker on that disk](K12.md) |
| promise | [A forger whose ban had ended was trusted at once](K25.md) |
| promise | [A tablet or reader that needed shed history got under a quarter of its due](K28.md) |
| promise | [Nodes can settle on links that carry half of what others would](K29.md) |
| promise | [The campaign set aside trials in which shed history was lost](K37.md) |
| promise | [The campaign drew no promotion beside a theft](K39-thefts.md) |
| promise | [Four checks had been loosened or were confused](K42.md) |
| promise | [The manual said that a damaged witness goes on giving receipts](K6.md) |
| promise | [A revoked tablet's row left the page when the post restarted](P10-revoked-row.md) |
| promise | [An empty search counted no tablets, and a wrong token showed raw JSON](P10.md) |
| promise | [The map zoomed out to the world for a site across 180 degrees](P11.md) |
| promise | [The manual gave two meanings each to three fields](X14.md) |
| promise | [The changelog said that bridges lose and repeat nothing, and the manual listed how they did](X5.md) |
| promise | [Two pages disagreed on whom a starting post waits for](X8.md) |
| promise | [A passing dip brings feeders back, on radios that they waste](a-dip-brings-feeders-back.md) |
| promise | [A promoted post's name came and went with its link](a-link-to-the-post-is-logged-as-a-new-term.md) |
| promise | [A tablet that was off for seconds stalls its whole crowd](a-returning-tablet-stalls-its-crowd.md) |
| promise | [Urgent updates and one long value had the post write pages for ever](alerts-and-a-long-value-make-the-post-write-for-ever.md) |
| promise | [A late tablet fetched a whole map to read an amended plan](amended-plan-makes-a-late-tablet-fetch-a-whole-map.md) |
| promise | [The audit killed a post before its index was saved, and expected it to know its keys](audit-killed-a-post-before-its-index-was-saved.md) |
| promise | [The audit's faults never met a takeover, and the recorded check cut no power](audit-never-met-a-takeover.md) |
| promise | [The audit judged a reader's gain by two looks, between which history comes in lumps](audit-took-a-lump-for-a-readers-rate.md) |
| promise | [The audit took the first update's real wait for a false one](audit-took-the-first-updates-wait-for-a-false-one.md) |
| promise | [An emptied tablet on a slow link still has a backlog after a minute](backlog-outlasts-a-minute.md) |
| promise | [Three backlogs of short lines shut out every photo](backlogs-shut-out-photos.md) |
| promise | [A post that was restored from an earlier release's backup used numbers again](backup-from-before-the-upgrade-uses-numbers-again.md) |
| promise | [Empty, repeated and unknown parameters were ignored](bad-parameters-are-ignored.md) |
| promise | [A base map whose tiles were gzipped twice was blank, with no word](base-map-that-is-packed-twice-is-blank.md) |
| promise | [A tablet that crossed a split made the earlier promotion stand](boat-makes-the-earlier-promotion-stand.md) |
| promise | [The checker took a branch out of reach for a backlog](branch-out-of-reach-counts-as-a-backlog.md) |
| promise | [A bridge stayed away from its broker while its post was cut off](bridge-stays-away-while-the-mesh-is-down.md) |
| promise | [A tablet that catches up on a slow shared channel takes the others' share](catching-up-crowds-a-slow-channel.md) |
| promise | [Beside a tablet with a live reader and a long gap, the site sinks to 70% of its cut](ceilings-lower-each-other-on-links-that-thin.md) |
| promise | [A browser was allowed to keep the map's answers](changes-may-be-cached.md) |
| promise | [The checker asked for a state and a report that no disk in reach still had](checker-asks-for-what-a-disk-has-lost.md) |
| promise | [The checker blames tablets for updates that no disk in reach has](checker-counts-on-a-removed-file.md) |
| promise | [The checker let a delivered report vanish after any takeover, and excused much else](checker-let-a-delivered-report-vanish.md) |
| promise | [The checker missed the death of a box that was back at once](checker-misses-a-box-that-is-back-at-once.md) |
| promise | [The clients could not send a photo over a slow line](clients-cannot-send-a-photo-over-a-slow-line.md) |
| promise | [Clocks that drifted apart read as a queue that never drained](clock-drift-stops-the-site.md) |
| promise | [A cluster's post refuses a publisher on another machine](cluster-publisher-is-refused-on-another-machine.md) |
| promise | [A converted base map was blank](converted-base-map-is-blank.md) |
| promise | [After a restart, cot-out never said that an SOS had arrived](crew-is-never-told-that-its-sos-arrived.md) |
| promise | [A crew's vehicle or bullseye reached no other ATAK](crews-vehicle-reaches-no-other-atak.md) |
| promise | [A crowd that is behind all together counts on air that nobody will free](crowd-counts-on-air-that-nobody-frees.md) |
| promise | [A crowd with no group frames is held to its slowest way in](crowd-is-fed-by-its-slow-way-in.md) |
| promise | [A crowd that had begun to overhear was held for 13 s to a pace that copies had set](crowd-is-held-to-what-copies-carried.md) |
| promise | [A crowd never takes a faster way in](crowd-never-takes-a-faster-way-in.md) |
| promise | [After forged group frames and the post's death, a tablet may never get the last updates that its crowd holds](crowd-stays-apart-after-a-poser.md) |
| promise | [A hundred tablets on one Wi-Fi stop the whole site](crowd-stops-the-site.md) |
| promise | [Ctrl-C on one `republish` cut another's copy short](ctrl-c-cuts-another-republish-short.md) |
| promise | [Ctrl-C skipped the check, and enrolled the tablet](ctrl-c-enrols-the-tablet-anyway.md) |
| promise | [History that was out of reach hid the history that the node held](cut-off-map-ignores-own-node.md) |
| promise | [A post with a damaged log can wait for every tablet](damaged-post-waits-for-every-tablet.md) |
| promise | [An import from a stick with holes filled a small tablet's disk](damaged-stick-fills-a-small-tablet.md) |
| promise | [A far node that dies as it bids stops the site for 18 s](dead-bidder-stops-the-site.md) |
| promise | [A tablet with a dead card slowed the post past the minute](dead-card-dates-the-change-late.md) |
| promise | [A deleted log folder was never made again](deleted-log-folder-is-never-made-again.md) |
| promise | [Many orders a second can make a tablet miss `admission` or `delay`](dense-orders-make-a-tablet-late.md) |
| promise | [A thief's dismissed updates filled a tablet for good](dismissed-updates-fill-a-tablet-for-good.md) |
| promise | [A `.local` name was never found](dot-local-name-is-never-found.md) |
| promise | [After a hand-back, `cot-in` publishes one routine event in 40 s](dropped-offer-holds-up-cot-in.md) |
| promise | [A greeting in a node's first moment made a path that was bound to no card](early-greeting-makes-a-path-with-no-card.md) |
| promise | [A report's pieces starved where many ways met](early-pieces-starved.md) |
| promise | [A node that listed no files cost the tablet its base map](emptied-node-costs-the-base-map.md) |
| promise | [The test of endurance takes noise for a drift](endurance-takes-noise-for-drift.md) |
| promise | [Three kinds of event were served in a form that ATAK drops](events-that-atak-rejects.md) |
| promise | [A tablet with an exFAT card fetched and shed one segment for ever](exfat-card-fetches-and-sheds-in-a-circle.md) |
| promise | [An export of a running node blamed signatures for a branch that had moved](export-blames-signatures-for-a-branch-that-moved.md) |
| promise | [A damaged copy of a recovered branch spoilt a stick for good](export-never-mends-a-stick.md) |
| promise | [A node that held only a branch had "nothing to export"](export-refuses-a-node-that-holds-only-a-branch.md) |
| promise | [Links that fade made the post plan for ever less](fades-are-taken-for-a-shortfall.md) |
| promise | [A relay whose card failed its syncs would not start](failing-syncs-keep-a-relay-from-starting.md) |
| promise | [When a far cut fell to a twentieth, the tablets beyond it could stay a minute late](fallen-cut-leaves-too-much.md) |
| promise | [A false mark on a stick pushed out the true one](false-mark-pushes-the-true-one-off-a-stick.md) |
| promise | [A far tablet that dies as the stream slows is shown as Silent late](far-dead-tablet-is-silent-late.md) |
| promise | [A tablet far from the post never got leave to shed](far-tablet-never-gets-leave-to-shed.md) |
| promise | [A site can stay at 40 after its shaped links have risen to 400](faster-links-stay-slow.md) |
| promise | [A replaced post never logged the end of its warnings](fenced-post-never-logs-the-end-of-a-warning.md) |
| promise | [A tablet kept a gap for good beside neighbours that had it](fetched-end-of-a-block-is-never-taken.md) |
| promise | [On a busy disk, a box spends the start of its run on making its records](first-records-use-up-a-short-run.md) |
| promise | [A request that was sent once was called a repeat](first-request-called-a-repeat.md) |
| promise | [One flipped bit kept the rest of a block off a stick](flipped-bit-costs-a-block-on-a-stick.md) |
| promise | [`publish --follow` cannot be run again on a log whose counts rise with time](follow-with-rising-counts-cannot-run-again.md) |
| promise | [A frozen ATAK stayed connected, and then read minutes of old positions](frozen-atak-is-not-dropped.md) |
| promise | [A full memory card takes few SOS](full-memory-card-takes-few-sos.md) |
| promise | [A post with no link to spare was said to be out of reach](full-post-is-called-out-of-reach.md) |
| promise | [A half-full map refused its first feature with no id](half-full-map-refuses-feature-without-id.md) |
| promise | [Leaving the Wi-Fi for mobile data lost the link](handover-to-mobile-loses-the-link.md) |
| promise | [A dropped terminal ended `publish` without its key](hang-up-ends-publish-without-its-key.md) |
| promise | [On a shared channel, history came at two packets a second while the stream was slow](history-crawls-beside-a-slow-stream.md) |
| promise | [Twenty readers of history made a live reader 10 s late](history-readers-stall-others.md) |
| promise | [A hole stayed for minutes with its holder in reach](hole-stays-with-a-holder-in-reach.md) |
| promise | [The test of a hole could leave a good copy of its packet](hole-test-left-a-good-copy.md) |
| promise | [`identity.key` gained a field and kept its format number](identity-key-changed-with-no-new-number.md) |
| promise | [`subscribe --json` held back a notice until the next update](idle-stream-holds-back-subscribes-notice.md) |
| promise | [The manual said that a stick ends a post's wait for a tablet](import-does-not-end-the-wait-for-promote.md) |
| promise | [An interrupted copy of a base map blocked the next](interrupted-copy-of-a-base-map-blocks-the-next.md) |
| promise | [A tablet that joins just after a burst can take over 20 s to have the exact state](joining-after-a-burst-is-slow.md) |
| promise | [An SOS that a neighbour brings waits 30 s at the post if its tablet had restarted](kept-sos-waits-30-s-if-its-tablet-had-restarted.md) |
| promise | [A search moves a reader's fast lane to a link that the stream fills](lane-is-moved-to-a-full-link.md) |
| promise | [A tablet fetches history over its slow link while its neighbour already has it](lane-to-a-tablet-that-catches-up-runs-dry.md) |
| promise | [After a restart, `--dismiss` did not say that it was too late](late-dismiss-succeeds-after-a-restart.md) |
| promise | [A late map sat through old photos before it showed the present](late-map-behind-photos-shows-old-picture.md) |
| promise | [On a busy machine, a link takes its own queue for a shared channel](late-peer-looks-like-a-shared-channel.md) |
| promise | [A late search overfills a channel with a deep queue](late-search-overfills-a-channel.md) |
| promise | [Every event of a unit with a Latin-1 name was left out](latin1-event-dropped.md) |
| promise | [Under overload, one tablet's return can all but stop a site with fast links for 50 s](leap-of-the-pace-stops-the-site-for-a-returning-tablet.md) |
| promise | [`--listen` did not keep a node off the satellite](listen-does-not-keep-off-the-satellite.md) |
| promise | [A node with `--listen` would not start out of range](listen-out-of-range-stops-the-node.md) |
| promise | [A reader of history froze the live reader on a link that had room for both](live-reader-freezes-on-a-link-with-room.md) |
| promise | [A live reader was forgotten after three seconds of giving way](live-reader-is-forgotten-after-three-seconds.md) |
| promise | [The test of the log wanted a seventh change of state, which the log holds back](log-test-outran-the-logs-limit.md) |
| promise | [A lone spare that renumbers a branch strands the whole site's stream](lone-spare-strands-the-site.md) |
| promise | [Flat out, the example levee of 800 misses `delay`](long-levee-is-late.md) |
| promise | [A long order's acknowledgement did not count for its retry](long-order-acknowledged-at-one-place.md) |
| promise | [A post that dies as it takes its role back costs its stand-in the role](lost-hand-back-counts-as-needless.md) |
| promise | [With no signal strength, a site with many equal cuts keeps poor links](many-equal-cuts-are-not-widened.md) |
| promise | [The map did not start with a state file of 512 MiB](map-does-not-start-with-a-huge-file.md) |
| promise | [Behind a link slower than `--min-rate`, a live reader leaves a reader of history next to nothing](map-starves-a-slow-tablets-reader.md) |
| promise | [A test of the map waited for a count that does not last](map-test-awaited-a-passing-count.md) |
| promise | [One damaged packet kept a tablet in trouble until it restarted](mended-damage-is-trouble-for-good.md) |
| promise | [After the manual's remedy, neither key stick could enrol](mending-doubled-numbers-locks-out-both-key-copies.md) |
| promise | [The metrics lacked figures of the status](metrics-lack-figures-of-the-status.md) |
| promise | [A chat message with a short life never reached a tablet that was away](missed-chat-never-shown.md) |
| promise | [The model of authority and the code differ on an adoption that no heir has repeated](model-and-code-differ-on-an-unrepeated-adoption.md) |
| promise | [A tablet falls far behind where its neighbours keep under a second of the stream](neighbours-shed-what-a-tablet-still-needs.md) |
| promise | [A new base map blanked a slow tablet that had all of the old one](new-base-map-blanks-a-slow-tablet.md) |
| promise | [A new tablet needs all history after a split](new-tablet-needs-all-history-after-a-split.md) |
| promise | [A ninth publisher starved beside eight cameras](ninth-publisher-starves.md) |
| promise | [After churn, noise in the signal counted as a change for minutes](noise-keeps-a-site-changing.md) |
| promise | [The old post ends a patient publisher](old-post-ends-a-patient-publisher.md) |
| promise | [An old post misses `delay` while it catches up after a long split](old-post-is-late-after-a-long-split.md) |
| promise | [An older release's `site add` turns reports off](older-site-add-turns-reports-off.md) |
| promise | [One empty file made a whole stick unreadable](one-cut-file-makes-a-whole-stick-unreadable.md) |
| promise | [One reader of old photos on a slow card held up orders for 11 s](one-history-reader-stalls-orders.md) |
| promise | [One unreadable report refuses an SOS at every start](one-unreadable-report-refuses-an-sos-at-every-start.md) |
| promise | [The only post could be revoked once any tablet's folder had been moved](only-post-is-revoked-if-a-tablets-folder-was-moved.md) |
| promise | [The one spare could not be revoked once the post's folder had been moved](only-spare-cannot-be-revoked.md) |
| promise | [An ATAK that was slow to give its position could not acknowledge](order-cannot-be-acknowledged-after-a-slow-hello.md) |
| promise | [An order never reached a busy post when spares were named](order-never-goes-when-spares-are-named.md) |
| promise | [Orders waited up to 17 s behind a photo on a shaped link](order-waits-behind-a-photo.md) |
| promise | [An order's cursor is refused after a split](orders-cursor-is-refused-after-a-split.md) |
| promise | [Other crews' alarms use up the room for an SOS](others-alarms-use-up-the-room-for-an-sos.md) |
| promise | [An outbox crawls after the post was blocked](outbox-crawls-after-the-post-was-blocked.md) |
| promise | [Overlapping topics were widened into one that the broker refused](overlapping-topics-refused-by-broker.md) |
| promise | [Tablets with a radio of 2 Mbit/s each and a deep queue are late under full load](own-radios-of-2-mbit-are-late.md) |
| promise | [After a burst, the post can hold its pace far under the cut for 5 s](pace-falls-after-a-burst.md) |
| promise | [A current tablet fetches pages ahead of the stream that is bringing them](pages-hold-up-the-stream-that-brings-them.md) |
| promise | [A read error of a moment became a hole until the next restart](passing-read-error-becomes-a-hole.md) |
| promise | [A tablet's own photos took four times its quota](photos-overrun-the-quota.md) |
| promise | [Six ordinary exports were refused whole](plan-refuses-ordinary-exports.md) |
| promise | [The plan's own metres were refused as degrees](plan-saves-a-scenario-that-is-refused.md) |
| promise | [A post of over 8,000 tablets took 30 s to start](poll-drops-answers-past-8000-members.md) |
| promise | [After a catch-up, the post takes ten seconds to regain its rate](post-crawls-after-a-catch-up.md) |
| promise | [The post took ten seconds to regain its pace after a tablet had caught up](post-crawls-after-a-tablet-has-caught-up.md) |
| promise | [A post that overhears another speaker admits 5 packets a second for good](post-in-a-crowd-stalls-for-good.md) |
| promise | [`promote` did nothing at a post that was accepting](promote-at-an-accepting-post-is-dropped.md) |
| promise | [A working post that is promoted is fenced by a spare that has been switched off](promoted-working-post-is-fenced-by-a-stopped-spare.md) |
| promise | [A promotion was confirmed before it was saved](promotion-is-confirmed-before-it-is-saved.md) |
| promise | [A publisher is refused for good by the first post](publisher-is-refused-for-good-by-the-first-post.md) |
| promise | [A quiet gauge got a sixth of its readings through beside sixty busy publishers](quiet-gauge-starves-among-many-publishers.md) |
| promise | [A window that a backlog had opened let a later burst past the turn-taking](quiet-gauge-waits-behind-busy-one.md) |
| promise | [A tablet stayed over its quota after a split](quota-is-exceeded-after-a-split.md) |
| promise | [Each search for the cut leaves a crowd's deaf tablet seconds behind](quotas-hold-up-a-deaf-tablets-oldest-block.md) |
| promise | [Racing requests leave updates out for good](racing-requests-leave-updates-out-for-good.md) |
| promise | [A read error at a start made a tablet forget how much was accepted](read-error-at-start-forgets-the-delivered-prefix.md) |
| promise | [On a tablet with a quota and a live reader, a reader of history can fall behind for good](reader-beside-a-map-never-catches-up.md) |
| promise | [A reader of the whole history delays a new tablet's exact state](reader-of-history-holds-up-the-state.md) |
| promise | [Reading old orders made a tablet forget its newest](reading-history-makes-a-tablet-forget-its-newest-order.md) |
| promise | [A rebuilt post opened a second term 1](rebuilt-post-uses-its-term-again.md) |
| promise | [A recovered file crosses a slow link twice, and takes twice as long](recovered-file-crosses-a-slow-link-twice.md) |
| promise | [A recovered file could fill the post's disk](recovered-file-fills-the-posts-disk.md) |
| promise | [A recovered file starves the stream](recovered-file-starves-the-stream.md) |
| promise | [A red area was blue in ATAK](red-area-is-blue-in-atak.md) |
| promise | [A batch that was refused part way could get a reset for its answer](refused-batch-resets-its-connection.md) |
| promise | [Refused reports can keep a post with a slow disk from accepting](refused-reports-hold-up-the-post.md) |
| promise | [After the package was removed and installed again, its services stayed stopped](reinstall-leaves-services-stopped.md) |
| promise | [A crew's marker that the post had removed left ATAK, and stayed on the map](removed-crews-marker-stays-on-the-map.md) |
| promise | [Removed features filled an empty map](removed-features-fill-empty-map.md) |
| promise | [`republish` succeeded before its copy was on the disk](republish-ends-before-its-copy-is-saved.md) |
| promise | [`republish` said that the node had what it had only checked](republish-says-copied-but-keeps-4096.md) |
| promise | [`republish "#1"` meant the tablet named "1"](republish-takes-a-number-for-a-name.md) |
| promise | [A restarted post lists no orders](restarted-post-lists-no-orders.md) |
| promise | [A report that its tablet restated had no `time`](restated-report-has-no-time.md) |
| promise | [The runbook's `tail -F` skipped a whole file](runbooks-tail-skips-a-whole-file.md) |
| promise | [The runbook's order of upgrading left the post waiting](runbooks-upgrade-leaves-the-post-waiting.md) |
| promise | [Two mistakes in a scenario were refused without their cause](scenario-is-refused-without-its-cause.md) |
| promise | [A search that overshoots leaves far sites, storms and a fallen cut over 5 s late](search-plans-past-the-cut.md) |
| promise | [Flat out, a far site can be held to half of its cut](search-takes-its-own-jam-for-the-cut.md) |
| promise | [`cot-in` said nothing of a second connection that was reset within ten seconds](second-reset-is-not-told.md) |
| promise | [The service does not see that its card has been remounted writable](service-stays-read-only-after-a-remount.md) |
| promise | [A shaped link is left idle on a busy machine, and the site gets just under 85%](shaped-link-is-left-idle.md) |
| promise | [A tablet could take over three minutes to fetch its share of old history](share-moves-slowly-over-lossy-links.md) |
| promise | [A link that has slowed, and counts as shared, claims its old rate](shared-link-claims-a-rate-that-it-has-lost.md) |
| promise | [A short backlog was taken for a long one while new links were slow](short-backlog-is-given-up-on-new-links.md) |
| promise | [A wiped tablet jumped the last of its backlog, and vouched without it](short-jump-leaves-a-witness-with-a-gap.md) |
| promise | [A full key stick left members with no keys](site-add-on-a-full-stick-leaves-members-without-keys.md) |
| promise | [`site add` pointed to a roster that it no longer wrote](site-add-points-at-a-stale-roster.md) |
| promise | [Photos that were sent side by side could not be read once they were shed](sixteen-photos-unreadable-once-shed.md) |
| promise | [A slow card stops the site beside a spare](slow-card-stops-the-site-beside-a-spare.md) |
| promise | [On cards whose syncs take nearly half a second, updates are over 5 s late](slow-cards-miss-the-delay.md) |
| promise | [On a slow machine `cot-out` sent an old position before the latest](slow-cot-out-sends-an-old-position-first.md) |
| promise | [Slow, lossy links behind a shaper were taken for a shared channel](slow-lossy-links-halve-the-site.md) |
| promise | [On a slow machine, a late map read older history before it had finished the newest](slow-map-reads-older-history-first.md) |
| promise | [Tablets with a slow radio each all take the stream from the post](slow-radios-all-feed-from-the-post.md) |
| promise | [A backlog behind a slow uplink was never confirmed](slow-uplink-never-confirms-a-backlog.md) |
| promise | [Small files fill the post's disk](small-files-fill-the-posts-disk.md) |
| promise | [A site of four behind two slow links can miss its rate under bursts](small-site-misses-its-rate-under-bursts.md) |
| promise | [A small state is slow to become exact on a slow link](small-state-is-slow-to-be-exact.md) |
| promise | [An SOS that ATAK sends again after its removal does not sound at the post](sos-sent-again-after-its-removal-sounds-nowhere.md) |
| promise | [`rp_filter` kept nodes of different subnets apart, and the status said nothing](source-filter-hides-another-subnet.md) |
| promise | [A spare with a token could have no map](spare-listed-for-alerts-has-no-map.md) |
| promise | [After a promotion, a hole in the old post's packets costs tablets its block](spare-signs-no-remains.md) |
| promise | [A thin line was measured as a cable, and filled with a minute of frames](spare-slow-line-stalls-the-site.md) |
| promise | [A node at its limit of connections closes requests that it has not read yet](stalled-node-closes-unread-requests.md) |
| promise | [Stalls ratchet a large site's rate down to a trickle](stalls-look-like-a-shared-channel.md) |
| promise | [With the post down, the state waits for packets that nobody in reach has](state-waits-for-packets-that-died-with-the-post.md) |
| promise | [The post did not warn of tablets on another version with the same wire](status-hides-tablets-not-upgraded.md) |
| promise | [Every call for the status read the disk](status-reads-the-disk.md) |
| promise | [An import into a small tablet passed over history in silence](stick-on-a-small-tablet-fills-no-hole.md) |
| promise | [A stolen post could not be revoked once the spare's folder had been moved](stolen-post-cannot-be-revoked-if-the-spares-folder-was-moved.md) |
| promise | [A stolen post's reports on a subject are dropped in silence](stolen-posts-reports-on-a-subject-are-not-sent-again.md) |
| promise | [A reader of history that had stopped kept the live stream out for 10 s](stopped-reader-holds-the-link.md) |
| promise | [On a far site, the first seconds of a storm could be over 5 s late](storms-start-late-on-far-sites.md) |
| promise | [A reader of one subject fetched everything since its last match after a reboot](subject-reader-starts-over-after-a-reboot.md) |
| promise | [A reader of one subject went back to its last match at each break](subject-reader-starts-over-after-a-restart.md) |
| promise | [With subjects, small disks and a damaged post, a site gets 81% of its cut](subjects-and-a-damaged-post-miss-the-rate.md) |
| promise | [`subscribe` exited at a node that had too many readers](subscribe-exits-at-a-busy-node.md) |
| promise | [`subscribe` ended when its node restarted behind a proxy](subscribe-exits-behind-nginx.md) |
| promise | [One step of a sweep held a node up for seconds](sweep-holds-the-loop-on-a-slow-disk.md) |
| promise | [Pages that awaited their mark called for more sweeps](sweeps-call-for-more-sweeps.md) |
| promise | [A tablet stays unattached if several others must move to make room](tablet-in-reach-stays-unattached.md) |
| promise | [A tablet is told of a hole for updates that the post delivers](tablet-reader-told-hole-for-what-the-post-has.md) |
| promise | [Tablet upgraded on a full card cannot acknowledge](tablet-upgraded-on-a-full-card-cannot-acknowledge.md) |
| promise | [A tablet that was upgraded on a full disk refuses an SOS](tablet-upgraded-on-a-full-disk-refuses-an-sos.md) |
| promise | [A range of no bytes got an answer that HTTP does not allow](tail-of-an-empty-file-has-a-broken-range.md) |
| promise | [A takeover undoes a promotion](takeover-undoes-a-promotion.md) |
| promise | [A test allowed for less than the spoilt clock can jump](test-misjudged-the-spoilt-clocks-jumps.md) |
| promise | [A thief's flood kept the post from copying another member's withheld updates](thiefs-flood-crowds-out-another-members-copy.md) |
| promise | [Three copies of a folder hid each other](three-copies-raise-no-warning.md) |
| promise | [The test of three hops failed when a position was replaced, as the manual says that it is](three-hop-test-forbade-a-replaced-position.md) |
| promise | [Three tests failed if the machine was slow](three-tests-raced-a-busy-machine.md) |
| promise | [With no signal strength, tolls end the trials of peers before the good ones are found](tolls-end-the-trials-of-peers.md) |
| promise | [Two Greek names shared one folder on exFAT](two-names-share-a-folder-on-exfat.md) |
| promise | [A MultiPoint at 0, 0 replaced a unit's last known place](unit-with-no-fix-moves-to-0-0.md) |
| promise | [One failing lookup was logged as many troubles](unknown-peer-name-uses-up-the-log.md) |
| promise | [`publish --urgent` gave up at a busy post](urgent-command-refused-when-busy.md) |
| promise | [An event in UTF-16 was left out](utf16-event-is-left-out.md) |
| promise | [The tail of a UTF-16 log was published with its zeros](utf16-is-published-mangled.md) |
| promise | [A reader that waited at the end of a cut-off tablet's log was not shown](waiting-for-is-absent-on-a-cut-off-tablet.md) |
| promise | [A slow Wi-Fi was taken for the post's own radio, and tablets were late](wifi-with-a-queue-per-station-is-late.md) |
| promise | [The warning at the post counted "0 updates" of 10](withheld-warning-names-a-number-and-counts-0.md) |
