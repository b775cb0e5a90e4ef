# In the unpacked archive: docker build -f packaging/kubernetes/Dockerfile -t pmesh .
FROM eclipse-temurin:17-jdk
COPY pmesh /opt/pmesh/
COPY lib/*.jar /opt/pmesh/lib/
USER 7000
ENTRYPOINT ["/opt/pmesh/pmesh"]
