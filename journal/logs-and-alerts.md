# Logs and alerts

## The problem

Through a full disk, a promotion and a revocation, a node logged only its first line. With 11 of 31 tablets dead, `/metrics` showed nothing wrong.

## Compare statuses, and leave the protocol alone

Calls to a logger inside the protocol would catch every change. But they would run under the node's lock, where a blocked standard error
stops the mesh, and each new state would need its own call. A goroutine now reads the status each second and logs the differences. Whatever
is added to the status's warnings is logged with no more work. A state that lasts under a second can be missed.

## Not flooding

A limit on all lines together would let a flapping link hide a failing disk. Dropping lines would leave the log's last word false. So each
subject has its own allowance, of six changes and then one every five minutes. When the allowance returns, the subject is logged as it then
stands, with a count. A state that flips every 7 s for 72 hours makes 37,000 changes and under 1,750 lines.

Figures that drift, such as free bytes, are shown in a line but do not count as a change.

A node that writes to standard error can be killed by a closed pipe, which could not happen while it was silent. It now ignores SIGPIPE.

## Alerts

Tablets are not scraped: they are behind radios, and the post has their reports. A dead tablet is `silent`, but `unheard` once the post has
restarted, so the rules count both. The alert on the wait starts at 30 s and not at the map's 5 s, since one photo on a slow mesh passes 5 s.

`promtool` runs the rules against stories, and each story lists every alert that fires, so a false alarm fails too. Another test checks
that a real post exports each metric that the rules name.

## Reading an export

An inquiry will have a stick and no keys. `tidecast read` therefore checks only checksums. Putting the site's public key on the stick would
prove nothing, since a forger could replace it too. Whoever has a member's folder can import the stick, which checks signatures, and read the folder.
