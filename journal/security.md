# Authentication and capabilities

## Problem

Users run the client library in their own processes, so servers can trust nothing that a client says about its
uid, groups, files or job. The protection may cost the main job at most 3%.

## What is authenticated

| Option | Cost | Decision |
| --- | --- | --- |
| TLS on every connection | Not measured. Each byte would be encrypted twice and decrypted twice | No: the site's network is trusted, as it is for Slurm |
| A MAC on every frame's header and body | Not built. At the 0.7 us that one BLAKE2b block measured, several us per write, with payloads still unprotected | No |
| A handshake only | 4,000 connections in 0.52 s with the key and 0.67 s with MUNGE, against 0.36 s | Chosen |

A plain challenge and response has a hole that needs no control of the network: a user listens on the port of a
stopped server, relays a daemon's handshake to a live server, and keeps the authenticated connection. So the
transcript includes the server's socket address. The price is that TCP proxies do not work.

Users have no secret in common with the servers except MUNGE's, and a MUNGE credential from the server would
cost each connection two more calls to munged. The server signs the transcript with Ed25519 instead.

## Capabilities

A check takes 0.71 to 0.76 us, so there is no cache of verified capabilities. Holders of the cluster key skip it, since
they could sign their own. With every job's client forced through MUNGE, `main-job-small.toml` (5 s, alternating) gave:

| Checkpoint, MiB/s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Security disabled | 411.0 | 413.4 | 413.2 |
| MUNGE and capabilities | 408.3 | 412.0 | 411.9 |

That is 0.3 to 0.6%. For this measurement the benchmark was patched to give its job clients a cluster file without the
key and to register its jobs with the owner `any`. The 64-server job ran once that way with no failed request, on a
machine too loaded for a comparison.

## etcd

Generated certificates would be a second secret to distribute, and adding a member would need the authority's key.
The authority's Ed25519 key is derived from the cluster key instead, and each daemon issues its own certificate.
Debian's etcd 3.4 and gRPC 1.51 both accept them.

## Holes in the first version

- File ids are sequential and requests may name a file by id, so a user could open a 0644 file below another user's
  0700 directory. Every inode now records its directory, and such a request checks the ancestors.
- An open for execution needed only execute permission but returned a capability to read.
- Job ownership was checked only for MUNGE peers, but through root's mount a user chooses the job name too.
- A job with no owner could be charged by anyone. It now needs `--owner any`.
- The metadata directory was private only if RocksDB's wrapper created it; `cluster up` created it first, with mode 0755.
