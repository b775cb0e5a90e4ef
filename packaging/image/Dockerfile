# In the unpacked archive: docker build -f packaging/image/Dockerfile -t pmesh:0.2.0 .
ARG BASE=eclipse-temurin:17-jdk
FROM ${BASE}
COPY pmesh /opt/pmesh/
# Not lib/stand-in, which has the fault injectors.
COPY lib/*.jar /opt/pmesh/lib/
USER 7000
ENTRYPOINT ["/opt/pmesh/pmesh"]
