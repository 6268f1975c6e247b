#!/usr/bin/env python3
"""Downloads the files of GeneratorMain that can hold a tenant's rows, so that DuckDB can check its answers.

    download_tenant.py BUCKET_URL TENANT_ID OUTPUT_DIRECTORY
"""

import math
import re
import shutil
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

bucket_url, tenant_id, output_directory = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
first_share, last_share = math.log(tenant_id, 3001) - 1e-4, math.log(tenant_id + 1, 3001) + 1e-4


def list_keys() -> list[str]:
    keys: list[str] = []
    while True:
        with urllib.request.urlopen(f"{bucket_url}?start-after={keys[-1] if keys else ''}") as reply:
            page = re.findall("<Key>(.*?)</Key>", reply.read().decode())
        if not page:
            return keys
        keys += page


def download_object(key: str) -> None:
    match = re.search(r"(\d+)_of_(\d+)", key)
    if match and int(match[1]) / int(match[2]) <= last_share and (int(match[1]) + 1) / int(match[2]) >= first_share:
        (output_directory / key).parent.mkdir(parents=True, exist_ok=True)
        urllib.request.urlretrieve(f"{bucket_url}/{key}", output_directory / key)


shutil.rmtree(output_directory, ignore_errors=True)
with ThreadPoolExecutor(8) as executor:
    list(executor.map(download_object, list_keys()))
