"""`fairfs disk drain` (system.repair, weight 2) nearly stops a checkpoint of weight 8 and all small reads
(B3, B4, B10, F10).

With --control no disk is drained.
"""
from maintenance_scenario import check_command_beside_jobs

check_command_beside_jobs("disk", "drain", "0")
