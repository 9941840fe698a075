"""The Maven modules of the checkout, with their test classes and the settings of their test JVMs."""

import os
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
CLASS_PATH_FILE = "target/test-class-path.txt"
SUREFIRE_PATH = "{*}build/{*}plugins/{*}plugin[{*}artifactId='maven-surefire-plugin']/{*}configuration"


@dataclass(frozen=True)
class Module:
    name: str

    @property
    def directory(self) -> Path:
        return ROOT_DIRECTORY / self.name

    def list_test_classes(self) -> list[str]:
        source_directory = self.directory / "src/test/java"
        return sorted(
            ".".join(file.relative_to(source_directory).with_suffix("").parts)
            for file in source_directory.rglob("*Test.java")
        )

    def has_extended_tests(self, class_name: str) -> bool:
        source_file = self.directory / "src/test/java" / f"{class_name.replace('.', '/')}.java"
        return '@Tag("extended")' in source_file.read_text(encoding="utf-8")

    def create_java_command(self) -> list[str]:
        """Returns the command of a JVM with the options that Surefire would use, without its main class."""
        properties = self.read_surefire_settings("systemPropertyVariables")
        class_path = [self.directory / "target/test-classes", self.directory / "target/classes"]
        return [
            f"{os.environ['JAVA_HOME']}/bin/java",
            "-ea",
            *shlex.split(read_pom(ROOT_DIRECTORY).findtext(SUREFIRE_PATH + "/{*}argLine", "")),
            *(f"-D{name}={value}" for name, value in properties.items()),
            "-cp",
            ":".join([*map(str, class_path), (self.directory / CLASS_PATH_FILE).read_text()]),
        ]

    def read_surefire_settings(self, element_name: str) -> dict[str, str]:
        return {
            element.tag.rpartition("}")[2]: (element.text or "").replace("${project.basedir}", str(self.directory))
            for element in read_pom(self.directory).iterfind(f"{SUREFIRE_PATH}/{{*}}{element_name}/*")
        }


def read_pom(directory: Path) -> ElementTree.Element:
    return ElementTree.parse(directory / "pom.xml").getroot()


def read_junit_parameters() -> list[str]:
    """Returns the JUnit configuration parameters of the root POM, as NAME=VALUE."""
    text = read_pom(ROOT_DIRECTORY).findtext(SUREFIRE_PATH + "/{*}properties/{*}configurationParameters", "")
    return ["".join(line.split()) for line in text.strip().splitlines()]


def list_modules() -> list[Module]:
    return [Module(element.text or "") for element in read_pom(ROOT_DIRECTORY).iterfind("{*}modules/{*}module")]


def list_changed_modules(base_revision: str) -> list[Module]:
    """Returns the modules whose files differ from `base_revision` or are untracked; all if the root POM differs."""
    paths = [
        path
        for arguments in (["diff", "--name-only", base_revision, "--"], ["ls-files", "--others", "--exclude-standard"])
        for path in subprocess.check_output(["git", *arguments], cwd=ROOT_DIRECTORY, text=True).splitlines()
    ]
    return [
        module
        for module in list_modules()
        if any(path == "pom.xml" or path.startswith(module.name + "/") for path in paths)
    ]
