"""The liveness, readiness and Prometheus endpoints of a node."""

from collections.abc import Awaitable, Callable, Iterator, Mapping

from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Info, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from egressgate import __version__
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router

METRIC_PREFIX = "egressgate_"

_TEXT_HEADERS = {"content-type": "text/plain"}


class _NodeCollector(Collector):
    def __init__(self, collect_metrics: Callable[[], Mapping[str, float]]) -> None:
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterator[Metric]:
        for name, value in self._collect_metrics().items():
            family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            yield family(METRIC_PREFIX + name, name.replace("_", " "), value=value)


def create_monitoring_router(
    is_ready: Callable[[], bool],
    collect_metrics: Callable[[], Mapping[str, float]],
    *collectors: Collector,
    refresh_metrics: Callable[[], Awaitable[None]] | None = None,
) -> Router:
    """Serve /healthz, /readyz and /metrics. A metric whose name ends in `_total` is a counter."""
    registry = CollectorRegistry()
    for collector in (_NodeCollector(collect_metrics), *collectors):
        registry.register(collector)
    ProcessCollector(registry=registry)
    Info(f"{METRIC_PREFIX}build", "the running version", registry=registry).info({"version": __version__})

    async def get_liveness(request: Request) -> Response:
        return Response(200, b"alive\n", _TEXT_HEADERS)

    async def get_readiness(request: Request) -> Response:
        status, body = (200, b"ready\n") if is_ready() else (503, b"not ready\n")
        return Response(status, body, _TEXT_HEADERS)

    async def get_metrics(request: Request) -> Response:
        if refresh_metrics is not None:
            await refresh_metrics()
        return Response(200, generate_latest(registry), {"content-type": CONTENT_TYPE_LATEST})

    router = Router()
    router.add_raw("GET", "/healthz", get_liveness, roles=None, max_request_bytes=0)
    router.add_raw("GET", "/readyz", get_readiness, roles=None, max_request_bytes=0)
    router.add_raw("GET", "/metrics", get_metrics, roles=None, max_request_bytes=0)
    return router
