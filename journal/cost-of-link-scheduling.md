# What link scheduling costs on one machine

Release 0.4.0 (dcd51d5f) and each candidate ran alternately on one 32-core virtual machine with modelled disks. The runs were shortened, and include their first seconds. None had a mismatch or an error.
The figures are the checkpoint's MiB/s, with the seconds that the machine waited for its host's CPUs in parentheses.

| Workload | 0.4.0 | e6f3949d: a limit lasts 5 s |
| --- | --- | --- |
| `lab-burst`, 10 s | 3,512 (342), 3,985 (274), 4,328 (74) | 861 (338), 3,199 (208), 3,696 (5) |
| `lab-sustained`, 30 s | 1,170, 1,269, 1,289 | 1,303, 1,357, 1,375 |
| `main-job`, 20 s | 2,236, 2,193, 3,008 | 1,825, 2,529, 2,934 |

| Workload | 0.4.0 | d40913c3: a limit ends after 0.4 s |
| --- | --- | --- |
| `lab-burst`, 12 s | 3,607 (224), 3,352 (155), 5,524 (6), 4,724 (4) | 3,124 (249), 5,295 (2), 5,185 (1), 4,057 (66) |
| `checkpoint-alone`, 8 s | 3,026, 3,781, 3,789, 3,774 | 2,914, 3,760, 3,740, 3,585 |

The first candidate lost a fifth in `lab-burst`. The second is within the noise there, and about 1% slower in `checkpoint-alone` on a quiet host. The later rules for slow clients were not measured here.
