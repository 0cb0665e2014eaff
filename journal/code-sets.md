# The codec and the code sets

## Matrix

ISA-L's Vandermonde generator does not decode every pattern of every code, so the parity factors are a Cauchy matrix. Its rows and columns are scaled
so that the first of each is all ones: the first parity is an XOR, and one data chunk gives plain copies. The factors do not depend on the code, so one
test of all 20,475 erasure patterns of 24+4 covers every smaller code.

## Checksums from data to parity

CRC32C is linear over GF(2) but does not commute with multiplication in GF(2^8), so only the XOR parity's checksum follows from the data's.
Encoding twice would not notice a bad table or a flipped source. `RebuildPieces` instead does this, in order:

1. It computes the results and their checksums.
2. It decodes as many sources back from the results, and compares them.
3. It checks the sources against the checksums that came with them.

A flip in a result before step 1 ends fails step 2, and a later one fails at the disk that receives it. A flip in a source fails step 3.
`chunk_benchmark`, 8+2 with pieces of 1 MiB, three runs on a loaded machine: 6.7 to 6.8 GB of data for each CPU second without checksums, and 2.3 to 2.6
verified. So 40 TB an hour cost each of 64 servers 0.07 cores, and the passes were not fused.

## Code sets

| Option | Result |
| --- | --- |
| Independent random sets | Not built: the sets of one base would share disks, and the busiest disk sets a restart's rate |
| A new random partition of the disks for each of 32 rounds | Not built: a base that spans two rounds has the same problem, and unequal disks do not fit |
| **Each disk is due at even intervals, with a phase that drifts by up to a quarter** | On 64 x 24 disks, any 100 consecutive sets are disjoint, each disk is in 32 or 33 sets, and it has at least 220 partners of 288 possible |

A failure domain that is too large for its share is in every set, and its excess is unused. A disk under an eighth of the mean share is in fewer than 32 sets,
because one tiny disk would otherwise multiply the table. Each disk takes its turn at parity, since reads use only data members.

When disks are added, they replace their share of the existing members, evenly along the ring, and then sets are appended. Appending alone would move no data, but the
old sets would stay full while bases choose sets evenly. A lost disk's 32 members go to 32 disks, so each writes 61 MB/s to rebuild 14 TB in two hours.

Wrong guess: that moving members until each disk has its apportioned count is minimal. After the loss of one disk it also moved two members between disks with 33 and
32 sets, which is 1 TB for nothing. A move must now lower the higher load.

| Disks | Sets | Encoded table | CPU time to build it | To plan for one more server |
| --- | --- | --- | --- | --- |
| 1,536 | 4,916 | 0.3 MB | 0.03 s | 0.01 s |
| 5,760 | 18,432 | 1.2 MB | 0.11 s | 0.04 s |
| 90,000 | 288,000 | 19 MB | 2.8 s | 0.7 s |

So both belong off the leader's request thread, and clients should fetch only the sets whose `modified_version` is new.

The default below 7 failure domains is copies: three from 4 domains, and otherwise two. With 5 or 6, 2+2 would survive two failures in the same space; its small reads and repairs were not measured.

With 32 sets for each disk, any three disks of one set are fatal: on 1,536 disks, 0.1% of all triples. Three whole servers almost always share a set.
