#!/usr/bin/env python3
"""Print fairfs(1), built from the help of the program at the given path."""
import re
import subprocess
import sys

HEADER = r""".TH FAIRFS 1
.SH NAME
fairfs \- a parallel file system that shares its servers fairly among weighted jobs
.SH ENVIRONMENT
FAIRFS_CONFIG names the cluster file, and FAIRFS_JOB the job that requests are charged to.
.SH SEE ALSO
The manual in /usr/share/doc/fairfs.
.SH COMMANDS"""


def print_command(program: str, words: list[str]) -> None:
    text = subprocess.run([program, *words, "--help"], capture_output=True, text=True, check=True).stdout
    print(".SS", "fairfs", *words)
    print(".nf")
    for line in text.replace(program, "fairfs").strip().splitlines():
        print("\\&" + line.replace("\\", "\\e").replace("-", "\\-"))
    print(".fi")
    for name in re.findall(r"^  ([a-z-]+)", text.partition("\nSubcommands:")[2], re.MULTILINE):
        print_command(program, [*words, name])


if __name__ == "__main__":
    print(HEADER)
    print_command(sys.argv[1], [])
