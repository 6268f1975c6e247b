"""On a full disk, `security set-user` prints no password and changes no file.

The security directory is a tmpfs of 1 MB in a private mount namespace. CONTROL=1 does not fill it.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, SLUICE, create_temp_directory, run_check

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

PAGE_BYTES = 4096


def read_files(directory: Path) -> dict[str, bytes]:
    return {name: (directory / name).read_bytes() for name in ("users.json", "sluice.password")}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as volume:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", str(volume)], check=True)
        try:
            directory = volume / "secrets"
            subprocess.run([SLUICE, "security", "init", "--security-directory", directory], check=True, capture_output=True)
            # The service user's change needs one page for each of the two files.
            for user, free_page_count in (("acme", 0), ("sluice", 0), ("sluice", 1)):
                with open(volume / "filler", "wb", buffering=0) as filler:
                    with contextlib.suppress(OSError):
                        while not IS_CONTROL:
                            filler.write(bytes(PAGE_BYTES))
                    filler.truncate(max(0, filler.tell() - free_page_count * PAGE_BYTES))
                files = read_files(directory)
                result = subprocess.run([SLUICE, "security", "set-user", user, "--security-directory", directory], capture_output=True, check=False)
                is_saved, is_printed, is_changed = result.returncode == 0, bool(result.stdout), read_files(directory) != files
                if not is_saved == is_printed == is_changed:
                    violations.append(f"{user=} {free_page_count=}: {is_saved=} {is_printed=} {is_changed=}")
        finally:
            subprocess.run(["umount", "--lazy", str(volume)], check=True)
    return violations


run_check(find_violations)
