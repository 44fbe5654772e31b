import shutil
from collections.abc import Iterator

import pytest
from postgresql import SETTINGS, Server, Source, start_server
from support import CSV_HEADER, PROJECT_DIRECTORY, Bank, Cluster, WebhookReceiver, start_cluster


@pytest.fixture(scope="session")
def shared_receiver() -> Iterator[WebhookReceiver]:
    with WebhookReceiver() as receiver:
        yield receiver
        receiver.shutdown()


@pytest.fixture
def receiver(shared_receiver: WebhookReceiver) -> Iterator[WebhookReceiver]:
    yield shared_receiver
    shared_receiver.get_status = lambda _: 204


@pytest.fixture(scope="session")
def cluster(
    tmp_path_factory: pytest.TempPathFactory, shared_receiver: WebhookReceiver
) -> Iterator[Cluster]:
    """Banks 1 and 2 have the example's books, and tests rewrite the book of bank 3."""
    directory = tmp_path_factory.mktemp("bulwark")
    # Unlike the default, `shutil.copy` does not keep the age of the checkout's files.
    examples = PROJECT_DIRECTORY / "examples/positions"
    positions = shutil.copytree(examples, directory / "positions", copy_function=shutil.copy)
    (positions / "bank-03.csv").write_text(f"{CSV_HEADER}Total,0,0,0\n")
    with start_cluster(directory / "cluster", positions, shared_receiver.server_port) as cluster:
        yield cluster


@pytest.fixture
def bank(cluster: Cluster) -> Bank:
    return cluster.banks[0]


@pytest.fixture
def server() -> Iterator[Server]:
    with start_server() as server:
        yield server


@pytest.fixture(scope="module")
def source(
    tmp_path_factory: pytest.TempPathFactory, shared_receiver: WebhookReceiver
) -> Iterator[Source]:
    """A cluster of its own, since a PostgreSQL source needs a declared ID scheme."""
    directory = tmp_path_factory.mktemp("postgresql")
    positions, port = tmp_path_factory.mktemp("positions"), shared_receiver.server_port
    (positions / "bank-01.csv").write_text(f"{CSV_HEADER}Total,0,0,0\n")
    settings = directory / "settings.toml"
    settings.write_text(SETTINGS)
    with start_cluster(
        directory / "cluster", positions, port, shards=1, settings=settings
    ) as cluster:
        yield Source(cluster)
