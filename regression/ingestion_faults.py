"""Two ingesting coordinators and a worker as separate processes, each behind its own proxy of the store, and their faults."""

import contextlib
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import requests
from cloud_mocks import CATALOG_PORT, NODE_CREDENTIALS, S3_OBJECTS, S3_PORT
from fault_proxy import FaultProxy
from harness import BASE_PORT, LOCK_CHECK_OPTION, SLUICE, collect_background_failures, create_temp_directory, wait_until
from ingestion import DataLocation, open_location

COORDINATOR_COUNT = 2
JAVA_OPTIONS = f"{LOCK_CHECK_OPTION} -XX:TieredStopAtLevel=1"  # The optimizing compiler would take most of the CPU time.
CATALOG_PROXY_PORT = BASE_PORT + 59
SEAWEED_PORT = BASE_PORT + 70
MAINTAINER_TIMEOUT_SECONDS = 60  # After 45 s, the other coordinator takes over the compaction.
OPERATION_PATTERN = re.compile(rb'"operation":"(\w+)"')
MANIFEST_LIST_PATTERN = re.compile(rb'"manifest-list":"s3:/([^"]+)"')


class Node:
    def __init__(self, index: int, location: DataLocation, proxy: FaultProxy) -> None:
        self.proxy, self.pg_port, self.http_port = proxy, BASE_PORT + index, BASE_PORT + 5 + index
        self.log_path = location.directory / f"node-{index}.log"
        data = location.get_data_option().replace(f":{CATALOG_PORT}?", f":{CATALOG_PROXY_PORT}?")
        self.command = [
            SLUICE, "node", "--role", "coordinator" if index < COORDINATOR_COUNT else "worker", "--data", data, "--ingest",
            "--memory", "512MB", "--threads", "2", "--state-directory", str(location.directory / f"state-{index}"),
            "--s3-endpoint", f"http://127.0.0.1:{proxy.server_port}", "--pg-port", str(self.pg_port), "--http-port", str(self.http_port),
            "--internal-port", str(BASE_PORT + 10 + index), "--join", f"127.0.0.1:{BASE_PORT + 10},127.0.0.1:{BASE_PORT + 11}"]
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(self.command, stdout=log_file, stderr=log_file,
                                            env={"SLUICE_JAVA_OPTIONS": JAVA_OPTIONS, **os.environ, **NODE_CREDENTIALS})

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def is_ready(self) -> bool:
        try:
            return requests.get(f"http://127.0.0.1:{self.http_port}/ready", timeout=5).ok
        except requests.RequestException:
            return False

    def read_pending_metadata(self) -> bytes:
        """Returns the content of the local metadata file that the process is writing, if any."""
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{self.process.pid}/fd").iterdir():
                if "/metadata/.sluice-temporary-" in os.readlink(descriptor):
                    return descriptor.read_bytes()
        return b""


class FaultyCluster:
    def __init__(self, location: DataLocation, nodes: list[Node], catalog_proxy: FaultProxy, seed: int) -> None:
        self.location, self.nodes, self.catalog_proxy = location, nodes, catalog_proxy
        self.proxies = [catalog_proxy, *(node.proxy for node in nodes)]
        self.generator = random.Random(seed)
        self.signal_counts: Counter[str] = Counter()

    def wait_until_ready(self) -> None:
        if not wait_until(lambda: all(node.is_ready() for node in self.nodes), 120):
            raise RuntimeError("".join(f"node is not ready: {node.log_path.read_text()[-1500:]}" for node in self.nodes if not node.is_ready()))

    def set_fault_probability(self, probability: float) -> None:
        for proxy in self.proxies:
            proxy.fault_probability = probability

    def count_commits(self) -> int:
        if self.location.kind == "catalog":
            return self.location.servers[1].catalog.load_table("db.events").metadata.last_sequence_number
        if self.location.kind == "directory":
            names = os.listdir(self.location.directory / "data/events/metadata")
        else:
            names = list_keys(self.nodes[0].proxy.upstream_port, "data/events/metadata/")
        return max(int(name.rsplit("v", 1)[1].split(".")[0]) for name in names if name.endswith(".metadata.json"))

    def signal_in_commit(self, signal_number: int, is_rewrite: bool = False) -> Node:
        """Signals a coordinator just before or after its commit takes effect, or any coordinator after a timeout."""
        coordinators, target_phase = self.nodes[:COORDINATOR_COUNT], self.generator.choice(("before", "after"))
        signaled_nodes: list[Node] = []
        permit = threading.Semaphore()

        def send_signal(node: Node) -> None:
            if permit.acquire(blocking=False):
                node.process.send_signal(signal_number)
                signaled_nodes.append(node)

        def is_target(content: bytes) -> bool:
            operations = OPERATION_PATTERN.findall(content)
            return bool(operations) and (operations[-1] != b"append") == is_rewrite

        def signal_writer(phase: str, content: bytes) -> None:
            if phase == target_phase and is_target(content):
                for node in coordinators:
                    if MANIFEST_LIST_PATTERN.findall(content)[-1].decode() in node.proxy.written_paths:
                        send_signal(node)

        for proxy in self.proxies:
            proxy.on_commit = signal_writer
        deadline = time.monotonic() + (MAINTAINER_TIMEOUT_SECONDS if is_rewrite else 5)
        while not signaled_nodes and time.monotonic() < deadline:
            time.sleep(0.0005 if self.location.kind == "directory" else 0.05)
            for node in coordinators:
                if is_target(node.read_pending_metadata()):
                    send_signal(node)
        self.signal_counts["signal at timeout" if not signaled_nodes else "signal in rewrite" if is_rewrite else "signal in append"] += 1
        send_signal(self.generator.choice(coordinators))
        wait_until(lambda: signaled_nodes, 5)
        return signaled_nodes[0]

    def restart_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.kill_process()
        for node in nodes:
            node.start_process()

    def pause_for_commits(self, commit_count: int) -> None:
        node = self.signal_in_commit(signal.SIGSTOP)
        target_count = self.count_commits() + commit_count
        if not wait_until(lambda: time.sleep(0.4) or self.count_commits() > target_count, 60 + 2 * commit_count):
            raise RuntimeError(f"the other coordinator has not reached commit_count={target_count} during a pause")
        node.process.send_signal(signal.SIGCONT)

    def pause_for_seconds(self, duration_seconds: float, is_rewrite: bool = False) -> None:
        node = self.signal_in_commit(signal.SIGSTOP, is_rewrite)
        time.sleep(duration_seconds)
        node.process.send_signal(signal.SIGCONT)

    def cut_off_store(self) -> None:
        """The outage starts when a commit has taken effect."""
        proxy = self.catalog_proxy if self.location.kind == "catalog" else self.generator.choice(self.nodes[:COORDINATOR_COUNT]).proxy
        end_time = time.monotonic() + self.generator.uniform(2, proxy.max_delay_seconds)

        def start_outage(phase: str, _: bytes) -> None:
            if phase == "after":
                proxy.outage_end_time = end_time

        proxy.on_commit = start_outage
        wait_until(lambda: time.monotonic() > end_time, proxy.max_delay_seconds)

    def inject_fault(self, name: str) -> None:
        """Returns once the fault has ended and all nodes are ready."""
        self.set_fault_probability(0.02 if name.startswith("pause") else 0.3)
        match name:
            case "store_faults":
                time.sleep(self.catalog_proxy.max_delay_seconds)
            case "cut_off":
                self.cut_off_store()
            case "short_pauses":
                for _ in range(4):
                    self.pause_for_seconds(self.generator.random())
            case "pause_past_version":  # The name of a metadata file is free after 64 commits.
                self.pause_for_commits(66)
            case "pause_past_snapshot":  # A snapshot expires after at most 116 commits.
                self.pause_for_commits(130)
            case "pause_in_rewrite":
                self.pause_for_seconds(MAINTAINER_TIMEOUT_SECONDS, is_rewrite=True)
            case "kill_in_append" | "kill_in_rewrite":
                self.restart_nodes([self.signal_in_commit(signal.SIGKILL, name == "kill_in_rewrite")])
            case "terminate":
                node = self.signal_in_commit(signal.SIGTERM)
                node.process.wait(120)
                node.start_process()
            case "kill_all":
                self.signal_in_commit(signal.SIGKILL)
                self.restart_nodes(self.nodes)
            case _:
                raise ValueError(f"no fault has {name=}")
        self.wait_until_ready()

    def end_faults(self) -> None:
        self.set_fault_probability(0)
        wait_until(lambda: all(proxy.last_delivery_time + 1 < time.monotonic() for proxy in self.proxies), 60)

    def stop_nodes(self) -> None:
        for node in self.nodes:
            node.kill_process()


def list_keys(port: int, prefix: str) -> list[str]:
    keys: list[str] = []
    while True:
        page = ElementTree.fromstring(requests.get(f"http://127.0.0.1:{port}/bucket", timeout=60, params={
            "list-type": "2", "prefix": prefix, "start-after": keys[-1] if keys else ""}).content)
        keys += [element.text for element in page.findall(".//{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return keys


@contextlib.contextmanager
def start_seaweed(location: DataLocation) -> Iterator[None]:
    """Starts SeaweedFS with a copy of S3_OBJECTS."""
    ports = [f"-{service}.{option}={SEAWEED_PORT + 2 * service_index + option_index}"
             for service_index, service in enumerate(("s3", "master", "volume", "filer")) for option_index, option in enumerate(("port", "port.grpc"))]
    (location.directory / "seaweed").mkdir()
    identities = location.directory / "s3.json"
    identities.write_text('{"identities": [{"name": "anonymous", "actions": ["Admin"]}, {"name": "node", "actions": ["Admin"], '
                          '"credentials": [{"accessKey": "node-key", "secretKey": "test"}]}]}')
    with subprocess.Popen(["weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", f"-dir={location.directory}/seaweed",
                           "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
                           "-s3.port.iceberg=0", f"-s3.config={identities}", *ports], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:

        def put_object(key: str, content: bytes) -> bool:
            with contextlib.suppress(requests.ConnectionError):
                return requests.put(f"http://127.0.0.1:{SEAWEED_PORT}/bucket{key}", content, timeout=60).ok
            return False

        try:
            for key, content in {"": b"", **{f"/{key}": content for key, content in S3_OBJECTS.items()}}.items():
                if not wait_until(lambda: put_object(key, content), 60):
                    raise RuntimeError(f"SeaweedFS has not stored {key=}")
            yield
        finally:
            process.kill()


def download_seaweed_objects() -> None:
    S3_OBJECTS.clear()
    with requests.Session() as session:
        S3_OBJECTS.update({key: session.get(f"http://127.0.0.1:{SEAWEED_PORT}/bucket/{key}", timeout=60).content
                           for key in list_keys(SEAWEED_PORT, "data/")})


@contextlib.contextmanager
def start_faulty_cluster(kind: str, table_arguments: list[str], seed: int, max_delay_seconds: float) -> Iterator[FaultyCluster]:
    """Creates the table `events`. `kind` is one of LOCATION_KINDS, or "seaweedfs"."""
    with contextlib.ExitStack() as stack:
        location = stack.enter_context(open_location(kind.replace("seaweedfs", "s3"), stack.enter_context(create_temp_directory())))
        location.change_table("create", "events", *table_arguments)
        if kind == "seaweedfs":
            stack.enter_context(start_seaweed(location))
        catalog_proxy = stack.enter_context(FaultProxy(CATALOG_PROXY_PORT, CATALOG_PORT, seed, max_delay_seconds))
        nodes = []
        for index in range(COORDINATOR_COUNT + 1):
            proxy = FaultProxy(BASE_PORT + 60 + index, SEAWEED_PORT if kind == "seaweedfs" else S3_PORT, seed + 1 + index, max_delay_seconds)
            nodes.append(Node(index, location, stack.enter_context(proxy)))
            stack.callback(collect_background_failures, nodes[-1].log_path)
            stack.callback(nodes[-1].kill_process)
        cluster = FaultyCluster(location, nodes, catalog_proxy, seed)
        cluster.wait_until_ready()
        yield cluster
