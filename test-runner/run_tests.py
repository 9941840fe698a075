"""Compiles once, and then runs the format checks, the lint and the tests concurrently."""

import argparse
import ctypes
import errno
import os
import shutil
import subprocess
import sys
import time
from collections import Counter

from jobs import Job, JobPool, JobResult, can_create_namespaces
from junit import CaseResult, create_test_jobs, read_case_results, require_complete_run, write_durations
from modules import CLASS_PATH_FILE, ROOT_DIRECTORY, Module, list_changed_modules, list_modules

OUTPUT_DIRECTORY = ROOT_DIRECTORY / "target/test-results"
MAVEN_COMMAND = ["./mvnw", "-q", "-B", "--no-transfer-progress"]
# Most of the long jobs wait for a cluster of three nodes, whose timeouts assume that it gets CPU time.
CPUS_PER_JOB = 5
# Any change can break these: seeded faults in the simulator, and kills of real nodes.
SMOKE_TEST_NAMES = ["RandomFaultsTest", "EndToEndTest"]
LOG_TAIL_LINE_COUNT = 150
IO_URING_SETUP_SYSCALL = 425


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/test", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="a module or a test class (default: all, with lint)")
    parser.add_argument("--extended", action="store_true", help="also run the tests that are tagged `extended`")
    parser.add_argument(
        "--changed",
        nargs="?",
        const="HEAD",
        metavar="REVISION",
        help=f"check the modules that differ from REVISION (default: HEAD), and run {' and '.join(SMOKE_TEST_NAMES)}",
    )
    parser.add_argument("--distribution", action="store_true", help="also run distribution/test")
    parser.add_argument("--fail-on-skip", action="store_true", help="fail if a test lacks a tool or a permission")
    parser.add_argument(
        "--jobs", type=int, help=f"concurrent jobs (default: one per {CPUS_PER_JOB} CPUs for root, or 1)"
    )
    arguments = parser.parse_args()
    for name in arguments.names:
        if not select_test_classes([name]):
            parser.error(f"{name} is neither a test class nor a module with tests")
    return arguments


def select_test_classes(names: list[str]) -> dict[Module, list[str]]:
    classes_by_module = {
        module: [
            class_name
            for class_name in module.list_test_classes()
            if module.name in names or class_name.rpartition(".")[2] in names
        ]
        for module in list_modules()
    }
    return {module: class_names for module, class_names in classes_by_module.items() if class_names}


def select_projects(modules: list[Module]) -> list[str]:
    return ["-pl", ",".join(module.name for module in modules), "-am"]


def compile_modules(modules: list[Module], profile_options: list[str]) -> None:
    """Packages the modules too, so that other modules' tests use the client's jar with its relocated libraries."""
    goals = ["package", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"]
    command = [*MAVEN_COMMAND, "-T1C", "-Dquick", "-DskipTests", *profile_options, *select_projects(modules), *goals]
    if subprocess.run(command, cwd=ROOT_DIRECTORY, check=False).returncode != 0:
        sys.exit("the compilation failed")


def create_command_job(name: str, command: list[str], expected_seconds: float) -> Job:
    return Job(name, command, ROOT_DIRECTORY, OUTPUT_DIRECTORY / name, expected_seconds, needs_network=True)


def create_lint_jobs(modules: list[Module], profile_options: list[str]) -> list[Job]:
    jobs = [create_command_job("scripts", ["test-runner/check-scripts"], 10)]
    if modules:
        command = [*MAVEN_COMMAND, "-T3", "-Dvelocity.lint", *profile_options, *select_projects(modules)]
        jobs.append(create_command_job("lint", [*command, "test-compile", "spotless:check"], 300))
    return jobs


def report_job(result: JobResult, cases: list[CaseResult], elapsed_seconds: float) -> None:
    status = "passed" if result.exit_status == 0 else f"FAILED with exit status {result.exit_status}:"
    print(f"[{elapsed_seconds:4.0f} s] {status} {result.job.name}: {result.elapsed_seconds:.0f} s, {len(cases)} tests")
    if result.exit_status != 0 or result.job.name == "scripts":
        lines = result.job.log_file.read_text(errors="replace").splitlines()
        print(*lines[-LOG_TAIL_LINE_COUNT:], sep="\n", end="\n" if lines else "")


def is_io_uring_refused() -> bool:
    """Calls io_uring_setup without the product's code, so that a defect there cannot excuse its own tests."""
    ctypes.CDLL(None, use_errno=True).syscall(IO_URING_SETUP_SYSCALL, 0, None)
    return ctypes.get_errno() in (errno.ENOSYS, errno.EPERM)


def report_summary(results: list[JobResult], cases: list[CaseResult], fails_on_skip: bool) -> bool:
    """Returns whether the run passed."""
    failed_jobs = [result.job for result in results if result.exit_status != 0]
    skipped_cases = [case for case in cases if case.status == "skipped"]
    for case in cases:
        if case.status != "passed":
            print(f"{case.status}: {case.class_name}.{case.name}: {case.detail.partition(chr(10))[0][:300]}")
    for job in failed_jobs:
        print(f"failed job: {job.name}; its output is in {job.log_file}")
    if is_io_uring_refused():
        skipped_cases = [case for case in skipped_cases if "io_uring" not in case.detail]
    if fails_on_skip and skipped_cases:
        print(f"{len(skipped_cases)} tests were skipped, which --fail-on-skip does not allow")
    counts = Counter(case.status for case in cases)
    print(f"tests: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return not failed_jobs and not (fails_on_skip and skipped_cases)


def list_missing_classes(
    classes_by_module: dict[Module, list[str]], cases: list[CaseResult], arguments: argparse.Namespace
) -> list[str]:
    """Returns the selected classes without a result. An excluded tag excuses a class, unless it was named."""
    reported_names = {case.class_name for case in cases}
    return [
        class_name
        for module, class_names in classes_by_module.items()
        for class_name in class_names
        if class_name not in reported_names
        if arguments.extended
        or class_name.rpartition(".")[2] in arguments.names
        or not module.has_extended_tests(class_name)
    ]


def main() -> None:
    arguments = parse_arguments()
    start_time = time.monotonic()
    names, lint_modules = arguments.names, None
    if arguments.changed:
        lint_modules = list_changed_modules(arguments.changed)
        names = [*names, *(module.name for module in lint_modules), *SMOKE_TEST_NAMES]
    elif not names:
        lint_modules = list_modules()
        names = [module.name for module in lint_modules]
    classes_by_module = select_test_classes(names)
    profile_options = ["-Pextended"] if arguments.extended else []
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    compile_modules(list(classes_by_module), profile_options)
    if arguments.extended and any(name in names for name in ("cli", "ReleaseUpgradeTest")):
        # ReleaseUpgradeTest is skipped if this fails, as in a checkout without history.
        subprocess.run(["compatibility/build-previous-release"], cwd=ROOT_DIRECTORY, check=False)

    jobs = [] if lint_modules is None else create_lint_jobs(lint_modules, profile_options)
    if arguments.distribution:
        jobs.append(create_command_job("distribution", ["distribution/test"], 300))
    test_jobs = [
        job
        for module, class_names in classes_by_module.items()
        for job in create_test_jobs(module, class_names, arguments.extended, OUTPUT_DIRECTORY)
    ]
    jobs += test_jobs
    # Without namespaces, concurrent clusters could choose the same ports.
    uses_namespaces = can_create_namespaces()
    concurrency = arguments.jobs or (max(1, len(os.sched_getaffinity(0)) // CPUS_PER_JOB) if uses_namespaces else 1)
    print(f"running {len(jobs)} jobs, {concurrency} at a time; their output is in {OUTPUT_DIRECTORY}")

    results: list[JobResult] = []
    cases: list[CaseResult] = []
    for job_result in JobPool(concurrency, uses_namespaces).run_jobs(jobs):
        result = require_complete_run(job_result) if job_result.job in test_jobs else job_result
        job_cases = read_case_results(result.job.output_directory)
        report_job(result, job_cases, time.monotonic() - start_time)
        results.append(result)
        cases += job_cases
    write_durations(cases, OUTPUT_DIRECTORY / "durations.tsv")
    has_passed = report_summary(results, cases, arguments.fail_on_skip)
    if missing_names := list_missing_classes(classes_by_module, cases, arguments):
        sys.exit(f"no test ran in {', '.join(missing_names)}; tests that are tagged `extended` need --extended")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
