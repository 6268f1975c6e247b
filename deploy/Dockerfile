# Build from the repository's root, after bin/package:
#   docker build --file deploy/Dockerfile --tag sluice:0.5.0 target
FROM eclipse-temurin:25-jdk AS unpack
COPY sluice-*.tar.gz /tmp/sluice.tar.gz
RUN mkdir /opt/sluice && tar -xzf /tmp/sluice.tar.gz -C /opt/sluice --strip-components 1 && rm -r /opt/sluice/bench

FROM eclipse-temurin:25-jdk
COPY --from=unpack /opt/sluice /opt/sluice
RUN useradd --system --uid 10001 sluice && install -d -o sluice /var/lib/sluice
USER 10001
ENV SLUICE_STATE_DIRECTORY=/var/lib/sluice SLUICE_INTERNAL_PORT=7433
EXPOSE 5433 7433 8080
ENTRYPOINT ["/opt/sluice/bin/sluice"]
CMD ["node"]
