# A crowd's long backlog was let grow for 45 s
- State: fixed
- Kind: promise
- Case: campaign seed 2305843009308694082
- Found by: the campaign
- Test: `TestACrowdLetsNoLongBacklogGrow`

**How it showed.** Nine tablets on one channel came back lacking 1,900 packets, and gained 30 a second each. The post went on at up to 200. They ended 4,900 behind, which broke `eventual`, with a p99 of 179 s.

**Cause.** A tablet with a long backlog asks for no ceiling in its first 45 s, since it may be a passing boat. In a crowd, each packet that is added meanwhile costs a copy for everybody.

**Fix.** A tablet in a crowd asks for its ceiling as soon as its backlog has grown by four blocks. Four seeds of four keep `eventual`, where two did, with a p99 of at most 75 s. [The other promises](poor-cell-recovers-slowly.md) are still broken there.

**What it cost.** The site slows sooner for a crowd that is catching up, even one that then leaves.
