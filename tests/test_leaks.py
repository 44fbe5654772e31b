"""Damages each file that holds a secret, and searches all output for the secret.

`clients/python/tests/test_postgresql.py` does the same with a database's messages.
"""

import base64
import json
import os
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, Cluster, run_cluster, wait_until

BORROWER_ID = b"7QX3ZK9WV5JM1RB8"
PASSWORD = b"wqzjxkvbhgfmplrt"
AMOUNTS = [b"15381927463", b"11472839157", b"8918273649"]
HEADER = b"borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n"
ROW = b",".join([BORROWER_ID, *AMOUNTS]) + b"\n"
TOTALS = b",".join([b"Total", *AMOUNTS]) + b"\nTRL,1\n"
AGENT = "bank:bank-01"


def encode_fragment(fragment: bytes) -> Iterator[bytes]:
    yield fragment
    yield fragment.hex().encode()
    yield fragment.hex(" ").encode()
    for separator in [",", ", ", " "]:
        yield separator.join(map(str, fragment)).encode()
    for offset in range(3):
        aligned = fragment[offset:]
        for encode in [base64.b64encode, base64.urlsafe_b64encode]:
            yield encode(aligned[: len(aligned) // 3 * 3])


def encode_secret(secret: bytes) -> set[bytes]:
    """Returns the encodings of both ends of `secret`, since damage can change either."""
    values = [secret]
    with suppress(ValueError):
        values.append(bytes.fromhex(secret.decode()))
    with suppress(ValueError):
        values.append(base64.b64decode(secret, validate=True))
    fragments = [end for value in values if len(value) >= 9 for end in [value[:9], value[-9:]]]
    patterns = {pattern for fragment in fragments for pattern in encode_fragment(fragment)}
    if secret in AMOUNTS:
        amount = int(secret)
        patterns |= {b"%x" % amount, amount.to_bytes(8, "little"), amount.to_bytes(8, "big")}
    return {pattern.lower() for pattern in patterns}


def find_leaks(outputs: dict[str, bytes], secrets: list[bytes]) -> dict[str, bytes]:
    """Returns the context of a secret in each of `outputs` that has one."""
    patterns = set().union(*map(encode_secret, secrets))
    leaks = {}
    for name, output in outputs.items():
        lowercase_output = output.lower()
        for pattern in patterns:
            if (index := lowercase_output.find(pattern)) >= 0:
                leaks[name] = output[max(0, index - 200) : index + 100]
    return leaks


def damage_content(content: bytes, secrets: list[bytes]) -> Iterator[bytes]:
    for line_break in [b"", b" ", b"\\n", b"\r"]:
        yield content.replace(b"\n", line_break)
    yield content.partition(b"\n")[2]
    yield content * 2
    for secret in secrets:
        before, found, after = content.partition(secret)
        assert found
        yield before + secret[:-1]
        yield secret + after
        yield before[:-1] + secret + after
        yield before + secret + after[1:]
        yield before + b"-" + secret + after
        for suffix in [b"", b"\xff", b'"', b"'", b"%", b" x", b"\n", b".5", b"9" * 12]:
            yield before + secret[:-1] + suffix + after


def read_pem_secret(path: Path) -> bytes:
    """Returns the base64 of a part of the private key, after the constant PKCS #8 header."""
    return path.read_bytes().splitlines()[1][24:64]


class Recorder:
    """Runs processes of `cluster` at the log level `trace`, and keeps their output."""

    def __init__(self, cluster: Cluster, log_file: Path) -> None:
        self.cluster = cluster
        self.log_file = log_file
        self.outputs: dict[str, bytes] = {}

    @contextmanager
    def run_process(self, *command: object) -> Iterator[subprocess.Popen[bytes]]:
        environment = {**os.environ, "BULWARK_LOG": "trace"}
        with self.log_file.open("wb") as log:
            arguments = list(map(str, command))
            with subprocess.Popen(arguments, stdout=log, stderr=log, env=environment) as process:
                try:
                    yield process
                finally:
                    process.kill()
        self.record_output("log", self.log_file.read_bytes())

    def record_output(self, name: object, output: bytes) -> None:
        if output not in self.outputs.values():
            self.outputs[f"{len(self.outputs)}: {name}"] = output

    def record_routes(self, name: str) -> bool:
        """Returns whether the process listens."""
        with suppress(httpx.TransportError):
            for route in ["/readyz", "/metrics"]:
                url = self.cluster.get_process(name)["admin_url"] + route
                self.record_output(route, self.cluster.http.get(url).content)
            return True
        return False

    def record_files(self, directory: Path, *excluded_paths: Path) -> None:
        for path in directory.rglob("*"):
            if path.is_file() and path not in excluded_paths:
                with suppress(FileNotFoundError), path.open("rb") as file:
                    # A journal ends with a hole of many megabytes.
                    length = path.stat().st_size and os.lseek(file.fileno(), 0, os.SEEK_HOLE)
                    self.record_output(path, os.pread(file.fileno(), length, 0))

    @contextmanager
    def run_node(self, name: str) -> Iterator[subprocess.Popen[bytes]]:
        """Yields the process `name` once it has exited, is ready or has reported a fault."""
        with self.run_process(*self.cluster.get_process(name)["command"]) as process:
            wait_until(
                lambda: (
                    process.poll() is not None
                    or re.search(b"readiness changed|a component fails", self.log_file.read_bytes())
                )
            )
            yield process
            self.record_routes(name)

    def damage_file(self, name: str, path: Path, secrets: list[bytes]) -> None:
        """Starts the process `name` with each damaged form of `path`, and searches its output."""
        content, exit_codes = path.read_bytes(), []
        try:
            for variant in dict.fromkeys([content, *damage_content(content, secrets)]):
                path.write_bytes(variant)
                with self.run_node(name) as process:
                    exit_codes.append(process.poll())
                self.record_files(get_directory(self.cluster, name), path)
        finally:
            path.write_bytes(content)
        assert exit_codes[0] is None and 1 in exit_codes
        assert find_leaks(self.outputs, secrets) == {}
        self.outputs.clear()


def get_directory(cluster: Cluster, name: str) -> Path:
    return Path(cluster.get_process(name)["config_file"]).parent


def configure_database(config_file: Path, content: bytes, connection: bytes) -> None:
    """Writes `content` to `config_file`, with a PostgreSQL source at `connection`."""
    # Without an ID format, the agent would not try to connect.
    topology_file = config_file.with_name("topology.json")
    topology = json.loads(topology_file.read_text())
    topology["settings"]["borrower_id_format"] = {"pattern": "[0-9A-Z]{16}"}
    topology_file.write_text(json.dumps(topology))
    positions = (
        b"""[agent.positions]
        source = "postgresql"
        connection = "%s"
        expected_mean_cents = {}
    """
        % connection
    )
    config_file.write_bytes(re.sub(rb"\[agent.positions\][^\[]*", positions, content))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster in which one agent, one worker and one replica are stopped."""
    directory = tmp_path_factory.mktemp("leaks")
    (directory / "bank-01.csv").write_bytes(HEADER + ROW + TOTALS)
    with run_cluster(directory / "cluster", "--positions", str(directory)) as cluster:
        for name in [AGENT, "worker:0:0", "ledger:0:0"]:
            cluster.stop_process(name)
        yield cluster


@pytest.fixture
def recorder(cluster: Cluster, tmp_path: Path) -> Recorder:
    return Recorder(cluster, tmp_path / "log")


@pytest.fixture
def config_file(cluster: Cluster) -> Iterator[Path]:
    path = get_directory(cluster, AGENT) / "node.toml"
    contents = {file: file.read_bytes() for file in [path, path.with_name("topology.json")]}
    yield path
    for file, content in contents.items():
        file.write_bytes(content)


def test_search_finds_each_encoding() -> None:
    key = bytes(range(100, 132))
    leaks = [key, key.hex().upper().encode(), str(list(key)).encode()]
    leaks += [base64.b64encode(b"x" * offset + key) for offset in range(3)]
    outputs = {str(index): leak for index, leak in enumerate(leaks)}
    for secret in [key, key.hex().encode(), base64.b64encode(key)]:
        assert find_leaks(outputs | {"other": bytes(32)}, [secret]).keys() == outputs.keys()


@pytest.mark.parametrize("name", [AGENT, "worker:0:0", "ledger:0:0"])
def test_damaged_identity_leaks_no_key(recorder: Recorder, name: str) -> None:
    directory = get_directory(recorder.cluster, name) / "identity"
    root_secret, tls_key = directory / "root-secret", directory / "tls-key.pem"
    recorder.damage_file(name, root_secret, [root_secret.read_bytes().split()[0]])
    recorder.damage_file(name, tls_key, [read_pem_secret(tls_key)])


def test_damaged_api_key_is_not_leaked(recorder: Recorder, config_file: Path) -> None:
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost"
    command += " -keyout api-key.pem -out api.pem"
    subprocess.run(command.split(), cwd=config_file.parent, check=True, capture_output=True)
    setting = 'tls = { certificate_file = "api.pem", key_file = "api-key.pem" }'
    config_file.write_text(config_file.read_text().replace("[agent]", f"[agent]\n{setting}"))
    key_file = config_file.with_name("api-key.pem")
    recorder.damage_file(AGENT, key_file, [read_pem_secret(key_file)])


def test_damaged_ca_key_is_not_leaked(recorder: Recorder) -> None:
    directory = recorder.cluster.directory / "authority"
    key_file = directory / "ca-key.pem"
    content, secrets, exit_codes = key_file.read_bytes(), [read_pem_secret(key_file)], []
    for variant in [*damage_content(content, secrets), content]:
        key_file.write_bytes(variant)
        with recorder.run_process(
            BINARY, "authority", "renew", "--directory", directory
        ) as process:
            exit_codes.append(process.wait(TIMEOUT_SECONDS))
        recorder.record_files(directory, key_file)
    assert exit_codes[-1] == 0 and 1 in exit_codes
    assert find_leaks(recorder.outputs, secrets) == {}


def test_damaged_key_share_is_not_leaked(recorder: Recorder) -> None:
    directory = get_directory(recorder.cluster, "worker:0:0")
    path = directory / "data/key-share"
    content = path.read_bytes()
    # The signing share follows 10 bytes of headers and the member's identifier.
    signing_share = content[42:74]
    for variant in [content[:80], content[:-1] + bytes([content[-1] ^ 1]), b"\x09" + content[1:]]:
        path.write_bytes(variant)
        with recorder.run_node("worker:0:0") as process:
            assert process.poll() is None
        assert signing_share in path.read_bytes()
        recorder.record_files(directory, path)
    assert find_leaks(recorder.outputs, [signing_share]) == {}


def test_damaged_configuration_leaks_no_value(recorder: Recorder, config_file: Path) -> None:
    content = config_file.read_bytes()
    tokens = re.findall(rb'(?:api_token = "|whsec_)([^"]+)', content)
    assert len(tokens) == 2
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        port = closed_port.getsockname()[1]
        pairs = b"host=127.0.0.1 port=%d user=bulwark password=%s" % (port, PASSWORD)
        url = b"postgresql://bulwark:%s@127.0.0.1:%d/loans" % (PASSWORD, port)
        for connection, secrets in [
            (pairs, [*tokens, PASSWORD]),
            (url, [PASSWORD]),
        ]:
            configure_database(config_file, content, connection)
            with recorder.run_node(AGENT):
                assert b"127.0.0.1:%d" % port in recorder.log_file.read_bytes()
            recorder.damage_file(AGENT, config_file, secrets)


def test_damaged_database_key_is_not_leaked(recorder: Recorder, config_file: Path) -> None:
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=bulwark"
    command += " -keyout client-key.pem -out client.pem"
    subprocess.run(command.split(), cwd=config_file.parent, check=True, capture_output=True)
    key_file = config_file.with_name("client-key.pem")
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        connection = f"host=127.0.0.1 port={closed_port.getsockname()[1]} user=bulwark"
        connection += f" sslcert={key_file.with_name('client.pem')} sslkey={key_file}"
        configure_database(config_file, config_file.read_bytes(), connection.encode())
        recorder.damage_file(AGENT, key_file, [read_pem_secret(key_file)])


def test_damaged_manifest_leaks_no_token(recorder: Recorder, tmp_path: Path) -> None:
    bank = recorder.cluster.manifest["banks"][0]
    secrets = [bank["api_token"].encode(), bank["webhook_secret"].removeprefix("whsec_").encode()]
    content = (recorder.cluster.directory / "cluster.json").read_bytes()
    # Without its quote, such a token reads as a number.
    numeric_token = b"272565231" + secrets[0][9:]
    variants = [
        *damage_content(content, secrets),
        content.replace(b'"' + secrets[0], numeric_token),
    ]
    secrets.append(numeric_token)
    for variant in variants:
        (tmp_path / "cluster.json").write_bytes(variant)
        with recorder.run_process(BINARY, "status", "--directory", tmp_path, "0" * 32) as process:
            assert process.wait(TIMEOUT_SECONDS) == 1
    for cause in [b"cluster.json", b"401"]:
        assert any(cause in output for output in recorder.outputs.values())
    assert find_leaks(recorder.outputs, secrets) == {}


def test_damaged_reload_leaks_no_secret(recorder: Recorder, config_file: Path) -> None:
    root_secret = config_file.parent / "identity/root-secret"
    tls_key = root_secret.with_name("tls-key.pem")
    secrets = {
        config_file: recorder.cluster.manifest["banks"][1]["api_token"].encode(),
        root_secret: root_secret.read_bytes().split()[0],
        tls_key: read_pem_secret(tls_key),
    }
    for path, secret in secrets.items():
        content = path.read_bytes()
        with recorder.run_node(AGENT):
            path.write_bytes(content.replace(b"\n", b" ").replace(secret, secret + b'"'))
            wait_until(lambda: b'"ERROR"' in recorder.log_file.read_bytes())
        path.write_bytes(content)
        recorder.record_files(config_file.parent, *secrets)
    assert find_leaks(recorder.outputs, list(secrets.values())) == {}


def test_damaged_book_leaks_no_id_or_amount(recorder: Recorder) -> None:
    cluster, secrets = recorder.cluster, [BORROWER_ID, *AMOUNTS]
    book = cluster.directory.with_name("bank-01.csv")
    content = book.read_bytes()
    variants = [content, ROW + HEADER, HEADER[:-1] + b"," + ROW + ROW[:-1] + b"," + ROW]
    variants += [HEADER + BORROWER_ID + b",1,1,1\n", *damage_content(content, secrets[:2])]
    with recorder.run_node(AGENT):
        wait_until(lambda: cluster.run_checks(1, contributors=["bank-01"])["succeeded"])
        for variant in variants:
            book.with_suffix(".new").write_bytes(variant)
            book.with_suffix(".new").rename(book)
            cluster.run_checks(1, contributors=["bank-01"])
            assert recorder.record_routes(AGENT)
            recorder.record_files(get_directory(cluster, AGENT))
    # A running agent updates `/readyz` only once a second.
    for variant in variants:
        book.write_bytes(variant)
        with recorder.run_node(AGENT):
            wait_until(lambda: recorder.record_routes(AGENT))
    book.write_bytes(content)
    assert any(b"positions: " in output for output in recorder.outputs.values())
    recorder.record_files(cluster.directory)
    assert find_leaks(recorder.outputs, secrets) == {}
