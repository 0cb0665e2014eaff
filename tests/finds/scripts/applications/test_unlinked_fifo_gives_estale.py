"""An open FIFO gives ESTALE from fstat once its name is removed, so `cat` fails and the data is not
delivered.

One mount and no fault. The same happens to a file that is bind-mounted into a container and then replaced.
The control keeps the names.
"""
import subprocess

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

FIFO_SCRIPT = f"""
mkfifo pipe
(exec < pipe; sleep 1; cat; true) &
exec 3> pipe
{"" if IS_CONTROL else "rm pipe"}
echo data >&3
exec 3>&-
wait
"""
BIND_SCRIPT = f"""
echo data > namelist
touch ../bound
mount --bind namelist ../bound
{"" if IS_CONTROL else "sed -i s/data/edited/ namelist"}
sleep 0.1
cat ../bound
"""

with Cluster() as cluster:
    mount = cluster.start_mount("node")
    outputs = []
    for name, command in (
        ("FIFO", ["bash", "-c", FIFO_SCRIPT]),
        ("bind mount", ["unshare", "--mount", "sh", "-c", BIND_SCRIPT]),
    ):
        result = subprocess.run(
            command, cwd=mount, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60
        )
        outputs.append(result.stdout.strip())
        print(f"{name}: expected 'data', got {outputs[-1]!r}")
exit_with_verdict(outputs != ["data", "data"])
