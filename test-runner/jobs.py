"""Runs commands concurrently, longest first, each with a log file and, for root, a network namespace of its own."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path

JOB_TIMEOUT_SECONDS = 3600
TERMINATED_EXIT_STATUS = 128 + signal.SIGTERM

# The zone lab names its namespaces in /run/netns, so each job gets its own directory too. Some tests need a local
# address outside the loopback range; this one is reserved for documentation.
NAMESPACE_SCRIPT = """
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
PATH=$PATH:/usr/sbin ip -batch - <<END
link set lo up
address add 192.0.2.1/32 dev lo
END
exec "$@"
"""
NAMESPACE_PREFIX = ["unshare", "--net", "--mount", "sh", "-ec", NAMESPACE_SCRIPT, "sh"]


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    working_directory: Path
    output_directory: Path
    expected_seconds: float
    environment: dict[str, str] = field(default_factory=dict)
    needs_network: bool = False

    @property
    def log_file(self) -> Path:
        return self.output_directory / "output.log"


@dataclass(frozen=True)
class JobResult:
    job: Job
    exit_status: int
    elapsed_seconds: float


def can_create_namespaces() -> bool:
    return subprocess.run([*NAMESPACE_PREFIX, "true"], capture_output=True, check=False).returncode == 0


class JobPool:
    def __init__(self, concurrency: int, uses_namespaces: bool) -> None:
        self.concurrency = concurrency
        self.uses_namespaces = uses_namespaces
        self.stopped = threading.Event()

    def run_jobs(self, jobs: list[Job]) -> Iterator[JobResult]:
        """Yields each result when its job ends. An interrupt terminates the running jobs."""
        executor = ThreadPoolExecutor(self.concurrency)
        try:
            futures = [
                executor.submit(self.run_job, job)
                for job in sorted(jobs, key=lambda job: job.expected_seconds, reverse=True)
            ]
            for future in as_completed(futures):
                yield future.result()
        finally:
            self.stopped.set()
            executor.shutdown(cancel_futures=True)

    def run_job(self, job: Job) -> JobResult:
        job.output_directory.mkdir(parents=True)
        prefix = NAMESPACE_PREFIX if self.uses_namespaces and not job.needs_network else []
        start_time = time.monotonic()
        with job.log_file.open("a") as log:
            process = subprocess.Popen(
                [*prefix, *job.command],
                cwd=job.working_directory,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
            while process.poll() is None and not self.stopped.wait(0.2):
                if time.monotonic() - start_time > JOB_TIMEOUT_SECONDS:
                    log.write(f"the job exceeded its timeout of {JOB_TIMEOUT_SECONDS} s\n")
                    break
            # A terminated process can exit with status 0.
            exit_status = TERMINATED_EXIT_STATUS if process.returncode is None else process.returncode
            terminate_process_group(process)
        return JobResult(job, exit_status, time.monotonic() - start_time)


def terminate_process_group(process: subprocess.Popen[bytes]) -> None:
    """Sends SIGTERM first, which lets a command that is still running delete its cluster."""
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
            os.killpg(process.pid, signal_number)
            process.wait(30)
