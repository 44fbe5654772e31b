"""Saves a released cluster whose last snapshot adds only a redelivery, before and after a restart.

README.md in this directory has the command and describes the output.
"""

import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from create_cluster import (
    Cluster,
    Webhook,
    apply_arguments,
    archive_cluster,
    record_answers,
    wait_until,
)

SNAPSHOT_INTERVAL_SECONDS = 30
REPLICA_COUNT = 5


def main() -> None:
    binary, output_directory = apply_arguments(__doc__)
    workspace = Path(tempfile.mkdtemp())
    directory = workspace / "cluster"
    cluster = Cluster(binary, directory, Webhook())
    try:
        for index in range(3):
            cluster.finish_job(cluster.submit_check(f"job-{index}", f"b-{index}"))
        time.sleep(SNAPSHOT_INTERVAL_SECONDS + 10)
        job_id = cluster.jobs[0]["document"]["job_id"]
        cluster.call_agent("bank-00", f"/v1/checks/{job_id}/redeliver", {})
        time.sleep(SNAPSHOT_INTERVAL_SECONDS + 10)
        answers = record_answers(cluster, {})
    finally:
        cluster.stop()

    def save_fixture(name: str) -> None:
        (output_directory / name).mkdir()
        (output_directory / name / "answers.json").write_text(json.dumps(answers, indent=1) + "\n")
        archive_cluster(binary, directory, output_directory / name / "cluster.tar.gz")

    save_fixture("redelivered")
    with subprocess.Popen([binary, "up", "--directory", directory]) as process:
        try:
            wait_until(
                "every replica has set its storage aside",
                lambda: len(list(directory.glob("*/data/terminal.damaged"))) == REPLICA_COUNT,
            )
            time.sleep(3)
        finally:
            process.terminate()
    save_fixture("set-aside")
    shutil.rmtree(workspace)


if __name__ == "__main__":
    main()
