# After a restart, a broker that was slow to answer had the MQTT bridge mark its whole backlog
- State: fixed
- Kind: promise
- Case: `TestAKillBehindASlowLinkRepeatsNothing` on a busy machine, seen once
- Found by: repeating each test that runs in real time
- Test: `TestABrokersLateWordStillSaysWhoHadTheSession` in `internal/api/bridge/mqtt`

**Cause.** What waits in the folder is held for 2 s for the broker's word on who had the session last. When that time ran out, the bridge also took the session itself for one that anybody might have read, though the word then came. So 683 readings were marked `may_repeat`. None came twice. With no wait at all, the test failed in the same way.

**The fix.** The end of that wait puts only what waited in doubt. The session is never read before the word has come.
