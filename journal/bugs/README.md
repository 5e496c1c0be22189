# Bugs

Each entry says who found a bug, how it showed, what caused it, what was tried, which test shows it, and what the fix cost.
`go test ./test/manual -run Bugs -bugs index` writes this page.

## Open: 0

| Kind | Bug |
| --- | --- |

## No fix possible: 0

| Kind | Bug |
| --- | --- |

## Fixed: 32

| Kind | Bug |
| --- | --- |
| loss | [A box removed its records with its disks](cluster-deletes-its-own-records.md) |
| loss | [An older release opened a newer log, and wrote over it](older-release-overwrites-a-newer-log.md) |
| loss | [A run replaced the scenario and the feed that it was given](run-overwrites-its-own-inputs.md) |
| loss | [Messages changed and the wire number did not](same-wire-branch-never-comes-back.md) |
| wrong | [Boxes stopped before a crew walked into reach](boxes-end-before-a-crew-walks-in.md) |
| wrong | [A promotion of a node that was down was never given](cluster-drops-a-promotion.md) |
| wrong | [A confirmed plan failed with other seeds](confirmed-plan-fails-on-other-days.md) |
| wrong | [Updates that died unrecorded with the post's box were called forged](dead-posts-box-is-blamed-for-prefix.md) |
| wrong | [Degrees were taken for metres if the radio's table began at 0](degrees-are-taken-for-metres.md) |
| wrong | [Under the load `max`, poor links lowered the target](flat-out-load-flatters-poor-links.md) |
| wrong | [A post that hung for 45 s passed on real processes](frozen-post-passes-in-cluster.md) |
| wrong | [A post with a full disk was blamed for its rate](full-disk-is-blamed-on-the-mesh.md) |
| wrong | [An update that was never sent was said to have no answer](full-window-is-blamed-on-admission.md) |
| wrong | [A reader that was rightly told of a hole failed the run](hole-fails-cluster-but-not-sim.md) |
| wrong | [Only the first layer of a KMZ was read](kmz-layers-are-dropped-in-silence.md) |
| wrong | [A photo that arrived at the links' own rate was called late](large-update-is-blamed-for-delay.md) |
| wrong | [A fault in the last second hid 199 s of missed rate](late-event-hides-a-broken-rate.md) |
| wrong | [A lone tablet was owed updates beyond a gap that nobody could fill](lone-witness-is-blamed-for-a-gap.md) |
| wrong | [The plan said that a site of two tablets could lose one](plan-forgets-the-three-disks.md) |
| wrong | [A unit, a datum and a column of hemispheres were ignored](plan-ignores-a-hemisphere-column-and-a-unit.md) |
| wrong | [The plan ignored a shared channel](plan-ignores-a-shared-channel.md) |
| wrong | [Positions rounded to one decimal were planned for](plan-trusts-rounded-positions.md) |
| wrong | [A box that rejoined gave old counters to new bytes](rejoined-box-publishes-other-bytes.md) |
| wrong | [The simulator stopped as a tablet walked into reach](walker-is-blamed-as-it-comes-back.md) |
| wrong | [Crashing waypoint 003 crashed 004](waypoint-number-crashes-another-node.md) |
| wrong | [A W in a heading was dropped, and the site moved 360 km](west-in-a-heading-is-read-as-east.md) |
| wrong | [A boat that reports to the post was taken for it](wrong-place-is-taken-for-the-post.md) |
| wrong | [Longitude first in one cell was read as latitude](x-y-in-one-column-is-swapped.md) |
| crash | [A node could not start on the address that it had just closed](K41.md) |
| promise | [Six ordinary exports were refused whole](plan-refuses-ordinary-exports.md) |
| promise | [The plan's own metres were refused as degrees](plan-saves-a-scenario-that-is-refused.md) |
| promise | [Two mistakes in a scenario were refused without their cause](scenario-is-refused-without-its-cause.md) |
