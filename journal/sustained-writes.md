# Sustained writes
