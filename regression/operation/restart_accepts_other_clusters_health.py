"""`cluster restart` fails if a node of another cluster has taken the node's HTTP port, before the command or during it.

CONTROL=1 leaves the port free.
"""

import json
import os
import signal
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import requests
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

OPTIONS = ("--workers", "0", "--memory", "256MB")


def restart_node(cluster: Cluster) -> str:
    """Returns the error message, which is empty on success."""
    try:
        cluster.run_command("restart", "--node", "node-1")
    except RuntimeError as error:
        return str(error)
    return ""


def restart_with_late_health(cluster: Cluster, health: dict[str, object]) -> str:
    """Restarts the node while a server on its port answers with `health` only once the new process exists."""
    pid_file = cluster.state_directory / "node-1/pid"
    previous_pid = pid_file.read_text()

    class HealthHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(503 if pid_file.read_text() == previous_pid else 200)
            self.end_headers()
            self.wfile.write(json.dumps(health).encode())

    with HTTPServer(("127.0.0.1", cluster.http_port), HealthHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        message = restart_node(cluster)
        server.shutdown()
        return message


def find_violations() -> list[str]:
    with create_temp_directory() as data, Cluster(data, *OPTIONS) as cluster:
        # After SIGTERM, the ports are closed before the process exits.
        os.kill(cluster.list_nodes()[0]["pid"], signal.SIGTERM)
        assert wait_until(lambda: not cluster.list_nodes()[0]["running"], 120), "the node still runs"
        if not IS_CONTROL:
            with Cluster(data, *OPTIONS):
                health = requests.get(f"http://127.0.0.1:{cluster.http_port}/health", timeout=60).json()
                message = restart_node(cluster)
            if f"port {cluster.http_port} on 127.0.0.1 is in use" not in message:
                return [f"restart did not report the port that another cluster uses: message={message!r}"]
            message = restart_with_late_health(cluster, health)
            if "exited with status" not in message:
                return [f"restart accepted the health of another cluster: message={message!r}"]
        message = restart_node(cluster)
        return [message] if message else []


run_check(find_violations)
