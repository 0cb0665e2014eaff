# HANG37: without a leader, an overwrite waited if the client's map was from an earlier outage

Found by a model tester.

**How it showed.** A mount fetched its map while two of four storage servers were down. They returned, and later all metadata
servers were killed. An overwrite was still blocked after 30 s.

**Cause.** The client never asked a server that was down in its cached map, so it found no silent majority.

**Fix.** It asks those servers too, and fetches a newer map from any that has one; see [LOSS37](loss37-majority-of-a-stale-map.md).

**Tests.** `ClientAsksServersThatAreDownInItsMap` and `ClientFetchesTheMapFromAWitnessDuringAnOutage`.

**Cost.** A server that is down and drops packets makes each round of requests last its timeout of 0.4 s. Not measured.

**Failed attempts.** None.
