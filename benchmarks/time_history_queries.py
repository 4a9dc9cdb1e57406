#!/usr/bin/env python3
"""Times feed and statement requests against one validator that needs no access token."""

import argparse
import json
import time
import urllib.request
from collections import Counter
from typing import Any

REPEAT_COUNT = 3


def fetch_json(url: str) -> tuple[Any, float]:
    """Returns the response body and the request's duration in milliseconds."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    start_time = time.perf_counter()
    with opener.open(url) as response:
        body = response.read()
    duration_ms = (time.perf_counter() - start_time) * 1000
    return json.loads(body), duration_ms


def list_queries(base_url: str) -> dict[str, str]:
    """Takes accounts of three frequencies from the first 10,000 transfers."""
    page, _ = fetch_json(f"{base_url}/v1/feed?limit=10000")
    counts = Counter(entry["payee"] for entry in page["entries"]).most_common()
    height = page["finalized_height"]
    queries = {
        "feed, no filter": "feed?limit=10000",
        "feed, participant 100": "feed?participant=100&limit=10000",
    }

    def count_entries(account: int) -> int:
        url = f"{base_url}/v1/accounts/{account}/statement?to_height={min(height, 1023)}"
        return len(fetch_json(url)[0]["entries"])

    cold_account = min((account for account, _ in counts[-20:]), key=count_entries)
    for name, account in {
        "hot": counts[0][0],
        "warm": counts[-1][0],
        "cold": cold_account,
    }.items():
        statement = f"accounts/{account}/statement?limit=10000"
        queries |= {
            f"statement, {name}, from the middle": f"{statement}&from_height={height * 3 // 5}",
            f"statement, {name}, from genesis": statement,
            f"feed, {name} account": f"feed?account={account}&limit=10000",
        }
    return queries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the validator's API URL")
    base_url = parser.parse_args().url
    print("| Request | Entries | Milliseconds, in order |\n|---|---|---|")
    for name, path in list_queries(base_url).items():
        results = [fetch_json(f"{base_url}/v1/{path}") for _ in range(REPEAT_COUNT)]
        durations = ", ".join(f"{duration_ms:.0f}" for _, duration_ms in results)
        print(f"| {name} | {len(results[0][0]['entries']):,} | {durations} |")


if __name__ == "__main__":
    main()
