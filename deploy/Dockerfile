# Build from the repository root: docker build --file deploy/Dockerfile --tag egressgate .
FROM python:3.15-trixie AS build
WORKDIR /source
COPY pyproject.toml setup.py requirements.lock README.md LICENSE ./
COPY src src
# pip checks no hash while it installs a directory, so it may choose only among files that it has checked.
RUN python -m venv /opt/egressgate \
    && /opt/egressgate/bin/pip download --require-hashes --requirement requirements.lock --dest wheels \
    && /opt/egressgate/bin/pip install --no-index --find-links wheels .

FROM python:3.15-slim-trixie
COPY --from=build /opt/egressgate /opt/egressgate
ENV PATH=/opt/egressgate/bin:$PATH OPENBLAS_NUM_THREADS=1
USER 10001:10001
ENTRYPOINT ["egressgate"]
CMD ["--help"]
