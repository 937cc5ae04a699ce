"""The shard's client against MinIO, Azurite and fake-gcs-server."""

import asyncio
import contextlib
import socket
import threading
import time

import pytest

from egressgate.errors import InputError
from egressgate.shard import object_silence
from egressgate.shard.object_client import BucketClient
from egressgate.storage.interfaces import ObjectStoreError
from tests.support.object_store import SECRET_KEY, StoreResponse, confine_clients, serve_object_store
from tests.support.store_servers import format_minio_url, run_azurite, run_fake_gcs_server, run_minio


@pytest.fixture(scope="module", params=[run_minio, run_azurite, run_fake_gcs_server])
def server(request, tmp_path_factory):
    with request.param(tmp_path_factory.mktemp("store")) as server:
        server.filesystem.create_dir("bucket")
        yield server


@pytest.mark.parametrize("path", ["bucket", "bucket/a prefix/below"])
def test_objects_are_written_read_listed_and_deleted(server, path):
    url_template = server.url_template

    async def put_object(client, key, data):
        if not url_template.startswith("gs:"):
            await client.put_object(key, data)
            return
        # fake-gcs-server has no XML upload.
        with server.filesystem.open_output_stream(f"bucket/{client._prefix}{key}") as stream:
            stream.write(data)

    async def use_objects():
        client, other_client = (
            BucketClient(url_template.format(path), name) for name in ("shard-1", "shard-10")
        )
        data = bytes(range(256)) * 2**15
        await put_object(other_client, "site/other", b"other")
        await put_object(client, "site-2/other", b"other")
        for _ in range(2):
            await put_object(client, "site/_2027-01-01/0-1", memoryview(data))
        assert await client.list_keys("site") == ["site/_2027-01-01/0-1"]
        assert await client.read_object("site/_2027-01-01/0-1") == data
        assert await client.read_object("site/_2027-01-01/0-1", slice(1000, 3000)) == data[1000:3000]
        for _ in range(2):
            await client.delete_object("site/_2027-01-01/0-1")
        assert await client.list_keys("site") == []
        assert await client.read_object("site/_2027-01-01/0-1") is None
        assert await client.read_object("site/_2027-01-01/0-1", slice(0, 1)) is None

    asyncio.run(use_objects())


def test_read_that_gets_no_reply_is_repeated_on_another_connection():
    async def read_object():
        connections = []

        async def answer_second_connection(reader, writer):
            connections.append(writer)
            await reader.readuntil(b"\r\n\r\n")
            if len(connections) == 2:
                writer.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")

        async with await asyncio.start_server(answer_second_connection, "127.0.0.1", 0) as listener:
            with confine_clients(port := listener.sockets[0].getsockname()[1]):
                await BucketClient(format_minio_url("bucket", f"127.0.0.1:{port}"), "s").read_object("k")
            for writer in connections:
                writer.close()
        return len(connections)

    assert asyncio.run(read_object()) >= 2


def test_google_store_gets_each_object_in_one_xml_upload(tmp_path):
    """fake-gcs-server lacks that request. The mock answers it, because it is the same as in S3."""

    async def use_object(client):
        await client.put_object("site/_2027-01-01/0-1", memoryview(b"chunks"))
        assert (tmp_path / "bucket/prefix/shard-0/site/_2027-01-01/0-1").read_bytes() == b"chunks"
        assert await client.read_object("site/_2027-01-01/0-1", slice(1, 3)) == b"hu"

    requests = []
    with serve_object_store(tmp_path, requests.append) as template:
        query = template.partition("?")[2].replace("&region=us-east-1", "")
        asyncio.run(use_object(BucketClient(f"gs://anonymous@bucket/prefix?{query}", "shard-0")))
    assert [request.method for request in requests if request.body == b"chunks"] == ["PUT"]


def test_failed_put_is_not_repeated_under_its_key(tmp_path):
    paths = []

    def refuse_request(request):
        paths.append(request.path)
        return StoreResponse(503)

    with serve_object_store(tmp_path, refuse_request) as template, pytest.raises(ObjectStoreError):
        asyncio.run(BucketClient(template.format("bucket"), "shard-0").put_object("key", b"data"))
    assert paths.count("bucket/shard-0/key") == 1


def test_silent_store_is_named_before_the_timeout_of_a_request(monkeypatch):
    monkeypatch.setattr(object_silence, "STORE_TIMEOUT_SECONDS", 30)
    monkeypatch.setattr(object_silence, "STORE_SILENCE_SECONDS", 0.1)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        confine_clients(port := listener.getsockname()[1]),
    ):
        client = BucketClient(format_minio_url("bucket", f"127.0.0.1:{port}"), "shard-0")
        with pytest.raises(ObjectStoreError, match="the payload store s3://bucket answers no request"):
            asyncio.run(client.read_object("key"))


@pytest.mark.parametrize("slow_text", ["/key-", "/"], ids=["long-put", "slow-store"])
def test_slow_store_takes_a_put(slow_text, tmp_path, monkeypatch):
    """If every reply is slow, the client must first learn that latency."""

    async def put_objects(client):
        for index in range(100):
            with contextlib.suppress(ObjectStoreError):
                return await client.put_object(f"key-{index}", b"data")
        pytest.fail("every put has failed")

    monkeypatch.setattr(object_silence, "STORE_SILENCE_SECONDS", 0.2)
    monkeypatch.setattr(object_silence, "STORE_PROBE_SECONDS", 0.1)
    with serve_object_store(tmp_path, lambda request: time.sleep(slow_text in request.path)) as template:
        asyncio.run(put_objects(BucketClient(template.format("bucket"), "shard-0")))


def test_store_that_holds_only_writes_is_named_before_the_timeout(tmp_path, monkeypatch):
    async def read_and_write(client):
        put = asyncio.create_task(client.put_object("key", b"data"))
        while not put.done():
            await client.read_object("key")
        await put

    def hold_write(request):
        is_finished.wait(None if request.method == "PUT" else 0.05)

    is_finished = threading.Event()
    monkeypatch.setattr(object_silence, "STORE_TIMEOUT_SECONDS", 30)
    monkeypatch.setattr(object_silence, "STORE_SILENCE_SECONDS", 0.1)
    with serve_object_store(tmp_path, hold_write) as template, contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        with pytest.raises(ObjectStoreError, match="the payload store s3://bucket answers no write"):
            asyncio.run(read_and_write(BucketClient(template.format("bucket"), "shard-0")))


@pytest.mark.parametrize("character", "/?#")
@pytest.mark.parametrize("template", ["s3://dummy:{}@bucket/prefix", "abfs://dummy:{}@127.0.0.1:1/bucket"])
def test_secret_that_is_not_percent_encoded_is_refused_and_never_quoted(template, character):
    """A part of it would become the store's name, which sites get in every error."""
    with pytest.raises(InputError, match="payload_uri is invalid") as caught:
        BucketClient(template.format(f"{SECRET_KEY}{character}{SECRET_KEY}"), "shard-0")
    assert SECRET_KEY not in str(caught.value)


def test_absent_bucket_refuses_a_write(server):
    client = BucketClient(server.url_template.format("absent/prefix"), "shard-0")
    with pytest.raises(ObjectStoreError, match=r"the payload store \w+://absent/prefix has failed: 404"):
        asyncio.run(client.put_object("key", b"data"))


@pytest.mark.parametrize(("is_listening", "reason"), [(False, "Connection refused"), (True, "within 2 s")])
def test_absent_or_silent_store_is_named_without_credentials(is_listening, reason, monkeypatch):
    monkeypatch.setattr(object_silence, "STORE_TIMEOUT_SECONDS", 2 if is_listening else 60)
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if is_listening:
            listener.listen()
        with confine_clients(port := listener.getsockname()[1]), pytest.raises(ObjectStoreError) as caught:
            asyncio.run(
                BucketClient(format_minio_url("bucket", f"127.0.0.1:{port}"), "shard-0").put_object("k", b"v")
            )
    assert "the payload store s3://bucket" in str(caught.value) and reason in str(caught.value)
    assert SECRET_KEY not in repr(caught.value) and caught.value.__suppress_context__


@pytest.mark.parametrize(
    "uri", ["", "/srv/payloads", "file:///srv", f"https://a:{SECRET_KEY}@host/b", "s3://"]
)
def test_invalid_uri_is_refused_without_quoting_it(uri):
    with pytest.raises(InputError, match="payload_uri is invalid") as caught:
        BucketClient(uri, "shard-0")
    assert SECRET_KEY not in str(caught.value)
