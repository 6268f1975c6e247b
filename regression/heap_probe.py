"""Measures the live heap and the reservations of a node."""

import subprocess
import tempfile
import urllib.request
from pathlib import Path


def find_jcmd(pid: int) -> Path:
    return Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")


def has_live_text(pid: int, text: str) -> bool:
    with tempfile.TemporaryDirectory(prefix="sluice-dump-") as directory:
        dump_path = Path(directory, "node.hprof")
        subprocess.run([find_jcmd(pid), str(pid), "GC.heap_dump", dump_path], capture_output=True, check=True, timeout=120)
        return text.encode() in dump_path.read_bytes()


def measure_live_heap(pid: int, includes_fillers: bool = False) -> int:
    """Fillers are dead objects that the collector leaves in place, and the unused rest of a large array's last region."""
    lines = subprocess.check_output([find_jcmd(pid), str(pid), "GC.class_histogram"], text=True).splitlines()
    filler_bytes = sum(int(line.split()[2]) for line in lines if "jdk.internal.vm.Filler" in line)
    return int(lines[-1].split()[2]) - (0 if includes_fillers else filler_bytes)


def sum_metrics(http_port: int, *names: str) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{http_port}/metrics", timeout=60) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[1]) for line in lines if line.split(" ")[0] in names)
