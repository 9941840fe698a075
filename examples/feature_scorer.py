#!/usr/bin/env python3
"""Authorizes and scores a charge in one HTTP call, on a cluster with the schema examples/scorer.yaml."""

import http.client
import json
import sys
import time
import uuid
from dataclasses import dataclass
from typing import Any

APPEND_PATH = "/v1/streams/transactions/events?features=scorer&timeout_ms=1000"
SOCKET_TIMEOUT_SECONDS = 1.5
RETRY_DELAY_SECONDS = 0.02
MIN_AMOUNT_SAMPLE_COUNT = 5
MAX_AMOUNT_DEVIATIONS = 4
MIN_TRAVEL_MILLIS = 3_600_000
MAX_CARDS_PER_DEVICE = 2
MAX_SMALL_CHARGE_COUNT = 7


@dataclass(frozen=True)
class Charge:
    """`device` is None at a point of sale."""

    id: str
    time_millis: int
    account: str
    card: str
    merchant: str
    amount_cents: int
    country: str
    device: str | None = None


@dataclass(frozen=True)
class Score:
    """`decline_reason` is None if the charge is within its limits. The rules of `missing_keys` were not checked."""

    decline_reason: str | None
    risk_signals: list[str]
    missing_keys: list[str]


class FeatureScorer:
    """Keeps a connection to one node of `addresses`, and moves to the next after a failure. Not thread-safe."""

    def __init__(self, addresses: list[str], timeout_seconds: float = 10) -> None:
        self._connections = [
            http.client.HTTPConnection(address, timeout=SOCKET_TIMEOUT_SECONDS) for address in addresses
        ]
        self._timeout_seconds = timeout_seconds

    def score_charge(self, charge: Charge) -> Score:
        """After a TimeoutError, call it again with the same charge, which counts once."""
        fields = {
            "account": charge.account,
            "card": charge.card,
            "merchant": charge.merchant,
            "amount": charge.amount_cents,
            "country": charge.country,
            "channel": "pos" if charge.device is None else "online",
        }
        if charge.device is not None:
            fields["device"] = charge.device
        event = {"id": charge.id, "time": charge.time_millis, "decision": "authorize", "fields": fields}
        answer = self._append_event(event)
        features = {key_name: key["aggregates"] for key_name, key in answer["features"].items()}
        return Score(answer.get("reason"), list_risk_signals(charge, features), answer["missing"])

    def _append_event(self, event: dict[str, Any]) -> dict[str, Any]:
        """Repeats the same event until a node answers it or refuses it for good."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            connection = self._connections[0]
            try:
                headers = {"Velocity-Time": str(get_time_millis())}
                connection.request("POST", APPEND_PATH, json.dumps(event).encode(), headers)
                response = connection.getresponse()
                answer = json.load(response)
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                connection.close()
                failure = str(error)
            else:
                if response.status == http.client.OK:
                    return answer
                failure = f"{answer['code']}: {answer['detail']}"
                if not answer["retryable"]:
                    raise ValueError(failure)
            if time.monotonic() >= deadline:
                raise TimeoutError(f"the outcome of event id={event['id']} is unknown: {failure}")
            self._connections.append(self._connections.pop(0))
            time.sleep(RETRY_DELAY_SECONDS)


def get_time_millis() -> int:
    return time.time_ns() // 1_000_000


def list_risk_signals(charge: Charge, features: dict[str, dict[str, Any]]) -> list[str]:
    """`features` has the aggregates of each key that is not missing, from before the charge."""
    signals = []
    card = features.get("card")
    if card and card["count_30d"] >= MIN_AMOUNT_SAMPLE_COUNT:
        max_amount = card["avg_amount_30d"] + MAX_AMOUNT_DEVIATIONS * card["stddev_amount_30d"]
        if charge.amount_cents > max_amount:
            signals.append("unusual_amount")
    if (
        card
        and card["last_approved_country"] not in (None, charge.country)
        and charge.time_millis - card["last_time"] < MIN_TRAVEL_MILLIS
    ):
        signals.append("impossible_travel")
    if "device" in features and features["device"]["cards_1d"] > MAX_CARDS_PER_DEVICE:
        signals.append("shared_device")
    if "merchant" in features and features["merchant"]["small_charges_10m"] > MAX_SMALL_CHARGE_COUNT:
        signals.append("card_testing_at_merchant")
    return signals


def main() -> None:
    """Scores five ordinary charges, and then a large one abroad and one above the card's limit."""
    if len(sys.argv) != 2:
        sys.exit("usage: examples/feature_scorer.py HOST:HTTP_PORT[,HOST:HTTP_PORT...]")
    scorer = FeatureScorer(sys.argv[1].split(","))
    account = str(uuid.uuid4())
    for amount_cents in (1200, 900, 1500, 1100, 1300, 60_000, 70_000):
        country = "US" if amount_cents < 60_000 else "NG"
        charge = Charge(str(uuid.uuid4()), get_time_millis(), account, "4111", "grocer", amount_cents, country)
        print(f"{amount_cents:6} {country} {scorer.score_charge(charge)}")


if __name__ == "__main__":
    main()
