"""The commands, links and configuration files of the manual.

A block fenced `sh` is run. One fenced `bash` takes too long or requires a failed cluster, so only its
scripts, files and options are checked.
"""
import os
import re
import shlex
import shutil
import subprocess
import tomllib

import pytest

from conftest import REPOSITORY, run_fairfs

PAGES = sorted(
    path.relative_to(REPOSITORY).as_posix()
    for pattern in ("*.md", "docs/*.md")
    for path in REPOSITORY.glob(pattern)
)
MULTI_HOST_PAGES = ["docs/install.md", "docs/operations.md"]
SCRIPT_TIMEOUT_S = 900

# pip has no network, and changes only the host's copy-on-write files.
SINGLE_HOST_SETUP = """
apt install ./dist/*.deb
export PIP_NO_INDEX=1 PIP_NO_BUILD_ISOLATION=false PIP_BREAK_SYSTEM_PACKAGES=1
export FAIRFS_CONFIG=$PWD/cluster/cluster.toml
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
fairfs cluster up --dir cluster --disk-size 2GiB
"""
START_LOAD = """
head -c 200M /dev/urandom > /tmp/stored
fairfs put /tmp/stored /stored
ssh login python3 $PWD/tests/integration/hosts/verify_load.py /scratch &
load_pid=$!
"""
STOP_LOAD = """
touch /shared/stop-load
wait $load_pid
"""
CHECK_STORED_FILE = "ssh login cat /scratch/stored | cmp - /tmp/stored\n"

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="creating hosts needs root")


def read_page(page):
    return (REPOSITORY / page).read_text()


def list_blocks(text, language):
    return re.findall(rf"^```{language}\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)


def join_commands(text):
    return "".join(list_blocks(text, "sh"))


def remove_blocks(text):
    return re.sub(r"^```.*?^```$", "", text, flags=re.MULTILINE | re.DOTALL)


def list_pages(language):
    return [page for page in PAGES if list_blocks(read_page(page), language)]


def run_on_hosts(script, hosts, shared_directory, package_directory):
    """Run `script` on the first of `hosts`, with a disk for each name in /dev/disk/by-id that it mentions."""
    shutil.copytree(package_directory, shared_directory / "dist")
    (shared_directory / "script").write_text("rm -rf dist && cp -r /shared/dist .\n" + script)
    disks = sorted(set(re.findall(r"wwn-\w+", script)))
    result = subprocess.run(
        [
            "unshare",
            "--pid",
            "--net",
            "--mount-proc",
            "--fork",
            "--kill-child",
            REPOSITORY / "tests/integration/hosts/run",
            shared_directory,
            " ".join(hosts),
            " ".join(disks),
        ],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=SCRIPT_TIMEOUT_S,
    )
    (shared_directory / "output").write_text(result.stdout)
    assert result.returncode == 0, f"{result.stdout[-4000:]}\nThe logs are in {shared_directory}"


@requires_root
@pytest.mark.parametrize("page", [page for page in list_pages("sh") if page not in MULTI_HOST_PAGES])
def test_commands_succeed(page, tmp_path, package_directory):
    run_on_hosts(SINGLE_HOST_SETUP + join_commands(read_page(page)), ["admin"], tmp_path, package_directory)


@requires_root
def test_install_and_operations_guides_succeed_under_load(tmp_path, package_directory):
    online_text, offline_text = read_page("docs/operations.md").split("## Restore the metadata")
    script = (
        join_commands(read_page("docs/install.md"))
        + START_LOAD
        + join_commands(online_text)
        + STOP_LOAD
        + CHECK_STORED_FILE
        + join_commands(offline_text)
        + CHECK_STORED_FILE
    )
    # The guide's timeouts suit full-size disks. A shorter one reports the cluster's state before the
    # script's expires.
    script = re.sub(r"--wait \d+", "--wait 120", script)
    run_on_hosts(script, ["admin", "host0", "host1", "host2", "host3", "login"], tmp_path, package_directory)


def check_fairfs_command(words):
    """Check that each option in `words` is in the help of the subcommand that they name."""
    subcommand = []
    help_text = all_help_text = run_fairfs("--help").stdout
    for word in words:
        if re.search(rf"^  {re.escape(word)} ", help_text.partition("\nSubcommands:")[2], re.MULTILINE):
            subcommand.append(word)
            help_text = run_fairfs(*subcommand, "--help").stdout
            all_help_text += help_text
    assert "\nSubcommands:" not in help_text, f"{words} name no complete command"
    options = {word.partition("=")[0] for word in words if word.startswith("--")}
    assert options <= set(re.findall(r"--[\w-]+", all_help_text)), words


@pytest.mark.parametrize("page", list_pages("bash"))
def test_long_commands_name_existing_files_and_options(page):
    for block in list_blocks(read_page(page), "bash"):
        subprocess.run(["bash", "-n"], input=block, text=True, check=True)
        for command in re.split(r"\n|&&|;| \| ", re.sub(r"\\\n|(^| )#.*", "", block, flags=re.MULTILINE)):
            words = shlex.split(command)
            for index, word in enumerate(words):
                if re.match(r"(\./)?(\.ci|build/bin|examples|scripts|tests|tools|workloads)/[^$]*$", word):
                    assert list(REPOSITORY.glob(word.partition("::")[0])), f"{word} does not exist"
                if index == 0 and word in ("fairfs", "build/bin/fairfs"):
                    check_fairfs_command(words[1:])


@pytest.mark.parametrize("page", list_pages("toml"))
def test_configuration_examples_load(page, tmp_path):
    for index, block in enumerate(list_blocks(read_page(page), "toml")):
        keys = set(tomllib.loads(block))
        path = tmp_path / f"{index}.toml"
        if "job" in keys:
            path.write_text(block)
            run_fairfs("bench", "check", path)
        elif "storage" in keys or keys <= {"security", "scheduler"}:
            complete_file = list_blocks(read_page("docs/configuration.md"), "toml")[0]
            path.write_text(block if "storage" in keys else complete_file + block)
            # The index is checked after the file has loaded, and before anything is started.
            assert (
                "4096"
                in run_fairfs("--config", path, "daemon", "storage", "--index", 4096, check=False).stderr
            )


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", remove_blocks(path.read_text()), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES)
def test_relative_links_resolve(page):
    broken_links = []
    for link in re.findall(r"\]\((?!\w+:)([^) ]+)\)", remove_blocks(read_page(page))):
        name, _, anchor = link.partition("#")
        target = (REPOSITORY / page).parent / name if name else REPOSITORY / page
        if not target.exists() or anchor and anchor not in list_anchors(target):
            broken_links.append(link)
    assert broken_links == []
