"""Divides test classes into jobs for JUnit's console launcher, and reads the reports of these jobs."""

from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from xml.etree import ElementTree

from jobs import Job, JobResult
from modules import Module, read_junit_parameters

DURATIONS_FILE = Path(__file__).with_name("durations.tsv")
# Shorter classes are not recorded.
DEFAULT_CLASS_SECONDS = 2
# Classes share a JVM up to this duration, which amortizes its start and its compilation.
BATCH_SECONDS = 90
SUMMARY_PREFIX = "Test run finished after"


@dataclass(frozen=True)
class CaseResult:
    class_name: str
    name: str
    seconds: float
    status: str
    detail: str


def create_test_jobs(module: Module, class_names: list[str], is_extended: bool, output_directory: Path) -> list[Job]:
    durations = read_durations()
    batches: list[dict[str, float]] = []
    for class_name in sorted(class_names, key=lambda name: -durations.get(name, 0)):
        seconds = durations.get(class_name, DEFAULT_CLASS_SECONDS)
        if not batches or sum(batches[-1].values()) + seconds > BATCH_SECONDS:
            batches.append({})
        batches[-1][class_name] = seconds
    return [create_batch_job(module, batch, is_extended, output_directory) for batch in batches]


def create_batch_job(module: Module, batch: dict[str, float], is_extended: bool, output_directory: Path) -> Job:
    name = f"{module.name}/{next(iter(batch)).rpartition('.')[2]}" + (f"+{len(batch) - 1}" if len(batch) > 1 else "")
    job_directory = output_directory / module.name / next(iter(batch))
    command = [
        *module.create_java_command(),
        *("org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors"),
        *("--details=summary", f"--reports-dir={job_directory}"),
        *(f"--config={parameter}" for parameter in read_junit_parameters()),
        *([] if is_extended else ["--exclude-tag=extended"]),
        *(f"--select-class={class_name}" for class_name in batch),
    ]
    environment = module.read_surefire_settings("environmentVariables")
    return Job(name, command, module.directory, job_directory, sum(batch.values()), environment)


def read_case_results(job_directory: Path) -> list[CaseResult]:
    return [
        parse_case(element)
        for report_file in sorted(job_directory.glob("TEST-*.xml"))
        for element in ElementTree.parse(report_file).iter("testcase")
    ]


def require_complete_run(result: JobResult) -> JobResult:
    """Fails a test job whose JVM exited with status 0 before the launcher printed its summary."""
    log_file = result.job.log_file
    if result.exit_status != 0 or SUMMARY_PREFIX in log_file.read_text(errors="replace"):
        return result
    with log_file.open("a") as log:
        log.write("the JVM exited with status 0 before the end of its tests\n")
    return replace(result, exit_status=1)


def parse_case(element: ElementTree.Element) -> CaseResult:
    status, detail = "passed", ""
    for child in element:
        if child.tag in ("skipped", "failure", "error"):
            status, detail = "skipped" if child.tag == "skipped" else "failed", (child.text or "").strip()
    class_name = element.attrib["classname"].partition("$")[0]
    return CaseResult(class_name, element.attrib["name"], float(element.attrib["time"]), status, detail)


def read_durations() -> dict[str, float]:
    rows = (line.split("\t") for line in DURATIONS_FILE.read_text().splitlines())
    return {class_name: float(seconds) for seconds, class_name in rows}


def write_durations(cases: list[CaseResult], output_file: Path) -> None:
    """Writes the durations of the classes of `cases` in the format of `DURATIONS_FILE`."""
    durations: Counter[str] = Counter()
    for case in cases:
        durations[case.class_name] += round(case.seconds * 1000)
    output_file.write_text(
        "".join(
            f"{millis // 1000}\t{class_name}\n"
            for class_name, millis in sorted(durations.items())
            if millis > 2000 * DEFAULT_CLASS_SECONDS
        )
    )
