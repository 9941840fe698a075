#!/usr/bin/env python3
"""Writes test data with a release, and records that release's answers.

Usage: write_data.py RELEASE_LAUNCHER OUTPUT_DIRECTORY BASE_PORT

OUTPUT_DIRECTORY must hold the schema.yaml to use.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CARDS = [f"55000000000000{index:02}" for index in range(8)]
ACCOUNTS = [f"account-{index}" for index in range(4)]
MERCHANTS = ["m0", "m1", "Café, Süd"]
HOUR_MILLIS = 3_600_000
ARCHIVE_DELAY_SECONDS = 10
NODE_IDS = (1, 2, 3)


class Cluster:
    """A local cluster of the release. `writes` lists the write requests that it was sent."""

    def __init__(self, launcher: str, directory: Path, base_port: int) -> None:
        self.launcher = launcher
        self.directory = directory
        self.base_port = base_port
        self.writes: list[Json] = []
        self.erased_accounts: set[str] = set()

    def run_command(self, *arguments: object) -> str:
        command = [self.launcher, *map(str, arguments), "--directory", str(self.directory)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_status(self) -> str:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.base_port + 1}/v1/status") as response:
            return response.read().decode()

    def send_request(self, request: Json) -> Json:
        key = request.get("idempotency_key")
        http_request = urllib.request.Request(
            f"http://127.0.0.1:{self.base_port + 1}/v1/streams/{request['path']}",
            data=json.dumps(request["body"]).encode() if "body" in request else None,
            headers={"Idempotency-Key": key} if key else {},
        )
        try:
            with urllib.request.urlopen(http_request) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            return json.load(error)

    def send_write(self, request: Json) -> Json:
        answer = self.send_request(request)
        if "code" in answer:
            raise RuntimeError(f"request {request} failed: {answer}")
        self.writes.append(request)
        return answer

    def append_event(self, stream: str, event_id: str, fields: Json, **members: object) -> Json:
        return self.send_write({"path": f"{stream}/events", "body": {"id": event_id, "fields": fields, **members}})

    def run_decision(self, stream: str, name: str, idempotency_key: str, **body: object) -> Json:
        return self.send_write({"path": f"{stream}/decisions/{name}", "idempotency_key": idempotency_key, "body": body})

    def kill_nodes(self) -> None:
        """Simulates a power loss: no final checkpoint is written, and the markers are deleted."""
        state = json.loads((self.directory / "cluster.json").read_text())
        for node in state["nodes"]:
            with contextlib.suppress(ProcessLookupError):
                if node["pid"]:
                    os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        for marker in Path("/dev/shm").glob(f"velocity-{state['plan']['cluster_id']}-*.marker"):
            marker.unlink()

    def archive_data(self, archive: Path) -> str:
        """Archives the nodes' data directories without unused log space, and returns the cluster id."""
        with tempfile.TemporaryDirectory() as staging_directory:
            for node_id in NODE_IDS:
                shutil.copytree(
                    self.directory / f"node-{node_id}/data",
                    Path(staging_directory, f"data-{node_id}"),
                    ignore=shutil.ignore_patterns("*.free", "zeroing.tmp"),
                )
            shutil.make_archive(str(archive), "zip", staging_directory)
        return json.loads((self.directory / "cluster.json").read_text())["plan"]["cluster_id"]


def write_schema(directory: Path, version: int) -> Path:
    text = (directory / "schema.yaml").read_text()
    path = directory / f"schema-{version}.yaml"
    path.write_text(re.sub(f"^#[1-{version}] ", "", text, flags=re.MULTILINE))
    return path


def write_traffic(cluster: Cluster, phase: str, extra_fields: Json) -> None:
    now_millis = int(time.time() * 1000)
    for index, card in enumerate(CARDS):
        fields = {"card": card, "merchant": MERCHANTS[index % 3], "amount": 300 + 100 * index, **extra_fields}
        optional_fields = {
            "country": phase.upper(),
            "device": f"d{index // 6}",
            "online": True,
            "settled_at": now_millis,
        }
        cluster.append_event("transactions", f"{phase}-plain", fields)
        cluster.append_event(
            "transactions", f"{phase}-late", fields | optional_fields, time=now_millis - 30 * HOUR_MILLIS
        )
        cluster.append_event("transactions", f"{phase}-guarded", fields | optional_fields, decision="authorize")
        cluster.append_event(
            "transactions", f"{phase}-backdated", fields, decision="authorize", time=now_millis - 60_000
        )
        cluster.append_event(
            "transactions", f"{phase}-screened", fields, decision="screen", parameters={"score": 10 * index}
        )
        refund = {"key": card, "event_id": f"{phase}-plain"}
        for key in (f"{phase}-{index}", f'"{phase}-quoted-{index}"', f'"{phase}, {index}"'):
            cluster.run_decision("transactions", "refund", key, **refund, parameters={"amount": 200})
        cluster.run_decision("transactions", "refund", f"{phase}-default-{index}", **refund)
        if index % 2:
            cluster.run_decision(
                "transactions", "set_daily_limit", f"{phase}-limit-{index}", key=card, parameters={"limit": 1500}
            )
        cluster.append_event(
            "logins", phase, {"user": f"u{index}", "address": "a0"}, time=now_millis - index * HOUR_MILLIS
        )
        defect = {"card": CARDS[0], "merchant": f"{phase}{index}", "amount": 50 * index}
        cluster.append_event("defects", f"{phase}-capped-{index}", defect, decision="capped")
        cluster.append_event("defects", f"{phase}-ratio-{index}", defect, decision="ratio")
        late = defect | {"card": CARDS[1], "amount": 1000}
        cluster.append_event(
            "defects", f"{phase}-late-{index}", late, decision="capped", time=now_millis - HOUR_MILLIS // 2
        )
    cluster.run_decision("transactions", "refund", f"{phase}-absent", key=CARDS[0], event_id="absent")
    cluster.run_decision("defects", "tagged", f"{phase}-tagged", key=CARDS[0], event_id=f"{phase}-capped-0")
    write_account_traffic(cluster, phase)


def write_account_traffic(cluster: Cluster, phase: str) -> None:
    for index, account in enumerate(ACCOUNTS):
        if account in cluster.erased_accounts:
            continue
        fields = {"account": account, "card": phase, "merchant": MERCHANTS[index % 3], "amount": 100 + index}
        cluster.append_event("accounts", f"{phase}-plain", fields | {"amount": 40})
        cluster.append_event("accounts", f"{phase}-approved", fields, decision="authorize")
        recorded = {"outcome": "approved", "decision_id": "none"}
        cluster.append_event("accounts", f"{phase}-recorded", fields, decision="authorize", **recorded)
        cluster.run_decision("accounts", "block", f"{phase}-block-{index}", key=f"{account},{phase}")
        cluster.append_event("accounts", f"{phase}-declined", fields, decision="authorize")
        for event_id in (f"{phase}-recorded", f"{phase}-absent"):
            cluster.run_decision("accounts", "reverse", f"{event_id}-reverse-{index}", key=account, event_id=event_id)


def erase_account(cluster: Cluster, account: str) -> None:
    answer = cluster.send_request({"path": "accounts/keys/erase", "body": {"key": account}})
    if "code" in answer:
        raise RuntimeError(f"the erasure of account={account} failed: {answer}")
    cluster.erased_accounts.add(account)


@contextlib.contextmanager
def follow_cluster(cluster: Cluster, target: Path) -> Iterator[None]:
    """Archives the cluster. The follower is killed at the end, as when all machines are lost."""
    command = [cluster.launcher, "backup", "--follow", "--directory", str(cluster.directory), str(target)]
    with subprocess.Popen(command) as follower:
        try:
            time.sleep(ARCHIVE_DELAY_SECONDS)
            yield
            time.sleep(ARCHIVE_DELAY_SECONDS)
        finally:
            follower.kill()


def accept_data_loss(cluster: Cluster) -> None:
    """Starts a new timeline in every partition, with no write lost: node 3 is down while the others have no proof."""
    cluster.kill_nodes()
    nodes = [
        subprocess.Popen([cluster.launcher, "server", "--config", cluster.directory / f"node-{node_id}/node.yaml"])
        for node_id in NODE_IDS[:2]
    ]
    try:
        time.sleep(10)
        for node_id in NODE_IDS[:2]:
            if "accept-data-loss" in cluster.get_status():
                cluster.run_command("node", "accept-data-loss", node_id, "--give-up", NODE_IDS[2])
                time.sleep(5)
        write_traffic(cluster, "timeline", {})
    finally:
        for node in nodes:
            node.terminate()
            node.wait()
    cluster.run_command("cluster", "start")


@contextlib.contextmanager
def write_concurrently(cluster: Cluster) -> Iterator[None]:
    stopped = threading.Event()

    def append_events() -> None:
        for index in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
            cluster.send_request(
                {
                    "path": "concurrent/events",
                    "body": {"id": f"e{index}", "fields": {"source": "s", "destination": "d"}},
                }
            )

    thread = threading.Thread(target=append_events)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


def list_reads(writes: list[Json]) -> list[Json]:
    keys = [("transactions", "card", card) for card in CARDS]
    keys += [("transactions", "merchant", merchant) for merchant in MERCHANTS]
    keys += [
        ("transactions", "device", "d0"),
        ("transactions", "device", "d1"),
        ("transactions", "card_merchant", f"{CARDS[0]},m0"),
    ]
    keys += [("logins", "user", "u1"), ("logins", "address", "a0"), ("defects", "card", CARDS[0])]
    keys += [("accounts", "merchant", merchant) for merchant in MERCHANTS]
    for account in ACCOUNTS:
        keys += [("accounts", "account", account), ("accounts", "account_merchant", f"{account},m0")]
        keys += [("accounts", "card", f"{account},{phase}") for phase in ("first", "logged")]
    paths = [f"{stream}/keys/{name}/{urllib.parse.quote(value)}" for stream, name, value in keys]
    paths += [f"transactions/keys/card/{card}/state" for card in CARDS]
    for write in writes:
        if write["path"] == "transactions/events":
            paths.append(f"transactions/keys/card/{write['body']['fields']['card']}/events/{write['body']['id']}")
        elif "idempotency_key" in write:
            paths.append(f"{write['path']}/outcomes/{urllib.parse.quote(write['idempotency_key'])}")
    return [{"path": path} for path in paths]


def write_data(cluster: Cluster, restored: Cluster, work_directory: Path, output_directory: Path) -> None:
    shutil.copy(output_directory / "schema.yaml", work_directory)
    shape = ("--shards", 1, "--base-port", cluster.base_port)
    cluster.run_command("cluster", "start", "--schema", write_schema(work_directory, 1), "--partitions", 6, *shape)
    write_traffic(cluster, "first", {})
    cluster.run_command("node", "add", "--zone", "a")
    cluster.run_command("node", "drain", 4)
    cluster.run_command("node", "remove", 4)
    accept_data_loss(cluster)
    cluster.run_command("schema", "apply", write_schema(work_directory, 2), "--backfill")
    write_traffic(cluster, "checkpointed", {"fee": 7})
    erase_account(cluster, ACCOUNTS[-1])
    cluster.run_command("checkpoint")
    cursor = cluster.send_request({"path": "transactions/outcomes"})["cursor"]
    cluster.run_command("schema", "apply", write_schema(work_directory, 3))
    with follow_cluster(cluster, work_directory / "archive"):
        write_traffic(cluster, "logged", {"fee": 9})
        erase_account(cluster, ACCOUNTS[-2])
        cluster.run_decision("accounts", "pay", "archived", key=ACCOUNTS[0], event_id="logged-plain")
        with write_concurrently(cluster):
            cluster.run_command("backup", work_directory / "backup")
    exchanges = [
        {**request, "answer": cluster.send_request(request)} for request in list_reads(cluster.writes) + cluster.writes
    ]
    recording = {
        "token": cluster.send_request({"path": "transactions/keys/merchant/m0"})["token"],
        "cursor": cursor,
        "outcomes": cluster.send_request({"path": "transactions/outcomes"})["outcomes"],
        "outcomes_after_cursor": cluster.send_request({"path": f"transactions/outcomes?after={cursor}"})["outcomes"],
        "exchanges": exchanges,
    }
    cluster.kill_nodes()
    secret_file = cluster.directory / "secrets/cluster-secret"
    restored.run_command("restore", work_directory / "backup", "--secret-file", secret_file, *shape)
    restored.kill_nodes()
    recording |= {
        "cluster_id": cluster.archive_data(output_directory / "cluster"),
        "restored_cluster_id": restored.archive_data(output_directory / "restored"),
        "secret": secret_file.read_text(),
        "end_time": int(time.time() * 1000),
    }
    for name in ("backup", "archive"):
        shutil.make_archive(str(output_directory / name), "zip", work_directory / name)
    (work_directory / "recording").mkdir()
    (work_directory / "recording/recording.json").write_text(json.dumps(recording, indent=1))
    shutil.make_archive(str(output_directory / "recording"), "zip", work_directory / "recording")


def main() -> None:
    launcher, output_directory, base_port = sys.argv[1:]
    with tempfile.TemporaryDirectory() as work_directory:
        clusters = [Cluster(launcher, Path(work_directory, name), int(base_port)) for name in ("cluster", "restored")]
        try:
            write_data(*clusters, Path(work_directory), Path(output_directory).resolve())
        finally:
            for cluster in clusters:
                if cluster.directory.exists():
                    cluster.run_command("cluster", "stop")


if __name__ == "__main__":
    main()
