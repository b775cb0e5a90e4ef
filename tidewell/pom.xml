<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.pmesh</groupId>
    <artifactId>pmesh-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>pmesh-tidewell</artifactId>
  <description>The Tidewell stand-in: services, load and faults.</description>

  <dependencies>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-grpc</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-exits</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-query</artifactId>
    </dependency>
    <dependency>
      <groupId>com.zaxxer</groupId>
      <artifactId>HikariCP</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-rng-sampling</artifactId>
      <version>1.7</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../workloads</directory>
        <targetPath>dev/pmesh/tidewell/run</targetPath>
        <includes>
          <include>demo.json</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
