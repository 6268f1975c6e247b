# Configuration without restarts

## Problem

Views were read once, so each new dashboard needed a rolling restart. Users and tenant limits were reloaded, but from files that an operator had to copy to
200 nodes, and the only sign of a rejected version was a line in one node's log.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who reads the location | One coordinator that publishes to all; each node | Each node. There is no leader, and publishing would need an order among coordinators. The price is one listing for each node and `--refresh-interval`: 40 requests a second for 200 nodes. The three parts share it, and only changed objects are fetched. |
| Unit of change | The whole location; each file; views, users and limits | Three parts. With the whole location, a typo in a view would block the removal of a user. With single files, a view could change without the one that reads it. |
| Cached plans | A version in the cache key; invalidation by dependency; a new planner | A new planner with empty caches. Its views never change, so a plan that was being compiled during the change cannot enter the new cache. All shapes are planned again once, as after a schema change. Workers' partial results are keyed by plan fragments, which hold no view. |
| What is invalid | Syntax only; also binding | Also binding: a misspelled column is the likely mistake, and a renamed one breaks the views above it. An unchanged view that was unreadable before is exempt, or one dropped table would block every change. At start only syntax is checked, because a table may be missing for a while. |
| `users.json` in both places | Prefer the shared one; fall back; refuse | Refuse to start. A fallback would revive removed users when the shared file is deleted, and an ignored file would let `remove-user` succeed without effect. |
| Start with an invalid version | Use the last valid one from the state directory; refuse | Refuse. An old disk could otherwise revive a removed user. |
| An empty location | No views and limits; an error | An error, because an unmounted volume or a wrong prefix looks the same. |
| Status | In heartbeats; on request | On request. Error texts would have enlarged every heartbeat. |

The tenant boundary needed no new code: a view is expanded inside the session's catalog, and prepared statements hold only text.

## Found on the way

The reloader compared against the last *loaded* version. After an outage that ended with unchanged files it would never have run again, and the error would
have stayed in the system table. A failure now forgets that version, and a content hash keeps the repeated load from emptying the plan cache.
