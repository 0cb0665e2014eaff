# Slow disks, silent servers and the stall at a failure

All times are virtual.

## Failover

| Failure of a primary | Before | After (worst of 10 phases) |
| --- | --- | --- |
| The process dies | 1.5 s | 0.94 s |
| The machine goes silent | Under 2 s | 1.66 s |

A shorter timeout for everybody would fail over an overloaded server. A dead process differs in that its connections are refused at
once, so the leader waits 0.45 s instead of 1.4 s only if a peer reports that too. A server that pauses for 1 s keeps its groups.

The survivor must also wait for the read lease that it granted. Taking a refusal as proof of death would avoid that wait, but a
firewall that rejects packets looks the same, and the old primary would serve stale reads. So the lease went from 1.2 s to 0.8 s. The
cost: while a server is silent, its partner stops serving reads 0.4 s sooner.

## Reads

A read waited 1.01 s for a silent server, and now waits under 50 ms. The client sends it to the other copy after four times its mean
latency, counted from the disk's last reply to that client: a disk that answers other requests is only making the job wait for its
share. At most 5% of reads are repeated before 1 s, so an overload cannot double.

For a slow disk I first meant to let each client learn latencies. With 128,000 processes that each read a few times a second, every
one would have to learn it separately, and cache hits bias the means. The leader already has every disk's learned costs, and the
slow disk already has the map, so it redirects reads itself. That costs a round trip and needs no state in clients. A disk that serves
no reads cannot learn that it has recovered, hence its probes.

## A client that is cut off from one server

The partner forwards the unchanged request after checking its capability, so retries and request ids work as before. The client
relays only after probes have failed for 1.8 s. Sooner, each real failure would send every pending payload to the survivor again.
