"""`cp` over a program that another node is running succeeds, and the running job executes the new code.

Linux refuses the open with ETXTBSY. The control runs `cp` on the job's own mount, where that is enforced.
"""
import signal
import subprocess

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

SOURCE = """
#include <stdio.h>
__attribute__((noinline)) int GetCoefficient(void) { return COEFFICIENT; }
int main(void) {
  printf("%d\\n", GetCoefficient());
  fflush(stdout);
  getchar();
  printf("%d\\n", GetCoefficient());
}
"""

with Cluster() as cluster:
    compute_node, login_node = cluster.start_mount("compute"), cluster.start_mount("login")
    for version in (1, 2):
        subprocess.run(
            [
                "cc",
                "-O0",
                "-static",
                f"-DCOEFFICIENT={version}",
                "-x",
                "c",
                "-",
                "-o",
                cluster.directory / f"model-{version}",
            ],
            input=SOURCE,
            text=True,
            check=True,
        )
    subprocess.run(["cp", cluster.directory / "model-1", login_node / "model"], check=True, timeout=60)
    job = subprocess.Popen(
        [compute_node / "model"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        cwd=cluster.directory,
    )
    job.stdout.readline()
    destination = (compute_node if IS_CONTROL else login_node) / "model"
    copy = subprocess.run(
        ["cp", cluster.directory / "model-2", destination], capture_output=True, text=True, timeout=60
    )
    output = job.communicate("\n", timeout=60)[0].strip()
    job_status = signal.Signals(-job.returncode).name if job.returncode < 0 else job.returncode
    print("expected: cp fails with 'Text file busy'; the job prints '1' and exits with 0")
    print(
        f"got:      cp exits with {copy.returncode} {copy.stderr.strip()!r}; the job prints {output!r} and"
        f" exits with {job_status}"
    )
exit_with_verdict(output != "1" or job.returncode != 0)
