"""Networks of real validator processes. SALTMARSH_PROGRAM names the `saltmarsh` program."""

import os
import subprocess
import time
from contextlib import contextmanager

import pytest

from saltmarsh import Client, ConfigError, Participant, RequestError, Transfer

TIMEOUT_S = 120


@contextmanager
def run_devnet(directory, *extra_options):
    program = os.environ.get("SALTMARSH_PROGRAM", "saltmarsh")
    options = ["--block-interval-ms=50", "--checkpoint-interval-blocks=16", *extra_options]
    with subprocess.Popen(
        [program, "devnet", "--output-directory", directory, *options]
    ) as process:
        try:
            deadline = time.monotonic() + TIMEOUT_S
            while True:
                assert process.poll() is None and time.monotonic() < deadline
                try:
                    Participant(directory / "client.toml").send_transfer(Transfer(249, 249, 0))
                    break
                except (ConfigError, RequestError):
                    time.sleep(0.05)
            yield directory
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def devnet(tmp_path_factory):
    """Each test uses its own accounts."""
    with run_devnet(tmp_path_factory.mktemp("running") / "devnet") as directory:
        yield directory


@pytest.fixture(scope="session")
def stopped_devnet(tmp_path_factory):
    with run_devnet(tmp_path_factory.mktemp("stopped") / "devnet") as directory:
        return directory


@pytest.fixture
def bank(devnet):
    return Participant(Client(devnet / "client.toml", read_timeout_s=TIMEOUT_S))
