# The monitor keeps sums, not rates

## Problem
The history held each second's rates and p99 for the 24 busiest jobs, and the browser averaged the seconds in which a job
appeared. A run with a 20 s outage that averaged 218 MiB/s showed 334 MiB/s, shares that added up to 205% and a green badge.
Reads with a p99 of 21 s showed 1.5 s.

## Decisions
| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| What a sample holds | Sums and a histogram, which merge exactly; C++ computes every figure for `top`, the page and `/metrics` | Histograms in the browser: 96 counters per job and second, and the arithmetic written twice |
| Bounding memory | Merge the neighbours that are shortest for their age, down to 400 intervals and 100,000 job entries | Dropping jobs from samples, which makes their means wrong |
| Shares over time | Weighted by the service delivered | A mean over time, whose shares add up to less than 100% after an outage |
| `report.html` | Bandwidth and latency from the trace | Server counters, which a crash loses and which omit timed-out requests |
| HTTP | libmicrohttpd on epoll | More cpp-httplib threads, which only raises the number of idle connections that block it |
| etcd probe | One idle connection with keep-alive | A connection each second, each of which etcd logs |
| Escaping | Once, at the output | At each `MakeError`, which missed every message that a server built |

## Check
One run of 40 s on 8 modelled disks, with a server killed for 5 s:

| Job | MiB/s: report.json, page | p99 ms: report.json, page |
| --- | --- | --- |
| 250 writers | 100.50, 100.5 | 753.9, 779.4 |
| 1 blocking writer | 1.03, 1.0 | 187.9, 194.8 |
| 80 reads/s | 0.32, 0.3 | 12.3, 14.5 |

## Wrong guesses
- The first rule reported any job under 80% of its entitlement as the scheduler's fault. It blamed the scheduler for a single
  blocking writer with 0.7% delivered, 1.0% entitled and a weight worth about a quarter. Now the entitlement must be near the weight's share.
- The weight's share first counted background jobs. `system.urgent` has weight 1,000, so each of its bursts would hide every shortfall.
